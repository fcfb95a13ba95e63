"""Open bugs in which a restore succeeds with wrong data."""

import pytest

from harness import connect_nbd, hash_volumes, parse_point, wait_until
from harness.restores import fail_back
from test_archive_after_site_loss import (
    CLUSTER_OPTIONS,
    back_up_recovery_site,
    list_archived_bookmarks,
    list_offered_bookmarks,
    restore_recovery_site,
    start_archived_cluster,
)

BLOCK_BYTES = 4096


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a refused volume records no foreign writer")
def test_prepared_failback_undoes_a_foreign_write(start_cluster):
    cluster = start_cluster(rtt="2ms", **CLUSTER_OPTIONS)
    (volume,) = cluster.get_volumes()
    cluster.create_bookmark()
    expected_hashes = hash_volumes(cluster.fail_over(planned=True))
    assert fail_back(cluster, prepare=True)["prepared"]
    with open(volume["path"], "r+b") as file:
        file.write(b"foreign")
    fail_back(cluster)
    if cluster.hash_production() != expected_hashes:
        pytest.fail(f"the failback has kept a foreign write to volume={volume['name']}")


def restore_and_recover_site(cluster, saved_directories):
    restore_recovery_site(cluster, saved_directories)
    wait_until(lambda: cluster.run_admin_command("site", "recover", site="recovery", yes=True), "`site recover`")


def fail_over_and_write(cluster, block):
    """Returns the hashes of the failed-over volumes after the write of `block`."""
    served = wait_until(cluster.fail_over, "the failover")
    with connect_nbd(served["volumes"][0]["nbd_uri"]) as handle:
        handle.pwrite(block, 0)
    return hash_volumes(served)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="one backup always gets the same site_epoch")
def test_second_restore_of_a_backup_reuses_no_archived_point(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    cluster.create_bookmark()
    saved_directories = back_up_recovery_site(cluster)
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    restore_and_recover_site(cluster, saved_directories)
    lost_hashes = fail_over_and_write(cluster, b"L" * BLOCK_BYTES)
    # Each restart begins a term, so an additional term of the restored site does not pass the lost point.
    for _ in range(3):
        cluster.stop_nodes("recovery0")
        cluster.start_nodes("recovery0")
        wait_until(cluster.create_bookmark, "a point after the restart")
    lost_point = cluster.create_bookmark("lost")["point"]
    wait_until(lambda: "lost" in list_archived_bookmarks(archive), "bookmark=lost in the archive")

    restore_and_recover_site(cluster, saved_directories)
    new_hashes = fail_over_and_write(cluster, b"N" * BLOCK_BYTES)
    new_point = cluster.create_bookmark()["point"]
    if parse_point(new_point) <= parse_point(lost_point):
        pytest.fail(f"new_point={new_point} does not follow lost_point={lost_point}, which the archive has")
    wait_until(lambda: "lost" in list_offered_bookmarks(cluster), "bookmark=lost at the site")
    assert [cluster.hash_point("lost"), cluster.hash_point(new_point)] == [lost_hashes, new_hashes]
