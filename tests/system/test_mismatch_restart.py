"""Restarts of a host: the synchronous repair, and a mismatch that `verify` has reported."""

import os
import shutil
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, wait_until
from harness.production_storage import wait_for_reason

FOREIGN_OFFSET = 7 << 20
FOREIGN_BLOCK = b"F" * 4096


def create_mismatch(start_cluster, mode):
    """Returns the cluster and its only volume, which has FOREIGN_BLOCK in a marked region."""
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="8MiB", mode=mode)
    (volume,) = cluster.get_volumes()
    # The foreign block stays a hole, so no fingerprint or logged write can detect its change.
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), FOREIGN_OFFSET + len(FOREIGN_BLOCK))
        with open(volume["path"], "r+b") as file:
            os.pwrite(file.fileno(), FOREIGN_BLOCK, FOREIGN_OFFSET)
        with pytest.raises(CommandError):
            cluster.run_admin_command("verify", "group0")
        wait_for_reason(cluster, "differs from the recovery copy in mismatch_bytes=4096")
        handle.pwrite(os.urandom(4096), FOREIGN_OFFSET + len(FOREIGN_BLOCK))
    return cluster, volume


def simulate_power_loss(cluster, volume):
    cluster.kill_nodes("host0")
    shutil.rmtree(cluster.directory / "run" / "host0")
    Path(volume["path"] + ".tidemark.writes").unlink()
    cluster.start_nodes("host0")


def wait_for_stopped_host(cluster):
    wait_until(lambda: cluster.get_group_status()["hosts"][0]["presence"] == "stopped", "presence=stopped")


def stop_host(cluster):
    cluster.stop_nodes("host0")
    wait_for_stopped_host(cluster)


def has_foreign_block(volume):
    return Path(volume["path"]).read_bytes().startswith(FOREIGN_BLOCK, FOREIGN_OFFSET)


def count_refusals(cluster):
    return cluster.read_log("host0").count("another program may have written to it before the restart")


@pytest.mark.parametrize("keep", ["production", "recovery"])
def test_synchronous_repair_preserves_a_reported_mismatch(start_cluster, keep):
    cluster, volume = create_mismatch(start_cluster, "sync")

    simulate_power_loss(cluster, volume)
    wait_until(lambda: count_refusals(cluster) or not has_foreign_block(volume), "the refusal or the repair")
    assert has_foreign_block(volume)

    cluster.stop_nodes("host0")
    refusal_count = count_refusals(cluster)
    cluster.start_nodes("host0")
    wait_until(lambda: count_refusals(cluster) > refusal_count, "the refusal after a restart")
    wait_for_reason(cluster, "volume accept")
    assert has_foreign_block(volume)

    wait_until(
        lambda: cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep=keep, yes=True),
        "the acceptance",
    )
    assert cluster.hash_new_point() == cluster.hash_production()
    assert has_foreign_block(volume) == (keep == "production")


def test_status_reports_the_mismatch_of_a_stopped_host(start_cluster):
    cluster, _ = create_mismatch(start_cluster, "async")
    stop_host(cluster)
    status = cluster.get_group_status()
    assert status["health"] == "warning" and status["hosts"][0]["mismatch_bytes"] == 4096
    assert "differs from the recovery copy" in str(status["reasons"])

    cluster.start_nodes("host0")
    cluster.run_admin_command("rollback", "group0", at="latest", yes=True)
    cluster.wait_for_group_status(health="ok")
    stop_host(cluster)
    assert cluster.get_group_status()["hosts"][0]["mismatch_bytes"] == 0


def test_mismatch_of_a_stopped_host_survives_a_coordinator_change(start_cluster):
    cluster, _ = create_mismatch(start_cluster, "async")
    stop_host(cluster)
    cluster.stop_nodes("source0", "source1")
    cluster.start_nodes("source0", "source1")
    cluster.create_bookmark()
    wait_for_stopped_host(cluster)
    assert cluster.get_group_status()["hosts"][0]["mismatch_bytes"] == 4096


def test_synchronous_repair_is_exempt_from_the_bandwidth_limit(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="512MiB", mode="sync")
    (volume,) = cluster.get_volumes()
    with connect_nbd(volume["nbd_uri"]) as handle:
        for offset in range(0, 512 << 20, 16 << 20):
            handle.pwrite(os.urandom(16 << 20), offset)
    cluster.set_bandwidth_limit(64 << 10)
    simulate_power_loss(cluster, volume)
    # 2 MiB of hashes take about 30 s at 64 KiB/s, and client I/O waits for the repair.
    wait_until(lambda: "volume_repaired" in cluster.read_log("host0"), "the repair", timeout_seconds=24)
