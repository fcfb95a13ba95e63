"""A failover names and holds each volume that its point has, and that has since been removed from the group."""

import os
from datetime import datetime, timezone

import pytest

from harness import hash_volumes, wait_until
from harness.contract import expect_failure
from harness.production_storage import write_export
from test_volume_changes_in_backlog import create_backlog, drain_backlog

VOLUME = "host1-vol0"


def start_cluster_with_point(start_cluster, volumes_per_host=1):
    """Returns the cluster, a point that has data in VOLUME, and the hashes at that point."""
    cluster = start_cluster(hosts=2, volumes_per_host=volumes_per_host, volume_size="16MiB", rtt="2ms")
    write_export(cluster.get_volumes(name=VOLUME)[0]["nbd_uri"], os.urandom(4096))
    return cluster, cluster.create_bookmark()["point"], cluster.hash_production()


def remove_volume(cluster):
    cluster.run_admin_command("volume", "remove", "group0", VOLUME, yes=True)


def check_volume_is_named_and_held(cluster, failover, expected_hash):
    assert VOLUME not in hash_volumes(failover)
    assert failover["removed_volumes"] == [VOLUME]
    name = failover["removal_bookmark"]
    assert any(VOLUME in warning and name in warning for warning in failover["warnings"])
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    (bookmark,) = [entry for entry in bookmarks if entry["name"] == name]
    assert bookmark["hold_remaining_seconds"] > 23 * 3600
    assert cluster.hash_point(name) == {**hash_volumes(failover), VOLUME: expected_hash}


def test_plain_failover_holds_a_volume_that_was_removed_during_a_backlog_of_another_host(start_cluster):
    cluster, _, expected_hashes = start_cluster_with_point(start_cluster)
    create_backlog(cluster, "host0")
    remove_volume(cluster)
    cluster.kill_site("source")
    drain_backlog(cluster)
    check_volume_is_named_and_held(cluster, cluster.fail_over(), expected_hashes[VOLUME])


@pytest.mark.parametrize("volumes_per_host", [1, 2])
def test_failover_to_an_earlier_point_holds_a_removed_volume(start_cluster, volumes_per_host):
    cluster, point, expected_hashes = start_cluster_with_point(start_cluster, volumes_per_host)
    remove_volume(cluster)
    check_volume_is_named_and_held(cluster, cluster.fail_over(at=point), expected_hashes[VOLUME])


def test_failover_ignores_a_volume_that_was_removed_before_its_point(start_cluster):
    cluster, _, _ = start_cluster_with_point(start_cluster)
    remove_volume(cluster)
    cluster.create_bookmark()
    assert not cluster.fail_over().keys() & {"removed_volumes", "removal_bookmark"}


def test_time_of_a_silence_is_in_a_gap_after_a_removal_and_a_failover(start_cluster):
    cluster = start_cluster(mode="sync")
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    wait_until(lambda: cluster.get_group_status()["hosts"][1]["presence"] == "silent", "the silence")
    silence_time = datetime.now(timezone.utc).isoformat()
    cluster.run_load(cluster.get_volumes(host="host0"), count=20)
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    cluster.fail_over()
    expect_failure(3, cluster.run_admin_command, "point", "resolve", "group0", at=silence_time)
