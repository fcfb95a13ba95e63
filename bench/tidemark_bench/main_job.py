"""The main job: one busy group keeps every second of its history through bursts, an outage and lost appliances."""

import concurrent.futures
import functools
import random
import time
from typing import Callable

from harness import Cluster, Json, parse_point, parse_time

from .continuity import BURST_SECONDS, DEFAULT_RATE, get_burst_rate, scale_link_and_buffers
from .environment import FULL_SITE_LAYOUT, FULL_SITE_PEAK_RATE, Environment, report_progress, verify_restore
from .lag import LagSampler
from .rebuilds import lose_recovery_appliance
from .trial import read_cpu_seconds, summarize_latency

MAIN_JOB_SECONDS = 1800
FULL_SITE_JOURNAL_BYTES = 100e9
MINIMUM_VOLUME_BYTES = 1 << 20
# The busiest volume has 12 times the mean rate. With a higher skew, its host would need a larger buffer.
VOLUME_SKEW = 0.5
MAXIMUM_GAP_SECONDS = 1
SAMPLE_INTERVAL_SECONDS = 0.25
HEALING_TIMEOUT_SECONDS = 300
# These are fractions of the duration.
BURST_STARTS = [0.03, 0.35, 0.56, 0.85]
OUTAGE_LENGTH = 1 / 15
POINT_CHECK_STARTS = [0.1, 0.3, 0.5, 0.6, 0.8]


def list_load_phases(rate: int, duration_seconds: float) -> list[str]:
    phases, end_seconds = [], 0.0
    for fraction in BURST_STARTS:
        steady_seconds = max(1.0, fraction * duration_seconds - end_seconds)
        phases += [f"{steady_seconds}:{rate}", f"{BURST_SECONDS}:{get_burst_rate(rate)}"]
        end_seconds += steady_seconds + BURST_SECONDS
    return phases + [f"86400:{rate}"]


def cut_link(cluster: Cluster, seconds: float) -> Json:
    cluster.set_link(down=True)
    time.sleep(seconds)
    cluster.set_link(up=True)
    return {"seconds": seconds}


def lose_sequencer(cluster: Cluster) -> Json:
    name = cluster.get_group_status()["sequencer"]
    cluster.kill_nodes(name)
    cluster.replace_data_directory(name)
    return {"appliance": name}


def lose_coordinator(cluster: Cluster) -> Json:
    return lose_recovery_appliance(cluster, cluster.get_group_status()["recovery_coordinator"])


def start_replacements(cluster: Cluster) -> Json:
    names = cluster.get_node_names(role="appliance", running=False)
    assert len(names) == 2, f"appliances={names} are down, but one per site was killed"
    cluster.start_nodes(*names)
    return {"appliances": names}


def check_recent_point(cluster: Cluster) -> Json:
    newest_range = cluster.list_points()["ranges"][-1]
    (term, first_index), (_, last_index) = parse_point(newest_range["first"]), parse_point(newest_range["last"])
    # The oldest points could be trimmed before the image is open.
    point = f"{term}.{random.randint((first_index + last_index) // 2, last_index)}"
    return {"point": point, "checked_writes": cluster.check_point(point)["checked_writes"]}


def run_schedule(cluster: Cluster, duration_seconds: float) -> Json:
    """Runs each step in its own thread, so a slow rebuild overlaps the later faults."""
    steps: dict[str, tuple[float, Callable[[Cluster], Json]]] = {
        "link_outage": (0.13, functools.partial(cut_link, seconds=OUTAGE_LENGTH * duration_seconds)),
        "source_appliance_loss": (0.45, lose_sequencer),
        "recovery_appliance_loss": (0.55, lose_coordinator),
        "empty_replacements": (0.72, start_replacements),
        **{f"point_check_{index}": (start, check_recent_point) for index, start in enumerate(POINT_CHECK_STARTS)},
    }

    def run_step(name: str) -> Json:
        start_fraction, function = steps[name]
        time.sleep(start_fraction * duration_seconds)
        if function is start_replacements:
            results["recovery_appliance_loss"].result()
        result = function(cluster)
        report_progress(name, result)
        return result

    with concurrent.futures.ThreadPoolExecutor(len(steps)) as executor:
        results = {name: executor.submit(run_step, name) for name in steps}
        time.sleep(duration_seconds)
        return {name: result.result() for name, result in results.items()}


def run_main_job(environment: Environment) -> Json:
    """30 minutes with bursts, an outage and lost appliances, on the full site at 1/100 of its rate or at --rate."""
    rate = environment.rate or DEFAULT_RATE
    scale = rate / FULL_SITE_PEAK_RATE
    duration_seconds = environment.duration_seconds or MAIN_JOB_SECONDS
    options = scale_link_and_buffers(rate, environment.get_cluster_options(FULL_SITE_LAYOUT)["hosts"])
    options["journal_size"] = round(FULL_SITE_JOURNAL_BYTES * scale)
    options["volume_size"] = max(MINIMUM_VOLUME_BYTES, round(FULL_SITE_LAYOUT["volume_size"] * scale) >> 20 << 20)
    with environment.start_cluster(FULL_SITE_LAYOUT, **options) as cluster:
        initial_resync_bytes = cluster.get_group_status()["resync_bytes_total"]
        initial_cpu_seconds = sum(read_cpu_seconds(cluster).values())
        start_time, start_seconds = time.time(), time.monotonic()
        with LagSampler(cluster, ["group0"], SAMPLE_INTERVAL_SECONDS) as sampler:
            load_options: Json = {
                "phase": list_load_phases(rate, duration_seconds),
                "compressible_percent": 0,
                "volume_skew": VOLUME_SKEW,
            }
            load = cluster.start_load(**(load_options | environment.load_overrides))
            steps = run_schedule(cluster, duration_seconds)
            status = cluster.wait_for_group_status(
                site="recovery", timeout_seconds=HEALING_TIMEOUT_SECONDS, degraded=False, lagging=False
            )
            end_time, end_seconds = time.time(), time.monotonic()
            cpu_seconds = sum(read_cpu_seconds(cluster).values()) - initial_cpu_seconds
            summary = load.stop_load()
            restore = verify_restore(cluster)
        gaps = sampler.list_unoffered_intervals("group0", start_time, end_time)
        result = {
            "seconds": round(end_time - start_time),
            **summarize_latency(summary),
            **sampler.summarize_lag(start_seconds, end_seconds),
            "lost_seconds": round(sum(gap["seconds"] for gap in gaps), 3),
            "longest_gaps": sorted(gaps, key=lambda gap: -float(gap["seconds"]))[:5],
            "resync_bytes": status["resync_bytes_total"] - initial_resync_bytes,
            "window_seconds": status["window_seconds"],
            "cores_without_killed_nodes": round(cpu_seconds / (end_time - start_time), 1),
            "steps": steps,
            "restore": restore,
        }
        report_progress("main-job", result)
        verification = cluster.run_admin_command("verify", "group0")
        assert verification["ok"], verification
        assert not cluster.get_node_names(running=False), "a node has ended without a fault"
        assert result["failed_operations"] == 0, "operations of the load have failed"
        assert parse_time(status["oldest_time"]) > start_time, "the journal was not trimmed; raise --duration"
        assert all(gap["seconds"] < MAXIMUM_GAP_SECONDS for gap in gaps), f"gaps={result['longest_gaps']}"
        return result
