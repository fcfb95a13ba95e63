"""The rates of initial copy, resync, rollback and rebuild, on incompressible data."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from harness import Cluster, Json, check_image, hash_volumes

from .environment import (
    LOAD_THREAD_COUNT,
    SMALL_SITE_LAYOUT,
    Environment,
    report_progress,
    verify_restore,
    wait_for_replication,
)

CHUNK_BYTES = 1 << 20
RELEASE_SECONDS = 3  # For the hosts to learn that their group was deleted.


def measure_transfer(name: str, transfer: Callable[[], int]) -> Json:
    """`transfer` returns the number of bytes that it moved."""
    start_seconds = time.monotonic()
    byte_count = transfer()
    seconds = time.monotonic() - start_seconds
    result = {
        "bytes": byte_count,
        "seconds": round(seconds, 2),
        "megabytes_per_second": round(byte_count / seconds / 1e6),
    }
    report_progress(name, result)
    return {name: result}


def write_random_file(path: Path, size_bytes: int) -> int:
    chunk = os.urandom(CHUNK_BYTES)  # It repeats at a distance that exceeds LZ4's window of 64 KiB.
    with open(path, "r+b") as file:
        for _ in range(size_bytes // CHUNK_BYTES):
            file.write(chunk)
        file.flush()
        os.fdatasync(file.fileno())
    return size_bytes


def write_random_files(paths: list[Path], size_bytes: int) -> int:
    with ThreadPoolExecutor(8) as executor:
        return sum(executor.map(lambda path: write_random_file(path, size_bytes), paths))


def measure_initial_copy(environment: Environment) -> Json:
    """From `group create` to the first point. Writing the volumes' data measures the disk."""
    options = environment.get_cluster_options(SMALL_SITE_LAYOUT)
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        volumes = cluster.start_cluster(**options)["volumes"]
        hosts = cluster.get_node_names(role="splitter")
        cluster.run_admin_command("group", "delete", "group0", yes=True)
        paths = [Path(volume["path"]) for volume in volumes]
        result = measure_transfer("disk_write", lambda: write_random_files(paths, options["volume_size"]))
        time.sleep(RELEASE_SECONDS)

        def copy_volumes() -> int:
            cluster.run_admin_command("group", "create", "group0", *hosts, journal_size=options["journal_size"])
            wait_for_replication(cluster)
            return sum(volume["size_bytes"] for volume in volumes)

        result |= measure_transfer("initial_copy", copy_volumes)
        with cluster.open_image() as image:
            if hash_volumes(image) != hash_volumes(cluster.get_status()):
                raise AssertionError("the image after the initial copy differs from production")
    return result


def overwrite_volumes(cluster: Cluster) -> None:
    cluster.run_load(fill=True, write_size="256KiB", compressible_percent=0, threads=LOAD_THREAD_COUNT)


def measure_resync(cluster: Cluster) -> Json:
    """A pause leaves everything to the resync; after a link cut, the buffers would hold a part."""
    cluster.run_admin_command("group", "pause", "group0")
    overwrite_volumes(cluster)

    def resync_volumes() -> int:
        cluster.run_admin_command("group", "resume", "group0")
        wait_for_replication(cluster)
        return sum(volume["size_bytes"] for volume in cluster.get_volumes())

    return measure_transfer("resync", resync_volumes)


def measure_rebuild(cluster: Cluster) -> Json:
    name = cluster.get_node_names(role="appliance", site="recovery")[0]
    cluster.kill_nodes(name)
    cluster.replace_data_directory(name)
    cluster.wait_for_group_status(site="recovery", degraded=True)

    def rebuild_copies() -> int:
        cluster.start_nodes(name)
        cluster.wait_for_group_status(site="recovery", timeout_seconds=600, degraded=False)
        return get_allocated_bytes(Path(cluster.get_node(name)["data_directory"]))

    return measure_transfer("rebuild", rebuild_copies)


def get_allocated_bytes(directory: Path) -> int:
    allocated_bytes = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # The appliance deletes files meanwhile.
            allocated_bytes += path.stat().st_blocks * 512
    return allocated_bytes


def measure_rollback(cluster: Cluster) -> Json:
    point = cluster.create_bookmark(hold="1h")["point"]
    retained_loads = list(cluster.loads)
    overwrite_volumes(cluster)
    wait_for_replication(cluster)
    result = measure_transfer(
        "rollback",
        lambda: int(cluster.run_admin_command("rollback", "group0", at=point, yes=True)["bytes_transferred"]),
    )
    cluster.loads = retained_loads
    check_image(cluster.get_status(), cluster.loads, all_acknowledged=True)
    return result


def run_bulk(environment: Environment) -> Json:
    """Initial copy, resync, rebuild and rollback of 4 GiB, beside the rate at which the disk writes new files."""
    result = measure_initial_copy(environment)
    with environment.start_cluster(SMALL_SITE_LAYOUT) as cluster:
        result |= measure_resync(cluster) | measure_rebuild(cluster) | measure_rollback(cluster)
        return result | {"restore": verify_restore(cluster)}
