"""A link that is cut, flapping or slow, and bursts that overflow the splitter's buffer."""

import os

import pytest

from harness import CommandError, check_image, connect_nbd, hash_volumes, parse_point, wait_until
from harness.processes import get_resident_bytes

MEBIBYTE = 1 << 20


def test_short_link_cut_is_absorbed_by_buffer(cluster):
    status = cluster.get_group_status()
    cluster.set_link(down=True)
    cluster.run_load(count=1000)
    cluster.set_link(up=True)
    cluster.check_replication()
    assert cluster.get_group_status()["resync_bytes_total"] == status["resync_bytes_total"]


def test_overflow_resyncs_only_dirty_blocks_and_offers_no_point_in_the_gap(start_cluster):
    cluster = start_cluster(volume_size="64MiB", splitter_buffer="4MiB", lag_limit="5s")
    cluster.run_load(fill=True)
    cluster.check_replication()
    resync_bytes_before = cluster.wait_for_group_status(state="replicating")["resync_bytes_total"]
    cluster.set_link(down=True)
    cluster.run_load(count=10000, queue_depth=4, working_set="4MiB")
    for site in ["source", "recovery"]:
        cluster.wait_for_group_status(site=site, lagging=True)
    cluster.wait_for_group_status(site="source", state="tracking")
    cluster.set_link(up=True)
    cluster.check_replication()

    status = cluster.wait_for_group_status(state="replicating", lagging=False)
    assert 0 < status["resync_bytes_total"] - resync_bytes_before <= 4 * 4 * MEBIBYTE
    gap = [gap for gap in cluster.list_points()["gaps"] if "overflow" in gap["reason"]][-1]
    cluster.check_point(gap["after"])
    cluster.check_point(gap["before"])
    term, index = parse_point(gap["after"])
    with pytest.raises(CommandError) as error, cluster.open_image(f"{term}.{index + 1}"):
        pass
    assert error.value.exit_status == 3


def test_resync_converges_under_load_while_link_flaps(start_cluster):
    cluster = start_cluster(splitter_buffer="4MiB")
    load = cluster.start_load(rate=1000, write_size=["512:1", "8KiB:4", "64KiB:1"], read_fraction=0.1)
    for _ in range(3):
        cluster.set_link(down=True)
        load.wait_for_writes(1500)
        cluster.set_link(up=True)
        load.wait_for_writes(100)
    cluster.check_replication()
    assert load.stop_load()["error_replies"] == 0
    assert cluster.get_group_status()["resync_bytes_total"] > 0
    for point in cluster.sample_points(10):
        cluster.check_point(point)


def test_failover_during_resync_gives_last_consistent_image(start_cluster):
    cluster = start_cluster(splitter_buffer="4MiB")
    cluster.run_load(count=500)
    bookmark = cluster.create_bookmark()
    cluster.set_link(bandwidth="2MB/s")
    cluster.run_load(fill=True, compressible_percent=0)

    def has_partial_resync():
        status = cluster.get_group_status(site="source")
        return status["state"] == "resyncing" and status["resync_bytes_total"] and status["resync_remaining_bytes"]

    wait_until(has_partial_resync, "a resync in progress")
    cluster.kill_site("source")
    image = cluster.fail_over()
    assert parse_point(image["point"]) >= parse_point(bookmark["point"])
    check_image(image, cluster.loads)


def test_interrupted_resync_resumes_without_sending_everything_again(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="32MiB", splitter_buffer="4MiB")
    cluster.set_link(bandwidth="4MB/s")
    cluster.run_load(fill=True, compressible_percent=0)
    wait_until(lambda: cluster.get_group_status()["resync_bytes_total"] > 8 * MEBIBYTE, "a part of the resync")
    cluster.kill_nodes("host0")
    cluster.set_link(bandwidth="2GB/s")
    cluster.start_nodes("host0")
    cluster.check_replication()
    assert cluster.get_group_status()["resync_bytes_total"] <= 32 * MEBIBYTE


def test_slow_link_with_long_round_trip_converges(start_cluster):
    cluster = start_cluster(splitter_buffer="4MiB", volume_size="4MiB")
    cluster.set_link(bandwidth="1MB/s", rtt="800ms")
    cluster.run_load(count=3000, queue_depth=2)
    cluster.check_replication()


def test_write_larger_than_buffer_is_one_point(start_cluster):
    cluster = start_cluster(splitter_buffer="4MiB", volume_size="64MiB")
    before = cluster.create_bookmark()
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(32 * MEBIBYTE), 512)
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        assert hash_volumes(image) == hash_volumes(cluster.get_status())
    assert cluster.get_group_status()["resync_bytes_total"] == 0
    writes = cluster.list_writes(before["point"], limit=10)["writes"]
    assert [(write["offset"], write["length"]) for write in writes] in ([(512, 32 * MEBIBYTE)], [])


def test_tracking_on_sparse_multi_terabyte_volume_is_bounded(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="8TiB", splitter_buffer="4MiB")
    (volume,) = cluster.get_volumes()
    pid = cluster.get_node("host0")["pid"]
    block = os.urandom(4096)
    offsets = range(0, volume["size_bytes"], volume["size_bytes"] // 4096)
    cluster.set_link(down=True)
    with connect_nbd(volume["nbd_uri"]) as handle:
        for offset in offsets:
            handle.pwrite(block, offset)
        resident_bytes = get_resident_bytes(pid)
        for offset in offsets:
            handle.pwrite(block, offset + 1024 * MEBIBYTE)
    assert get_resident_bytes(pid) - resident_bytes < 64 * MEBIBYTE
    cluster.kill_nodes("host0")
    cluster.set_link(up=True)
    cluster.start_nodes("host0")
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        with connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
            for offset in offsets[::16]:
                assert handle.pread(8192, offset + 1024 * MEBIBYTE) == block + bytes(4096)
