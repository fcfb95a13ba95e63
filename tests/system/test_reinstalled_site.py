"""A group with standby hosts, after one of its sites was reinstalled."""

import pytest

from harness import CommandError, wait_until
from harness.site_restores import recover_site
from test_switchover import CLUSTER_OPTIONS, write_blocks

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


def test_group_has_a_status_while_a_reinstalled_site_lacks_an_appliance(start_cluster):
    cluster = reinstall_site_without_appliance(start_cluster)
    write_blocks(cluster.get_volumes(), 0)
    wait_until(lambda: "recovery1" in str(cluster.get_group_status()["reasons"]), "the missing appliance's name", 20)
    assert "the link" not in str(cluster.get_group_status()["reasons"])
