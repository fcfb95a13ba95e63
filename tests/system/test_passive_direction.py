"""After a switchover, settings, locks, guards and scrubs apply to the histories of both directions."""

import json
import os

import pytest

from harness import CommandError, connect_nbd, wait_until
from harness.archive import Archive
from harness.contract import VolumeModel, expect_confirmation_request, expect_failure
from harness.restores import roll_back

MIB = 1 << 20
CLUSTER_OPTIONS = {"standby": True, "hosts": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


def get_direction_status(cluster, direction):
    return cluster.run_admin_command("group", "status", "group0", direction=direction)


def switch_over_when_ready(cluster):
    cluster.wait_for_switchover_readiness()
    return cluster.switch_over()


def lock_group(cluster):
    return cluster.run_admin_command("group", "lock", "group0", "--for", "30d", yes=True)


def test_settings_and_lock_from_a_failover_outlast_the_switchover(start_cluster, archive_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS, journal_size="20MB")
    cluster.wait_for_switchover_readiness()
    source_nodes = cluster.get_node_names(site="source")
    cluster.kill_site("source")
    model = VolumeModel(cluster.fail_over()["volumes"])
    archive = Archive(cluster, f"file://{archive_directory}")
    cluster.run_admin_command("group", "update", "group0", journal_size="1GB", archive=archive.url)
    locked_until = lock_group(cluster)["locked_until"]
    model.write_extents("host0-vol0", [(0, MIB)])
    cluster.create_bookmark("early")
    expected_hashes = model.get_hashes()
    model.write_extents("host0-vol0", [(0, MIB)] * 40)
    cluster.switch_over()
    cluster.start_nodes(*source_nodes)
    cluster.wait_for_switchover_readiness()

    for direction in ["forward", "reverse"]:
        status = get_direction_status(cluster, direction)
        assert (status["journal_size_bytes"], status["locked_until"]) == (10**9, locked_until)
    assert cluster.hash_point("early") == expected_hashes
    archive.wait_for_point(cluster.create_bookmark()["point"])


def test_update_asks_before_it_deletes_passive_history(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    # A resync coalesces overwrites, so the written size does not determine journal_bytes.
    while cluster.get_group_status(site="recovery")["journal_bytes"] <= 64 * MIB:
        model.write_extents("host0-vol0", [(0, MIB)] * 10)
        cluster.create_bookmark()
    switch_over_when_ready(cluster)
    cluster.wait_for_switchover_readiness()
    assert get_direction_status(cluster, "forward")["journal_bytes"] > 60 * MIB
    update = ("group", "update", "group0")

    expect_confirmation_request(cluster, *update, journal_size="40MB")
    cluster.run_admin_command(*update, retention="20h")
    cluster.kill_nodes("recovery0")
    expect_confirmation_request(cluster, *update, retention="10h")
    cluster.run_admin_command(*update, retention="30h")


def test_lock_reaches_passive_history_while_a_standby_host_is_stopped(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.create_bookmark("early", hold="7d")
    switch_over_when_ready(cluster)
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    cluster.wait_for_switchover_readiness()
    cluster.stop_nodes("host0")
    cluster.run_admin_command("volume", "add", "group0", "standby0:host0-vol1")

    locked_until = lock_group(cluster)["locked_until"]
    wait_until(lambda: get_direction_status(cluster, "forward")["locked_until"] == locked_until, "the lock", 40)
    assert "locked" in expect_failure(1, cluster.run_admin_command, "bookmark", "delete", "group0", "early", yes=True)


def test_client_of_a_passive_image_prevents_deletion(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.create_bookmark("early")
    switch_over_when_ready(cluster)
    with cluster.open_image("early") as image, connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
        for command in [("group", "delete"), ("standby", "remove")]:
            assert "connected clients" in expect_failure(1, cluster.run_admin_command, *command, "group0", yes=True)
        assert handle.pread(512, 0) == bytes(512)
    cluster.run_admin_command("group", "delete", "group0", yes=True)


@pytest.mark.parametrize("is_removal_missed", [False, True])
def test_rollback_to_passive_point_leaves_a_volume_that_was_added_again(start_cluster, is_removal_missed):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    model.write_extents("host0-vol1", [(0, 4096)])
    cluster.create_bookmark("early")
    cluster.wait_for_switchover_readiness()
    stopped_nodes = cluster.get_node_names(site="source", role="appliance", direction="reverse")
    if is_removal_missed:
        cluster.stop_nodes(*stopped_nodes)
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    model.write_extents("host0-vol1", [(0, 4096)])
    cluster.run_admin_command("volume", "add", "group0", "host0:host0-vol1")
    if is_removal_missed:
        cluster.start_nodes(*stopped_nodes)
    expected_hashes = model.get_hashes()
    model.write_extents("host0-vol0", [(0, 4096)])
    switch_over_when_ready(cluster)

    assert roll_back(cluster, "early")["untouched_volumes"] == ["host0-vol1"]
    assert cluster.hash_production() == expected_hashes


def test_scrub_and_health_report_damage_in_the_passive_archive(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(**CLUSTER_OPTIONS, archive=url)
    VolumeModel(cluster.get_volumes()).write_extents("host0-vol0", [(0, MIB)])
    Archive(cluster, url).wait_for_point(cluster.create_bookmark()["point"])
    group_directory = archive_directory / "groups" / Archive(cluster, url).list_group()["id"]
    switch_over_when_ready(cluster)
    assert cluster.run_admin_command("archive", "scrub", "group0")["ok"]

    os.truncate(max(group_directory.rglob("*"), key=lambda path: path.stat().st_size), 1000)
    with pytest.raises(CommandError) as failure:
        cluster.run_admin_command("archive", "scrub", "group0")
    assert json.loads(failure.value.output)["damage_count"] > 0
    wait_until(lambda: "damaged objects" in str(cluster.get_group_status()["reasons"]), "the damage in the status")


def test_pending_bookmark_hides_a_passive_one_of_its_name(start_cluster):
    cluster = start_cluster(**(CLUSTER_OPTIONS | {"hosts": 2}))  # A single host is its own sequencer.
    cluster.create_bookmark("nightly")
    switch_over_when_ready(cluster)
    passive_nodes = cluster.get_node_names(site="recovery", role="appliance", direction="forward")
    cluster.stop_nodes(*passive_nodes)
    cluster.suspend_nodes("standby0")
    assert "is pending" in expect_failure(1, cluster.create_bookmark, "nightly", timeout="1s")
    cluster.start_nodes(*passive_nodes)
    wait_until(lambda: cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"], "the passive bookmark")
    assert "is pending" in expect_failure(3, cluster.run_admin_command, "image", "open", "group0", at="nightly")
    cluster.resume_nodes("standby0")


def test_status_reports_lost_passive_copies(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    switch_over_when_ready(cluster)
    cluster.wait_for_switchover_readiness()
    cluster.kill_nodes("recovery0")
    cluster.replace_data_directory("recovery0")
    cluster.start_nodes("recovery0")
    wait_until(lambda: "declare-lost" in str(cluster.get_group_status()["reasons"]), "the loss in the status", 60)
    assert not cluster.get_group_status()["switchover_ready"]
