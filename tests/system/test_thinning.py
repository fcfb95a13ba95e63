"""Kept points of the history that journal_size trims, and recovery from full disks."""

import json
import os
import shutil
import sys
from datetime import datetime, timezone
from pathlib import Path

from harness import connect_nbd, get_binary_path, hash_volumes, parse_point, parse_time, run_command, wait_until

JOURNAL_BYTES = 16 << 20
WRITE_BYTES = 1 << 20
CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "volume_size": JOURNAL_BYTES}
INTACT_MARKER = b"intact"
MARKER_CHECK = (
    "import nbd, sys; handle = nbd.NBD(); handle.connect_uri(sys.argv[1]); "
    f"sys.exit(handle.pread({len(INTACT_MARKER)}, 0) != {INTACT_MARKER!r})"
)


def overwrite_volume(cluster, prefix=b""):
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        for offset in range(0, JOURNAL_BYTES, WRITE_BYTES):
            handle.pwrite(prefix + os.urandom(WRITE_BYTES - len(prefix)), offset)
    return cluster.create_bookmark()


def wait_for_point_after(cluster, time_seconds):
    wait_until(lambda: parse_time(cluster.create_bookmark()["time"]) > time_seconds, "a later point")


def test_a_point_before_a_repeated_overwrite_is_kept_and_works_with_every_command(start_cluster):
    cluster = start_cluster(journal_size=JOURNAL_BYTES, **CLUSTER_OPTIONS)
    # The later overwrites are phases of one only if their pauses are under half of this idle time.
    idle_end_seconds = parse_time(overwrite_volume(cluster, INTACT_MARKER)["time"]) + 20
    wait_until(lambda: parse_time(cluster.get_group_status()["latest_time"]) > idle_end_seconds, "the idle time")
    intact_seconds = parse_time(cluster.create_bookmark()["time"]) + 2
    intact_hashes = cluster.hash_production()
    wait_for_point_after(cluster, intact_seconds + 1)
    for _ in range(10):
        overwrite_volume(cluster)

    status = cluster.wait_for_group_status(site="recovery", retention_shortfall=True)
    assert parse_time(status["oldest_time"]) > intact_seconds > parse_time(status["thinned_history"]["oldest_time"])
    assert status["thinned_history"]["limit_bytes"] == 3 * JOURNAL_BYTES
    assert any("thinned" in reason for reason in status["reasons"])
    cluster.run_admin_command("group", "update", "group0", thinned_size=3 * JOURNAL_BYTES, yes=True)
    cluster.wait_for_group_status(retention_shortfall=False, health="ok")

    def fits_limit():
        history = cluster.get_group_status(site="recovery")["thinned_history"]
        return history["bytes"] <= history["limit_bytes"]

    wait_until(fits_limit, "the dropping of points")
    intact_time = datetime.fromtimestamp(intact_seconds, timezone.utc).isoformat()
    resolved = cluster.run_admin_command("point", "resolve", "group0", at=intact_time)
    assert abs(parse_time(resolved["time"]) + resolved["earlier_by_seconds"] - intact_seconds) < 0.001
    assert any(each.get("kept") and each["first"] == resolved["point"] for each in cluster.list_points()["ranges"])
    assert cluster.hash_point(intact_time) == intact_hashes

    check_command = [sys.executable, "-c", MARKER_CHECK, f"{{{cluster.get_volumes()[0]['name']}}}"]
    options = ["--good", intact_time, "--bad", "latest", "--json", "--config", cluster.config_path]
    boundary = json.loads(run_command(get_binary_path("tidemark"), "bisect", "group0", *options, "--", *check_command))
    assert parse_point(boundary["last_good_point"]) >= parse_point(resolved["point"])
    assert boundary["gap"]["reason"].startswith("thinned")

    rollback = cluster.run_admin_command("rollback", "group0", at=intact_time, yes=True)
    assert rollback["earlier_by_seconds"] == resolved["earlier_by_seconds"]
    assert cluster.hash_production() == intact_hashes
    overwrite_volume(cluster)
    failover = cluster.fail_over(at=intact_time)
    assert failover["earlier_by_seconds"] == resolved["earlier_by_seconds"]
    assert hash_volumes(failover) == intact_hashes


def test_failover_returns_with_full_disks_and_a_lower_journal_size_lets_it_write(mount_small_disk, start_cluster):
    cluster = start_cluster(appliances=2, **CLUSTER_OPTIONS)
    directories = []
    for name in ["recovery0", "recovery1"]:
        cluster.stop_nodes(name)
        cluster.wait_for_group_status(site="recovery", degraded=True)
        cluster.create_bookmark()
        directories.append(Path(cluster.get_node(name)["data_directory"]))
        mount_small_disk(directories[-1])
        cluster.start_nodes(name)
        cluster.wait_for_group_status(site="recovery", degraded=False)
    for _ in range(5):
        overwrite_volume(cluster)
    target_point = overwrite_volume(cluster)["point"]
    expected_hashes = cluster.hash_production()
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), 0)
    cluster.create_bookmark()

    # The reserve of these disks is 4 MiB.
    for directory in directories:
        with open(directory / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(directory).free - (800 << 10))
    wait_until(lambda: "disk is full" in str(cluster.get_group_status()["reasons"]), "a full disk")
    failover = cluster.fail_over(at=target_point)
    assert hash_volumes(failover) == expected_hashes

    for bookmark in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]:
        cluster.run_admin_command("bookmark", "delete", "group0", bookmark["name"], yes=True)
    cluster.run_admin_command("group", "update", "group0", journal_size=JOURNAL_BYTES, yes=True)
    wait_until(lambda: "disk is full" not in str(cluster.get_group_status()["reasons"]), "free space")
    with connect_nbd(failover["volumes"][0]["nbd_uri"]) as handle:
        handle.pwrite(INTACT_MARKER, 0)
        assert handle.pread(len(INTACT_MARKER), 0) == INTACT_MARKER
