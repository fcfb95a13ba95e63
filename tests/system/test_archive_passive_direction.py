"""The archive of the direction whose hosts are standby hosts."""

import os
import time
from pathlib import Path

import pytest

from harness import wait_until
from harness.archive import Archive, hash_export
from harness.production_storage import write_export
from harness.site_restores import recover_site
from test_archive_after_site_loss import (
    CLUSTER_OPTIONS,
    archive_new_bookmark,
    back_up_recovery_site,
    restore_recovery_site,
    start_archived_cluster,
)
from test_archive_protection import delete_every_version, lock_group


def switch_sites(cluster):
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()


def restore_site_of_passive_direction(cluster, archive):
    """Returns the hashes of bookmark=good, which precedes the backup."""
    _, expected_hashes = archive_new_bookmark(cluster, archive, "good")
    saved_directories = back_up_recovery_site(cluster)
    archive.wait_for_point(wait_until(cluster.create_bookmark, "a point")["point"])
    switch_sites(cluster)
    archive_new_bookmark(cluster, archive, "switched")
    time.sleep(8)  # The passive direction uploads its standby host's write, which no status shows.
    restore_recovery_site(cluster, saved_directories)
    wait_until(lambda: recover_site(cluster), "site recover")
    wait_until(lambda: "this site's journal lacks" in str(cluster.get_group_status()["reasons"]), "the reason")
    return expected_hashes


def test_lock_reaches_a_passive_direction_that_is_behind_its_archive(start_cluster, s3_server):
    cluster = start_cluster(archive="s3://locked/a", standby=True, rtt="2ms", **CLUSTER_OPTIONS)
    archive = Archive(cluster, "s3://locked/a")
    expected_hashes = restore_site_of_passive_direction(cluster, archive)

    locked_until = lock_group(cluster, "1h")["locked_until"]
    wait_until(lambda: cluster.get_group_status()["archive"]["locked_until"] == locked_until, "the locked objects")
    cluster.kill_nodes(*cluster.get_node_names())
    delete_every_version(s3_server)
    assert hash_export(archive, "good") == expected_hashes


def test_lock_is_not_reported_until_the_passive_direction_has_it(start_cluster, s3_server):
    cluster = start_cluster(archive="s3://locked/a", standby=True, rtt="2ms", **CLUSTER_OPTIONS)
    switch_sites(cluster)
    assert lock_group(cluster, "1h")["objects_locked"]
    path = Path(cluster.get_node("recovery0")["config"])
    path.write_text(path.read_text().replace("archive.key", "missing.key"))
    cluster.stop_nodes("recovery0")
    cluster.start_nodes("recovery0")
    wait_until(cluster.create_bookmark, "a point")
    assert not lock_group(cluster, "2h")["objects_locked"]
    assert cluster.get_group_status()["archive"]["locked_until"] is None


@pytest.mark.parametrize("is_switched", [False, True])
def test_writes_of_standby_hosts_expire(start_cluster, archive_directory, is_switched):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, standby=True, retention="10s")
    _, held_hashes = archive_new_bookmark(cluster, archive, "held", hold="1h")
    if is_switched:
        switch_sites(cluster)
    # The held bookmark and the end of a direction keep the log up to the next snapshot. The large writes follow that.
    for size_bytes in [4096] * 16 + [1 << 20] * 6:
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(size_bytes))
        time.sleep(1)
    archive_new_bookmark(cluster, archive, "written")
    time.sleep(5)  # The passive direction's next upload.
    log_paths = [path for path in archive_directory.rglob("*-log-*") if path.stat().st_size >= 1 << 20]
    assert len({path.parents[3] for path in log_paths}) == 2

    def has_expired():
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(4096))
        return not any(path.exists() for path in log_paths)

    wait_until(has_expired, "the expiry of both directions' logs", 90)
    switch_sites(cluster)
    point, expected_hashes = archive_new_bookmark(cluster, archive, "later")
    assert wait_until(lambda: hash_export(archive, point), "the export") == expected_hashes
    assert hash_export(archive, "held") == held_hashes
    assert cluster.get_group_status()["archive"]["gaps"] == []


def test_archive_has_one_history_after_standby_hosts_are_added_again(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, standby=True)
    archive.wait_for_first_snapshot_point()
    switch_sites(cluster)
    archive.wait_for_first_snapshot_point()
    cluster.run_admin_command("standby", "remove", "group0", yes=True, force=True)
    cluster.run_admin_command("standby", "add", "group0", "standby0=host0", overwrite=True)
    point, expected_hashes = cluster.write_and_bookmark(100)
    archive.wait_for_point(point)
    assert hash_export(archive, point) == expected_hashes
    switch_sites(cluster)
    later_point, later_hashes = cluster.write_and_bookmark(100)
    archive.wait_for_point(later_point)
    assert hash_export(archive, "latest") == later_hashes
    assert hash_export(archive, point) == expected_hashes
