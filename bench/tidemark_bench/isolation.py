"""The lag of a quiet group while another one on the same hosts and appliances saturates the link."""

import contextlib
import time
from typing import Iterator

from harness import Cluster, Json, wait_until
from harness.load import run_load

from .environment import WRITE_BYTES, Environment, report_progress
from .lag import LagSampler
from .trial import read_link_bytes, summarize_latency

LAYOUT: Json = {"hosts": 8, "volumes_per_host": 2, "appliances": 4, "volume_size": 128 << 20}
LINK_BYTES_PER_SECOND = 100_000_000
BUFFER_BYTES = 64 << 20  # It holds as many seconds of this link as the default buffers of the full site do of theirs.
BUSY_GROUP = "group0"
QUIET_GROUP = "quiet"


def split_group(cluster: Cluster) -> tuple[list[Json], list[Json]]:
    """Moves each host's first volume to QUIET_GROUP. Returns the volumes of that group, and the others."""
    volumes = cluster.get_volumes()
    quiet_volumes = [volume for volume in volumes if volume["name"].endswith("-vol0")]
    for volume in quiet_volumes:
        cluster.run_admin_command("volume", "remove", BUSY_GROUP, volume["name"], yes=True)
    wait_until(
        lambda: all("volume_released" in cluster.read_log(volume["host"]) for volume in quiet_volumes),
        "the release of the removed volumes",
    )
    cluster.run_admin_command("group", "create", QUIET_GROUP, *(f"{v['host']}:{v['name']}" for v in quiet_volumes))
    cluster.wait_for_group_status(QUIET_GROUP, state="replicating", degraded=False)
    return quiet_volumes, [volume for volume in volumes if volume not in quiet_volumes]


def run_phases(cluster: Cluster, busy_volumes: list[Json], burst_seconds: float) -> Json:
    phases: Json = {}

    @contextlib.contextmanager
    def measure_phase(name: str) -> Iterator[None]:
        initial_bytes, start_time = read_link_bytes(cluster), time.monotonic()
        with LagSampler(cluster, [QUIET_GROUP]) as sampler:
            yield
        end_time = time.monotonic()
        phases[name] = sampler.summarize_lag(start_time, end_time) | {
            "seconds": round(end_time - start_time, 1),
            "link_mb_per_second": round((read_link_bytes(cluster) - initial_bytes) / (end_time - start_time) / 1e6),
        }
        report_progress(name, phases[name])

    def overwrite_volumes() -> None:
        cluster.run_load(busy_volumes, fill=True, queue_depth=8, write_size="64KiB", compressible_percent=0)

    burst_rate = 2 * cluster.run_cluster_command("link")["bandwidth_bytes_per_second"] // WRITE_BYTES
    with measure_phase("alone"):
        time.sleep(3)
    with measure_phase("burst"):
        cluster.run_load(busy_volumes, rate=burst_rate, duration=burst_seconds, compressible_percent=0, volume_skew=0)
    with measure_phase("spill_catch_up"):
        cluster.create_bookmark()
    with measure_phase("unpaced_burst"):
        overwrite_volumes()
        point = cluster.create_bookmark(hold="1h")["point"]
    expected_hashes = cluster.hash_point(point)
    cluster.run_admin_command("group", "pause", BUSY_GROUP)
    overwrite_volumes()
    with measure_phase("resync"):
        cluster.run_admin_command("group", "resume", BUSY_GROUP)
        cluster.create_bookmark()
    with measure_phase("rollback"):
        cluster.run_admin_command("rollback", BUSY_GROUP, at=point, yes=True)
    assert cluster.hash_new_point() == expected_hashes
    with cluster.open_image(point) as image, measure_phase("test_image"):
        run_load(cluster.directory, image["volumes"], queue_depth=32, read_fraction=0.7, duration=5)
    return phases


def run_isolation(environment: Environment) -> Json:
    """The lag of a quiet group during another's burst, catch-up, resync, rollback and test image, on the same hosts."""
    options = {"bandwidth": f"{LINK_BYTES_PER_SECOND}B/s", "splitter_buffer": BUFFER_BYTES, "splitter_spill": "auto"}
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        cluster.start_cluster(**environment.get_cluster_options(LAYOUT, **options))
        quiet_volumes, busy_volumes = split_group(cluster)
        load_options: Json = {"rate": environment.rate or 1000, "compressible_percent": 0}
        load = cluster.start_load(quiet_volumes, **(load_options | environment.load_overrides))
        load.wait_for_writes(1000)
        phases = run_phases(cluster, busy_volumes, environment.duration_seconds or 8)
        latency = summarize_latency(load.stop_load())
        restore = cluster.check_replication(QUIET_GROUP, partial=True)
    worst_lag_ms = max(phase["lag_p99_ms"] for phase in phases.values())
    return {"worst_lag_p99_ms": worst_lag_ms, "phases": phases, "checked_writes": restore["checked_writes"]} | latency
