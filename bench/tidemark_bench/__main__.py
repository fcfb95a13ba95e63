"""The command line of bench/run."""

import argparse
import json
import os
import signal
from pathlib import Path
from typing import Callable

from harness import Json

from . import (
    added_appliances,
    application_bookmarks,
    archive,
    archived_history,
    bulk,
    catch_up,
    cold_bulk,
    commits,
    continuity,
    devices,
    disk,
    full_site,
    grants,
    history,
    host_disks,
    host_limits,
    image_reads,
    isolation,
    latency,
    large_dashboard,
    main_job,
    many_groups,
    many_hosts,
    peers,
    rebuilds,
    recovery,
    site_scale,
    small_journals,
    stock_client,
    switchover,
    throughput,
)
from .environment import Environment

SCENARIOS: dict[str, Callable[[Environment], Json]] = {
    "queue-depths": stock_client.run_queue_depths,
    "peer-queue-depths": stock_client.run_peer_queue_depths,
    "sparse-volumes": stock_client.run_sparse_volumes,
    "prefilled-volumes": stock_client.run_prefilled_volumes,
    "host-volumes": host_limits.run_host_volumes,
    "uniform-writes": host_limits.run_uniform_writes,
    "cpu-per-write": host_limits.run_cpu_per_write,
    "flushes": host_disks.run_flushes,
    "volume-sizes": host_disks.run_volume_sizes,
    "scattered-writes": host_disks.run_scattered_writes,
    "device-crashes": host_disks.run_device_crashes,
    "file-crashes": host_disks.run_file_crashes,
    "database": full_site.run_database_mix,
    "headline": throughput.run_headline,
    "fixed-length": throughput.run_fixed_length,
    "sweep": throughput.run_sweep,
    "peers": peers.run_peers,
    "latency": latency.run_latency,
    "sync": latency.run_synchronous,
    "modes": commits.run_modes,
    "deep-queues": commits.run_deep_queues,
    "site-commit": commits.run_site_commit,
    "failed-over-database": commits.run_failed_over_database,
    "application-bookmarks": application_bookmarks.run_application_bookmarks,
    "sizes": latency.run_sizes,
    "peak": full_site.run_peak,
    "peak-40-groups": full_site.run_peak_with_forty_groups,
    "burst": full_site.run_burst,
    "incompressible-burst": full_site.run_incompressible_burst,
    "link-cut": full_site.run_link_cut,
    "appliance-loss": full_site.run_appliance_loss,
    "main-job": main_job.run_main_job,
    "rebuild-under-load": rebuilds.run_rebuild_under_load,
    "stall-at-high-load": catch_up.run_stall_at_high_load,
    "loss-at-high-load": catch_up.run_loss_at_high_load,
    "slow-appliance": catch_up.run_slow_appliance,
    "added-appliances": added_appliances.run_added_appliances,
    "idle": full_site.run_idle,
    "disk": disk.run_disk,
    "bulk": bulk.run_bulk,
    "cold-bulk": cold_bulk.run_cold_bulk,
    "recovery-times": recovery.run_recovery_times,
    "burst-continuity": continuity.run_burst,
    "outage-continuity": continuity.run_link_outage,
    "outage-restart": continuity.run_restart_during_outage,
    "sequencer-stalls": continuity.run_sequencer_stalls,
    "sequencer-kill": continuity.run_sequencer_kill,
    "sequencer-silence": continuity.run_sequencer_silence,
    "grant-latency": grants.run_grant_latency,
    "sequencer-restarts": continuity.run_sequencer_restarts,
    "rolling-upgrade": continuity.run_rolling_upgrade,
    "dirty-blocks": continuity.run_dirty_blocks,
    "switchover": switchover.run_switchover,
    "sparse-switchover": switchover.run_sparse_switchover,
    "standby-rates": switchover.run_standby_rates,
    "many-hosts": many_hosts.run_many_hosts,
    "thousand-hosts": many_hosts.run_thousand_hosts,
    "isolation": isolation.run_isolation,
    "gaps": history.run_gaps,
    "overwrite": history.run_overwrite,
    "archive-rate": archive.run_archive_rate,
    "archive-first-read": archive.run_archive_first_read,
    "archive-export": archive.run_archive_export,
    "archive-snapshots": archive.run_archive_snapshots,
    "archive-memory": archive.run_archive_memory,
    "archived-points": archived_history.run_archived_points,
    "archived-failover": archived_history.run_archived_failover,
    "archived-rollback": archived_history.run_archived_rollback,
    "image-reads": image_reads.run_image_reads,
    "image-readers": recovery.run_image_readers,
    "large-dashboard": large_dashboard.run_large_dashboard,
    "many-groups": many_groups.run_many_groups,
    "small-journals": small_journals.run_small_journals,
    "appliance-stall": small_journals.run_appliance_stall,
    "idle-groups": site_scale.run_idle_groups,
    "cold-start": site_scale.run_cold_start,
    "many-devices": devices.run_many_devices,
    "splitter-restart": devices.run_splitter_restart,
    "many-proxies": devices.run_many_proxies,
    "attached-database": devices.run_attached_database,
    "sequencer": recovery.run_sequencer,
}


def parse_override(text: str) -> tuple[str, object]:
    name, has_value, value = text.partition("=")
    return name.replace("-", "_"), (int(value) if value.isdigit() else value) if has_value else True


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run",
        description="Runs one benchmark on this machine. Prints progress to standard error, then one JSON object.",
        epilog="scenarios:\n" + "\n".join(f"  {name:22}{function.__doc__}" for name, function in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("scenario", nargs="?", default="headline", choices=SCENARIOS, metavar="SCENARIO")
    parser.add_argument(
        "--data-directory",
        type=Path,
        default="/var/tmp",
        help="holds all files (default: /var/tmp); /dev/shm isolates the CPU cost",
    )
    parser.add_argument("--binary", type=Path, help="another `tidemark` to measure, such as an earlier version")
    parser.add_argument("--journal-gb", type=float, default=4, help="journal size, so that it fills (default: 4)")
    parser.add_argument("--memory-gb", type=float, help="for `disk`: memory that is left to processes and caches")
    parser.add_argument("--duration", type=float, help="measured seconds of each trial")
    parser.add_argument("--rate", type=int, help="writes per second, instead of the scenario's rate or search")
    for option, help_text in [
        ("--cluster", "an option of `cluster up`, such as appliances=8; volume-size is in bytes"),
        ("--load", "an option of tidemark-load, such as fua-logs"),
    ]:
        parser.add_argument(
            option, type=parse_override, action="append", default=[], metavar="NAME[=VALUE]", help=help_text
        )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the deployment and deletes its files.
    environment = Environment(
        data_directory=arguments.data_directory.resolve(),
        journal_size_bytes=round(arguments.journal_gb * 1e9),
        duration_seconds=arguments.duration,
        rate=arguments.rate,
        memory_bytes=round(arguments.memory_gb * 1e9) if arguments.memory_gb else None,
        cluster_overrides=dict(arguments.cluster),
        load_overrides=dict(arguments.load),
        binary_path=arguments.binary and arguments.binary.resolve(),
    )
    # A load average well above zero means that the run shares the machine.
    machine = {"core_count": len(os.sched_getaffinity(0)), "initial_load_average": round(os.getloadavg()[0], 1)}
    result = SCENARIOS[arguments.scenario](environment)
    print(json.dumps({"scenario": arguments.scenario, **machine, **result}, indent=2))


if __name__ == "__main__":
    main()
