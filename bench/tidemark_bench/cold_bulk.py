"""Bulk operations on one large volume without page cache, beside a plain read of it."""

import contextlib
import os
import time
from pathlib import Path
from typing import Callable

from harness import Cluster, CommandError, Json, run_command

from .bulk import CHUNK_BYTES, RELEASE_SECONDS, measure_transfer, write_random_file
from .environment import WRITE_BYTES, Environment, wait_for_replication

LAYOUT: Json = {"hosts": 1, "volumes_per_host": 1, "volume_size": 8 << 30}
CHANGED_VOLUME_DIVISOR = 16
READ_QUEUE_DEPTH = 16
# A descriptor that stays open for this long makes the splitter verify the volume by itself.
READER_SECONDS = 5
USAGE_EXIT_STATUS = 2


def evict_page_cache(directory: Path) -> None:
    for path in directory.rglob("*"):
        with contextlib.suppress(OSError):  # The appliances delete files meanwhile.
            if path.is_file() and path.stat().st_size >= CHUNK_BYTES:
                with open(path, "rb") as file:
                    os.fdatasync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def get_host_read_bytes(cluster: Cluster) -> int:
    return int(Path(f"/proc/{cluster.get_node('host0')['pid']}/io").read_text().split()[1])


def measure_operation(
    cluster: Cluster, name: str, byte_count: int, operation: Callable[[], object], cold_directory: Path | None = None
) -> Json:
    """First evicts the files below `cold_directory`, by default those of both sites."""

    def run_operation() -> int:
        operation()
        return byte_count

    evict_page_cache(cold_directory or cluster.directory)
    initial_bytes = get_host_read_bytes(cluster)
    result = measure_transfer(name, run_operation)
    result[name]["host_read_bytes"] = get_host_read_bytes(cluster) - initial_bytes
    return result


def measure_verification(cluster: Cluster, volume: Json) -> Json:
    """A mismatch fails the command."""
    size_bytes = volume["size_bytes"]

    def read_volume() -> None:
        request_options = ["-s", CHUNK_BYTES, "-d", READ_QUEUE_DEPTH, "-c", size_bytes // CHUNK_BYTES]
        run_command("qemu-img", "bench", "-U", "-f", "raw", "-t", "none", *request_options, volume["path"])

    def measure_command(name: str, cold_directory: Path | None = None, **options: object) -> Json:
        return measure_operation(
            cluster, name, size_bytes, lambda: cluster.run_admin_command("verify", "group0", **options), cold_directory
        )

    with open(volume["path"], "rb"):
        time.sleep(READER_SECONDS)
        result = measure_command("verify")
    try:
        result |= measure_command("unpaced_verify", unpaced=True)
        # Above, one disk supplies the volume and both copies. Here it supplies only the volume, as on a real host.
        result |= measure_command("unpaced_verify_cached_copies", Path(volume["path"]).parent, unpaced=True)
    except CommandError as error:
        if error.exit_status != USAGE_EXIT_STATUS:  # Version 0.5.0 lacks the option.
            raise
    result |= measure_operation(cluster, "plain_read", size_bytes, read_volume)
    for entry in result.values():
        entry["fraction_of_plain_read"] = round(result["plain_read"]["seconds"] / entry["seconds"], 2)
    # It replaces the verification that the plain read has caused.
    cluster.run_admin_command("verify", "group0")
    return result


def measure_scattered_changes(cluster: Cluster, changed_bytes: int) -> Json:
    point, expected_hashes = cluster.create_bookmark(hold="1h")["point"], cluster.hash_production()
    cluster.run_admin_command("group", "pause", "group0")
    cluster.wait_for_group_status(site="source", state="paused")
    options: Json = {"queue_depth": 64, "block_skew": 0, "log_fraction": 0, "compressible_percent": 0}
    cluster.run_load(count=changed_bytes // WRITE_BYTES, **options)

    def resync_volume() -> None:
        cluster.run_admin_command("group", "resume", "group0")
        wait_for_replication(cluster)

    result = measure_operation(cluster, "resync", changed_bytes, resync_volume)
    assert cluster.hash_new_point() == cluster.hash_production(), "the resynced image differs from production"
    result |= measure_operation(
        cluster, "rollback", changed_bytes, lambda: cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    )
    assert cluster.hash_production() == expected_hashes, "production differs from the rollback's target"
    return result


def run_cold_bulk(environment: Environment) -> Json:
    """Initial copy and `verify` of 8 GiB, and resync and rollback of a scattered sixteenth. Needs 30 GB of disk."""
    options = environment.get_cluster_options(LAYOUT)
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        (volume,) = cluster.start_cluster(**options)["volumes"]
        cluster.run_admin_command("group", "delete", "group0", yes=True)
        write_random_file(Path(volume["path"]), volume["size_bytes"])
        time.sleep(RELEASE_SECONDS)

        def copy_volume() -> None:
            cluster.run_admin_command("group", "create", "group0", "host0", journal_size=options["journal_size"])
            wait_for_replication(cluster)

        result = measure_operation(cluster, "initial_copy", volume["size_bytes"], copy_volume)
        result |= measure_verification(cluster, volume)
        return result | measure_scattered_changes(cluster, volume["size_bytes"] // CHANGED_VOLUME_DIVISOR)
