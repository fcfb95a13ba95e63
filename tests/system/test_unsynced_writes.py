"""After a power loss, a host acts on whether it synced the acknowledged writes, not on its mode or configuration."""

import contextlib
import os
import subprocess
from pathlib import Path

import nbd
import pytest

import test_lost_clients
from harness import CommandError, connect_nbd, get_binary_path, wait_until
from harness.production_storage import MEBIBYTE, read_point, wait_for_reason
from test_fencing import NEW_BLOCK, read_restore_generation
from test_lost_clients import cut_power
from test_old_snapshot import find_hold

VOLUME = "host0-vol0"

start_on_tcp = test_lost_clients.start_on_tcp


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=2, volumes_per_host=1, volume_size="16MiB", rtt="4ms")


def remove_volume(cluster):
    cluster.run_admin_command("volume", "remove", "group0", VOLUME, yes=True)
    wait_until(lambda: "volume_released" in cluster.read_log("host0"), "the release of the volume")


def enable_write_through(cluster):
    config_path = Path(cluster.get_node("host0")["config"])
    config_path.write_text(config_path.read_text().replace("[[volume]]\n", "[[volume]]\nwrite_through = true\n"))


def start_initial_copy_in_synchronous_group(cluster, uri):
    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    with connect_nbd(uri) as handle:
        handle.pwrite(os.urandom(8 * MEBIBYTE), 0)
    cluster.run_admin_command("volume", "remove", "group0", VOLUME, yes=True)
    cluster.set_link(bandwidth="300kB/s")
    resync_bytes = cluster.get_group_status()["resync_bytes_total"]
    command = [get_binary_path("tidemark"), "volume", "add", "group0", f"host0:{VOLUME}"]
    with subprocess.Popen([*command, "--config", cluster.config_path]) as process:
        try:
            wait_until(lambda: cluster.get_group_status()["resync_bytes_total"] > resync_bytes, "the start of the copy")
        finally:
            process.kill()


@pytest.mark.parametrize("state", ["initial_copy", "removed", "write_through_edited"])
def test_remote_client_cannot_flush_unsynced_writes_after_a_power_loss(cluster, start_on_tcp, state):
    if state == "removed":
        remove_volume(cluster)
    splitter, server_uri = start_on_tcp("host0")
    uri = server_uri + VOLUME
    if state == "initial_copy":
        start_initial_copy_in_synchronous_group(cluster, uri)
    if state == "write_through_edited":
        enable_write_through(cluster)
    with connect_nbd(uri) as handle:
        handle.pwrite(NEW_BLOCK, 0)
        cut_power(cluster, splitter)
    start_on_tcp("host0")
    with connect_nbd(uri) as handle, pytest.raises(nbd.Error, match="not permitted"):
        handle.flush()


def test_crash_without_power_loss_keeps_the_idle_remote_client_of_a_removed_volume(cluster, start_on_tcp):
    remove_volume(cluster)
    cluster.stop_nodes("host0")
    write_log_path = Path(cluster.get_volumes(name=VOLUME)[0]["path"] + ".tidemark.writes")
    write_log_path.unlink()
    splitter, server_uri = start_on_tcp("host0")
    generation = read_restore_generation(server_uri + VOLUME)
    with connect_nbd(server_uri + VOLUME) as handle:
        handle.pread(4096, 0)
        splitter.kill()
        splitter.wait()
    start_on_tcp("host0")
    assert read_restore_generation(server_uri + VOLUME) == generation


def test_power_loss_keeps_the_remote_client_of_a_write_through_volume(cluster, start_on_tcp):
    enable_write_through(cluster)
    splitter, server_uri = start_on_tcp("host0")
    with connect_nbd(server_uri + VOLUME) as handle:
        handle.pwrite(NEW_BLOCK, 0)
        cluster.create_bookmark()
        cut_power(cluster, splitter)
    start_on_tcp("host0")
    with connect_nbd(server_uri + VOLUME) as handle:
        handle.flush()


def test_resync_is_held_if_synchronous_mode_is_cancelled_after_a_power_loss(cluster, start_on_tcp):
    splitter, server_uri = start_on_tcp("host0")
    (volume,) = cluster.get_volumes(name=VOLUME)
    with connect_nbd(server_uri + VOLUME) as handle:
        handle.pwrite(NEW_BLOCK, 0)
        # The fingerprints are of the last writes, so they do not reveal the loss of the first one.
        for index in range(16):
            handle.pwrite(NEW_BLOCK, (index + 1) * 4096)
    cluster.create_bookmark()
    cluster.kill_nodes("link")
    with contextlib.suppress(CommandError):
        cluster.run_admin_command("group", "set-mode", "group0", "sync", timeout="2s")
    cluster.wait_for_group_status(site="source", mode="sync_pending")
    cut_power(cluster, splitter)
    with open(volume["path"], "r+b") as file:
        file.write(bytes(len(NEW_BLOCK)))
    start_on_tcp("host0")
    wait_until(lambda: cluster.run_admin_command("group", "set-mode", "group0", "async"), "the change to async")
    cluster.start_nodes("link")
    hold = wait_until(lambda: find_hold(cluster), "the hold", 60)
    wait_for_reason(cluster, f"bookmark delete group0 {hold}")
    assert read_point(cluster, VOLUME, len(NEW_BLOCK), at=hold) == NEW_BLOCK
