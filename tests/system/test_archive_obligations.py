"""Every offered point since the archive's start, and every held bookmark, restores from it or is in its gaps."""

import os
import shutil
import time

import pytest

from harness import CommandError, hash_volumes, parse_point, wait_until
from harness.archive import Archive, hash_export
from harness.production_storage import write_export
from harness.site_restores import save_directories
from test_archive_after_site_loss import (
    CLUSTER_OPTIONS,
    archive_new_bookmark,
    list_archived_bookmarks,
    restore_recovery_site,
)
from test_archived_image_location import import_at_new_site


def start_archived_cluster(start_cluster, archive_directory, **options):
    url = f"file://{archive_directory}"
    cluster = start_cluster(**CLUSTER_OPTIONS | {"archive": url} | options)
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    return cluster, archive


def is_in_gap(status, point):
    return any(parse_point(gap["after"]) < parse_point(point) < parse_point(gap["before"]) for gap in status["gaps"])


def try_export(archive, at, **options):
    """Returns None if `archive export` fails."""
    try:
        return hash_export(archive, at, **options)
    except CommandError:
        return None


def trim_past_point(cluster, point):
    """Writes to the first volume until the journal, which must have a journal_size of 2 MiB, has trimmed `point`."""
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]

    def is_trimmed():
        write_export(nbd_uri, os.urandom(1 << 19), 0)
        listing = cluster.list_points()
        first_point = listing["journal_first"] if "journal_first" in listing else listing["ranges"][-1]["first"]
        return parse_point(first_point or "0.0") > parse_point(point)

    wait_until(is_trimmed, f"the trim of point={point}")


def write_beside_silent_host(cluster):
    """Kills host1, and returns a point of host0 alone with its hashes."""
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    cluster.kill_nodes("host1")

    write_export(nbd_uri, os.urandom(4096), 0)
    expected_hashes = hash_volumes({"volumes": [{"name": "host0-vol0", "nbd_uri": nbd_uri}]})

    def find_point():
        with cluster.open_image("latest", exclude_host="host1") as image:
            return hash_volumes(image) == expected_hashes and image["point"]

    return wait_until(find_point, "a point of host0"), expected_hashes


def test_writes_beside_a_silent_host_restore_after_both_sites_are_lost(start_cluster, archive_directory):
    original, archive = start_archived_cluster(start_cluster, archive_directory, hosts=2)
    point, expected_hashes = write_beside_silent_host(original)
    assert wait_until(lambda: try_export(archive, point, exclude_host="host1"), "the export") == expected_hashes

    def export_warnings():
        with archive.export_point("latest") as result:
            return result.get("warnings")

    assert "--exclude-host host1" in str(wait_until(export_warnings, "the warning of the export"))
    with pytest.raises(CommandError, match="host=host7"):
        hash_export(archive, "latest", exclude_host="host7")
    original.kill_nodes(*(name for name in original.get_node_names() if name != "host1"))
    cluster, imported = import_at_new_site(start_cluster, archive, hosts=2)
    assert "--exclude-host host1" in str(imported["warnings"])
    assert hash_volumes(cluster.fail_over(exclude_host="host1")) == expected_hashes


def test_lag_counts_the_writes_beside_a_silent_host(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, hosts=2)
    point, _ = write_beside_silent_host(cluster)
    wait_until(lambda: try_export(archive, point, exclude_host="host1"), "the export")
    moved_directory = archive_directory.rename(archive_directory.with_name("unmounted"))
    try:
        wait_until(lambda: cluster.get_group_status(site="recovery")["archive"]["lag_seconds"] > 10, "the lag")
    finally:
        moved_directory.rename(archive_directory)


def test_points_after_the_removal_of_a_silent_hosts_volume_restore(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, hosts=2)
    point, expected_hashes = write_beside_silent_host(cluster)
    wait_until(lambda: try_export(archive, point, exclude_host="host1"), "the export")
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    archive.wait_for_point(cluster.create_bookmark()["point"])
    assert hash_export(archive, "latest") == expected_hashes
    try:
        offered_hashes = cluster.hash_point(point)
    except CommandError:
        offered_hashes = None
    assert try_export(archive, point) == offered_hashes


def test_archive_advances_after_a_failover_that_excludes_a_host(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, hosts=2)
    cluster.kill_nodes("host1")
    served = cluster.fail_over(exclude_host="host1")
    write_export(served["volumes"][0]["nbd_uri"], os.urandom(4096), 0)
    point = cluster.create_bookmark()["point"]
    assert archive.wait_for_point(point)["gaps"] == []
    assert hash_export(archive, point) == hash_volumes(served)


def test_held_bookmark_stays_in_the_archive_until_its_deletion(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, retention="10s")
    _, expected_hashes = archive_new_bookmark(cluster, archive, "held", hold="30d")
    archive_new_bookmark(cluster, archive, "plain")
    wait_until(lambda: "plain" not in list_archived_bookmarks(archive), "the expiry of bookmark=plain")
    archive_new_bookmark(cluster, archive, "later")
    assert hash_export(archive, "held") == expected_hashes
    assert cluster.get_group_status(site="recovery")["archive"]["gaps"] == []
    cluster.run_admin_command("bookmark", "delete", "group0", "held", yes=True)
    wait_until(lambda: "held" not in list_archived_bookmarks(archive), "the expiry of bookmark=held")


def start_trimmed_cluster(start_cluster):
    """Returns a cluster without an archive, whose journal has trimmed the point of the held bookmark `held`."""
    cluster = start_cluster(**CLUSTER_OPTIONS | {"journal_size": "2MiB"})
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    held_point = cluster.create_bookmark("held", hold="30d")["point"]
    trim_past_point(cluster, cluster.create_bookmark()["point"])
    cluster.run_admin_command("group", "update", "group0", journal_size="1GiB")
    return cluster, held_point


def attach_archive(cluster, archive_directory):
    archive = Archive(cluster, f"file://{archive_directory}")
    cluster.run_admin_command("group", "update", "group0", archive=archive.url, yes=True)
    return archive


def test_bookmark_that_is_held_from_before_the_archive_is_in_its_gaps(start_cluster, archive_directory):
    cluster, held_point = start_trimmed_cluster(start_cluster)
    archive = attach_archive(cluster, archive_directory)
    point = cluster.create_bookmark()["point"]
    status = archive.wait_for_point(point)
    assert is_in_gap(status, held_point) and not is_in_gap(status, point)
    cluster.run_admin_command("bookmark", "delete", "group0", "held", yes=True)
    wait_until(lambda: not is_in_gap(archive.wait_for_point(point), held_point), "the end of the gap")


def test_new_archive_has_the_history_before_a_rollback(start_cluster, archive_directory):
    cluster, _ = start_trimmed_cluster(start_cluster)
    write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(4096), 0)
    point = cluster.create_bookmark()["point"]
    expected_hashes = cluster.hash_production()
    cluster.run_admin_command("rollback", "group0", at="held", yes=True)
    archive = attach_archive(cluster, archive_directory)
    assert wait_until(lambda: try_export(archive, point), "the export") == expected_hashes


def test_points_before_a_growth_and_a_removal_outlast_a_detachment(start_cluster, archive_directory):
    options = {"hosts": 2, "journal_size": "2MiB"}
    original, archive = start_archived_cluster(start_cluster, archive_directory, **options)
    original.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    original.create_bookmark("both")
    both_hashes = original.hash_production()
    original.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    write_export(original.get_volumes()[0]["nbd_uri"], os.urandom(4096), 0)
    small_point = original.create_bookmark("small")["point"]
    small_hashes = original.hash_point("small")
    original.run_admin_command("volume", "grow", "group0", "host0-vol0", "4MiB")
    grown_point = original.create_bookmark()["point"]
    archive.wait_for_point(grown_point)

    original.run_admin_command("group", "update", "group0", archive="none", yes=True)
    trim_past_point(original, grown_point)

    def count_streams():
        return original.get_group_status(site="recovery")["copies"][0]["stream_count"]

    wait_until(lambda: count_streams() == 1, "the end of host1's stream", 20)
    attach_archive(original, archive_directory).wait_for_first_snapshot_point()
    assert original.hash_point(small_point) == small_hashes
    original.kill_nodes(*original.get_node_names())

    cluster, _ = import_at_new_site(start_cluster, archive, hosts=2)
    assert cluster.hash_point("small") == small_hashes
    assert cluster.hash_point("both") == both_hashes
    assert [volume["name"] for volume in cluster.fail_over()["volumes"]] == ["host0-vol0"]


@pytest.mark.parametrize("switchover_count", [1, 2])
def test_new_archive_has_the_history_of_both_directions(start_cluster, archive_directory, switchover_count):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"standby": True})
    expected_hashes = {}
    for index in range(switchover_count):
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(4096))
        expected_hashes[cluster.create_bookmark(f"period{index}")["name"]] = cluster.hash_production()
        cluster.wait_for_switchover_readiness()
        cluster.switch_over()
    archive = attach_archive(cluster, archive_directory)
    for name, hashes in expected_hashes.items():
        assert wait_until(lambda: try_export(archive, name), f"the export of bookmark={name}", 60) == hashes


def test_growth_after_a_switchover_keeps_the_earlier_archived_points(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, standby=True, journal_size="2MiB")
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    point, expected_hashes = archive_new_bookmark(cluster, archive, "small")
    trim_past_point(cluster, point)
    archive.wait_for_point(cluster.create_bookmark()["point"])
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()
    archive_new_bookmark(cluster, archive, "switched")
    time.sleep(7)  # The passive direction extends its layouts to the standby host's writes, which no status shows.
    cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "3MiB")
    archive_new_bookmark(cluster, archive, "grown")
    cluster.wait_for_switchover_readiness()
    assert wait_until(lambda: cluster.hash_point("small"), "the image of bookmark=small", 60) == expected_hashes


def test_bookmark_without_a_host_exports_only_the_other_hosts(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, hosts=2)
    first_point = cluster.create_bookmark()["point"]
    point, expected_hashes = write_beside_silent_host(cluster)
    cluster.fail_over(at=first_point)
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    (name,) = [entry["name"] for entry in bookmarks if entry.get("excluded_hosts") == ["host1"]]
    assert wait_until(lambda: try_export(archive, name, exclude_host="host1"), "the export") == expected_hashes
    assert try_export(archive, name) in [None, expected_hashes]


def test_time_exports_no_older_point_if_a_stream_is_missing(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, hosts=2)
    for volume in cluster.get_volumes():
        write_export(volume["nbd_uri"], os.urandom(4096), 0)
    bookmark = cluster.create_bookmark()
    archive.wait_for_point(cluster.create_bookmark()["point"])
    expected_hashes = cluster.hash_production()
    cluster.stop_cluster()
    assert hash_export(archive, bookmark["time"]) == expected_hashes
    shutil.rmtree(min(archive_directory.glob("groups/*/streams/*")))
    assert try_export(archive, bookmark["time"]) is None


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_store_outage_before_the_first_base_leaves_no_gap(start_cluster, archive_directory, is_rolled_back):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"journal_size": "2MiB", "volume_size": "96MiB"})
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    for index in range(96):
        write_export(nbd_uri, os.urandom(1 << 20), index << 20)
    trim_past_point(cluster, cluster.create_bookmark()["point"])
    archive = attach_archive(cluster, archive_directory)
    wait_until(lambda: list(archive_directory.glob("groups/*/streams/*/objects/*-log-*")), "the first log", 60, 0.005)
    moved_directory = archive_directory.rename(archive_directory.with_name("unmounted"))
    cluster.create_bookmark("first")
    expected_hashes = cluster.hash_production()
    for index in range(6):
        write_export(nbd_uri, os.urandom(2 << 20), 0)
        point = cluster.create_bookmark()["point"]
        if is_rolled_back and index == 3:
            cluster.run_admin_command("rollback", "group0", at="latest", yes=True)
    time.sleep(5)
    moved_directory.rename(archive_directory)
    archive.wait_for_point(point)
    assert wait_until(lambda: try_export(archive, "first"), "the export", 30) == expected_hashes
    assert archive.wait_for_point(point)["gaps"] == []


def test_growth_since_a_backup_keeps_the_earlier_archived_points(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, archive_directory, journal_size="2MiB")
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    point, expected_hashes = archive_new_bookmark(cluster, archive, "small")
    trim_past_point(cluster, point)
    names = [name for role in ("etcd", "appliance") for name in cluster.get_node_names(role=role)]
    saved_directories = save_directories(cluster, names)
    archive_new_bookmark(cluster, archive, "lost")
    cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "3MiB")
    archive.wait_for_point(cluster.create_bookmark()["point"])
    cluster.stop_nodes("host0")
    restore_recovery_site(cluster, saved_directories)
    for site in ("recovery", "source"):
        wait_until(lambda: cluster.run_admin_command("site", "recover", site=site, yes=True), "site recover")
    cluster.start_nodes("host0")
    wait_until(cluster.create_bookmark, "a point")
    assert cluster.hash_point("small") == expected_hashes
