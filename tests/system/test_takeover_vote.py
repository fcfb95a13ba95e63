"""A takeover leaves one writable copy at its site, keeps the mode, and needs only the hosts that points include."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import CommandError, hash_volumes, wait_until
from harness.https import issue_certificate, send_request
from harness.restores import fail_back
from harness.site_restores import MEMBERS, recover_site, restore_stopped_site, save_directories, write_last_blocks
from test_source_etcd_loss import back_up_etcd, replace_etcd
from test_switchover import CLUSTER_OPTIONS, start_empty_site, start_site, take_over, write_blocks

ONE_HOST_OPTIONS = CLUSTER_OPTIONS | {"hosts": 1}


@pytest.mark.parametrize("is_forced", [False, True])
def test_failover_after_a_takeover_is_refused_without_the_source_appliance(start_cluster, is_forced):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    cluster.switch_over()
    cluster.wait_for_switchover_readiness()
    cluster.kill_site("recovery")
    if is_forced:
        cluster.kill_nodes("source0-reverse")
    take_over(cluster, "source", force=is_forced)
    hashes = write_blocks(cluster.get_volumes(), 0)
    cluster.kill_nodes(*cluster.get_node_names(site="source", role="appliance", running=True))
    cluster.start_nodes("source0-reverse")
    with pytest.raises(CommandError, match="serve group=group0 after `group takeover`"):
        cluster.fail_over()

    cluster.start_nodes("source0")
    start_site(cluster, "recovery")
    cluster.wait_for_group_status(site_conflict=True)
    take_over(cluster, "source")
    # The vote has ended, so the same journal can fail over in its next period.
    assert hash_volumes(cluster.switch_over()) == hashes
    cluster.create_bookmark()
    assert hash_volumes(cluster.fail_over()) == hashes


@pytest.mark.parametrize("restarts_appliance", [False, True])
def test_takeover_after_the_loss_of_the_other_site_and_of_the_local_etcd(start_cluster, restarts_appliance):
    cluster = start_cluster(**ONE_HOST_OPTIONS | {"standby": False})
    _, expected_hashes = cluster.write_and_bookmark(100)
    cluster.fail_over(planned=True)
    cluster.wait_for_group_status(site="source", state="failed_over")
    cluster.kill_site("recovery")
    time.sleep(2)  # Covers kSourceCatalogWriteInterval.
    etcd_names = cluster.get_node_names(site="source", role="etcd")
    restarted_names = etcd_names + (["source0"] if restarts_appliance else [])
    cluster.kill_nodes(*restarted_names)
    for name in etcd_names:
        cluster.replace_data_directory(name)
    cluster.start_nodes(*restarted_names)
    wait_until(lambda: cluster.run_admin_command("site", "recover", site="source", yes=True), "the site's recovery")
    take_over(cluster, "source")
    assert cluster.hash_production() == expected_hashes

    expected_hashes = write_blocks(cluster.get_volumes(), 0)
    start_site(cluster, "recovery")
    cluster.wait_for_group_status(site="recovery", state="replicating")
    assert cluster.hash_new_point() == expected_hashes


@pytest.mark.parametrize("backup_mode", ["sync", "async"])
def test_source_etcd_from_before_a_takeover_keeps_the_mode(start_cluster, backup_mode):
    cluster = start_cluster(**ONE_HOST_OPTIONS | {"standby": False, "mode": backup_mode})
    backup = back_up_etcd(cluster)
    wait_until(lambda: cluster.run_admin_command("group", "set-mode", "group0", "sync"), "mode=sync")
    cluster.fail_over(planned=True)
    cluster.wait_for_group_status(site="source", state="failed_over")
    cluster.kill_site("recovery")
    take_over(cluster, "source")
    cluster.stop_nodes("host0")
    replace_etcd(cluster, backup)
    wait_until(lambda: cluster.run_admin_command("site", "recover", site="source", yes=True), "the site's recovery")
    cluster.start_nodes("host0")
    expected_hashes = write_blocks(cluster.get_volumes(), 0)
    cluster.wait_for_group_status(site="source", mode="sync_pending")

    start_site(cluster, "recovery")
    assert wait_until(cluster.hash_new_point, "a new point") == expected_hashes
    cluster.wait_for_group_status(site="source", mode="sync")


def run_resolved_takeover(cluster):
    cluster.fail_over(planned=True)
    cluster.wait_for_group_status(site="source", state="failed_over")
    cluster.kill_site("recovery")
    take_over(cluster, "source")
    start_site(cluster, "recovery")
    wait_until(cluster.create_bookmark, "a new point")


@pytest.mark.parametrize("restored_site", ["source", "recovery"])
def test_restore_does_not_repeat_a_resolved_takeover(start_cluster, restored_site):
    cluster = start_cluster(**ONE_HOST_OPTIONS | {"standby": False})
    cluster.create_bookmark()
    if restored_site == "source":
        run_resolved_takeover(cluster)
        backup = back_up_etcd(cluster)
        run_resolved_takeover(cluster)
        cluster.fail_over(planned=True)
        cluster.stop_nodes("host0")
        replace_etcd(cluster, backup)
        wait_until(lambda: cluster.run_admin_command("site", "recover", site="source", yes=True), "the site's recovery")
        cluster.start_nodes("host0")
    else:
        backup = save_directories(cluster, ["recovery0", *MEMBERS])
        run_resolved_takeover(cluster)
        cluster.set_link(down=True)
        restore_stopped_site(cluster, backup)
        start_site(cluster, "recovery")
        wait_until(lambda: recover_site(cluster), "the recovery of the site")
        wait_until(cluster.fail_over, "the failover")
        cluster.set_link(up=True)
    cluster.wait_for_group_status(site="source", state="failed_over", site_conflict=False, timeout_seconds=60)

    takeover_count = cluster.read_log("host0").count("takeover_started")
    expected_hashes = write_last_blocks(wait_until(cluster.fail_over, "the exports"))
    fail_back(cluster)
    assert cluster.hash_production() == expected_hashes
    assert takeover_count == cluster.read_log("host0").count("takeover_started") == 1 + (restored_site == "source")


def test_takeover_keeps_the_mode_that_was_set_after_the_switchover(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    cluster.switch_over()
    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    cluster.wait_for_group_status(site="source", mode="sync")
    cluster.kill_site("recovery")
    take_over(cluster, "source")
    start_site(cluster, "recovery")
    cluster.wait_for_group_status(site_conflict=True)
    take_over(cluster, "source")
    assert cluster.wait_for_switchover_readiness()["mode"] != "async"
    cluster.wait_for_group_status(mode="sync")


def create_site_conflict(cluster, block_index):
    write_blocks(cluster.fail_over(planned=True)["volumes"], block_index)
    cluster.set_link(down=True)
    take_over(cluster, "source")
    write_blocks(cluster.get_volumes(), block_index + 1)
    cluster.set_link(up=True)
    cluster.wait_for_group_status(site="recovery", site_conflict=True)


def test_repeated_request_does_not_decide_a_later_conflict(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS | {"standby": False})
    credentials = issue_certificate(cluster, "admin", "script")

    def choose_recovery_site():
        body = {"site": "recovery", "operation_id": "7"}
        assert send_request(cluster, credentials, "POST", "/v1/groups/group0/takeover", body).status == 200

    create_site_conflict(cluster, 0)
    choose_recovery_site()
    cluster.run_admin_command("failback", "group0", yes=True)
    create_site_conflict(cluster, 2)
    choose_recovery_site()
    assert cluster.get_group_status(site="recovery")["site_conflict"]
    write_blocks(cluster.get_volumes(), 4)


def test_takeover_after_the_failed_over_site_is_reinstalled(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    _, hashes = cluster.write_and_bookmark(20)
    cluster.fail_over(planned=True)
    cluster.wait_for_group_status(site="source", state="failed_over")
    cluster.kill_site("recovery")
    start_empty_site(cluster, "recovery", cluster.get_status()["standby_volumes"])
    wait_until(lambda: cluster.get_group_status(site="recovery")["state"] == "failed_over", "the empty site's group")
    take_over(cluster, "source")
    assert cluster.hash_production() == hashes
    cluster.wait_for_group_status(state="replicating")
    assert cluster.hash_new_point() == hashes


def test_dead_host_with_only_a_joining_volume_does_not_prevent_a_takeover(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"standby": False})
    volumes, (joining_volume,) = cluster.get_volumes(host="host0"), cluster.get_volumes(host="host1")
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    with open(joining_volume["path"], "r+b") as file:
        file.write(os.urandom(joining_volume["size_bytes"]))
    cluster.set_bandwidth_limit(64 << 10)
    with ThreadPoolExecutor() as executor:
        addition = executor.submit(cluster.run_admin_command, "volume", "add", "group0", "host1:host1-vol0")
        wait_until(lambda: "initial copy" in str(cluster.get_group_status()["reasons"]), "the initial copy")
        cluster.kill_nodes("host1")
        cluster.fail_over()
        assert addition.exception()
    cluster.wait_for_group_status(site="source", state="failed_over")
    cluster.kill_site("recovery")
    take_over(cluster, "source")
    assert write_blocks(volumes, 0).keys() == {"host0-vol0"}


def test_bookmark_after_a_takeover_does_not_use_the_abandoned_volumes(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS | {"standby": False})
    cluster.fail_over(planned=True)
    cluster.set_link(down=True)
    take_over(cluster, "source")
    hashes = write_blocks(cluster.get_volumes(), 0)
    with pytest.raises(CommandError, match="no point has their writes"):
        cluster.create_bookmark("nightly", pre="true", post="true")
    with pytest.raises(CommandError, match="no point has their writes"):
        cluster.create_bookmark("nightly")
    cluster.set_link(up=True)
    cluster.wait_for_group_status(state="replicating")
    cluster.create_bookmark("nightly")
    assert cluster.hash_point("nightly") == hashes
