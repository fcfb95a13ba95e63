"""The synchronous repair of a volume that was absent overwrites nothing that the recovery site lacks."""

import concurrent.futures
import os

import pytest
from test_absent_volumes import BLOCK_BYTES, SUFFIXES, make_block, move_files, write_volumes

from harness import run_command, wait_until
from harness.production_storage import MEBIBYTE, wait_for_export, wait_for_reason, write_export


def assert_block_value(volume, value, offset=0):
    wait_for_export(volume["nbd_uri"])
    command = f"read -P {value} {offset} {BLOCK_BYTES}"
    run_command("qemu-io", "--read-only", "--format=raw", "--cmd", command, volume["nbd_uri"], timeout_seconds=60)


@pytest.mark.parametrize("restarts_again", [False, True])
def test_accepted_content_survives_a_late_mount_during_its_comparison(start_cluster, restarts_again):
    cluster = start_cluster(hosts=1, volumes_per_host=2, appliances=1, volume_size="64MiB", rtt="2ms", mode="sync")
    accepted, other = cluster.get_volumes()
    last_offset = 64 * MEBIBYTE - BLOCK_BYTES
    for offset in range(0, 64 * MEBIBYTE, 8 * MEBIBYTE):
        write_export(accepted["nbd_uri"], os.urandom(8 * MEBIBYTE), offset)
    write_export(accepted["nbd_uri"], make_block(1), last_offset)
    cluster.kill_nodes("host0")
    with open(accepted["path"], "r+b") as file:
        os.pwrite(file.fileno(), make_block(2), last_offset)
    cluster.start_nodes("host0")
    wait_for_reason(cluster, "is refused")
    write_volumes([other], 1)
    cluster.set_link(bandwidth="50KB/s")
    epoch_count = cluster.read_log("host0").count("epoch_opened")
    cluster.run_admin_command("volume", "accept", "group0", accepted["name"], keep="production", yes=True)
    wait_until(lambda: cluster.read_log("host0").count("epoch_opened") > epoch_count, "the next epoch")

    cluster.kill_nodes("host0")
    cluster.set_link(bandwidth="1GB/s")
    move_files(accepted, "", ".away")
    cluster.start_nodes("host0")
    write_volumes([other], 2)
    cluster.set_link(bandwidth="50KB/s")
    epoch_count = cluster.read_log("host0").count("epoch_opened")
    move_files(accepted, ".away", "", reversed(SUFFIXES))
    wait_until(lambda: cluster.read_log("host0").count("epoch_opened") > epoch_count, "the epoch with both volumes")
    if restarts_again:
        cluster.kill_nodes("host0")
        cluster.start_nodes("host0")
    cluster.set_link(bandwidth="1GB/s")
    assert_block_value(accepted, 2, last_offset)
    cluster.wait_for_group_status(health="ok")
    assert cluster.hash_new_point() == cluster.hash_production()


@pytest.mark.parametrize("final_mode", ["async", "sync"])
def test_write_to_a_volume_that_missed_the_change_to_async_survives_a_restart(start_cluster, final_mode):
    cluster = start_cluster(hosts=1, volumes_per_host=2, appliances=1, volume_size="1MiB", rtt="2ms", mode="sync")
    late = cluster.get_volumes()[0]
    write_volumes(cluster.get_volumes(), 1)
    cluster.kill_nodes("host0")
    move_files(late, "", ".away")
    cluster.start_nodes("host0")
    cluster.run_admin_command("group", "set-mode", "group0", "async")
    cluster.kill_nodes("source0", "host0")
    move_files(late, ".away", "")
    cluster.start_nodes("host0")
    write_volumes([late], 2)
    cluster.kill_nodes("host0")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        if final_mode == "sync":
            cluster.start_nodes("source0")
            cluster.wait_for_group_status(mode="async")
            executor.submit(cluster.run_admin_command, "group", "set-mode", "group0", "sync")
            cluster.wait_for_group_status(mode="sync_pending")
        cluster.start_nodes("host0")
        assert_block_value(late, 2)
