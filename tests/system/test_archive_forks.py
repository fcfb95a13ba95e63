"""A restored or copied deployment shares an archive with a history that its journal does not continue."""

import contextlib
import dataclasses
import json
import os
import re
import shutil
import subprocess
import time

import pytest

from harness import connect_nbd, hash_volumes, wait_until
from harness.archive import hash_export
from harness.cluster import Cluster
from harness.commands import format_options, get_binary_path, run_command
from harness.production_storage import write_export
from harness.site_restores import list_event_kinds, restore_stopped_site, write_last_blocks
from test_archive_after_site_loss import (
    archive_new_bookmark,
    back_up_recovery_site,
    list_archived_bookmarks,
    list_offered_bookmarks,
    list_recovery_nodes,
    restore_recovery_site,
    start_archived_cluster,
)
from test_archived_point_reuse import BLOCK_BYTES, export_new_bookmark, make_archive_unreadable, recover_site

BACKED_UP_DIRECTORY_NAMES = ["data", "volumes"]
NAMESPACE_NAMES = {"mount": "mnt", "net": "net"}  # By option of nsenter.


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


@dataclasses.dataclass
class Drill:
    cluster: Cluster
    namespace_pid: int
    nbd_uri: str

    def run_admin_command(self, *arguments, **options):
        namespaces = [f"--{option}=/proc/{self.namespace_pid}/ns/{name}" for option, name in NAMESPACE_NAMES.items()]
        command = [get_binary_path("tidemark"), *arguments, "--json", "--config", self.cluster.config_path]
        return json.loads(run_command("nsenter", *namespaces, *command, *format_options(options)))


@contextlib.contextmanager
def run_drill(cluster, backup_directory, stopped_name=None):
    """Runs the backup at the cluster's path and addresses, in its own namespaces. Yields a Drill."""
    namespace_options = ["--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run(["unshare", *namespace_options, "true"]).returncode != 0:
        pytest.skip("namespaces are not permitted")
    start_command = '"$2" cluster up --dir "$1"'
    if stopped_name:
        names = " ".join(set(cluster.get_node_names()) - {stopped_name})
        start_command = f'for name in {names}; do "$2" cluster start-node $name --dir "$1" & done; wait'
    script = f'ip link set lo up; mount --bind "$0" "$1"; {start_command}; touch "$1/ready"; exec sleep 600'
    arguments = [backup_directory, cluster.directory, get_binary_path("tidemark")]
    with subprocess.Popen(["unshare", *namespace_options, "sh", "-ec", script, *arguments]) as process:
        try:
            wait_until((backup_directory / "ready").exists, "the start of the drill")
            nbd_uri = cluster.get_volumes()[0]["nbd_uri"].replace(str(cluster.directory), str(backup_directory))
            yield Drill(cluster, process.pid, nbd_uri)
        finally:
            process.kill()


def archive_drill_write(archive, archive_directory, drill, production_ids):
    """Returns the id of the drill's directory, once that has a new write."""
    write_export(drill.nbd_uri, os.urandom(BLOCK_BYTES), BLOCK_BYTES)
    expected_hashes = hash_volumes({"volumes": [{"name": "host0-vol0", "nbd_uri": drill.nbd_uri}]})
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
    with run_drill(cluster, backup_directory) as drill:
        drill_id = archive_drill_write(archive, archive_directory, drill, production_ids)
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
    with run_drill(cluster, backup_directory) as drill:
        archive_drill_write(archive, archive_directory, drill, {production_id})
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
    status = cluster.get_group_status(site="recovery")
    assert status["health"] != "ok"
    assert (status["archive"]["failing"], status["archive"]["latest_point"]) == (True, None)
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


def test_site_that_is_restored_during_a_failover_stops_serving(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    cluster.create_bookmark()
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    old_hashes = write_last_blocks(cluster.fail_over())
    names = list_recovery_nodes(cluster)
    cluster.kill_nodes(*names)
    saved_directories = {name: cluster.save_data_directory(name) for name in names}
    cluster.start_nodes(*names)
    served = wait_until(cluster.fail_over, "the exports after the restart")
    expected_hashes = write_last_blocks(served)
    wait_until(lambda: cluster.create_bookmark("newest"), "bookmark=newest")
    wait_until(lambda: "newest" in list_archived_bookmarks(archive), "bookmark=newest in the archive")
    assert "failed_over_writes_lost" not in list_event_kinds(cluster)

    restore_recovery_site(cluster, saved_directories)
    recover_site(cluster, "recovery")
    wait_until(lambda: "failed_over_writes_lost" in list_event_kinds(cluster), "the end of the exports", 60)
    assert "no site serves the volumes" in str(cluster.get_group_status(site="recovery")["reasons"])
    wait_until(lambda: "newest" in list_offered_bookmarks(cluster), "bookmark=newest at the site")
    assert hash_volumes(cluster.fail_over(at="newest")) == expected_hashes != old_hashes
    assert export_new_bookmark(cluster, archive, "resumed") == expected_hashes
    assert list_event_kinds(cluster).count("failed_over_writes_lost") == 1


def test_drill_that_switches_over_changes_no_export(start_cluster, archive_directory, scratch_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, standby=True)
    archive_new_bookmark(cluster, archive, "initial")
    backup_directory = back_up_deployment(cluster, scratch_directory)
    cluster.start_cluster()
    _, expected_hashes = archive_new_bookmark(cluster, archive, "before-drill")
    production_ids = list_directory_ids(archive_directory)
    with run_drill(cluster, backup_directory) as drill:
        drill_id = archive_drill_write(archive, archive_directory, drill, production_ids)
        wait_until(lambda: drill.run_admin_command("switchover", "group0", yes=True), "the drill's switchover")
        point = wait_until(lambda: drill.run_admin_command("bookmark", "create", "group0", "drill"), "a point")["point"]
        assert wait_until(lambda: hash_export(archive, point, group=drill_id), "the upload") != expected_hashes
        assert hash_export(archive, "latest") == expected_hashes


def test_more_epochs_than_a_summary_keeps_cause_no_fork(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_new_bookmark(cluster, archive, "first")
    away_directory = archive_directory.rename(archive_directory.with_name("away"))
    for _ in range(135):
        cluster.stop_nodes("host0")
        cluster.start_nodes("host0")
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(BLOCK_BYTES))
        cluster.create_bookmark()
    cluster.stop_nodes("recovery0")
    cluster.start_nodes("recovery0")
    away_directory.rename(archive_directory)
    point, expected_hashes = archive_new_bookmark(cluster, archive, "last")
    archive.wait_for_point(point)
    assert hash_export(archive, "last") == expected_hashes
    assert len(list((archive_directory / "groups").iterdir())) == 1
