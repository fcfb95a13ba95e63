"""A volume is the file at its path, at its present size, and only the splitter writes it."""

import contextlib
import mmap
import os
import signal
import stat
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, run_command, run_tidemark, wait_until
from harness.production_storage import (
    MEBIBYTE,
    configure_volume,
    get_config_path,
    get_volume_uri,
    protect_volume,
    read_export,
    read_point,
    resize_loop_device,
    wait_for_export,
    wait_for_reason,
    write_export,
)

DATA = os.urandom(MEBIBYTE)
VOLUME = "host0-vol0"


def replace_file(path, content):
    Path(f"{path}.new").write_bytes(content)
    os.rename(f"{path}.new", path)


def write_without_replication(cluster, nbd_uri):
    """Leaves host0 killed."""
    cluster.run_admin_command("group", "pause", "group0")
    wait_until(lambda: "GAP_REASON_PAUSED" in cluster.read_log("host0"), "the pause")
    write_export(nbd_uri, DATA)
    cluster.kill_nodes("host0")
    cluster.run_admin_command("group", "resume", "group0")


@pytest.mark.parametrize("is_mount_recorded", [True, False])
def test_late_mount_is_opened_with_its_state_file(storage, small_cluster, is_mount_recorded):
    mount_point = storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "late", storage.create_file("data/disk"))
    write_without_replication(small_cluster, uri)
    storage.unmount("data")
    if not is_mount_recorded:
        small_cluster.replace_data_directory("host0")
    small_cluster.start_nodes("host0")
    wait_for_reason(small_cluster, "is missing")
    assert not (mount_point / "disk.tidemark").exists()

    storage.mount_ext4("data")
    assert read_point(small_cluster, "late", len(DATA)) == DATA
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    assert read_export(uri, len(DATA)) == DATA


def test_failback_restores_nothing_below_a_mount_point(storage, small_cluster):
    mount_point = storage.mount_ext4("data")
    uri = protect_volume(small_cluster, "late", storage.create_file("data/disk"))
    small_cluster.create_bookmark()
    write_without_replication(small_cluster, uri)
    storage.unmount("data")
    small_cluster.fail_over()
    small_cluster.start_nodes("host0")
    with pytest.raises(CommandError, match="no file system is mounted"):
        small_cluster.run_admin_command("failback", "group0", yes=True)
    assert not list(mount_point.iterdir())

    storage.mount_ext4("data")
    wait_for_export(uri)
    assert small_cluster.run_admin_command("failback", "group0", yes=True)["salvages"]
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    assert read_point(small_cluster, "late", len(DATA)) == read_export(uri, len(DATA)) == bytes(len(DATA))


def test_failback_creates_no_file_for_an_absent_block_device(storage, small_cluster):
    device = storage.attach_loop_device(storage.create_file("disk"))
    path = storage.mount("nodes", "-t", "tmpfs", "tmpfs") / "disk"
    os.mknod(path, stat.S_IFBLK | 0o600, os.stat(device).st_rdev)
    protect_volume(small_cluster, "data", path, has_separate_state=True)
    small_cluster.create_bookmark()
    small_cluster.stop_nodes("host0")
    (volume,) = [volume for volume in small_cluster.fail_over()["volumes"] if volume["name"] == "data"]
    write_export(volume["nbd_uri"], DATA)
    os.rename(path, f"{path}.away")
    small_cluster.start_nodes("host0")
    with pytest.raises(CommandError, match="block device of volume=data is missing"):
        small_cluster.run_admin_command("failback", "group0", yes=True)
    os.rename(f"{path}.away", path)
    wait_until(lambda: small_cluster.run_admin_command("failback", "group0", yes=True), "the failback")
    with open(device, "rb") as file:
        assert file.read(len(DATA)) == DATA


def test_accept_uses_the_file_that_has_replaced_a_refused_one(small_cluster):
    (volume,) = small_cluster.get_volumes()
    write_export(volume["nbd_uri"], b"1" * 4096)
    small_cluster.stop_nodes("host0")
    replace_file(volume["path"], bytes(4 * MEBIBYTE))
    small_cluster.start_nodes("host0")
    wait_for_reason(small_cluster, "is refused")
    replace_file(volume["path"], DATA * 4)
    small_cluster.run_admin_command("volume", "accept", "group0", VOLUME, keep="production", yes=True)
    assert read_point(small_cluster, VOLUME, len(DATA)) == read_export(volume["nbd_uri"], len(DATA)) == DATA


def test_failback_restores_the_file_that_has_replaced_the_open_one(small_cluster):
    (volume,) = small_cluster.get_volumes()
    write_export(volume["nbd_uri"], DATA)
    small_cluster.create_bookmark()
    small_cluster.fail_over()
    wait_until(lambda: "group_fenced" in small_cluster.read_log("host0"), "the fence")
    replace_file(volume["path"], bytes(4 * MEBIBYTE))
    small_cluster.run_admin_command("failback", "group0", yes=True)
    assert Path(volume["path"]).read_bytes()[: len(DATA)] == DATA


@pytest.mark.parametrize("suffix", ["", ".tidemark"])
def test_deleted_file_of_a_served_volume_is_reported(small_cluster, suffix):
    path = small_cluster.get_volumes()[0]["path"] + suffix
    os.unlink(path)
    wait_for_reason(small_cluster, f"path={path} was removed")


def test_group_takes_the_present_file_of_a_volume(small_cluster, scratch_directory):
    path = scratch_directory / "disk"
    path.write_bytes(bytes(MEBIBYTE))
    configure_volume(small_cluster, "data", path)
    wait_for_export(get_volume_uri(small_cluster, "data"))
    replace_file(path, DATA * 2)
    small_cluster.run_admin_command("volume", "add", "group0", "host0:data")
    assert read_point(small_cluster, "data", 2 * len(DATA)) == DATA * 2


def test_volume_of_a_stopped_host_is_not_added_at_its_previous_size(small_cluster, scratch_directory):
    path = scratch_directory / "disk"
    path.write_bytes(bytes(MEBIBYTE))
    configure_volume(small_cluster, "data", path)
    wait_until(lambda: "'data'" in str(small_cluster.run_admin_command("host", "list")), "the inventory")
    small_cluster.stop_nodes("host0")
    path.write_bytes(DATA * 2)
    with pytest.raises(CommandError, match="start its splitter"):
        small_cluster.run_admin_command("group", "create", "other", "host0:data")
    small_cluster.start_nodes("host0")
    result = small_cluster.run_admin_command("group", "create", "other", "host0:data")
    assert result["volumes"][0]["size_bytes"] == 2 * len(DATA)


def test_bare_host_is_refused_while_one_of_its_volumes_is_missing(small_cluster, scratch_directory):
    (scratch_directory / "data").write_bytes(DATA)
    configure_volume(small_cluster, "wal", scratch_directory / "wal")
    configure_volume(small_cluster, "data", scratch_directory / "data")
    wait_for_export(get_volume_uri(small_cluster, "data"))
    with pytest.raises(CommandError, match="volume=wal of host=host0 cannot be protected"):
        small_cluster.run_admin_command("group", "create", "other", "host0")
    (scratch_directory / "wal").write_bytes(DATA)
    result = small_cluster.run_admin_command("group", "create", "other", "host0")
    assert {volume["name"] for volume in result["volumes"]} == {"data", "wal"}


@pytest.mark.parametrize("writer", ["closed_file", "open_file", "loop_device"])
def test_write_that_bypasses_the_splitter_is_reported_until_its_repair(storage, small_cluster, writer):
    path = small_cluster.get_volumes()[0]["path"]
    with open(storage.attach_loop_device(path) if writer == "loop_device" else path, "r+b", buffering=0) as file:

        def write_and_check_reasons():
            if not file.closed:
                os.pwrite(file.fileno(), DATA, 0)
                os.fsync(file.fileno())
            if writer == "closed_file":
                file.close()
            return "another program has written" in str(small_cluster.get_group_status()["reasons"])

        wait_until(write_and_check_reasons, "the reason", 60)
    storage.close()
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    wait_for_reason(small_cluster, "another program has written")
    with pytest.raises(CommandError):
        small_cluster.run_admin_command("verify", "group0", repair=True)
    small_cluster.wait_for_group_status(health="ok")
    assert read_point(small_cluster, VOLUME, len(DATA)) == DATA


@pytest.mark.parametrize("stop", ["stop_nodes", "kill_nodes"])
def test_volume_is_served_after_verify_has_repaired_its_last_written_block(small_cluster, stop):
    (volume,) = small_cluster.get_volumes()
    write_export(volume["nbd_uri"], b"1" * 4096)
    small_cluster.stop_nodes("host0")
    small_cluster.start_nodes("host0")
    with open(volume["path"], "r+b") as file:
        file.write(DATA[:512])
    with pytest.raises(CommandError):
        small_cluster.run_admin_command("verify", "group0", repair=True)
    small_cluster.create_bookmark()
    getattr(small_cluster, stop)("host0")
    small_cluster.start_nodes("host0")
    assert read_export(volume["nbd_uri"], 512) == read_point(small_cluster, VOLUME, 512) == DATA[:512]


def test_other_file_at_state_path_is_not_overwritten(small_cluster, scratch_directory):
    path = scratch_directory / "disk"
    for name in ("disk", "disk.tidemark"):
        (scratch_directory / name).write_bytes(DATA)
    configure_volume(small_cluster, "data", path)
    wait_until(lambda: "not a state file" in str(small_cluster.run_admin_command("host", "list")), "the problem")
    with pytest.raises(CommandError, match="not a state file"):
        small_cluster.run_admin_command("volume", "add", "group0", "host0:data")
    with pytest.raises(CommandError, match="not a state file"):
        run_tidemark("splitter", config=get_config_path(small_cluster), check=True)
    assert (scratch_directory / "disk.tidemark").read_bytes() == DATA


def test_state_file_is_not_shared_through_a_link(small_cluster, scratch_directory):
    (scratch_directory / "disk").write_bytes(DATA)
    (scratch_directory / "disk.tidemark").symlink_to(small_cluster.get_volumes()[0]["path"] + ".tidemark")
    configure_volume(small_cluster, "data", scratch_directory / "disk")
    wait_until(lambda: "is locked" in str(small_cluster.run_admin_command("host", "list")), "the problem", 30)


def test_rollback_undoes_a_write_that_has_bypassed_the_splitter(small_cluster):
    (volume,) = small_cluster.get_volumes()
    point = small_cluster.create_bookmark()["point"]
    with open(volume["path"], "r+b") as file:
        file.write(DATA)
    wait_for_reason(small_cluster, "another program has written")
    small_cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert read_export(volume["nbd_uri"], len(DATA)) == bytes(len(DATA))
    small_cluster.wait_for_group_status(health="ok")


def test_bare_host_ignores_a_volume_that_has_left_the_configuration(small_cluster, scratch_directory):
    config = get_config_path(small_cluster).read_text()
    configure_volume(small_cluster, "old", scratch_directory / "missing")
    wait_until(lambda: "'old'" in str(small_cluster.run_admin_command("host", "list")), "the inventory")
    get_config_path(small_cluster).write_text(config)
    (scratch_directory / "disk").write_bytes(DATA)
    configure_volume(small_cluster, "data", scratch_directory / "disk")
    wait_for_export(get_volume_uri(small_cluster, "data"))
    result = small_cluster.run_admin_command("group", "create", "other", "host0")
    assert [volume["name"] for volume in result["volumes"]] == ["data"]


def test_program_that_writes_nothing_needs_no_command(small_cluster):
    open(small_cluster.get_volumes()[0]["path"], "r+b").close()
    wait_until(lambda: "foreign_writer_detected" in small_cluster.read_log("host0"), "the detection")
    small_cluster.wait_for_group_status(health="ok")


def test_removed_volume_that_returns_by_a_reload_is_served_unprotected(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="4MiB", rtt="2ms", mode="sync")
    short_config = get_config_path(cluster).read_text()
    (scratch_directory / "disk").write_bytes(DATA)
    uri = protect_volume(cluster, "data", scratch_directory / "disk")
    full_config = get_config_path(cluster).read_text()
    cluster.stop_nodes("host0")
    get_config_path(cluster).write_text(short_config)
    cluster.start_nodes("host0")
    cluster.run_admin_command("volume", "remove", "group0", "data", yes=True)
    cluster.wait_for_group_status(health="ok")
    get_config_path(cluster).write_text(full_config)
    cluster.signal_nodes(signal.SIGHUP, "host0")
    wait_for_export(uri)
    run_command("qemu-io", "--format=raw", "--cmd", "write 0 4k", uri, timeout_seconds=30)
    cluster.wait_for_group_status(health="ok")


def test_failover_is_remembered_although_volumes_were_absent_in_alternate_runs(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=2, appliances=1, volume_size="4MiB", rtt="2ms")
    full_config = get_config_path(cluster).read_text()
    header, *tables = full_config.split("[[volume]]")

    def restart_host(config):
        cluster.kill_nodes("host0")
        get_config_path(cluster).write_text(config)
        cluster.start_nodes("host0")

    restart_host(f"{header}[[volume]]{tables[1]}")
    for mode in ("sync", "async") * 2:
        with contextlib.suppress(CommandError):
            cluster.run_admin_command("group", "set-mode", "group0", mode, timeout="1s")
    restart_host(f"{header}[[volume]]{tables[0]}")
    cluster.fail_over()
    wait_until(lambda: "group_fenced" in cluster.read_log("host0"), "the fence")
    cluster.stop_nodes("host0", "source0")
    cluster.start_nodes("host0")
    restart_host(full_config)
    with pytest.raises(CommandError, match="not permitted"):
        run_command(
            "qemu-io", "--format=raw", "--cmd", "write 0 4k", get_volume_uri(cluster, VOLUME), timeout_seconds=30
        )


def test_growth_of_a_block_device_leaves_no_gap(storage, small_cluster):
    backing_path = storage.create_file("disk")
    device = storage.attach_loop_device(backing_path)
    uri = protect_volume(small_cluster, "data", device)
    gaps = small_cluster.list_points()["gaps"]
    resize_loop_device(device, backing_path, 32 * MEBIBYTE)
    with open(backing_path, "r+b") as file:
        os.pwrite(file.fileno(), DATA, 20 * MEBIBYTE)
    assert not small_cluster.run_admin_command("volume", "grow", "group0", "data", "32MiB")["unconfirmed_hosts"]
    assert read_export(uri, len(DATA), 20 * MEBIBYTE) == DATA
    assert read_point(small_cluster, "data", len(DATA), 20 * MEBIBYTE) == DATA
    assert small_cluster.list_points()["gaps"] == gaps


def test_open_reader_leaves_the_health_ok(small_cluster):
    (volume,) = small_cluster.get_volumes()
    with open(volume["path"], "rb"):
        small_cluster.run_load(duration=4)
    assert "foreign_writer_detected" not in small_cluster.read_log("host0")


def write_until_other_writer_is_reported(cluster, handle, timeout_seconds):
    def write_and_check_reasons():
        handle.pwrite(DATA[:4096], MEBIBYTE)
        return "another program has written" in str(cluster.get_group_status()["reasons"])

    wait_until(write_and_check_reasons, "the reason", timeout_seconds)


@pytest.mark.parametrize("is_mapped", [False, True])
@pytest.mark.parametrize("is_device", [False, True])
def test_open_writer_of_a_busy_volume_is_reported(storage, small_cluster, is_device, is_mapped):
    path = storage.create_file("disk")
    if is_device:
        # Other tests scan the nodes in /dev, and inotify merges their events with this test's.
        device_number = os.stat(storage.attach_loop_device(path)).st_rdev
        path = storage.mount("nodes", "-t", "tmpfs", "tmpfs") / "disk"
        os.mknod(path, stat.S_IFBLK | 0o600, device_number)
    uri = protect_volume(small_cluster, "data", path, has_separate_state=is_device)
    with connect_nbd(uri) as handle, open(path, "r+b", buffering=0) as file:
        handle.pwrite(DATA[:4096], MEBIBYTE)
        (mmap.mmap(file.fileno(), 4096) if is_mapped else file).write(DATA[:4096])
        write_until_other_writer_is_reported(small_cluster, handle, timeout_seconds=30)
    assert "foreign_writer_detected volume=host0-vol0" not in small_cluster.read_log("host0")


def test_write_through_another_node_of_a_busy_device_is_reported(storage, small_cluster):
    device_number = os.stat(storage.attach_loop_device(storage.create_file("disk"))).st_rdev
    node_directory = storage.mount("nodes", "-t", "tmpfs", "tmpfs")
    for name in ["configured", "other"]:
        os.mknod(node_directory / name, stat.S_IFBLK | 0o600, device_number)
    with connect_nbd(
        protect_volume(small_cluster, "data", node_directory / "configured", has_separate_state=True)
    ) as handle:
        handle.pwrite(DATA[:4096], MEBIBYTE)
        (node_directory / "other").write_bytes(DATA[:4096])
        write_until_other_writer_is_reported(small_cluster, handle, timeout_seconds=10)


def test_mapped_writer_is_reported_after_a_reader_has_closed_the_volume(small_cluster):
    (volume,) = small_cluster.get_volumes()
    with connect_nbd(volume["nbd_uri"]) as handle, open(volume["path"], "r+b") as file:
        with open(volume["path"], "rb"):
            wait_until(lambda: "open_volume_compared" in small_cluster.read_log("host0"), "the first comparison")
        small_cluster.run_load(duration=4)
        handle.pwrite(DATA[:4096], MEBIBYTE)
        mmap.mmap(file.fileno(), 4096).write(DATA[:4096])
        write_until_other_writer_is_reported(small_cluster, handle, timeout_seconds=10)


def test_file_with_the_name_of_the_cache_probe_is_not_overwritten(storage, small_cluster):
    other_path = storage.directory / "disk.cached"
    other_path.write_bytes(DATA)
    write_export(protect_volume(small_cluster, "data", storage.create_file("disk"), has_separate_state=True), DATA)
    assert other_path.read_bytes() == DATA
