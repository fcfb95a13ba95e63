"""A time or a bookmark names the same point whichever direction is active, or the command is refused."""

import os
from datetime import datetime, timezone
from pathlib import Path

import pytest

from harness import parse_point, wait_until
from harness.archive import Archive, hash_export
from harness.contract import EXIT_STATUS_NOT_OFFERED, expect_failure
from harness.production_storage import read_export, write_export
from harness.restores import roll_back

VOLUME = "host0-vol0"
OLD_DATA, NEW_DATA = b"o" * 4096, b"n" * 4096
CLUSTER_OPTIONS = {"standby": True, "hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**CLUSTER_OPTIONS, rtt="2ms", journal_size="8MiB")


def get_production_uri(cluster):
    return cluster.get_volumes()[0]["nbd_uri"]


def switch_over_when_ready(cluster):
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()


def resolve_point(cluster, when):
    return cluster.run_admin_command("point", "resolve", "group0", at=when)["point"]


def format_current_time():
    return datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def write_until_trimmed(cluster, point):
    def is_trimmed():
        for _ in range(8):
            write_export(get_production_uri(cluster), os.urandom(256 << 10), 1 << 20)
        return parse_point(cluster.get_group_status().get("oldest_point") or "0.0") > parse_point(point)

    wait_until(is_trimmed, f"a trim past point={point}", 120)


def test_time_is_not_rounded_down_past_points_of_the_other_direction(cluster):
    write_export(get_production_uri(cluster), OLD_DATA)
    switch_over_when_ready(cluster)
    write_export(get_production_uri(cluster), NEW_DATA)
    bookmark = cluster.create_bookmark()
    cluster.run_admin_command("group", "pause", "group0")
    cluster.wait_for_group_status(site="recovery", state="paused")
    write_export(get_production_uri(cluster), NEW_DATA)
    gap_time = format_current_time()
    cluster.run_admin_command("group", "resume", "group0")
    switch_over_when_ready(cluster)
    write_until_trimmed(cluster, cluster.create_bookmark()["point"])

    assert resolve_point(cluster, bookmark["time"]) == bookmark["point"]
    for command in [("point", "resolve"), ("image", "open"), ("rollback",), ("failover",)]:
        options = {} if command[0] == "point" else {"yes": True}
        message = expect_failure(
            EXIT_STATUS_NOT_OFFERED, cluster.run_admin_command, *command, "group0", at=gap_time, **options
        )
        assert f"nearest offered point before: {bookmark['point'].split('.')[0]}." in message
    assert read_export(get_production_uri(cluster), len(NEW_DATA)) == NEW_DATA

    cluster.kill_site("source")
    assert "can have a newer point" in expect_failure(1, cluster.fail_over, at=bookmark["time"])


def test_bookmark_from_a_disaster_hides_an_older_one_in_both_directions(cluster):
    write_export(get_production_uri(cluster), OLD_DATA)
    old_point = cluster.create_bookmark("checked")["point"]
    switch_over_when_ready(cluster)
    cluster.wait_for_switchover_readiness()
    recovery_nodes = cluster.get_node_names(site="recovery")
    cluster.kill_site("recovery")
    write_export(cluster.fail_over()["volumes"][0]["nbd_uri"], NEW_DATA)
    new_point = cluster.create_bookmark("checked")["point"]
    cluster.switch_over()
    assert resolve_point(cluster, "checked") == new_point
    cluster.start_nodes(*recovery_nodes)
    cluster.wait_for_switchover_readiness()

    roll_back(cluster, "checked")
    assert read_export(get_production_uri(cluster), len(NEW_DATA)) == NEW_DATA
    assert cluster.run_admin_command("bookmark", "hold", "group0", "checked", "1h")["point"] == new_point

    passive_nodes = cluster.get_node_names(site="source", role="appliance", direction="reverse")
    cluster.stop_nodes(*passive_nodes)
    assert f"pass `--at {old_point}`" in expect_failure(1, cluster.fail_over, at="checked")
    for arguments in [("hold", "group0", "checked", "1h"), ("delete", "group0", "checked", "--yes")]:
        assert "--direction forward" in expect_failure(1, cluster.run_admin_command, "bookmark", *arguments)
    old_hold = cluster.run_admin_command("bookmark", "hold", "group0", "checked", "1h", direction="forward")
    assert old_hold["point"] == old_point
    cluster.create_bookmark("current")  # The other direction cannot have a newer one.
    cluster.run_admin_command("bookmark", "delete", "group0", "current", yes=True)
    cluster.start_nodes(*passive_nodes)
    cluster.wait_for_switchover_readiness()
    cluster.run_admin_command("bookmark", "delete", "group0", "checked", yes=True)
    assert resolve_point(cluster, "checked") == old_point


def test_acceptance_refuses_an_image_from_before_the_last_change_of_sites(cluster):
    switch_over_when_ready(cluster)
    write_export(get_production_uri(cluster), OLD_DATA)
    switch_over_when_ready(cluster)
    write_export(get_production_uri(cluster), NEW_DATA)
    point = cluster.create_bookmark()["point"]
    cluster.wait_for_switchover_readiness()
    source_nodes = cluster.get_node_names(site="source")
    cluster.kill_site("source")
    cluster.fail_over()
    cluster.switch_over()
    path = Path(cluster.get_volumes()[0]["path"])
    cluster.kill_nodes("standby0")
    size_bytes = path.stat().st_size
    for file_path in path.parent.glob(f"{path.name}*"):
        file_path.unlink()
    path.touch()
    os.truncate(path, size_bytes)
    cluster.start_nodes("standby0", *source_nodes)

    def accept_volume(keep):
        return cluster.run_admin_command("volume", "accept", "group0", VOLUME, keep=keep, yes=True)

    def is_refused():
        return "no consistent image since the last change of sites" in expect_failure(1, accept_volume, "recovery")

    wait_until(is_refused, "the refusal", 60)
    wait_until(lambda: accept_volume("production"), "the acceptance", 30)
    cluster.create_bookmark()
    roll_back(cluster, point, volume=VOLUME)
    assert read_export(get_production_uri(cluster), len(NEW_DATA)) == NEW_DATA


def test_archive_export_names_the_nearest_point_of_both_directions(start_cluster, archive_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS, rtt="2ms", archive=f"file://{archive_directory}")
    archive = Archive(cluster, f"file://{archive_directory}")
    archive.wait_for_first_snapshot_point()
    switch_over_when_ready(cluster)
    archive.wait_for_first_snapshot_point()
    point, _ = cluster.write_and_bookmark(10)
    cluster.run_admin_command("group", "pause", "group0")
    write_export(get_production_uri(cluster), NEW_DATA)
    gap_time = format_current_time()
    cluster.run_admin_command("group", "resume", "group0")
    archive.wait_for_point(cluster.create_bookmark()["point"])
    switch_over_when_ready(cluster)
    archive.wait_for_point(cluster.create_bookmark()["point"])

    message = expect_failure(EXIT_STATUS_NOT_OFFERED, hash_export, archive, gap_time)
    assert f"nearest offered point before: {point.split('.')[0]}." in message
