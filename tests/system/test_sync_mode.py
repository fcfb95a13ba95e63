"""Synchronous mode and both mode changes."""

import os
import time

import nbd
import pytest

from harness import CommandError, check_image, connect_nbd, hash_volumes, wait_until

# How long a write must stay unacknowledged to count as waiting.
OBSERVATION_SECONDS = 2


def start_write(handle):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(os.urandom(4096))), 0)


def is_acknowledged(handle, cookie, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        handle.poll(100)
        if handle.aio_command_completed(cookie):
            return True
    return False


def set_mode(cluster, mode):
    return cluster.run_admin_command("group", "set-mode", "group0", mode)["mode"]


@pytest.mark.parametrize("host_count", [1, 3])
def test_failover_after_loss_of_source_site_holds_every_acknowledged_write(start_cluster, host_count):
    cluster = start_cluster(hosts=host_count, mode="sync")
    load = cluster.start_load(rate=2000, drain_timeout=1)
    load.wait_for_writes(3000)
    cluster.kill_site("source")
    load.stop_load()
    check_image(cluster.fail_over(), cluster.loads, all_acknowledged=True)


def test_no_acknowledged_write_is_lost_across_faults(start_cluster):
    cluster = start_cluster(mode="sync", appliances=3, splitter_buffer="4MiB")
    load = cluster.start_load(queue_depth=16, write_size=["8KiB:4", "256KiB:1"], drain_timeout=1)
    load.wait_for_writes(500)
    cluster.kill_nodes("host0")
    cluster.start_nodes("host0")
    cluster.check_replication()
    cluster.kill_nodes(cluster.get_group_status()["sequencer"])
    load.wait_for_writes(1000)
    cluster.stop_nodes("host1")
    load.wait_for_writes(500)
    cluster.wait_for_group_status(mode="sync")
    cluster.kill_site("source")
    load.stop_load()
    check_image(cluster.fail_over(), cluster.loads, all_acknowledged=True)


def test_write_waits_while_link_is_down(start_cluster):
    cluster = start_cluster(mode="sync")
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        cluster.set_link(down=True)
        cookie = start_write(handle)
        assert not is_acknowledged(handle, cookie, OBSERVATION_SECONDS)
        cluster.set_link(up=True)
        assert is_acknowledged(handle, cookie, 120)


def test_restarted_host_acknowledges_nothing_without_appliances(start_cluster):
    cluster = start_cluster(mode="sync")
    appliances = cluster.get_node_names(role="appliance", site="source")
    cluster.kill_nodes("host0", *appliances)
    cluster.replace_data_directory("host0")
    cluster.start_nodes("host0")
    with connect_nbd(cluster.get_volumes(host="host0")[0]["nbd_uri"]) as handle:
        cookie = start_write(handle)
        assert not is_acknowledged(handle, cookie, OBSERVATION_SECONDS)
        cluster.start_nodes(*appliances)
        assert is_acknowledged(handle, cookie, 120)


def test_stop_with_link_down_fails_waiting_write(start_cluster):
    cluster = start_cluster(mode="sync")
    with connect_nbd(cluster.get_volumes(host="host0")[0]["nbd_uri"]) as handle:
        cluster.set_link(down=True)
        cookie = start_write(handle)
        assert not is_acknowledged(handle, cookie, OBSERVATION_SECONDS)
        cluster.stop_nodes("host0")
        with pytest.raises(nbd.Error):
            is_acknowledged(handle, cookie, 120)


def test_leaving_sync_mode_works_with_link_down(start_cluster):
    cluster = start_cluster(mode="sync")
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        cluster.set_link(down=True)
        cookie = start_write(handle)
        assert set_mode(cluster, "async") == "async"
        assert is_acknowledged(handle, cookie, 120)
    cluster.set_link(up=True)
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        assert hash_volumes(image) == hash_volumes(cluster.get_status())


def test_leaving_sync_mode_is_refused_while_host_is_unreachable(start_cluster):
    cluster = start_cluster(mode="sync")
    cluster.suspend_nodes("host1")
    wait_until(lambda: any("host1" in reason for reason in cluster.get_group_status()["reasons"]), "a silent host")
    with pytest.raises(CommandError, match="host1"):
        set_mode(cluster, "async")
    cluster.resume_nodes("host1")
    cluster.wait_for_group_status(mode="sync")


def test_mode_changes_under_load(cluster):
    load = cluster.start_load(rate=1000, drain_timeout=1)
    for mode in ["sync", "async", "sync", "async", "sync"]:
        load.wait_for_writes(300)
        assert set_mode(cluster, mode) == mode
    load.wait_for_writes(300)
    cluster.kill_site("source")
    assert load.stop_load()["error_replies"] == 0
    check_image(cluster.fail_over(), cluster.loads, all_acknowledged=True)


def test_writes_beyond_buffer_wait_instead_of_overflowing(start_cluster):
    cluster = start_cluster(mode="sync", splitter_buffer="4MiB", volume_size="64MiB")
    cluster.run_load(count=12, queue_depth=2, write_size=["32MiB:1", "1MiB:1"])
    cluster.check_replication()
    assert cluster.get_group_status()["resync_bytes_total"] == 0
