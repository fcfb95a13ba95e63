"""One group with hundreds of hosts: its start, the cost of a light load, and its failover."""

import time

from harness import Cluster, Json, check_image

from .environment import Environment, report_progress
from .lag import LagSampler
from .site_scale import measure_resource_usage
from .trial import summarize_latency

LAYOUT: Json = {"appliances": 8, "volume_size": 1 << 20, "timeout": "200s"}
# The first background verification of each volume ends meanwhile.
SETTLING_SECONDS = 10
# The hosts open their connections to the sequencer meanwhile.
WARMUP_SECONDS = 10


def count_sequencer_replacements(cluster: Cluster) -> int:
    names = cluster.get_node_names(role="appliance", site="source")
    return sum(cluster.read_log(name).count("sequencer_started") for name in names) - 1


def measure_large_group(environment: Environment, **options: object) -> Json:
    duration_seconds = environment.duration_seconds or 10
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        start_time = time.monotonic()
        cluster.start_cluster(**environment.get_cluster_options(LAYOUT, **options))
        result: Json = {"start_seconds": round(time.monotonic() - start_time, 1)}
        time.sleep(SETTLING_SECONDS)
        result["idle"] = measure_resource_usage(cluster, duration_seconds)
        report_progress("idle", result)

        load_options: Json = {"rate": environment.rate or 1000, "volume_skew": 0, "write_size": "4KiB"}
        load = cluster.start_load(warmup=WARMUP_SECONDS, **(load_options | environment.load_overrides))
        load.wait_for_writes(1)
        time.sleep(WARMUP_SECONDS)
        result["load"] = measure_resource_usage(cluster, duration_seconds)
        with LagSampler(cluster, ["group0"]) as sampler:  # Its requests would add to the cost.
            time.sleep(duration_seconds)
        result["load"] |= sampler.summarize_lag(0, time.monotonic()) | summarize_latency(load.stop_load())
        result["sequencer_replacements"] = count_sequencer_replacements(cluster)
        report_progress("load", result)

        cluster.create_bookmark()
        cluster.kill_site("source")
        start_time = time.monotonic()
        image = cluster.fail_over()
        result["failover_seconds"] = round(time.monotonic() - start_time, 1)
        return result | {"checked_writes": check_image(image, [load], all_acknowledged=True)["checked_writes"]}


def run_many_hosts(environment: Environment) -> Json:
    """One group of 400 hosts: its start, the CPU time and lag at 1,000 writes/s, and a failover."""
    return measure_large_group(environment, hosts=400, volumes_per_host=10)


def run_thousand_hosts(environment: Environment) -> Json:
    """The same as many-hosts with 1,000 hosts; it needs about 12 GB of memory."""
    return measure_large_group(environment, hosts=1000, volumes_per_host=4)
