"""The operator's key file opens the archive after refused rotations, lost key objects and imports."""

import re
import shutil
import time
from datetime import datetime, timezone
from pathlib import Path

import pytest

from harness import CommandError, run_tidemark, wait_until
from harness.archive import Archive, hash_export
from harness.contract import expect_failure
from harness.restores import fail_back

CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "volume_size": "2MiB", "rtt": "2ms"}


def create_archive(cluster, directory):
    directory.mkdir()
    archive = Archive(cluster, f"file://{directory}")
    cluster.run_admin_command("group", "update", "group0", archive=archive.url, yes=True)
    return archive


def archive_new_point(cluster, archive):
    point, expected_hashes = cluster.write_and_bookmark(20)
    archive.wait_for_point(point)
    return point, expected_hashes


def separate_key_files(cluster, source_path):
    """Restarts each appliance that has a key file with a copy of `source_path`. Returns the copies by appliance."""
    key_paths = {}
    for node in cluster.get_nodes(role="appliance"):
        config_path, key_path = Path(node["config"]), cluster.directory / f"{node['name']}.key"
        line = f'archive_key_file = "{key_path}"'
        text, match_count = re.subn(r"(?m)^archive_key_file = .*$", line, config_path.read_text())
        if match_count > 0:
            config_path.write_text(text)
            key_paths[node["name"]] = Path(shutil.copy(source_path, key_path))
    cluster.stop_nodes(*key_paths)
    cluster.start_cluster()
    return key_paths


def import_archive(cluster, archive, **options):
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    options = {"key_file": archive.key_path, "yes": True} | options
    return wait_until(lambda: cluster.run_admin_command("archive", "import", archive.url, **options), "the import")


def test_only_a_committed_rotation_changes_the_key_of_new_archives(start_cluster, scratch_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    archive = create_archive(cluster, scratch_directory / "first")
    key_paths = separate_key_files(cluster, archive.key_path)
    for key_path in key_paths.values():
        key_text = key_path.read_text()
        key_path.write_text(key_text.ljust(1 << 20))  # No key fits, as on a read-only file system.
        assert "was not rotated" in expect_failure(1, cluster.run_admin_command, "archive", "rotate-key", archive.url)
        key_path.write_text(key_text)
    archive = create_archive(cluster, scratch_directory / "second")
    point, expected_hashes = archive_new_point(cluster, archive)
    assert hash_export(archive, point) == expected_hashes

    key_path = cluster.run_admin_command("archive", "rotate-key", archive.url)["key_file"]
    archive = create_archive(cluster, scratch_directory / "third")
    point, expected_hashes = archive_new_point(cluster, archive)
    assert hash_export(archive, point, key_file=key_path) == expected_hashes
    assert "not this archive's key" in expect_failure(1, hash_export, archive, point)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a rotation encrypts no object again")
def test_old_key_opens_nothing_after_a_rotation(start_cluster, scratch_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    archive = create_archive(cluster, scratch_directory / "archive")
    point, _ = archive_new_point(cluster, archive)
    old_key_path = shutil.copy(archive.key_path, scratch_directory / "old.key")
    cluster.run_admin_command("archive", "rotate-key", archive.url)
    with pytest.raises(CommandError):
        hash_export(archive, point, key_file=old_key_path)


def test_key_objects_that_are_lost_during_an_outage_are_stored_again(start_cluster, scratch_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    archive = create_archive(cluster, scratch_directory / "archive")
    old_point, old_hashes = archive_new_point(cluster, archive)
    cluster.run_admin_command("archive", "rotate-key", archive.url)
    archive_new_point(cluster, archive)
    cluster.stop_nodes(*cluster.get_node_names(site="recovery", role="appliance"))
    shutil.rmtree(scratch_directory / "archive" / "keys")
    assert hash_export(archive, old_point) == old_hashes

    cluster.start_cluster()
    new_point, new_hashes = archive_new_point(cluster, archive)
    newest_key_path = scratch_directory / "newest.key"
    newest_key_path.write_text(archive.key_path.read_text().split()[-1])
    assert hash_export(archive, old_point, key_file=newest_key_path) == old_hashes
    assert hash_export(archive, new_point, key_file=newest_key_path) == new_hashes


def test_import_as_of_a_time_before_a_rotation_is_archived_with_the_new_key(start_cluster, scratch_directory):
    old_cluster = start_cluster(**CLUSTER_OPTIONS)
    old_archive = create_archive(old_cluster, scratch_directory / "archive")
    archive_new_point(old_cluster, old_archive)
    first_key_path = shutil.copy(old_archive.key_path, scratch_directory / "first.key")
    as_of_time = datetime.now(timezone.utc).isoformat()
    time.sleep(0.1)  # The times of files are coarse.
    old_cluster.run_admin_command("archive", "rotate-key", old_archive.url)
    old_cluster.kill_nodes(*old_cluster.get_node_names())

    cluster = start_cluster(**CLUSTER_OPTIONS)
    archive = Archive(cluster, old_archive.url)
    shutil.copy(first_key_path, archive.key_path)
    assert "warnings" not in import_archive(cluster, old_archive, as_of=as_of_time)
    wait_until(cluster.fail_over, "the failover")
    archive.wait_for_point(cluster.create_bookmark()["point"])
    url = create_archive(cluster, scratch_directory / "new").url
    assert "not this archive's key" in expect_failure(1, run_tidemark, "archive", "list", url, key_file=first_key_path)


def test_standby_hosts_are_added_after_an_import(start_cluster, scratch_directory):
    old_cluster = start_cluster(**CLUSTER_OPTIONS)
    archive = create_archive(old_cluster, scratch_directory / "archive")
    archive_new_point(old_cluster, archive)
    old_cluster.kill_nodes(*old_cluster.get_node_names())

    cluster = start_cluster(standby=True, appliances=1, **CLUSTER_OPTIONS)
    key_paths = separate_key_files(cluster, Archive(cluster, "").key_path)
    cluster.run_admin_command("standby", "remove", "group0", yes=True)
    import_archive(cluster, archive)
    wait_until(cluster.fail_over, "the failover")
    wait_until(lambda: fail_back(cluster), "the failback")
    command = ["standby", "add", "group0", "host0=standby0", "--overwrite", "--yes"]
    wait_until(lambda: cluster.run_admin_command(*command), "the standby hosts")
    assert all(archive.key_path.read_text() in key_path.read_text() for key_path in key_paths.values())
