"""Images, rollbacks, failovers, repairs and imports that read the archive."""

import os
import signal

import pytest

from harness.archive import Archive, hash_export
from harness.block_devices import find_missing_kernel_support
from harness.checker import check_image
from harness.cluster import is_offered, parse_point
from harness.commands import CommandError, run_tidemark
from harness.contract import expect_failure, list_checked_points
from harness.postgres import open_database
from harness.production_storage import write_export
from harness.volumes import connect_nbd, hash_volumes
from harness.waiting import wait_until

from harness.segment_damage import corrupt_stored_block

MISSING_SUPPORT = find_missing_kernel_support()


def start_archived_cluster(start_cluster, url, journal_size="2MiB", **options):
    cluster = start_cluster(archive=url, journal_size=journal_size, **options)
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    return cluster, Archive(cluster, url)


def create_archived_point(cluster, archive):
    point, expected_hashes = cluster.write_and_bookmark()
    cluster.run_load(count=4000)
    archive.wait_until_trimmed(point)
    return point, expected_hashes


def wait_for_fetch(cluster):
    wait_until(lambda: cluster.get_group_status(site="recovery")["fetching_hosts"] == [], "the end of the fetch")


def test_archived_points_are_listed_and_opened_like_local_ones(archive_url, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, archive_url)
    first_point = cluster.create_bookmark()["point"]
    loads = [cluster.run_load(count=100)]
    old_point, old_hashes = cluster.create_bookmark("old")["point"], cluster.hash_production()
    local_writes = cluster.list_writes(first_point, 50)["writes"]
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    loads.append(cluster.run_load([entry for entry in cluster.get_volumes() if entry["host"] == "host0"], count=4000))
    archive.wait_until_trimmed(old_point)
    archive.wait_for_point(cluster.create_bookmark()["point"])

    wait_until(lambda: list_checked_points(cluster)["gaps"] == [], "a listing without gaps")
    assert is_offered(cluster.list_points(), first_point)
    assert all(entry["offered"] for entry in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"])
    listing = cluster.list_writes(first_point, 10000)
    assert listing["writes"][:50] == local_writes and "warnings" not in listing
    assert len(listing["writes"]) == sum(load.get_acknowledged_count() for load in loads)
    previous_write, write = local_writes[-2:]
    with cluster.open_image(previous_write["point"]) as previous, cluster.open_image(write["point"]) as image:
        check_image(image, loads[:1], previous=previous, writes={"writes": [write]})
        cluster.run_load(image["volumes"], count=50)
    with cluster.open_image(write["time"]) as image:
        assert image["time"] == write["time"]
    assert cluster.hash_point("old") == old_hashes
    assert set(cluster.hash_point("old", exclude_host="host1")) == {"host0-vol0", "host0-vol1"}


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_rollback_to_an_archived_point_moves_only_the_differences(start_cluster, archive_directory, mode):
    cluster, archive = start_archived_cluster(start_cluster, f"file://{archive_directory}", mode=mode, rtt="2ms")
    point, expected_hashes = cluster.write_and_bookmark(2000)
    for _ in range(24):
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(1 << 18), 0)
    archive.wait_until_trimmed(point)
    later_hashes = cluster.hash_production()

    result = cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert result["bytes_transferred"] <= 1 << 18 and result["untouched_volumes"] == []
    assert cluster.hash_production() == expected_hashes == cluster.hash_new_point()
    cluster.run_admin_command("rollback", "group0", at=result["undo_bookmark"], yes=True)
    assert cluster.hash_production() == later_hashes


@pytest.mark.parametrize("is_fragmented", [False, True])
def test_rollback_to_an_archived_point_fills_only_the_holes_that_had_data(
    start_cluster, archive_directory, is_fragmented
):
    """A fragmented volume has more extents than one listing of its file returns."""
    block_bytes, volume_bytes = 4096, 64 << 20
    url = f"file://{archive_directory}"
    cluster, archive = start_archived_cluster(start_cluster, url, hosts=1, volumes_per_host=1, volume_size=volume_bytes)
    (volume,) = cluster.get_volumes()
    offsets = range(0, volume_bytes, 32 * block_bytes)
    with connect_nbd(volume["nbd_uri"]) as client:
        for offset in offsets:
            client.pwrite(os.urandom(block_bytes), offset)
        point, expected_hashes = cluster.create_bookmark()["point"], cluster.hash_production()
        client.trim(volume_bytes, 0)
        for offset in range(0, volume_bytes, 3 * block_bytes) if is_fragmented else []:
            client.pwrite(os.urandom(block_bytes), offset)
        for _ in range(24):
            client.pwrite(os.urandom(1 << 18), 0)
    archive.wait_until_trimmed(point)

    result = cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert result["bytes_transferred"] <= len(offsets) * block_bytes + (1 << 18)
    assert cluster.hash_production() == expected_hashes == cluster.hash_new_point()


def test_production_runs_from_an_archived_point_and_fails_back(s3_server, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://archive")
    point, expected_hashes = create_archived_point(cluster, archive)
    assert hash_volumes(cluster.fail_over(at=point)) == expected_hashes
    cluster.run_load(cluster.get_group_status()["volumes"], count=200)
    served_hashes = hash_volumes(cluster.get_group_status())
    served_point = cluster.create_bookmark(hold="1h")["point"]
    cluster.kill_nodes("recovery0")
    cluster.start_nodes("recovery0")
    wait_for_fetch(cluster)
    assert archive.wait_for_point(served_point)["gaps"] == []
    assert hash_export(archive, served_point) == served_hashes == cluster.hash_point(served_point)

    s3_server.send_signal(signal.SIGSTOP)
    cluster.run_admin_command("failback", "group0", yes=True)
    assert cluster.hash_production() == served_hashes
    assert cluster.run_admin_command("verify", "group0")["ok"]
    s3_server.send_signal(signal.SIGCONT)


def test_new_site_imports_the_archive_and_starts_a_separate_history(
    start_cluster, archive_directory, scratch_directory
):
    url = f"file://{archive_directory}"
    old_cluster, old_archive = start_archived_cluster(start_cluster, url)
    first_point, first_hashes = old_cluster.write_and_bookmark()
    old_cluster.create_bookmark("first")
    last_point, last_hashes = old_cluster.write_and_bookmark()
    old_archive.wait_for_point(last_point)
    old_cluster.kill_nodes(*old_cluster.get_node_names())
    old_id = old_archive.list_group()["id"]
    old_paths = set(archive_directory.rglob("*"))

    cluster = start_cluster()

    def import_archive(key_file=old_archive.key_path):
        return cluster.run_admin_command("archive", "import", url, key_file=key_file, yes=True)

    assert "already exists" in expect_failure(1, import_archive)
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    run_tidemark("archive", "create-key", scratch_directory / "other.key")
    assert "not this archive's key" in expect_failure(1, import_archive, scratch_directory / "other.key")
    assert import_archive() == import_archive()
    cluster.wait_for_group_status(failover_ready=True)
    key_text = old_archive.key_path.read_text().strip()
    assert key_text not in str(cluster.run_admin_command("event", "list")) + cluster.read_log("recovery0")
    assert cluster.hash_point("first") == first_hashes and cluster.hash_point("latest") == last_hashes
    assert len(cluster.list_writes(first_point, 10)["writes"]) == 10
    assert set(archive_directory.rglob("*")) == old_paths

    served = cluster.fail_over()
    assert hash_volumes(served) == last_hashes
    cluster.run_load(served["volumes"], count=200)
    served_hashes = hash_volumes(served)
    wait_for_fetch(cluster)
    archive = Archive(cluster, url)
    archive.wait_for_point(cluster.create_bookmark()["point"])
    groups = run_tidemark("archive", "list", url, key_file=archive.key_path)["groups"]
    (new_id,) = {group["id"] for group in groups} - {old_id}
    assert hash_export(archive, "latest", group=new_id) == served_hashes
    assert hash_export(old_archive, "latest", group=old_id) == last_hashes
    cluster.run_admin_command("failback", "group0", yes=True)
    assert cluster.hash_production() == served_hashes
    cluster.run_admin_command("rollback", "group0", at=first_point, yes=True)
    assert cluster.hash_production() == first_hashes == cluster.hash_new_point()


def test_block_that_every_copy_has_lost_is_repaired(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, hosts=1, volumes_per_host=1, volume_size="1MiB")
    block = os.urandom(4096)
    write_export(cluster.get_volumes()[0]["nbd_uri"], block + os.urandom(4096), 0)
    point = cluster.create_bookmark()["point"]
    Archive(cluster, url).wait_for_point(point)
    assert len(corrupt_stored_block(cluster.directory.glob("data/*/copies/*/journal/segment-*"), block)) == 2

    assert cluster.hash_point(point) == cluster.hash_production()
    assert "repaired from the archive" in cluster.read_log("recovery0") + cluster.read_log("recovery1")


@pytest.mark.parametrize("write_bytes", [512, 100])
def test_points_after_a_fetch_restore_although_its_object_is_damaged(start_cluster, archive_directory, write_bytes):
    cluster, archive = start_archived_cluster(start_cluster, f"file://{archive_directory}", hosts=1, volumes_per_host=1)
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    archive.wait_for_first_snapshot_point()
    write_export(nbd_uri, os.urandom(1 << 16), 0)
    point = cluster.create_bookmark()["point"]
    archive.wait_for_point(point)
    path = max(archive_directory.rglob("*-log-*-0"), key=lambda path: path.stat().st_size)
    write_export(nbd_uri, os.urandom(write_bytes), 0)
    for _ in range(24):
        write_export(nbd_uri, os.urandom(1 << 18), 1 << 20)
    archive.wait_until_trimmed(point)
    served = cluster.fail_over(at=point)
    wait_for_fetch(cluster)
    archive.wait_for_point(cluster.create_bookmark()["point"])

    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1  # In the frame of the first write, so that the log's index stays intact.
    path.write_bytes(content)
    with pytest.raises(CommandError, match=path.name):
        cluster.run_admin_command("archive", "scrub", "group0")
    write_export(served["volumes"][0]["nbd_uri"], os.urandom(4096), 1 << 20)
    later_point = cluster.create_bookmark()["point"]
    gaps = archive.wait_for_point(later_point)["gaps"]
    assert all(parse_point(gap["before"]) <= parse_point(later_point) for gap in gaps)
    served_hashes = hash_volumes(served)
    assert hash_export(archive, later_point) == served_hashes


def test_gap_after_a_held_bookmark_in_the_expired_log_is_listed_as_thinned(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, f"file://{archive_directory}")
    archive.wait_for_point(cluster.create_bookmark()["point"])
    load = cluster.start_load(rate=100)
    load.wait_for_writes(10)
    point = cluster.create_bookmark(hold="1h")["point"]
    cluster.run_admin_command("group", "update", "group0", retention="4s", archive_retention="1d", yes=True)

    def find_following_gap():
        return next((gap for gap in cluster.list_points()["gaps"] if gap["after"] == point), {"reason": ""})

    wait_until(lambda: find_following_gap()["reason"].startswith("thinned"), "a thinned gap after the bookmark")
    load.stop_load()


def test_open_image_outlasts_the_expiry_of_its_point(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, f"file://{archive_directory}")
    point, expected_hashes = create_archived_point(cluster, archive)
    with cluster.open_image(point) as image:
        archive.wait_for_point(cluster.write_and_bookmark()[0])
        paths = set(archive_directory.rglob("*-log-*"))
        cluster.run_admin_command("group", "update", "group0", retention="4s", archive_retention="4s", yes=True)
        # A merge can join all the logs so far into the one span that the image needs.
        load = cluster.start_load(rate=10)

        def is_any_log_deleted():
            paths.update(archive_directory.rglob("*-log-*"))
            return not all(path.exists() for path in paths)

        wait_until(is_any_log_deleted, "the deletion of expired objects", 180)
        load.kill_load()
        assert not is_offered(cluster.list_points(), point)
        assert hash_volumes(image) == expected_hashes


def test_held_bookmark_of_a_fetch_outlasts_the_expiry_of_its_target(start_cluster, archive_directory):
    cluster, archive = start_archived_cluster(start_cluster, f"file://{archive_directory}")
    point, expected_hashes = create_archived_point(cluster, archive)
    # The fetch waits for the next upload, so this bookmark precedes its end.
    cluster.fail_over(at=point)
    held_point = cluster.create_bookmark(hold="1h")["point"]
    wait_for_fetch(cluster)
    cluster.run_admin_command("failback", "group0", yes=True)
    cluster.kill_nodes("recovery0", "recovery1")  # This ends the coordinator's reservation of the target.
    cluster.start_nodes("recovery0", "recovery1")
    cluster.run_admin_command("group", "update", "group0", retention="4s", archive_retention="4s", yes=True)
    for _ in range(2):
        cluster.run_load(count=2000)
        later_point = cluster.create_bookmark()["point"]
        archive.wait_for_point(later_point)
        wait_until(lambda: not is_offered(archive.list_group(), later_point), "the expiry")
    cluster.kill_nodes("recovery0", "recovery1")  # Their caches would hide a loss.
    cluster.start_nodes("recovery0", "recovery1")
    assert cluster.hash_point(held_point) == expected_hashes


def test_imported_group_keeps_keys_apart_and_locks_its_imported_points(s3_server, start_cluster, scratch_directory):
    old_cluster, old_archive = start_archived_cluster(start_cluster, "s3://locked")
    point, expected_hashes = old_cluster.write_and_bookmark()
    old_archive.wait_for_point(point)
    old_id = old_archive.list_group()["id"]
    cluster = start_cluster()
    own_key_path = scratch_directory / "own.key"
    own_key_path.write_text(Archive(cluster, "").key_path.read_text())
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    import_command = ["archive", "import", "s3://locked", "--key-file", old_archive.key_path, "--yes"]
    cluster.run_admin_command(*import_command)
    old_archive.wait_for_point(old_cluster.write_and_bookmark()[0])
    old_cluster.kill_nodes(*old_cluster.get_node_names())
    assert "already exists" in expect_failure(1, cluster.run_admin_command, *import_command)
    cluster.fail_over()
    Archive(cluster, "s3://locked").wait_for_point(cluster.create_bookmark()["point"])
    assert "several groups" in expect_failure(1, cluster.run_admin_command, *import_command)

    # The archive is created before the volumes are looked up.
    expect_failure(1, cluster.run_admin_command, "group", "create", "other", "host0:missing", archive="s3://archive")
    assert run_tidemark("archive", "list", "s3://archive", key_file=own_key_path)["groups"] == []

    cluster.run_admin_command("group", "lock", "group0", "--for", "1h", yes=True)
    wait_until(lambda: cluster.get_group_status()["archive"]["locked_until"], "the lock")
    for key, version in s3_server.list_versions("locked"):
        s3_server.send_request("DELETE", f"locked/{key}?versionId={version}")
    assert hash_export(old_archive, point, group=old_id) == expected_hashes


@pytest.mark.skipif(MISSING_SUPPORT is not None, reason=str(MISSING_SUPPORT))
@pytest.mark.timeout(1800)
def test_table_is_recovered_from_a_single_write_100_journals_back(start_cluster, archive_directory, scratch_directory):
    options = {"volumes_per_host": 1, "volume_size": "512MiB", "splitter_buffer": "256MiB"}
    cluster, archive = start_archived_cluster(start_cluster, f"file://{archive_directory}", "1MiB", **options)
    with open_database(scratch_directory, cluster.get_volumes(), is_new=True) as database:
        database.run_query("CREATE TABLE shipments AS SELECT generate_series(1, 1000) AS id; CHECKPOINT")
        good_point = cluster.create_bookmark()["point"]
        database.run_query("DROP TABLE shipments")
        bad_point = cluster.create_bookmark()["point"]
    for _ in range(100):
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(1 << 20), 0)
    assert archive.wait_for_point(cluster.create_bookmark()["point"])["gaps"] == []

    def count_rows(point):
        with cluster.open_image(point) as image, open_database(scratch_directory, image["volumes"]) as database:
            has_table = database.run_query("SELECT to_regclass('shipments') IS NOT NULL") == "t"
            return int(database.run_query("SELECT count(*) FROM shipments")) if has_table else None

    points = [good_point] + [write["point"] for write in cluster.list_writes(good_point, 1000)["writes"]]
    points = [point for point in points if parse_point(point) <= parse_point(bad_point)]
    assert count_rows(points.pop()) is None
    assert next(count for count in map(count_rows, reversed(points)) if count is not None) == 1000
