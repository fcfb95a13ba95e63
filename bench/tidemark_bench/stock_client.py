"""The scenarios in which stock fio writes to one group of 8 hosts, at fixed queue depths."""

import time

from harness import Cluster, Json
from harness.nbdkit import NbdkitServer
from harness.processes import get_cpu_seconds

from .disk import limit_available_memory
from .environment import Environment, report_progress, wait_for_replication
from .fio import run_fio
from .lag import LagSampler
from .peers import MIRROR_VOLUME_BYTES, MIRROR_VOLUME_COUNT, create_peer_directory, fill_peer_volumes, start_mirrors
from .sparse_comparison import compare_newest_image
from .trial import WARMUP_SECONDS, read_cpu_seconds, read_resync_bytes

LAYOUT: Json = {
    "hosts": MIRROR_VOLUME_COUNT,
    "volumes_per_host": 1,
    "appliances": 4,
    "volume_size": MIRROR_VOLUME_BYTES,
}
QUEUE_DEPTHS = [1, 4, 32]
TRIAL_SECONDS = 10
LONG_TRIAL_SECONDS = 120
SPARSE_VOLUME_BYTES = 500 << 30
PREFILLED_VOLUME_BYTES = 2 << 30
LARGE_VOLUME_RATE = 20_000


def run_fio_trial(cluster: Cluster, volumes: list[Json] | None = None, /, **options: object) -> Json:
    """Writes to `volumes`, by default to all. The CPU time runs until replication has caught up."""
    volumes = volumes or cluster.get_volumes()
    groups = [volumes[0]["group"]]
    initial_resync_bytes = read_resync_bytes(cluster, groups)
    initial_cpu_seconds = sum(read_cpu_seconds(cluster).values())
    with LagSampler(cluster, groups) as sampler:
        begin_seconds = time.monotonic()
        result = run_fio(volumes, volumes[0]["size_bytes"], **options)
        result |= sampler.summarize_lag(begin_seconds + WARMUP_SECONDS, time.monotonic())
    wait_for_replication(cluster)
    cpu_seconds = sum(read_cpu_seconds(cluster).values()) - initial_cpu_seconds
    result["cpu_seconds_per_million_writes"] = round(cpu_seconds / result["write_count"] * 1e6, 1)
    result["resync_bytes"] = read_resync_bytes(cluster, groups) - initial_resync_bytes
    report_progress("trial", result)
    return result


def run_queue_depths(environment: Environment) -> Json:
    """fio at queue depths 1, 4 and 32, on 8 hosts with 512 MiB each."""
    seconds = round(environment.duration_seconds or TRIAL_SECONDS)
    with environment.start_cluster(LAYOUT) as cluster:
        results = {f"depth_{depth}": run_fio_trial(cluster, iodepth=depth, runtime=seconds) for depth in QUEUE_DEPTHS}
        return results | {"restore": compare_newest_image(cluster)}


def measure_peer_depths(environment: Environment, volumes: list[Json], pids: list[int]) -> Json:
    results = {}
    seconds = round(environment.duration_seconds or TRIAL_SECONDS)
    for depth in QUEUE_DEPTHS:
        initial_cpu_seconds = sum(map(get_cpu_seconds, pids))
        result = results[f"depth_{depth}"] = run_fio(volumes, MIRROR_VOLUME_BYTES, iodepth=depth, runtime=seconds)
        cpu_seconds = sum(map(get_cpu_seconds, pids)) - initial_cpu_seconds
        result["cpu_seconds_per_million_writes"] = round(cpu_seconds / result["write_count"] * 1e6, 1)
    return results


def run_peer_queue_depths(environment: Environment) -> Json:
    """The same on nbdkit, and on QEMU's background mirror without a delay."""
    with create_peer_directory(environment) as (directory, exit_stack):
        servers = [
            exit_stack.enter_context(NbdkitServer(directory, f"host{index}", 1, MIRROR_VOLUME_BYTES))
            for index in range(MIRROR_VOLUME_COUNT)
        ]
        volumes = [server.volumes[0] for server in servers]
        fill_peer_volumes(directory, volumes)
        nbdkit = measure_peer_depths(environment, volumes, [server.process.pid for server in servers])
    with create_peer_directory(environment) as (directory, exit_stack):
        sources, targets = start_mirrors(exit_stack, directory, "background", 0)
        pids = [server.process.pid for server in sources + targets]
        mirror = measure_peer_depths(environment, [source.volume for source in sources], pids)
    return {"nbdkit": nbdkit, "qemu_mirror": mirror}


def measure_uniform_writes(environment: Environment, cluster: Cluster) -> Json:
    result = run_fio_trial(
        cluster,
        iodepth=32,
        random_distribution="random",
        rate_iops=(environment.rate or LARGE_VOLUME_RATE) // len(cluster.get_volumes()),
        runtime=round(environment.duration_seconds or LONG_TRIAL_SECONDS),
    )
    return result | {"restore": compare_newest_image(cluster)}


def run_sparse_volumes(environment: Environment) -> Json:
    """fio for 2 minutes over the whole range of 8 sparse volumes of 500 GiB. Needs 50 GB of disk."""
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        cluster.start_cluster(**environment.get_cluster_options(LAYOUT, volume_size=SPARSE_VOLUME_BYTES))
        return measure_uniform_writes(environment, cluster)


def run_prefilled_volumes(environment: Environment) -> Json:
    """The same on 8 prefilled volumes of 2 GiB, which exceed the memory with --memory-gb 12."""
    with limit_available_memory(environment.memory_bytes), environment.start_cluster(
        LAYOUT, volume_size=PREFILLED_VOLUME_BYTES
    ) as cluster:
        return measure_uniform_writes(environment, cluster)
