"""Two archives, or an archive and the journal, have different images at one point number."""

import os

import pytest

from harness import CommandError, connect_nbd, hash_volumes, parse_point, wait_until
from harness.archive import Archive, hash_export
from harness.commands import run_tidemark
from harness.production_storage import write_export
from test_archive_after_site_loss import (
    CLUSTER_OPTIONS,
    archive_new_bookmark,
    back_up_recovery_site,
    list_archived_bookmarks,
    list_offered_bookmarks,
    restore_recovery_site,
    start_archived_cluster,
)
from test_archived_history import wait_for_fetch


def import_at_new_site(start_cluster, archive, **options):
    """Returns the new cluster, and the result of `archive import`."""
    cluster = start_cluster(**CLUSTER_OPTIONS | options)
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    return cluster, cluster.run_admin_command("archive", "import", archive.url, key_file=archive.key_path, yes=True)


def write_random_blocks(served, write_count):
    """Returns the hashes of the volumes of `served` after `write_count` writes to the first one."""
    with connect_nbd(served["volumes"][0]["nbd_uri"]) as handle:
        for _ in range(write_count):
            handle.pwrite(os.urandom(4096), 0)
    return hash_volumes(served)


def test_images_keep_their_archive_after_a_change_of_the_url(start_cluster, archive_directory, scratch_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "backup")
    saved_directories = back_up_recovery_site(cluster)
    point, expected_hashes = archive_new_bookmark(cluster, archive, "newest")
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    restore_recovery_site(cluster, saved_directories)
    wait_until(cluster.list_points, "the restored site")

    with cluster.open_image(point) as image:
        (scratch_directory / "new").mkdir()
        new_archive = Archive(cluster, f"file://{scratch_directory}/new")
        cluster.run_admin_command("group", "update", "group0", archive=new_archive.url, yes=True)
        wait_until(lambda: list((scratch_directory / "new").rglob("*-log-*")), "the new archive's log")
        # The open image keeps `point` offered. After the revert record, it is in a gap of the new archive's log.
        served = cluster.fail_over(at=point)
        first_point = cluster.list_points()["ranges"][-1]["first"]
        wait_for_fetch(cluster)
        new_archive.wait_for_first_snapshot_point()
        cluster.kill_nodes("recovery0")
        cluster.start_nodes("recovery0")
        assert wait_until(lambda: cluster.hash_point(first_point), "the restart") == expected_hashes
        assert hash_volumes(image) == expected_hashes
    assert hash_volumes(served) == expected_hashes
    assert hash_export(new_archive, first_point) == expected_hashes


def test_second_failover_after_an_import_exports_the_volume_that_the_first_omitted(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    original = start_cluster(**CLUSTER_OPTIONS | {"hosts": 2, "archive": url})
    archive = Archive(original, url)
    for volume in original.get_volumes():
        write_export(volume["nbd_uri"], os.urandom(1 << 20), 0)
    archive.wait_for_point(original.create_bookmark()["point"])
    expected_hashes = original.hash_production()
    original.kill_nodes(*original.get_node_names())
    original_id = archive.list_group()["id"]

    cluster, imported = import_at_new_site(start_cluster, archive, hosts=2)
    cluster.fail_over(exclude_host="host1")
    wait_until(lambda: len(list(archive_directory.glob("groups/*/streams/*/manifests"))) == 4, "the new manifests")
    wait_for_fetch(cluster)
    assert hash_volumes(cluster.fail_over(at=imported["groups"][0]["latest_point"])) == expected_hashes
    first_point = cluster.list_points()["ranges"][-1]["first"]
    new_archive = Archive(cluster, url)
    new_archive.wait_for_first_snapshot_point()
    groups = run_tidemark("archive", "list", url, key_file=archive.key_path)["groups"]
    (new_id,) = {group["id"] for group in groups} - {original_id}
    assert hash_export(new_archive, first_point, group=new_id) == expected_hashes


def test_import_after_a_restore_reuses_no_point_number(start_cluster, archive_directory):
    original, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(original, archive, "backup")
    saved_directories = back_up_recovery_site(original)
    original.fail_over()
    expected_hashes = write_random_blocks(original.fail_over(at="backup"), 1)
    point = original.create_bookmark("good")["point"]
    wait_until(lambda: "good" in list_archived_bookmarks(archive), "bookmark=good in the archive")
    original.kill_nodes(*original.get_node_names(site="source"))
    restore_recovery_site(original, saved_directories)
    wait_until(lambda: original.run_admin_command("site", "recover", site="recovery", yes=True), "`site recover`")
    wait_until(lambda: "good" in list_offered_bookmarks(original), "bookmark=good at the restored site")
    wait_until(lambda: "this site's journal lacks" in str(original.get_group_status(site="recovery")), "the comparison")
    original.kill_nodes(*original.get_node_names(site="recovery"))

    cluster, _ = import_at_new_site(start_cluster, archive)
    write_random_blocks(cluster.fail_over(), 200)
    assert parse_point(cluster.create_bookmark()["point"])[0] > parse_point(point)[0]
    assert cluster.hash_point("good") == expected_hashes


def test_importing_site_lacks_the_later_bookmarks_of_the_original_site(start_cluster, archive_directory):
    original, archive = start_archived_cluster(start_cluster, archive_directory)
    _, base_hashes = archive_new_bookmark(original, archive, "base")
    original_id = archive.list_group()["id"]
    cluster, _ = import_at_new_site(start_cluster, archive)
    write_random_blocks(cluster.fail_over(), 200)

    original.fail_over()
    write_random_blocks(original.fail_over(at="base"), 20)
    original.create_bookmark("later")
    wait_until(lambda: "later" in str(archive.list_group(group=original_id)), "bookmark=later in the archive")
    assert "later" not in str(cluster.run_admin_command("bookmark", "list", "group0"))
    with pytest.raises(CommandError, match="does not exist"):
        cluster.hash_point("later")
    assert cluster.hash_point("base") == base_hashes
