"""The recovery site, or both sites, return from a backup, while the hosts keep their current disks."""

import hashlib
import os
import re
import signal
import subprocess
import time

import pytest

from harness import CommandError, connect_nbd, hash_volumes, parse_point, wait_until
from harness.contract import SITES, VolumeModel
from harness.production_storage import MEBIBYTE
from harness.restores import fail_back, hash_salvage, roll_back
from harness.site_restores import (
    APPLIANCES,
    MEMBERS,
    fail_over_when_ready,
    recover_site,
    restore_stopped_site,
    save_directories,
    wait_for_recovered_specification,
    write_last_blocks,
)
from test_initial_copy import add_volume_to_host

CLUSTER_OPTIONS = {"volumes_per_host": 1, "volume_size": "4MiB", "rtt": "2ms"}
BLOCK_BYTES = 4096
HOSTS = ["host0", "host1"]
SOURCE_NODES = ["source0", "source1", *(f"source-etcd{index}" for index in range(3))]


def write_dependent_blocks(cluster, model):
    for name in ["host1-vol0", "host0-vol0"]:
        model.write_extents(name, [(0, BLOCK_BYTES)])
    cluster.create_bookmark()


def lose_source_site_after_write_of_host0(cluster, model):
    model.write_extents("host0-vol0", [(BLOCK_BYTES, BLOCK_BYTES)])
    cluster.kill_site("source")


def fail_over_restored_site(cluster):
    """Follows the refusal's advice if the source site has not reported the loss."""
    try:
        return cluster.fail_over()
    except CommandError as error:
        return cluster.fail_over(at=re.search(r"and otherwise with --at ([^\s;]+)", error.message)[1])


def wait_for_recorded_loss(cluster):
    wait_until(lambda: any("lost_writes_recorded" in cluster.read_log(name) for name in APPLIANCES), "the record", 60)


def fail_over_after_write_of_host0(cluster, model):
    lose_source_site_after_write_of_host0(cluster, model)
    return fail_over_restored_site(cluster)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "crashed"])
def test_synchronous_failover_after_a_restore_is_a_consistent_cut(start_cluster, signal_number):
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    backup = save_directories(cluster, APPLIANCES + MEMBERS)
    backup_hashes = model.get_hashes()
    write_dependent_blocks(cluster, model)
    cluster.kill_nodes("host1", signal_number=signal_number)
    restore_stopped_site(cluster, backup)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: recover_site(cluster), "the recovery of the site")

    result = fail_over_after_write_of_host0(cluster, model)
    assert hash_volumes(result) == backup_hashes
    assert any("acknowledged writes after" in warning for warning in result["warnings"])


@pytest.mark.parametrize("is_covered_first", [False, True])
def test_host_that_was_stopped_since_the_backup_does_not_extend_the_restored_cut(start_cluster, is_covered_first):
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    cluster.stop_nodes("host0")
    cluster.create_bookmark()
    backup = save_directories(cluster, APPLIANCES + MEMBERS)
    backup_hashes = model.get_hashes()
    model.write_extents("host1-vol0", [(0, BLOCK_BYTES)])
    lost_point = parse_point(cluster.create_bookmark()["point"])
    cluster.kill_nodes("host1")
    restore_stopped_site(cluster, backup)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: recover_site(cluster), "the recovery of the site")

    def has_covered_stopped_host():
        latest = cluster.run_admin_command("point", "resolve", "group0", at="latest", exclude_host="host1")
        return parse_point(latest["point"]) > lost_point

    if is_covered_first:
        wait_until(has_covered_stopped_host, "the source coordinator's watermarks for host0")
    cluster.start_nodes("host0")

    assert hash_volumes(fail_over_after_write_of_host0(cluster, model)) == backup_hashes


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "crashed"])
def test_next_source_coordinator_knows_of_the_writes_that_a_restore_has_lost(start_cluster, signal_number):
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_nodes("host0", signal_number=signal_number)
    backup = save_directories(cluster, APPLIANCES + MEMBERS)
    backup_hashes = model.get_hashes()
    model.write_extents("host1-vol0", [(0, BLOCK_BYTES)])
    time.sleep(3)  # The source coordinator receives a report every second.
    cluster.kill_nodes("host1")
    restore_stopped_site(cluster, backup)
    time.sleep(3)  # Covers kWriteGsnStorageInterval.
    cluster.kill_nodes("source0", "source1")
    cluster.start_nodes(*MEMBERS, *APPLIANCES)  # Without `site recover`, which would record a loss too.
    cluster.start_nodes("source0", "source1", "host0")
    wait_for_recorded_loss(cluster)
    assert hash_volumes(fail_over_after_write_of_host0(cluster, model)) == backup_hashes


def test_failover_warns_of_lost_writes_if_the_backup_precedes_synchronous_mode(start_cluster):
    cluster = start_cluster(mode="async", hosts=1, **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    backup = save_directories(cluster, APPLIANCES + MEMBERS)
    backup_hashes = model.get_hashes()
    cluster.run_admin_command("group", "set-mode", "group0", "sync", yes=True)
    model.write_extents("host0-vol0", [(0, BLOCK_BYTES)])
    time.sleep(3)  # Covers kIdleExchangeInterval.
    cluster.kill_nodes("host0")
    restore_stopped_site(cluster, backup)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: recover_site(cluster), "the recovery of the site")
    wait_for_recorded_loss(cluster)

    result = cluster.fail_over()
    assert hash_volumes(result) == backup_hashes
    assert any("acknowledged writes after" in warning for warning in result["warnings"])


@pytest.mark.parametrize("is_etcd_restored", [True, False], ids=["restored_etcd", "empty_etcd"])
@pytest.mark.parametrize(
    ("signal_number", "has_source_etcd"),
    [(signal.SIGTERM, True), (signal.SIGKILL, True), (signal.SIGKILL, False)],
    ids=["stopped", "crashed", "unstored"],
)
def test_source_appliances_that_stop_before_a_restore_know_of_its_lost_writes(
    start_cluster, signal_number, has_source_etcd, is_etcd_restored
):
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_nodes("host0")
    backup = save_directories(cluster, APPLIANCES + MEMBERS)
    backup_hashes = model.get_hashes()
    source_appliances, source_members = SOURCE_NODES[:2], SOURCE_NODES[2:]
    if not has_source_etcd:
        cluster.kill_nodes(*source_members)
    model.write_extents("host1-vol0", [(0, BLOCK_BYTES)])
    if has_source_etcd:
        time.sleep(3)  # Covers kIdleExchangeInterval and kWriteGsnStorageInterval.
    cluster.kill_nodes("host1")
    cluster.kill_nodes(*source_appliances, signal_number=signal_number)
    restore_stopped_site(cluster, backup if is_etcd_restored else backup | dict.fromkeys(MEMBERS))
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: recover_site(cluster), "the recovery of the site")
    cluster.start_nodes(*([] if has_source_etcd else source_members), *source_appliances, "host0")
    model.write_extents("host0-vol0", [(BLOCK_BYTES, BLOCK_BYTES)])
    if has_source_etcd:
        wait_for_recorded_loss(cluster)
    cluster.kill_site("source")

    result = fail_over_restored_site(cluster) if not has_source_etcd else cluster.fail_over()
    assert hash_volumes(result) == backup_hashes
    assert any("acknowledged writes after" in warning for warning in result["warnings"])


def test_synchronous_failover_without_an_omitted_appliance_is_a_consistent_cut(start_cluster):
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    backup = save_directories(cluster, APPLIANCES[:1])
    backup_hashes = model.get_hashes()
    write_dependent_blocks(cluster, model)
    cluster.kill_nodes("host1")
    restore_stopped_site(cluster, backup | dict.fromkeys(MEMBERS))
    cluster.start_nodes(*MEMBERS, APPLIANCES[0])
    wait_until(lambda: recover_site(cluster, without_appliance=APPLIANCES[1]), "the recovery of the site")

    assert hash_volumes(fail_over_after_write_of_host0(cluster, model)) == backup_hashes


def empty_recovery_etcd(cluster):
    cluster.kill_nodes(*MEMBERS)
    for name in MEMBERS:
        cluster.replace_data_directory(name)
    cluster.start_nodes(*MEMBERS)


@pytest.mark.parametrize(
    ("host_signal", "etcd_state"),
    [
        (signal.SIGKILL, "empty"),
        (signal.SIGSTOP, "restored"),
        (signal.SIGKILL, "emptied"),
    ],
)
def test_write_that_the_source_coordinator_has_missed_does_not_make_the_failover_inconsistent(
    start_cluster, host_signal, etcd_state
):
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    is_suspended = host_signal == signal.SIGSTOP
    (cluster.suspend_nodes if is_suspended else cluster.kill_nodes)("host0")
    time.sleep(2)  # The coverage of host1 then exceeds the latest point.
    backup = save_directories(cluster, APPLIANCES + MEMBERS)
    backup_hashes = model.get_hashes()
    process_ids = [cluster.get_node(name)["pid"] for name in [*APPLIANCES, "host1"]]
    model.write_extents("host1-vol0", [(0, BLOCK_BYTES)])
    for process_id in process_ids:  # Precedes the next report.
        os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: "host1" not in cluster.get_node_names(running=True), "the end of host1")
    restore_stopped_site(cluster, backup | dict.fromkeys(MEMBERS) if etcd_state == "empty" else backup)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    if etcd_state == "emptied":
        cluster.wait_for_group_status(site="recovery", failover_ready=True)
        empty_recovery_etcd(cluster)
    wait_until(lambda: recover_site(cluster), "the recovery of the site")
    (cluster.resume_nodes if is_suspended else cluster.start_nodes)("host0")
    time.sleep(3)  # The latest point reaches the end of host1's coverage.

    result = fail_over_after_write_of_host0(cluster, model)
    assert hash_volumes(result) == backup_hashes
    assert any("acknowledged writes after" in warning for warning in result["warnings"])


@pytest.mark.parametrize("command_count", [1, 2])
@pytest.mark.parametrize("restarts_appliances", [False, True])
def test_recovery_of_etcd_alone_loses_no_synchronous_write(start_cluster, restarts_appliances, command_count):
    """After a restart of every appliance, only the absence of the source site rules out a write after a lost one."""
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    write_dependent_blocks(cluster, model)
    cluster.kill_nodes("host1")
    model.write_extents("host0-vol0", [(2 * BLOCK_BYTES, BLOCK_BYTES)])
    if restarts_appliances:
        cluster.kill_site("source")
        restore_stopped_site(cluster, dict.fromkeys(MEMBERS))
        cluster.start_nodes(*MEMBERS, *APPLIANCES)
    else:
        cluster.kill_nodes("host0")
        empty_recovery_etcd(cluster)
    for _ in range(command_count):
        wait_until(lambda: recover_site(cluster), "the recovery of the site")

    if not restarts_appliances:
        cluster.start_nodes("host0")
        model.write_extents("host0-vol0", [(BLOCK_BYTES, BLOCK_BYTES)])
        cluster.kill_site("source")
    assert hash_volumes(wait_until(cluster.fail_over, "the failover")) == model.get_hashes()


def restart_with_empty_etcd(cluster):
    restore_stopped_site(cluster, dict.fromkeys(MEMBERS))
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: recover_site(cluster), "the recovery of the site")


@pytest.mark.parametrize("remedy", ["option", "host", "point"])
def test_failover_after_a_restart_with_an_empty_etcd_has_every_synchronous_write(start_cluster, remedy):
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    write_dependent_blocks(cluster, model)
    point_hashes = model.get_hashes()
    cluster.kill_nodes("host1", "host0")
    restart_with_empty_etcd(cluster)
    cluster.start_nodes("host0")
    model.write_extents("host0-vol0", [(BLOCK_BYTES, BLOCK_BYTES)])
    wait_until(lambda: "--disks-not-restored" in str(cluster.get_group_status(site="recovery")["reasons"]), "a reason")
    assert not cluster.get_group_status(site="recovery")["failover_ready"]
    with pytest.raises(CommandError, match="hosts=host1 of group=group0 have not reconnected"):
        cluster.fail_over()

    if remedy == "host":
        cluster.start_nodes("host1")
        cluster.wait_for_group_status(site="recovery", failover_ready=True)
    model.write_extents("host0-vol0", [(2 * BLOCK_BYTES, BLOCK_BYTES)])  # The refusal has not fenced production.
    cluster.kill_site("source")
    if remedy == "point":
        result = fail_over_restored_site(cluster)
        assert hash_volumes(result) == point_hashes
        assert hash_salvage(cluster, result["salvages"][0]) == model.get_hashes()
    else:
        result = cluster.fail_over(disks_not_restored=remedy == "option")
        assert hash_volumes(result) == model.get_hashes()
        assert "warnings" not in result


def test_write_after_the_recovery_is_known_without_a_report_of_the_source_site(start_cluster):
    cluster = start_cluster(mode="sync", **CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_site("source")
    restart_with_empty_etcd(cluster)
    cluster.start_nodes(*reversed(SOURCE_NODES), "host0")
    process_ids = [cluster.get_node(name)["pid"] for name in APPLIANCES + SOURCE_NODES]
    model.write_extents("host0-vol0", [(0, BLOCK_BYTES)])
    for process_id in process_ids:  # Precedes the next report and maintenance pass.
        os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: not set(APPLIANCES) & set(cluster.get_node_names(running=True)), "the end of the appliances")
    cluster.start_nodes(*APPLIANCES)
    cluster.wait_for_group_status(site="recovery", degraded=False)

    with pytest.raises(CommandError, match="hosts=host1 of group=group0 have not reconnected"):
        cluster.fail_over()
    assert hash_volumes(cluster.fail_over(disks_not_restored=True)) == model.get_hashes()


def restore_both_sites_before_change(cluster, apply_change, started_hosts=HOSTS):
    cluster.create_bookmark("first")
    backup = save_directories(cluster, APPLIANCES + MEMBERS + SOURCE_NODES)
    apply_change()
    cluster.stop_nodes(*cluster.get_node_names(role="splitter", running=True))
    cluster.kill_site("source")
    restore_stopped_site(cluster, backup)
    cluster.start_nodes(*MEMBERS, *reversed(SOURCE_NODES), *APPLIANCES)
    for site in reversed(SITES):
        wait_until(lambda: cluster.run_admin_command("site", "recover", site=site, yes=True), f"site={site}")
    if started_hosts:
        cluster.start_nodes(*started_hosts)


def test_volume_that_has_grown_since_the_backup_of_both_sites_is_replicated_whole(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    backup_hashes = cluster.hash_production()
    (volume,) = cluster.get_volumes(host="host1")

    def write_block(offset):
        with connect_nbd(volume["nbd_uri"]) as handle:
            handle.pwrite(b"x" * BLOCK_BYTES, offset)

    def grow_volume():
        cluster.run_admin_command("volume", "grow", "group0", "host1-vol0", "8MiB")
        write_block(5 * MEBIBYTE)
        cluster.create_bookmark()

    restore_both_sites_before_change(cluster, grow_volume)
    write_block(6 * MEBIBYTE)
    assert wait_until(cluster.hash_new_point, "a new point") == cluster.hash_production()
    assert cluster.hash_point("first") == backup_hashes


@pytest.mark.parametrize("workflow", ["rollback", "failback"])
def test_replication_resumes_after_a_workflow_since_the_backup_of_both_sites(start_cluster, workflow):
    cluster = start_cluster(**CLUSTER_OPTIONS)

    def run_workflow():
        VolumeModel(cluster.get_volumes()).write_blocks()
        if workflow == "rollback":
            roll_back(cluster, "first")
        else:
            write_last_blocks(cluster.fail_over(planned=True))
            fail_back(cluster)
        cluster.create_bookmark()

    restore_both_sites_before_change(cluster, run_workflow)
    cluster.wait_for_group_status(state="replicating", lagging=False)
    expected_hashes = write_last_blocks({"volumes": cluster.get_volumes()})
    assert cluster.hash_new_point() == expected_hashes
    assert hash_volumes(cluster.fail_over(planned=True)) == expected_hashes


def test_host_that_was_added_since_the_backup_of_both_sites_accepts_writes(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    (volume,) = cluster.get_volumes(host="host1")
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)

    def add_volume():
        wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "host1"), "the addition of host1")
        cluster.create_bookmark()

    restore_both_sites_before_change(cluster, add_volume)
    wait_until(cluster.create_bookmark, "a new point")
    subprocess.run(["qemu-io", "-f", "raw", "-c", "write -P 1 0 4k", volume["nbd_uri"]], check=True, timeout=15)
    add_volume()
    wait_until(lambda: cluster.hash_new_point() == cluster.hash_production(), "a point with volume=host1-vol0")


def wait_for_fence(cluster, hosts):
    wait_until(lambda: all("group_fenced" in cluster.read_log(host) for host in hosts), f"the fence of hosts={hosts}")


@pytest.mark.parametrize("fails_over_first", [False, True])
def test_hosts_that_a_failover_since_the_backup_of_both_sites_has_fenced_can_fail_back(start_cluster, fails_over_first):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    backup_hashes = cluster.hash_production()
    production_hashes = {}

    def fail_over():
        cluster.run_admin_command("volume", "grow", "group0", "host1-vol0", "8MiB")
        production_hashes.update(write_last_blocks({"volumes": cluster.get_volumes()}))
        for days in range(2, 10):  # The hosts' revision must exceed that of the restored site's failover.
            cluster.run_admin_command("group", "update", "group0", retention=f"{days}d")
        cluster.fail_over(planned=True)
        wait_for_fence(cluster, HOSTS)

    restore_both_sites_before_change(cluster, fail_over, started_hosts=[] if fails_over_first else HOSTS)
    if not fails_over_first:
        wait_for_recovered_specification(cluster)
        assert "no site serves" in str(cluster.get_group_status(site="recovery")["reasons"])
    assert hash_volumes(fail_over_when_ready(cluster))["host0-vol0"] == backup_hashes["host0-vol0"]
    assert cluster.hash_point("first") == backup_hashes
    cluster.start_stopped_nodes()
    (salvage,) = fail_back(cluster)["salvages"]
    assert hash_salvage(cluster, salvage) == production_hashes
    assert write_last_blocks({"volumes": cluster.get_volumes()}) == cluster.hash_new_point()


def test_host_that_has_missed_a_failback_since_the_backup_of_both_sites_does_not_fence_the_others(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)

    def fail_back_without_host1():
        cluster.fail_over(exclude_host="host1")
        wait_for_fence(cluster, HOSTS)
        cluster.stop_nodes("host1")
        fail_back(cluster)

    restore_both_sites_before_change(cluster, fail_back_without_host1, started_hosts=["host1"])
    wait_for_recovered_specification(cluster)
    cluster.start_nodes("host0")
    cluster.wait_for_group_status(site="recovery", state="replicating")
    assert write_last_blocks({"volumes": cluster.get_volumes()}) == cluster.hash_new_point()


@pytest.mark.parametrize("started_host", ["host0", "host2"])
def test_host_that_was_replaced_since_the_backup_of_both_sites_is_refused(start_cluster, started_host):
    cluster = start_cluster(hosts=4, groups=2, **CLUSTER_OPTIONS)
    path = cluster.directory / "replacement.raw"
    path.write_bytes(bytes(4 * MEBIBYTE))
    add_volume_to_host(cluster, "host1", "host0-vol0", path)

    def replace_host0():
        cluster.kill_nodes("host0")
        write_last_blocks(cluster.fail_over())
        fail_back(cluster, host="host0=host1")

    restore_both_sites_before_change(cluster, replace_host0, started_hosts=[started_host])
    if started_host == "host0":
        write_last_blocks({"volumes": cluster.get_volumes(host="host0")})
    else:
        wait_for_recovered_specification(cluster)
    cluster.start_stopped_nodes()
    wait_until(lambda: "a failback restored" in str(cluster.get_group_status()["reasons"]), "the refusal of host0", 60)
    assert cluster.hash_point("latest") == cluster.hash_point("first")

    cluster.run_admin_command("volume", "remove", "group0", "host0-vol0", yes=True)
    wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "host1:host0-vol0"), "the addition")
    hashes = cluster.hash_new_point()
    assert hashes["host0-vol0"] == hashlib.sha256(path.read_bytes()).hexdigest()
