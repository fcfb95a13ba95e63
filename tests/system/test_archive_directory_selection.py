"""Which directories of an archive a group's name selects after drills, deletions and reattachments."""

import contextlib
import os
import shutil

import pytest

from harness import CommandError, wait_until
from harness.archive import Archive, hash_export
from harness.commands import run_tidemark
from harness.production_storage import write_export
from test_archive_after_site_loss import (
    archive_new_bookmark,
    back_up_recovery_site,
    list_archived_bookmarks,
    restore_recovery_site,
    start_archived_cluster,
)
from test_archive_forks import (
    archive_drill_write,
    back_up_deployment,
    get_archive_reasons,
    list_directory_ids,
    restore_deployment,
    run_drill,
)
from test_archived_point_reuse import BLOCK_BYTES, recover_site, trim_earlier_terms


def get_export_error(archive):
    """Returns None if the export of `latest` succeeds."""
    try:
        hash_export(archive, "latest")
    except CommandError as error:
        return error.message
    return None


def import_archived_group(cluster, archive, **options):
    cluster.run_admin_command("archive", "import", archive.url, key_file=archive.key_path, yes=True, **options)


def restore_and_resume(cluster, archive, backup_directory):
    restore_deployment(cluster, backup_directory)
    cluster.start_nodes(*set(cluster.get_node_names()) - set(cluster.get_node_names(role="splitter")))
    for site in ["recovery", "source"]:
        recover_site(cluster, site)
    cluster.start_cluster()
    archive.wait_for_first_snapshot_point()


def reattach_archive(cluster, archive):
    for url in ["none", archive.url]:
        cluster.run_admin_command("group", "update", "group0", archive=url, yes=True)


def clone_deployment_exactly(cluster, scratch_directory):
    """Returns a backup whose data directories have the original identifiers, like a clone of the block devices."""
    backup_directory = back_up_deployment(cluster, scratch_directory)
    for path in cluster.directory.glob("data/*/birth-marker"):
        (backup_directory / path.relative_to(cluster.directory)).unlink()
        os.link(path, backup_directory / path.relative_to(cluster.directory))
    return backup_directory


def archive_first_drill_bookmark(archive, drill):
    write_export(drill.nbd_uri, os.urandom(BLOCK_BYTES), BLOCK_BYTES)
    wait_until(lambda: drill.run_admin_command("bookmark", "create", "group0", "drill"), "a point of the drill")
    wait_until(lambda: hash_export(archive, "drill"), "the drill's upload")


@pytest.mark.xfail(strict=True, reason="until production starts, an exact clone is its restart by all evidence")
def test_exact_clone_of_a_stopped_deployment_leaves_its_directory_unchanged(
    start_cluster, archive_directory, scratch_directory
):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    _, expected_hashes = archive_new_bookmark(cluster, archive, "initial")
    (production_id,) = list_directory_ids(archive_directory)
    with run_drill(cluster, clone_deployment_exactly(cluster, scratch_directory)) as drill:
        archive_first_drill_bookmark(archive, drill)
    assert hash_export(archive, "latest", group=production_id) == expected_hashes


def test_name_is_refused_beside_an_exact_clone_that_started_before_production(
    start_cluster, archive_directory, scratch_directory
):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    (drill_id,) = list_directory_ids(archive_directory)
    with run_drill(cluster, clone_deployment_exactly(cluster, scratch_directory)) as drill:
        archive_first_drill_bookmark(archive, drill)
        cluster.start_nodes(*cluster.get_node_names())
        wait_until(lambda: write_export(cluster.get_volumes()[0]["nbd_uri"], b"P" * BLOCK_BYTES, 0) or True, "a write")
        archive.wait_for_point(wait_until(cluster.create_bookmark, "a point of production")["point"])
        (production_id,) = list_directory_ids(archive_directory) - {drill_id}
        wait_until(lambda: drill_id in str(get_archive_reasons(cluster)), "the reason", 30)
        assert "is ambiguous" in str(get_export_error(archive))
        wait_until(lambda: production_id in str(drill.run_admin_command("group", "status", "group0")), "the reason")
    message = get_export_error(archive)
    assert f"--group {drill_id}" in message and f"--group {production_id}" in message
    assert "is ambiguous" in str(run_tidemark("archive", "list", archive.url, key_file=archive.key_path)["warnings"])
    expected_hashes = cluster.hash_production()
    assert hash_export(archive, "latest", group=production_id) == expected_hashes

    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    with pytest.raises(CommandError, match=f"--group {production_id}"):
        import_archived_group(cluster, archive)
    import_archived_group(cluster, archive, group=production_id)
    assert cluster.hash_point("latest") == expected_hashes


def set_machine_ids(cluster, directory, machine_id):
    """`directory` is that of `cluster`, or a copy of it."""
    for name in cluster.get_node_names(role="appliance"):
        (directory / "run" / name).mkdir(exist_ok=True)
        (directory / "run" / name / "product_uuid").write_text(f"{machine_id}-{name}")


def start_cluster_with_machine_ids(start_cluster, archive_directory, appliances):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="2ms", appliances=appliances)
    names = cluster.get_node_names(role="appliance", site="recovery")
    cluster.stop_nodes(*names)
    set_machine_ids(cluster, cluster.directory, "production")
    cluster.start_nodes(*names)
    archive = Archive(cluster, f"file://{archive_directory}")
    wait_until(lambda: cluster.run_admin_command("group", "update", "group0", archive=archive.url), "the archive")
    archive.wait_for_first_snapshot_point()
    return cluster, archive


@pytest.mark.parametrize("difference", ["machines", "files"])
def test_drill_that_starts_first_leaves_the_name_to_production(
    start_cluster, archive_directory, scratch_directory, difference
):
    cluster, archive = start_cluster_with_machine_ids(start_cluster, archive_directory, appliances=1)
    (production_id,) = list_directory_ids(archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    if difference == "machines":
        backup_directory = clone_deployment_exactly(cluster, scratch_directory)
        set_machine_ids(cluster, backup_directory, "drill")
    else:
        backup_directory = back_up_deployment(cluster, scratch_directory)
    with run_drill(cluster, backup_directory) as drill:
        archive_drill_write(archive, archive_directory, drill, {production_id})
        cluster.start_nodes(*cluster.get_node_names())
        wait_until(lambda: write_export(cluster.get_volumes()[0]["nbd_uri"], b"P" * BLOCK_BYTES, 0) or True, "a write")
        expected_hashes = cluster.hash_production()
        wait_until(lambda: hash_export(archive, "latest") == expected_hashes, "the export of production")
        assert archive.list_group()["id"] == production_id
        wait_until(lambda: not get_archive_reasons(cluster), "the health of production's archive")


def test_replaced_machine_of_one_appliance_causes_no_fork(start_cluster, archive_directory):
    cluster, archive = start_cluster_with_machine_ids(start_cluster, archive_directory, appliances=2)
    names = cluster.get_node_names(role="appliance", site="recovery")
    for name in names:
        cluster.stop_nodes(*names)
        (cluster.directory / "run" / name / "product_uuid").write_text(f"replacement-{name}")
        cluster.start_nodes(*names)
        archive.wait_for_point(wait_until(cluster.create_bookmark, "a point")["point"])
    assert len(list_directory_ids(archive_directory)) == 1


def test_backup_that_names_a_deleted_fork_continues_the_current_one(
    start_cluster, archive_directory, scratch_directory
):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    for index in range(2):
        shutil.rmtree(scratch_directory / "backup", ignore_errors=True)
        backup_directory = back_up_deployment(cluster, scratch_directory)
        cluster.start_cluster()
        archive_new_bookmark(cluster, archive, f"lost{index}")
        restore_and_resume(cluster, archive, backup_directory)
    _, lost_hashes = archive_new_bookmark(cluster, archive, "resumed")
    deleted_ids = list_directory_ids(archive_directory) - {archive.list_group()["id"]}
    assert len(deleted_ids) == 2
    for directory_id in deleted_ids:
        shutil.rmtree(archive_directory / "groups" / directory_id)

    restore_and_resume(cluster, archive, backup_directory)
    assert not list_directory_ids(archive_directory) & deleted_ids
    _, expected_hashes = archive_new_bookmark(cluster, archive, "newest")
    assert [hash_export(archive, "latest"), hash_export(archive, "resumed")] == [expected_hashes, lost_hashes]


def test_reattached_archive_offers_the_points_of_a_fork_parent(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    saved_directories = back_up_recovery_site(cluster)
    _, lost_hashes = archive_new_bookmark(cluster, archive, "lost")
    restore_recovery_site(cluster, saved_directories)
    recover_site(cluster, "recovery")
    cluster.start_cluster()
    archive.wait_for_first_snapshot_point()
    reattach_archive(cluster, archive)
    archive_new_bookmark(cluster, archive, "later")
    assert cluster.hash_point("lost") == lost_hashes

    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    import_archived_group(cluster, archive)
    assert cluster.hash_point("lost") == lost_hashes


def test_reattached_archive_offers_the_imported_points(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    _, expected_hashes = archive_new_bookmark(cluster, archive, "imported")
    archive_new_bookmark(cluster, archive, "newest")
    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    import_archived_group(cluster, archive)
    wait_until(cluster.fail_over, "the failover")
    wait_until(lambda: not cluster.get_group_status(site="recovery").get("fetching_hosts"), "the end of the fetch")
    wait_until(lambda: reattach_archive(cluster, archive) or True, "the reattachment")
    assert cluster.hash_point("imported") == expected_hashes


def archive_drill_bookmark(cluster, archive, archive_directory, backup_directory):
    """Runs a drill to its end. Returns the id of its directory, and the time of its bookmark=drill."""
    production_ids = list_directory_ids(archive_directory)
    with run_drill(cluster, backup_directory) as drill:
        drill_id = archive_drill_write(archive, archive_directory, drill, production_ids)
        drill_time = drill.run_admin_command("bookmark", "create", "group0", "drill")["time"]
        wait_until(lambda: hash_export(archive, "drill", group=drill_id), "the upload of bookmark=drill")
    return drill_id, drill_time


def test_production_with_a_trimmed_journal_adopts_no_drill(start_cluster, archive_directory, scratch_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    backup_directory = back_up_deployment(cluster, scratch_directory)
    cluster.start_cluster()
    _, earlier_hashes = archive_new_bookmark(cluster, archive, "before-drill")
    cluster.run_admin_command("group", "update", "group0", archive="none", yes=True)
    drill_id, drill_time = archive_drill_bookmark(cluster, archive, archive_directory, backup_directory)
    cluster.stop_cluster()  # Begins a term.
    cluster.start_cluster()
    trim_earlier_terms(cluster, cluster.get_volumes()[0]["nbd_uri"])
    cluster.run_admin_command("group", "update", "group0", archive=archive.url, yes=True)
    archive.wait_for_first_snapshot_point()

    assert archive.list_group()["id"] != drill_id
    assert "drill" not in list_archived_bookmarks(archive)
    assert hash_export(archive, "latest") == cluster.hash_production()
    assert hash_export(archive, "before-drill") == earlier_hashes
    # drill_time is in a gap, so an error is correct too.
    with contextlib.suppress(CommandError):
        assert cluster.hash_point(drill_time) == earlier_hashes
    with contextlib.suppress(CommandError):
        assert hash_export(archive, drill_time) == earlier_hashes


def test_production_with_a_deleted_directory_adopts_no_drill(start_cluster, archive_directory, scratch_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    backup_directory = back_up_deployment(cluster, scratch_directory)
    cluster.start_cluster()
    _, expected_hashes = archive_new_bookmark(cluster, archive, "before-drill")
    (production_id,) = list_directory_ids(archive_directory)
    drill_id, _ = archive_drill_bookmark(cluster, archive, archive_directory, backup_directory)
    cluster.run_admin_command("group", "update", "group0", archive="none", yes=True)
    cluster.stop_cluster()  # No upload is in progress afterwards.
    shutil.rmtree(archive_directory / "groups" / production_id)
    cluster.start_cluster()
    cluster.run_admin_command("group", "update", "group0", archive=archive.url, yes=True)
    archive.wait_for_first_snapshot_point()

    assert list_directory_ids(archive_directory) == {production_id, drill_id}
    shutil.rmtree(archive_directory / "groups" / drill_id)
    assert hash_export(archive, "latest") == expected_hashes
    wait_until(lambda: not get_archive_reasons(cluster), "the end of the reason")


def test_gaps_omit_the_points_of_a_fork_parent(start_cluster, archive_directory):
    cluster, archive = start_cluster_with_machine_ids(start_cluster, archive_directory, appliances=1)
    _, expected_hashes = archive_new_bookmark(cluster, archive, "held", hold="1h")
    cluster.run_admin_command("group", "update", "group0", journal_size="1MiB", thinned_size="0", yes=True)
    segment_paths = list(cluster.directory.glob("data/recovery*/copies/*/journal/segment-*"))

    def has_trimmed_log():
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(1 << 20))
        return not any(path.exists() for path in segment_paths)

    wait_until(has_trimmed_log, "the deletion of the earlier segments")
    archive.wait_for_point(cluster.create_bookmark()["point"])
    cluster.stop_nodes("recovery0")
    set_machine_ids(cluster, cluster.directory, "replacement")
    cluster.start_nodes("recovery0")
    archive.wait_for_point(wait_until(cluster.create_bookmark, "a point")["point"])
    assert len(list_directory_ids(archive_directory)) == 2
    wait_until(lambda: cluster.get_group_status(site="recovery")["archive"]["gaps"] == [], "the end of the gaps", 90)
    assert hash_export(archive, "held") == expected_hashes


def test_drill_with_a_stopped_appliance_is_no_exact_clone(start_cluster, archive_directory, scratch_directory):
    cluster, archive = start_cluster_with_machine_ids(start_cluster, archive_directory, appliances=3)
    (production_id,) = list_directory_ids(archive_directory)
    backup_directory = back_up_deployment(cluster, scratch_directory)
    cluster.start_cluster()
    archive_new_bookmark(cluster, archive, "before-drill")
    with run_drill(cluster, backup_directory, stopped_name="recovery2"):
        (drill_id,) = wait_until(lambda: list_directory_ids(archive_directory) - {production_id}, "the fork")
        wait_until(lambda: hash_export(archive, "latest", group=drill_id), "the drill's upload")
    _, expected_hashes = archive_new_bookmark(cluster, archive, "after-drill")
    wait_until(lambda: hash_export(archive, "latest") == expected_hashes, "the export of production", 60)
