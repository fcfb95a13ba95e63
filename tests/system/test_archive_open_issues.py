"""The archive's open bugs. See docs/known-issues.md."""

import json
import os

import pytest

from harness import hash_volumes, wait_until
from harness.archive import Archive, hash_export
from harness.production_storage import write_export
from harness.small_disks import fill_disks
from harness.waiting import holds_within
from test_archive_after_site_loss import archive_new_bookmark, start_archived_cluster
from test_archive_passive_direction import restore_site_of_passive_direction
from test_archive_s3 import build_header_of_version_2
from test_archive_s3 import start_archived_cluster as start_cluster_with_url

MIB = 1 << 20
TIMEOUT_SECONDS = 30


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def fail_unless_within_timeout(condition):
    if not holds_within(condition, TIMEOUT_SECONDS):
        pytest.fail(f"the condition is false after timeout_seconds={TIMEOUT_SECONDS}")


def archive_overwrites(cluster, archive):
    """Archives 32 MiB of log after the first snapshot point."""
    archive.wait_for_first_snapshot_point()
    for _ in range(16):
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(2 * MIB))
    archive.wait_for_point(cluster.create_bookmark()["point"])


def expect_expiry(cluster):
    cluster.run_admin_command("group", "update", "group0", retention="2s", archive_retention="2s", yes=True)
    fail_unless_within_timeout(lambda: cluster.get_group_status(site="recovery")["archive"]["bytes"] < 16 * MIB)


@mark_open_bug("an expiry must commit before it deletes")
def test_bucket_over_its_quota_expires_history(s3_server, start_cluster):
    cluster, archive = start_cluster_with_url(start_cluster, "s3://archive")
    archive_overwrites(cluster, archive)
    quota = json.dumps({"quota": 1, "size": 1, "quotatype": "hard"}).encode()
    assert s3_server.send_request("PUT", "minio/admin/v3/set-bucket-quota?bucket=archive", body=quota)[0] == 200
    expect_expiry(cluster)


@mark_open_bug("the space for the next snapshot is not allocated")
def test_directory_that_another_program_has_filled_expires_history(mount_small_disk, archive_directory, start_cluster):
    mount_small_disk(archive_directory)
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive_overwrites(cluster, archive)
    fill_disks([archive_directory], 0)
    expect_expiry(cluster)


@mark_open_bug("the host may still deliver points below a later floor")
def test_log_expires_beside_a_silent_host(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, hosts=2, volumes_per_host=1, appliances=1, volume_size="2MiB", retention="2s")
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    volumes = cluster.get_volumes(host="host0")
    cluster.kill_nodes("host1")
    write_export(volumes[0]["nbd_uri"], os.urandom(2 * MIB))
    expected_hashes = hash_volumes({"volumes": volumes})
    wait_until(lambda: hash_export(archive, "latest", exclude_host="host1") == expected_hashes, "the upload")
    log_paths = list(archive_directory.rglob("*-log-*-0"))
    fail_unless_within_timeout(lambda: not any(path.exists() for path in log_paths))


@mark_open_bug("the site cannot tell whether the original still writes that directory")
def test_restored_passive_direction_resumes_its_archive(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, standby=True)
    restore_site_of_passive_direction(cluster, archive)
    fail_unless_within_timeout(lambda: "archive" not in str(cluster.get_group_status()["reasons"]))


@mark_open_bug("a writer must not skip a commit that a newer release or key may have written")
def test_forged_definition_stops_no_archiving(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive.wait_for_first_snapshot_point()
    cluster.stop_nodes("recovery0")
    (next(archive_directory.glob("groups/*/definitions")) / f"{1:016x}").write_bytes(build_header_of_version_2())
    cluster.start_nodes("recovery0")
    point = wait_until(cluster.create_bookmark, "a point")["point"]
    fail_unless_within_timeout(lambda: hash_export(archive, point))


@mark_open_bug("damage is repaired only by a later snapshot")
def test_damaged_log_is_uploaded_again_from_the_journal(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory)
    archive.wait_for_first_snapshot_point()
    point, _ = archive_new_bookmark(cluster, archive, "damaged")
    archive_new_bookmark(cluster, archive, "later")
    cluster.stop_nodes("recovery0")
    for path in archive_directory.rglob("*-log-*"):
        path.unlink()
    cluster.start_nodes("recovery0")
    wait_until(lambda: cluster.get_group_status(site="recovery")["archive"]["gaps"], "the gap")
    fail_unless_within_timeout(lambda: hash_export(archive, point))
