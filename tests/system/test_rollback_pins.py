"""The image that a rollback restores stays pinned in the journal, and does not count as a kept point."""

import os

from harness import connect_nbd, wait_until
from harness.small_disks import fill_disks, move_to_small_disks

MEBIBYTE = 1 << 20
VOLUME_BYTES = 32 * MEBIBYTE
CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "volume_size": VOLUME_BYTES, "journal_size": "8MiB", "rtt": "2ms"}


def write_random_data(cluster, length_bytes, repeat_count=1):
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as production:
        for offset in [*range(0, length_bytes, MEBIBYTE // 4)] * repeat_count:
            production.pwrite(os.urandom(MEBIBYTE // 4), offset)


def overwrite_and_roll_back(cluster):
    cluster.run_admin_command("bookmark", "create", "group0", "target", hold="1h")
    write_random_data(cluster, VOLUME_BYTES)
    cluster.run_admin_command("rollback", "group0", at="target", yes=True)
    cluster.run_admin_command("bookmark", "delete", "group0", "target", yes=True)


def turn_journal_over(cluster):
    write_random_data(cluster, MEBIBYTE // 4, repeat_count=48)
    return cluster.create_bookmark()


def test_replication_continues_on_short_disks_after_a_rollback(mount_small_disk, start_cluster):
    cluster = start_cluster(appliances=1, journal_copies=1, **CLUSTER_OPTIONS)
    directories = move_to_small_disks(cluster, mount_small_disk, "recovery0")
    cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
    write_random_data(cluster, VOLUME_BYTES)
    overwrite_and_roll_back(cluster)
    turn_journal_over(cluster)
    wait_until(lambda: cluster.get_group_status()["copies"][0]["pin_bytes"] >= VOLUME_BYTES, "the pin of the target")
    fill_disks(directories, 32 * MEBIBYTE)
    for _ in range(3):
        point = turn_journal_over(cluster)["point"]
    assert cluster.hash_point(point) == cluster.hash_production()


def test_target_of_a_rollback_does_not_count_towards_thinned_size(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    write_random_data(cluster, VOLUME_BYTES)
    cluster.run_admin_command("bookmark", "create", "group0", "earlier")
    expected_hashes = cluster.hash_production()
    turn_journal_over(cluster)
    overwrite_and_roll_back(cluster)
    # The undo bookmark holds the overwritten data, so the other kept points of the overwrite share most of theirs.
    for _ in range(2):
        turn_journal_over(cluster)
    wait_until(lambda: cluster.get_group_status()["copies"][0]["pin_bytes"] >= VOLUME_BYTES, "the pin of the target")
    assert cluster.get_group_status()["thinned_history"]["bytes"] < VOLUME_BYTES // 2
    assert cluster.hash_point("earlier") == expected_hashes
