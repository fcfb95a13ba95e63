"""A time resolves to the last point at or before it, also across changes of the group's volumes."""

import os
import signal
from datetime import datetime, timedelta
from pathlib import Path

from harness import connect_nbd, parse_point, wait_until

CLUSTER_OPTIONS = {"volumes_per_host": 1, "volume_size": "4MiB"}


def write_blocks(cluster, write_count, block_bytes=4096):
    """Returns the entries of `point writes` for the new writes."""
    writes = []
    with connect_nbd(cluster.get_volumes(name="host0-vol0")[0]["nbd_uri"]) as handle:
        for _ in range(write_count):
            previous_point = cluster.get_group_status(site="recovery")["latest_point"]
            handle.pwrite(os.urandom(block_bytes), 0)
            writes.append(wait_until(lambda: cluster.list_writes(previous_point, 1)["writes"], "the write")[0])
    return writes


def resolve_point(cluster, when):
    return cluster.run_admin_command("point", "resolve", "group0", at=when)


def check_times_resolve_to_writes(cluster, writes):
    assert writes
    for write in writes:
        resolved = resolve_point(cluster, write["time"])
        assert resolved["time"] == write["time"] and "warnings" not in resolved
        assert parse_point(resolved["point"]) >= parse_point(write["point"])
        assert resolve_point(cluster, write["point"])["time"] == write["time"]


def test_times_before_and_after_the_removal_of_a_host_resolve_to_their_writes(start_cluster):
    cluster = start_cluster(hosts=2, **CLUSTER_OPTIONS)
    writes = write_blocks(cluster, 3)
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    check_times_resolve_to_writes(cluster, writes + write_blocks(cluster, 3))


def test_times_resolve_to_their_writes_after_thinning_has_passed_an_added_volume(start_cluster):
    cluster = start_cluster(hosts=1, journal_size="4MiB", **CLUSTER_OPTIONS)
    volume_path = cluster.directory / "added.raw"
    volume_path.write_bytes(bytes(1 << 20))
    with open(Path(cluster.directory, "config/host0.toml"), "a") as file:
        file.write(f'\n[[volume]]\nname = "added"\npath = "{volume_path}"\n')
    cluster.signal_nodes(signal.SIGHUP, "host0")
    wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "host0:added"), "the added volume")
    writes = write_blocks(cluster, 20, 256 << 10)

    def get_oldest_point():
        return parse_point(cluster.get_group_status(site="recovery")["oldest_point"])

    wait_until(lambda: get_oldest_point() >= parse_point(writes[0]["point"]), "the trimming")
    ranges = cluster.list_points()["ranges"]
    assert all(earlier["last_time"] <= later["first_time"] for earlier, later in zip(ranges, ranges[1:]))
    check_times_resolve_to_writes(cluster, writes[-8:])


def test_image_without_a_host_does_not_change_the_time_of_its_write(start_cluster):
    cluster = start_cluster(hosts=2, **CLUSTER_OPTIONS)
    for write in write_blocks(cluster, 3):
        with cluster.open_image(write["point"], exclude_host="host0"):
            check_times_resolve_to_writes(cluster, [write])
            earlier_time = datetime.fromisoformat(write["time"]) - timedelta(microseconds=1)
            assert parse_point(resolve_point(cluster, earlier_time.isoformat())["point"]) < parse_point(write["point"])
