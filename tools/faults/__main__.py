"""Checks every promise under load and faults. Prints a JSON report, and exits with 1 on any violation."""

import argparse
import contextlib
import json
import math
import queue
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, Json, connect_nbd, run_command, wait_until

from .archive import ARCHIVE_FAULT_TYPES, create_archive_directory
from .audit import AuditSettings, GroupAudit
from .group_bookmarks import GroupBookmarkAudit
from .group_client import GroupClient
from .history import History
from .injector import FaultInjector
from .local_faults import FAULT_TYPES, NORMAL_LINK, FaultType, save_host_disk
from .mixed_releases import MixedReleaseCluster
from .namespace_cluster import NamespaceCluster, enter_namespaces
from .network_faults import NAMESPACE_FAULT_TYPES
from .power_losses import POWER_LOSS_FAULT_TYPES, PowerLossCluster
from .recovery_disks import DISK_FAULT_KINDS, RecoveryDiskCluster, run_disk_fault_cycle
from .report import Report, log_event
from .spill_faults import list_spill_fault_types
from .switchovers import SITE_CHANGE_KINDS, PairAudit, run_switchover_cycle
from .upgrade import check_upgrades
from .working_set import PART_EXTENT_COUNT, create_working_set

LOCAL_CLUSTER_OPTIONS = {
    "hosts": 4,
    "volumes_per_host": 2,
    "appliances": 3,
    "journal_size": "128MiB",
    "splitter_buffer": "16MiB",
    "splitter_spill": "24MiB",  # The longer link cuts still overflow it.
    "lag_limit": "5s",
    **NORMAL_LINK,
}
CYCLE_SECONDS = 120
SIGNAL_POLL_SECONDS = 0.1
FAILOVER_KINDS = ["killed", "isolated", "planned"]
UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600}
EXTERNAL_HELP = """\
Checks a group on separate machines, into which you inject the faults. Send SIGUSR1 once the source site is lost, and
restart that site within two minutes; SIGUSR2 while no fault is in force; SIGHUP for a rollback;
SIGRTMIN for a planned failover and its failback; SIGRTMIN+1 like SIGUSR2, and put a host's old disk back when the log
says old_disk_awaited; SIGRTMIN+2 like SIGUSR2, but without a pause of the load; and SIGTERM to end the run."""
EXTERNAL_STABLE_SECONDS = 10
EXTERNAL_CHECK_INTERVAL_SECONDS = 6
# Images are read from disk at random addresses, so larger samples would saturate the recovery disks.
EXTERNAL_SAMPLE_EXTENT_COUNT = 4
# The other checks run whenever one of these does.
REQUIRED_COUNTS = [
    *(f"checked_images.{kind}" for kind in ["latest", "bookmark", "excluded_host", "write_listing", "gap_boundary"]),
    *(f"checked_images.{kind}" for kind in ["kept_point", "test_image", "failover", "planned_failover"]),
    *["refused_gap_points", "reconnections.test_image", "rollbacks", "failbacks", "healing_checks", "old_disks"],
]


class ExternalCluster(Cluster):
    """A deployment whose nodes this process does not control."""

    def __init__(self, directory: Path, config_path: Path) -> None:
        super().__init__(directory)
        self._config_path = config_path

    @property
    def config_path(self) -> Path:
        return self._config_path

    def stop_cluster(self) -> None:
        """Leaves the nodes running."""


def parse_duration(text: str) -> float:
    if text[-1:] not in UNIT_SECONDS or not 0 < float(text[:-1]) < math.inf:
        raise argparse.ArgumentTypeError(f"duration={text!r} is not a positive number followed by s, m or h")
    return float(text[:-1]) * UNIT_SECONDS[text[-1]]


def create_client(
    cluster: Cluster, group: str, volumes: list[Json], report: Report, working_set_bytes: int
) -> GroupClient:
    """Requires `volumes` of equal size."""
    with connect_nbd(volumes[0]["nbd_uri"]) as handle:
        working_set = create_working_set(handle.get_size(), working_set_bytes)
    sample_extent_count = EXTERNAL_SAMPLE_EXTENT_COUNT if isinstance(cluster, ExternalCluster) else PART_EXTENT_COUNT
    return GroupClient(cluster, group, report, working_set, sample_extent_count)


def run_cycle(
    cluster: Cluster, audit: GroupAudit, injector: FaultInjector, fault_seconds: float, failover_kind: str
) -> None:
    time.sleep(fault_seconds / 2)
    with injector.suspend_faults():
        audit.check_healing()
        restore_old_disk = save_host_disk(cluster)
    time.sleep(fault_seconds / 4)
    audit.roll_back()
    time.sleep(fault_seconds / 4)
    if failover_kind == "planned":
        audit.fail_over(is_planned=True)
    else:
        with injector.kill_site("source") if failover_kind == "killed" else injector.isolate_source_site():
            audit.fail_over()
    if random.getrandbits(1):
        restore_old_disk = save_host_disk(cluster)
    audit.fail_back()
    with injector.suspend_faults():
        audit.check_healing(restore_old_disk)


def run_cycles(arguments: argparse.Namespace, cluster: Cluster, report: Report, fault_types: list[FaultType]) -> None:
    has_volatile_cache = isinstance(cluster, PowerLossCluster) and (arguments.mode == "async" or arguments.change_mode)
    settings = AuditSettings(
        arguments.mode,
        arguments.rate,
        arguments.seed,
        arguments.change_mode,
        has_volatile_cache,
    )
    volumes = cluster.get_volumes()
    client = create_client(cluster, "group0", volumes, report, arguments.working_set_bytes)
    audit = GroupAudit(client, volumes, settings)
    cycle_count = math.ceil(arguments.duration / CYCLE_SECONDS)
    with FaultInjector(cluster, report, arguments.seed, fault_types) as injector:
        for index in reversed(range(cycle_count)):
            if isinstance(cluster, MixedReleaseCluster) and index == cycle_count // 2 - 1:
                cluster.finish_upgrade(injector, report)
            run_cycle(
                cluster, audit, injector, arguments.duration / cycle_count, FAILOVER_KINDS[index % len(FAILOVER_KINDS)]
            )
    audit.stop_production()


def create_local_cluster(arguments: argparse.Namespace, directory: Path) -> Cluster:
    is_mixed = arguments.seed % 2 == 0 if arguments.mixed_releases is None else arguments.mixed_releases
    return MixedReleaseCluster(directory, arguments.seed) if is_mixed else Cluster(directory)


def run_local(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    with create_local_cluster(arguments, directory) as cluster:
        cluster.start_cluster(mode=arguments.mode, volume_size=arguments.volume_size, **LOCAL_CLUSTER_OPTIONS)
        if arguments.seed % 4 == 3:
            cluster.set_watermark_rate(20)
        run_cycles(arguments, cluster, report, FAULT_TYPES + list_spill_fault_types())


def run_with_group_bookmarks(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    with Cluster(directory) as cluster:
        cluster.start_cluster(mode=arguments.mode, volume_size=arguments.volume_size, groups=2, **LOCAL_CLUSTER_OPTIONS)
        volumes = cluster.get_volumes()
        clients = [
            create_client(cluster, group, volumes, report, arguments.working_set_bytes)
            for group in ["group0", "group1"]
        ]
        load = History(clients[0]).start_load(volumes, arguments.rate, arguments.seed)
        audit = GroupBookmarkAudit(clients, load)
        with FaultInjector(cluster, report, arguments.seed) as injector:
            audit.create_bookmarks(arguments.duration)
            with injector.suspend_faults():
                audit.check_remaining_bookmarks()
        load.stop_load()


def run_with_archive(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    with create_local_cluster(arguments, directory) as cluster:
        cluster.start_cluster(mode=arguments.mode, volume_size=arguments.volume_size, **LOCAL_CLUSTER_OPTIONS)
        cluster.run_admin_command("group", "update", "group0", archive=create_archive_directory(directory))
        run_cycles(arguments, cluster, report, FAULT_TYPES + ARCHIVE_FAULT_TYPES)


def run_with_standbys(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    cycle_count = math.ceil(arguments.duration / CYCLE_SECONDS)
    kinds = arguments.kind or random.Random(arguments.seed).choices(SITE_CHANGE_KINDS, k=cycle_count)
    with create_local_cluster(arguments, directory) as cluster:
        cluster.start_cluster(
            mode=arguments.mode, volume_size=arguments.volume_size, standby=True, **LOCAL_CLUSTER_OPTIONS
        )
        volumes = cluster.get_volumes()
        client = create_client(cluster, "group0", volumes, report, arguments.working_set_bytes)
        audit = PairAudit(
            client, volumes, AuditSettings(arguments.mode, arguments.rate, arguments.seed, arguments.change_mode)
        )
        audit.check_healing()
        with FaultInjector(cluster, report, arguments.seed) as injector:
            for index, kind in enumerate(kinds):
                if isinstance(cluster, MixedReleaseCluster) and index == (len(kinds) + 1) // 2:
                    cluster.finish_upgrade(injector, report)
                run_switchover_cycle(cluster, audit, injector, arguments.duration / len(kinds), kind)
        audit.stop_production()


def run_with_power_losses(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    run_command("ip", "link", "set", "lo", "up")
    cluster = PowerLossCluster(directory)
    with cluster:
        cluster.start_cluster(mode=arguments.mode, volume_size=arguments.volume_size, **LOCAL_CLUSTER_OPTIONS)
        for host in cluster.get_node_names(role="splitter"):
            cluster.move_volumes_to_ext4(host)
        cluster.wait_for_group_status(state="replicating", lagging=False, degraded=False)
        # Like a forwarded client, this process outlives the reboot of a host.
        run_cycles(arguments, cluster, report, POWER_LOSS_FAULT_TYPES)


def run_with_disk_faults(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    run_command("ip", "link", "set", "lo", "up")
    cluster = RecoveryDiskCluster(directory)
    with cluster:
        cluster.start_cluster(mode=arguments.mode, volume_size=arguments.volume_size, **LOCAL_CLUSTER_OPTIONS)
        cluster.move_appliances_to_disks()
        volumes = cluster.get_volumes()
        client = create_client(cluster, "group0", volumes, report, arguments.working_set_bytes)
        audit = GroupAudit(
            client, volumes, AuditSettings(arguments.mode, arguments.rate, arguments.seed, arguments.change_mode)
        )
        audit.check_healing()
        generator = random.Random(arguments.seed)
        for kind in arguments.kind or DISK_FAULT_KINDS:
            name = generator.choice(cluster.get_node_names(role="appliance", site="recovery"))
            run_disk_fault_cycle(cluster, audit, report, name, kind)
        audit.stop_production()


def run_in_namespaces(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    cluster = NamespaceCluster(directory, arguments.volume_bytes)
    with cluster:
        cluster.start_machines()
        hosts = cluster.get_node_names(role="splitter")
        wait_until(lambda: len(cluster.run_admin_command("host", "list")["hosts"]) == len(hosts), "the hosts")
        options = {name: LOCAL_CLUSTER_OPTIONS[name] for name in ["journal_size", "lag_limit"]}
        wait_until(
            lambda: cluster.run_admin_command("group", "create", "group0", *hosts, mode=arguments.mode, **options),
            "the creation of the group",
        )
        cluster.wait_for_group_status(state="replicating", lagging=False, degraded=False)
        run_cycles(arguments, cluster, report, NAMESPACE_FAULT_TYPES)


def wait_for_signal(signals: queue.SimpleQueue[tuple[int, float]]) -> int:
    """Polls, because a signal that the kernel delivers to another thread does not wake the main one."""
    while True:
        with contextlib.suppress(queue.Empty):
            number, arrival_time = signals.get(timeout=SIGNAL_POLL_SECONDS)
            log_event(f"signal_handled number={number} delay_seconds={time.monotonic() - arrival_time:.1f}")
            return number


def run_external(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    signals: queue.SimpleQueue[tuple[int, float]] = queue.SimpleQueue()
    failover_signals = [signal.SIGUSR1, signal.SIGRTMIN]
    old_disk_signal, loaded_healing_signal = signal.SIGRTMIN + 1, signal.SIGRTMIN + 2
    healing_signals = [signal.SIGUSR2, old_disk_signal, loaded_healing_signal]
    for signal_number in [*failover_signals, *healing_signals, signal.SIGHUP, signal.SIGTERM]:
        signal.signal(signal_number, lambda number, frame: signals.put((number, time.monotonic())))
    with ExternalCluster(directory, arguments.config) as cluster:
        settings = AuditSettings(
            arguments.mode,
            arguments.rate,
            arguments.seed,
            arguments.change_mode,
            arguments.volatile_cache,
            stable_seconds=EXTERNAL_STABLE_SECONDS,
            check_interval_seconds=EXTERNAL_CHECK_INTERVAL_SECONDS,
        )
        hosts = {host["name"] for host in cluster.get_group_status(arguments.group)["hosts"]}
        volumes = [volume for volume in json.load(arguments.volumes)["volumes"] if volume["host"] in hosts]
        client = create_client(cluster, arguments.group, volumes, report, arguments.working_set_bytes)
        audit = GroupAudit(client, volumes, settings)
        while (received_number := wait_for_signal(signals)) != signal.SIGTERM:
            if received_number in failover_signals:
                audit.fail_over(is_planned=received_number == signal.SIGRTMIN)
                audit.fail_back()
            elif received_number == signal.SIGHUP:
                audit.roll_back()
            elif received_number == loaded_healing_signal:
                audit.check_healing_under_load()
                audit.resume_mode_changes()
            elif received_number == old_disk_signal:
                audit.check_healing(lambda: log_event("old_disk_awaited"))
            else:
                audit.check_healing()
        audit.stop_production()
    if arguments.require_all_checks:
        report.require_counts(REQUIRED_COUNTS)


def run_upgrades(arguments: argparse.Namespace, directory: Path, report: Report) -> None:
    check_upgrades(arguments.old_executable.resolve(), directory, report)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="scripts/check-faults", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.set_defaults(run=run_local)
    parser.add_argument("--duration", type=parse_duration, default="5m", help="the time under load and faults")
    parser.add_argument("--mode", choices=["async", "sync"], default="async", help="the group's mode")
    parser.add_argument("--change-mode", action="store_true", help="switch between the modes every few seconds")
    parser.add_argument("--seed", type=int, default=1, help="of the faults and the load")
    parser.add_argument(
        "--mixed-releases",
        action=argparse.BooleanOptionalAction,
        help="draw each node's release at each start, and finalize after half of the cycles; even seeds do that",
    )
    parser.add_argument("--rate", type=int, default=2000, help="operations per second")
    parser.add_argument("--volume-size", default="8MiB", help="of each volume on this machine")
    parser.add_argument("--working-set-bytes", type=int, default=128 << 20, help="per volume, spread over all of it")
    parser.add_argument("--directory", default="/var/tmp", help="receives a subdirectory, which is kept on failure")
    commands = parser.add_subparsers()
    upgrade = commands.add_parser("upgrade", help="check that this build serves the data of an earlier one")
    upgrade.set_defaults(run=run_upgrades)
    upgrade.add_argument("old_executable", type=Path, help="the earlier build's tidemark")
    namespaces = commands.add_parser(
        "namespaces", help="as root: add packet loss, with a network namespace per machine"
    )
    namespaces.set_defaults(run=run_in_namespaces)
    namespaces.add_argument("--volume-bytes", type=int, default=8 << 20, help="replaces --volume-size")
    power_losses = commands.add_parser("power-losses", help="as root: add power losses of hosts, on loop devices")
    power_losses.set_defaults(run=run_with_power_losses)
    disks = commands.add_parser("recovery-disks", help="as root: check that one faulty recovery disk stops nothing")
    disks.set_defaults(run=run_with_disk_faults)
    disks.add_argument("--kind", choices=DISK_FAULT_KINDS, action="append", help="runs one cycle, instead of all kinds")
    bookmarks = commands.add_parser("bookmarks", help="check application bookmarks of two groups instead")
    bookmarks.set_defaults(run=run_with_group_bookmarks)
    archive = commands.add_parser("archive", help="add an archive in a directory, and its faults")
    archive.set_defaults(run=run_with_archive)
    switchovers = commands.add_parser("switchovers", help="add standby hosts, switchovers and takeovers")
    switchovers.set_defaults(run=run_with_standbys)
    switchovers.add_argument(
        "--kind", choices=SITE_CHANGE_KINDS, action="append", help="ends one cycle, instead of a random draw"
    )
    external = commands.add_parser("external", help="check other machines", description=EXTERNAL_HELP)
    external.set_defaults(run=run_external)
    external.add_argument("group")
    external.add_argument("--config", type=Path, required=True, help="the admin client's configuration")
    external.add_argument("--volumes", type=argparse.FileType(), required=True, help="JSON as from `cluster status`")
    external.add_argument("--volatile-cache", action="store_true", help="hosts can lose unflushed writes")
    external.add_argument("--require-all-checks", action="store_true", help="fail if a kind of check has never run")
    return parser


def main() -> None:
    arguments = create_parser().parse_args()
    if arguments.run in [run_in_namespaces, run_with_power_losses, run_with_disk_faults]:
        enter_namespaces()
    directory = Path(tempfile.mkdtemp(prefix="faults-", dir=arguments.directory)).resolve()
    log_event(f"run_started directory={directory} mode={arguments.mode} seed={arguments.seed}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    report = Report()
    with report.record_failure("run"):
        arguments.run(arguments, directory, report)
    print(json.dumps(report.summarize_run(), indent=1))
    if report.violations:
        sys.exit(f"violation_count={len(report.violations)}; logs, data and histories are in directory={directory}")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
