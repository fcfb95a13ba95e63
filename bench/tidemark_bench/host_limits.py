"""The limits of one host's write path: its rate on several volumes and on a large one, and its CPU time."""

import os
from functools import partial

from harness import Json

from .environment import Environment, report_progress, wait_for_replication
from .fio import run_fio
from .host_disks import fill_prefix, get_trial_seconds, retire_marks, run_alternately, start_empty_cluster
from .peers import start_nbdkit
from .sparse_comparison import compare_newest_image
from .stock_client import run_fio_trial

VOLUME_BYTES = 512 << 20
LARGE_VOLUME_BYTES = 6 << 30
MODERATE_RATE = 50_000
JOURNAL_FILL_SECONDS = 6


def run_host_volumes(environment: Environment) -> Json:
    """Uniform writes at queue depth 64 to one and to four volumes of one host, and the same on nbdkit."""
    # fio's data generation would limit each job.
    options = {"random_distribution": "random", "iodepth": 64, "refill_buffers": 0}
    options["runtime"] = get_trial_seconds(environment)
    layout = {"hosts": 2, "volumes_per_host": 4, "appliances": 4, "volume_size": VOLUME_BYTES}
    with environment.start_cluster(layout) as cluster, start_nbdkit(environment, 4, VOLUME_BYTES) as peer_volumes:
        fill_prefix(peer_volumes, VOLUME_BYTES)
        results = {}
        for count in [1, 4]:
            volumes = cluster.get_volumes(host="host0")[:count]
            results[f"tidemark_volumes_{count}"] = run_fio_trial(cluster, volumes, **options)
            results[f"nbdkit_volumes_{count}"] = run_fio(peer_volumes[:count], VOLUME_BYTES, **options)
        return results | {"restore": compare_newest_image(cluster)}


def run_uniform_writes(environment: Environment) -> Json:
    """Uniform writes over a prefilled volume of 6 GiB at queue depths 1 and 32, and the same on nbdkit."""
    with start_empty_cluster(environment, 2, LARGE_VOLUME_BYTES) as cluster, start_nbdkit(
        environment, 1, LARGE_VOLUME_BYTES
    ) as peer_volumes:
        targets = {"nbdkit": peer_volumes, "tidemark": cluster.get_volumes(host="host0")}
        for volumes in targets.values():
            fill_prefix(volumes, LARGE_VOLUME_BYTES)
        wait_for_replication(cluster)
        retire_marks(cluster)

        def run_cold_trial(volumes: list[Json], **options: object) -> Json:
            wait_for_replication(cluster)
            for (volume,) in targets.values():
                evict_cached_pages(volume["path"])
            result = run_fio(volumes, LARGE_VOLUME_BYTES, random_distribution="random", **options)
            report_progress("trial", result)
            return result

        loads = {
            f"{name}_depth_{depth}": partial(run_cold_trial, volumes, iodepth=depth)
            for depth in [1, 32]
            for name, volumes in targets.items()
        }
        return run_alternately(environment, loads) | {"restore": compare_newest_image(cluster)}


def evict_cached_pages(path: str) -> None:
    with open(path, "rb") as file:
        os.fdatasync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_cpu_per_write(environment: Environment) -> Json:
    """The CPU time of both sites while 4 hosts write at a fixed total of 50,000 writes/s."""
    layout = {"hosts": 4, "volumes_per_host": 1, "appliances": 2, "volume_size": VOLUME_BYTES}
    with environment.start_cluster(layout) as cluster:
        volumes = cluster.get_volumes()
        options = {"iodepth": 32, "rate_iops": (environment.rate or MODERATE_RATE) // len(volumes)}
        run_fio(volumes, VOLUME_BYTES, runtime=JOURNAL_FILL_SECONDS, **options)
        result = run_fio_trial(cluster, volumes, runtime=get_trial_seconds(environment), **options)
        return result | {"restore": compare_newest_image(cluster)}
