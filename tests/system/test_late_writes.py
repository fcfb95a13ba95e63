"""A write at the old site after an unplanned switchover is a site conflict, whichever nodes restart afterwards."""

import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness import wait_until
from test_switchover import CLUSTER_OPTIONS, start_site, write_blocks

WRITE_AGE_ERROR_SECONDS = 6


def switch_over_without_link(start_cluster):
    """Returns the cluster, and the volumes of the old site, which still accept writes."""
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    source_volumes = cluster.get_volumes()
    cluster.write_and_bookmark(20)
    cluster.wait_for_switchover_readiness()
    cluster.set_link(down=True)
    write_blocks(source_volumes, 0)
    cluster.fail_over()
    cluster.switch_over()
    write_blocks(cluster.get_volumes(), 1)
    return cluster, source_volumes


def reconnect_sites(cluster):
    """Returns the status once it has a site conflict, or the old hosts have become standby hosts."""
    cluster.set_link(up=True)

    def find_settled_status():
        status = cluster.get_group_status()
        return (status["site_conflict"] or status["switchover_ready"]) and status

    return wait_until(find_settled_status, "a conflict or the restore")


def test_outage_of_the_new_site_does_not_hide_a_write_after_the_switchover(start_cluster):
    cluster, source_volumes = switch_over_without_link(start_cluster)
    cluster.kill_site("recovery")
    time.sleep(WRITE_AGE_ERROR_SECONDS)
    write_blocks(source_volumes, 0)
    time.sleep(12)  # The outage must exceed the time between the switchover and the write.
    start_site(cluster, "recovery")
    assert reconnect_sites(cluster)["site_conflict"]


@pytest.mark.parametrize("is_write_late", [True, False])
def test_restart_of_the_old_host_does_not_hide_a_write_after_the_switchover(start_cluster, is_write_late):
    cluster, source_volumes = switch_over_without_link(start_cluster)
    if is_write_late:
        time.sleep(WRITE_AGE_ERROR_SECONDS)
        write_blocks(source_volumes, 1)
    cluster.stop_nodes("host0")
    cluster.kill_site("source")
    start_site(cluster, "source")
    assert reconnect_sites(cluster)["site_conflict"] == is_write_late


@pytest.mark.parametrize(("is_write_late", "is_power_loss"), [(True, False), (True, True), (False, True)])
def test_crash_of_the_old_host_does_not_hide_its_first_write_after_the_switchover(
    start_cluster, is_write_late, is_power_loss
):
    cluster, source_volumes = switch_over_without_link(start_cluster)
    process_id = cluster.get_node("host0")["pid"]
    time.sleep(8)  # Exceeds the error of the write's age.
    if is_write_late:
        write_blocks(source_volumes[:1], 0)
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: "host0" not in cluster.get_node_names(running=True), "the end of host0")
    if is_power_loss:
        shutil.rmtree(cluster.directory / "run" / "host0")
        for volume in source_volumes:
            Path(volume["path"] + ".tidemark.writes").unlink()
    cluster.start_nodes("host0")
    assert reconnect_sites(cluster)["site_conflict"] == is_write_late
