"""The archive on an S3 server that fails, hides or renames objects as the API reference allows."""

import http.server
import re
import ssl
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path

import pytest

from harness import get_binary_path, run_command, run_tidemark, wait_until
from harness.archive import Archive, hash_export
from harness.contract import VolumeModel, expect_failure
from harness.s3_proxy import S3Proxy, make_error_response

CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "2MiB", "rtt": "2ms"}
DOCUMENTATION_DIRECTORY = Path(__file__).parents[2] / "docs"


@pytest.fixture
def s3_proxy(s3_server, monkeypatch):
    with S3Proxy(s3_server.environment["AWS_ENDPOINT_URL"]) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.url)
        yield proxy


def start_archived_cluster(start_cluster, url, **options):
    cluster = start_cluster(archive=url, **CLUSTER_OPTIONS, **options)
    return cluster, Archive(cluster, url)


def archive_new_point(cluster, archive, timeout_seconds=60):
    point, expected_hashes = cluster.write_and_bookmark(50)
    wait_until(lambda: hash_export(archive, point) == expected_hashes, f"the export of point={point}", timeout_seconds)
    return point, expected_hashes


def list_documented_actions(page_name):
    return re.findall(r"`(s3:\w+)`", (DOCUMENTATION_DIRECTORY / page_name).read_text())


def test_unreadable_direction_never_exports_the_older_one(s3_server, s3_proxy, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://archive", standby=True)
    _, old_hashes = archive_new_point(cluster, archive)
    old_id = archive.list_group()["id"]
    cluster.wait_for_switchover_readiness()
    VolumeModel(cluster.switch_over()["volumes"]).write_blocks()
    point = cluster.create_bookmark()["point"]
    new_hashes = cluster.hash_point(point)
    archive.wait_for_point(point)
    cluster.kill_nodes(*cluster.get_node_names())
    directory = f"groups/{archive.list_group()['id']}/definitions"

    replaced = s3_proxy.replace_response_once("GET", directory, lambda response: (200, [], response[2][:100]))
    assert hash_export(archive, "latest") == new_hashes and replaced.is_set()
    s3_proxy.replace_response_once("GET", directory, lambda response: make_error_response(403, "AccessDenied"))
    assert f"--group {old_id}" in expect_failure(1, hash_export, archive, "latest")
    for key, _ in s3_server.list_versions("archive"):
        if key.startswith(directory):
            assert s3_server.send_request("PUT", f"archive/{key}", body=b"damaged")[0] == 200
    assert f"--group {old_id}" in expect_failure(1, hash_export, archive, "latest")
    assert hash_export(archive, "latest", group=old_id) == old_hashes


def test_lost_reply_needs_only_the_permissions_for_versions(s3_proxy, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://archive")
    archive_new_point(cluster, archive)
    replaced = s3_proxy.replace_response_once("PUT", "/manifests/", lambda _: make_error_response(500, "InternalError"))
    archive_new_point(cluster, archive)
    assert replaced.is_set()
    archive_new_point(cluster, archive)


def test_lost_object_is_repaired_although_its_read_is_denied(s3_server, s3_proxy, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://archive")
    archive.wait_for_first_snapshot_point()
    archive_new_point(cluster, archive)
    for key, _ in s3_server.list_versions("archive"):
        if "-log-" in key:
            assert s3_server.send_request("DELETE", f"archive/{key}")[0] == 204
    wait_until(lambda: cluster.get_group_status()["archive"]["gaps"], "the gap", 60)
    archive_new_point(cluster, archive)


def test_objects_in_an_offline_storage_class_are_replaced(s3_server, s3_proxy, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://archive")
    archive.wait_for_first_snapshot_point()
    archive_new_point(cluster, archive)
    offline_keys = [key for key, _ in s3_server.list_versions("archive") if "-log-" in key]

    def apply_transition(method, target, response):
        if method == "GET" and target.partition("?")[0].removeprefix("/archive/") in offline_keys:
            return make_error_response(403, "InvalidObjectState")
        status, headers, body = response
        for key in offline_keys if "versions" in target else []:
            body = re.sub(rf"(<Key>{key}</Key>.*?<StorageClass>)\w+".encode(), rb"\1GLACIER", body)
        return status, headers, body

    s3_proxy.filter_response = apply_transition
    wait_until(lambda: "InvalidObjectState" in str(cluster.get_group_status()["reasons"]), "the reason", 60)
    wait_until(lambda: cluster.get_group_status()["archive"]["gaps"], "the gap", 60)
    archive_new_point(cluster, archive)


def test_copy_in_another_bucket_exports_within_its_time(s3_server, s3_proxy, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://locked")
    point, expected_hashes = archive_new_point(cluster, archive)
    cluster.kill_nodes(*cluster.get_node_names())
    assert s3_server.send_request("PUT", "copy", "x-amz-bucket-object-lock-enabled: true")[0] == 200
    keys = [key for key, _ in s3_server.list_versions("locked")]

    def copy_objects(selected_keys):
        for key in selected_keys:
            content = s3_server.send_request("GET", f"locked/{key}")[1]
            for body in [b"incomplete", content, b"overwritten"]:
                assert s3_server.send_request("PUT", f"copy/{key}", body=body)[0] == 200

    copy_objects(key for key in keys if "/objects/" not in key)
    as_of_time = datetime.now(timezone.utc).isoformat()
    copy_objects(key for key in keys if "/objects/" in key)
    copy = Archive(cluster, "s3://copy")
    assert hash_export(copy, point) == expected_hashes
    assert "lacks version" in expect_failure(1, hash_export, copy, point, as_of=as_of_time)


def test_url_with_only_delete_markers_is_reused(s3_server, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://locked")
    archive_new_point(cluster, archive)
    archive_new_point(cluster, archive)
    cluster.run_admin_command("group", "update", "group0", archive="none", yes=True)
    cluster.stop_nodes("recovery0")
    for key, version in s3_server.list_versions("locked"):
        if key.startswith("groups/"):
            for target in [key, f"{key}?versionId={version}"]:
                assert s3_server.send_request("DELETE", f"locked/{target}")[0] == 204
    cluster.start_cluster()
    cluster.run_admin_command("group", "update", "group0", archive=archive.url, yes=True)
    archive_new_point(cluster, archive)


@pytest.mark.parametrize("is_locked", [False, True])
def test_documented_permissions_suffice(s3_server, start_cluster, monkeypatch, is_locked):
    actions = list_documented_actions("archive.md") + list_documented_actions("archive-protection.md") * is_locked
    for name, value in s3_server.create_credentials(actions).items():
        monkeypatch.setenv(name, value)
    cluster, archive = start_archived_cluster(start_cluster, "s3://locked")
    archive_new_point(cluster, archive)
    assert not any(key.startswith("probes/") for key, _ in s3_server.list_versions("locked"))
    lock_command = ["group", "lock", "group0", "--for", "1h", "--yes"]
    if is_locked:
        assert cluster.run_admin_command(*lock_command)["objects_locked"]
    else:
        assert "AccessDenied" in expect_failure(1, cluster.run_admin_command, *lock_command)
    cluster.run_admin_command("archive", "rotate-key", archive.url)
    archive_new_point(cluster, archive)
    assert cluster.run_admin_command("archive", "scrub", "group0")["ok"]


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return checksum ^ 0xFFFFFFFF


def build_header_of_version_2():
    header = struct.pack("<4sIQI", b"TMAR", 2, 0, 0)
    return header + struct.pack("<I", compute_crc32c(header))


def test_object_with_an_unknown_version_blocks_no_other_group(s3_server, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://archive")
    point, expected_hashes = archive_new_point(cluster, archive)
    header = build_header_of_version_2()
    assert s3_server.send_request("PUT", f"archive/groups/{1:016x}/definitions/{'f' * 15}e", body=header)[0] == 200
    assert hash_export(archive, point) == expected_hashes
    with archive.export_point(point) as result:
        assert "has version=2" in str(result["warnings"])


def test_governance_retention_refuses_a_lock(s3_server, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://locked")
    rule = "<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule>"
    body = f"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>{rule}</ObjectLockConfiguration>"
    assert s3_server.send_request("PUT", "locked?object-lock=", body=body.encode())[0] == 200
    command = ["group", "lock", "group0", "--for", "1h", "--yes"]
    assert "GOVERNANCE" in expect_failure(1, cluster.run_admin_command, *command)
    assert cluster.get_group_status()["locked_until"] is None


def test_definition_that_refuses_its_lock_stops_no_archiving(s3_proxy, start_cluster):
    cluster, archive = start_archived_cluster(start_cluster, "s3://locked")
    archive_new_point(cluster, archive)
    s3_proxy.filter_response = lambda method, target, response: (
        make_error_response(403, "AccessDenied") if "/definitions/" in target and "?retention" in target else response
    )
    with ThreadPoolExecutor() as executor:
        lock = executor.submit(cluster.run_admin_command, "group", "lock", "group0", "--for", "1h", yes=True)
        try:
            wait_until(lambda: "AccessDenied" in str(cluster.get_group_status()["reasons"]), "the refused lock")
            archive_new_point(cluster, archive)
            assert cluster.get_group_status()["archive"]["locked_until"] is None
        finally:
            s3_proxy.filter_response = lambda method, target, response: response
        locked_until = lock.result()["locked_until"]
    wait_until(lambda: cluster.get_group_status()["archive"]["locked_until"] == locked_until, "the lock")


def test_authority_replaces_those_of_the_system(scratch_directory, monkeypatch):
    """The server's certificate is the only authority in /etc/ssl/certs of a private mount namespace."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    system_directory = scratch_directory / "certs"
    system_directory.mkdir()
    server_path, other_path = system_directory / "ca-certificates.crt", scratch_directory / "other.crt"
    for path in [server_path, other_path]:
        options = ["-subj", f"/CN={path.stem}", "-addext", "subjectAltName=IP:127.0.0.1", "-newkey", "rsa:2048"]
        run_command("openssl", "req", "-x509", "-nodes", *options, "-out", path, "-keyout", path.with_suffix(".key"))
    run_command("openssl", "rehash", system_directory)
    key_path = run_tidemark("archive", "create-key", scratch_directory / "archive.key")["key_file"]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(server_path, server_path.with_suffix(".key"))
    command = ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc/ssl/certs; exec "$@"', system_directory]
    command += [get_binary_path("tidemark"), "archive", "list", "s3://bucket", "--key-file", key_path]
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.BaseHTTPRequestHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"https://127.0.0.1:{server.server_port}")
        for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]:
            monkeypatch.setenv(name, "unused")
        for authority_path, expected_text in [("", "status=501"), (server_path, "status=501"), (other_path, "SSL")]:
            monkeypatch.setenv("AWS_CA_BUNDLE", str(authority_path))
            assert expected_text in subprocess.run(command, capture_output=True, text=True).stderr
        server.shutdown()


def test_export_reads_renewed_credentials(s3_server, s3_proxy, start_cluster, scratch_directory, monkeypatch):
    cluster, archive = start_archived_cluster(start_cluster, "s3://archive")
    point, expected_hashes = archive_new_point(cluster, archive)
    cluster.stop_cluster()
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "expired")
    settings_path = scratch_directory / "s3.toml"
    settings_path.touch()

    def renew_credentials(response):
        settings_path.write_text(f'secret_access_key = "{s3_server.environment["AWS_SECRET_ACCESS_KEY"]}"')
        return make_error_response(400, "ExpiredToken")

    renewed = s3_proxy.replace_response_once("GET", "", renew_credentials)
    assert hash_export(archive, point, s3_settings_file=settings_path) == expected_hashes
    assert renewed.is_set()
