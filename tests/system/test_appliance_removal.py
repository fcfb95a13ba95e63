"""`appliance remove` refuses an appliance whose data no running appliance has."""

import shutil
from pathlib import Path

import pytest

from harness import CommandError, hash_volumes, wait_until
from harness.restores import fail_back, hash_salvage
from harness.site_restores import APPLIANCES, list_in_sync_appliances, wait_for_exports, write_last_blocks

CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "volume_size": "4MiB", "rtt": "2ms"}


def check_removal_is_refused(cluster, name):
    def is_dead():
        appliances = cluster.run_admin_command("appliance", "list", site="recovery")["appliances"]
        return {entry["name"]: entry["alive"] for entry in appliances} == {other: other != name for other in APPLIANCES}

    wait_until(is_dead, f"the failure of appliance={name}")
    with pytest.raises(CommandError, match="has the only copy"):
        cluster.run_admin_command("appliance", "remove", name, yes=True)


def test_appliance_is_not_removed_while_the_other_in_sync_member_has_an_empty_disk(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    expected_hashes = write_last_blocks(cluster.fail_over())
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "two copies")
    cluster.kill_nodes(*APPLIANCES)
    cluster.replace_data_directory("recovery1")
    cluster.start_nodes("recovery1")
    check_removal_is_refused(cluster, "recovery0")
    cluster.start_nodes("recovery0")
    assert wait_until(lambda: hash_volumes(wait_for_exports(cluster)), "a read") == expected_hashes


def test_appliance_with_the_only_copy_of_a_salvage_image_is_not_removed(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.set_link(down=True)
    expected_hashes = write_last_blocks({"volumes": cluster.get_volumes()})
    wait_until(cluster.fail_over, "the failover")
    cluster.set_link(up=True)
    (salvage,) = wait_until(lambda: fail_back(cluster), "the failback")["salvages"]
    cluster.wait_for_group_status(site="recovery", degraded=False)
    cluster.kill_nodes(*APPLIANCES)
    (directory,) = Path(cluster.get_node("recovery1")["data_directory"]).glob(f"copies/*-image-{salvage}")
    shutil.rmtree(directory)
    cluster.start_nodes("recovery1")
    check_removal_is_refused(cluster, "recovery0")
    cluster.start_nodes("recovery0")
    assert wait_until(lambda: hash_salvage(cluster, salvage), "the salvage image") == expected_hashes
