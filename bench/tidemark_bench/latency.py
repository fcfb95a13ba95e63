"""The closed-loop scenarios: latency at queue depth 1, synchronous mode, and other request sizes."""

from harness import Json

from .environment import LOAD_THREAD_COUNT, SMALL_SITE_LAYOUT, Environment, report_progress, verify_restore
from .peers import measure_nbdkit, measure_qemu
from .throughput import measure_rate
from .trial import WARMUP_SECONDS, run_trial

VOLUME_BYTES = 512 << 20
SYNCHRONOUS_RATE = 100_000

# The queue depth per volume keeps about the same number of bytes in flight.
REQUEST_WORKLOADS: dict[str, Json] = {
    "512_byte_writes": {"write_size": 512, "queue_depth": 32},
    "8_kib_writes": {"write_size": "8KiB", "queue_depth": 16},
    "mixed_writes": {"write_size": ["512:20", "4KiB:30", "8KiB:35", "64KiB:14", "1MiB:1"], "queue_depth": 8},
    "1_mib_writes": {"write_size": "1MiB", "queue_depth": 1},
    "8_kib_reads": {"write_size": "8KiB", "queue_depth": 16, "read_fraction": 1},
}


def get_closed_loop_options(environment: Environment, **options: object) -> Json:
    duration_seconds = (environment.duration_seconds or 5) + WARMUP_SECONDS
    return {"duration": duration_seconds, "log_fraction": 0} | options | environment.load_overrides


def get_single_volume_layout(host_count: int) -> Json:
    return {"hosts": host_count, "volumes_per_host": 1, "volume_size": VOLUME_BYTES}


def run_latency(environment: Environment) -> Json:
    """One write in flight: a single-host and a multi-host group, beside nbdkit and unreplicated QEMU."""
    options = get_closed_loop_options(environment, queue_depth=1)
    results = {
        "nbdkit": measure_nbdkit(environment, get_single_volume_layout(1), **options),
        "qemu": measure_qemu(environment, 1, VOLUME_BYTES, **options),
    }
    for name, host_count in [("single_host", 1), ("multi_host", 2)]:
        with environment.start_cluster(get_single_volume_layout(host_count)) as cluster:
            results[name] = run_trial(cluster, None, volumes=cluster.get_volumes(host="host0"), **options)
            results[name]["restore"] = verify_restore(cluster)
    return results


def run_synchronous(environment: Environment) -> Json:
    """Synchronous mode: the latency of one write in flight, and 100,000 writes/s."""
    with environment.start_cluster(SMALL_SITE_LAYOUT) as cluster:
        cluster.run_admin_command("group", "set-mode", "group0", "sync")
        options = get_closed_loop_options(environment, queue_depth=1)
        return {
            "queue_depth_1": run_trial(cluster, None, volumes=cluster.get_volumes()[:1], **options),
            "open_loop": measure_rate(environment, cluster, environment.rate or SYNCHRONOUS_RATE),
            "restore": verify_restore(cluster),
        }


def run_sizes(environment: Environment) -> Json:
    """Closed-loop 512-byte, 8 KiB, mixed and 1 MiB writes, and reads, each as a ratio to nbdkit."""
    results: Json = {}
    with environment.start_cluster(SMALL_SITE_LAYOUT) as cluster:
        for name, workload in REQUEST_WORKLOADS.items():
            options = get_closed_loop_options(environment, threads=LOAD_THREAD_COUNT, **workload)
            tidemark = run_trial(cluster, None, **options)
            nbdkit = measure_nbdkit(environment, SMALL_SITE_LAYOUT, **options)
            field = "reads_per_second" if "read_fraction" in workload else "writes_per_second"
            results[name] = {"ratio": round(tidemark[field] / nbdkit[field], 2), "tidemark": tidemark, "nbdkit": nbdkit}
            report_progress(name, results[name])
        return results | {"restore": verify_restore(cluster)}
