"""Every rollback ends, and production has the outcome that its command reports."""

import concurrent.futures
import os
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, run_command, wait_until
from harness.contract import VolumeModel, expect_failure
from harness.restores import fail_back, roll_back, wait_for_restore_phase

from harness.segment_damage import corrupt_stored_block

MIB = 1 << 20


@pytest.fixture
def start_small_cluster(start_cluster):
    return lambda **options: start_cluster(**({"volumes_per_host": 1, "volume_size": "4MiB", "rtt": "4ms"} | options))


def write_two_versions(cluster):
    """Returns a model of the newer version, the older one's point and its content. host1's volume differs most."""
    model = VolumeModel(cluster.get_volumes())
    for _ in range(2):
        older = (cluster.create_bookmark()["point"], model.contents)
        model.write_extents("host0-vol0", [(0, 4096)])
        model.write_extents("host1-vol0", [(0, 4 * MIB)])
    cluster.create_bookmark()
    return model, *older


def wait_for_finished_part(cluster, host, log_offset=0):
    wait_until(lambda: "restore_round_finished" in cluster.read_log(host)[log_offset:], f"the round of host={host}")


def accept_recovery_copy(cluster, name):
    wait_until(
        lambda: cluster.run_admin_command("volume", "accept", "group0", name, keep="recovery", yes=True),
        f"the acceptance of volume={name}",
    )


def list_source_hosts(cluster):
    try:
        return cluster.get_group_status(site="source")["hosts"]
    except CommandError as error:
        if error.code != "not_found":
            raise
        return []


def replace_volume(cluster, name):
    cluster.run_admin_command("volume", "remove", "group0", name, yes=True)
    cluster.run_admin_command("volume", "add", "group0", f"{name[:5]}:{name}")


def test_host_that_finished_an_abandoned_rollback_is_refused(start_small_cluster):
    cluster = start_small_cluster()
    model, point, _ = write_two_versions(cluster)
    cluster.set_link(bandwidth="1MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(roll_back, cluster, point)
        wait_for_restore_phase(cluster, "overwrite")
        cluster.kill_nodes("host1")
        wait_for_finished_part(cluster, "host0")
        cluster.kill_nodes("host0")
        cluster.fail_over(exclude_host="host0")
        with pytest.raises(CommandError):
            rollback.result()
    cluster.set_link(bandwidth="2GB/s")
    cluster.start_nodes("host1")
    fail_back(cluster)
    cluster.start_nodes("host0")
    wait_until(lambda: "was interrupted" in str(cluster.get_group_status()["reasons"]), "the refusal")
    with pytest.raises(nbd.Error):
        hash_volumes({"volumes": cluster.get_volumes(host="host0")})
    accept_recovery_copy(cluster, "host0-vol0")
    assert cluster.hash_new_point() == cluster.hash_production() == model.get_hashes()


@pytest.mark.parametrize("loses_disk", [False, True])
def test_restart_does_not_undo_a_rollback_of_some_volumes(start_small_cluster, loses_disk):
    cluster = start_small_cluster(mode="sync")
    model, point, model.contents = write_two_versions(cluster)
    cluster.set_link(bandwidth="1MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(roll_back, cluster, point, volume=list(model.contents))
        wait_for_restore_phase(cluster, "overwrite")
        cluster.kill_nodes("host0", "host1")
        cluster.set_link(bandwidth="2GB/s")
        log_offset = len(cluster.read_log("host0"))
        cluster.start_nodes("host0")
        wait_for_finished_part(cluster, "host0", log_offset)
        cluster.stop_nodes("host0")
        cluster.start_nodes("host1")
        wait_until(
            lambda: cluster.get_group_status(site="recovery")["state"] != "rolling_back", "the end of the rollback"
        )
        if loses_disk:
            os.unlink(model.volumes[0]["path"])
        cluster.start_nodes("host0")
        if loses_disk:
            accept_recovery_copy(cluster, "host0-vol0")
        rollback.result()
    assert cluster.hash_new_point() == cluster.hash_production() == model.get_hashes()


@pytest.mark.parametrize("command", [("volume", "remove", "group0", "host0-vol0"), ("group", "delete", "group0")])
def test_volume_that_leaves_the_group_after_a_successful_rollback_is_served(start_small_cluster, command):
    cluster = start_small_cluster()
    model, point, model.contents = write_two_versions(cluster)
    cluster.set_link(bandwidth="1MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(roll_back, cluster, point)
        wait_for_restore_phase(cluster, "overwrite")
        cluster.kill_nodes("host1")
        wait_for_finished_part(cluster, "host0")
        log_offset = len(cluster.read_log("host1"))
        cluster.start_nodes("host1")
        wait_until(lambda: "epoch_opened" in cluster.read_log("host1")[log_offset:], "the return of host1")
        cluster.kill_nodes("host0")
        cluster.set_link(bandwidth="2GB/s")
        wait_until(lambda: cluster.get_group_status(site="recovery")["state"] != "rolling_back", "the rollback's end")
        cluster.run_admin_command(*command, yes=True)
        wait_until(lambda: not any(host["name"] == "host0" for host in list_source_hosts(cluster)), "the release")
        cluster.start_nodes("host0")
        wait_until(lambda: "volume_released" in cluster.read_log("host0"), "the release at host0")
    assert hash_volumes({"volumes": model.volumes[:1]}) == model.get_hashes("host0")


def test_rollback_waits_for_a_backlog_inside_another_hosts_gap(start_small_cluster):
    cluster = start_small_cluster()
    point = cluster.create_bookmark()["point"]
    cluster.set_link(bandwidth="200kB/s")
    cluster.kill_nodes("host1")
    VolumeModel(cluster.get_volumes()).write_extents("host0-vol0", [(0, MIB // 4)] * 40)
    cluster.start_nodes("host1")
    assert roll_back(cluster, point)["undo_is_complete"]


@pytest.mark.parametrize("fault", ["dead_host", "refused_volume"])
def test_rollback_of_some_volumes_is_cancelled_despite_a_load(start_small_cluster, fault):
    cluster = start_small_cluster(volumes_per_host=4, volume_size="1GiB")
    point = cluster.create_bookmark()["point"]
    cluster.kill_nodes("host1")
    loaded_volumes = cluster.get_volumes(name="host0-vol1")
    if fault == "refused_volume":
        missing_volume, *loaded_volumes = cluster.get_volumes(host="host1")
        os.unlink(missing_volume["path"])
        cluster.start_nodes("host1")
    cluster.start_load(loaded_volumes, rate=200)
    assert "was cancelled" in expect_failure(1, roll_back, cluster, point, volume="host0-vol0")


def test_rollback_that_would_restore_nothing_is_refused(start_small_cluster):
    cluster = start_small_cluster()
    point = cluster.create_bookmark()["point"]
    for name in ["host0-vol0", "host1-vol0"]:
        replace_volume(cluster, name)
    assert "has been removed" in expect_failure(1, roll_back, cluster, point)


def test_refused_failover_leaves_a_rollback_running(start_small_cluster):
    cluster = start_small_cluster()
    unservable_point = cluster.create_bookmark()["point"]
    for name in ["host0-vol0", "host1-vol0"]:
        replace_volume(cluster, name)
    model, point, model.contents = write_two_versions(cluster)
    cluster.set_link(bandwidth="1MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(roll_back, cluster, point)
        wait_for_restore_phase(cluster, "overwrite")
        assert "has been removed" in expect_failure(1, cluster.fail_over, at=unservable_point)
        cluster.set_link(bandwidth="2GB/s")
        assert rollback.result()["undo_bookmark"]
    assert cluster.hash_production() == model.get_hashes()


def test_rollback_to_a_lost_block_is_suspended_and_can_be_undone(start_small_cluster):
    cluster = start_small_cluster(journal_copies=1)
    model = VolumeModel(cluster.get_volumes())
    incomplete_point = cluster.create_bookmark()["point"]
    replace_volume(cluster, "host1-vol0")
    model.write_extents("host0-vol0", [(0, MIB), (2 * MIB, 4096)])
    lost_block = model.contents["host0-vol0"][2 * MIB :][:4096]
    point = cluster.create_bookmark()["point"]
    model.write_extents("host0-vol0", [(0, MIB), (2 * MIB, 4096)])
    cluster.create_bookmark()
    corrupt_stored_block(cluster.directory.glob("**/copies/*/journal/segment-*"), lost_block)
    message = expect_failure(1, roll_back, cluster, point)
    assert "suspended" in message and "volume=host0-vol0 from offset=" in message
    assert "lacks volumes of hosts=host1" in expect_failure(1, roll_back, cluster, incomplete_point)
    roll_back(cluster, message.split("bookmark=")[1].split(",")[0])
    assert cluster.hash_production() == cluster.hash_new_point() == model.get_hashes()


def test_rollback_frees_space_before_it_allocates(start_small_cluster, mount_small_disk):
    chunk_bytes, data_bytes, high_offset = 16 * MIB, 160 * MIB, 1024 * MIB
    cluster = start_small_cluster(hosts=1, volume_size="2GiB", journal_size="1GiB")
    (volume,) = cluster.get_volumes()
    directory = Path(volume["path"]).parent
    cluster.stop_nodes("host0")
    saved_directory = directory.rename(cluster.directory / "saved")
    directory.mkdir()
    mount_small_disk(directory)
    run_command("cp", "--archive", "--sparse=always", f"{saved_directory}/.", directory)
    cluster.start_nodes("host0")
    chunk = b"\x01" * chunk_bytes
    with connect_nbd(volume["nbd_uri"]) as handle:
        for offset in range(0, data_bytes, chunk_bytes):
            handle.pwrite(chunk, offset)
        point = cluster.create_bookmark()["point"]
        for offset in range(0, data_bytes, chunk_bytes):
            handle.trim(chunk_bytes, offset)
            handle.pwrite(chunk, high_offset + offset)
    roll_back(cluster, point)
    with connect_nbd(volume["nbd_uri"]) as handle:
        for offset in range(0, data_bytes, chunk_bytes):
            assert handle.pread(chunk_bytes, offset) == chunk
            assert handle.pread(chunk_bytes, high_offset + offset) == bytes(chunk_bytes)
