"""Changing groups, volumes and appliances while history is kept."""

import time

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until


def count_streams_by_appliance(cluster):
    copies = cluster.get_group_status(site="recovery")["copies"]
    return {entry["appliance"]: entry["in_sync_count"] for entry in copies if entry["in_sync_count"]}


def test_deleted_group_releases_its_volumes_to_new_groups(cluster):
    cluster.run_load(count=500)
    with pytest.raises(CommandError, match="group0"):
        cluster.run_admin_command("group", "create", "other", "host0:host0-vol0")
    with pytest.raises(CommandError, match="already exists"):
        cluster.run_admin_command("group", "create", "group0", "host0")
    cluster.create_bookmark("old")
    cluster.run_admin_command("image", "open", "group0", at="old")

    cluster.run_admin_command("group", "delete", "group0", yes=True)
    cluster.run_load(count=500)
    cluster.run_admin_command("group", "create", "group0", "host0:host0-vol0", "host1:host1-vol0", mode="sync")
    cluster.run_admin_command("group", "create", "other", "host0", "host1", journal_copies=3)
    assert cluster.hash_new_point() | cluster.hash_new_point("other") == cluster.hash_production()
    assert cluster.run_admin_command("image", "list", "group0")["images"] == []
    with pytest.raises(CommandError, match="does not exist"):
        cluster.hash_point("old")
    cluster.wait_for_group_status(mode="sync")
    cluster.wait_for_group_status("other", journal_copies=2, configured_journal_copies=3, degraded=False)


def test_failed_over_group_is_deleted_only_by_force(cluster):
    cluster.fail_over()
    with pytest.raises(CommandError, match="failed over"):
        cluster.run_admin_command("group", "delete", "group0", yes=True)
    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    wait_until(lambda: cluster.run_admin_command("group", "list")["groups"] == [], "an empty group list")


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_older_points_keep_their_volumes_and_sizes(start_cluster, mode):
    cluster = start_cluster(mode=mode)
    snapshots = {}

    def write_and_record_point(absent_names):
        cluster.run_load(count=200)
        hashes = {name: value for name, value in cluster.hash_production().items() if name not in absent_names}
        snapshots[cluster.create_bookmark()["point"]] = hashes

    write_and_record_point([])
    removed_names = ["host0-vol0", "host1-vol0", "host1-vol1"]
    for name in removed_names:
        cluster.run_admin_command("volume", "remove", "group0", name, yes=True)
    with pytest.raises(CommandError, match="last protected volume"):
        cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    write_and_record_point(removed_names)

    cluster.run_admin_command("volume", "grow", "group0", "host0-vol1", "24MiB")
    with connect_nbd(cluster.get_volumes(name="host0-vol1")[0]["nbd_uri"]) as handle:
        assert handle.get_size() == 24 << 20
        handle.pwrite(b"\x01" * 4096, 20 << 20)
    with pytest.raises(CommandError, match="shrink"):
        cluster.run_admin_command("volume", "grow", "group0", "host0-vol1", "16MiB")
    write_and_record_point(removed_names)

    cluster.run_admin_command("volume", "add", "group0", "host1", "host0:host0-vol0")
    write_and_record_point([])
    assert {point: cluster.hash_point(point) for point in snapshots} == snapshots


def test_rollback_leaves_a_volume_that_was_added_later(cluster):
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol1", yes=True)
    cluster.run_load(count=300)
    point = cluster.create_bookmark()["point"]
    cluster.run_admin_command("volume", "add", "group0", "host1:host1-vol1")
    cluster.run_load(count=300)
    expected_hashes = cluster.hash_production() | cluster.hash_point(point)
    rollback = cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert rollback["untouched_volumes"] == ["host1-vol1"]
    assert cluster.hash_production() == cluster.hash_new_point() == expected_hashes


def test_removed_streams_release_their_space_once_trimmed(start_cluster):
    cluster = start_cluster(retention="2s")
    for name in ["host1-vol0", "host1-vol1"]:
        cluster.run_admin_command("volume", "remove", "group0", name, yes=True)
    wait_until(lambda: count_streams_by_appliance(cluster) == {"recovery0": 1, "recovery1": 1}, "one stream")
    assert list(cluster.hash_new_point(hold="1h")) == ["host0-vol0", "host0-vol1"]


def test_pause_tracks_writes_until_resume(cluster):
    cluster.run_admin_command("group", "pause", "group0")
    cluster.run_load(count=500)
    assert cluster.get_group_status()["state"] == "paused"
    paused_hashes = cluster.hash_point("latest")
    assert paused_hashes != cluster.hash_production()
    cluster.run_admin_command("group", "resume", "group0")
    cluster.check_replication()


def test_journal_copies_can_be_changed(start_cluster):
    cluster = start_cluster(appliances=3, hosts=3, journal_copies=1)
    cluster.run_load(count=500)
    point = cluster.create_bookmark()["point"]
    for copy_count in [3, 2]:
        cluster.run_admin_command("group", "update", "group0", journal_copies=copy_count)
        wait_until(lambda: sum(count_streams_by_appliance(cluster).values()) == 3 * copy_count, "the new copy count")
    cluster.kill_nodes("recovery0")
    cluster.check_point(point, all_acknowledged=True)


def test_drained_appliance_hands_over_its_history_and_is_refilled_afterwards(start_cluster):
    cluster = start_cluster(appliances=3, hosts=3)
    cluster.run_load(count=500)
    point = cluster.create_bookmark()["point"]
    point_hashes = cluster.hash_production()
    image = cluster.run_admin_command("image", "open", "group0", at=point)
    load = cluster.start_load(rate=300)
    cluster.run_admin_command("appliance", "drain", "recovery0", site="recovery")
    wait_until(lambda: count_streams_by_appliance(cluster) == {"recovery1": 3, "recovery2": 3}, "the drain")
    cluster.run_admin_command("appliance", "drain", "recovery0", site="recovery", undo=True)
    wait_until(lambda: list(count_streams_by_appliance(cluster).values()) == [2, 2, 2], "rebalancing")
    assert hash_volumes(image) == point_hashes
    assert load.stop_load()["error_replies"] == 0
    cluster.kill_nodes("recovery1")
    cluster.check_replication()
    assert cluster.hash_point(point) == point_hashes


def test_copies_of_busy_hosts_move_apart(start_cluster):
    cluster = start_cluster(appliances=4, hosts=8)
    # Placement by count gives these hosts the same primary.
    volumes = cluster.get_volumes(host="host0") + cluster.get_volumes(host="host4")
    load = cluster.start_load(volumes, rate=300, write_size="64KiB", volume_skew=0)

    def has_copy_moved():
        return any(event["kind"] == "copy_moved" for event in cluster.run_admin_command("event", "list")["events"])

    wait_until(has_copy_moved, "a move")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    assert load.stop_load()["error_replies"] == 0
    cluster.check_replication()


def test_removed_appliance_is_replaced_at_once(start_cluster):
    cluster = start_cluster(appliances=3, hosts=3)
    cluster.run_load(count=500)
    point = cluster.create_bookmark()["point"]
    cluster.kill_nodes("recovery2")
    cluster.wait_for_group_status(site="recovery", degraded=True)
    wait_until(
        lambda: cluster.run_admin_command("appliance", "remove", "recovery2", site="recovery", yes=True), "the removal"
    )
    cluster.wait_for_group_status(site="recovery", degraded=False)
    cluster.kill_nodes("recovery1")
    cluster.check_point(point, all_acknowledged=True)


def test_bandwidth_limit_slows_its_group_until_it_is_lifted(cluster):
    limit_bytes_per_second = 1 << 20
    written_bytes = 8 << 20
    cluster.set_bandwidth_limit(limit_bytes_per_second)
    cluster.create_bookmark()
    start_time = time.monotonic()
    cluster.run_load(count=written_bytes >> 16, write_size="64KiB", compressible_percent=0, log_fraction=0)
    cluster.check_replication()
    assert time.monotonic() - start_time > written_bytes / limit_bytes_per_second / 2
    result = cluster.run_admin_command("group", "update", "group0", bandwidth_limit=0)
    assert result["bandwidth_limit_bytes_per_second"] == 0
    cluster.run_load(count=100)
    cluster.check_replication()
