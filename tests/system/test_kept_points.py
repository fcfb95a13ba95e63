"""Kept points go only by their schedule and their limits."""

import os
import time
from datetime import datetime, timezone

import pytest

from harness import CommandError, connect_nbd, hash_volumes, is_offered, parse_point, parse_time, wait_until
from harness.https import issue_certificate, send_request

MEBIBYTE = 1 << 20
# Overwrites are phases of one only if their pauses are under half of the idle time before the first.
IDLE_SECONDS = 20


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", journal_size="1MiB", rtt="2ms")


def overwrite_volume(cluster, length=4 * MEBIBYTE):
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        for offset in range(0, length, 64 << 10):
            handle.pwrite(os.urandom(64 << 10), offset)


def write_small_blocks(cluster, offsets):
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        for offset in offsets:
            handle.pwrite(os.urandom(8192), offset)


def wait_for_labels(cluster, duration_seconds):
    """Returns a bookmark that is `duration_seconds` after the call."""
    end_seconds = parse_time(cluster.create_bookmark()["time"]) + duration_seconds
    wait_until(lambda: parse_time(cluster.get_group_status()["latest_time"]) > end_seconds, "a later point")
    return cluster.create_bookmark()


def trim_past(cluster, point):
    def has_passed():
        overwrite_volume(cluster, 512 << 10)
        cluster.create_bookmark()
        return parse_point(cluster.get_group_status(site="recovery")["oldest_point"]) > parse_point(point)

    wait_until(has_passed, "the trimming")


def list_kept_points(cluster):
    return [entry for entry in cluster.list_points()["ranges"] if entry.get("kept")]


def hash_kept_points(cluster, **options):
    """Omits the points that thinning drops between the listing and their opening."""
    hashes = []
    for entry in cluster.run_admin_command("point", "list", "group0", **options)["ranges"]:
        if entry.get("kept"):
            try:
                hashes.append(cluster.hash_point(entry["first"], **options))
            except CommandError as error:
                points = cluster.run_admin_command("point", "list", "group0", **options)
                assert error.code == "point_not_offered" and not is_offered(points, entry["first"]), error
    return hashes


def test_thinning_keeps_bookmarks_without_a_hold(small_cluster):
    cluster = small_cluster
    expected_hashes = {}
    for _ in range(8):
        write_small_blocks(cluster, [0])
        expected_hashes[cluster.create_bookmark()["name"]] = cluster.hash_production()
    trim_past(cluster, cluster.create_bookmark()["point"])
    assert {name: cluster.hash_point(name) for name in expected_hashes} == expected_hashes


def test_storage_that_holds_share_evicts_no_kept_point(small_cluster):
    cluster = small_cluster
    overwrite_volume(cluster)
    for _ in range(3):
        for _ in range(2):
            cluster.create_bookmark(hold="1h")
        overwrite_volume(cluster)
    cluster.run_admin_command("group", "update", "group0", thinned_size="6MiB", yes=True)
    start = cluster.create_bookmark(hold="1h")
    trim_past(cluster, wait_for_labels(cluster, 4)["point"])
    wait_for_labels(cluster, 3)
    assert sum(entry["first_time"] > start["time"] for entry in list_kept_points(cluster)) >= 3


def test_each_second_of_a_backlog_has_a_kept_point(small_cluster):
    cluster = small_cluster
    start = cluster.create_bookmark()
    cluster.set_link(down=True)
    cluster.run_load(duration=6, rate=10, write_size="512")
    cluster.set_link(up=True)
    end = wait_for_labels(cluster, 1)
    trim_past(cluster, end["point"])
    assert sum(start["time"] < entry["first_time"] < end["time"] for entry in list_kept_points(cluster)) >= 5


def test_point_before_a_bulk_overwrite_outlasts_the_others_at_the_default_limit(small_cluster):
    cluster = small_cluster
    # The oldest point then needs a whole volume too.
    cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
    overwrite_volume(cluster)
    trim_past(cluster, cluster.create_bookmark()["point"])
    cluster.run_admin_command("group", "update", "group0", thinned_size="auto")
    overwrite_volume(cluster)
    intact_time = wait_for_labels(cluster, IDLE_SECONDS)["time"]
    intact_hashes = cluster.hash_production()
    wait_until(
        lambda: overwrite_volume(cluster) or cluster.get_group_status()["thinned_history"]["last_reduction_time"],
        "the limit",
    )
    for _ in range(20):
        overwrite_volume(cluster)
        cluster.create_bookmark()

    def fits_limit():
        history = cluster.get_group_status(site="recovery")["thinned_history"]
        return history["bytes"] <= history["limit_bytes"]

    wait_until(fits_limit, "the dropping of points")
    assert cluster.hash_point(intact_time) == intact_hashes


def test_point_before_a_bulk_overwrite_stays_after_a_change_of_the_coordinator(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", journal_size="16MiB", rtt="2ms")
    overwrite_volume(cluster)
    cluster.create_bookmark()
    write_small_blocks(cluster, [0])  # No log segment ends at the point.
    intact_time = wait_for_labels(cluster, 10)["time"]
    intact_hashes = cluster.hash_production()
    wait_for_labels(cluster, 1)  # Any time after the last write names the same image.
    write_small_blocks(cluster, range(0, 4 * MEBIBYTE, 8192))
    last_point = wait_for_labels(cluster, 1)["point"]
    cluster.stop_nodes(cluster.get_group_status()["recovery_coordinator"])
    trim_past(cluster, last_point)
    assert cluster.hash_point(intact_time) == intact_hashes


def test_point_before_a_bulk_overwrite_stays_when_a_busy_backlog_drains(start_cluster):
    cluster = start_cluster(
        hosts=1,
        volumes_per_host=2,
        volume_size="32MiB",
        journal_size="128MiB",
        splitter_buffer="256MiB",
        rtt="2ms",
        bandwidth="30MB/s",
    )
    cluster.run_admin_command("group", "update", "group0", thinned_size="90MiB", yes=True)
    cluster.start_load(cluster.get_volumes()[1:], rate=100, write_size="32KiB", working_set="4MiB")
    wait_for_labels(cluster, 10)
    cluster.set_link(down=True)
    time.sleep(10)
    start_seconds = time.time()
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        for offset in range(0, 32 * MEBIBYTE, 64 << 10):
            if offset == MEBIBYTE:  # Fewer bytes hardly double the write rate of a sample interval.
                maximum_offset_seconds = time.time() - start_seconds
            handle.pwrite(os.urandom(64 << 10), offset)
    cluster.set_link(up=True)
    for _ in range(8):
        overwrite_volume(cluster, 32 * MEBIBYTE)
        cluster.create_bookmark()
    wait_for_labels(cluster, 10)
    offsets = [parse_time(entry["first_time"]) - start_seconds for entry in list_kept_points(cluster)]
    assert cluster.get_group_status()["thinned_history"]["last_reduction_time"]
    assert any(-1.5 < offset <= maximum_offset_seconds for offset in offsets), offsets


@pytest.mark.parametrize("journal_mebibytes", [12, 1])
def test_point_before_a_bulk_overwrite_stays_beside_a_paused_host(start_cluster, journal_mebibytes):
    journal_size = f"{journal_mebibytes}MiB"
    cluster = start_cluster(hosts=2, volumes_per_host=1, volume_size="4MiB", journal_size=journal_size, rtt="2ms")
    cluster.run_admin_command("group", "update", "group0", thinned_size="14MiB", yes=True)
    overwrite_volume(cluster)
    wait_for_labels(cluster, IDLE_SECONDS)
    cluster.suspend_nodes("host1")
    time.sleep(1)
    write_small_blocks(cluster, [0])
    time.sleep(2)
    intact_hash = hash_volumes({"volumes": cluster.get_volumes()[:1]})["host0-vol0"]
    overwrite_volume(cluster)
    time.sleep(4)
    cluster.resume_nodes("host1")
    for _ in range(6 + journal_mebibytes // 4):
        overwrite_volume(cluster)
        wait_for_labels(cluster, 0.5)
    wait_for_labels(cluster, 6)
    assert intact_hash in [hashes["host0-vol0"] for hashes in hash_kept_points(cluster, exclude_host="host1")]


def test_point_before_a_bulk_overwrite_stays_if_its_host_was_silent(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, volume_size="4MiB", journal_size="12MiB", rtt="2ms")
    cluster.run_admin_command("group", "update", "group0", thinned_size="9MiB", yes=True)
    wait_for_labels(cluster, 10)  # The next overwrite is the first, so its point is the last one to be dropped.
    cluster.set_link(down=True)
    time.sleep(1)
    write_small_blocks(cluster, [0])
    time.sleep(3)
    intact_hashes = cluster.hash_production()
    overwrite_volume(cluster)
    cluster.suspend_nodes("host0")
    time.sleep(5)
    with connect_nbd(cluster.get_volumes()[1]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(8192), 0)
    cluster.set_link(up=True)
    time.sleep(5)
    cluster.resume_nodes("host0")
    wait_for_labels(cluster, 1)
    for _ in range(9):
        overwrite_volume(cluster)
        wait_for_labels(cluster, 0.5)
    wait_for_labels(cluster, 6)
    assert intact_hashes in hash_kept_points(cluster)


@pytest.mark.parametrize("journal_size, overwrite_count", [("12MiB", 9), ("1MiB", 6)])
def test_point_before_a_bulk_overwrite_expires_by_the_time_of_the_overwrite(
    small_cluster, journal_size, overwrite_count
):
    cluster = small_cluster
    cluster.run_admin_command(
        "group", "update", "group0", retention="60s", journal_size=journal_size, thinned_size="9MiB", yes=True
    )
    overwrite_volume(cluster)
    wait_for_labels(cluster, 3)
    write_small_blocks(cluster, [0])
    intact_seconds = parse_time(wait_for_labels(cluster, 45)["time"])
    intact_hashes = cluster.hash_production()
    for _ in range(overwrite_count):
        overwrite_volume(cluster)
        wait_for_labels(cluster, 0.5)
    wait_until(lambda: parse_time(cluster.get_group_status()["latest_time"]) > intact_seconds + 30, "a later point")
    assert intact_hashes in hash_kept_points(cluster)


def test_kept_point_that_needs_more_than_thinned_size_is_dropped(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="128MiB", journal_size="2MiB", rtt="2ms")
    cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
    write_small_blocks(cluster, range(0, 128 * MEBIBYTE, 8192))
    trim_past(cluster, cluster.create_bookmark()["point"])
    cluster.run_admin_command("group", "update", "group0", thinned_size="2MiB")
    start = wait_for_labels(cluster, 2)
    write_small_blocks(cluster, range(0, 96 * MEBIBYTE, 16 * 8192))
    trim_past(cluster, cluster.create_bookmark()["point"])
    wait_for_labels(cluster, 5)
    assert all(entry["first_time"] > start["time"] for entry in list_kept_points(cluster))


def test_thinned_gap_is_not_reported_as_mere_thinning(small_cluster):
    cluster = small_cluster
    cluster.run_admin_command("group", "pause", "group0")
    overwrite_volume(cluster, 64 << 10)
    cluster.run_admin_command("group", "resume", "group0")
    trim_past(cluster, cluster.create_bookmark()["point"])
    assert sum(gap["reason"].startswith("interrupted") for gap in cluster.list_points()["gaps"]) >= 1


def test_time_in_thinned_history_says_how_much_earlier_its_point_is(small_cluster):
    cluster = small_cluster
    trim_past(cluster, wait_for_labels(cluster, 3)["point"])
    time = datetime.fromtimestamp(
        parse_time(list_kept_points(cluster)[1]["first_time"]) + 2e-6, timezone.utc
    ).isoformat()
    with cluster.open_image(time) as image:
        assert image["earlier_by_seconds"] > 0 and "thinned" in image["warnings"][0]
    with pytest.raises(CommandError, match="warning: the history at .* is thinned.*--yes"):
        cluster.run_admin_command("rollback", "group0", at=time)


@pytest.mark.parametrize("operation", ["rollback", "failover"])
def test_repeated_request_has_the_warning_of_its_rounded_time(small_cluster, operation):
    cluster = small_cluster
    trim_past(cluster, wait_for_labels(cluster, 3)["point"])
    seconds = parse_time(list_kept_points(cluster)[1]["first_time"]) + 2e-6
    credentials = issue_certificate(cluster, "admin", "script")

    def send_command(name, **arguments):
        return send_request(
            cluster, credentials, "POST", f"/v1/groups/group0/{name}", arguments | {"operation_id": "7"}
        )

    at = datetime.fromtimestamp(seconds, timezone.utc).isoformat()
    first, repeated = (send_command(operation, at=at).parse_json() for _ in range(2))
    assert repeated["earlier_by_seconds"] == first["earlier_by_seconds"] and "thinned" in str(repeated["warnings"])
    if operation == "failover":
        assert send_command("failback").status == 200
        assert "followed by another" in send_command(operation, at=at).text


def test_update_asks_before_a_lower_automatic_limit_deletes_kept_points(small_cluster):
    cluster = small_cluster
    cluster.run_admin_command("group", "update", "group0", thinned_size="1GiB")

    def exceeds_default_limit():
        overwrite_volume(cluster)
        return cluster.get_group_status(site="recovery")["thinned_history"]["bytes"] > 10 * MEBIBYTE

    wait_until(exceeds_default_limit, "the kept points", interval_seconds=0.5)
    with pytest.raises(CommandError, match="thinned_size=9 MiB.*--yes"):
        cluster.run_admin_command("group", "update", "group0", thinned_size="auto")
    assert cluster.run_admin_command("group", "update", "group0", retention="48h")["thinned_size_bytes"] == 1 << 30


def test_update_asks_before_a_lower_retention_deletes_the_points_of_a_stalled_group(start_cluster):
    cluster = start_cluster(volumes_per_host=1)
    cluster.kill_nodes("host1")
    retention_seconds = int(cluster.get_group_status()["window_seconds"]) + 2
    wait_until(lambda: (cluster.get_group_status()["lag_seconds"] or 0) > retention_seconds, "the lag")
    with pytest.raises(CommandError, match="oldest points will be deleted.*--yes"):
        cluster.run_admin_command("group", "update", "group0", retention=f"{retention_seconds}s")
    assert cluster.run_admin_command("group", "update", "group0", retention="1h")["retention_seconds"] == 3600


def test_lowered_retention_applies_to_the_existing_history(small_cluster):
    cluster = small_cluster
    old_point = wait_for_labels(cluster, 2)["point"]
    wait_for_labels(cluster, 9)
    cluster.run_admin_command("group", "update", "group0", retention="7s", yes=True)
    start_time = cluster.create_bookmark()["time"]
    wait_until(
        lambda: parse_point(cluster.list_points()["ranges"][0]["first"]) > parse_point(old_point), "the trimming"
    )
    # An age sample that is taken after the update would delete everything before the update at once.
    assert parse_time(cluster.list_points()["ranges"][0]["first_time"]) < parse_time(start_time) - 1


def test_hold_does_not_start_again_when_the_coordinator_changes(small_cluster):
    cluster = small_cluster
    cluster.create_bookmark("held", hold="60s")

    def get_remaining_seconds():
        return cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"][0]["hold_remaining_seconds"]

    wait_until(lambda: get_remaining_seconds() < 52, "a part of the hold")
    cluster.stop_nodes(cluster.get_group_status()["recovery_coordinator"])
    assert wait_until(get_remaining_seconds, "the next coordinator") < 57
