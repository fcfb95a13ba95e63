"""Trimming by size and by age, and the pins that outlive it."""

import itertools
import time

import pytest

from harness import CommandError, check_image, hash_volumes, is_offered, parse_point, wait_until
from harness.small_disks import move_to_small_disks

JOURNAL_BYTES = 64 << 20
EXIT_STATUS_POINT_NOT_OFFERED = 3
# Incompressible 64 KiB writes, so that the journal grows by what is written.
BULK_WRITES = {"write_size": "64KiB", "compressible_percent": 0, "log_fraction": 0}
WRITES_PER_JOURNAL = JOURNAL_BYTES // (64 << 10)


def sample_journal_during_turnovers(cluster, turnover_count):
    """Returns samples of journal_bytes, taken until the journal has received `turnover_count` times its size."""
    sizes = []

    def sample_received_bytes():
        status = cluster.get_group_status(site="recovery")
        sizes.append(status["journal_bytes"])
        return status["replicated_bytes_total"]

    expected_bytes = sample_received_bytes() + turnover_count * JOURNAL_BYTES
    wait_until(lambda: sample_received_bytes() >= expected_bytes, "the journal to turn over", 240, interval_seconds=0)
    return sizes


def wait_for_log_size(cluster, maximum_bytes):
    """The group's journal_bytes excludes the trim backlog, and that of each copy includes it."""

    def is_trimmed():
        status = cluster.get_group_status(site="recovery")
        return all(entry["journal_bytes"] <= maximum_bytes for entry in [status, *status["copies"]])

    wait_until(is_trimmed, f"logs of at most maximum_bytes={maximum_bytes}")


def test_journal_stays_near_its_size_and_reports_the_shortfall(start_cluster):
    cluster = start_cluster(journal_size=JOURNAL_BYTES)
    trimmed_point = cluster.create_bookmark("early")["point"]
    load = cluster.start_load(count=8 * WRITES_PER_JOURNAL, rate=WRITES_PER_JOURNAL // 2, **BULK_WRITES)
    load.wait_for_writes(2 * WRITES_PER_JOURNAL)
    sizes = []
    while load.is_running():
        sizes.append(cluster.get_group_status(site="recovery")["journal_bytes"])
    assert max(sizes) <= 1.25 * JOURNAL_BYTES
    # A trim leaves at least half the size, less one step and one segment.
    assert min(sizes) >= 0.4 * JOURNAL_BYTES
    cluster.check_replication(hold="1h")

    status = cluster.wait_for_group_status(site="recovery", retention_shortfall=True)
    assert 0.5 * JOURNAL_BYTES <= status["journal_bytes"] <= 1.25 * JOURNAL_BYTES
    assert status["window_seconds"] < 120
    assert status["required_journal_size_bytes"] > 100 * JOURNAL_BYTES
    assert any("journal_size" in reason for reason in status["reasons"])
    kept_points = [parse_point(entry["first"]) for entry in cluster.list_points()["ranges"] if entry.get("kept")]
    term, index = next(last for first, last in itertools.pairwise(kept_points) if last[1] > first[1] + 1)
    with pytest.raises(CommandError) as refusal:
        cluster.check_point(f"{term}.{index - 1}")
    assert refusal.value.exit_status == EXIT_STATUS_POINT_NOT_OFFERED
    # The last point before the load is kept, and may be that bookmark's.
    cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
    wait_until(lambda: not any(entry.get("kept") for entry in cluster.list_points()["ranges"]), "the end of thinning")
    for when in [trimmed_point, "early"]:
        with pytest.raises(CommandError) as refusal:
            cluster.check_point(when)
        assert refusal.value.exit_status == EXIT_STATUS_POINT_NOT_OFFERED
    assert cluster.list_points()["ranges"][0]["first"] in refusal.value.message
    assert cluster.get_group_status(site="recovery")["retention_shortfall"]
    cluster.run_admin_command("group", "update", "group0", journal_size="1GiB")
    cluster.wait_for_group_status(site="recovery", retention_shortfall=False)


@pytest.mark.parametrize("host_count", [1, 4])
def test_journal_stays_within_its_bound_at_full_load(start_cluster, host_count):
    cluster = start_cluster(journal_size=JOURNAL_BYTES, hosts=host_count)
    load = cluster.start_load(queue_depth=16, **BULK_WRITES)
    sizes = sample_journal_during_turnovers(cluster, 12)
    load.stop_load()
    assert JOURNAL_BYTES / 2 <= max(sizes) <= 1.25 * JOURNAL_BYTES
    wait_for_log_size(cluster, 1.25 * JOURNAL_BYTES)
    cluster.check_replication(hold="1h")


def test_backlog_of_the_largest_journal_fills_no_disk(mount_small_disk, start_cluster):
    """By the sizing in the manual, the journal, the replica and its obsolete data take 90% of each disk."""
    journal_bytes = 2 * JOURNAL_BYTES
    cluster = start_cluster(journal_size=journal_bytes, hosts=2, volumes_per_host=1, volume_size="32MiB", appliances=2)
    move_to_small_disks(cluster, mount_small_disk, "recovery0", "recovery1")
    load = cluster.start_load(rate=600, **BULK_WRITES)
    log_sizes = []

    def sample_received_bytes():
        status = cluster.get_group_status(site="recovery")
        log_sizes.extend(copy["journal_bytes"] for copy in status["copies"])
        return status["replicated_bytes_total"]

    wait_until(lambda: sample_received_bytes() >= 6 * journal_bytes, "the journal to turn over", 240)
    load.stop_load()
    assert journal_bytes / 2 <= max(log_sizes) <= 1.4 * journal_bytes
    assert "disk_full" not in str(cluster.run_admin_command("event", "list"))
    cluster.wait_for_group_status(site="recovery", degraded=False, failover_ready=True)


@pytest.mark.parametrize("is_disk_empty", [True, False])
def test_journal_stays_within_its_bound_while_a_copy_returns_at_full_load(start_cluster, is_disk_empty):
    cluster = start_cluster(journal_size=JOURNAL_BYTES, hosts=1, volume_size="128MiB")
    cluster.run_load(fill=True, **BULK_WRITES)
    held_point = cluster.create_bookmark(hold="1h")["point"]
    production_hashes = cluster.hash_production()
    cluster.kill_nodes("recovery1")
    if is_disk_empty:
        cluster.replace_data_directory("recovery1")
    cluster.wait_for_group_status(site="recovery", degraded=True)
    cluster.create_bookmark()  # The group has a coordinator again.
    load = cluster.start_load(queue_depth=16, **BULK_WRITES)
    sizes = sample_journal_during_turnovers(cluster, 2)

    def sample_status():
        status = cluster.get_group_status(site="recovery")
        sizes.append(status["journal_bytes"])
        return status

    def is_transfer_running():
        status = sample_status()
        return not status["degraded"] or any("received" in reason for reason in status["reasons"])

    cluster.start_nodes("recovery1")
    wait_until(is_transfer_running, "the start of the rebuild", interval_seconds=0)
    # The suspension makes the rebuild last for several turnovers on a machine of any speed.
    cluster.suspend_nodes("recovery1")
    sizes += sample_journal_during_turnovers(cluster, 6)
    cluster.resume_nodes("recovery1")
    wait_until(lambda: not sample_status()["degraded"], "the rebuild under load", 240, interval_seconds=0)
    load.stop_load()
    assert max(sizes) <= 1.25 * JOURNAL_BYTES
    wait_for_log_size(cluster, 1.25 * JOURNAL_BYTES)

    cluster.wait_for_group_status(site="recovery", degraded=False)
    cluster.kill_nodes("recovery0")
    cluster.check_replication(hold="1h")
    with cluster.open_image(held_point) as image:
        assert hash_volumes(image) == production_hashes


def test_point_at_the_trim_edge_is_refused_or_exact(start_cluster):
    cluster = start_cluster(journal_size=JOURNAL_BYTES)
    load = cluster.start_load(rate=WRITES_PER_JOURNAL // 4, **BULK_WRITES)
    load.wait_for_writes(3 * WRITES_PER_JOURNAL // 2)
    checked_points = set()
    index_distance = 0

    def check_oldest_point():
        """After a refusal it aims further from the edge, so that it reaches an offered point on a slow machine too."""
        nonlocal index_distance
        status = cluster.get_group_status(site="recovery")
        term, index = parse_point(status["oldest_point"])
        point = "{}.{}".format(*min((term, index + index_distance), parse_point(status["latest_point"])))
        try:
            cluster.check_point(point, time_tolerance=5)
            checked_points.add(point)
            index_distance = 0
        except CommandError as error:
            assert error.exit_status == EXIT_STATUS_POINT_NOT_OFFERED
            index_distance = 2 * index_distance + 1
        return len(checked_points) >= 8

    wait_until(check_oldest_point, "8 exact images at the trim edge", timeout_seconds=240)

    load.stop_load()
    cluster.create_bookmark()

    def check_stationary_edge():
        """Once trimming has caught up, the oldest point itself opens. Until then it can be refused."""
        return cluster.check_point(cluster.get_group_status(site="recovery")["oldest_point"], time_tolerance=5)

    wait_until(check_stationary_edge, "an exact image of oldest_point")


def test_images_and_held_bookmarks_outlive_journal_turnovers_and_an_appliance(start_cluster):
    cluster = start_cluster(journal_size=JOURNAL_BYTES, volume_size="8MiB")
    images = []
    for _ in range(16):
        cluster.run_load(count=50)
        images.append(cluster.run_admin_command("image", "open", "group0", at=cluster.create_bookmark()["point"]))
    cluster.run_load(images[0]["volumes"], count=100)
    expected_hashes = {image["image"]: hash_volumes(image) for image in images}
    held_point = cluster.create_bookmark("held", hold="1h")["point"]
    production_hashes = cluster.hash_production()

    load = cluster.start_load(queue_depth=16, **BULK_WRITES)
    sample_journal_during_turnovers(cluster, 4)
    wait_until(lambda: parse_point(cluster.get_group_status()["oldest_point"]) > parse_point(held_point), "trimming")
    cluster.kill_nodes("recovery0")
    sample_journal_during_turnovers(cluster, 2)
    listed_images = cluster.run_admin_command("image", "list", "group0")["images"]
    assert {image["image"]: hash_volumes(image) for image in listed_images} == expected_hashes
    with cluster.open_image("held") as image:
        assert hash_volumes(image) == production_hashes
    load.stop_load()
    cluster.check_replication(hold="1h")

    for image in images:
        cluster.run_admin_command("image", "close", image["image"])
    cluster.run_admin_command("bookmark", "delete", "group0", "held", yes=True)
    cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)  # Thinning has kept the bookmarks.
    wait_until(
        lambda: not any(is_offered(cluster.list_points(), point) for point in [held_point, images[0]["point"]]),
        "no pins",
    )


def test_hold_ends_after_its_duration(start_cluster):
    cluster = start_cluster(retention="2s")
    held_point = cluster.create_bookmark("held", hold="12s")["point"]
    wait_until(lambda: parse_point(cluster.get_group_status()["oldest_point"]) > parse_point(held_point), "trimming")
    is_held = is_offered(cluster.list_points(), held_point)
    (bookmark,) = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    assert is_held or bookmark["hold_remaining_seconds"] == 0
    wait_until(lambda: not is_offered(cluster.list_points(), held_point), "the end of the hold")


def test_age_trims_old_points_but_never_the_newest(start_cluster):
    cluster = start_cluster(retention="4s")
    cluster.run_load(count=500)
    start_time = time.monotonic()
    point = cluster.create_bookmark()["point"]
    wait_until(lambda: not is_offered(cluster.list_points(), point), "trimming by age")
    assert time.monotonic() - start_time >= 4
    assert not cluster.get_group_status()["retention_shortfall"]

    cluster.kill_nodes("host0")
    cluster.run_load(cluster.get_volumes(host="host1"), duration=8, rate=50)
    wait_until(
        lambda: [entry["first"] == entry["last"] for entry in cluster.list_points()["ranges"]] == [True], "a pin"
    )
    check_image(cluster.fail_over(), cluster.loads[:1], all_acknowledged=True)


def test_resync_larger_than_the_journal_keeps_the_last_consistent_image(start_cluster):
    cluster = start_cluster(journal_size="16MiB", volume_size="32MiB", splitter_buffer="4MiB")
    cluster.run_load(count=500)
    consistent_ns = time.monotonic_ns()
    cluster.create_bookmark()
    cluster.set_link(down=True)
    cluster.run_load(fill=True, **BULK_WRITES)
    initial_resync_bytes = cluster.get_group_status(site="recovery")["resync_bytes_total"]
    cluster.set_link(up=True, bandwidth="10MB/s")
    wait_until(
        lambda: cluster.get_group_status(site="recovery")["resync_bytes_total"] > initial_resync_bytes + (48 << 20),
        "a resync of three times the journal's size",
    )
    cluster.kill_site("source")
    wait_for_log_size(cluster, 20 << 20)
    check_image(cluster.fail_over(), cluster.loads, acknowledged_before_ns=consistent_ns)


def test_partitioned_layers_survive_a_kill_under_load(start_cluster):
    """Segments of 64 KiB make the partitions small, and every full merge incremental."""
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="32MiB", journal_size="2MiB")
    cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
    load = cluster.start_load(count=12_000, rate=1500, block_skew=0, log_fraction=0)
    load.wait_for_writes(10_000)
    cluster.kill_nodes("recovery0")
    cluster.start_nodes("recovery0")
    load.wait_for_summary()
    cluster.check_replication(hold="1h")
    cluster.stop_nodes("recovery0")
    assert len(list(cluster.directory.rglob("layer-*"))) >= 8


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a new coordinator knows no point of that stream")
def test_new_coordinator_trims_while_a_stream_has_no_copy(start_cluster):
    journal_bytes = 8 << 20
    cluster = start_cluster(hosts=3, appliances=3, journal_copies=1, journal_size=journal_bytes)
    cluster.create_bookmark()
    cluster.kill_nodes(cluster.get_group_status(site="recovery")["recovery_coordinator"])
    cluster.run_load(count=12 * journal_bytes // (64 << 10), rate=400, **BULK_WRITES)
    status = cluster.get_group_status(site="recovery")
    if status["journal_bytes"] > 2 * journal_bytes:
        pytest.fail(f"journal_bytes={status['journal_bytes']} with reasons={status['reasons']}")
