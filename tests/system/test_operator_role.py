"""An operator creates bookmarks and runs drills, and destroys nothing."""

import re

import nbd
import pytest

from harness import CommandError, run_tidemark
from harness.https import connect_nbd_with_tls, issue_certificate, send_request, start_session, write_client_config

OPERATOR_CHANGES = {"bookmark.create", "bookmark.enqueue", "point.reserve", "image.open", "image.close"}
SESSION_CHANGES = {"login_link.create", "session.delete"}
SITE_WIDE_READS = {"metrics", "host.list", "summary.hosts", "upgrade.status", "version.list"}
SMALL_CLUSTER_OPTIONS = {"volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


class Operator:
    def __init__(self, cluster, name, group=None):
        self.credentials = issue_certificate(cluster, "operator", name, group=group)
        self._config_path = write_client_config(cluster, self.credentials)

    def run_command(self, *arguments, **options):
        return run_tidemark(*arguments, config=self._config_path, **options)

    def check_refusal(self, expected_code, *arguments, **options):
        with pytest.raises(CommandError) as error:
            self.run_command(*arguments, **options)
        assert error.value.code == expected_code, error.value


def list_refused_operations(cluster, operations, group, credentials=None, headers=None):
    bodies = {"point.reserve": {"groups": ["group0", group]}, "failover.batch": {"groups": [{"group": group}]}}
    refused_names = set()
    for name, (method, path) in operations.items():
        target = re.sub(r"\{\w+}", "absent", path.replace("{group}", group))
        response = send_request(cluster, credentials, method, target, bodies.get(name), headers=headers)
        if response.status == 403 or (name == "failover.batch" and '"permission_denied"' in response.text):
            refused_names.add(name)
    return refused_names


def test_every_operation_checks_the_role_and_the_group(start_cluster):
    cluster = start_cluster(groups=2, **SMALL_CLUSTER_OPTIONS)
    operations = {
        description["operationId"]: (method.upper(), path)
        for path, methods in run_tidemark("openapi")["paths"].items()
        for method, description in methods.items()
        if description["operationId"] not in SESSION_CHANGES
    }
    changes = {name for name, (method, _) in operations.items() if method != "GET"}
    group_operations = {name for name, (_, path) in operations.items() if "{group}" in path} | {"point.reserve"}
    admin_changes = changes - OPERATOR_CHANGES
    unlimited, limited = Operator(cluster, "all"), Operator(cluster, "one", "group0")
    assert list_refused_operations(cluster, operations, "group1", unlimited.credentials) == admin_changes
    for caller, refused_names in [
        ({"credentials": limited.credentials}, admin_changes | SITE_WIDE_READS),
        ({"headers": start_session(cluster, limited.credentials)}, admin_changes | SITE_WIDE_READS),
        ({"headers": start_session(cluster, limited.credentials, read_only=True)}, changes | SITE_WIDE_READS),
    ]:
        assert list_refused_operations(cluster, operations, "group0", **caller) == refused_names
        assert list_refused_operations(cluster, operations, "group1", **caller) == refused_names | group_operations

    session = send_request(cluster, limited.credentials, "GET", "/v1/session").parse_json()
    assert (set(session["operations"]) & changes, session["groups"]) == (OPERATOR_CHANGES, ["group0"])
    for kind in ["group", "event"]:
        assert {entry["group"] for entry in limited.run_command(kind, "list")[kind + "s"]} == {"group0"}
    assert len(unlimited.run_command("bookmark", "create", "group0", "group1", "both")["consistent_groups"]) == 2


def test_operator_runs_drills_and_uses_only_its_own_images(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=1, standby=True, **SMALL_CLUSTER_OPTIONS)
    operator, other_operator = Operator(cluster, "drills", "group0"), Operator(cluster, "other")
    cluster.create_bookmark("earlier")
    cluster.switch_over()
    plan_path = scratch_directory / "plan.toml"
    plan_path.write_text('action = "failover"\n[[tier]]\nname = "tier"\ngroups = ["group0"]\ncheck = "true"\n')
    assert operator.run_command("plan", "test", plan_path, report=scratch_directory / "report")["ok"]
    assert operator.run_command("image", "list", "group0")["images"] == []

    # A source appliance of the other direction forwards these requests twice.
    def send_as_operator(method, target, body=None):
        headers = {"Tidemark-Direction": "reverse"}
        return send_request(cluster, operator.credentials, method, target, body, headers=headers).status

    own_image = operator.run_command("image", "open", "group0", at="latest", expires="30d")
    assert own_image["operator"] == "drills" and own_image["expires_in_seconds"] <= 24 * 3600
    connect_nbd_with_tls(own_image["volumes"][0]["nbd_uri"], operator.credentials).pwrite(b"data", 0)
    foreign_volumes = cluster.get_volumes()
    for run_command in [cluster.run_admin_command, other_operator.run_command]:
        image = run_command("image", "open", "group0", at="latest")
        foreign_volumes += image["volumes"]
        operator.check_refusal("permission_denied", "image", "close", image["image"], force=True, yes=True)
        assert send_as_operator("DELETE", f"/v1/images/{image['image']}?force=true") == 403
    for _ in range(14):
        operator.run_command("image", "open", "group0", at="latest")
    operator.check_refusal("limit_exceeded", "image", "open", "group0", at="latest")
    cluster.run_admin_command("image", "open", "group0", at="latest")

    assert send_as_operator("POST", "/v1/groups/group0/bookmarks", {"name": "earlier"}) == 409
    operator.check_refusal("permission_denied", "bookmark", "create", "group0", "endless", hold="8d")
    for index in range(8):
        operator.run_command(
            "bookmark", "create", "group0", f"held{index}", hold="7d", pre="true" if index % 2 else None
        )
    other_operator.check_refusal("limit_exceeded", "bookmark", "create", "group0", "ninth", hold="1h")
    cluster.create_bookmark("ninth", hold="30d")
    operator.check_refusal("already_exists", "bookmark", "create", "group0", "ninth")

    for volume in foreign_volumes + cluster.fail_over()["volumes"]:
        with pytest.raises(nbd.Error, match="policy"):
            connect_nbd_with_tls(volume["nbd_uri"], operator.credentials)
