"""The archive has newer points or bookmarks than the site, or has lost a stream's manifests."""

import os
import shutil

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.archive import Archive, hash_export

CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "journal_copies": 1, "volume_size": "2MiB"}


def start_archived_cluster(start_cluster, archive_directory, **options):
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, rtt="2ms", **CLUSTER_OPTIONS, **options)
    return cluster, Archive(cluster, url)


def list_archived_bookmarks(archive):
    return {bookmark["name"] for bookmark in archive.list_group()["bookmarks"]}


def list_offered_bookmarks(cluster):
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    return {bookmark["name"] for bookmark in bookmarks if bookmark["offered"]}


def archive_new_bookmark(cluster, archive, name, **options):
    """Writes a block, and returns the point and the hashes of bookmark `name` once the archive has it."""
    (volume,) = cluster.get_volumes()
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), 0)
    point = cluster.create_bookmark(name, **options)["point"]
    wait_until(lambda: name in list_archived_bookmarks(archive), f"bookmark={name} in the archive")
    return point, cluster.hash_production()


def list_recovery_nodes(cluster):
    return [name for role in ("etcd", "appliance") for name in cluster.get_node_names(site="recovery", role=role)]


def back_up_recovery_site(cluster):
    names = list_recovery_nodes(cluster)
    cluster.kill_nodes(*names)
    saved_directories = {name: cluster.save_data_directory(name) for name in names}
    cluster.start_cluster()
    return saved_directories


def restore_recovery_site(cluster, saved_directories):
    """A value of None in `saved_directories` gives that node an empty disk."""
    cluster.kill_nodes(*saved_directories)
    for name, directory in saved_directories.items():
        cluster.replace_data_directory(name, directory)
        shutil.rmtree(cluster.directory / "run" / name, ignore_errors=True)
    cluster.start_nodes(*saved_directories)


@pytest.mark.parametrize("is_restored", [False, True])
def test_latest_warns_of_newer_archived_points(start_cluster, archive_directory, is_restored):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    saved_directories = back_up_recovery_site(cluster)
    _, newest_hashes = archive_new_bookmark(cluster, archive, "newest")
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    if not is_restored:
        served = cluster.fail_over()
        assert "archive" not in str(served.get("warnings"))
        assert hash_volumes(served) == newest_hashes
        return
    restore_recovery_site(cluster, saved_directories)
    archived_point = wait_until(cluster.list_points, "the restored site")["ranges"][-1]["last"]
    with cluster.open_image("latest") as image:
        assert f"--at {archived_point}" in str(image.get("warnings"))
    served = cluster.fail_over()
    assert hash_volumes(served) != newest_hashes
    assert f"--at {archived_point}" in str(served.get("warnings"))
    assert hash_volumes(cluster.fail_over(at=archived_point)) == newest_hashes


def test_latest_warns_of_archived_points_with_another_volume_size(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    saved_directories = back_up_recovery_site(cluster)
    archive_new_bookmark(cluster, archive, "small")
    cluster.run_admin_command("volume", "grow", "group0", cluster.get_volumes()[0]["name"], "4MiB")
    archive_new_bookmark(cluster, archive, "grown")
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    restore_recovery_site(cluster, saved_directories)
    warnings = str(wait_until(cluster.fail_over, "the failover").get("warnings"))
    assert "volumes or sizes that this site lacks" in warnings and "--at" not in warnings


@pytest.mark.parametrize("switches_over", [False, True])
def test_export_reports_a_stream_without_manifests(start_cluster, archive_directory, switches_over):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, standby=True)
    archive_new_bookmark(cluster, archive, "oldest")
    if switches_over:
        cluster.wait_for_switchover_readiness()
        cluster.switch_over()
    archive_new_bookmark(cluster, archive, "newest")
    group_id = archive.list_group()["id"]
    cluster.kill_nodes(*cluster.get_node_names())
    with archive.export_point("latest") as result:
        assert "warnings" not in result
    (stream_directory,) = (archive_directory / "groups" / group_id / "streams").iterdir()
    shutil.rmtree(stream_directory)
    if not switches_over:
        with pytest.raises(CommandError, match="not in the archive"):
            hash_export(archive, "latest")
        return
    with archive.export_point("latest") as result:
        assert stream_directory.name in str(result.get("warnings"))
    with archive.export_point("oldest") as result:
        assert "warnings" not in result


@pytest.mark.parametrize("has_backup", [False, True])
def test_site_recovers_its_archived_bookmarks(start_cluster, archive_directory, has_backup):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, standby=not has_backup)
    archive_new_bookmark(cluster, archive, "deleted")
    cluster.run_admin_command("bookmark", "delete", "group0", "deleted", yes=True)
    saved_directories = back_up_recovery_site(cluster) if has_backup else dict.fromkeys(list_recovery_nodes(cluster))
    _, expected_hashes = archive_new_bookmark(cluster, archive, "held", hold="7d")
    assert "deleted" not in list_archived_bookmarks(archive)

    restore_recovery_site(cluster, saved_directories)
    cluster.start_cluster()
    wait_until(lambda: "held" in list_offered_bookmarks(cluster), "bookmark=held at the site")
    assert "deleted" not in list_offered_bookmarks(cluster)
    assert cluster.hash_point("held") == expected_hashes
    # After a restore, the archive has a gap until its next snapshot.
    archive.wait_for_first_snapshot_point()
    archive_new_bookmark(cluster, archive, "later")
    assert hash_export(archive, "held") == expected_hashes

    cluster.run_admin_command("bookmark", "delete", "group0", "held", yes=True)
    archive_new_bookmark(cluster, archive, "last")
    assert "held" not in list_offered_bookmarks(cluster)


def test_newer_backup_keeps_a_bookmark_that_followed_an_older_one(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    older_directories = back_up_recovery_site(cluster)
    deleted_names = {"first", "second"}
    for name in deleted_names:
        archive_new_bookmark(cluster, archive, name)
    for name in deleted_names:
        cluster.run_admin_command("bookmark", "delete", "group0", name, yes=True)
    wait_until(lambda: not deleted_names & list_archived_bookmarks(archive), "the deletions in the archive")
    newer_directories = back_up_recovery_site(cluster)

    restore_recovery_site(cluster, older_directories)
    cluster.start_cluster()
    archive.wait_for_first_snapshot_point()
    _, expected_hashes = archive_new_bookmark(cluster, archive, "held", hold="7d")
    restore_recovery_site(cluster, newer_directories)
    cluster.start_cluster()
    archive.wait_for_first_snapshot_point()
    assert hash_export(archive, "held") == expected_hashes


def test_restored_site_recovers_the_later_bookmark_of_a_reused_name(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "nightly")
    saved_directories = back_up_recovery_site(cluster)
    wait_until(lambda: cluster.run_admin_command("bookmark", "delete", "group0", "nightly", yes=True), "the deletion")
    wait_until(lambda: "nightly" not in list_archived_bookmarks(archive), "the deletion in the archive")
    _, expected_hashes = archive_new_bookmark(cluster, archive, "nightly")
    restore_recovery_site(cluster, saved_directories)
    cluster.start_cluster()
    archive.wait_for_first_snapshot_point()
    assert cluster.hash_point("nightly") == hash_export(archive, "nightly") == expected_hashes


def test_archive_keeps_the_hold_of_a_recovered_bookmark(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, standby=True)
    archive.wait_for_first_snapshot_point()
    point, expected_hashes = archive_new_bookmark(cluster, archive, "held", hold="7d")
    restore_recovery_site(cluster, dict.fromkeys(list_recovery_nodes(cluster)))
    cluster.start_cluster()
    wait_until(lambda: "held" in list_offered_bookmarks(cluster), "bookmark=held at the site")
    archive.wait_for_first_snapshot_point()
    archive_new_bookmark(cluster, archive, "unheld")
    cluster.run_admin_command("group", "update", "group0", retention="4s", archive_retention="4s", yes=True)
    wait_until(lambda: "unheld" not in list_archived_bookmarks(archive), "the expiry")
    assert hash_export(archive, "held") == hash_export(archive, point) == expected_hashes
