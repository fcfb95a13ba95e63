"""A site is restored from a backup, and the archive has a history that the site has lost."""

import contextlib
import os
import re
import shutil
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, hash_volumes, parse_point, wait_until
from harness.archive import Archive, hash_export
from harness.production_storage import MEBIBYTE, write_export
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


@contextlib.contextmanager
def make_archive_unreadable(cluster, archive_directory):
    cluster.kill_nodes("recovery0")
    moved_directory = archive_directory.rename(archive_directory.with_suffix(".moved"))
    archive_directory.touch()
    try:
        cluster.start_nodes("recovery0")
        yield
    finally:
        archive_directory.unlink()
        moved_directory.rename(archive_directory)


def trim_earlier_terms(cluster, nbd_uri):
    """Makes the journal forget every term before the present one. An attached archive would keep them."""
    segment_paths = list(cluster.directory.glob("data/recovery*/copies/*/journal/segment-*"))
    assert segment_paths
    for _ in range(160):  # The journal is trimmed in whole segments.
        write_export(nbd_uri, os.urandom(MEBIBYTE), MEBIBYTE)
    cluster.create_bookmark()
    cluster.run_admin_command("group", "update", "group0", retention="2s", yes=True)
    wait_until(lambda: not any(path.exists() for path in segment_paths), "the deletion of the earlier segments")
    cluster.run_admin_command("group", "update", "group0", retention="1h", yes=True)


def archive_lost_history(start_cluster, archive_directory):
    """Omits `site recover`. Returns the cluster, the archive, the backup, and the point and hashes of bookmark=lost."""
    cluster, archive, saved_directories = back_up_and_lose_source_site(start_cluster, archive_directory)
    restore_recovery_site(cluster, saved_directories)
    # The first write of the second history must precede the bookmark's index.
    lost_hashes = fail_over_and_write(cluster, b"L" * BLOCK_BYTES, write_count=1000)
    return cluster, archive, saved_directories, create_lost_bookmark(cluster, archive), lost_hashes


def restore_and_pass_point(cluster, saved_directories, lost_point):
    """Omits `site recover`. Returns the hashes of the second history."""
    restore_recovery_site(cluster, saved_directories)
    new_hashes = fail_over_and_write(cluster, b"N" * BLOCK_BYTES, write_count=1000)
    wait_until(lambda: parse_point(cluster.create_bookmark()["point"]) > parse_point(lost_point), "a later point")
    return new_hashes


def reuse_archived_point(start_cluster, archive_directory):
    """Returns the cluster, the archive, the point of bookmark=lost, and its old and new hashes."""
    cluster, archive, saved_directories, lost_point, lost_hashes = archive_lost_history(
        start_cluster, archive_directory
    )
    # With a readable archive, the site can begin a higher term before it reaches lost_point.
    with make_archive_unreadable(cluster, archive_directory):
        new_hashes = restore_and_pass_point(cluster, saved_directories, lost_point)
    return cluster, archive, lost_point, lost_hashes, new_hashes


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


def test_restored_key_file_from_before_a_rotation_gives_warnings(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    saved_directories = back_up_recovery_site(cluster)
    saved_keys = archive.key_path.read_bytes()
    cluster.run_admin_command("archive", "rotate-key", archive.url)
    archive_new_bookmark(cluster, archive, "rotated")
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    archive.key_path.write_bytes(saved_keys)
    assert "its key has been rotated" in str(restore_and_recover_site(cluster, saved_directories)["warnings"])
    assert "its key has been rotated" in str(wait_until(cluster.fail_over, "the failover").get("warnings"))


def test_bookmark_of_a_reused_point_is_refused(start_cluster, archive_directory):
    cluster, *_ = reuse_archived_point(start_cluster, archive_directory)
    wait_until(lambda: "lost" in list_offered_bookmarks(cluster), "bookmark=lost at the site")
    with pytest.raises(CommandError, match="belongs to a history that the site has lost"):
        cluster.hash_point("lost")


def export_new_bookmark(cluster, archive, name):
    archive.wait_for_first_snapshot_point()
    archive.wait_for_point(cluster.create_bookmark(name)["point"])
    return wait_until(lambda: hash_export(archive, name), f"the upload of bookmark={name}")


def test_restore_without_site_recover_exports_no_lost_history(start_cluster, archive_directory):
    cluster, archive, saved_directories, point, lost_hashes = archive_lost_history(start_cluster, archive_directory)
    new_hashes = restore_and_pass_point(cluster, saved_directories, point)
    assert export_new_bookmark(cluster, archive, "resumed") == new_hashes
    if cluster.hash_point(point) == new_hashes:
        with pytest.raises(CommandError, match="a history that the site has lost"):
            hash_export(archive, point)
    else:
        assert cluster.hash_point(point) == hash_export(archive, point) == lost_hashes


def test_reused_point_is_exported_only_by_bookmark_or_time(start_cluster, archive_directory):
    cluster, archive, point, lost_hashes, new_hashes = reuse_archived_point(start_cluster, archive_directory)
    assert cluster.hash_point(point) == new_hashes
    assert export_new_bookmark(cluster, archive, "resumed") == new_hashes
    with pytest.raises(CommandError, match="a history that the site has lost"):
        hash_export(archive, point)
    assert cluster.get_group_status(site="recovery")["archive"]["gaps"] == []
    with cluster.open_image(point) as image:
        assert hash_export(archive, image["time"]) == new_hashes
    assert hash_export(archive, "lost") == lost_hashes
    with archive.export_point("lost") as result:
        assert "a history that the site has lost" in str(result["warnings"])
        assert hash_export(archive, result["time"]) == lost_hashes


def test_archive_fails_before_the_finalization_until_it_has_another_url(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    cluster.stop_cluster()
    # Only an empty deployment can begin at cluster version 4.
    for path in [*(cluster.directory / "data").glob("*/*"), *archive_directory.iterdir()]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    for node in cluster.get_nodes(role="appliance"):
        config_path = Path(node["config"])
        config_path.write_text(re.sub(r"(initial_cluster_version = )\d+", r"\g<1>4", config_path.read_text()))
    cluster.start_stopped_nodes()
    arguments = ["group", "create", "group0", "host0:host0-vol0", "--journal-copies=1"]
    wait_until(lambda: cluster.run_admin_command(*arguments, archive=archive.url), "the group")
    cluster.wait_for_group_status(state="replicating", health="ok")
    archive_new_bookmark(cluster, archive, "initial")
    assert cluster.run_admin_command("upgrade", "status")["cluster_version"] == 4
    saved_directories = back_up_recovery_site(cluster)
    _, lost_hashes = archive_new_bookmark(cluster, archive, "lost")
    restore_and_recover_site(cluster, saved_directories)

    def get_failing_status():
        status = cluster.get_group_status(site="recovery")
        return status if "run `upgrade finalize`" in str(status["reasons"]) else None

    status = wait_until(get_failing_status, "the archive's problem in the status")
    assert status["health"] != "ok"
    assert (status["archive"]["failing"], status["archive"]["latest_point"]) == (True, None)
    assert hash_export(archive, "lost") == lost_hashes

    (archive_directory / "second").mkdir()
    second_archive = Archive(cluster, f"{archive.url}/second")
    cluster.run_admin_command("group", "update", "group0", archive=second_archive.url, yes=True)
    assert export_new_bookmark(cluster, second_archive, "resumed") == cluster.hash_production()


def test_failover_to_a_reused_point_archives_the_data_of_the_journal(start_cluster, archive_directory):
    cluster, archive, saved_directories, lost_point, _ = archive_lost_history(start_cluster, archive_directory)
    with make_archive_unreadable(cluster, archive_directory):
        restore_recovery_site(cluster, saved_directories)
        new_hashes = fail_over_and_write(cluster, b"N" * BLOCK_BYTES, write_count=100)
        reused = cluster.create_bookmark("reused", hold="1h")
    assert parse_point(reused["point"]) < parse_point(lost_point)
    assert export_new_bookmark(cluster, archive, "resumed") == new_hashes
    assert hash_export(archive, "reused") == hash_export(archive, reused["time"]) == new_hashes
    with pytest.raises(CommandError, match="a history that the site has lost"):
        hash_export(archive, reused["point"])
    assert hash_volumes(cluster.fail_over(at="reused")) == new_hashes
    assert export_new_bookmark(cluster, archive, "reverted") == new_hashes


def test_base_does_not_start_from_a_reused_point_that_the_journal_has_trimmed(start_cluster, archive_directory):
    cluster, archive, saved_directories, lost_point, _ = archive_lost_history(start_cluster, archive_directory)
    with make_archive_unreadable(cluster, archive_directory):
        restore_recovery_site(cluster, saved_directories)
        new_hashes = fail_over_and_write(cluster, b"N" * BLOCK_BYTES, write_count=990)
        reused = cluster.create_bookmark("reused", hold="1h")
        cluster.stop_nodes("recovery0")
        cluster.start_nodes("recovery0")
        later_point = wait_until(cluster.create_bookmark, "a point after the restart")["point"]
        assert parse_point(later_point)[0] > parse_point(lost_point)[0]
        cluster.run_admin_command("group", "update", "group0", retention="2s", yes=True)
        archive.wait_until_trimmed(later_point)
        cluster.run_admin_command("group", "update", "group0", retention="1h", yes=True)
    assert export_new_bookmark(cluster, archive, "resumed") == new_hashes
    assert hash_export(archive, "reused") == hash_export(archive, reused["time"]) == new_hashes
    with pytest.raises(CommandError, match="a history that the site has lost"):
        hash_export(archive, reused["point"])


def test_reused_point_of_a_forgotten_term_is_exported_with_a_warning(start_cluster, archive_directory):
    cluster, archive, saved_directories, lost_point, _ = archive_lost_history(start_cluster, archive_directory)
    with make_archive_unreadable(cluster, archive_directory):
        restore_and_pass_point(cluster, saved_directories, lost_point)
        cluster.stop_nodes("recovery0")
        cluster.start_nodes("recovery0")
        served = wait_until(cluster.fail_over, "the exports after the restart")
        cluster.run_admin_command("group", "update", "group0", archive="none", yes=True)
        trim_earlier_terms(cluster, served["volumes"][0]["nbd_uri"])
    cluster.run_admin_command("group", "update", "group0", archive=archive.url, yes=True)
    assert export_new_bookmark(cluster, archive, "resumed") == hash_volumes(served)
    with archive.export_point(lost_point) as result:
        assert "may have assigned this number again" in str(result["warnings"])


def test_lost_point_that_is_not_reused_stays_offered(start_cluster, archive_directory):
    cluster, archive, saved_directories = back_up_and_lose_source_site(start_cluster, archive_directory)
    restore_recovery_site(cluster, saved_directories)
    fail_over_and_write(cluster, b"L" * BLOCK_BYTES)
    cluster.stop_nodes("recovery0")
    cluster.start_nodes("recovery0")
    wait_until(cluster.create_bookmark, "a point after the restart")
    lost_point = create_lost_bookmark(cluster, archive)
    lost_hashes = cluster.hash_point(lost_point)
    restore_recovery_site(cluster, saved_directories)
    new_hashes = fail_over_and_write(cluster, b"N" * BLOCK_BYTES)
    wait_until(lambda: parse_point(cluster.create_bookmark()["point"]) > parse_point(lost_point), "a later term")
    assert export_new_bookmark(cluster, archive, "resumed") == new_hashes
    assert hash_export(archive, lost_point) == lost_hashes
    assert hash_volumes(cluster.fail_over(at=lost_point)) == lost_hashes
    assert export_new_bookmark(cluster, archive, "reverted") == lost_hashes


def restore_below_archived_generation(start_cluster, archive_directory):
    """Loses a failover that the source site has not seen. Returns the cluster, the archive and the lost hashes."""
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    saved_directories = back_up_recovery_site(cluster)
    cluster.set_link(down=True)
    lost_hashes = fail_over_and_write(cluster, b"L" * BLOCK_BYTES)
    create_lost_bookmark(cluster, archive)
    restore_and_recover_site(cluster, saved_directories)
    cluster.set_link(up=True)
    return cluster, archive, lost_hashes


def test_archive_continues_after_a_restore_has_lost_a_failover(start_cluster, archive_directory):
    cluster, archive, lost_hashes = restore_below_archived_generation(start_cluster, archive_directory)
    wait_until(cluster.create_bookmark, "a point after the restore")
    expected_hashes = cluster.hash_production()
    assert export_new_bookmark(cluster, archive, "resumed") == hash_export(archive, "latest") == expected_hashes
    assert hash_export(archive, "lost") == lost_hashes
    with archive.export_point("lost") as result:
        assert "a history that the site has lost" in str(result["warnings"])
    assert not cluster.get_group_status(site="recovery")["archive"]["failing"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the archive has no trace of the reuse")
def test_number_that_was_reused_without_an_upload_exports_no_lost_history(start_cluster, archive_directory):
    cluster, archive, saved_directories, point, lost_hashes = archive_lost_history(start_cluster, archive_directory)
    with make_archive_unreadable(cluster, archive_directory):
        restore_and_pass_point(cluster, saved_directories, point)
        cluster.kill_nodes("recovery0")
    with contextlib.suppress(CommandError):
        assert hash_export(archive, point) != lost_hashes


def test_imported_bookmark_of_a_reused_point_is_not_offered(start_cluster, archive_directory):
    cluster, archive, *_ = reuse_archived_point(start_cluster, archive_directory)
    archive.wait_for_point(cluster.create_bookmark("new")["point"])
    wait_until(lambda: hash_export(archive, "new"), "bookmark=new in the archive")
    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    cluster.run_admin_command("archive", "import", archive.url, key_file=archive.key_path, yes=True)
    with pytest.raises(CommandError):
        cluster.hash_point("lost")
    assert list_offered_bookmarks(cluster) & {"lost", "new"} == {"new"}
