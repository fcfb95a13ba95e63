"""A group with standby hosts, after one of its sites was reinstalled or has restarted."""

import os
import signal
import time

import pytest

from harness import CommandError, wait_until
from harness.site_restores import recover_site
from test_switchover import CLUSTER_OPTIONS, start_site, write_blocks

LOST_NAMES = ["recovery1", "recovery1-reverse"]


def reinstall_site_without_appliance(start_cluster):
    """Returns the cluster just after a refused restore of the group. The next attempt follows 2 s later."""
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1, "appliances": 2})
    cluster.wait_for_switchover_readiness()
    cluster.kill_site("recovery")
    for name in cluster.get_node_names(site="recovery"):
        cluster.replace_data_directory(name)
    for role in ["etcd", "appliance", "splitter"]:
        names = cluster.get_node_names(site="recovery", role=role)
        cluster.start_nodes(*(name for name in names if name not in LOST_NAMES))

    def count_refusals():
        return sum(cluster.read_log(name).count("appliances=recovery1 had its") for name in ["source0", "source1"])

    previous_count = count_refusals()
    wait_until(lambda: count_refusals() > previous_count, "a refused restore", 60, 0.01)
    return cluster


def test_group_creation_at_a_reinstalled_site_keeps_the_standby_hosts_usable(start_cluster):
    cluster = reinstall_site_without_appliance(start_cluster)
    wait_until(lambda: recover_site(cluster, without_appliance="recovery1"), "the omission of appliance=recovery1")
    with pytest.raises(CommandError, match="restores it here automatically|already exists"):
        cluster.run_admin_command("group", "create", "group0", "host0")
    cluster.wait_for_group_status(state="replicating")
    cluster.wait_for_switchover_readiness()


@pytest.mark.xfail(strict=False, reason="only the log has the refusal of the group's restore")
def test_group_has_a_status_while_a_reinstalled_site_lacks_an_appliance(start_cluster):
    cluster = reinstall_site_without_appliance(start_cluster)
    write_blocks(cluster.get_volumes(), 0)
    assert "recovery1" in str(cluster.get_group_status()["reasons"])


def reconnect_sites(cluster):
    """Returns the status once it has a site conflict, or the old hosts have become standby hosts."""
    cluster.set_link(up=True)

    def find_settled_status():
        status = cluster.get_group_status()
        return (status["site_conflict"] or status["switchover_ready"]) and status

    return wait_until(find_settled_status, "a conflict or the restore")


def test_outage_of_the_new_site_does_not_hide_a_write_after_the_switchover(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    source_volumes = cluster.get_volumes()
    cluster.write_and_bookmark(20)
    cluster.wait_for_switchover_readiness()
    cluster.set_link(down=True)
    cluster.fail_over()
    cluster.switch_over()
    write_blocks(cluster.get_volumes(), 1)
    cluster.kill_site("recovery")
    time.sleep(6)  # Exceeds the error of the write's age.
    write_blocks(source_volumes, 0)
    time.sleep(12)  # The outage must exceed the time between the switchover and the write.
    start_site(cluster, "recovery")
    assert reconnect_sites(cluster)["site_conflict"]


@pytest.mark.parametrize("is_write_late", [True, False])
def test_restart_of_the_old_host_does_not_hide_a_write_after_the_switchover(start_cluster, is_write_late):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    source_volumes = cluster.get_volumes()
    cluster.write_and_bookmark(20)
    cluster.wait_for_switchover_readiness()
    cluster.set_link(down=True)
    write_blocks(source_volumes, 0)
    cluster.fail_over()
    cluster.switch_over()
    if is_write_late:
        time.sleep(6)  # Exceeds the error of the write's age.
        write_blocks(source_volumes, 1)
    cluster.stop_nodes("host0")
    cluster.kill_site("source")
    start_site(cluster, "source")
    assert reconnect_sites(cluster)["site_conflict"] == is_write_late


# Not strict: a checkpoint between the write and SIGKILL stores last_write_time_us.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="last_write_time_us is stored after the acknowledgement")
def test_crash_of_the_old_host_does_not_hide_its_first_write_after_the_switchover(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    source_volumes = cluster.get_volumes()
    cluster.write_and_bookmark(20)
    cluster.wait_for_switchover_readiness()
    cluster.set_link(down=True)
    cluster.fail_over()
    cluster.switch_over()
    write_blocks(cluster.get_volumes(), 1)
    process_id = cluster.get_node("host0")["pid"]
    time.sleep(8)  # Exceeds the error of the write's age.
    write_blocks(source_volumes[:1], 0)
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: "host0" not in cluster.get_node_names(running=True), "the end of host0")
    cluster.start_nodes("host0")
    assert reconnect_sites(cluster)["site_conflict"]
