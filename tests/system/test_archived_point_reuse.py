"""One backup is restored twice, and the archive has the history of the first restore."""

import re
import shutil

import pytest

from harness import CommandError, connect_nbd, hash_volumes, parse_point, wait_until
from harness.archive import hash_export
from test_archive_after_site_loss import (
    archive_new_bookmark,
    back_up_recovery_site,
    list_archived_bookmarks,
    list_offered_bookmarks,
    restore_recovery_site,
    start_archived_cluster,
)

BLOCK_BYTES = 4096


def recover_site(cluster, site):
    return wait_until(lambda: cluster.run_admin_command("site", "recover", site=site, yes=True), "`site recover`")


def restore_and_recover_site(cluster, saved_directories):
    restore_recovery_site(cluster, saved_directories)
    return recover_site(cluster, "recovery")


def fail_over_and_write(cluster, block, write_count=1):
    """Returns the hashes of the failed-over volumes after `write_count` writes of `block`."""
    served = wait_until(cluster.fail_over, "the failover")
    with connect_nbd(served["volumes"][0]["nbd_uri"]) as handle:
        for _ in range(write_count):
            handle.pwrite(block, 0)
    return hash_volumes(served)


def back_up_and_lose_source_site(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    cluster.create_bookmark()
    saved_directories = back_up_recovery_site(cluster)
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    return cluster, archive, saved_directories


def create_lost_bookmark(cluster, archive):
    # After a restore, the archive has a gap until its next snapshot.
    archive.wait_for_first_snapshot_point()
    point = cluster.create_bookmark("lost")["point"]
    archive.wait_for_point(point)
    wait_until(lambda: "lost" in list_archived_bookmarks(archive), "bookmark=lost in the archive")
    return point


def reuse_archived_point(start_cluster, archive_directory):
    """Omits `site recover`. Returns the cluster, the archive, the point of bookmark=lost, and its new hashes."""
    cluster, archive, saved_directories = back_up_and_lose_source_site(start_cluster, archive_directory)
    restore_recovery_site(cluster, saved_directories)
    # The first write of the second history must precede the bookmark's index.
    fail_over_and_write(cluster, b"L" * BLOCK_BYTES, write_count=1000)
    lost_point = create_lost_bookmark(cluster, archive)
    restore_recovery_site(cluster, saved_directories)
    new_hashes = fail_over_and_write(cluster, b"N" * BLOCK_BYTES, write_count=1000)
    wait_until(lambda: parse_point(cluster.create_bookmark()["point"]) > parse_point(lost_point), "a later point")
    return cluster, archive, lost_point, new_hashes


def test_second_restore_of_a_backup_reuses_no_archived_point(start_cluster, archive_directory):
    cluster, archive, saved_directories = back_up_and_lose_source_site(start_cluster, archive_directory)
    restore_and_recover_site(cluster, saved_directories)
    lost_hashes = fail_over_and_write(cluster, b"L" * BLOCK_BYTES)
    # Each restart begins a term, so an additional term of the restored site does not pass the lost point.
    for _ in range(3):
        cluster.stop_nodes("recovery0")
        cluster.start_nodes("recovery0")
        wait_until(cluster.create_bookmark, "a point after the restart")
    lost_point = create_lost_bookmark(cluster, archive)

    restore_and_recover_site(cluster, saved_directories)
    new_hashes = fail_over_and_write(cluster, b"N" * BLOCK_BYTES)
    archive.wait_for_first_snapshot_point()
    new_point = cluster.create_bookmark()["point"]
    assert parse_point(new_point) > parse_point(lost_point)
    wait_until(lambda: "lost" in list_offered_bookmarks(cluster), "bookmark=lost at the site")
    assert [cluster.hash_point("lost"), cluster.hash_point(new_point)] == [lost_hashes, new_hashes]
    assert wait_until(lambda: hash_export(archive, new_point), "the upload of new_point") == new_hashes


def wait_for_source_term(cluster, lost_term):
    """Waits until the current process of the source appliance has begun a term above `lost_term`."""

    def has_later_term():
        log = cluster.read_log("source0").rpartition("appliance_started")[2]
        return any(int(term) > lost_term for term in re.findall(r"sequences term (\d+)", log))

    wait_until(has_later_term, f"a term above lost_term={lost_term}")


def test_second_restore_of_both_sites_reuses_no_archived_point(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    hosts = cluster.get_node_names(role="splitter")
    names = [name for role in ("etcd", "appliance") for name in cluster.get_node_names(role=role)]
    cluster.stop_nodes(*hosts)
    cluster.kill_nodes(*names)
    saved_directories = {name: cluster.save_data_directory(name) for name in names}
    cluster.start_nodes(*names)
    expected_hashes = {}
    lost_point = None
    for name in ["first", "second"]:
        restore_recovery_site(cluster, saved_directories)
        for site in ["source", "recovery"]:
            recover_site(cluster, site)
        if lost_point:
            wait_for_source_term(cluster, parse_point(lost_point)[0])
        cluster.start_cluster()
        archive.wait_for_first_snapshot_point()
        lost_point, expected_hashes[name] = archive_new_bookmark(cluster, archive, name)
        wait_until(lambda: hash_export(archive, name), f"the upload of bookmark={name}")
        cluster.stop_nodes(*hosts)
    assert {name: cluster.hash_point(name) for name in expected_hashes} == expected_hashes
    assert {name: hash_export(archive, name) for name in expected_hashes} == expected_hashes


def test_site_recover_warns_of_an_unreadable_archive(start_cluster, archive_directory):
    cluster, _, saved_directories = back_up_and_lose_source_site(start_cluster, archive_directory)
    cluster.kill_nodes("recovery0")
    shutil.rmtree(archive_directory)
    archive_directory.touch()
    try:
        cluster.start_nodes("recovery0")
        result = restore_and_recover_site(cluster, saved_directories)
    finally:
        archive_directory.unlink()
        archive_directory.mkdir()
    assert result["site_epoch"] == 1
    assert "the archive of group=group0 is unreadable" in str(result["warnings"])


def test_bookmark_of_a_reused_point_is_refused(start_cluster, archive_directory):
    cluster, _, _, _ = reuse_archived_point(start_cluster, archive_directory)
    wait_until(lambda: "lost" in list_offered_bookmarks(cluster), "bookmark=lost at the site")
    with pytest.raises(CommandError, match="belongs to a history that the site has lost"):
        cluster.hash_point("lost")
