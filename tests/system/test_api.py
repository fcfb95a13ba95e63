"""The HTTP API against its OpenAPI description, and the monitoring endpoints."""

import re
import subprocess
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import jsonschema
import pytest

from harness import run_command, run_tidemark, wait_until
from harness.commands import REPOSITORY_DIRECTORY
from harness.https import issue_certificate, send_request

PROMETHEUS_DIRECTORY = REPOSITORY_DIRECTORY / "packaging" / "prometheus"


class DescribedApi:
    """A client that knows only the OpenAPI document, and validates every request and response against it."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.credentials = issue_certificate(cluster, "admin", "alice")
        self.document = send_request(cluster, self.credentials, "GET", "/v1/openapi.json").parse_json()
        self.operations = {
            operation["operationId"]: (method.upper(), path, operation)
            for path, methods in self.document["paths"].items()
            for method, operation in methods.items()
        }
        self.called_names = set()

    def validate_json(self, value, description):
        schema = description["content"]["application/json"]["schema"]
        jsonschema.Draft202012Validator(schema | {"components": self.document["components"]}).validate(value)

    def call_operation(self, operation_name, expected_status=200, **arguments):
        method, path, operation = self.operations[operation_name]
        values = {"path": {}, "query": {}}
        for parameter in operation.get("parameters", []):
            if parameter["required"] or parameter["name"] in arguments:
                values[parameter["in"]][parameter["name"]] = arguments.pop(parameter["name"])
        if arguments or operation.get("requestBody", {}).get("required"):
            self.validate_json(arguments, operation["requestBody"])
        query = urllib.parse.urlencode(values["query"], doseq=True)
        target = path.format(**values["path"]) + (f"?{query}" if query else "")
        response = send_request(self.cluster, self.credentials, method, target, arguments or None)
        assert response.status == expected_status, response.text
        self.called_names.add(operation_name)
        if operation_name == "metrics":
            return response.text
        error_description = self.document["components"]["responses"]["Error"]
        description = operation["responses"]["200"] if response.status == 200 else error_description
        self.validate_json(response.parse_json(), description)
        return response.parse_json()


def call_recovery_operations(cluster, api):
    first = api.call_operation("bookmark.create", group="group0", name="first", hold="1h")
    cluster.run_load(count=20)
    (reserved,) = api.call_operation("point.reserve", groups=["group0"])["groups"]
    second = api.call_operation("bookmark.create", group="group0", name="second", reservation=reserved["reservation"])
    assert second["point"] == reserved["point"]
    reservation = api.call_operation("point.current", group="group0", site="source")["reservation"]
    api.call_operation("bookmark.enqueue", group="group0", name="queued", reservation=reservation)
    api.call_operation("bookmark.list_queued", group="group0")
    api.call_operation("group.definition", group="group0")
    api.call_operation("group.prepare", group="new", volumes=["host0"])
    held = api.call_operation("bookmark.hold", group="group0", name="first", hold="1s")
    assert held["hold_remaining_seconds"] > 1800
    assert api.call_operation("point.resolve", group="group0", at="first")["point"] == first["point"]
    api.call_operation("point.resolve", 422, group="group0", at="2100-01-01T00:00:00+02:00")
    assert len(api.call_operation("point.writes", group="group0", after=first["point"], limit=5)["writes"]) == 5
    image = api.call_operation("image.open", group="group0", at="first", exclude_hosts=["host1"])
    for name in ["image.list", "bookmark.list", "point.list", "group.status", "verify"]:
        api.call_operation(name, group="group0")
    api.call_operation("image.close", image=image["image"])
    assert api.call_operation("rollback", group="group0", at="first", dry_run=True)["target"]["point"] == first["point"]
    api.call_operation("rollback", group="group0", at="first")
    api.call_operation("bookmark.delete", group="group0", name="second")
    cluster.run_load(count=20)
    api.call_operation("failover", group="group0", at="first")
    batch = api.call_operation("failover.batch", groups=[{"group": "group0"}, {"group": "missing"}], dry_run="true")
    assert batch["failed_groups"] == ["missing"]
    assert len(api.call_operation("summary.exports")["groups"][0]["volumes"]) == 4
    assert api.call_operation("summary.groups")["groups"][0]["state"] == "failed_over"
    assert api.call_operation("summary.hosts")["hosts"][0]["size_bytes"] == 32 << 20
    (salvage,) = api.call_operation("failback", group="group0")["salvages"]
    assert len(api.call_operation("salvage.list", group="group0")["salvages"]) == 1
    image = api.call_operation("salvage.open", group="group0", salvage=salvage)
    api.call_operation("image.close", image=image["image"])
    api.call_operation("salvage.delete", group="group0", salvage=salvage)


def call_management_operations(cluster, api):
    for name in ["group.pause", "group.resume"]:
        api.call_operation(name, group="group0")
    api.call_operation("group.update", group="group0", lag_limit="1m")
    api.call_operation("group.set_mode", group="group0", mode="async")
    api.call_operation("volume.grow", group="group0", volume="host0-vol0", size="32MiB")
    api.call_operation("volume.accept", 409, group="group0", volume="host0-vol0", keep="recovery")
    api.call_operation("volume.remove", group="group0", volume="host0-vol1")
    api.call_operation("volume.add", 404, group="group0", volumes=["host0:missing"])
    api.call_operation("host.accept", 404, host="host0", machine_id="unknown")
    api.call_operation("group.discard_backlog", group="group0")
    api.call_operation("group.unblock", 409, group="group0")
    api.call_operation("copy.declare_lost", 409, group="group0", appliance="recovery1")
    api.call_operation("appliance.drain", appliance="source1", site="source")
    api.call_operation("appliance.remove", 409, appliance="recovery1")
    api.call_operation("group.create", 409, group="group0", volumes=["host0"])
    api.call_operation("group.list", site="source")
    api.call_operation("archive.scrub", 409, group="group0")
    api.call_operation("archive.import", 409, url=f"file://{cluster.directory}", archive_keys=["00" * 32])
    api.call_operation("archive.rotate_key", 409, url=f"file://{cluster.directory}")
    assert api.call_operation("group.lock", group="group0", dry_run=True, **{"for": "1h"})["needs_confirmation"]
    api.call_operation("group.delete", group="group0")
    api.call_operation("site.recover", site="recovery")


def call_standby_operations(api):
    """The forward direction's appliance also routes the operations of the reverse one."""
    api.call_operation("direction.list")
    api.call_operation("revision.commit_barrier", group="group0")
    assert api.call_operation("switchover", group="group0", to="recovery")["production_site"] == "recovery"
    assert api.call_operation("group.status", group="group0")["direction"] == "reverse"
    api.call_operation("group.takeover", 409, group="group0", site="source")
    api.call_operation("standby.remove", group="group0")
    api.call_operation("standby.add", group="group0", hosts=["standby0=host0"])


def test_every_operation_matches_the_openapi_document(start_cluster, cluster):
    api = DescribedApi(cluster)
    assert api.document == run_tidemark("openapi")
    call_recovery_operations(cluster, api)
    call_management_operations(cluster, api)
    for name in ["health.live", "health.ready", "metrics", "openapi", "session.get", "session.delete"]:
        api.call_operation(name)
    for name in ["host.list", "appliance.list", "event.list", "revision.get", "login_link.create"]:
        api.call_operation(name)
    for name in ["upgrade.status", "upgrade.finalize", "version.list"]:
        api.call_operation(name)
    standby_api = DescribedApi(start_cluster(standby=True, hosts=1, appliances=1, rtt="2ms"))
    call_standby_operations(standby_api)
    assert api.called_names | standby_api.called_names == set(api.operations)


def test_metrics_pass_promtool_and_follow_the_group(start_cluster, archive_directory):
    cluster = start_cluster(lag_limit="5s", archive=f"file://{archive_directory}")
    credentials = issue_certificate(cluster, "viewer", "prometheus")

    def scrape_metrics(node):
        return send_request(cluster, credentials, "GET", "/metrics", node=node).text

    cluster.run_load(count=100, write_size="8KiB", log_fraction=0)
    cluster.create_bookmark()
    text = scrape_metrics("recovery0")
    assert 'tidemark_group_writes_total{group="group0",site="recovery"} 100\n' in text
    for exposition in [text, scrape_metrics("source1")]:
        subprocess.run(["promtool", "check", "metrics"], input=exposition, text=True, check=True)

    def list_exported_names():
        return set(re.findall(r"^tidemark_\w+", scrape_metrics("recovery0"), re.MULTILINE))

    assert "bulk_overwrite" not in text
    wait_until(lambda: "tidemark_archive_lag_seconds" in list_exported_names(), "an archived point")
    cluster.run_load(fill=True)
    alerted_names = set(re.findall(r"tidemark_\w+", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text()))
    wait_until(lambda: alerted_names <= list_exported_names(), "every metric that has an alert")
    exported_names = list_exported_names()
    manual = (REPOSITORY_DIRECTORY / "docs" / "monitoring.md").read_text()
    assert {name for name in exported_names if f"`{name}`" not in manual} == set()

    cluster.set_link(down=True)
    for node, site in [("source0", "source"), ("recovery1", "recovery")]:
        sample = f'tidemark_group_lagging{{group="group0",site="{site}"}} 1\n'
        wait_until(lambda: sample in scrape_metrics(node), f"the lagging metric at site={site}")


def test_alert_rules_pass_promtool():
    run_command("promtool", "check", "rules", "--lint-fatal", PROMETHEUS_DIRECTORY / "alerts.yml")
    run_command("promtool", "test", "rules", REPOSITORY_DIRECTORY / "tests" / "system" / "alert_cases.yml")


@pytest.mark.parametrize("site", ["source", "recovery"])
def test_readiness_needs_etcd_and_liveness_does_not(cluster, site):
    def get_status_code(target):
        return send_request(cluster, None, "GET", target, node=f"{site}0").status

    wait_until(lambda: get_status_code("/readyz") == 200, "readiness")
    cluster.kill_nodes(*cluster.get_node_names(role="etcd", site=site))
    assert (get_status_code("/healthz"), get_status_code("/readyz")) == (200, 503)


def test_a_command_with_an_outdated_base_revision_changes_nothing(cluster):
    credentials = issue_certificate(cluster, "admin", "alice")
    revision = send_request(cluster, credentials, "GET", "/v1/revision").parse_json()["revision"]
    cluster.run_admin_command("group", "resume", "group0")
    headers = {"Tidemark-Base-Revision": str(revision)}
    response = send_request(cluster, credentials, "POST", "/v1/groups/group0/pause", headers=headers)
    assert (response.status, response.parse_json()["error"]["code"]) == (409, "conflict")
    assert cluster.get_group_status()["state"] != "paused"


def test_concurrent_commands_all_succeed(cluster):
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(lambda _: cluster.run_admin_command("group", "update", "group0", lag_limit="9s"), range(6)))
