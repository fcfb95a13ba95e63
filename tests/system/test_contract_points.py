"""The command-line contract for points, times, gaps and excluded hosts."""

import datetime
import time

import pytest

from harness import hash_volumes, parse_point, wait_until
from harness.contract import SITES, TIME_PATTERN, VolumeModel, expect_failure, expect_not_offered
from harness.contract import get_checked_status, list_checked_points


def shift_time(text, microseconds):
    return (datetime.datetime.fromisoformat(text) + datetime.timedelta(microseconds=microseconds)).isoformat()


def shift_point(point, index_count):
    term, index = parse_point(point)
    return f"{term}.{index + index_count}"


@pytest.mark.parametrize("hosts", [1, 2])
def test_edges_of_a_gap_resolve_and_its_inside_does_not(start_cluster, hosts):
    cluster = start_cluster(hosts=hosts, volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    model.check_replication(cluster)
    cluster.kill_nodes("host0")
    cluster.start_nodes("host0")
    model.check_replication(cluster)
    *_, earlier, later = ranges = list_checked_points(cluster)["ranges"]
    for point, label in [(earlier["last"], earlier["last_time"]), (later["first"], later["first_time"])]:
        for at in [point, label]:
            with cluster.open_image(at) as image:
                assert (image["point"], image["time"]) == (point, label)
                assert hash_volumes(image) == model.get_hashes()
    for at in [shift_point(earlier["last"], 1), shift_time(later["first_time"], -1000)]:
        expect_not_offered(cluster, at, earlier["last"], later["first"])
    for at in ["0.0", "1h ago", "1970-01-01T00:00:00Z", shift_time(ranges[0]["first_time"], -1)]:
        expect_not_offered(cluster, at, ranges[0]["first"])
    for at in ["999999999999.1", "2200-01-01T00:00:00+02:00"]:
        expect_failure(3, cluster.run_admin_command, "image", "open", "group0", at=at)
    assert cluster.run_admin_command("image", "list", "group0") == {"images": []}
    assert get_checked_status(cluster)["state"] == "replicating"


def test_each_listed_write_is_the_difference_to_its_preceding_point(start_cluster):
    # In synchronous mode, a late grant causes no gap.
    cluster = start_cluster(volume_size="4MiB", mode="sync", rtt="2ms")
    model = VolumeModel(cluster.get_volumes())
    start_point = model.check_replication(cluster)
    expected_writes, hashes, times = [], [model.get_hashes()], []
    for index, name in enumerate([*model.contents] * 2):
        model.write_extents(name, [(512 * index, 512 * (index + 1))])
        expected_writes.append((name, 512 * index, 512 * (index + 1)))
        hashes.append(model.get_hashes())
        times.append(datetime.datetime.now(datetime.timezone.utc).isoformat())
    model.check_replication(cluster)
    writes = cluster.list_writes(start_point, 100)["writes"]
    assert [(write["volume"], write["offset"], write["length"]) for write in writes] == expected_writes
    assert cluster.list_writes(writes[0]["point"], 2)["writes"] == writes[1:3]
    assert cluster.list_writes(writes[-1]["point"], 1)["writes"] == []
    assert cluster.list_writes("0.0", 100)["writes"] == writes
    for index, write in enumerate(writes):
        assert TIME_PATTERN.fullmatch(write["time"])
        for at in [shift_point(write["point"], -1), shift_time(write["time"], -1)]:
            assert cluster.hash_point(at) == hashes[index]
        for at in [write["point"], write["time"], times[index]]:
            assert cluster.hash_point(at) == hashes[index + 1]


def test_idle_group_offers_recent_times_and_is_not_lagging(start_cluster):
    cluster = start_cluster(volume_size="4MiB", lag_limit="5s", retention="3s")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    first_point = model.check_replication(cluster)
    time.sleep(6)
    for site in SITES:
        cluster.wait_for_group_status(site=site, lagging=False, reasons=[])
    for at in ["0s ago", "1s ago", "latest"]:
        assert wait_until(lambda: cluster.hash_point(at), f"an image at={at}") == model.get_hashes()
    wait_until(lambda: parse_point(cluster.list_points()["ranges"][0]["first"]) > parse_point(first_point), "trimming")
    expect_not_offered(cluster, first_point)


def test_suspended_host_is_named_and_excluded(start_cluster):
    cluster = start_cluster(volume_size="4MiB", lag_limit="5s", mode="sync")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    model.check_replication(cluster)
    complete_hashes = model.get_hashes()
    cluster.suspend_nodes("host1")
    flag_deadline = time.monotonic() + 5
    model.write_blocks(host="host0")
    expect_failure(1, cluster.create_bookmark, timeout="1s")
    time.sleep(max(0, flag_deadline - time.monotonic()))
    for site in SITES:
        status = get_checked_status(cluster, site)
        assert status["lagging"] and any("host1" in reason for reason in status["reasons"]), status
    assert cluster.hash_point("latest") == complete_hashes
    wait_until(lambda: cluster.hash_point("latest", exclude_host="host1") == model.get_hashes("host0"), "the writes")
    with cluster.open_image(exclude_host="host1") as image:
        expect_failure(3, cluster.run_admin_command, "image", "open", "group0", at=image["point"])
    model.volumes = cluster.fail_over(exclude_host="host1")["volumes"]
    assert hash_volumes({"volumes": model.volumes}) == model.get_hashes("host0")
    model.write_blocks(host="host0")
    assert cluster.hash_point(cluster.create_bookmark()["point"]) == model.get_hashes("host0")
    cluster.resume_nodes("host1")
    cluster.run_admin_command("failback", "group0", yes=True)
    model.volumes = cluster.get_volumes()
    model.write_blocks()
    model.check_replication(cluster)


@pytest.mark.parametrize("hosts,mode", [(1, "async"), (2, "sync")])
def test_points_increase_and_stay_offered_across_workflows(start_cluster, hosts, mode):
    cluster = start_cluster(hosts=hosts, mode=mode, volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    history = []

    def record_point():
        model.write_blocks()
        history.append((model.check_replication(cluster), model.contents, model.get_hashes()))

    record_point()
    record_point()
    steps = [("rollback", 0), ("failover", 1), ("failover", 2), ("failback", -1), ("rollback", 3), ("failover", 4)]
    for command, index in [*steps, ("failback", -1), ("rollback", 0)]:
        point, model.contents, hashes = history[index]
        at = None if command == "failback" else point
        result = cluster.run_admin_command(command, "group0", at=at, yes=True)
        assert command == "failback" or result["point"] == point
        model.volumes = result["volumes"] if command == "failover" else cluster.get_volumes()
        assert hash_volumes({"volumes": model.volumes}) == hashes
        assert cluster.hash_point("latest") == hashes, command
        status = get_checked_status(cluster)
        assert status["state"] == ("failed_over" if command == "failover" else "replicating"), (command, status)
        assert parse_point(status["latest_point"]) > parse_point(history[-1][0]), command
        assert command == "failover" or status["mode"] == mode, (command, status)
        record_point()
    list_checked_points(cluster)
    for point, _, hashes in history:
        assert cluster.hash_point(point) == hashes
    assert cluster.run_admin_command("verify", "group0")["ok"] is True
