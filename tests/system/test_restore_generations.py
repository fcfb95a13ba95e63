"""A restore generation changes exactly when a volume's content is replaced, also at the recovery site."""

import contextlib
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, wait_until
from test_fencing import NEW_BLOCK, OLD_BLOCK, read_restore_generation
from test_lost_clients import assert_write_is_refused, confirm_stopped_clients, start_child_client


def replace_appliance(volume, appliance):
    return volume["nbd_uri"].replace(f"{volume['appliance']}.sock", f"{appliance}.sock")


def remove_generation(uri):
    return re.sub(r"@generation=\d+", "", uri)


def assert_connection_is_refused(uri):
    with pytest.raises(nbd.Error, match="policy"), connect_nbd(uri):
        pass


def list_copy_holders(cluster):
    return {copy["appliance"] for copy in cluster.get_group_status()["copies"]}


def test_client_of_a_deleted_group_cannot_write_to_its_successor(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    uri = cluster.fail_over()["volumes"][0]["nbd_uri"]
    with connect_nbd(remove_generation(uri)) as unversioned:
        unversioned.pwrite(OLD_BLOCK, 0)
        cluster.run_admin_command("group", "delete", "group0", force=True, yes=True)
        wait_until(
            lambda: cluster.run_admin_command("group", "create", "group0", "host0", journal_size="64MiB"),
            "the release of the volume",
        )
        cluster.wait_for_group_status(state="replicating")
        cluster.fail_over()
        assert_connection_is_refused(uri)
        assert_write_is_refused(remove_generation(uri))


def test_failed_over_export_without_a_generation_refuses_writes_only_after_a_lost_client(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    point = cluster.create_bookmark()["point"]
    volume = cluster.fail_over()["volumes"][0]
    uri = remove_generation(volume["nbd_uri"])
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_BLOCK, 0)
    cluster.fail_over(at=point)
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_BLOCK, 0)
        cluster.stop_nodes(volume["appliance"])
    cluster.start_nodes(volume["appliance"])
    current_uri = cluster.fail_over(at=point)["volumes"][0]["nbd_uri"]
    assert_write_is_refused(uri)
    with connect_nbd(current_uri) as handle:
        assert handle.pread(4096, 0) == bytes(4096)
        handle.pwrite(NEW_BLOCK, 0)
    confirm_stopped_clients(uri)
    with connect_nbd(uri) as handle:
        handle.pwrite(NEW_BLOCK, 4096)


def test_client_without_a_generation_that_detaches_after_its_error_stays_stale(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    point = cluster.create_bookmark()["point"]
    uri = remove_generation(cluster.fail_over()["volumes"][0]["nbd_uri"])
    with connect_nbd(uri) as handle:
        handle.pwrite(OLD_BLOCK, 0)
        cluster.fail_over(at=point, force=True)
        with pytest.raises(nbd.Error):
            handle.pwrite(OLD_BLOCK, 0)
    assert_write_is_refused(uri)


def test_reader_that_connects_without_etcd_is_stale_after_the_next_failover(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    point = cluster.create_bookmark()["point"]
    uri = remove_generation(cluster.fail_over()["volumes"][0]["nbd_uri"])
    members = cluster.get_node_names(site="recovery", role="etcd")
    cluster.kill_nodes(*members)
    with connect_nbd(uri) as reader:
        cluster.start_cluster()
        reader.pread(4096, 0)
        wait_until(lambda: cluster.fail_over(at=point, force=True), "the next failover")
        assert_write_is_refused(uri)


def test_reader_is_not_forgotten_when_its_appliance_restarts_without_etcd(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    point = cluster.create_bookmark()["point"]
    (volume,) = cluster.fail_over()["volumes"]
    with connect_nbd(volume["nbd_uri"]) as writer:
        writer.pwrite(OLD_BLOCK, 0)
    cluster.kill_nodes(*cluster.get_node_names(site="recovery", role="etcd"))
    uri = remove_generation(volume["nbd_uri"])
    reader = nbd.NBD()
    reader.connect_uri(uri)
    cookie = reader.aio_pread(nbd.Buffer(4096), 0)
    with connect_nbd(volume["nbd_uri"]) as versioned_reader:
        assert versioned_reader.pread(4096, 0) == OLD_BLOCK
    while reader.aio_in_flight() and reader.poll(1000):
        pass
    assert not reader.aio_command_completed(cookie)  # A restart of the appliance would forget this client.
    cluster.start_cluster()
    wait_until(lambda: reader.poll(100) and reader.aio_command_completed(cookie), "the read")
    cluster.kill_nodes(volume["appliance"])
    cluster.start_cluster()
    wait_until(lambda: cluster.fail_over(at=point), "the next failover")
    assert_write_is_refused(uri)


def test_exit_of_a_client_without_a_generation_needs_a_confirmation_after_the_next_failover(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    point = cluster.create_bookmark()["point"]
    uri = remove_generation(cluster.fail_over()["volumes"][0]["nbd_uri"])
    for _ in range(2):
        with start_child_client(uri):
            pass
    cluster.fail_over(at=point)
    assert_write_is_refused(uri)
    confirm_stopped_clients(uri)
    with connect_nbd(uri) as handle:
        handle.pwrite(NEW_BLOCK, 0)


def test_cancelled_rollback_keeps_the_generation(cluster):
    uri, busy_uri = (cluster.get_volumes(host=host)[0]["nbd_uri"] for host in ["host0", "host1"])
    generation, point = read_restore_generation(uri), cluster.create_bookmark()["point"]
    with connect_nbd(busy_uri), pytest.raises(CommandError, match="connected clients"):
        cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert read_restore_generation(uri) == generation
    cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert read_restore_generation(uri) != generation


def test_exclusion_of_a_host_keeps_the_clients_of_the_others(start_cluster):
    cluster = start_cluster(volumes_per_host=1)
    kept_uri, excluded_uri = (volume["nbd_uri"] for volume in cluster.fail_over()["volumes"])
    with connect_nbd(kept_uri) as kept, connect_nbd(excluded_uri) as excluded, ThreadPoolExecutor() as executor:
        kept.pwrite(OLD_BLOCK, 0)
        failover = executor.submit(cluster.fail_over, exclude_host="host1", force=True)
        write_count = 0
        while not failover.done():
            write_count += 1
            kept.pwrite(b"%8d" % write_count, 4096)
            assert kept.pread(4104, 0) == OLD_BLOCK + b"%8d" % write_count
        assert failover.result()["volumes"][0]["nbd_uri"].partition("?")[0] == kept_uri.partition("?")[0]
        kept.pwrite(NEW_BLOCK, 0)
        with pytest.raises(nbd.Error):
            excluded.pwrite(NEW_BLOCK, 0)


def test_failover_to_an_earlier_point_also_ends_the_generation_of_an_idle_volume(start_cluster):
    cluster = start_cluster(volumes_per_host=1)
    idle_uri, written_uri = (volume["nbd_uri"] for volume in cluster.fail_over()["volumes"])
    point = cluster.create_bookmark()["point"]
    with connect_nbd(written_uri) as handle:
        handle.pwrite(OLD_BLOCK, 0)
    cluster.fail_over(at=point)
    assert_connection_is_refused(idle_uri)


def test_failback_waits_for_a_client_of_an_appliance_without_a_copy(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=3)
    (volume,) = cluster.fail_over()["volumes"]
    (appliance,) = set(cluster.get_node_names(role="appliance", site="recovery")) - list_copy_holders(cluster)
    with connect_nbd(replace_appliance(volume, appliance)) as handle:
        with pytest.raises(CommandError, match="client_count=1"):
            cluster.run_admin_command("failback", "group0", yes=True)
        handle.pwrite(NEW_BLOCK, 0)
    cluster.kill_nodes(appliance)
    cluster.run_admin_command("failback", "group0", yes=True)
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        assert handle.pread(4096, 0) == NEW_BLOCK


def lose_current_copy_of_one_stream(start_cluster):
    """Returns the cluster, the URIs from before, and the killed appliances with the current and the older copy."""
    cluster = start_cluster(volumes_per_host=1, appliances=3)
    cluster.fail_over()
    copies = sorted(cluster.wait_for_group_status(degraded=False)["copies"], key=lambda copy: copy["stream_count"])
    assert [copy["stream_count"] for copy in copies] == [1, 1, 2]
    lost, survivor, shared = (copy["appliance"] for copy in copies)
    old_uris = [replace_appliance(volume, survivor) for volume in cluster.get_group_status()["volumes"]]
    cluster.kill_nodes(shared)
    cluster.wait_for_group_status(degraded=True)
    for sequence in range(1, 7):
        with connect_nbd(old_uris[sequence % 2]) as handle:
            handle.pwrite(bytes([sequence]), 0)
    cluster.kill_nodes(lost)
    return cluster, old_uris, lost, shared


def test_older_copy_that_returns_after_its_declared_loss_is_not_served(start_cluster):
    cluster, old_uris, lost, shared = lose_current_copy_of_one_stream(start_cluster)
    for name in [shared, lost]:
        wait_until(
            lambda: cluster.run_admin_command("copy", "declare-lost", "group0", name, yes=True), "the declaration"
        )
    cluster.start_nodes(shared)
    values = []
    for uri in old_uris:
        with contextlib.suppress(nbd.Error), connect_nbd(uri) as handle:
            values.append(handle.pread(1, 0)[0])
    assert values in ([5], [6])


def erase_standby_suffix(cluster, lost, shared):
    """The third appliance is the standby of the stream on `lost` and `shared`, so it has the latest writes."""
    (standby,) = set(cluster.get_node_names(role="appliance", site="recovery")) - {lost, shared}
    cluster.kill_nodes(standby)
    for stream_id in re.findall(r" suffix_started stream=(\w+)", cluster.read_log(standby)):
        for directory in Path(cluster.get_node(standby)["data_directory"]).glob(f"copies/*-{stream_id}*"):
            shutil.rmtree(directory)
    cluster.start_nodes(standby)


def test_declared_loss_moves_a_failed_over_group_to_a_common_point_in_a_new_generation(start_cluster):
    cluster, old_uris, lost, shared = lose_current_copy_of_one_stream(start_cluster)
    erase_standby_suffix(cluster, lost, shared)
    cluster.start_nodes(shared)
    wait_until(lambda: "declare-lost" in str(cluster.get_group_status()["reasons"]), "the advice to declare the loss")
    cluster.run_admin_command("copy", "declare-lost", "group0", lost, yes=True)
    for volume in wait_until(lambda: cluster.get_group_status().get("volumes"), "the repeated failover"):
        with connect_nbd(volume["nbd_uri"]) as handle:
            assert handle.pread(1, 0) == b"\0"
    for uri in old_uris:
        assert_connection_is_refused(uri)


def test_declared_loss_of_a_whole_stream_leaves_the_other_failed_over_volumes_served(start_cluster):
    cluster = start_cluster(volumes_per_host=1, journal_copies=1)
    kept_volume, lost_volume = cluster.fail_over()["volumes"]
    with connect_nbd(kept_volume["nbd_uri"]) as handle:
        handle.pwrite(NEW_BLOCK, 0)
    cluster.create_bookmark()
    cluster.kill_nodes(lost_volume["appliance"])
    arguments = ["copy", "declare-lost", "group0", lost_volume["appliance"]]
    wait_until(lambda: cluster.run_admin_command(*arguments, yes=True), "the detection of the lost appliance")
    wait_until(lambda: "are excluded" in str(cluster.get_group_status()["reasons"]), "the lost stream's exclusion")
    with connect_nbd(kept_volume["nbd_uri"]) as handle:
        assert handle.pread(4096, 0) == NEW_BLOCK
