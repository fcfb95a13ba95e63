"""The status and the events name what threatens a group, and give advice that works."""

import contextlib
import socket
import ssl
import struct

import pytest

from harness import CommandError, connect_nbd, wait_until
from harness.commands import get_binary_path, run_command
from harness.etcd_proxy import route_etcd_through_proxies
from harness.https import get_credentials_directory, issue_certificate, open_connection
from harness.restores import fail_back


def wait_for_reason(cluster, text, site=None):
    def find_reasons():
        reasons = " ".join(cluster.get_group_status(site=site)["reasons"])
        return reasons if text in reasons else None

    return wait_until(find_reasons, f"a reason with {text!r}", 60)


def test_deleted_history_is_a_warning_until_the_window_is_whole(start_cluster):
    cluster = start_cluster(hosts=1, appliances=1, journal_copies=1, retention="40s")
    cluster.run_admin_command("group", "update", "group0", retention="100ms", yes=True)
    wait_until(lambda: cluster.get_group_status()["window_seconds"] < 2, "the trim")
    cluster.wait_for_group_status(health="ok")
    cluster.run_admin_command("group", "update", "group0", retention="40s")
    cluster.kill_nodes("recovery0")
    cluster.start_cluster()
    with pytest.raises(CommandError, match="`group update` at .* deleted history"):
        cluster.run_admin_command("group", "check")
    assert cluster.wait_for_group_status(health="ok")["window_seconds"] > 35


def test_destructive_command_stays_listed_after_a_flood_of_requests(small_cluster):
    run = small_cluster.run_admin_command
    wait_until(lambda: small_cluster.get_group_status()["window_seconds"] > 0.2, "history to delete")
    run("group", "update", "group0", retention="100ms", yes=True)
    with contextlib.closing(open_connection(small_cluster, issue_certificate(small_cluster, "admin", "script"))) as api:
        for index in range(600):
            api.request("DELETE", f"/v1/groups/group0/salvages/missing{index}")
            response = api.getresponse()
            assert response.read() and response.status == 404
            if index % 100 == 99:
                wait_until(lambda: f"no salvage=missing{index}" in str(run("event", "list")), "the stored events")
    events = run("event", "list", site="recovery", limit=5000)["events"]
    assert sum(event["principal"] == "script" for event in events) == 1000
    assert "group.update" in [event["kind"] for event in events]
    (event,) = run("event", "list", destructive=True)["events"]
    assert event["principal"] == "admin" and "oldest points will be deleted" in event["message"]


def test_failed_over_status_names_the_hosts_that_may_still_write(cluster):
    for _ in range(2):  # The confirmations of the first failover must not count for the second.
        cluster.set_link(down=True)
        cluster.fail_over()
        status = cluster.get_group_status()
        assert "hosts=host0,host1 have not confirmed" in str(status["warnings"])
        text = run_command(get_binary_path("tidemark"), "group", "status", "group0", "--config", cluster.config_path)
        assert "no second site has the writes" in text and "already failed over" in text

        cluster.suspend_nodes("host1")
        cluster.set_link(up=True)
        cluster.wait_for_group_status(unfenced_hosts=["host1"])
        cluster.resume_nodes("host1")
        cluster.wait_for_group_status(unfenced_hosts=[])
        fail_back(cluster)
        cluster.wait_for_group_status(health="ok")


def test_volume_without_a_recovery_copy_gets_advice_that_works(small_cluster):
    cluster = small_cluster
    with connect_nbd(cluster.fail_over()["volumes"][0]["nbd_uri"]) as handle:
        handle.pwrite(b"F" * 4096, 0)
        with pytest.raises(CommandError, match="cutover"):
            fail_back(cluster)
    names = cluster.get_node_names(site="recovery")
    cluster.kill_nodes(*names)
    for name in names:
        cluster.replace_data_directory(name)
    cluster.start_stopped_nodes()

    def create_group():
        try:
            return cluster.run_admin_command("group", "create", "group0", "host0")
        except CommandError as error:
            return error.code == "already_exists"

    wait_until(create_group, "the new group", 60)
    reasons = wait_for_reason(cluster, "volume accept")
    assert "has no copy of it" in reasons and "untouched" not in reasons and "--keep recovery" not in reasons
    cluster.run_admin_command("volume", "accept", "group0", "host0-vol0", keep="production", yes=True)
    assert cluster.hash_new_point() == cluster.hash_production()


def connect_with_old_version(cluster, name, appliance):
    """Performs the handshake of the stopped node `name`, as protocol version 1 would."""
    directory = get_credentials_directory(cluster)
    context = ssl.create_default_context(cafile=directory / "authority.crt")
    context.load_cert_chain(directory / f"{name}.crt", directory / f"{name}.key")
    host, port = appliance["address"].rsplit(":", 1)
    with context.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host) as connection:
        connection.sendall(b"TIDEMARK" + struct.pack("<HH", 1, 0))
        assert connection.recv(8)


@pytest.mark.parametrize(
    "name, site, wrong_text",
    [
        ("host1", "source", "start its splitter"),
        ("recovery1", "recovery", "is down"),
        ("source0", "recovery", "is down"),
    ],
)
def test_node_of_another_version_is_not_called_down(cluster, name, site, wrong_text):
    appliances = cluster.run_admin_command("appliance", "list", site=site)["appliances"]
    cluster.kill_nodes(*(["source0", "source1"] if name == "source0" else [name]))
    wait_for_reason(cluster, wrong_text, site)

    def is_mismatch_named():
        for appliance in appliances:
            if appliance["name"] != name:
                connect_with_old_version(cluster, name, appliance)
        reasons = str(cluster.get_group_status(site=site)["reasons"])
        return "runs another version (the peer has release=0.5.0 or earlier" in reasons and wrong_text not in reasons

    wait_until(is_mismatch_named, "the version mismatch", 30)
    wait_for_reason(cluster, wrong_text, site)


def test_status_states_the_age_of_its_evidence(small_cluster):
    evidence = small_cluster.wait_for_group_status(health="ok")["evidence"]
    assert 0 <= evidence["disk_write_age_seconds"] < 10 and 0 <= evidence["etcd_write_age_seconds"] < 10
    small_cluster.kill_nodes(*small_cluster.get_node_names(site="recovery", role="etcd"))

    def get_etcd_age_lead():
        evidence = small_cluster.get_group_status(site="recovery")["evidence"]
        return evidence["etcd_write_age_seconds"] - evidence["disk_write_age_seconds"]

    wait_until(lambda: get_etcd_age_lead() > 5, "old evidence for etcd only")


def test_paused_group_refuses_synchronous_mode(small_cluster):
    small_cluster.run_admin_command("group", "pause", "group0")
    with pytest.raises(CommandError, match="group resume"):
        small_cluster.run_admin_command("group", "set-mode", "group0", "sync", timeout="5s")
    small_cluster.run_admin_command("group", "resume", "group0")
    assert small_cluster.get_group_status()["mode"] == "async"
    assert small_cluster.run_admin_command("group", "set-mode", "group0", "sync")["mode"] == "sync"


def test_slow_recovery_etcd_is_a_reason_in_synchronous_mode(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, journal_copies=1, mode="sync")
    with route_etcd_through_proxies(cluster, "recovery0") as proxies:
        for proxy in proxies:  # A slow leader delays the commits through every member.
            proxy.delay_seconds = 0.2
        wait_for_reason(cluster, "its leader or a majority of its members is slow")
        for proxy in proxies:
            proxy.delay_seconds = 0
        cluster.wait_for_group_status(health="ok")
