"""A volume that hangs, fails or is held by another program blocks none of its host's other volumes."""

import signal
import subprocess
import time

import nbd
import pytest

from harness import CommandError, connect_nbd, run_command, wait_until
from harness.processes import wait_for_suspension
from harness.production_storage import (
    MEBIBYTE,
    freeze_file_system,
    get_config_path,
    get_volume_uri,
    protect_volume,
    shut_down_ext4,
    wait_for_export,
    wait_for_reason,
    write_export,
)


def write_healthy_volume(cluster):
    uri = get_volume_uri(cluster, "host0-vol0")
    run_command("qemu-io", "--format=raw", "--cmd", "write 0 4k", uri, timeout_seconds=30)


def test_reads_of_a_hung_device(storage, small_cluster):
    mount_point = storage.mount_ext4("outer")
    backing_path = mount_point / "disk"
    backing_path.write_bytes(b"1" * 64 * MEBIBYTE)
    device = storage.attach_loop_device(backing_path)
    with connect_nbd(protect_volume(small_cluster, "hung", device, group="other")) as hung:
        run_command("blockdev", "--flushbufs", device)
        with freeze_file_system(mount_point):
            # The loop device handles its requests in order, and the read-ahead of the reads uses up its tags.
            hung.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), 0, flags=nbd.CMD_FLAG_FUA)
            write_healthy_volume(small_cluster)
            for index in range(1, 257):
                hung.aio_pread(nbd.Buffer(4096), index * 200 * 1024)
                hung.poll(0)
            write_healthy_volume(small_cluster)


def test_start_with_a_hung_volume(storage, small_cluster):
    mount_point = storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "hung", storage.create_file("data/disk"), group="other")
    small_cluster.stop_nodes("host0")
    with freeze_file_system(mount_point):
        small_cluster.start_nodes("host0")
        write_healthy_volume(small_cluster)
        wait_for_reason(small_cluster, "still being opened", "other")
    wait_for_export(uri)
    small_cluster.wait_for_group_status("other", health="ok")


def test_start_with_a_file_server_that_does_not_answer(storage, small_cluster):
    mount_point = storage.directory / "remote"
    mount_point.mkdir()
    server = subprocess.Popen(["nbdfuse", mount_point / "disk", "--command", "nbdkit", "-s", "memory", "1M"])
    storage.callback(server.kill)
    wait_until((mount_point / "disk").exists, "the FUSE mount")
    storage.callback(run_command, "umount", "--lazy", "--no-canonicalize", mount_point)
    small_cluster.stop_nodes("host0")
    with open(get_config_path(small_cluster), "a") as config:
        config.write(f'\n[[volume]]\nname = "hung"\npath = "{mount_point}/uncached"\n')
    server.send_signal(signal.SIGSTOP)
    wait_for_suspension(server.pid)
    try:
        small_cluster.start_nodes("host0")
        write_healthy_volume(small_cluster)
    finally:
        server.kill()


def test_stop_with_a_hung_volume_detaches_the_other_group(storage, small_cluster):
    mount_point = storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "hung", storage.create_file("data/disk"), group="other")
    hung = nbd.NBD()
    hung.connect_uri(uri)
    hung.pwrite(b"1" * 4096, 0)
    time.sleep(1)  # Until the fingerprints are stored, a write can wait for the state file instead.
    with freeze_file_system(mount_point):
        # This write blocks the main thread, which the kernel prefers for a signal.
        hung.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), 4096)
        time.sleep(2)  # A thread that the splitter starts after the signal would take it.
        small_cluster.signal_nodes(signal.SIGTERM, "host0")
        wait_until(lambda: "volume_stopped volume=host0-vol0" in small_cluster.read_log("host0"), "the clean stop", 60)


def test_change_of_mode_with_a_hung_state_file(storage, start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="4MiB", rtt="2ms", mode="sync")
    mount_point = storage.mount_ext4("data")
    protect_volume(cluster, "hung", storage.create_file("data/disk"))
    cluster.set_link(down=True)
    with freeze_file_system(mount_point):
        cluster.run_admin_command("group", "set-mode", "group0", "async")
        write_healthy_volume(cluster)


def test_change_of_mode_with_a_failed_state_file(storage, start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="4MiB", rtt="2ms", mode="sync")
    mount_point = storage.mount_ext4("data")
    protect_volume(cluster, "failed", storage.create_file("data/disk"))
    shut_down_ext4(mount_point)
    cluster.set_link(down=True)
    cluster.run_admin_command("group", "set-mode", "group0", "async")
    write_healthy_volume(cluster)


def test_synchronous_mode_is_not_confirmed_while_a_state_file_lacks_it(storage, small_cluster):
    mount_point = storage.mount_ext4("data")
    protect_volume(small_cluster, "hung", storage.create_file("data/disk"))
    with freeze_file_system(mount_point):
        with pytest.raises(CommandError):
            small_cluster.run_admin_command("group", "set-mode", "group0", "sync", timeout="4s")
        write_healthy_volume(small_cluster)
    small_cluster.wait_for_group_status(mode="sync")


def test_start_without_the_mount_of_a_volume(storage, small_cluster):
    storage.mount_ext4("data")
    protect_volume(small_cluster, "late", storage.create_file("data/disk"))
    small_cluster.stop_nodes("host0")
    storage.unmount("data")
    storage.mount("data", "-t", "tmpfs", "-o", "ro", "tmpfs")
    small_cluster.start_nodes("host0")
    write_healthy_volume(small_cluster)


def test_start_with_a_volume_below_a_loop_device(storage, small_cluster):
    path = storage.create_file("disk")
    uri = protect_volume(small_cluster, "held", path, group="other")
    small_cluster.stop_nodes("host0")
    device = storage.attach_loop_device(path)
    small_cluster.start_nodes("host0")
    write_healthy_volume(small_cluster)
    wait_for_reason(small_cluster, f"backs device={device}", "other")
    with pytest.raises(nbd.Error), connect_nbd(uri):
        pass
    storage.close()
    wait_for_export(uri)
    assert small_cluster.create_bookmark(group="other")["point"]


def test_stop_with_a_hung_volume_stops_the_other_volume_of_its_group(storage, small_cluster):
    mount_point = storage.mount_ext4("data")
    protect_volume(small_cluster, "hung", storage.create_file("data/disk"))
    with freeze_file_system(mount_point):
        small_cluster.signal_nodes(signal.SIGTERM, "host0")
        wait_until(lambda: "volume_stopped volume=host0-vol0" in small_cluster.read_log("host0"), "the clean stop", 30)
        # A start that found only the hung volume would acknowledge writes while an appliance covered for the host.
        assert "group_not_detached" in small_cluster.read_log("host0")


def test_lag_is_unknown_while_a_volume_with_unreplicated_writes_is_not_mounted(storage, small_cluster):
    storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "late", storage.create_file("data/disk"), group="other")
    small_cluster.run_admin_command("group", "pause", "other")
    wait_until(lambda: "GAP_REASON_PAUSED" in small_cluster.read_log("host0"), "the pause")
    write_export(uri, b"1" * 4096)
    small_cluster.kill_nodes("host0")
    storage.unmount("data")
    small_cluster.start_nodes("host0")
    small_cluster.run_admin_command("group", "resume", "other")
    wait_for_reason(small_cluster, "no file system is mounted", "other")
    time.sleep(2)  # The first report of any attachment has an unknown lag.
    assert small_cluster.get_group_status("other")["lagging"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only every state file together can record a detachment")
def test_stop_with_a_hung_state_file_detaches_its_group(storage, small_cluster):
    server = storage.mount_fuse("data")
    protect_volume(small_cluster, "hung", storage.create_file("data/disk", MEBIBYTE))
    server.send_signal(signal.SIGSTOP)
    wait_for_suspension(server.pid)
    try:
        small_cluster.signal_nodes(signal.SIGTERM, "host0")
        wait_until(lambda: "volume_stopped volume=host0-vol0" in small_cluster.read_log("host0"), "the clean stop", 60)
        assert "group_not_detached" not in small_cluster.read_log("host0")
    finally:
        server.send_signal(signal.SIGCONT)
