"""A source etcd that was emptied, or restored from a backup, makes no wrong point and undoes no command."""

import concurrent.futures
import contextlib
import os
import time

import nbd
import pytest

from harness import CommandError, connect_nbd, parse_point, wait_until
from harness.https import issue_certificate, send_request

BLOCK_BYTES = 4096
MEBIBYTE = 1 << 20


def back_up_etcd(cluster):
    members = cluster.get_node_names(site="source", role="etcd")
    cluster.kill_nodes(*members)
    backup = {name: cluster.save_data_directory(name) for name in members}
    cluster.start_nodes(*members)
    return backup


def replace_etcd(cluster, backup=None, site="source"):
    """Without `backup`, the new cluster is empty."""
    members = cluster.get_node_names(site=site, role="etcd")
    cluster.kill_nodes(*cluster.get_node_names(site=site, role="etcd", running=True))
    for name in members:
        cluster.replace_data_directory(name, backup and backup[name])
    cluster.start_nodes(*members)


def cut_power(cluster):
    """The link's proxy loses the bytes that it has not delivered, and stays down."""
    cluster.kill_nodes("link", *cluster.get_node_names(site="source", running=True))
    cluster.start_nodes("link")
    cluster.set_link(down=True)


def write_data(cluster, name, size_bytes=BLOCK_BYTES):
    data = os.urandom(size_bytes)
    with connect_nbd(cluster.get_volumes(name=name)[0]["nbd_uri"]) as handle:
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0, flags=nbd.CMD_FLAG_FUA)
        wait_until(lambda: (handle.poll(100), handle.aio_command_completed(cookie))[1], "the acknowledgement", 60, 0)
    return data


def read_block(result, name):
    with connect_nbd(next(volume["nbd_uri"] for volume in result["volumes"] if volume["name"] == name)) as handle:
        return handle.pread(BLOCK_BYTES, 0)


def get_presence(cluster, name):
    return next(host["presence"] for host in cluster.get_group_status(site="source")["hosts"] if host["name"] == name)


def set_mode(cluster, mode):
    wait_until(lambda: cluster.run_admin_command("group", "set-mode", "group0", mode), f"mode={mode}")


NO_WITNESS = pytest.param(
    "none", marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like a clean stop")
)


@pytest.mark.parametrize(
    "witness", ["recovery_site", "other_host", "appliance", "late_appliance", "operator", NO_WITNESS]
)
def test_restored_etcd_does_not_cover_for_a_host_that_has_run_since(start_cluster, witness):
    cluster = start_cluster(volumes_per_host=1, lag_limit="3s")
    cluster.stop_nodes("host0", "host1")
    cluster.create_bookmark()
    backup = back_up_etcd(cluster)
    if witness != "recovery_site":
        cluster.set_link(down=True)
    cluster.start_nodes("host1")
    if witness == "recovery_site":
        wait_until(lambda: cluster.read_log("host1").count("epoch_opened") > 1, "the new epoch")
        cluster.set_link(down=True)
    log_record = write_data(cluster, "host1-vol0")
    if witness == "other_host":
        cluster.start_nodes("host0")
        write_data(cluster, "host0-vol0")
    if witness.endswith("appliance"):
        wait_until(lambda: len(list(cluster.directory.glob("data/*/restart-counts"))) == 2, "the appliances' records")
    cut_power(cluster)

    first_appliances = ["source1"] if witness == "late_appliance" else ["source0", "source1"]
    if witness != "appliance":
        for name in first_appliances:
            cluster.replace_data_directory(name)
    replace_etcd(cluster, backup)
    if witness == "operator":
        cluster.start_nodes(*first_appliances)
        (group,) = cluster.run_admin_command("site", "recover", site="source", yes=True)["groups"]
        assert group["silent_hosts"] == ["host0", "host1"]
        cluster.start_nodes("host0")
    else:
        cluster.start_nodes(*first_appliances, "host0")
    data_page = write_data(cluster, "host0-vol0")
    if witness == "late_appliance":
        cluster.start_nodes("source0")
        wait_until(lambda: get_presence(cluster, "host1") == "silent", "the repair by the late appliance")
    cluster.set_link(up=True)

    def has_data_page(**options):
        with cluster.open_image(**options) as image:
            return read_block(image, "host0-vol0") == data_page

    wait_until(lambda: has_data_page(exclude_host="host1"), "the replication of host0")
    wait_until(lambda: get_presence(cluster, "host1") == "silent" or has_data_page(), "the end of the detachment", 20)
    if has_data_page():
        pytest.fail("a point has the data page without the earlier log record")
    cluster.wait_for_group_status(lagging=True)
    with cluster.open_image() as image:
        assert read_block(image, "host0-vol0") != data_page
    cluster.start_nodes("host1")
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        assert (read_block(image, "host1-vol0"), read_block(image, "host0-vol0")) == (log_record, data_page)


def test_restored_etcd_keeps_the_mode_and_can_change_it(start_cluster):
    cluster = start_cluster(volumes_per_host=1)
    backup = back_up_etcd(cluster)
    set_mode(cluster, "sync")
    cluster.set_link(down=True)
    replace_etcd(cluster, backup)
    cluster.wait_for_group_status(site="source", mode="sync_pending", timeout_seconds=40)
    cluster.set_link(up=True)
    cluster.wait_for_group_status(site="source", mode="sync")
    cluster.set_link(down=True)
    set_mode(cluster, "async")
    write_data(cluster, "host0-vol0")


@pytest.mark.parametrize("backup_mode", ["sync", "async"])
def test_host_that_was_stopped_during_a_change_to_sync_does_not_undo_it(start_cluster, backup_mode):
    cluster = start_cluster(hosts=1, volumes_per_host=1, mode=backup_mode)
    backup = back_up_etcd(cluster)
    for mode in ["sync", "async"]:
        set_mode(cluster, mode)
    cluster.create_bookmark()
    cluster.stop_nodes("host0")
    set_mode(cluster, "sync")
    cut_power(cluster)

    replace_etcd(cluster, backup)
    attachment_count = cluster.read_log("host0").count("group_attached")
    cluster.start_nodes("source0", "source1", "host0")
    wait_until(lambda: cluster.read_log("host0").count("group_attached") > attachment_count, "the attachment")
    if backup_mode == "sync":
        assert cluster.get_group_status(site="source")["mode"] == "sync_pending"
    cluster.set_link(up=True)
    cluster.wait_for_group_status(site="source", mode="sync", health="ok", timeout_seconds=60)


def test_emptied_etcd_keeps_a_change_to_async_that_the_recovery_site_has_missed(start_cluster):
    cluster = start_cluster(volumes_per_host=1, mode="sync")
    cluster.set_link(down=True)
    set_mode(cluster, "async")
    replace_etcd(cluster)
    cluster.kill_nodes("link")
    cluster.start_nodes("link")
    cluster.set_link(up=True)
    write_data(cluster, "host0-vol0")
    cluster.create_bookmark()
    assert cluster.wait_for_group_status(site="source", health="ok")["mode"] == "async"


def test_restored_etcd_does_not_repeat_a_finished_failback(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    write_data(cluster, "host0-vol0")
    cluster.create_bookmark()
    with connect_nbd(cluster.fail_over()["volumes"][0]["nbd_uri"]), pytest.raises(CommandError):
        cluster.run_admin_command("failback", "group0", yes=True, discard_unreplicated=True)
    backup = back_up_etcd(cluster)
    wait_until(lambda: cluster.run_admin_command("failback", "group0", yes=True), "the failback")
    cluster.wait_for_group_status(health="ok")
    cut_power(cluster)

    replace_etcd(cluster, backup)
    attachment_count = cluster.read_log("host0").count("group_attached")
    cluster.start_nodes("source0", "source1", "host0")
    wait_until(lambda: cluster.read_log("host0").count("group_attached") > attachment_count, "the attachment")
    block = write_data(cluster, "host0-vol0")
    cluster.set_link(up=True)
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        assert read_block(image, "host0-vol0") == read_block(cluster.get_status(), "host0-vol0") == block


def cancel_planned_failover(cluster):
    """Kills the recovery appliances during the write stop."""
    cluster.set_link(bandwidth="256kB/s")
    write_data(cluster, "host0-vol0", 8 * MEBIBYTE)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        workflow = executor.submit(cluster.fail_over, planned=True)
        wait_until(lambda: "planned failover" in str(cluster.get_group_status(site="source")), "the write stop")
        cluster.kill_nodes("recovery0", "recovery1")
        with contextlib.suppress(CommandError):
            workflow.result()
    write_data(cluster, "host0-vol0")  # It waits for the source site's cancellation.
    cluster.set_link(bandwidth="2GB/s")


def test_remembered_cancellation_does_not_cancel_a_later_failover(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    cancel_planned_failover(cluster)
    cluster.kill_nodes("host0")
    cluster.start_nodes("recovery0", "recovery1")

    def is_stopping_writes(site):
        return "a planned failover is draining" in str(cluster.get_group_status(site=site))

    wait_until(lambda: not is_stopping_writes("recovery"), "the end of the first failover")
    cluster.get_group_status(site="source")  # It exchanges reports.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        workflow = executor.submit(cluster.fail_over, planned=True, force=True)
        wait_until(lambda: is_stopping_writes("source"), "the second write stop")
        cluster.start_nodes("host0")
        assert workflow.result()["volumes"]


def test_emptied_etcd_does_not_revive_a_cancelled_planned_failover(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    cancel_planned_failover(cluster)
    replace_etcd(cluster)
    cluster.start_nodes("recovery0", "recovery1")

    def get_settled_status():
        status = cluster.get_group_status(site="recovery")
        return (status["state"] == "failed_over" or status["health"] == "ok") and status

    assert wait_until(get_settled_status, "the end of the workflow")["state"] == "replicating"
    write_data(cluster, "host0-vol0")
    assert cluster.hash_new_point() == cluster.hash_production()


@pytest.mark.parametrize("has_tombstone", [True, False])
def test_returning_host_leaves_a_group_that_the_source_etcd_has_forgotten(start_cluster, has_tombstone):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    cluster.stop_nodes("host0")
    if has_tombstone:
        cluster.run_admin_command("group", "delete", "group0", yes=True)
    else:
        cluster.kill_nodes("recovery0", "recovery1")
        for name in ["recovery0", "recovery1"]:
            cluster.replace_data_directory(name)
        replace_etcd(cluster, site="recovery")
        cluster.start_nodes("recovery0", "recovery1")
    replace_etcd(cluster)
    cluster.start_nodes("host0")
    if has_tombstone:
        write_data(cluster, "host0-vol0")
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    write_data(cluster, "host0-vol0")
    assert cluster.hash_new_point() == cluster.hash_production()


def test_base_revision_of_a_replaced_etcd_is_refused(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, rtt="2ms")
    credentials = issue_certificate(cluster, "admin", "alice")
    for mode in ["sync", "async"] * 10:  # The new cluster must have a lower revision.
        set_mode(cluster, mode)
    revision = send_request(cluster, credentials, "GET", "/v1/revision?site=source").parse_json()["revision"]
    replace_etcd(cluster)
    set_mode(cluster, "sync")
    headers = {"Tidemark-Base-Revision": str(revision), "Content-Type": "application/json"}
    response = send_request(cluster, credentials, "POST", "/v1/groups/group0/mode", {"mode": "async"}, headers=headers)
    assert (response.status, response.parse_json()["error"]["code"]) == (409, "conflict")
    assert cluster.get_group_status()["mode"] == "sync"


def test_appliance_with_an_old_directory_does_not_delete_a_recreated_group(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="2ms")
    cluster.suspend_nodes("source0")
    time.sleep(2)  # Its pending polls of the directory must not return the deletion.
    wait_until(lambda: cluster.run_admin_command("group", "delete", "group0", yes=True), "the deletion")
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    cluster.create_bookmark()
    cluster.kill_nodes("link")
    election_count = cluster.read_log("source1").count("coordinator_started")
    replace_etcd(cluster)
    wait_until(lambda: cluster.read_log("source1").count("coordinator_started") > election_count, "the placeholder")
    cluster.resume_nodes("source0")
    time.sleep(8)  # source0 loads the new etcd, and must then do nothing.
    cluster.start_nodes("link")
    assert cluster.read_log("host0").count("group_released") == 1
    write_data(cluster, "host0-vol0")
    assert wait_until(cluster.hash_new_point, "a new point") == cluster.hash_production()


def test_restored_etcd_does_not_protect_a_removed_volume_again(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=2, appliances=1, volume_size="1MiB", rtt="2ms", mode="sync")
    backup = back_up_etcd(cluster)
    wait_until(lambda: cluster.run_admin_command("volume", "remove", "group0", "host0-vol0", yes=True), "the removal")
    wait_until(lambda: "volume_released" in cluster.read_log("host0"), "the release")
    write_data(cluster, "host0-vol0")
    cluster.kill_nodes("link", "source0")
    replace_etcd(cluster, backup)
    cluster.start_nodes("source0")
    wait_until(lambda: "has left the group" in cluster.read_log("host0"), "the old specification", 60)
    write_data(cluster, "host0-vol0")
    cluster.start_nodes("link")
    cluster.wait_for_group_status(health="ok")
    write_data(cluster, "host0-vol0")


@pytest.mark.parametrize("is_restored", [False, True])
def test_pending_bookmark_of_a_lost_term_fails(start_cluster, is_restored):
    cluster = start_cluster(volumes_per_host=1, appliances=1)
    cluster.create_bookmark()
    backup = back_up_etcd(cluster) if is_restored else None
    cluster.set_link(down=True)
    for _ in range(5):  # No stream learns of these terms.
        start_count = cluster.read_log("source0").count("sequences term")
        cluster.stop_nodes("source0")
        cluster.start_nodes("source0")
        wait_until(lambda: cluster.read_log("source0").count("sequences term") > start_count, "a new term")
    write_data(cluster, "host0-vol0")
    with pytest.raises(CommandError, match="is pending"):
        cluster.create_bookmark("frozen", pre="true", post="true", timeout="1s")
    cut_power(cluster)
    replace_etcd(cluster, backup)
    cluster.replace_data_directory("source0")
    cluster.set_link(up=True)
    cluster.start_nodes("source0", "host0", "host1")
    wait_until(cluster.create_bookmark, "a point of a new term")

    def list_pending_states():
        return [
            entry["state"] for entry in cluster.run_admin_command("bookmark", "list", "group0")["pending_bookmarks"]
        ]

    wait_until(lambda: set(list_pending_states()) == {"failed"}, "the failure of bookmark=frozen", 30)
    with pytest.raises(CommandError, match="has failed"):
        cluster.run_admin_command("image", "open", "group0", at="frozen")


def test_pending_bookmark_of_a_lost_site_epoch_fails(start_cluster):
    cluster = start_cluster(volumes_per_host=1, appliances=1)
    cluster.create_bookmark()
    cluster.set_link(down=True)
    start_count = cluster.read_log("source0").count("sequences term")
    cluster.run_admin_command("site", "recover", site="source", yes=True)
    wait_until(lambda: cluster.read_log("source0").count("sequences term") > start_count, "a new term")
    with pytest.raises(CommandError, match="is pending"):
        cluster.create_bookmark("frozen", pre="true", post="true", timeout="1s")
    cut_power(cluster)
    replace_etcd(cluster, None)
    cluster.replace_data_directory("source0")
    cluster.set_link(up=True)
    cluster.start_nodes("source0", "host0", "host1")
    point = wait_until(cluster.create_bookmark, "a point of a new term")["point"]

    def list_failed_bookmarks():
        entries = cluster.run_admin_command("bookmark", "list", "group0")["pending_bookmarks"]
        return [entry for entry in entries if entry["state"] == "failed"]

    (failed,) = wait_until(list_failed_bookmarks, "the failure of bookmark=frozen")
    assert parse_point(point) < parse_point(failed["point"])
