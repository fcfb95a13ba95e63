"""Certificates, roles and file modes."""

import contextlib
import signal
import stat
import time
from pathlib import Path

import pytest

from harness import CommandError, get_binary_path, run_command, run_tidemark, wait_until
from harness.https import (
    get_credentials_directory,
    issue_certificate,
    open_connection,
    send_request,
    start_session,
    write_client_config,
)


def get_daemon_names(cluster):
    return cluster.get_node_names(role="splitter") + cluster.get_node_names(role="appliance")


def renew_certificates(cluster, **options):
    host = cluster.get_node("recovery0")["api_address"].rpartition(":")[0]
    for name in get_daemon_names(cluster):
        issue_certificate(cluster, cluster.get_node(name)["role"], name, host=host, **options)
    cluster.signal_nodes(signal.SIGHUP, *get_daemon_names(cluster))


def list_expiring_holders(cluster):
    warnings = cluster.get_group_status()["warnings"]
    return {name for name in get_daemon_names(cluster) if any(f"certificate of {name} " in text for text in warnings)}


def assert_refused(cluster, credentials, *command):
    with pytest.raises(CommandError) as error:
        run_tidemark(*command, config=write_client_config(cluster, credentials))
    assert error.value.exit_status == 1 and error.value.code == "permission_denied", error.value


def test_missing_foreign_and_expired_certificates_are_refused(cluster, scratch_directory):
    assert send_request(cluster, None, "POST", "/v1/groups/group0/pause").status == 401
    run_tidemark("certificate", "create-authority", authority_dir=scratch_directory / "other")
    directories = {"authority_dir": scratch_directory / "other", "output_dir": scratch_directory / "other"}
    foreign = issue_certificate(cluster, "admin", "admin", **directories)
    expired = issue_certificate(cluster, "admin", "expired", validity="1s")
    time.sleep(2.5)
    for credentials in [foreign, expired]:
        with pytest.raises(OSError):
            send_request(cluster, credentials, "POST", "/v1/groups/group0/pause")
        assert_refused(cluster, credentials, "group", "pause", "group0")
    assert cluster.get_group_status()["state"] != "paused"


def test_revoked_certificates_are_refused_after_a_reload(cluster):
    directory = get_credentials_directory(cluster)
    revoked_credentials = [issue_certificate(cluster, "admin", name) for name in ["alice", "bob"]]
    for credentials in [*revoked_credentials, revoked_credentials[0]]:
        run_tidemark("certificate", "revoke", credentials["certificate"], authority_dir=directory)
    for name in ["recovery0", "authority", "etcd-authority"]:
        with pytest.raises(CommandError, match="only a new authority"):
            run_tidemark("certificate", "revoke", directory / f"{name}.crt", authority_dir=directory)
    names = get_daemon_names(cluster)
    cluster.signal_nodes(signal.SIGHUP, *names)
    wait_until(lambda: all("certificate_reloaded" in cluster.read_log(name) for name in names), "the reloads")
    for credentials in revoked_credentials:
        assert_refused(cluster, credentials, "group", "pause", "group0")
    assert send_request(cluster, issue_certificate(cluster, "admin", "alice"), "GET", "/v1/groups").status == 200

    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.run_load(count=100)
    cluster.check_replication()


def test_reload_ends_the_connections_and_sessions_of_a_revoked_certificate(cluster):
    def sign_in(name):
        credentials = issue_certificate(cluster, "admin", name)
        return credentials, open_connection(cluster, credentials), start_session(cluster, credentials)

    def get_http_status(connection):
        connection.request("GET", "/v1/session")
        with connection.getresponse() as response:
            response.read()
            return response.status

    alice, alice_connection, alice_cookie = sign_in("alice")
    _, bob_connection, bob_cookie = sign_in("bob")
    assert get_http_status(alice_connection) == get_http_status(bob_connection) == 200
    run_tidemark("certificate", "revoke", alice["certificate"], authority_dir=get_credentials_directory(cluster))
    cluster.signal_nodes(signal.SIGHUP, "recovery0")
    wait_until(lambda: "certificate_reloaded" in cluster.read_log("recovery0"), "the reload")
    with pytest.raises(OSError):
        get_http_status(alice_connection)
    assert send_request(cluster, None, "GET", "/v1/session", headers=alice_cookie).status == 401
    assert get_http_status(bob_connection) == 200
    assert send_request(cluster, None, "GET", "/v1/session", headers=bob_cookie).status == 200
    assert cluster.read_log("recovery0").count("untrusted_connection_closed") == 1


@pytest.mark.parametrize("role", ["splitter", "appliance"])
def test_node_certificates_cannot_administer(cluster, role):
    credentials = issue_certificate(cluster, role, "node", host="127.0.0.1")
    for command in [["group", "status", "group0"], ["failover", "group0", "--yes"], ["dashboard"]]:
        assert_refused(cluster, credentials, *command)


def test_etcd_certificate_is_disconnected(cluster):
    with pytest.raises(OSError):
        send_request(cluster, issue_certificate(cluster, "etcd", "member", host="127.0.0.1"), "GET", "/v1/groups")


def test_viewer_can_only_read(cluster):
    credentials = issue_certificate(cluster, "viewer", "auditor")
    config_path = write_client_config(cluster, credentials)
    assert run_tidemark("point", "list", "group0", config=config_path)["ranges"]
    assert run_tidemark("dashboard", config=config_path)["role"] == "viewer"
    assert_refused(cluster, credentials, "image", "open", "group0", "--at", "latest")
    assert_refused(cluster, credentials, "group", "set-mode", "group0", "sync")


def test_splitter_cannot_use_another_hosts_certificate(cluster):
    config_path = Path(cluster.get_node("host1")["config"])
    config_path.write_text(config_path.read_text().replace("credentials/host1.", "credentials/host0."))
    with pytest.raises(CommandError, match='certificate of splitter "host0"'):
        run_command(get_binary_path("tidemark"), "splitter", "--config", config_path)


def test_certificates_are_renewed_under_load_and_status_warns_before_expiry(cluster):
    load = cluster.start_load()
    first_point = cluster.create_bookmark()["point"]
    assert cluster.get_group_status()["warnings"] == []
    renew_certificates(cluster, validity="10d")
    wait_until(lambda: list_expiring_holders(cluster) == set(get_daemon_names(cluster)), "a warning for each node")
    renew_certificates(cluster)
    wait_until(lambda: cluster.get_group_status()["warnings"] == [], "the end of the warnings")
    load.wait_for_writes(100)
    assert load.stop_load()["disconnections"] == 0

    config_path = write_client_config(cluster, issue_certificate(cluster, "admin", "alice", validity="1d"))
    assert "this client" in run_tidemark("group", "status", "group0", config=config_path)["warnings"][0]
    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.check_point(first_point)
    cluster.check_replication()


def test_no_file_is_accessible_to_other_users(cluster):
    cluster.run_load(count=200)
    with cluster.open_image():
        paths = [path for name in ["credentials", "data", "volumes"] for path in (cluster.directory / name).rglob("*")]
        paths += (cluster.directory / "run").glob("*.sock")
        for path in paths:
            with contextlib.suppress(FileNotFoundError):  # The nodes rename and delete files.
                assert not path.stat().st_mode & stat.S_IRWXO, path
