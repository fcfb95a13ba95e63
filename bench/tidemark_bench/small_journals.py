"""Many groups whose small journals turn over in seconds, on recovery disks with slow syncs."""

import concurrent.futures
import contextlib
import os
import time
from typing import Iterator

from harness import Cluster, Json
from harness.commands import get_binary_path

from .environment import Environment
from .lag import LagSampler, measure_recovery_seconds
from .site_scale import CLIENT_COUNT, wait_for_healthy_groups
from .trial import read_cpu_seconds

LAYOUT: Json = {"hosts": 4, "volumes_per_host": 48, "appliances": 3, "volume_size": 2 << 20, "splitter_spill": "auto"}
JOURNAL_BYTES = 8 << 20
BUSY_GROUP_COUNT = 4
BUSY_RATE_SHARE = 0.75
DEFAULT_RATE = 3200
WARMUP_SECONDS = 5
STALLED_APPLIANCE = "recovery1"
STALL_SECONDS = 30


def create_groups(cluster: Cluster) -> list[Json]:
    """Replaces the cluster's group with one per volume. Returns the volumes, with those of a host far apart."""
    volumes = sorted(cluster.get_volumes(), key=lambda volume: str(volume["name"]).rpartition("-")[2])
    cluster.run_admin_command("group", "delete", "group0", yes=True)

    def create_group(index: int) -> None:
        selector = f"{volumes[index]['host']}:{volumes[index]['name']}"
        cluster.run_admin_command("group", "create", f"group{index}", selector, journal_size=JOURNAL_BYTES)

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(create_group, range(len(volumes))))
    wait_for_healthy_groups(cluster, len(volumes))
    return volumes


@contextlib.contextmanager
def start_loaded_site(environment: Environment) -> Iterator[tuple[Cluster, LagSampler]]:
    """Samples the lag of the busy groups. At the end, it checks their images."""
    os.environ["LD_PRELOAD"] = str(get_binary_path("tidemark-sync-delay.so"))
    rate = environment.rate or DEFAULT_RATE
    busy_groups = [f"group{index}" for index in range(BUSY_GROUP_COUNT)]
    options: Json = {"compressible_percent": 0, "log_fraction": 0} | environment.load_overrides
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        cluster.start_cluster(**environment.get_cluster_options(LAYOUT))
        volumes = create_groups(cluster)
        with LagSampler(cluster, busy_groups) as sampler:
            busy_rate = round(rate * BUSY_RATE_SHARE)
            cluster.start_load(volumes[:BUSY_GROUP_COUNT], rate=busy_rate, volume_skew=0, **options)
            cluster.start_load(volumes[BUSY_GROUP_COUNT:], rate=rate - busy_rate, **options)
            time.sleep(WARMUP_SECONDS)
            yield cluster, sampler
        for load in cluster.loads:
            load.stop_load()
        for group in busy_groups:
            cluster.check_replication(group, hold="1h", partial=True)


def measure_interval(cluster: Cluster, sampler: LagSampler, duration_seconds: float) -> Json:
    start_seconds, initial_cpu_seconds = time.monotonic(), read_cpu_seconds(cluster)
    time.sleep(duration_seconds)
    cpu_seconds = sum(read_cpu_seconds(cluster).values()) - sum(initial_cpu_seconds.values())
    logs = map(cluster.read_log, cluster.get_node_names(role="appliance", site="recovery"))
    return sampler.summarize_lag(start_seconds, time.monotonic()) | {
        "cores": round(cpu_seconds / duration_seconds, 2),
        "delayed_append_seconds_total": sum(log.count(" appends_delayed ") for log in logs),
    }


def run_small_journals(environment: Environment) -> Json:
    """192 groups with journals of 8 MiB and syncs of 10 ms: the lag of the four busiest."""
    with start_loaded_site(environment) as (cluster, sampler):
        return measure_interval(cluster, sampler, environment.duration_seconds or 30)


def run_appliance_stall(environment: Environment) -> Json:
    """As small-journals, and one recovery appliance is frozen for 30 s: the time until the lag is normal."""
    with start_loaded_site(environment) as (cluster, sampler):
        before = measure_interval(cluster, sampler, environment.duration_seconds or 15)
        cluster.suspend_nodes(STALLED_APPLIANCE)
        during = measure_interval(cluster, sampler, STALL_SECONDS)
        cluster.resume_nodes(STALLED_APPLIANCE)
        return {"before": before, "during": during, "recovery_seconds": measure_recovery_seconds(sampler)}
