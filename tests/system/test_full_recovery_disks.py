"""Trimming, failover and rollback have reserved space on a full recovery disk, or are refused before any change."""

import os
import shutil
import subprocess
import time

import pytest

from harness import CommandError, connect_nbd, get_binary_path, hash_volumes, run_command, wait_until
from harness.small_disks import fill_disks, free_disks, move_to_small_disks

KIBIBYTE = 1 << 10
MEBIBYTE = 1 << 20
RESERVE_BYTES = 4 * MEBIBYTE  # Of a disk of mount_small_disk.
RESERVE_FILE_BYTES = 2 * MEBIBYTE


@pytest.fixture
def two_host_cluster(mount_small_disk, start_cluster):
    return start_cluster(hosts=2, volumes_per_host=1, volume_size="4MiB", appliances=2, rtt="2ms")


@pytest.fixture
def directories(two_host_cluster, mount_small_disk):
    return move_to_small_disks(two_host_cluster, mount_small_disk, "recovery0", "recovery1")


def overwrite_volumes(cluster):
    for volume in cluster.get_volumes():
        with connect_nbd(volume["nbd_uri"]) as production:
            production.pwrite(os.urandom(production.get_size()), 0)


def wait_for_full_disks(cluster):
    wait_until(lambda: str(cluster.get_group_status()["reasons"]).count("the disk is full") >= 2, "full disks")


def get_reserve_file_bytes(directories):
    return [(directory / "copies" / "reserve").stat().st_size for directory in directories]


def take_all_space(cluster, directories):
    fill_disks(directories, 0)
    wait_until(lambda: max(get_reserve_file_bytes(directories)) < RESERVE_FILE_BYTES, "the release for trimming")
    fill_disks(directories, 0)
    wait_for_full_disks(cluster)


def test_failover_of_two_hosts_needs_no_free_space(two_host_cluster, directories):
    cluster = two_host_cluster
    overwrite_volumes(cluster)
    cluster.create_bookmark()
    expected_hashes = cluster.hash_production()
    take_all_space(cluster, directories)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    assert hash_volumes(cluster.fail_over()) == expected_hashes


def test_planned_failover_without_a_backlog_finishes_on_full_disks(two_host_cluster, directories):
    _, expected_hashes = two_host_cluster.write_and_bookmark()
    fill_disks(directories, RESERVE_BYTES * 5 // 8)
    wait_for_full_disks(two_host_cluster)
    assert hash_volumes(two_host_cluster.fail_over(planned=True)) == expected_hashes


def test_failover_is_not_ready_without_space_and_reserve_file(two_host_cluster, directories):
    cluster = two_host_cluster
    cluster.stop_nodes("recovery0", "recovery1")
    for directory in directories:
        os.truncate(directory / "copies" / "reserve", 0)
    fill_disks(directories, MEBIBYTE)
    cluster.start_nodes("recovery0", "recovery1")
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    fill_disks(directories, 0)
    wait_until(lambda: "reserve file is used up" in str(cluster.get_group_status()["reasons"]), "the reason")
    assert not cluster.get_group_status(site="recovery")["failover_ready"]
    free_disks(directories)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    wait_until(lambda: min(get_reserve_file_bytes(directories)) == RESERVE_FILE_BYTES, "a full reserve file")


def test_watermarks_leave_the_space_for_trimming(two_host_cluster, directories):
    cluster = two_host_cluster
    for _ in range(4):
        overwrite_volumes(cluster)
    cluster.create_bookmark()
    fill_disks(directories, RESERVE_BYTES // 2)
    wait_for_full_disks(cluster)

    def has_journal_stopped_growing():
        journal_bytes = cluster.get_group_status(site="recovery")["journal_bytes"]
        time.sleep(3)  # An idle host sends a watermark each second.
        return cluster.get_group_status(site="recovery")["journal_bytes"] == journal_bytes

    wait_until(has_journal_stopped_growing, "the refusal of watermarks")
    assert min(shutil.disk_usage(directory).free for directory in directories) > RESERVE_BYTES // 4
    cluster.run_admin_command("group", "update", "group0", journal_size="4MiB", thinned_size=0, yes=True)
    wait_until(lambda: "the disk is full" not in str(cluster.get_group_status()["reasons"]), "free space")
    assert cluster.hash_point(cluster.create_bookmark()["point"]) == cluster.hash_production()


def test_rollback_without_a_backlog_finishes_on_full_disks(two_host_cluster, directories):
    cluster = two_host_cluster
    point, expected_hashes = cluster.write_and_bookmark()
    overwrite_volumes(cluster)
    cluster.create_bookmark()
    wait_until(
        lambda: all(host["buffered_bytes"] == 0 for host in cluster.get_group_status()["hosts"]), "empty buffers"
    )
    fill_disks(directories, RESERVE_BYTES - 256 * KIBIBYTE)
    wait_for_full_disks(cluster)
    cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert cluster.hash_production() == expected_hashes


@pytest.mark.parametrize("cause", ["backlog", "one_volume", "no_space"])
def test_rollback_that_lacks_space_changes_nothing(two_host_cluster, directories, cause):
    cluster = two_host_cluster
    if cause == "one_volume":
        cluster.run_admin_command("group", "set-mode", "group0", "sync")
        cluster.wait_for_group_status(mode="sync")
    point, target_hashes = cluster.write_and_bookmark()
    overwrite_volumes(cluster)
    cluster.create_bookmark()
    fill_disks(directories, 0 if cause == "no_space" else RESERVE_BYTES - 256 * KIBIBYTE)
    wait_for_full_disks(cluster)
    if cause == "backlog":
        overwrite_volumes(cluster)
    expected_hashes = cluster.hash_production()
    options = {"volume": cluster.get_volumes()[0]["name"]} if cause == "one_volume" else {}
    with pytest.raises(CommandError, match="lack the space"):
        cluster.run_admin_command("rollback", "group0", at=point, discard_unreplicated=True, yes=True, **options)
    assert wait_until(cluster.hash_production, "production") == expected_hashes
    free_disks(directories)
    cluster.wait_for_group_status(degraded=False)
    wait_until(lambda: "the disk is full" not in str(cluster.get_group_status()["reasons"]), "free space")
    cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert cluster.hash_production() == target_hashes


@pytest.fixture
def synchronous_cluster(mount_small_disk, start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="32MiB", appliances=2, rtt="2ms", mode="sync")


def build_command(cluster, *arguments):
    return [get_binary_path("tidemark"), *arguments, "--yes", f"--config={cluster.config_path}"]


def test_rollback_finishes_if_the_disks_fill_while_it_overwrites(two_host_cluster, directories):
    cluster = two_host_cluster
    overwrite_volumes(cluster)
    point = cluster.create_bookmark()["point"]
    expected_hashes = cluster.hash_production()
    overwrite_volumes(cluster)
    cluster.create_bookmark()

    def get_restore():
        return cluster.get_group_status(site="recovery").get("restore", {})

    cluster.set_link(bandwidth="50KB/s", rtt="1s")
    with subprocess.Popen(build_command(cluster, "rollback", "group0", f"--at={point}")) as cli:
        try:
            wait_until(lambda: get_restore().get("phase") == "overwrite", "the overwrite")
            cluster.set_link(down=True)
            take_all_space(cluster, directories)
            cluster.set_link(up=True, bandwidth="1GB/s", rtt="2ms")
            wait_until(lambda: not get_restore(), "the end of the rollback")
        finally:
            cli.kill()
    assert wait_until(cluster.hash_production, "production") == expected_hashes
    cluster.wait_for_group_status(site="recovery", failover_ready=True)


def test_synchronous_rollback_of_one_volume_does_not_fill_the_disks(mount_small_disk, synchronous_cluster):
    cluster = synchronous_cluster
    directories = move_to_small_disks(cluster, mount_small_disk, "recovery0", "recovery1")
    overwrite_volumes(cluster)
    distant_point = cluster.create_bookmark()["point"]
    overwrite_volumes(cluster)
    recent_point = cluster.create_bookmark()["point"]
    recent_hashes = cluster.hash_production()
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as production:
        production.pwrite(os.urandom(MEBIBYTE), 0)
    fill_disks(directories, 24 * MEBIBYTE)
    cluster.create_bookmark()
    expected_hashes = cluster.hash_production()
    command = build_command(cluster, "rollback", "group0", "--volume=host0-vol0")

    with pytest.raises(CommandError, match="lack the space"):
        run_command(*command, f"--at={distant_point}", timeout_seconds=40)
    assert wait_until(cluster.hash_production, "production") == expected_hashes
    # The volume exceeds the available space, but its changes do not.
    run_command(*command, f"--at={recent_point}", timeout_seconds=40)
    assert cluster.hash_production() == recent_hashes


def kill_source_during_rollback(mount_small_disk, cluster):
    """Returns the mount points of the recovery disks, and the hashes of production from before the rollback."""
    cluster.run_admin_command("group", "update", "group0", journal_size="128MiB", yes=True)
    directories = move_to_small_disks(cluster, mount_small_disk, "recovery0", "recovery1")
    overwrite_volumes(cluster)
    point = cluster.create_bookmark()["point"]
    overwrite_volumes(cluster)
    cluster.create_bookmark()
    expected_hashes = cluster.hash_production()

    def get_resync_bytes():
        return cluster.get_group_status(site="recovery")["resync_bytes_total"]

    initial_resync_bytes = get_resync_bytes()
    cluster.set_link(bandwidth="2MB/s")
    with subprocess.Popen(build_command(cluster, "rollback", "group0", "--volume=host0-vol0", f"--at={point}")) as cli:
        try:
            wait_until(lambda: get_resync_bytes() > initial_resync_bytes + 9 * MEBIBYTE, "restored blocks")
            cluster.kill_site("source")
        finally:
            cli.kill()
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    return directories, expected_hashes


@pytest.mark.parametrize("available_bytes", [3 * MEBIBYTE, 8 * MEBIBYTE], ids=["full", "nearly_full"])
def test_failover_is_not_ready_without_space_to_undo_a_rollback(mount_small_disk, synchronous_cluster, available_bytes):
    cluster = synchronous_cluster
    directories, expected_hashes = kill_source_during_rollback(mount_small_disk, cluster)
    fill_disks(directories, available_bytes)
    wait_until(lambda: "to undo" in str(cluster.get_group_status(site="recovery")["failover_errors"]), "the error")
    assert not cluster.get_group_status(site="recovery")["failover_ready"]
    free_disks(directories)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    assert hash_volumes(cluster.fail_over()) == expected_hashes


@pytest.mark.xfail(strict=False, reason="no space is reserved for the undo of the rollback")
def test_failover_during_a_rollback_of_one_volume_needs_no_free_space(mount_small_disk, synchronous_cluster):
    cluster = synchronous_cluster
    directories, expected_hashes = kill_source_during_rollback(mount_small_disk, cluster)
    fill_disks(directories, 3 * MEBIBYTE)
    wait_for_full_disks(cluster)
    run_command(*build_command(cluster, "failover", "group0"), timeout_seconds=15)
    assert hash_volumes(cluster.fail_over()) == expected_hashes


def test_copies_leave_a_disk_that_stays_full(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=3, volumes_per_host=1, volume_size="4MiB", appliances=3, rtt="2ms")
    directories = move_to_small_disks(cluster, mount_small_disk, "recovery0")
    cluster.start_load(rate=200).wait_for_writes(200)
    fill_disks(directories, 0)
    cluster.wait_for_group_status(site="recovery", degraded=True)
    cluster.wait_for_group_status(site="recovery", degraded=False, reasons=[], timeout_seconds=180)
    assert shutil.disk_usage(directories[0]).free < 64 * MEBIBYTE
    cluster.check_replication(hold="1h")  # A full disk of the group refuses the hold and the image.
