"""The command-line contract while nodes are killed, suspended or restarted with other data."""

import concurrent.futures
import re
import time
from pathlib import Path

import pytest

from harness import hash_volumes, parse_point, wait_until
from harness.contract import SITES, VolumeModel, get_checked_status, list_checked_points

MEBIBYTE = 1 << 20


def wait_until_healthy(cluster):
    for site in SITES:
        cluster.wait_for_group_status(site=site, state="replicating", lagging=False, degraded=False)


def test_start_node_with_an_older_data_directory(start_cluster):
    cluster = start_cluster(volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    hashes_by_point = {}
    for name in ["host0", "link", "source-etcd0", "recovery-etcd1", *cluster.get_node_names(role="appliance")]:
        cluster.suspend_nodes(name)
        saved_directory = cluster.save_data_directory(name)
        cluster.resume_nodes(name)
        model.write_blocks()
        hashes_by_point[model.check_replication(cluster)] = model.get_hashes()
        wait_until_healthy(cluster)
        cluster.kill_nodes(name)
        cluster.replace_data_directory(name, saved_directory)
        cluster.start_nodes(name)
        wait_until_healthy(cluster)
    model.write_blocks()
    model.check_replication(cluster)
    for point, hashes in hashes_by_point.items():
        assert cluster.hash_point(point) == hashes
    assert cluster.run_admin_command("verify", "group0")["ok"] is True


@pytest.mark.parametrize("sites", [["source"], SITES], ids=str)
def test_status_right_after_up_keeps_its_counters(start_cluster, sites):
    cluster = start_cluster(splitter_buffer="4MiB")
    model = VolumeModel(cluster.get_volumes())
    cluster.set_link(down=True)
    model.write_extents("host0-vol0", [(index * MEBIBYTE, MEBIBYTE) for index in range(8)])
    cluster.set_link(up=True)
    point = model.check_replication(cluster)
    resync_bytes = get_checked_status(cluster, "recovery")["resync_bytes_total"]
    assert resync_bytes > 0
    with cluster.open_image() as image:
        for site in sites:
            cluster.kill_site(site)
        cluster.start_cluster()
        for site in [*SITES, None]:
            status = get_checked_status(cluster, site)
            assert status["resync_bytes_total"] >= resync_bytes, status
            assert parse_point(status["latest_point"]) >= parse_point(point), status
        (listed_image,) = cluster.run_admin_command("image", "list", "group0")["images"]
        assert listed_image["image"] == image["image"] and hash_volumes(listed_image) == model.get_hashes()
    model.write_blocks()
    model.check_replication(cluster)
    wait_until_healthy(cluster)
    assert get_checked_status(cluster)["resync_bytes_total"] <= resync_bytes + MEBIBYTE
    list_checked_points(cluster)


def test_source_site_remembers_its_counters_while_the_link_is_down(start_cluster):
    cluster = start_cluster(splitter_buffer="4MiB")
    model = VolumeModel(cluster.get_volumes())
    cluster.set_link(down=True)
    model.write_extents("host0-vol0", [(index * MEBIBYTE, MEBIBYTE) for index in range(8)])
    cluster.set_link(up=True)
    model.check_replication(cluster)
    wait_until_healthy(cluster)
    before = get_checked_status(cluster, "source")
    cluster.set_link(down=True)
    cluster.kill_nodes(before["sequencer"])
    after = get_checked_status(cluster, "source")
    assert after["resync_bytes_total"] >= before["resync_bytes_total"] > 0
    assert after["state"] == "replicating"


@pytest.mark.parametrize("name", ["source0", "source1", "recovery0", "recovery1"])
def test_commands_succeed_right_after_an_appliance_is_suspended(start_cluster, name):
    cluster = start_cluster(volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    model.check_replication(cluster)
    image = cluster.run_admin_command("image", "open", "group0", at="latest")
    image_model = VolumeModel(cluster.get_volumes())
    image_model.volumes, image_model.contents = image["volumes"], model.contents
    image_model.write_blocks()
    cluster.suspend_nodes(name)
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        statuses = [executor.submit(get_checked_status, cluster, site) for site in SITES]
        listing = executor.submit(cluster.run_admin_command, "image", "list", "group0")
        results = [
            executor.submit(cluster.create_bookmark),
            executor.submit(cluster.hash_point, "latest"),
            executor.submit(list_checked_points, cluster),
            executor.submit(cluster.run_admin_command, "verify", "group0"),
            executor.submit(cluster.run_admin_command, "group", "set-mode", "group0", "async"),
        ]
    assert all(future.result() for future in statuses + results)
    (listed_image,) = [entry for entry in listing.result()["images"] if entry["image"] == image["image"]]
    assert hash_volumes(listed_image) == image_model.get_hashes()
    for site in SITES:
        cluster.wait_for_group_status(site=site, degraded=name.startswith("recovery"))
    model.write_blocks()
    model.check_replication(cluster)
    assert hash_volumes(cluster.fail_over()) == model.get_hashes()


def test_bookmark_outlasts_the_loss_of_each_appliance(start_cluster):
    cluster = start_cluster(volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    for name in cluster.get_node_names(role="appliance"):
        wait_until_healthy(cluster)
        cluster.set_link(down=True)
        model.write_blocks()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            bookmark = executor.submit(cluster.create_bookmark)
            time.sleep(0.5)
            cluster.kill_nodes(name)
            cluster.set_link(up=True)
        assert cluster.hash_point(bookmark.result()["name"]) == model.get_hashes()
        cluster.start_nodes(name)


def test_mode_changes_while_the_link_is_down(start_cluster):
    cluster = start_cluster(hosts=1, mode="sync", volume_size="4MiB", lag_limit="5s")
    model = VolumeModel(cluster.get_volumes())
    cluster.set_link(down=True)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        write = executor.submit(model.write_blocks)
        time.sleep(1)
        assert not write.done()
        assert cluster.run_admin_command("group", "set-mode", "group0", "async")["mode"] == "async"
        write.result()
        assert get_checked_status(cluster)["mode"] == "async"
        change = executor.submit(cluster.run_admin_command, "group", "set-mode", "group0", "sync")
        cluster.wait_for_group_status(mode="sync_pending")
        cluster.set_link(up=True)
        assert change.result()["mode"] == "sync"
    for site in SITES:
        assert get_checked_status(cluster, site)["mode"] == "sync"
    model.write_blocks()
    cluster.kill_site("source")
    assert hash_volumes(cluster.fail_over()) == model.get_hashes()


@pytest.mark.parametrize("command", ["rollback", "failover", "failback"])
def test_workflow_command_outlasts_its_coordinator(start_cluster, command):
    cluster = start_cluster(volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    point, hashes = model.check_replication(cluster), model.get_hashes()
    if command == "failback":
        cluster.fail_over()
    status = get_checked_status(cluster)
    options = {"rollback": {"at": point}, "failover": {"planned": True}, "failback": {}}[command]
    cluster.set_link(rtt="500ms")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run_admin_command, command, "group0", yes=True, **options)
        wait_until(lambda: command in str(cluster.get_group_status(site="recovery")["reasons"]), "the workflow's start")
        cluster.kill_nodes(status["recovery_coordinator"])
        cluster.set_link(rtt="40ms")
    assert hash_volumes(result.result() if command == "failover" else cluster.get_status()) == hashes
    assert result.result() and get_checked_status(cluster)["generation"] == status["generation"] + (
        command != "rollback"
    )


def test_mode_change_outlasts_its_coordinator(start_cluster):
    cluster = start_cluster(volume_size="4MiB")
    cluster.set_link(down=True)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run_admin_command, "group", "set-mode", "group0", "sync")
        cluster.kill_nodes(cluster.wait_for_group_status(site="source", mode="sync_pending")["sequencer"])
        cluster.set_link(up=True)
    assert result.result()["mode"] == "sync"


def test_appliance_that_resumes_does_not_repeat_a_finished_command(start_cluster):
    cluster = start_cluster(volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    point = model.check_replication(cluster)
    cluster.set_link(rtt="500ms")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run_admin_command, "rollback", "group0", at=point, yes=True)
        cluster.wait_for_group_status(site="recovery", state="rolling_back")
        cluster.suspend_nodes("recovery0")  # The client tries it first.
        cluster.set_link(rtt="40ms")
    assert result.result()["point"] == point
    model.write_blocks()
    cluster.run_admin_command("rollback", "group0", at=model.check_replication(cluster), yes=True)
    cluster.resume_nodes("recovery0")
    wait_until_healthy(cluster)
    model.check_replication(cluster)


def test_older_data_of_the_whole_source_site_keeps_synchronous_mode(start_cluster):
    cluster = start_cluster(volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    cluster.stop_cluster()
    saved_directories = {name: cluster.save_data_directory(name) for name in cluster.get_node_names(site="source")}
    cluster.start_cluster()
    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    cluster.kill_site("source")
    for name, saved_directory in saved_directories.items():
        cluster.replace_data_directory(name, saved_directory)
    cluster.start_cluster()
    model.write_blocks()
    cluster.wait_for_group_status(site="source", mode="sync")
    model.write_blocks()
    cluster.kill_site("source")
    assert hash_volumes(cluster.fail_over()) == model.get_hashes()


def test_group_is_created_again_after_the_recovery_site_was_emptied(start_cluster):
    cluster = start_cluster(volume_size="4MiB")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    cluster.kill_site("recovery")
    for name in cluster.get_node_names(site="recovery"):
        cluster.replace_data_directory(name)
    cluster.start_cluster()
    model.write_blocks()
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0", "host1"), "the new group")
    model.check_replication(cluster)


def test_changes_avoid_an_appliance_that_is_cut_off_from_etcd(start_cluster):
    cluster = start_cluster(volume_size="4MiB")
    image = cluster.run_admin_command("image", "open", "group0", at="latest")
    cluster.stop_nodes("recovery0")
    config_path = Path(cluster.get_node("recovery0")["config"])
    endpoints = f'etcd_endpoints = ["{cluster.get_node("recovery-etcd0")["api_address"]}"]'
    config_path.write_text(re.sub(r"etcd_endpoints = \[[^]]*\]", endpoints, config_path.read_text()))
    cluster.wait_for_group_status(site="recovery", recovery_coordinator="recovery1")
    cluster.start_nodes("recovery0")
    wait_until_healthy(cluster)
    cluster.kill_nodes("recovery-etcd0")
    wait_until(cluster.create_bookmark, "a new etcd leader")
    assert cluster.run_admin_command("image", "close", image["image"])["image"] == image["image"]


def test_group_without_a_reachable_copy_is_not_initializing(start_cluster):
    cluster = start_cluster(volume_size="4MiB", journal_copies=1, retention="1s")
    first_point = get_checked_status(cluster)["oldest_point"]
    wait_until(lambda: get_checked_status(cluster)["oldest_point"] != first_point, "a history with a trim point")
    cluster.kill_nodes(get_checked_status(cluster)["recovery_coordinator"])
    for site in SITES:
        status = cluster.wait_for_group_status(site=site, latest_point=None)
        assert (status["state"], status["lagging"], status["degraded"]) == ("replicating", True, True), status
