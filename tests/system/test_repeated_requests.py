"""API requests that are repeated, delayed or abandoned, while other commands change the group."""

import contextlib
import json
import subprocess
import time

import pytest

from harness import get_binary_path, wait_until
from harness.contract import VolumeModel
from harness.https import get_credentials_directory, open_connection, send_request
from harness.restores import fail_back

API_CONNECTION_LIMIT = 256


@pytest.fixture
def paired_cluster(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, standby=True, volume_size="4MiB", rtt="2ms")
    cluster.wait_for_switchover_readiness()
    return cluster


def get_admin_credentials(cluster):
    directory = get_credentials_directory(cluster)
    return {"certificate": directory / "admin.crt", "key": directory / "admin.key"}


def send_group_request(cluster, method, path, arguments=None, **options):
    target = f"/v1/groups/group0/{path}"
    return send_request(cluster, get_admin_credentials(cluster), method, target, arguments, **options)


def read_revision_header(cluster, site, **options):
    target = f"/v1/revision?site={site}&group=group0"
    response = send_request(cluster, get_admin_credentials(cluster), "GET", target, **options)
    return {"Tidemark-Base-Revision": str(response.parse_json()["revision"])}


def test_repeated_switchover_takes_effect_once(paired_cluster):
    for _ in range(2):
        response = send_group_request(paired_cluster, "POST", "switchover", {"operation_id": "4711"})
        assert response.status == 200, response.text
        assert paired_cluster.wait_for_switchover_readiness()["production_site"] == "recovery"


def test_rollback_that_is_repeated_after_a_switchover_keeps_later_writes(paired_cluster):
    cluster = paired_cluster
    model = VolumeModel(cluster.get_volumes())
    arguments = {"at": cluster.create_bookmark()["point"], "operation_id": "4711"}
    assert send_group_request(cluster, "POST", "rollback", arguments).status == 200
    cluster.wait_for_switchover_readiness()
    model.volumes = cluster.switch_over()["volumes"]
    model.write_blocks()
    response = send_group_request(cluster, "POST", "rollback", arguments)
    assert cluster.hash_production() == model.get_hashes(), response.text


def test_takeover_with_an_outdated_revision_changes_nothing(paired_cluster):
    cluster = paired_cluster
    cluster.fail_over()
    headers = read_revision_header(cluster, "source", node="source0")
    fail_back(cluster)
    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    VolumeModel(cluster.fail_over()["volumes"]).write_blocks()
    cluster.wait_for_group_status(site="source", state="failed_over")
    cluster.set_link(down=True)
    response = send_group_request(cluster, "POST", "takeover", {"site": "source"}, node="source0", headers=headers)
    assert response.parse_json().get("error", {}).get("code") == "conflict", response.text


@pytest.mark.parametrize("options", [{}, {"direction": "forward"}], ids=["routed", "direction"])
def test_delayed_deletion_keeps_a_later_hold_of_the_passive_direction(paired_cluster, options):
    cluster = paired_cluster
    cluster.create_bookmark("early")
    cluster.switch_over()
    headers = read_revision_header(cluster, cluster.journal_site)
    cluster.run_admin_command("bookmark", "hold", "group0", "early", "7d", **options)
    assert send_group_request(cluster, "DELETE", "bookmarks/early?yes=true", headers=headers).status == 409
    headers = read_revision_header(cluster, cluster.journal_site)
    assert send_group_request(cluster, "DELETE", "bookmarks/early?yes=true", headers=headers).status == 200


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the active direction has the revision")
def test_delayed_deletion_keeps_a_hold_from_an_outage_of_the_active_direction(paired_cluster):
    cluster = paired_cluster
    cluster.create_bookmark("early")
    cluster.switch_over()
    cluster.create_bookmark()
    headers = read_revision_header(cluster, cluster.journal_site)
    cluster.kill_nodes("source0-reverse")
    cluster.run_admin_command("bookmark", "hold", "group0", "early", "7d", direction="forward")
    cluster.start_nodes("source0-reverse")
    wait_until(lambda: cluster.run_admin_command("bookmark", "list", "group0", direction="reverse"), "the coordinator")
    if send_group_request(cluster, "DELETE", "bookmarks/early?yes=true", headers=headers).status != 409:
        pytest.fail("the deletion with an earlier revision was not refused")


def test_repeated_exact_bookmark_does_not_report_a_later_one_of_its_name(small_cluster):
    reservation = send_group_request(small_cluster, "GET", "current-point?site=source").parse_json()["reservation"]
    arguments = {"name": "nightly", "reservation": reservation, "exact": True, "operation_id": "4711"}
    assert send_group_request(small_cluster, "POST", "bookmarks", arguments).status == 200
    small_cluster.run_admin_command("bookmark", "delete", "group0", "nightly")
    small_cluster.create_bookmark("nightly")
    assert send_group_request(small_cluster, "POST", "bookmarks", arguments).status == 404


def test_waiting_bookmark_fails_if_a_failover_abandons_its_writes(small_cluster):
    cluster = small_cluster
    cluster.create_bookmark()
    cluster.set_link(down=True)
    VolumeModel(cluster.get_volumes()).write_blocks()
    command = [get_binary_path("tidemark"), "bookmark", "create", "group0", "lost", "--config", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert "bookmark" in process.stderr.readline()  # Progress: the request is running.
        cluster.fail_over()
        assert "bookmark=lost was not created" in process.stderr.read()
    assert "lost" not in [
        entry["name"] for entry in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    ]


def test_abandoned_requests_leave_connections_for_a_failover(small_cluster):
    small_cluster.create_bookmark()
    connection = open_connection(small_cluster, get_admin_credentials(small_cluster))
    small_cluster.set_link(down=True)
    body = json.dumps({"name": "nightly", "timeout": "1h", "operation_id": "4711"})
    for _ in range(API_CONNECTION_LIMIT + 50):
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("POST", "/v1/groups/group0/bookmarks", body)
            time.sleep(0.05)  # The appliance drops a request whose connection closes before it is read.
    assert small_cluster.fail_over()["volumes"]


@pytest.mark.parametrize("has_revision", [True, False])
def test_abandoned_request_does_not_follow_a_later_command(small_cluster, has_revision):
    cluster = small_cluster
    cluster.create_bookmark()
    headers = read_revision_header(cluster, "recovery") if has_revision else {}
    cluster.set_link(down=True)
    with contextlib.closing(open_connection(cluster, get_admin_credentials(cluster), "source0")) as connection:
        connection.request("POST", "/v1/groups/group0/pause", headers=headers)
        time.sleep(1)
    cluster.run_admin_command("group", "resume", "group0")
    cluster.set_link(up=True)
    time.sleep(8)  # The appliance's routing timeout.
    assert cluster.get_group_status(site="recovery")["state"] != "paused"
