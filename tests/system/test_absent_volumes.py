"""A synchronous stream acknowledges the writes to its other volumes while one is missing or refused."""

import concurrent.futures
import contextlib
import fcntl
import os
import shutil
import signal
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, run_command, wait_until
from harness.production_storage import (
    MEBIBYTE,
    get_config_path,
    read_export,
    read_image_volume,
    wait_for_export,
    wait_for_reason,
    write_export,
)

BLOCK_BYTES = 4096
SUFFIXES = ["", ".tidemark"]


@pytest.fixture
def cluster(start_cluster):
    """Its two volumes share a stream. Each has a write."""
    cluster = start_cluster(hosts=1, volumes_per_host=2, appliances=1, volume_size="1MiB", rtt="2ms", mode="sync")
    write_volumes(cluster.get_volumes(), 1)
    return cluster


def write_volumes(volumes, value):
    for volume in volumes:
        command = f"write -P {value} 0 {BLOCK_BYTES}"
        run_command("qemu-io", "--format=raw", "--cmd", command, volume["nbd_uri"], timeout_seconds=30)


def make_block(value):
    return bytes([value]) * BLOCK_BYTES


def move_files(volume, source_suffix, target_suffix, suffixes=SUFFIXES):
    for suffix in suffixes:
        os.rename(f"{volume['path']}{suffix}{source_suffix}", f"{volume['path']}{suffix}{target_suffix}")


def save_files(volume):
    for suffix in SUFFIXES:
        shutil.copy2(f"{volume['path']}{suffix}", f"{volume['path']}{suffix}.old")


def assert_volume_is_refused(cluster, volume):
    wait_until(lambda: f"volume_refused volume={volume['name']}" in cluster.read_log("host0"), "the refusal")
    with pytest.raises(nbd.Error), connect_nbd(volume["nbd_uri"]):
        pass


@pytest.mark.parametrize("stop", ["stop_nodes", "kill_nodes"])
@pytest.mark.parametrize("suffixes", [[""], SUFFIXES])
def test_missing_volume_blocks_no_write_and_resumes_when_it_returns(cluster, stop, suffixes):
    absent, *others = cluster.get_volumes()
    getattr(cluster, stop)("host0")
    move_files(absent, "", ".away", suffixes)
    cluster.start_nodes("host0")
    write_volumes(others, 2)
    getattr(cluster, stop)("host0")
    cluster.start_nodes("host0")
    write_volumes(others, 3)
    assert cluster.get_group_status()["health"] != "ok"

    move_files(absent, ".away", "", reversed(suffixes))
    wait_for_export(absent["nbd_uri"])
    assert read_export(absent["nbd_uri"], BLOCK_BYTES) == make_block(1)
    write_volumes(cluster.get_volumes(), 4)
    cluster.wait_for_group_status(health="ok")
    assert cluster.hash_new_point() == cluster.hash_production()


def test_disk_of_a_killed_splitter_is_served_after_a_start_without_its_write_log(cluster):
    absent, _ = cluster.get_volumes()
    process_id = cluster.get_node("host0")["pid"]
    with connect_nbd(absent["nbd_uri"]) as handle:
        for value in range(2, 50):
            handle.pwrite(make_block(value), 0)
        os.kill(process_id, signal.SIGSTOP)  # Before the next copy of the write log.
        cluster.kill_nodes("host0")
    suffixes = [*SUFFIXES, ".tidemark.writes"]
    move_files(absent, "", ".away", suffixes)
    cluster.start_nodes("host0")
    wait_for_reason(cluster, "is missing")
    cluster.stop_nodes("host0")
    move_files(absent, ".away", "", suffixes)
    cluster.start_nodes("host0")
    assert read_export(absent["nbd_uri"], BLOCK_BYTES) == make_block(value)


def test_failover_has_the_writes_of_the_missing_volume_and_the_later_ones_of_the_others(cluster):
    absent, *others = cluster.get_volumes()
    cluster.kill_nodes("host0")
    move_files(absent, "", ".away")
    cluster.start_nodes("host0")
    wait_for_reason(cluster, "is missing")
    with pytest.raises(CommandError, match="needs every volume"):
        cluster.fail_over(planned=True)
    write_volumes(others, 2)
    cluster.kill_site("source")
    image = cluster.fail_over()
    assert read_image_volume(image, absent["name"], BLOCK_BYTES) == make_block(1)
    for volume in others:
        assert read_image_volume(image, volume["name"], BLOCK_BYTES) == make_block(2)


def test_reason_names_an_absence_record_that_cannot_be_stored(cluster):
    absent, *others = cluster.get_volumes()
    cluster.stop_nodes("host0")
    move_files(absent, "", ".away")
    path = Path(cluster.get_node("host0")["data_directory"]) / "absences"
    path.touch()
    cluster.start_nodes("host0")
    wait_for_reason(cluster, str(path))
    path.unlink()
    write_volumes(others, 2)


def test_old_copy_of_the_missing_volume_is_refused_and_can_be_accepted(cluster):
    absent, *others = cluster.get_volumes()
    cluster.stop_nodes("host0")
    save_files(absent)
    cluster.start_nodes("host0")
    write_volumes([absent], 2)
    cluster.stop_nodes("host0")
    move_files(absent, "", ".away")
    cluster.start_nodes("host0")
    write_volumes(others, 3)
    move_files(absent, ".old", "", reversed(SUFFIXES))
    wait_for_reason(cluster, "older than the recovery copy")
    assert_volume_is_refused(cluster, absent)
    write_volumes(others, 4)

    cluster.run_admin_command("volume", "accept", "group0", absent["name"], keep="recovery", yes=True)
    assert read_export(absent["nbd_uri"], BLOCK_BYTES) == make_block(2)
    write_volumes(others, 5)
    assert cluster.hash_new_point() == cluster.hash_production()


def test_old_copy_of_a_volume_that_was_written_during_the_absence_is_refused(cluster):
    absent, other = cluster.get_volumes()
    cluster.stop_nodes("host0")
    save_files(other)
    move_files(absent, "", ".away")
    cluster.start_nodes("host0")
    write_volumes([other], 2)
    cluster.stop_nodes("host0")
    move_files(absent, ".away", "")
    move_files(other, ".old", "")
    cluster.start_nodes("host0")
    assert_volume_is_refused(cluster, other)


def test_volumes_that_were_missing_in_alternate_runs_resume_when_both_are_present(cluster):
    first, second = cluster.get_volumes()
    cluster.stop_nodes("host0")
    move_files(first, "", ".away")
    cluster.start_nodes("host0")
    write_volumes([second], 2)
    cluster.stop_nodes("host0")
    move_files(first, ".away", "")
    move_files(second, "", ".away")
    cluster.start_nodes("host0")
    write_volumes([first], 3)
    move_files(second, ".away", "", reversed(SUFFIXES))
    cluster.wait_for_group_status(health="ok")
    write_volumes([first, second], 4)
    assert cluster.hash_new_point() == cluster.hash_production()


def test_removal_of_the_missing_volume_resumes_the_points(cluster):
    absent, *others = cluster.get_volumes()
    cluster.stop_nodes("host0")
    Path(absent["path"]).unlink()
    cluster.start_nodes("host0")
    write_volumes(others, 2)
    cluster.run_admin_command("volume", "remove", "group0", absent["name"], yes=True)
    write_volumes(others, 3)
    cluster.create_bookmark()


def test_volume_returns_after_a_change_to_asynchronous_mode(cluster):
    absent, other = cluster.get_volumes()
    cluster.stop_nodes("host0")
    move_files(absent, "", ".away")
    cluster.start_nodes("host0")
    write_volumes([other], 2)
    cluster.run_admin_command("group", "set-mode", "group0", "async")
    write_export(other["nbd_uri"], make_block(3))
    move_files(absent, ".away", "", reversed(SUFFIXES))
    cluster.wait_for_group_status(health="ok")
    assert cluster.hash_new_point() == cluster.hash_production()


def test_missing_volume_resumes_after_the_removal_of_the_other(cluster):
    absent, other = cluster.get_volumes()
    cluster.stop_nodes("host0")
    move_files(absent, "", ".away")
    cluster.start_nodes("host0")
    write_volumes([other], 2)
    cluster.run_admin_command("volume", "remove", "group0", other["name"], yes=True)
    wait_until(lambda: "volume_released" in cluster.read_log("host0"), "the release")
    move_files(absent, ".away", "", reversed(SUFFIXES))
    cluster.wait_for_group_status(health="ok")
    write_volumes([absent], 3)


def test_rollback_continues_when_its_volumes_appear_one_after_the_other(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=2, appliances=1, volume_size="4MiB", rtt="2ms")
    first, second = cluster.get_volumes(host="host0")
    write_export(first["nbd_uri"], make_block(1))
    write_export(cluster.get_volumes(host="host1")[0]["nbd_uri"], os.urandom(4 * MEBIBYTE))
    point, hashes = cluster.create_bookmark()["point"], cluster.hash_production()
    write_export(first["nbd_uri"], make_block(2))
    write_export(cluster.get_volumes(host="host1")[0]["nbd_uri"], bytes(4 * MEBIBYTE))
    cluster.create_bookmark()
    # The slow link keeps host1 overwriting after host0 has finished.
    cluster.set_link(bandwidth="200KB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(cluster.run_admin_command, "rollback", "group0", at=point, yes=True)
        wait_until(lambda: "restore_round_finished round=2" in cluster.read_log("host0"), "the overwrite", 30)
        cluster.suspend_nodes("host1")
        cluster.kill_nodes("host0")
        with open(second["path"]) as second_file:
            fcntl.flock(second_file, fcntl.LOCK_EX)
            with open(first["path"]) as first_file:
                fcntl.flock(first_file, fcntl.LOCK_EX)
                cluster.start_nodes("host0")
                wait_until(lambda: "group_session_error" in cluster.read_log("host0"), "the assignment", 30)
            wait_until(
                lambda: f"volume={second['name']} cannot" in str(cluster.get_group_status()["reasons"]), "the open"
            )
        cluster.set_link(bandwidth="1GB/s")
        cluster.resume_nodes("host1")
        rollback.result()
    cluster.wait_for_group_status(health="ok")
    assert cluster.hash_production() == hashes


def test_synchronous_growth_beside_an_absent_volume_is_unconfirmed(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=2, appliances=1, volume_size="1MiB", mode="sync", rtt="4ms")
    volume, other = cluster.get_volumes()
    write_volumes([volume, other], 1)
    cluster.stop_nodes("host0")
    move_files(other, "", ".away")
    cluster.start_nodes("host0")
    write_volumes([volume], 2)
    with open(volume["path"], "ab") as file:
        file.write(b"x" * (1 << 20))
    result = cluster.run_admin_command("volume", "grow", "group0", volume["name"], "2MiB")
    assert result["unconfirmed_hosts"] == ["host0"] and "may serve the old size" in result["warnings"][0]


def require_acknowledged_write(volume, value):
    writer = nbd.NBD()
    writer.connect_uri(volume["nbd_uri"])
    cookie = writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block(value))), 0)
    while not writer.aio_command_completed(cookie):
        if not writer.poll(8000):
            pytest.fail("the write was not acknowledged")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no consistent image could have the write")
def test_volume_that_goes_missing_during_a_synchronous_resync_blocks_no_write(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=2, appliances=1, volume_size="16MiB", rtt="2ms", mode="sync")
    absent, other = cluster.get_volumes()
    write_volumes([absent, other], 1)
    cluster.stop_nodes("host0")
    Path(absent["path"]).write_bytes(os.urandom(16 * MEBIBYTE))
    cluster.start_nodes("host0")
    wait_for_reason(cluster, "is refused")
    cluster.set_link(bandwidth="1MB/s")
    cluster.run_admin_command("volume", "accept", "group0", absent["name"], keep="production", yes=True)
    wait_until(lambda: cluster.get_group_status()["resync_bytes_total"] > 0, "the start of the resync")
    cluster.kill_nodes("host0")
    move_files(absent, "", ".away")
    cluster.start_nodes("host0")
    require_acknowledged_write(other, 3)


def test_volume_that_is_missing_before_the_change_to_synchronous_mode_blocks_no_write(cluster):
    absent, other = cluster.get_volumes()
    cluster.run_admin_command("group", "set-mode", "group0", "async")
    cluster.set_link(down=True)
    write_export(absent["nbd_uri"], make_block(2))
    cluster.kill_nodes("host0", "source0")
    move_files(absent, "", ".away")
    cluster.set_link(up=True)
    cluster.start_nodes("source0", "host0")
    wait_for_reason(cluster, "is missing")
    with contextlib.suppress(CommandError):
        cluster.run_admin_command("group", "set-mode", "group0", "sync", timeout="3s")
    cluster.stop_nodes("host0")
    cluster.start_nodes("host0")
    require_acknowledged_write(other, 3)
    cluster.kill_site("source")
    image = cluster.fail_over()
    assert [read_image_volume(image, volume["name"], 1)[0] for volume in [absent, other]] in ([1, 1], [2, 1], [2, 3])


def test_dry_runs_name_a_missing_volume(cluster):
    def list_warnings(command, **options):
        return str(cluster.run_admin_command(command, "group0", dry_run=True, **options)["warnings"])

    point = cluster.create_bookmark()["point"]
    absent, _ = cluster.get_volumes()
    assert "corrected" not in list_warnings("rollback", at=point)
    cluster.stop_nodes("host0")
    move_files(absent, "", ".away")
    config_path = get_config_path(cluster)
    config_path.write_text(config_path.read_text().replace(f'name = "{absent["name"]}"', 'name = "renamed"'))
    cluster.start_nodes("host0")
    problem = f"until this is corrected: host=host0: volume={absent['name']}"
    wait_until(lambda: problem in list_warnings("rollback", at=point), "the rollback's warning")
    cluster.fail_over()
    wait_until(lambda: problem in list_warnings("failback"), "the failback's warning")
    with pytest.raises(CommandError, match=f"volume={absent['name']} is not in the host's configuration"):
        cluster.run_admin_command("failback", "group0", yes=True)


def test_dry_run_of_a_failback_accepts_a_refused_disk(cluster):
    refused, _ = cluster.get_volumes()
    cluster.create_bookmark()
    cluster.stop_nodes("host0")
    move_files(refused, "", ".away", [""])
    cluster.start_nodes("host0")
    wait_until(lambda: "is refused" in str(cluster.get_group_status(site="recovery")["reasons"]), "the refusal")
    cluster.fail_over()
    assert "corrected" not in str(cluster.run_admin_command("failback", "group0", dry_run=True))
    cluster.run_admin_command("failback", "group0", yes=True)
