"""The seconds of points that a fault removes from the history, and the bytes that a resync sends."""

import collections
import os
import re
import signal
import time
from pathlib import Path
from typing import Callable

from harness import Cluster, Json, parse_time, wait_until
from harness.releases import NEXT_RELEASE, finalize_upgrade, install_release, list_daemons

from .environment import FULL_SITE_PEAK_RATE, WRITE_BYTES, Environment, report_progress, verify_restore
from .trial import read_link_bytes

LAYOUT: Json = {"hosts": 8, "volumes_per_host": 2, "appliances": 3, "volume_size": 64 << 20}
FULL_SITE_LINK_BYTES_PER_SECOND = 2e9
FULL_SITE_BUFFER_BYTES = 40 * (256 << 20)
FULL_SITE_BURST_BYTES_PER_SECOND = 3e9
DEFAULT_RATE = FULL_SITE_PEAK_RATE // 100
WARMUP_SECONDS = 5
BURST_SECONDS = 20
CURRENT_LAG_SECONDS = 2
SAMPLED_POINT_COUNT = 3
STALL_SECONDS = 0.12
STALL_INTERVAL_SECONDS = 2
RESTART_COUNT = 5
SCATTERED_WRITE_COUNT = 3_000_000


def list_gaps(cluster: Cluster, start_time: float, group: str = "group0") -> list[Json]:
    """Returns the gaps that end after the Unix time `start_time`, each with its `seconds` and `whole_seconds`."""
    points = cluster.list_points(group)
    assert parse_time(points["ranges"][0]["first_time"]) <= start_time, "the history was trimmed; raise --journal-gb"
    times = {entry[end]: parse_time(entry[f"{end}_time"]) for entry in points["ranges"] for end in ["first", "last"]}
    gaps = [gap for gap in points["gaps"] if gap["after"] in times and times.get(gap["before"], 0) > start_time]
    for gap in gaps:
        first_time, last_time = times[gap["after"]], times[gap["before"]]
        gap.update(seconds=last_time - first_time, whole_seconds=max(int(last_time) - int(first_time) - 1, 0))
    return gaps


def scale_link_and_buffers(rate: int, host_count: int) -> Json:
    """Returns the options of `cluster up` with which they hold as many seconds as at the full site's peak."""
    scale = rate / FULL_SITE_PEAK_RATE
    return {
        "bandwidth": f"{round(FULL_SITE_LINK_BYTES_PER_SECOND * scale)}B/s",
        "splitter_buffer": round(FULL_SITE_BUFFER_BYTES * scale / host_count),
        "splitter_spill": "auto",
    }


def get_burst_rate(rate: int) -> int:
    return round(FULL_SITE_BURST_BYTES_PER_SECOND * rate / FULL_SITE_PEAK_RATE / WRITE_BYTES)


def measure_continuity(
    environment: Environment, inject_fault: Callable[[Cluster], None], burst_seconds: float = 0
) -> Json:
    rate = environment.rate or DEFAULT_RATE
    phases = [f"{WARMUP_SECONDS}:{rate}", f"{burst_seconds}:{get_burst_rate(rate)}"] if burst_seconds else []
    load_options: Json = {"phase": phases + [f"86400:{rate}"], "compressible_percent": 0, "volume_skew": 0}
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        options = scale_link_and_buffers(rate, environment.get_cluster_options(LAYOUT)["hosts"])
        cluster.start_cluster(**environment.get_cluster_options(LAYOUT, **options))
        link_bytes_per_second = cluster.run_cluster_command("link")["bandwidth_bytes_per_second"]
        start_time = time.time()
        load = cluster.start_load(**(load_options | environment.load_overrides))
        time.sleep(WARMUP_SECONDS)
        inject_fault(cluster)
        end_time, initial_link_bytes = time.time(), read_link_bytes(cluster)

        def is_current() -> bool:
            latest_time = cluster.get_group_status().get("latest_time")
            return bool(latest_time) and parse_time(str(latest_time)) > max(end_time, time.time() - CURRENT_LAG_SECONDS)

        wait_until(is_current, "a current point", 120 + 4 * (end_time - start_time))
        catch_up_seconds, link_bytes = time.time() - end_time, read_link_bytes(cluster) - initial_link_bytes
        summary = load.stop_load()
        restore = verify_restore(cluster)
        for point in cluster.sample_points(SAMPLED_POINT_COUNT):
            cluster.check_point(point)
        gaps = list_gaps(cluster, start_time)
        seconds_by_reason: dict[str, float] = collections.defaultdict(float)
        for gap in gaps:
            seconds_by_reason[re.sub(r" on [^;]*", "", gap["reason"])] += gap["seconds"]
        events = cluster.run_admin_command("event", "list")["events"]
        return {
            "lost_seconds": round(sum(seconds_by_reason.values()), 3),
            "lost_seconds_by_reason": {reason: round(seconds, 3) for reason, seconds in seconds_by_reason.items()},
            "gap_count": len(gaps),
            "longest_gap_seconds": round(max((gap["seconds"] for gap in gaps), default=0), 3),
            "catch_up_seconds": round(catch_up_seconds, 1),
            "catch_up_link_utilization": round(link_bytes / catch_up_seconds / link_bytes_per_second, 3),
            "resync_bytes": cluster.get_group_status()["resync_bytes_total"],
            "slow_sequencer_count": sum(event["kind"] == "sequencer_slow" for event in events),
            "seconds_without_point": sum(gap["whole_seconds"] for gap in gaps),
            "write_p50_us": summary["write_latency"]["p50_us"],
            "write_p99_us": summary["write_latency"]["p99_us"],
            "longest_write_ms": round(summary["write_latency"]["max_us"] / 1000),
            "restore": restore,
        }


def run_burst(environment: Environment) -> Json:
    """The points lost to 20 s of incompressible writes at 1.5 times the link. Compare --cluster splitter-spill=0."""
    return measure_continuity(environment, lambda cluster: time.sleep(BURST_SECONDS), BURST_SECONDS)


def run_link_outage(environment: Environment) -> Json:
    """The points lost to a link outage of --duration, and the catch-up. Each minute needs --journal-gb 2.5."""

    def cut_link(cluster: Cluster) -> None:
        cluster.set_link(down=True)
        time.sleep(environment.duration_seconds or 60)
        cluster.set_link(up=True)

    return measure_continuity(environment, cut_link)


def run_restart_during_outage(environment: Environment) -> Json:
    """Like outage-continuity, with a clean restart of one splitter in the middle of the outage."""

    def restart_splitter(cluster: Cluster) -> None:
        half_seconds = (environment.duration_seconds or 60) / 2
        cluster.set_link(down=True)
        time.sleep(half_seconds)
        cluster.stop_nodes("host0")
        cluster.start_nodes("host0")
        time.sleep(half_seconds)
        cluster.set_link(up=True)

    return measure_continuity(environment, restart_splitter)


def run_sequencer_stalls(environment: Environment) -> Json:
    """The points lost while the sequencer's appliance is stopped for 120 ms every 2 s, for 45 s."""

    def stall_sequencer(cluster: Cluster) -> None:
        pid = cluster.get_node(cluster.get_group_status()["sequencer"])["pid"]
        for _ in range(round((environment.duration_seconds or 45) / STALL_INTERVAL_SECONDS)):
            os.kill(pid, signal.SIGSTOP)
            try:
                time.sleep(STALL_SECONDS)
            finally:
                os.kill(pid, signal.SIGCONT)
            time.sleep(STALL_INTERVAL_SECONDS - STALL_SECONDS)

    return measure_continuity(environment, stall_sequencer)


def measure_sequencer_loss(environment: Environment, signal_number: int) -> Json:
    def lose_sequencer(cluster: Cluster) -> None:
        name = cluster.get_group_status()["sequencer"]
        cluster.signal_nodes(signal_number, name)
        time.sleep(environment.duration_seconds or 10)
        if signal_number == signal.SIGSTOP:
            cluster.kill_nodes(name)
        cluster.start_nodes(name)

    return measure_continuity(environment, lose_sequencer)


def run_sequencer_kill(environment: Environment) -> Json:
    """The points lost when the sequencer's process ends, which resets its connections."""
    return measure_sequencer_loss(environment, signal.SIGKILL)


def run_sequencer_silence(environment: Environment) -> Json:
    """The points lost when the sequencer stops answering, as after a power loss."""
    return measure_sequencer_loss(environment, signal.SIGSTOP)


def run_sequencer_restarts(environment: Environment) -> Json:
    """The points lost to five planned restarts of whichever appliance is the sequencer."""

    def restart_sequencers(cluster: Cluster) -> None:
        for _ in range(RESTART_COUNT):
            name = cluster.get_group_status()["sequencer"]
            cluster.stop_nodes(name)
            cluster.start_nodes(name)
            time.sleep(WARMUP_SECONDS)

    result = measure_continuity(environment, restart_sequencers)
    return {"lost_seconds_per_restart": round(result["lost_seconds"] / RESTART_COUNT, 3), **result}


def run_rolling_upgrade(environment: Environment) -> Json:
    """The points lost while each node in turn is upgraded to tidemark-next-release, and the upgrade is finalized."""
    times: Json = {}

    def upgrade_nodes(cluster: Cluster) -> None:
        start_seconds = time.monotonic()
        install_release(cluster, NEXT_RELEASE, *list_daemons(cluster))
        restart_end_seconds = time.monotonic()
        assert finalize_upgrade(cluster)["warnings"] == []
        times["restart_seconds"] = round(restart_end_seconds - start_seconds, 1)
        times["finalize_seconds"] = round(time.monotonic() - restart_end_seconds, 1)
        time.sleep(WARMUP_SECONDS)

    return measure_continuity(environment, upgrade_nodes) | times


def run_dirty_blocks(environment: Environment) -> Json:
    """The bytes that 3 million scattered requests, 99% of them zeros, mark on a paused sparse volume of 16 TiB."""
    layout = {"hosts": 1, "volumes_per_host": 1, "volume_size": 16383 << 30}
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        cluster.start_cluster(**environment.get_cluster_options(layout))
        cluster.run_admin_command("group", "pause", "group0")
        cluster.wait_for_group_status(site="source", state="paused")
        options: Json = {"count": SCATTERED_WRITE_COUNT, "block_skew": 0, "log_fraction": 0, "zero_fraction": 0.99}
        load = cluster.start_load(queue_depth=64, **(options | environment.load_overrides))
        written_bytes = load.wait_for_summary(3600)["acknowledged_writes"] * WRITE_BYTES
        time.sleep(CURRENT_LAG_SECONDS)
        dirty_bytes = cluster.get_group_status()["resync_remaining_bytes"]
        process_status = Path(f"/proc/{cluster.get_node('host0')['pid']}/status").read_text()
        result = {
            "written_bytes": written_bytes,
            "dirty_bytes": dirty_bytes,
            "amplification": round(dirty_bytes / written_bytes, 2),
            "splitter_peak_mib": int(process_status.split("VmHWM:")[1].split()[0]) >> 10,
        }
        report_progress("dirty-blocks", result)
        start_seconds = time.monotonic()
        cluster.run_admin_command("group", "resume", "group0")
        cluster.wait_for_group_status(timeout_seconds=3600, state="replicating")
        result["resync_seconds"] = round(time.monotonic() - start_seconds)
        verification = cluster.run_admin_command("verify", "group0")
        assert verification["ok"], verification
        return result | {"verified_bytes": verification["compared_bytes"]}
