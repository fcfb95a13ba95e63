"""Appliances and etcd return from a backup that precedes a switchover, while the hosts keep their current disks."""

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.contract import SITES
from harness.site_restores import remove_commit_markers, save_directories
from test_switchover import CLUSTER_OPTIONS, start_site, write_blocks

ONE_HOST_OPTIONS = CLUSTER_OPTIONS | {"hosts": 1}


def back_up_sites(cluster, *sites):
    cluster.wait_for_switchover_readiness()
    cluster.create_bookmark()
    nodes = [node for site in sites for node in cluster.get_nodes(site=site) if node["role"] in ("appliance", "etcd")]
    return save_directories(cluster, [node["name"] for node in nodes if node["data_directory"]])


def restore_sites(cluster, backup, *sites):
    """Leaves the hosts of `sites` stopped."""
    for site in sites:
        cluster.stop_nodes(*cluster.get_node_names(site=site, role="splitter", running=True))
    for site in sites:
        cluster.kill_site(site)
    for name, directory in backup.items():
        cluster.replace_data_directory(name, directory)
    remove_commit_markers(cluster)
    for role in ["etcd", "appliance"]:
        cluster.start_nodes(*[name for site in sites for name in cluster.get_node_names(site=site, role=role)])
    for site in sites:
        wait_until(lambda: cluster.run_admin_command("site", "recover", site=site, yes=True), f"site={site}")


def switch_over_and_write(cluster, block_index):
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()
    return write_blocks(cluster.get_volumes(), block_index)


def switch_over_after_site_loss(cluster):
    cluster.kill_site(cluster.production_site)
    cluster.fail_over()
    return switch_over_and_write(cluster, 9)


def is_served(volume):
    try:
        with connect_nbd(volume["nbd_uri"]):
            return True
    except nbd.Error:
        return False


def hash_failover_bookmark(cluster):
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    (name,) = [bookmark["name"] for bookmark in bookmarks if bookmark["name"].startswith("before-failover")]
    return cluster.hash_point(name)


def check_protection_resumes(cluster, expected_hashes):
    cluster.wait_for_group_status(production_site=cluster.production_site, state="replicating", switchover_ready=True)
    assert cluster.hash_production() == expected_hashes
    expected_hashes = write_blocks(cluster.get_volumes(), 10)
    assert cluster.hash_new_point() == expected_hashes
    assert hash_volumes(cluster.switch_over()) == expected_hashes


@pytest.mark.parametrize("switchover_count", [1, 3])
def test_restored_site_does_not_fail_over_beside_its_production_hosts(start_cluster, switchover_count):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    backup = back_up_sites(cluster, "recovery")
    for block_index in range(switchover_count):
        expected_hashes = switch_over_and_write(cluster, block_index)
    cluster.kill_site("source")
    restore_sites(cluster, backup, "recovery")
    with pytest.raises(CommandError, match="hosts=standby0 of group=group0 have not reconnected"):
        cluster.fail_over()
    assert not cluster.get_group_status()["failover_ready"]
    start_site(cluster, "recovery")

    cluster.wait_for_group_status(production_site="recovery")
    with pytest.raises(CommandError, match="the source site"):
        cluster.fail_over()
    # The other direction then demotes the restored one, whose failback writes the backup to the standby disks.
    cluster.start_nodes(*cluster.get_node_names(site="source", role="etcd"))
    cluster.start_nodes("source0-reverse")
    wait_until(cluster.create_bookmark, "a point of the reverse direction")
    start_site(cluster, "source")
    check_protection_resumes(cluster, expected_hashes)


def test_hosts_that_return_after_a_failover_at_the_backup_serve_again(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    backup = back_up_sites(cluster, "recovery")
    expected_hashes = switch_over_and_write(cluster, 0)
    cluster.kill_site("source")
    restore_sites(cluster, backup, "recovery")
    point = cluster.wait_for_group_status(degraded=False)["latest_point"]
    volumes = cluster.fail_over(at=point)["volumes"]
    failed_over_hashes = write_blocks(volumes, 1)

    start_site(cluster, "recovery")
    wait_until(lambda: not is_served(volumes[0]), "the end of the failed-over volumes")
    start_site(cluster, "source")
    check_protection_resumes(cluster, expected_hashes)
    assert hash_failover_bookmark(cluster) == failed_over_hashes


def test_restore_that_loses_an_unplanned_switchover_keeps_the_mode(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS, mode="sync")
    backup = back_up_sites(cluster, "recovery")
    expected_hashes = switch_over_after_site_loss(cluster)
    restore_sites(cluster, backup, "recovery")
    start_site(cluster, "recovery")
    cluster.wait_for_group_status(production_site="recovery", mode="sync_pending")

    start_site(cluster, "source")
    cluster.wait_for_group_status(production_site="recovery", mode="sync")
    check_protection_resumes(cluster, expected_hashes)


def test_hosts_that_have_missed_the_switchover_back_do_not_fence_production(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    backup = back_up_sites(cluster, "recovery")
    switch_over_and_write(cluster, 0)
    cluster.wait_for_switchover_readiness()
    cluster.create_bookmark()
    expected_hashes = switch_over_after_site_loss(cluster)
    cluster.set_link(down=True)
    restore_sites(cluster, backup, "recovery")
    start_site(cluster, "recovery")
    wait_until(
        lambda: "have not become standby hosts" in str(cluster.get_group_status(site="recovery")["standby"]["reasons"]),
        "the restored activation",
    )

    cluster.set_link(up=True)
    check_protection_resumes(cluster, expected_hashes)


@pytest.mark.parametrize("switchover_count", [1, 2, 3])
def test_both_restored_sites_take_their_roles_from_the_hosts(start_cluster, switchover_count):
    cluster = start_cluster(**ONE_HOST_OPTIONS, mode="sync")
    backup = back_up_sites(cluster, *SITES)
    for block_index in range(switchover_count):
        expected_hashes = switch_over_and_write(cluster, block_index)
    restore_sites(cluster, backup, *reversed(SITES))
    cluster.start_stopped_nodes()

    check_protection_resumes(cluster, expected_hashes)
    cluster.wait_for_group_status(mode="sync")


def test_outdated_hosts_that_report_first_to_both_restored_sites_do_not_fence_production(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    backup = back_up_sites(cluster, *SITES)
    switch_over_and_write(cluster, 0)
    cluster.wait_for_switchover_readiness()
    cluster.create_bookmark()
    expected_hashes = switch_over_after_site_loss(cluster)
    restore_sites(cluster, backup, *reversed(SITES))
    start_site(cluster, "recovery")
    wait_until(cluster.create_bookmark, "a point of the outdated hosts")

    start_site(cluster, "source")
    check_protection_resumes(cluster, expected_hashes)


def test_failed_over_volumes_of_the_backup_end_when_the_hosts_show_later_switchovers(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    cluster.wait_for_switchover_readiness()
    failed_over_hashes = write_blocks(cluster.fail_over(planned=True)["volumes"], 0)
    backup = back_up_sites(cluster, *SITES)
    switch_over_and_write(cluster, 1)
    expected_hashes = switch_over_and_write(cluster, 2)
    restore_sites(cluster, backup, *reversed(SITES))
    cluster.start_stopped_nodes()

    check_protection_resumes(cluster, expected_hashes)
    assert hash_failover_bookmark(cluster) == failed_over_hashes


def restore_before_failover(cluster, switchover_count):
    """Both sites lose the switchovers, and a failover that follows them."""
    backup = back_up_sites(cluster, *SITES)
    for block_index in range(switchover_count):
        switch_over_and_write(cluster, block_index)
    cluster.wait_for_switchover_readiness()
    write_blocks(cluster.fail_over(planned=True)["volumes"], 5)
    restore_sites(cluster, backup, *reversed(SITES))
    cluster.start_stopped_nodes()


def test_failover_after_lost_switchovers_and_a_lost_failover_needs_a_point(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    restore_before_failover(cluster, 2)
    wait_until(lambda: "last change of sites" in str(cluster.get_group_status()["failover_errors"]), "the pair epoch")
    with pytest.raises(CommandError, match="last change of sites"):
        cluster.fail_over()


@pytest.mark.xfail(strict=False, reason="the restored direction has no point")
def test_failover_after_one_lost_switchover_and_a_lost_failover_serves(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    restore_before_failover(cluster, 1)
    cluster.wait_for_group_status(production_site="recovery")
    assert cluster.fail_over()["volumes"]


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="the hosts' later pair epoch takes precedence")
def test_failover_after_a_restore_of_both_sites_outlasts_the_return_of_the_hosts(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    backup = back_up_sites(cluster, *SITES)
    for block_index in range(2):
        switch_over_and_write(cluster, block_index)
    restore_sites(cluster, backup, *reversed(SITES))
    point = cluster.wait_for_group_status(degraded=False)["latest_point"]
    volumes = cluster.fail_over(at=point)["volumes"]
    write_blocks(volumes, 3)
    cluster.start_stopped_nodes()
    wait_until(lambda: "had lost a switchover" in str(cluster.run_admin_command("event", "list")), "the adoption")
    if not is_served(volumes[0]):
        pytest.fail("the failed-over volumes have ended")


@pytest.mark.xfail(strict=False, reason="`standby add` does not ask whether a host is active")
def test_standby_add_after_a_restore_refuses_hosts_that_serve_production(start_cluster):
    cluster = start_cluster(**ONE_HOST_OPTIONS)
    cluster.wait_for_switchover_readiness()
    cluster.run_admin_command("standby", "remove", "group0", yes=True)
    nodes = [node for node in cluster.get_nodes() if node["role"] in ("appliance", "etcd")]
    backup = save_directories(cluster, [node["name"] for node in nodes if node["data_directory"]])
    wait_until(lambda: cluster.run_admin_command("standby", "add", "group0", "host0=standby0", yes=True), "the pairing")
    switch_over_and_write(cluster, 0)
    restore_sites(cluster, backup, *reversed(SITES))
    cluster.start_stopped_nodes()
    wait_until(lambda: "standby0" in str(cluster.run_admin_command("host", "list")), "the host")
    with pytest.raises(CommandError, match="production"):
        cluster.run_admin_command("standby", "add", "group0", "host0=standby0", yes=True)
