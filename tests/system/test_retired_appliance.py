"""A splitter remembers the appliances that it has discovered."""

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
