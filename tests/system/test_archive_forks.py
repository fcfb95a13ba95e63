"""A restored or copied deployment shares an archive with a history that its journal does not continue."""

import contextlib
import os
import re
import shutil
import subprocess
import time

import pytest

from harness import connect_nbd, hash_volumes, wait_until
from harness.archive import hash_export
from harness.commands import get_binary_path, run_command
from harness.production_storage import write_export
from harness.site_restores import restore_stopped_site
from test_archive_after_site_loss import (
    archive_new_bookmark,
    back_up_recovery_site,
    restore_recovery_site,
    start_archived_cluster,
)
from test_archived_point_reuse import BLOCK_BYTES, export_new_bookmark, make_archive_unreadable, recover_site

BACKED_UP_DIRECTORY_NAMES = ["data", "volumes"]


def back_up_deployment(cluster, scratch_directory):
    """Returns a copy of the cluster's directory, and leaves the cluster stopped."""
    cluster.stop_cluster()
    backup_directory = scratch_directory / "backup"
    run_command("cp", "--archive", "--sparse=always", cluster.directory, backup_directory)
    return backup_directory


def restore_deployment(cluster, backup_directory):
    cluster.kill_nodes(*cluster.get_node_names(running=True))
    for name in BACKED_UP_DIRECTORY_NAMES:
        shutil.rmtree(cluster.directory / name)
        run_command("cp", "--archive", "--sparse=always", backup_directory / name, cluster.directory)
    for path in (cluster.directory / "run").glob("*/"):
        shutil.rmtree(path)


@contextlib.contextmanager
def run_drill(cluster, backup_directory):
    """Runs the backup at the cluster's path and addresses, in its own namespaces. Yields the URI of its volume."""
    namespace_options = ["--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run(["unshare", *namespace_options, "true"]).returncode != 0:
        pytest.skip("namespaces are not permitted")
    script = 'ip link set lo up; mount --bind "$0" "$1"; "$2" cluster up --dir "$1"; touch "$1/ready"; exec sleep 600'
    arguments = [backup_directory, cluster.directory, get_binary_path("tidemark")]
    with subprocess.Popen(["unshare", *namespace_options, "sh", "-ec", script, *arguments]) as process:
        try:
            wait_until((backup_directory / "ready").exists, "the start of the drill")
            yield cluster.get_volumes()[0]["nbd_uri"].replace(str(cluster.directory), str(backup_directory))
        finally:
            process.kill()


def archive_drill_write(archive, archive_directory, drill_uri, production_ids):
    """Returns the id of the drill's directory, once that has a new write."""
    write_export(drill_uri, os.urandom(BLOCK_BYTES), BLOCK_BYTES)
    expected_hashes = hash_volumes({"volumes": [{"name": "host0-vol0", "nbd_uri": drill_uri}]})
    (drill_id,) = wait_until(lambda: list_directory_ids(archive_directory) - production_ids, "the drill's directory")
    wait_until(lambda: hash_export(archive, "latest", group=drill_id) == expected_hashes, "the drill's upload")
    return drill_id


def list_directory_ids(archive_directory):
    return {path.name for path in (archive_directory / "groups").iterdir()}


def list_files(directory):
    return {path for path in directory.rglob("*") if path.is_file()}


def restart_host_until_epoch(cluster, minimum_epoch):
    """Returns the epoch in which the host then replicates."""
    while True:
        wait_until(cluster.create_bookmark, "a point of the host")
        epoch = int(re.findall(r"epoch_opened .*epoch=(\d+)", cluster.read_log("host0"))[-1])
        if epoch >= minimum_epoch:
            return epoch
        cluster.kill_nodes("host0")
        cluster.start_nodes("host0")


def get_archive_reasons(cluster):
    return [reason for reason in cluster.get_group_status(site="recovery")["reasons"] if "archive" in reason]


def test_restored_deployment_with_equal_positions_splices_no_history(
    start_cluster, archive_directory, scratch_directory
):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    backup_directory = back_up_deployment(cluster, scratch_directory)
    cluster.start_cluster()
    lost_epoch = restart_host_until_epoch(cluster, 6)
    _, lost_hashes = archive_new_bookmark(cluster, archive, "lost")
    restore_deployment(cluster, backup_directory)

    hosts = cluster.get_node_names(role="splitter")
    cluster.start_nodes(*set(cluster.get_node_names()) - set(hosts))
    with make_archive_unreadable(cluster, archive_directory):
        for site in ["recovery", "source"]:
            recover_site(cluster, site)
        cluster.start_nodes(*hosts)
        restart_host_until_epoch(cluster, lost_epoch)
        # Spaced writes get a batch each, so the log passes the archived position in the same epoch.
        with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
            for block_index in range(1, 400):
                handle.pwrite(os.urandom(BLOCK_BYTES), block_index * BLOCK_BYTES)
                time.sleep(0.03)
    assert export_new_bookmark(cluster, archive, "resumed") == cluster.hash_production()
    assert hash_export(archive, "latest") == cluster.hash_production()
    assert hash_export(archive, "lost") == lost_hashes


def test_drill_beside_production_changes_none_of_its_exports(start_cluster, archive_directory, scratch_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    backup_directory = back_up_deployment(cluster, scratch_directory)
    cluster.start_cluster()
    point, expected_hashes = archive_new_bookmark(cluster, archive, "before-drill")
    production_ids = list_directory_ids(archive_directory)
    with run_drill(cluster, backup_directory) as drill_uri:
        drill_id = archive_drill_write(archive, archive_directory, drill_uri, production_ids)
        assert hash_export(archive, "latest") == hash_export(archive, point) == expected_hashes
        assert {archive.list_group()["id"]} == production_ids
        _, expected_hashes = archive_new_bookmark(cluster, archive, "during-drill")
    assert hash_export(archive, "latest") == hash_export(archive, "during-drill") == expected_hashes
    with archive.export_point("latest") as result:
        assert f"--group {drill_id}" in str(result["warnings"])
    assert cluster.get_group_status(site="recovery")["archive"]["gaps"] == []
    assert list_directory_ids(archive_directory) == production_ids | {drill_id}


def test_production_that_was_stopped_during_a_drill_keeps_its_archive(
    start_cluster, archive_directory, scratch_directory
):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "initial")
    backup_directory = back_up_deployment(cluster, scratch_directory)
    cluster.start_cluster()
    archive_new_bookmark(cluster, archive, "before-drill")
    cluster.stop_cluster()
    (production_id,) = list_directory_ids(archive_directory)
    expected_files = list_files(archive_directory / "groups" / production_id)
    with run_drill(cluster, backup_directory) as drill_uri:
        archive_drill_write(archive, archive_directory, drill_uri, {production_id})
    assert list_files(archive_directory / "groups" / production_id) == expected_files
    cluster.start_cluster()
    _, expected_hashes = archive_new_bookmark(cluster, archive, "after-drill")
    assert archive.list_group()["id"] == production_id
    assert hash_export(archive, "latest") == expected_hashes


def test_restored_site_without_a_new_point_writes_nothing(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "small")
    saved_directories = back_up_recovery_site(cluster)
    cluster.run_admin_command("volume", "grow", "group0", cluster.get_volumes()[0]["name"], "4MiB")
    _, expected_hashes = archive_new_bookmark(cluster, archive, "grown")
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    restore_stopped_site(cluster, saved_directories)
    expected_files = list_files(archive_directory)
    cluster.start_nodes(*saved_directories)
    recover_site(cluster, "recovery")
    wait_until(lambda: "this site's journal lacks" in str(get_archive_reasons(cluster)), "the reason", 30)
    assert list_files(archive_directory) == expected_files

    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    cluster.run_admin_command("archive", "import", archive.url, key_file=archive.key_path, yes=True)
    assert hash_volumes(wait_until(cluster.fail_over, "the failover")) == expected_hashes


def test_import_of_a_fork_offers_the_points_of_its_parent(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    saved_directories = back_up_recovery_site(cluster)
    _, lost_hashes = archive_new_bookmark(cluster, archive, "lost")
    restore_recovery_site(cluster, saved_directories)
    recover_site(cluster, "recovery")
    cluster.start_cluster()
    archive.wait_for_first_snapshot_point()
    _, expected_hashes = archive_new_bookmark(cluster, archive, "resumed")
    assert len(list_directory_ids(archive_directory)) == 2

    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    cluster.run_admin_command("archive", "import", archive.url, key_file=archive.key_path, yes=True)
    assert [cluster.hash_point("lost"), cluster.hash_point("latest")] == [lost_hashes, expected_hashes]
