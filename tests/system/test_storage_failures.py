"""A production disk that is removed, truncated or fails its writeback never supplies data."""

import contextlib
import os
import subprocess
import sys

import nbd
import pytest

from harness import connect_nbd, run_command, wait_until
from harness.production_storage import (
    MEBIBYTE,
    fill_file_system,
    protect_volume,
    read_export,
    read_image_volume,
    read_point,
    resize_loop_device,
    shut_down_ext4,
    wait_for_export,
    wait_for_reason,
    write_export,
)
from harness.waiting import wait_for_listener
from test_fencing import OLD_BLOCK
from test_lost_clients import FORKING_FORWARDER_PROGRAM, start_child_client

BLOCK_BYTES = 4096
OFFSET = 8 * MEBIBYTE
DATA = os.urandom(16 * BLOCK_BYTES)


def pause_group(cluster):
    cluster.run_admin_command("group", "pause", "group0")
    wait_until(lambda: "GAP_REASON_PAUSED" in cluster.read_log("host0"), "the pause")


def write_as_new_client(nbd_uri):
    run_command("qemu-io", "--format=raw", "--cmd", "write 0 4k", "--cmd", "flush", nbd_uri)


def assert_client_is_refused(nbd_uri):
    wait_for_export(nbd_uri)
    with connect_nbd(nbd_uri) as handle:
        for request in (handle.flush, lambda: handle.pwrite(bytes(BLOCK_BYTES), 0)):
            with pytest.raises(nbd.Error):
                request()


@pytest.mark.parametrize("mode", ["sync", "async"])
def test_failed_writes_to_a_removed_disk_replace_nothing(storage, start_cluster, mode):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, rtt="2ms", mode=mode)
    backing_path = storage.create_file("disk")
    device = storage.attach_loop_device(backing_path)
    with connect_nbd(protect_volume(cluster, "data", device)) as handle:
        handle.pwrite(DATA, 0)
        handle.flush()
        cluster.create_bookmark()
        resize_loop_device(device, backing_path, 0)
        for request in (
            lambda: handle.pwrite(bytes(512), 0),
            lambda: handle.pread(BLOCK_BYTES, BLOCK_BYTES),
            lambda: handle.zero(BLOCK_BYTES, 2 * BLOCK_BYTES),
        ):
            with pytest.raises(nbd.Error):
                request()
    wait_for_reason(cluster, "has shrunk")
    assert read_image_volume(cluster.fail_over(), "data", len(DATA)) == DATA


def test_removed_disk_is_resynced_only_when_it_has_returned(storage, small_cluster):
    backing_path = storage.create_file("disk")
    device = storage.attach_loop_device(backing_path)
    uri = protect_volume(small_cluster, "data", device)
    pause_group(small_cluster)
    write_export(uri, DATA)
    content = backing_path.read_bytes()
    resize_loop_device(device, backing_path, 0)
    small_cluster.run_admin_command("group", "resume", "group0")
    wait_for_reason(small_cluster, "has shrunk")

    with connect_nbd(uri) as handle:
        backing_path.write_bytes(content)
        resize_loop_device(device, backing_path, len(content))

        def is_disconnected():
            with contextlib.suppress(nbd.Error):
                handle.pread(BLOCK_BYTES, 0)
            return not handle.aio_is_ready()

        wait_until(is_disconnected, "the end of the connection to the removed disk", 30)
    assert read_point(small_cluster, "data", len(DATA)) == DATA
    write_export(uri, DATA, OFFSET)
    small_cluster.wait_for_group_status(health="ok")


def test_blank_disk_in_place_of_a_removed_one_is_refused(storage, small_cluster):
    backing_path = storage.create_file("disk")
    device = storage.attach_loop_device(backing_path)
    write_export(protect_volume(small_cluster, "data", device), DATA)
    small_cluster.create_bookmark()
    resize_loop_device(device, backing_path, 0)
    wait_for_reason(small_cluster, "has shrunk")
    resize_loop_device(device, backing_path, 16 * MEBIBYTE)
    wait_for_reason(small_cluster, "is refused")
    assert read_point(small_cluster, "data", len(DATA), at="latest") == DATA


def test_disk_that_is_removed_during_its_comparison_withdraws_no_point(storage, small_cluster):
    size_bytes = 1280 * MEBIBYTE
    backing_path = storage.create_file("disk", size_bytes)
    device = storage.attach_loop_device(backing_path)
    uri = protect_volume(small_cluster, "data", device)
    write_export(uri, DATA, size_bytes - len(DATA))
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    write_export(uri, DATA)
    point = small_cluster.create_bookmark()["point"]
    resize_loop_device(device, backing_path, 0)
    wait_for_reason(small_cluster, "has shrunk")
    assert read_point(small_cluster, "data", len(DATA), at=point) == DATA
    assert read_image_volume(small_cluster.fail_over(), "data", len(DATA)) == DATA


def test_truncated_file_is_refused_and_can_be_restored(small_cluster):
    (volume,) = small_cluster.get_volumes()
    write_export(volume["nbd_uri"], DATA)
    small_cluster.create_bookmark()
    with connect_nbd(volume["nbd_uri"]) as handle:
        os.truncate(volume["path"], 0)
        with pytest.raises(nbd.Error):
            handle.pwrite(DATA, volume["size_bytes"] - len(DATA))
    wait_for_reason(small_cluster, "is refused")
    small_cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep="recovery", yes=True)
    assert read_export(volume["nbd_uri"], len(DATA)) == DATA


@pytest.fixture
def thin_volume(storage, small_cluster):
    """The pool of a thin disk, and the URI of its volume."""
    pool = storage.mount("pool", "-t", "tmpfs", "-o", "size=4M", "tmpfs")
    uri = protect_volume(small_cluster, "data", storage.attach_loop_device(storage.create_file("pool/disk")))
    write_export(uri, DATA)
    return pool, uri


@pytest.mark.parametrize("stop", ["stop_nodes", "kill_nodes"])
def test_failed_writeback_refuses_its_clients_and_holds_the_write(thin_volume, small_cluster, stop):
    pool, uri = thin_volume
    with connect_nbd(uri) as handle:
        with fill_file_system(pool):
            handle.pwrite(DATA, OFFSET)
            small_cluster.create_bookmark()
            wait_for_reason(small_cluster, "failed fdatasync")
        with pytest.raises(nbd.Error):
            handle.pread(BLOCK_BYTES, OFFSET)
        getattr(small_cluster, stop)("host0")
    small_cluster.start_nodes("host0")
    assert_client_is_refused(uri)
    write_as_new_client(uri)

    def find_hold():
        bookmarks = small_cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
        return next((entry["name"] for entry in bookmarks if entry["name"].startswith("before-resync-")), None)

    assert read_point(small_cluster, "data", len(DATA), OFFSET, at=wait_until(find_hold, "the hold")) == DATA


@pytest.mark.parametrize("mode, is_link_down", [("async", False), ("async", True), ("sync", False)])
def test_forced_write_whose_writeback_fails_gets_an_error(thin_volume, small_cluster, mode, is_link_down):
    pool, uri = thin_volume
    small_cluster.run_admin_command("group", "set-mode", "group0", mode)
    if is_link_down:
        small_cluster.set_link(down=True)
    with connect_nbd(uri) as handle, fill_file_system(pool):
        cookie = handle.aio_pwrite(DATA, OFFSET, flags=nbd.CMD_FLAG_FUA)
        wait_until(lambda: handle.poll(100) and handle.aio_in_flight() == 0, "the reply to the write")
        with pytest.raises(nbd.Error, match="Input/output error|No space left"):
            handle.aio_command_completed(cookie)


def test_resync_does_not_read_a_disk_whose_writeback_has_failed(thin_volume, small_cluster):
    pool, uri = thin_volume
    pause_group(small_cluster)
    with connect_nbd(uri) as handle, fill_file_system(pool):
        handle.pwrite(DATA, OFFSET)
        write_export(small_cluster.get_volumes()[0]["nbd_uri"], DATA)
        wait_for_reason(small_cluster, "failed fdatasync")
    small_cluster.run_admin_command("group", "resume", "group0")
    wait_until(lambda: "resync_failed" in small_cluster.read_log("host0"), "the resync", 30)
    assert read_image_volume(small_cluster.fail_over(), "host0-vol0", len(DATA)) == bytes(len(DATA))


@pytest.mark.parametrize(
    "stop,has_separate_state", [("stop_nodes", False), ("kill_nodes", False), ("kill_nodes", True)]
)
def test_shutdown_of_the_file_system_refuses_clients_with_unflushed_writes(
    storage, small_cluster, stop, has_separate_state
):
    mount_point = storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "data", storage.create_file("data/disk"), has_separate_state=has_separate_state)
    # A checkpoint would make the write durable, and the next one follows the start by 10 s.
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    with connect_nbd(uri) as handle:
        handle.pwrite(DATA * 64, OFFSET)
        shut_down_ext4(mount_point)
        getattr(small_cluster, stop)("host0")
    storage.recover_ext4("data")
    small_cluster.start_nodes("host0")
    assert_client_is_refused(uri)
    write_as_new_client(uri)


def test_shutdown_of_the_file_system_refuses_a_daemon_with_unflushed_writes(storage, small_cluster):
    mount_point = storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "data", storage.create_file("data/disk"))
    # A checkpoint would make the write durable, and the next one follows the start by 10 s.
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    with start_child_client(uri) as client:
        client.execute_statement("import os; os.fork() and os._exit(0)")
        shut_down_ext4(mount_point)
        small_cluster.kill_nodes("host0")
        storage.recover_ext4("data")
        small_cluster.start_nodes("host0")
        wait_for_export(uri)
        client.replace_connection(uri)
        assert client.write_block(OLD_BLOCK) == "EPERM"
    with start_child_client(uri) as restarted_client:
        assert restarted_client.write_block(OLD_BLOCK) == "ok"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted forwarder looks like a restarted client")
def test_shutdown_of_the_file_system_refuses_the_client_of_a_restarted_forwarder(storage, small_cluster):
    mount_point = storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "data", storage.create_file("data/disk"))
    small_cluster.stop_nodes("host0")  # The next checkpoint then follows the fault.
    small_cluster.start_nodes("host0")

    def start_forwarder(socket_path):
        command = [sys.executable, "-c", FORKING_FORWARDER_PROGRAM, socket_path, uri.partition("socket=")[2]]
        process = storage.enter_context(subprocess.Popen(command))
        storage.callback(process.kill)
        wait_for_listener(socket_path)
        return process, f"nbd+unix:///data?socket={socket_path}"

    forwarder, forwarded_uri = start_forwarder(storage.directory / "first.sock")
    with start_child_client(forwarded_uri) as client:
        shut_down_ext4(mount_point)
        small_cluster.kill_nodes("host0")
        forwarder.kill()
        forwarder.wait()
        storage.recover_ext4("data")
        small_cluster.start_nodes("host0")
        wait_for_export(uri)
        client.replace_connection(start_forwarder(storage.directory / "second.sock")[1])
        assert client.write_block(OLD_BLOCK) == "EPERM"


def test_evicted_write_log_refuses_no_client_whose_writes_were_durable(storage, small_cluster):
    storage.mount_ext4("data")
    path = storage.create_file("data/disk")
    uri = protect_volume(small_cluster, "data", path)
    with connect_nbd(uri) as handle:
        handle.pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
        small_cluster.kill_nodes("host0")
    storage.unmount("data")
    storage.mount_ext4("data")
    small_cluster.start_nodes("host0")
    write_export(uri, DATA, OFFSET)


def test_file_system_without_direct_io_is_served_after_a_restart(storage, small_cluster):
    storage.mount("memory", "-t", "ramfs", "ramfs")
    uri = protect_volume(small_cluster, "data", storage.create_file("memory/disk", MEBIBYTE))
    write_export(uri, DATA)
    small_cluster.kill_nodes("host0")
    small_cluster.start_nodes("host0")
    assert read_point(small_cluster, "data", len(DATA)) == read_export(uri, len(DATA)) == DATA


def test_unreadable_fingerprint_does_not_keep_the_volume_offline(storage, small_cluster):
    image_path, marker_path = storage.create_file("image", 2 * MEBIBYTE), storage.directory / "is-unreadable"
    fuse_path = storage.create_file("fuse", 0)
    fail = f"[ -e {marker_path} ] && [ $4 -le {MEBIBYTE} ] && [ $(($4 + $3)) -gt {MEBIBYTE} ] && exit 1"
    command = ["nbdfuse", fuse_path, "--command", "nbdkit", "--single", "--log=null", "--exit-with-parent", "eval"]
    command += [f"get_size=echo {2 * MEBIBYTE}", "flush=true"]
    command += [f"pread={fail}; dd if={image_path} bs=1M skip=$4 count=$3 iflag=skip_bytes,count_bytes status=none"]
    command += [f"pwrite=dd of={image_path} bs=1M seek=$4 oflag=seek_bytes conv=notrunc status=none"]
    storage.callback(subprocess.Popen(command, stderr=subprocess.DEVNULL).terminate)
    wait_until(lambda: fuse_path.stat().st_size, "the FUSE mount")
    storage.callback(run_command, "umount", "--lazy", fuse_path)
    uri = protect_volume(small_cluster, "data", storage.attach_loop_device(fuse_path, "--direct-io=on"))
    write_export(uri, DATA)
    write_export(uri, DATA[:BLOCK_BYTES], MEBIBYTE)
    small_cluster.stop_nodes("host0")
    marker_path.touch()
    small_cluster.start_nodes("host0")
    assert read_export(uri, len(DATA)) == DATA
    assert "evidence_unreadable" in small_cluster.read_log("host0")


def test_evicted_write_log_refuses_no_client_whose_unflushed_writes_were_written_back(storage, small_cluster):
    storage.mount_ext4("data")
    path = storage.create_file("data/disk")
    uri = protect_volume(small_cluster, "data", path)
    with connect_nbd(uri) as handle:
        handle.pwrite(DATA, 0)
        small_cluster.kill_nodes("host0")
    run_command("sync", "--file-system", path)
    with open(f"{path}.tidemark.writes", "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    small_cluster.start_nodes("host0")
    assert read_export(uri, len(DATA)) == DATA
    write_export(uri, DATA, OFFSET)


FUSE_EVICTION_BUG = pytest.mark.xfail(strict=True, raises=nbd.Error, reason="a mount can outlast its server's cache")


@pytest.mark.parametrize("is_mounted_again", [pytest.param(False, marks=FUSE_EVICTION_BUG), True])
def test_evicted_write_log_on_fuse_refuses_clients_only_after_a_new_mount(storage, small_cluster, is_mounted_again):
    storage.mount_fuse("data")
    path = storage.create_file("data/disk", 4 * MEBIBYTE)
    uri = protect_volume(small_cluster, "data", path)
    with connect_nbd(uri) as handle:
        handle.pwrite(DATA, 0)
        small_cluster.kill_nodes("host0")
    with open(f"{path}.tidemark.writes", "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    if is_mounted_again:
        storage.unmount("data")
        storage.mount_fuse("data")
    small_cluster.start_nodes("host0")
    with pytest.raises(nbd.Error, match="not permitted") if is_mounted_again else contextlib.nullcontext():
        write_export(uri, DATA)


def test_client_that_detaches_after_a_failed_write_is_refused_once_its_earlier_write_is_lost(storage, small_cluster):
    mount_point = storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "data", storage.create_file("data/disk"), has_separate_state=True)
    write_export(uri, DATA, OFFSET)
    # The next checkpoint follows the start by 10 s.
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    with connect_nbd(uri) as handle:
        handle.pwrite(DATA * 64, 0)
        shut_down_ext4(mount_point)
        with pytest.raises(nbd.Error):
            handle.pwrite(DATA, 0)
    small_cluster.stop_nodes("host0")
    storage.recover_ext4("data")
    small_cluster.start_nodes("host0")
    assert_client_is_refused(uri)
