"""Hung storage stalls only the requests to its own volume."""

import contextlib
import os
import signal
import socket
import subprocess

import nbd
import pytest

from harness import CommandError, connect_nbd, run_command, wait_until
from harness.block_devices import find_missing_kernel_support
from harness.production_storage import protect_volume, read_export, read_point
from harness.waiting import wait_for_listener

MEBIBYTE = 1 << 20
MISSING_SUPPORT = find_missing_kernel_support()

pytestmark = pytest.mark.skipif(MISSING_SUPPORT is not None, reason=str(MISSING_SUPPORT))


@contextlib.contextmanager
def mount_pausable_file(directory):
    """Yields the file's path, and the control connection of nbdkit's pause filter."""
    path, nbd_path, control_path = directory / "disk", directory / "nbdkit.sock", directory / "pause.sock"
    path.touch()
    with contextlib.ExitStack() as exit_stack:
        command = ["nbdkit", "-f", "-U", nbd_path, "--filter=pause", "memory", "128M", f"pause-control={control_path}"]
        exit_stack.callback(exit_stack.enter_context(subprocess.Popen(command)).terminate)
        wait_for_listener(nbd_path)
        wait_for_listener(control_path)
        exit_stack.callback(exit_stack.enter_context(subprocess.Popen(["nbdfuse", path, "--unix", nbd_path])).kill)
        wait_until(lambda: path.stat().st_size, "the FUSE mount")
        exit_stack.callback(run_command, "umount", "--lazy", path)
        control = exit_stack.enter_context(socket.socket(socket.AF_UNIX))
        control.connect(str(control_path))
        yield path, control


@contextlib.contextmanager
def pause_storage(control):
    control.send(b"p")
    control.recv(1)
    try:
        yield
    finally:
        control.send(b"r")
        control.recv(1)


def protect_file(cluster, path):
    with open(cluster.directory / "config" / "host0.toml", "a") as config:
        config.write(f'\n[[volume]]\nname = "hung"\npath = "{path}"\n')
    cluster.signal_nodes(signal.SIGHUP, "host0")

    def create_group():
        with contextlib.suppress(CommandError):
            return cluster.run_admin_command("group", "create", "other", "host0:hung")

    wait_until(create_group, "the creation of the group")
    wait_until(lambda: cluster.get_group_status("other")["state"] == "replicating", "the initial copy")


@pytest.mark.parametrize("hung_request", ["write", "reads"])
def test_other_volumes_and_groups_continue(start_cluster, scratch_directory, hung_request):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="4MiB")
    healthy_uri = cluster.get_volumes()[0]["nbd_uri"]
    with mount_pausable_file(scratch_directory) as (path, control):
        protect_file(cluster, path)
        with connect_nbd(healthy_uri.replace("host0-vol0", "hung")) as hung, connect_nbd(healthy_uri) as healthy:
            hung.pwrite(b"1" * 4096, 0)
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            with pause_storage(control):
                if hung_request == "write":
                    hung.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"2" * 4096)), 0)
                else:
                    for index in range(128):
                        hung.aio_pread(nbd.Buffer(4096), index * MEBIBYTE)
                for data in (b"3" * 4096, b"4" * MEBIBYTE):
                    healthy.pwrite(data, 0)
                    healthy.flush()
                    assert healthy.pread(len(data), 0) == data
                    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
                        with connect_nbd(image["volumes"][0]["nbd_uri"]) as restored:
                            assert restored.pread(len(data), 0) == data
                assert hung.poll(0) == 0 and hung.aio_in_flight() > 0
            while hung.aio_in_flight():
                hung.poll(-1)
            assert hung.pread(4096, 0) == (b"2" if hung_request == "write" else b"1") * 4096
        cluster.stop_nodes("host0")


def test_frozen_file_system_with_the_state_files_stalls_no_other_volume(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="4MiB")
    healthy_uri = cluster.get_volumes()[0]["nbd_uri"]
    image_path, mount_point = scratch_directory / "ext4", scratch_directory / "mount"
    mount_point.mkdir()
    run_command("mkfs.ext4", "-q", image_path, "32M")
    with contextlib.ExitStack() as exit_stack:
        run_command("mount", "-o", "loop", image_path, mount_point)
        exit_stack.callback(run_command, "umount", "--lazy", mount_point)
        run_command("truncate", "--size=4M", mount_point / "disk")
        protect_file(cluster, mount_point / "disk")
        hung = exit_stack.enter_context(connect_nbd(healthy_uri.replace("host0-vol0", "hung")))
        hung.pwrite(b"1" * 4096, 0)
        run_command("fsfreeze", "--freeze", mount_point)
        exit_stack.callback(run_command, "fsfreeze", "--unfreeze", mount_point)
        hung.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"2" * 4096)), 4096)
        run_command("qemu-io", "--format=raw", "--cmd", "write 0 4k", healthy_uri, timeout_seconds=20)
        cluster.create_bookmark()
        assert hung.poll(0) == 0 and hung.aio_in_flight() == 1


def test_stop_with_a_hung_write_detaches_and_exits(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=2, volumes_per_host=1, appliances=1, volume_size="4MiB", rtt="2ms")
    with mount_pausable_file(scratch_directory) as (path, control):
        uri = protect_volume(cluster, "hung", path)
        hung = nbd.NBD()
        hung.connect_uri(uri)
        hung.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        with pause_storage(control):
            hung.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"2" * 4096)), 4096, flags=nbd.CMD_FLAG_FUA)
            cluster.signal_nodes(signal.SIGTERM, "host0")
            wait_until(lambda: "group_detached" in cluster.read_log("host0"), "the detachment", 60)
            assert read_point(cluster, "hung", 4096) == b"1" * 4096
            # The kernel ends a thread that waits for a FUSE server only after the reply.
            wait_until(lambda: "splitter_exit_timed_out" in cluster.read_log("host0"), "the exit", 90)
        wait_until(lambda: not cluster.get_node("host0")["running"], "the end of the process")
        cluster.start_nodes("host0")
        assert read_point(cluster, "hung", 8192) == read_export(uri, 8192)
        cluster.stop_nodes("host0")
