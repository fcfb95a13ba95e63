"""No failover serves a stream without its synchronously acknowledged writes."""

import concurrent.futures
import os
from pathlib import Path

import pytest

from harness import CommandError, hash_volumes, wait_until
from harness.contract import VolumeModel
from harness.restores import fail_back, roll_back, wait_for_restore_phase

MIB = 1 << 20


@pytest.fixture
def start_sync_cluster(start_cluster):
    return lambda **options: start_cluster(
        **({"mode": "sync", "volumes_per_host": 1, "volume_size": "4MiB", "rtt": "4ms"} | options)
    )


def remove_volume(cluster, name):
    cluster.run_admin_command("volume", "remove", "group0", name, yes=True)


def test_failover_during_a_rollback_has_the_writes_of_a_host_that_kept_running(start_sync_cluster):
    cluster = start_sync_cluster()
    model = VolumeModel(cluster.get_volumes())
    remove_volume(cluster, "host1-vol0")
    model.write_extents("host0-vol0", [(0, 4 * MIB)])
    point = cluster.create_bookmark()["point"]
    cluster.run_admin_command("volume", "add", "group0", "host1:host1-vol0")
    model.write_extents("host0-vol0", [(0, 4 * MIB)])
    cluster.set_link(bandwidth="1MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(roll_back, cluster, point)
        wait_for_restore_phase(cluster, "overwrite")
        cluster.kill_nodes("host0")
        model.write_blocks(host="host1")
        cluster.kill_site("source")
        assert hash_volumes(cluster.fail_over()) == model.get_hashes()
        with pytest.raises(CommandError):
            rollback.result()


def test_volume_that_joined_while_a_host_was_silent_is_served(start_sync_cluster):
    cluster = start_sync_cluster(volumes_per_host=2)
    model = VolumeModel(cluster.get_volumes())
    remove_volume(cluster, "host0-vol1")
    cluster.create_bookmark()
    cluster.kill_nodes("host1")

    def is_admitted():
        return "host0-vol1" in cluster.hash_point("latest", exclude_host="host1")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        # The command waits for a point of every host, until the failover ends it.
        executor.submit(cluster.run_admin_command, "volume", "add", "group0", "host0:host0-vol1")
        try:
            wait_until(is_admitted, "a point with the added volume")
            model.write_blocks(host="host0")
        finally:
            cluster.kill_site("source")
            failover = cluster.fail_over()
    assert hash_volumes(failover) == model.get_hashes()


def test_host_that_returned_while_another_was_silent_is_served(start_sync_cluster):
    cluster = start_sync_cluster(hosts=3)
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    cluster.kill_nodes("host1")
    cluster.fail_over(exclude_host="host1")
    fail_back(cluster)
    cluster.kill_nodes("host2")
    cluster.start_nodes("host1")
    model.write_blocks(host="host1")
    model.write_blocks(host="host0")
    cluster.kill_site("source")
    assert hash_volumes(cluster.fail_over()) == model.get_hashes()


def test_session_of_a_dead_host_outlasts_many_changes_of_mode(start_sync_cluster):
    cluster = start_sync_cluster()
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    model.write_blocks(host="host0")
    expected_hashes = model.get_hashes()

    def has_begun_session():
        try:
            cluster.run_admin_command("group", "set-mode", "group0", "sync", timeout="50ms")
        except CommandError as error:
            return "from host1;" in error.message
        return False

    for _ in range(18):
        wait_until(
            lambda: cluster.run_admin_command("group", "set-mode", "group0", "async", stopped_host="host1"), "async"
        )
        model.write_blocks(1, host="host0")
        wait_until(has_begun_session, "a new session of host0", interval_seconds=0)
    assert hash_volumes(cluster.fail_over()) == expected_hashes


def test_exclusion_takes_back_no_write_when_another_host_was_resyncing(start_sync_cluster):
    cluster = start_sync_cluster(hosts=3, volume_size="16MiB")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    cluster.create_bookmark()
    cluster.kill_nodes("host2")
    complete_point = cluster.get_group_status(site="recovery")["latest_point"]

    def resolve_newer_point():
        return cluster.run_admin_command("point", "resolve", "group0", at="latest", exclude_host="host2")["point"]

    model.write_blocks(host="host0")
    wait_until(lambda: resolve_newer_point() != complete_point, "a point without host2")
    cluster.kill_nodes("host1")
    Path(cluster.get_volumes(host="host1")[0]["path"]).write_bytes(os.urandom(16 * MIB))
    cluster.set_link(bandwidth="2MB/s")
    cluster.start_nodes("host1")
    resync_bytes = cluster.get_group_status(site="recovery")["resync_bytes_total"]
    wait_until(
        lambda: cluster.run_admin_command("volume", "accept", "group0", "host1-vol0", keep="production", yes=True),
        "the acceptance",
    )
    wait_until(lambda: cluster.get_group_status(site="recovery")["resync_bytes_total"] > resync_bytes, "the resync")
    model.write_blocks(host="host0")
    cluster.kill_site("source")
    assert hash_volumes(cluster.fail_over()) == model.get_hashes()
    expected_hashes = model.get_hashes("host0") | model.get_hashes("host1")
    assert hash_volumes(cluster.fail_over(exclude_host="host2")) == expected_hashes
