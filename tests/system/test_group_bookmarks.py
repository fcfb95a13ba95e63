"""A bookmark of several groups is one consistent cut."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import connect_nbd

BOOKMARK_COUNT = int(os.environ.get("TIDEMARK_BOOKMARK_COUNT", "20"))
SECTOR_BYTES = 512


def write_counters(volumes, stopped):
    """Writes each value to the volumes in order, each write after the previous one's acknowledgement."""
    with connect_nbd(volumes[0]["nbd_uri"]) as first, connect_nbd(volumes[1]["nbd_uri"]) as second:
        value = 0
        while not stopped.is_set():
            value += 1
            for handle in [first, second]:
                handle.pwrite(value.to_bytes(SECTOR_BYTES, "little"), 0)


def read_counter(volume):
    with connect_nbd(volume["nbd_uri"]) as handle:
        return int.from_bytes(handle.pread(SECTOR_BYTES, 0), "little")


@pytest.fixture
def two_groups(start_cluster):
    """An appliance sequences group0, and its only host sequences group1."""
    return start_cluster(hosts=3, groups=2, volumes_per_host=1, volume_size="4MiB", rtt="2ms")


def test_dependent_writes_keep_their_order_across_groups(two_groups):
    cluster = two_groups
    volumes = cluster.get_volumes(host="host0") + cluster.get_volumes(host="host1")
    stopped = threading.Event()
    counters = {}
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_counters, volumes, stopped)
        try:
            for name in [f"cut{index}" for index in range(BOOKMARK_COUNT)]:
                result = cluster.run_admin_command("bookmark", "create", "group0", "group1", name)
                # A process that is not scheduled for 200 ms leaves its group out.
                if result["consistent_groups"] != ["group0", "group1"]:
                    continue
                images = cluster.run_admin_command("image", "open", "group0", "group1", at=name)["groups"]
                exports = {volume["name"]: volume for image in images for volume in image["volumes"]}
                counters[name] = [read_counter(exports[volume["name"]]) for volume in volumes]
                for image in images:
                    cluster.run_admin_command("image", "close", image["image"])
        finally:
            stopped.set()
        writer.result()
    print(f"consistent_count={len(counters)}")
    assert len({first for first, _ in counters.values()}) >= BOOKMARK_COUNT * 3 // 4
    assert {name: pair for name, pair in counters.items() if pair[0] - pair[1] not in [0, 1]} == {}

    name = list(counters)[1]
    cluster.run_admin_command("rollback", "group0", "group1", at=name, yes=True)
    assert [read_counter(volume) for volume in volumes] == counters[name]


def test_group_that_cannot_take_part_gets_its_own_bookmark(two_groups):
    two_groups.fail_over("group1")
    result = two_groups.run_admin_command("bookmark", "create", "partial", all=True)
    assert result["consistent_groups"] == ["group0"] and result["failed_groups"] == []
    assert "group=group1 is not consistent with the others" in result["warnings"][0]
