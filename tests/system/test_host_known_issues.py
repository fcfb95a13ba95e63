"""Expected failures of hosts and their NBD clients; docs/known-issues.md describes them."""

import concurrent.futures
import shutil

import nbd
import pytest

import test_lost_clients
from harness import connect_nbd
from test_fencing import NEW_BLOCK, OLD_BLOCK
from test_lost_clients import assert_write_is_refused, cut_power, install_old_disk
from test_restore_generations import remove_generation
from test_salvage import fail_over_without_last_writes, start_partial_failback

VOLUME = "host0-vol0"

start_on_tcp = test_lost_clients.start_on_tcp


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="16MiB", rtt="2ms")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no other node has heard from the snapshot")
def test_client_of_a_snapshot_that_reached_no_appliance_is_stale(cluster, start_on_tcp, scratch_directory):
    install_current_disk = install_old_disk(cluster, scratch_directory, "async")
    data_directory = cluster.get_node("host0")["data_directory"]
    shutil.copytree(data_directory, scratch_directory / "data")
    appliances = cluster.get_node_names(role="appliance", site="source")
    cluster.kill_nodes(*appliances)
    # Only the first process after a boot waits for an appliance.
    splitter, _ = start_on_tcp("host0")
    splitter.terminate()
    splitter.wait()
    splitter, server_uri = start_on_tcp("host0")
    with connect_nbd(server_uri + VOLUME) as handle:
        assert handle.pread(4096, 0) == OLD_BLOCK
        cut_power(cluster, splitter)
    install_current_disk()
    shutil.rmtree(data_directory)
    shutil.copytree(scratch_directory / "data", data_directory)
    cluster.start_nodes(*appliances)
    start_on_tcp("host0")
    assert_write_is_refused(server_uri + VOLUME)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the first could be a closed connection")
def test_two_tcp_clients_without_an_attachment_write_in_parallel(cluster, start_on_tcp):
    uri = start_on_tcp("host0")[1] + VOLUME
    with connect_nbd(uri) as first, connect_nbd(uri) as second:
        first.pwrite(NEW_BLOCK, 0)
        second.pwrite(NEW_BLOCK, 4096)
        try:
            first.pwrite(NEW_BLOCK, 0)
        except nbd.Error as error:
            pytest.fail(f"the first connection is revoked: {error}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only etcd can remember the client")
def test_client_without_a_generation_reads_a_failed_over_volume_without_etcd(cluster):
    cluster.create_bookmark()
    uri = remove_generation(cluster.fail_over()["volumes"][0]["nbd_uri"])
    cluster.kill_nodes(*cluster.get_node_names(site="recovery", role="etcd"))
    reader = nbd.NBD()
    reader.connect_uri(uri)
    cookie = reader.aio_pread(nbd.Buffer(4096), 0)
    while not reader.aio_command_completed(cookie):
        if not reader.poll(3000):
            pytest.fail("the read waits for etcd")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="another disk could have the same blocks")
def test_restart_during_the_copy_of_a_failback_adds_no_salvage_image(cluster):
    failover, _ = fail_over_without_last_writes(cluster)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        failback = start_partial_failback(cluster, failover, executor)
        cluster.kill_nodes("host0")
        cluster.set_link(up=True, bandwidth="1GB/s")
        cluster.start_nodes("host0")
        salvages = failback.result()["salvages"]
    if len(salvages) != 1:
        pytest.fail(f"the failback has made salvages={salvages}")
