"""The spill keeps the points of link cuts that exceed the buffer, also across restarts of the splitter."""

import time
from datetime import datetime, timezone
from pathlib import Path

from harness import parse_time, wait_until
from harness.production_storage import MEBIBYTE

WRITES_PER_LOAD = 100


def run_short_loads(cluster, volumes, write_count, **options):
    """One long load would issue its overdue writes at once after a stall, and such a burst can outrun the spill."""
    for seed in range(write_count // WRITES_PER_LOAD):
        cluster.run_load(volumes, count=WRITES_PER_LOAD, compressible_percent=0, seed=seed, **options)


def test_link_cuts_after_a_catch_up_leave_no_gap_and_no_file(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, splitter_buffer="16MiB", splitter_spill="1GiB")
    spill_directory = Path(cluster.get_node("host0")["data_directory"]) / "spill"
    load = cluster.start_load(rate=600, compressible_percent=0)
    # A catch-up raises the stream's credit above the buffer's size.
    for _ in range(3):
        cluster.set_link(down=True)
        load.wait_for_writes(32 * MEBIBYTE // 8192)
        cluster.set_link(up=True)
        cluster.create_bookmark()
    assert not [gap for gap in cluster.list_points()["gaps"] if "overflow" in gap["reason"]]
    cluster.check_replication()
    wait_until(lambda: not list(spill_directory.iterdir()), "the deletion of the spill segments")


def test_many_streams_of_one_host_share_a_small_buffer(start_cluster):
    cluster = start_cluster(
        hosts=1, volumes_per_host=16, volume_size="4MiB", splitter_buffer="8MiB", splitter_spill="auto"
    )
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    groups = [f"single{index}" for index in range(16)]
    for index, group in enumerate(groups):
        cluster.run_admin_command("group", "create", group, f"host0:host0-vol{index}")
    for group in groups:
        cluster.wait_for_group_status(group, state="replicating")
    cluster.set_link(down=True)
    run_short_loads(cluster, cluster.get_volumes(), 4000, rate=1000, volume_skew=0)
    cluster.set_link(up=True)
    for group in groups:
        cluster.check_replication(group, partial=True)
        assert cluster.get_group_status(group)["resync_bytes_total"] == 0


def test_uneven_catch_up_offers_every_point_before_it_is_trimmed(start_cluster):
    """The backlog is four times journal_size, and host0 has four times that of each other host."""
    cluster = start_cluster(
        hosts=6,
        volumes_per_host=1,
        volume_size="16MiB",
        journal_size="64MiB",
        splitter_buffer="16MiB",
        splitter_spill="1GiB",
        bandwidth="6MB/s",
    )
    cluster.create_bookmark()
    cluster.set_link(down=True)
    loads = [
        cluster.start_load(cluster.get_volumes(host=f"host{index}"), rate=rate, count=20 * rate, compressible_percent=0)
        for index, rate in enumerate([720, 180, 180, 180, 180, 180])
    ]
    for load in loads:
        load.wait_for_summary()
    end_time = time.time()
    cluster.set_link(up=True)

    def has_caught_up():
        ranges = cluster.list_points()["ranges"]
        # Only single pinned points remain once trimming has passed the latest point.
        assert any(entry["first"] != entry["last"] for entry in ranges), f"trimming has passed {ranges[-1]}"
        return parse_time(ranges[-1]["last_time"]) >= end_time

    wait_until(has_caught_up, "the end of the catch-up", timeout_seconds=240)
    cluster.check_replication()
    assert cluster.get_group_status()["resync_bytes_total"] == 0


def wait_for_spill(cluster):
    def find_spilling_host():
        (host,) = [host for host in cluster.get_group_status(site="source")["hosts"] if host["name"] == "host0"]
        return host if host["spilled_bytes"] and host["outage_tolerance_seconds"] else None

    return wait_until(find_spilling_host, "spilled_bytes and outage_tolerance_seconds of host0")


def test_backlog_survives_restarts_until_an_operator_discards_it(start_cluster):
    cluster = start_cluster(splitter_buffer="8MiB", splitter_spill="auto")
    cluster.set_link(down=True)
    expected_hashes = {}
    for _ in range(2):
        run_short_loads(cluster, cluster.get_volumes(host="host0"), 1500, rate=1500)
        host = wait_for_spill(cluster)
        assert host["spilled_bytes"] <= min(host["buffered_bytes"], host["spill_capacity_bytes"])
        expected_hashes[datetime.now(timezone.utc).isoformat()] = cluster.hash_production()
        cluster.run_load(count=100)
        cluster.stop_nodes("host0")
        cluster.start_nodes("host0")
    assert "group_detached" not in cluster.read_log("host0")
    cluster.set_link(up=True)
    cluster.check_replication()
    assert cluster.get_group_status()["resync_bytes_total"] == 0
    for point_time, hashes in expected_hashes.items():
        assert cluster.hash_point(point_time) == hashes

    cluster.set_link(down=True)
    run_short_loads(cluster, cluster.get_volumes(host="host0"), 1500, rate=1500)
    assert cluster.run_admin_command("group", "discard-backlog", "group0", yes=True)["hosts"] == ["host0"]
    spill_directory = Path(cluster.get_node("host0")["data_directory"]) / "spill"
    wait_until(lambda: not list(spill_directory.iterdir()), "the deletion of the spill segments")
    cluster.wait_for_group_status(site="source", state="tracking")
    cluster.set_link(up=True)
    cluster.check_replication()
    assert "discarded spill and resync on host0" in str(cluster.list_points()["gaps"])
