"""The archive of a group whose host has started on an old disk, which only the full comparison detects."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import is_offered, run_command, wait_until
from harness.archive import hash_export
from test_archive_after_site_loss import list_archived_bookmarks, list_offered_bookmarks
from test_archive_obligations import start_archived_cluster
from test_volume_trust import capture_old_content, wait_for_reason


def start_comparison_of_old_disk(start_cluster, archive_directory, **options):
    """Returns the cluster, its archive, and the hashes of the last point before the restart."""
    cluster, archive = start_archived_cluster(
        start_cluster, archive_directory, volume_size="64MiB", rtt="2ms", **options
    )
    (volume,) = cluster.get_volumes()
    old_content = capture_old_content(cluster, volume)
    point = cluster.create_bookmark()["point"]
    expected_hashes = cluster.hash_point(point)
    cluster.kill_nodes("host0")
    Path(volume["path"]).write_bytes(old_content)
    cluster.set_link(bandwidth="4kB/s")  # The hashes of the volume take about a minute.
    cluster.start_nodes("host0")
    return cluster, archive, expected_hashes


def finish_comparison(cluster):
    cluster.set_link(bandwidth="1GB/s")
    wait_for_reason(cluster, "is refused")


def wait_for_definitions(archive_directory, definition_count):
    """Waits until the coordinator has committed `definition_count` more definitions, at one per 4 s."""

    def get_newest_number():
        paths = archive_directory.glob("groups/*/definitions/" + "?" * 16)
        return ~min(int(path.name, 16) for path in paths)

    expected_number = get_newest_number() + definition_count
    wait_until(lambda: get_newest_number() >= expected_number, f"definition_count={definition_count}")


def test_last_confirmed_point_outlasts_the_retention_of_withdrawn_ones(start_cluster, archive_directory):
    cluster, archive, expected_hashes = start_comparison_of_old_disk(start_cluster, archive_directory, retention="4s")
    assert cluster.create_bookmark()["provisional"]
    wait_for_definitions(archive_directory, 4)
    finish_comparison(cluster)
    assert cluster.hash_point("latest") == expected_hashes

    def is_withdrawal_archived():
        return archive.list_group()["ranges"][-1]["last"] == cluster.list_points()["ranges"][-1]["last"]

    wait_until(is_withdrawal_archived, "the withdrawal in the archive")
    for _ in range(2):
        cluster.run_admin_command("archive", "scrub", "group0")  # It ends after a pass of the definition's writer.
    assert hash_export(archive, "latest") == expected_hashes


def test_withdrawn_point_is_not_listed_while_uploads_fail(start_cluster, archive_directory):
    cluster, archive, expected_hashes = start_comparison_of_old_disk(start_cluster, archive_directory)
    point = cluster.create_bookmark("provisional")["point"]
    wait_until(lambda: "provisional" in list_archived_bookmarks(archive), "bookmark=provisional in the archive")
    if subprocess.run(["mount", "--bind", "-o", "ro", archive_directory, archive_directory]).returncode != 0:
        pytest.skip("a read-only bind mount is not permitted")
    try:
        finish_comparison(cluster)
        wait_until(lambda: not is_offered(cluster.list_points(), point), f"the withdrawal of point={point}")
        assert "provisional" not in list_offered_bookmarks(cluster)
        with archive.export_point("latest") as result:
            (warning,) = result["warnings"]
        assert hash_export(archive, re.search(r"--at ([0-9.]+)", warning)[1]) == expected_hashes
    finally:
        run_command("umount", "--lazy", archive_directory)
