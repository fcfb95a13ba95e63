"""A volume in its initial copy does not affect the protection of the group's other volumes."""

import contextlib
import os
import signal
import subprocess
import time

import pytest

from harness import get_binary_path, hash_volumes, wait_until
from harness.production_storage import MEBIBYTE, freeze_file_system, wait_for_reason
from test_initial_copy import add_volume_to_host

NAME = "extra"


def start_initial_copy(cluster, host, path):
    """Adds a volume whose copy takes a minute, or until finish_initial_copy. Returns it with its `nbd_uri`."""
    path.write_bytes(os.urandom(64 * MEBIBYTE))
    volume = add_volume_to_host(cluster, host, NAME, path)
    cluster.set_link(bandwidth="1MB/s")
    command = [get_binary_path("tidemark"), "volume", "add", "group0", f"{host}:{NAME}"]
    with subprocess.Popen([*command, "--config", cluster.config_path]) as process:
        try:
            wait_until(lambda: cluster.get_group_status()["resync_bytes_total"] > 0, "the start of the copy")
        finally:
            process.kill()
    return volume


def check_protection_of_other_volumes(cluster):
    point = cluster.create_bookmark(timeout="30s")["point"]
    hashes = cluster.hash_point(point)
    assert NAME not in hashes
    cluster.check_point(point, all_acknowledged=True)


def finish_initial_copy(cluster, volume):
    cluster.set_link(bandwidth="2GB/s")
    cluster.wait_for_group_status(health="ok")
    assert cluster.hash_new_point()[NAME] == hash_volumes({"volumes": [volume]})[NAME]


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_points_continue_through_a_stop_and_a_crash(start_cluster, scratch_directory, mode):
    cluster = start_cluster(volumes_per_host=1, mode=mode)
    cluster.run_load(count=50)
    volume = start_initial_copy(cluster, "host0", scratch_directory / NAME)
    cluster.stop_nodes("host0")
    check_protection_of_other_volumes(cluster)
    cluster.start_nodes("host0")
    cluster.kill_nodes("host0")
    cluster.start_nodes("host0")
    check_protection_of_other_volumes(cluster)
    finish_initial_copy(cluster, volume)


def test_missing_disk_prevents_no_detachment_and_its_return_leaves_no_gap(start_cluster, scratch_directory):
    cluster = start_cluster(volumes_per_host=1)
    cluster.run_load(count=50)
    disk_directory = scratch_directory / "disk"
    disk_directory.mkdir()
    (scratch_directory / "mount").symlink_to(disk_directory)
    volume = start_initial_copy(cluster, "host0", scratch_directory / "mount" / NAME)
    cluster.kill_nodes("host0")
    removed_directory = disk_directory.rename(scratch_directory / "removed")
    cluster.start_nodes("host0")
    check_protection_of_other_volumes(cluster)
    cluster.stop_nodes("host0")
    check_protection_of_other_volumes(cluster)
    cluster.start_nodes("host0")
    cluster.run_load(count=10)
    check_protection_of_other_volumes(cluster)
    gaps = cluster.list_points()["gaps"]
    removed_directory.rename(disk_directory)
    finish_initial_copy(cluster, volume)
    assert cluster.list_points()["gaps"] == gaps


def test_hung_disk_prevents_no_mode_change_and_no_detachment(storage, start_cluster):
    cluster = start_cluster(volumes_per_host=1)
    cluster.run_load(count=50)
    mount_point = storage.mount_ext4("disk")
    volume = start_initial_copy(cluster, "host0", mount_point / NAME)
    with freeze_file_system(mount_point):
        assert cluster.run_admin_command("group", "set-mode", "group0", "sync", timeout="30s")["mode"] == "sync"
        cluster.signal_nodes(signal.SIGTERM, "host0")
        wait_until(lambda: "group_detached" in cluster.read_log("host0"), "the detachment", 60)
        check_protection_of_other_volumes(cluster)
    wait_until(lambda: not cluster.get_node("host0")["running"], "the end of the stop")
    cluster.start_nodes("host0")
    finish_initial_copy(cluster, volume)


def test_silent_host_of_only_joining_volumes_causes_no_lag_and_blocks_no_mode_change(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=3, volumes_per_host=1, mode="sync", lag_limit="5s")
    cluster.run_admin_command("volume", "remove", "group0", "host2-vol0", yes=True)
    cluster.run_load(cluster.get_volumes(host="host0") + cluster.get_volumes(host="host1"), count=50)
    volume = start_initial_copy(cluster, "host2", scratch_directory / NAME)
    with contextlib.ExitStack() as exit_stack:
        cluster.suspend_nodes("host2")
        exit_stack.callback(cluster.resume_nodes, "host2")
        wait_until(lambda: cluster.get_group_status()["hosts"][2]["report_age_seconds"] > 6, "the lag limit")
        for site in ["source", "recovery"]:
            status = cluster.wait_for_group_status(site=site, timeout_seconds=30, lagging=False)
            assert "--exclude-host" not in str(status["reasons"])
        wait_for_reason(cluster, "host host2 has been silent")
        assert cluster.run_admin_command("group", "set-mode", "group0", "async")["mode"] == "async"
        check_protection_of_other_volumes(cluster)
    finish_initial_copy(cluster, volume)


def test_silent_joining_host_blocks_no_mode_change_after_a_coordinator_change(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=2, volumes_per_host=1, mode="sync")
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    start_initial_copy(cluster, "host1", scratch_directory / NAME)
    cluster.kill_nodes("host1")
    coordinator = cluster.get_group_status()["sequencer"]
    cluster.stop_nodes(coordinator)
    wait_until(lambda: cluster.get_group_status(site="source")["sequencer"] != coordinator, "a coordinator")
    assert cluster.run_admin_command("group", "set-mode", "group0", "async")["mode"] == "async"


def test_stream_is_admitted_only_after_the_source_etcd_has_its_consent(start_cluster, scratch_directory):
    cluster = start_cluster(volumes_per_host=1)
    volume = start_initial_copy(cluster, "host0", scratch_directory / NAME)
    with contextlib.ExitStack() as exit_stack:
        members = cluster.get_node_names(site="source", role="etcd")
        cluster.suspend_nodes(*members)
        exit_stack.callback(cluster.resume_nodes, *members)
        cluster.set_link(bandwidth="2GB/s")
        wait_until(lambda: cluster.get_group_status()["resync_bytes_total"] >= 64 * MEBIBYTE, "the end of the copy")
        time.sleep(3)
        assert NAME not in cluster.hash_point("latest")
    finish_initial_copy(cluster, volume)
