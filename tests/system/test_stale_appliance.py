"""An appliance that does not reach etcd never passes its lists off as complete."""

import re

import pytest

from harness import CommandError, wait_until
from harness.etcd_proxy import route_etcd_through_proxies
from harness.https import issue_certificate, send_request


def test_failover_of_all_groups_includes_one_that_the_first_appliance_does_not_know(start_cluster):
    cluster = start_cluster(groups=2, appliances=3, volumes_per_host=1)
    cluster.run_admin_command("group", "delete", "group1", yes=True)
    with route_etcd_through_proxies(cluster, "recovery0"):
        cluster.wait_for_group_status(health="ok")
    credentials = issue_certificate(cluster, "viewer", "monitor")
    wait_until(
        lambda: send_request(cluster, credentials, "GET", "/v1/events").parse_json().get("list_unconfirmed"),
        "the loss of etcd",
    )
    cluster.run_admin_command("group", "create", "orders", "host1")
    cluster.wait_for_group_status("orders", failover_ready=True)

    stale_list = send_request(cluster, credentials, "GET", "/v1/groups").parse_json()
    assert stale_list["list_unconfirmed"] and "does not reach etcd" in stale_list["warnings"][0]
    api_address = cluster.get_node("recovery0")["api_address"]
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(
        re.sub("recovery_endpoints = .*", f'recovery_endpoints = ["{api_address}"]', config_text)
    )
    with pytest.raises(CommandError, match="could omit groups"):
        cluster.run_admin_command("failover", all=True, yes=True)
    cluster.config_path.write_text(config_text)
    result = cluster.run_admin_command("failover", all=True, yes=True)
    assert [entry["group"] for entry in result["groups"]] == ["group0", "orders"]
