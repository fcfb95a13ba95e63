"""Splitters and appliances remember the appliances that they have discovered."""

import re
from pathlib import Path

from harness import wait_until


def test_splitter_restarts_after_its_only_configured_appliance_is_retired(cluster):
    config_path = Path(cluster.get_node("host0")["config"])
    config_path.write_text(re.sub(r'(appliances = \["[^"]*").*', r"\1]", config_path.read_text()))
    cluster.stop_nodes("source0")
    wait_until(lambda: cluster.run_admin_command("appliance", "remove", "source0", site="source", yes=True), "removal")
    cluster.stop_nodes("host0")
    attachment_count = cluster.read_log("host0").count("group_attached")
    cluster.start_nodes("host0")
    wait_until(lambda: cluster.read_log("host0").count("group_attached") > attachment_count, "the attachment", 30)
    cluster.run_load(count=100)
    cluster.check_replication()


def test_appliances_restart_after_their_only_remote_appliance_is_retired(cluster):
    names = cluster.get_node_names(role="appliance", site="source")

    def restart_source_site():
        cluster.stop_nodes(*names)
        cluster.start_nodes(*names)
        cluster.run_load(count=100)
        wait_until(cluster.check_replication, "a point with the new writes", 60)

    for name in names:
        config_path = Path(cluster.get_node(name)["config"])
        config_path.write_text(re.sub(r'(remote_appliances = \["[^"]*").*', r"\1]", config_path.read_text()))
    restart_source_site()
    cluster.stop_nodes("recovery0")
    cluster.wait_for_group_status(site="recovery", recovery_coordinator="recovery1", failover_ready=True)
    restart_source_site()
