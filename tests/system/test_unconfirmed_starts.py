"""What a splitter does when its own files cannot show that its machine and its disks are the current ones."""

import os
import shutil
from pathlib import Path

import nbd
import pytest

import test_lost_clients
from harness import connect_nbd, wait_until
from harness.production_storage import MEBIBYTE, protect_volume, wait_for_reason, write_export
from test_fencing import NEW_BLOCK, OLD_BLOCK
from test_lost_clients import assert_write_is_refused, cut_power, install_old_disk
from test_old_snapshot import find_hold

VOLUME = "host0-vol0"
# A stop digests at most 1 GiB of unreplicated blocks.
BACKLOG_BYTES = 1100 * MEBIBYTE

start_on_tcp = test_lost_clients.start_on_tcp


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", rtt="2ms")


def list_source_appliances(cluster):
    return cluster.get_node_names(role="appliance", site="source")


def prepend_setting(cluster, line):
    config_path = Path(cluster.get_node("host0")["config"])
    config_path.write_text(f"{line}\n{config_path.read_text()}")


def test_other_machine_acknowledges_no_write_while_no_appliance_answers(cluster):
    cluster.create_bookmark()
    cluster.kill_nodes("host0", *list_source_appliances(cluster))
    prepend_setting(cluster, 'machine_id = "other"')
    cluster.start_nodes("host0")
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(NEW_BLOCK)), 0)
        handle.poll(2000)
        is_acknowledged = handle.aio_command_completed(cookie)
        cluster.start_nodes(*list_source_appliances(cluster))
        wait_until(lambda: cluster.run_admin_command("host", "accept", "host0", "other", yes=True), "the request", 60)
        assert not is_acknowledged
        while not handle.aio_command_completed(cookie):
            handle.poll(-1)
    assert cluster.hash_new_point() == cluster.hash_production()


def connect_once_an_appliance_answers(cluster, uri):
    """Returns a handle whose handshake began while every source appliance was down."""
    handle = nbd.NBD()
    handle.aio_connect_uri(uri)
    while handle.aio_is_connecting() and handle.poll(2000):
        pass
    assert handle.aio_is_connecting()
    cluster.start_nodes(*list_source_appliances(cluster))
    while handle.aio_is_connecting():
        handle.poll(-1)
    return handle


def test_snapshot_of_the_host_serves_no_remote_client_before_an_appliance_has_recorded_it(
    cluster, start_on_tcp, scratch_directory
):
    install_current_disk = install_old_disk(cluster, scratch_directory, "async")
    data_directory = cluster.get_node("host0")["data_directory"]
    shutil.copytree(data_directory, scratch_directory / "data")
    cluster.kill_nodes(*list_source_appliances(cluster))
    splitter, server_uri = start_on_tcp("host0")
    handle = connect_once_an_appliance_answers(cluster, server_uri + VOLUME)
    assert handle.pread(4096, 0) == OLD_BLOCK
    cut_power(cluster, splitter)
    install_current_disk()
    shutil.rmtree(data_directory)
    shutil.copytree(scratch_directory / "data", data_directory)
    start_on_tcp("host0")
    assert_write_is_refused(server_uri + VOLUME)


def test_restart_of_the_splitter_serves_remote_clients_without_an_appliance(cluster, start_on_tcp):
    splitter, server_uri = start_on_tcp("host0")
    cluster.create_bookmark()
    cut_power(cluster, splitter)
    cluster.kill_nodes(*list_source_appliances(cluster))
    splitter, _ = start_on_tcp("host0")
    splitter.terminate()
    splitter.wait()
    start_on_tcp("host0")
    write_export(server_uri + VOLUME, NEW_BLOCK)


def stop_with_large_backlog(cluster, storage):
    """Protects a block device, and stops its host with more unreplicated blocks than a stop digests."""
    path = storage.create_file("disk", BACKLOG_BYTES + 16 * MEBIBYTE)
    uri = protect_volume(cluster, "data", storage.attach_loop_device(path), has_separate_state=True)
    write_export(uri, os.urandom(MEBIBYTE), 16 * MEBIBYTE)
    write_export(uri, os.urandom(MEBIBYTE))
    cluster.create_bookmark()
    cluster.kill_nodes("link")
    with connect_nbd(uri) as handle:
        handle.trim(BACKLOG_BYTES, 16 * MEBIBYTE)
        handle.flush()
    cluster.stop_nodes("host0")
    return uri


def test_restart_with_a_large_stored_backlog_is_no_loss_of_cached_writes(start_cluster, storage):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", rtt="2ms", splitter_spill="auto")
    uri = stop_with_large_backlog(cluster, storage)
    cluster.start_nodes("host0")
    write_export(uri, NEW_BLOCK)
    cluster.start_nodes("link")
    cluster.create_bookmark()
    assert "backlog_replayed" in cluster.read_log("host0")
    assert "loss of cached writes" not in str(cluster.list_points()["gaps"])


def test_resync_of_a_block_device_with_a_large_backlog_is_held_until_the_operator_confirms(start_cluster, storage):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", rtt="2ms", splitter_spill="0")
    stop_with_large_backlog(cluster, storage)
    cluster.start_nodes("host0", "link")
    hold = wait_until(lambda: find_hold(cluster), "the hold", 120)
    wait_for_reason(cluster, f"bookmark delete group0 {hold}")
