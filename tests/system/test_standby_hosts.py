"""Standby disks follow the journal, resume after restarts, and are compared or refilled if they cannot be trusted."""

import contextlib
import os
import signal
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.contract import VolumeModel, expect_failure
from harness.restores import hash_salvage, roll_back, save_volume_files
from harness.site_restores import MEMBERS, recover_site, restore_stopped_site, save_directories, write_last_blocks

MIB = 1 << 20
VOLUME_BYTES = 16 * MIB
VOLUME = "host0-vol0"
CLUSTER_OPTIONS = {"standby": True, "hosts": 1, "appliances": 1, "volume_size": VOLUME_BYTES, "rtt": "2ms"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**CLUSTER_OPTIONS, volumes_per_host=1)


def create_filled_model(cluster):
    model = VolumeModel(cluster.get_volumes())
    model.write_extents(VOLUME, [(0, VOLUME_BYTES)])
    return model


def get_standby_volume(cluster):
    return cluster.get_status()["standby_volumes" if cluster.production_site == "source" else "volumes"][0]


def wait_for_standby(cluster, model):
    path = Path(get_standby_volume(cluster)["path"])
    wait_until(lambda: path.exists() and path.read_bytes() == model.contents[VOLUME], f"the copy at path={path}", 40)
    cluster.wait_for_switchover_readiness(timeout_seconds=40)


def wait_for_standby_reason(cluster, text):
    wait_until(lambda: text in str(cluster.get_group_status()["standby"]["reasons"]), f"a reason with {text!r}", 40)


def switch_over(cluster, model):
    model.volumes = cluster.switch_over()["volumes"]
    for volume in model.volumes:
        with connect_nbd(volume["nbd_uri"]) as handle:
            is_equal = handle.pread(handle.get_size(), 0) == model.contents[volume["name"]]
        assert is_equal, f"volume={volume['name']} differs from the model"
    model.check_replication(cluster)


def count_scans(cluster, host):
    return cluster.read_log(host).count("standby_comparison_started")


def check_clients_are_refused(volume):
    with pytest.raises(nbd.Error), connect_nbd(volume["nbd_uri"]):
        pass


def overwrite_file_block(volume, block_index):
    with open(volume["path"], "r+b") as file:
        file.seek(block_index * 4096)
        file.write(os.urandom(4096))


def install_blank_host(cluster, volume):
    path = Path(volume["path"])
    cluster.stop_nodes(volume["host"])
    for file_path in path.parent.glob(f"{path.name}*"):
        file_path.unlink()
    path.write_bytes(bytes(VOLUME_BYTES))
    cluster.replace_data_directory(volume["host"])
    cluster.start_nodes(volume["host"])


def test_switchovers_and_restarts_transfer_only_changes(cluster):
    model = create_filled_model(cluster)
    check_clients_are_refused(get_standby_volume(cluster))
    for stop_splitter in [cluster.stop_nodes, cluster.kill_nodes]:
        wait_for_standby(cluster, model)
        stop_splitter("standby0")
        model.write_blocks()
        cluster.start_nodes("standby0")
    wait_for_standby(cluster, model)
    switch_over(cluster, model)

    initial_traffic = cluster.run_cluster_command("link")
    for index in range(4):
        model.write_extents(VOLUME, [(index * MIB, 3 * MIB)])
        switch_over(cluster, model)
        check_clients_are_refused(get_standby_volume(cluster))
    traffic = cluster.run_cluster_command("link")
    for counter in ["to_recovery_bytes", "to_source_bytes"]:
        assert traffic[counter] - initial_traffic[counter] < 4 * 3 * MIB + VOLUME_BYTES / 2
    assert (count_scans(cluster, "standby0"), count_scans(cluster, "host0")) == (1, 0)


def test_disk_that_changed_outside_the_splitter_is_compared(cluster):
    model = create_filled_model(cluster)
    (volume,) = model.volumes
    wait_for_standby(cluster, model)
    overwrite_file_block(volume, 1281)
    model.contents = {VOLUME: Path(volume["path"]).read_bytes()}
    wait_until(lambda: "foreign_writer_detected" in cluster.read_log("host0"), "the detection of the write", 40)
    assert "another program" in expect_failure(1, cluster.switch_over)
    with contextlib.suppress(CommandError):  # It reports the mismatch that it repairs.
        cluster.run_admin_command("verify", "group0", repair=True)
    cluster.wait_for_group_status(health="ok", timeout_seconds=40)
    switch_over(cluster, model)

    wait_for_standby(cluster, model)
    overwrite_file_block(volume, 1283)
    wait_for_standby(cluster, model)

    cluster.stop_nodes("host0")
    overwrite_file_block(volume, 1285)
    cluster.start_nodes("host0")
    wait_for_standby(cluster, model)

    cluster.stop_nodes("host0")
    restore_snapshot = save_volume_files(cluster, volume)
    cluster.start_nodes("host0")
    model.write_blocks()
    wait_for_standby(cluster, model)
    cluster.stop_nodes("host0")
    restore_snapshot()
    cluster.start_nodes("host0")
    wait_for_standby(cluster, model)
    switch_over(cluster, model)


def test_replaced_disk_is_filled_unless_it_has_unrelated_data(cluster):
    model = create_filled_model(cluster)
    wait_for_standby(cluster, model)
    path = Path(get_standby_volume(cluster)["path"])
    cluster.stop_nodes("standby0")
    unrelated_data = os.urandom(VOLUME_BYTES)
    path.write_bytes(unrelated_data)
    cluster.start_nodes("standby0")
    model.write_blocks()
    wait_for_standby_reason(cluster, "--overwrite")
    assert "--overwrite" in expect_failure(1, cluster.switch_over)
    assert path.read_bytes() == unrelated_data

    install_blank_host(cluster, get_standby_volume(cluster))
    wait_for_standby(cluster, model)

    cluster.run_admin_command("standby", "remove", "group0", yes=True)
    wait_until(lambda: "group_released" in cluster.read_log("standby0"), "the release of the standby", 40)
    check_clients_are_refused(get_standby_volume(cluster))
    model.write_blocks()
    cluster.run_admin_command("standby", "add", "group0", "host0=standby0")
    wait_for_standby(cluster, model)
    switch_over(cluster, model)


def test_standby_follows_volume_changes(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, volumes_per_host=2)
    model = create_filled_model(cluster)
    added_data = os.urandom(MIB)
    for host, data in [("host0", added_data), ("standby0", bytes(MIB))]:
        path = cluster.directory / f"{host}-added.raw"
        path.write_bytes(data)
        with open(cluster.get_node(host)["config"], "a") as config:
            config.write(f'\n[[volume]]\nname = "added"\npath = "{path}"\n')
    cluster.signal_nodes(signal.SIGHUP, "host0")
    wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "host0:added"), "the addition", 40)
    wait_for_standby_reason(cluster, "added")
    assert "added" in expect_failure(1, cluster.switch_over)
    cluster.signal_nodes(signal.SIGHUP, "standby0")

    cluster.run_admin_command("volume", "grow", "group0", VOLUME, VOLUME_BYTES + MIB)
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    model.contents = {VOLUME: model.contents[VOLUME] + bytes(MIB), "added": added_data}
    model.write_extents(VOLUME, [(VOLUME_BYTES - 512, 8192)])
    wait_for_standby(cluster, model)
    switch_over(cluster, model)
    check_clients_are_refused({"nbd_uri": model.volumes[0]["nbd_uri"].replace(model.volumes[0]["name"], "host0-vol1")})
    model.write_blocks()
    switch_over(cluster, model)


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_rollback_to_a_point_of_the_other_direction(start_cluster, mode):
    cluster = start_cluster(**CLUSTER_OPTIONS, volumes_per_host=2, mode=mode)
    model = create_filled_model(cluster)
    point, old_contents = model.check_replication(cluster), model.contents
    model.write_blocks()
    switch_over(cluster, model)
    model.write_blocks()
    new_hashes = model.get_hashes()
    result = roll_back(cluster, point)
    model.contents = old_contents
    assert result["point"] == point and 0 < result["bytes_transferred"] < MIB
    assert cluster.hash_production() == cluster.hash_new_point() == model.get_hashes()
    roll_back(cluster, result["undo_bookmark"])
    roll_back(cluster, point, volume=VOLUME)
    assert cluster.hash_production() == new_hashes | model.get_hashes(VOLUME)
    roll_back(cluster, point)
    switch_over(cluster, model)


def test_blank_disk_is_not_activated_while_the_other_site_is_dead(cluster):
    wait_for_standby(cluster, create_filled_model(cluster))
    volume = get_standby_volume(cluster)
    cluster.kill_site("source")
    cluster.fail_over()
    cluster.switch_over()
    install_blank_host(cluster, volume)
    wait_until(lambda: "it is a standby copy" in cluster.read_log("standby0"), "the refusal", 40)
    check_clients_are_refused(volume)


def test_returning_host_is_saved_and_receives_only_changes(cluster):
    model = create_filled_model(cluster)
    for _ in range(2):
        switch_over(cluster, model)
    replicated_contents = model.contents
    cluster.set_link(down=True)
    model.write_extents(VOLUME, [(MIB, MIB)])
    divergent_hashes, model.contents = model.get_hashes(), replicated_contents
    cluster.kill_site("source")
    model.volumes = cluster.fail_over()["volumes"]
    cluster.set_link(up=True)
    model.write_blocks()
    model.volumes = cluster.switch_over()["volumes"]
    model.write_blocks()

    initial_traffic = cluster.run_cluster_command("link")
    cluster.start_nodes(*cluster.get_node_names(site="source"))
    wait_for_standby(cluster, model)
    switch_over(cluster, model)
    traffic = cluster.run_cluster_command("link")
    assert traffic["to_source_bytes"] - initial_traffic["to_source_bytes"] < VOLUME_BYTES / 2
    (salvage,) = cluster.run_admin_command("salvage", "list", "group0")["salvages"]
    assert hash_salvage(cluster, salvage["salvage"]) == divergent_hashes


def test_standby_disk_keeps_no_write_that_a_restore_of_its_site_has_lost(cluster):
    model = create_filled_model(cluster)
    cluster.create_bookmark()
    wait_for_standby(cluster, model)
    backup = save_directories(cluster, ["recovery0", *MEMBERS])
    for offset in (0, MIB):  # The second round shows that the first is stored as applied.
        model.write_extents(VOLUME, [(offset, 4096)])
        wait_for_standby(cluster, model)
    cluster.kill_site("source")
    names = cluster.get_node_names(site="recovery", running=True)
    restore_stopped_site(cluster, backup)
    cluster.start_nodes(*sorted(names, key=lambda name: name not in MEMBERS))
    wait_until(lambda: recover_site(cluster), "the recovery of the site")
    expected_hashes = write_last_blocks(wait_until(cluster.fail_over, "the failover"))

    assert hash_volumes(cluster.switch_over()) == expected_hashes


def lose_failed_over_write(cluster, is_failed_over_at_backup):
    """Restores the recovery site to before a failed-over write, and returns the standby disk's path and content."""
    model = create_filled_model(cluster)
    cluster.create_bookmark()
    wait_for_standby(cluster, model)
    path = Path(get_standby_volume(cluster)["path"])
    cluster.kill_site("source")
    if is_failed_over_at_backup:
        write_and_wait_for_standby(cluster.fail_over(), path)
    backup = save_directories(cluster, ["recovery0", *MEMBERS])
    image = cluster.fail_over()
    for _ in range(2):  # The second round shows that the first is stored as applied.
        write_and_wait_for_standby(image, path)
    content = path.read_bytes()
    names = cluster.get_node_names(site="recovery", running=True)
    restore_stopped_site(cluster, backup)
    cluster.start_nodes(*sorted(names, key=lambda name: name not in MEMBERS))
    wait_until(lambda: recover_site(cluster), "the recovery of the site")
    return path, content


def write_and_wait_for_standby(image, path):
    block = os.urandom(4096)
    with connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
        handle.pwrite(block, 0)
        handle.flush()
    wait_until(lambda: path.read_bytes().startswith(block), f"the write at path={path}", 40)


def check_overwrite_is_refused(cluster, path, content):
    wait_until(
        lambda: "--overwrite" in str(cluster.get_group_status(site="recovery")) or path.read_bytes() != content,
        "the refusal",
        40,
    )
    if path.read_bytes() != content:
        pytest.fail(f"the standby disk at path={path} was overwritten")


def test_standby_disk_keeps_the_writes_of_a_lost_failover_until_overwrite(cluster):
    path, content = lose_failed_over_write(cluster, is_failed_over_at_backup=False)
    check_overwrite_is_refused(cluster, path, content)
    expected_hashes = write_last_blocks(wait_until(cluster.fail_over, "the failover"))
    cluster.stop_nodes("standby0")
    cluster.start_nodes("standby0")
    check_overwrite_is_refused(cluster, path, content)

    def discard_and_switch_over():
        cluster.run_admin_command("standby", "add", "group0", "host0=standby0", overwrite=True, yes=True)
        return cluster.switch_over()

    assert hash_volumes(wait_until(discard_and_switch_over, "the switchover", 60)) == expected_hashes


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the lost writes are in the backup's generation")
def test_standby_disk_keeps_the_writes_since_a_backup_of_a_failed_over_group(cluster):
    check_overwrite_is_refused(cluster, *lose_failed_over_write(cluster, is_failed_over_at_backup=True))
