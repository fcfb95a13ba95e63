"""Runs Tidemark on separate machines. It needs only Python, with tidemark, tidemark-load and etcd on PATH.

Run `plan` once, copy its directory to every machine, and run the other commands there by any means. Forwarding NBD
also needs socat, and replacing a disk needs etcdctl.
"""

import argparse
import json
import socket
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from .capacity import measure_capacity
from .deployment import Layout, create_deployment
from .faults import FAULTS
from .fio_load import FioLoad, fill_volumes, run_fio_load
from .history_access import IMAGE_POSITIONS, measure_image, measure_restart
from .machine import ROLES, Machine
from .monitor import print_violations
from .volume_hashes import hash_production_hosts, hash_restored_hosts

STATUS_INTERVAL_SECONDS = 0.2
READY_TIMEOUT_SECONDS = 300


def get_machine(layout: Layout, arguments: argparse.Namespace) -> Machine:
    return Machine(layout, arguments.machine, arguments.log_directory)


def start_nodes(layout: Layout, arguments: argparse.Namespace) -> None:
    """Starts this machine's stopped nodes in the background, creating missing volumes."""
    machine = get_machine(layout, arguments)
    if arguments.export_nbd:
        machine.export_nbd_sockets()
    machine.start_nodes(arguments.roles)


def import_nbd_sockets(layout: Layout, arguments: argparse.Namespace) -> None:
    """Makes the NBD URIs of `start --export-nbd` work on this machine, which has no nodes, and prints the volumes."""
    get_machine(layout, arguments).import_nbd_sockets()
    volumes = [volume for host in layout.list_nodes(role="splitter") for volume in layout.list_volumes(host)]
    print(json.dumps({"volumes": volumes}))


def inject_fault(layout: Layout, arguments: argparse.Namespace) -> None:
    """Injects one fault into this machine and removes it again. Only for machines that are dedicated to the test."""
    FAULTS[arguments.kind](get_machine(layout, arguments))


def monitor_machine(layout: Layout, arguments: argparse.Namespace) -> None:
    """Prints a VIOLATION line whenever a daemon ends, or a recovery disk fills, without `inject-fault`."""
    print_violations(get_machine(layout, arguments))


def create_groups(layout: Layout, arguments: argparse.Namespace) -> None:
    """Puts host i in group i mod GROUP_COUNT, and waits until every group is protected."""
    hosts = [node.name for node in layout.list_nodes(role="splitter")]
    for index in range(arguments.group_count):
        group_hosts = hosts[index :: arguments.group_count]
        layout.run_checked_command("group", "create", f"group{index}", *group_hosts, *arguments.options)
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    while any(group["lagging"] or group["degraded"] for group in layout.run_admin_command("group", "list")["groups"]):
        if time.monotonic() > deadline:
            sys.exit(f"the groups are not protected after timeout_seconds={READY_TIMEOUT_SECONDS}")
        time.sleep(STATUS_INTERVAL_SECONDS)


def run_load(layout: Layout, arguments: argparse.Namespace) -> None:
    """Runs tidemark-load on this machine's volumes."""
    volumes = json.dumps({"volumes": layout.list_machine_volumes(arguments.machine)})
    command = ["tidemark-load", "--volumes", "-", *arguments.options]
    sys.exit(subprocess.run(command, input=volumes, text=True).returncode)


def create_filled_volumes(layout: Layout, arguments: argparse.Namespace) -> None:
    """Before `start`: creates this machine's volumes, with data in the first FILLED_BYTES of each. Needs fio."""
    Path(layout.data_directory).mkdir(parents=True, exist_ok=True)
    fill_volumes(layout, arguments.machine, arguments.filled_bytes)


def print_fio_result(layout: Layout, arguments: argparse.Namespace) -> None:
    """On every host machine at once: runs fio at its share of WRITES_PER_SECOND, and prints its rate and latency."""
    load = FioLoad(**{name: getattr(arguments, name) for name in FioLoad.__dataclass_fields__})
    print(json.dumps(run_fio_load(layout, arguments.machine, load)))


def print_volume_hashes(layout: Layout, arguments: argparse.Namespace) -> None:
    """On every machine, after the load: prints each host's hash twice, from production and from group0's image."""
    if arguments.machine in layout.recovery_machines:
        index = layout.recovery_machines.index(arguments.machine)
        hosts = layout.list_nodes(role="splitter")[index :: len(layout.recovery_machines)]
        print(json.dumps({"restored": hash_restored_hosts(get_machine(layout, arguments), "group0", hosts)}))
    elif hosts := layout.list_nodes(role="splitter", machine=arguments.machine):
        print(json.dumps({"production": hash_production_hosts(layout, hosts)}))


def observe_groups(layout: Layout, arguments: argparse.Namespace) -> None:
    """Polls the status of all groups, and prints the committed write rate, the worst lag and the time per poll."""
    samples = []
    deadline = time.monotonic() + arguments.seconds
    while (start_time := time.monotonic()) < deadline:
        groups = layout.run_admin_command("group", "list").get("groups", [])
        lags = [group["lag_seconds"] for group in groups]
        if groups and None not in lags:
            write_count = sum(group["write_count_total"] for group in groups)
            samples.append((time.monotonic(), write_count, max(lags), time.monotonic() - start_time))
        time.sleep(STATUS_INTERVAL_SECONDS)
    if len(samples) < 2:
        sys.exit(f"sample_count={len(samples)} is too low: a group offers no point, or `group list` fails")
    times, write_counts, lags, poll_seconds = zip(*samples)
    lag_timeline = {int(sample_time - times[0]): round(lag, 1) for lag, sample_time in sorted(zip(lags, times))}
    summary = {
        "sample_count": len(samples),
        "committed_writes_per_second": round((write_counts[-1] - write_counts[0]) / (times[-1] - times[0])),
        "lag_p50_seconds": statistics.median(lags),
        "lag_p99_seconds": statistics.quantiles(lags, n=100, method="inclusive")[-1],
        "lag_max_seconds": max(lags),
        "lag_max_seconds_by_second": [lag for _, lag in sorted(lag_timeline.items())],
        "status_p50_seconds": round(statistics.median(poll_seconds), 3),
        "status_max_seconds": round(max(poll_seconds), 3),
        "resync_bytes_total": sum(group.get("resync_bytes_total", 0) for group in groups),
    }
    print(json.dumps(summary))


def print_capacity(layout: Layout, arguments: argparse.Namespace) -> None:
    """On every machine at once, with no node running: prints the rate that it receives with plain TCP."""
    Path(layout.data_directory).mkdir(parents=True, exist_ok=True)
    print(json.dumps({"received_bytes_per_second": measure_capacity(layout, arguments.machine, arguments.seconds)}))


def print_image_times(layout: Layout, arguments: argparse.Namespace) -> None:
    """On a recovery machine: times opening an image of group0, random reads and sequential reads. Needs nbdcopy."""
    print(json.dumps(measure_image(get_machine(layout, arguments), "group0", arguments.position)))


def print_restart_times(layout: Layout, arguments: argparse.Namespace) -> None:
    """On a recovery machine: kills its appliance, and times its return to group0. Needs nbdcopy."""
    print(json.dumps(measure_restart(get_machine(layout, arguments), "group0")))


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tools.machines", description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the layout, certificates and configuration files")
    parser.add_argument("--machine", default=socket.gethostname(), help="this machine's name in the layout")
    commands = parser.add_subparsers(required=True)

    plan = commands.add_parser("plan", help=create_deployment.__doc__)
    plan.set_defaults(run=None)
    plan.add_argument("--data-directory", required=True)
    for kind in ["host", "source", "recovery"]:
        plan.add_argument(f"--{kind}-machines", nargs="+", required=True)
    plan.add_argument("--hosts-per-machine", type=int, default=1)
    plan.add_argument("--volumes-per-host", type=int, default=15)
    plan.add_argument("--volume-bytes", type=int, default=32 << 20)
    plan.add_argument("--buffer-size", default=Layout.buffer_size)
    plan.add_argument("--spill-size", help="of each host; default: that of the splitter")
    plan.add_argument("--write-through-hosts", nargs="+", default=[], help="hosts whose writes survive a power loss")

    def add_command(name: str, function: Any) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=function.__doc__)
        command.set_defaults(run=function)
        return command

    start = add_command("start", start_nodes)
    fault = add_command("inject-fault", inject_fault)
    image = add_command("measure-image", print_image_times)
    restart = add_command("measure-restart", print_restart_times)
    hashes = add_command("hash-volumes", print_volume_hashes)
    monitor = add_command("monitor", monitor_machine)
    for command in [start, fault, monitor, image, restart, hashes, add_command("import-nbd", import_nbd_sockets)]:
        command.add_argument("log_directory", type=Path, help="receives NODE.log and NODE.pid")
    start.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    start.add_argument("--export-nbd", action="store_true", help="forward NBD over TCP, without TLS or authentication")
    fault.add_argument("kind", choices=FAULTS)
    image.add_argument("position", choices=IMAGE_POSITIONS)
    create = add_command("create-groups", create_groups)
    create.add_argument("group_count", type=int)
    create.add_argument("options", nargs="*", help="for `group create`, after --")
    add_command("load", run_load).add_argument("options", nargs="*", help="for tidemark-load, after --")
    add_command("fill-volumes", create_filled_volumes).add_argument("filled_bytes", type=int)
    fio = add_command("run-fio", print_fio_result)
    fio.add_argument("writes_per_second", type=int)
    fio.add_argument("seconds", type=int)
    fio.add_argument("--range-bytes", type=int, help="write only to this prefix of each volume")
    fio.add_argument("--distribution", default="zipf:0.99", help="fio's random_distribution; `random` is uniform")
    fio.add_argument("--queue-depth", type=int, default=512, help="per volume")
    add_command("observe", observe_groups).add_argument("seconds", type=float)
    add_command("measure-capacity", print_capacity).add_argument("seconds", type=float)
    return parser


def main() -> None:
    arguments = create_parser().parse_args()
    if arguments.run:
        arguments.run(Layout.read_layout(arguments.directory), arguments)
        return
    arguments.directory = str(arguments.directory.resolve())
    create_deployment(Layout(**{name: getattr(arguments, name) for name in Layout.__dataclass_fields__}))


if __name__ == "__main__":
    main()
