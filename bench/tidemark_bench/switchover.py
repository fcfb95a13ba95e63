"""The scenarios with standby hosts: the duration and link traffic of a switchover, and the rate in both directions."""

import time

from harness import Cluster, Json, check_image
from harness.processes import get_read_bytes

from .environment import (
    FULL_SITE_PEAK_RATE,
    LOAD_THREAD_COUNT,
    SMALL_SITE_LAYOUT,
    WRITE_BYTES,
    Environment,
    report_progress,
    verify_restore,
)
from .throughput import fill_journal, measure_rate, search_highest_rate
from .trial import summarize_latency

LOAD_RATE = 50_000
LOAD_SECONDS = 5
SWITCHOVER_COUNT = 6
VOLUME_DATA_BYTES = 32 << 20
SPARSENESS = 100


def read_counters(cluster: Cluster) -> dict[str, int]:
    traffic = cluster.run_cluster_command("link")
    return {
        "to_recovery_bytes": traffic["to_recovery_bytes"],
        "to_source_bytes": traffic["to_source_bytes"],
        "splitter_read_bytes": sum(get_read_bytes(node["pid"]) for node in cluster.get_nodes(role="splitter")),
    }


def measure_switchover(cluster: Cluster, working_set: Json, **load_options: object) -> Json:
    """Switches over as soon as the load, if any, has ended. The counters run until the standbys are ready."""
    initial_counters = read_counters(cluster)
    load = cluster.run_load(None, **working_set, **load_options) if load_options else None
    write_count = load.get_acknowledged_count() if load else 0
    start_time = time.monotonic()
    result = cluster.switch_over()
    command_seconds = time.monotonic() - start_time
    status = cluster.get_group_status()
    # If the new direction's first image is complete, every later write extends an offered range.
    with cluster.open_image("latest") as image:
        cluster.wait_for_switchover_readiness()
        counters = {name: value - initial_counters[name] for name, value in read_counters(cluster).items()}
        check_image(image, cluster.loads, all_acknowledged=True, **working_set)
    check_image(result, cluster.loads, all_acknowledged=True, **working_set)
    trial = {
        "production_site": result["production_site"],
        "command_seconds": round(command_seconds, 2),
        "downtime_seconds": round(result["downtime_seconds"], 2),
        "is_protected_on_return": status["failover_ready"] and status["state"] == "replicating",
        "unreplicated_bytes_on_return": status["resync_remaining_bytes"],
        "written_bytes": write_count * WRITE_BYTES,
        **counters,
    }
    if load:
        trial["writes_per_second"] = summarize_latency(load.wait_for_summary())["writes_per_second"]
        link_bytes = max(counters["to_recovery_bytes"], counters["to_source_bytes"])
        trial["link_bytes_per_written_byte"] = round(link_bytes / trial["written_bytes"], 3)
    report_progress("switchover", trial)
    return trial


def measure_switchovers(environment: Environment, cluster: Cluster, working_set: Json) -> Json:
    """`working_set` has the options that confine the loads and checks to a part of each volume."""
    rate = environment.rate or LOAD_RATE
    load_options = {
        "rate": rate,
        "count": round(rate * (environment.duration_seconds or LOAD_SECONDS)),
        "compressible_percent": 0,
        "threads": LOAD_THREAD_COUNT,
    } | environment.load_overrides
    cluster.wait_for_switchover_readiness()
    measure_switchover(cluster, working_set)  # Its counters include the end of the fill.
    idle_trials = [measure_switchover(cluster, working_set) for _ in range(2)]
    trials = [measure_switchover(cluster, working_set, **load_options) for _ in range(SWITCHOVER_COUNT)]
    return {
        "idle_trials": idle_trials,
        "trials": trials,
        "volume_bytes": sum(volume["size_bytes"] for volume in cluster.get_volumes()),
        "longest_command_seconds": max(trial["command_seconds"] for trial in trials),
        "highest_link_bytes_per_written_byte": max(trial["link_bytes_per_written_byte"] for trial in trials),
        "is_always_protected_on_return": all(trial["is_protected_on_return"] for trial in trials),
    }


def run_switchover(environment: Environment) -> Json:
    """Switchovers of 8 hosts with 1 GiB, right after 50,000 incompressible writes per second, and while idle."""
    with environment.start_cluster(SMALL_SITE_LAYOUT, volume_size=VOLUME_DATA_BYTES, standby=True) as cluster:
        return measure_switchovers(environment, cluster, {})


def run_sparse_switchover(environment: Environment) -> Json:
    """The same with that 1 GiB spread over 100 GiB of sparse volumes."""
    working_set: Json = {"working_set": VOLUME_DATA_BYTES, "stride": SPARSENESS << 20}
    options = environment.get_cluster_options(SMALL_SITE_LAYOUT, volume_size=SPARSENESS * VOLUME_DATA_BYTES)
    with environment.create_directory() as directory, Cluster(directory) as cluster:
        cluster.start_cluster(standby=True, **options)
        cluster.run_load(None, fill=True, write_size=WRITE_BYTES, **working_set)
        return measure_switchovers(environment, cluster, working_set)


def search_rate(environment: Environment, cluster: Cluster, has_standbys: bool) -> Json:
    def run_rate(rate: int) -> Json:
        trial = measure_rate(environment, cluster, rate)
        if has_standbys:
            start_time = time.monotonic()
            cluster.wait_for_switchover_readiness()
            trial["standby_catch_up_seconds"] = round(time.monotonic() - start_time, 2)
        return trial

    fill_journal(environment, cluster)
    return search_highest_rate(environment, run_rate, FULL_SITE_PEAK_RATE) | {"restore": verify_restore(cluster)}


def run_standby_rates(environment: Environment) -> Json:
    """The highest sustained rate without standby hosts, with them, and with them after a switchover."""
    results = {}
    with environment.start_cluster(SMALL_SITE_LAYOUT) as cluster:
        results["without_standbys"] = search_rate(environment, cluster, has_standbys=False)
    with environment.start_cluster(SMALL_SITE_LAYOUT, standby=True) as cluster:
        results["forward"] = search_rate(environment, cluster, has_standbys=True)
        cluster.switch_over()
        results["reverse"] = search_rate(environment, cluster, has_standbys=True)
    return results | {"writes_per_second": {name: trial.get("writes_per_second") for name, trial in results.items()}}
