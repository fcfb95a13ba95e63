"""`tidemark cluster`: its output, restarts, the link, and the replacement of etcd members."""

import base64
import json
import os
import shutil
import ssl
import time
import urllib.request
from pathlib import Path

import pytest

from harness import (
    Cluster,
    CommandError,
    check_image,
    connect_nbd,
    get_binary_path,
    run_command,
    run_tidemark,
    wait_until,
)


def call_etcd(cluster, member, target, request, certificate_name="source0"):
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "authority.crt")
    context.load_cert_chain(credentials / f"{certificate_name}.crt", credentials / f"{certificate_name}.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    url = f"https://{cluster.get_node(member)['api_address']}/v3/{target}"
    return json.load(opener.open(url, json.dumps(request).encode(), timeout=30))


def wait_for_etcd(cluster, member, target, request):
    def try_call():
        try:
            return call_etcd(cluster, member, target, request)
        except OSError:
            return None

    return wait_until(try_call, f"an answer from member={member}")


def encode_text(text):
    return base64.b64encode(text.encode()).decode()


def store_key(cluster, member, key):
    wait_for_etcd(cluster, member, "kv/put", {"key": encode_text(key)})


def has_key(cluster, member, key):
    return "kvs" in wait_for_etcd(cluster, member, "kv/range", {"key": encode_text(key)})


def get_member_id(cluster, member):
    return wait_for_etcd(cluster, member, "maintenance/status", {})["header"]["member_id"]


def test_status_describes_the_layout(start_cluster):
    cluster = start_cluster(hosts=3, volumes_per_host=1, groups=2, appliances=1, volume_size="4MiB")
    status = cluster.get_status()
    assert status["config"] == str(cluster.config_path)
    assert sorted((node["site"], node["role"]) for node in status["nodes"]) == sorted(
        [("source", "splitter")] * 3
        + [(site, role) for site in ["source", "recovery"] for role in ["appliance", "etcd", "etcd", "etcd"]]
        + [("wan", "link")]
    )
    assert all(
        node["running"] and Path(node["data_directory"]).is_relative_to(cluster.directory) for node in status["nodes"]
    )
    assert [(volume["name"], volume["host"], volume["group"]) for volume in status["volumes"]] == [
        ("host0-vol0", "host0", "group0"),
        ("host1-vol0", "host1", "group1"),
        ("host2-vol0", "host2", "group0"),
    ]
    for volume in status["volumes"]:
        with connect_nbd(volume["nbd_uri"]) as handle:
            assert handle.pread(volume["size_bytes"], 0) == bytes(4 << 20)
    for group in ["group0", "group1"]:
        assert cluster.list_points(group)["ranges"]


def test_up_restarts_only_what_is_stopped(cluster):
    cluster.run_load(count=200)
    initial_status = cluster.get_status()
    killed_names = {"host1", "recovery0", "source-etcd1", "link"}
    cluster.kill_nodes(*killed_names)
    status = cluster.start_cluster()
    assert status["volumes"] == initial_status["volumes"]
    node_pairs = zip(initial_status["nodes"], status["nodes"])
    assert {node["name"] for initial_node, node in node_pairs if node["pid"] != initial_node["pid"]} == killed_names
    cluster.check_replication()


def test_down_stops_suspended_and_skips_dead_nodes(cluster):
    cluster.suspend_nodes("host0", "recovery-etcd0", "link")
    cluster.kill_nodes("recovery1")
    assert cluster.get_node_names(running=False) == ["recovery1"]
    cluster.stop_cluster()
    assert cluster.get_nodes(running=True) == []


def test_link_settings_persist_and_take_effect(cluster):
    cluster.set_link(rtt="800ms")
    cluster.set_link(bandwidth="1MB/s")
    cluster.kill_nodes("link")
    cluster.start_nodes("link")
    settings = cluster.run_cluster_command("link")
    assert (settings["up"], settings["rtt_seconds"], settings["bandwidth_bytes_per_second"]) == (True, 0.8, 10**6)
    start_seconds = time.monotonic()
    cluster.run_load(count=250, compressible_percent=0)
    cluster.check_replication()
    assert time.monotonic() - start_seconds > 2

    cluster.set_link(down=True)
    cluster.run_load(count=10)
    with pytest.raises(CommandError):
        cluster.create_bookmark(timeout="2s")
    cluster.set_link(up=True, rtt="2ms")
    cluster.check_replication()


def test_directory_too_long_for_unix_sockets_has_them_elsewhere(scratch_directory):
    with Cluster(scratch_directory / ("long name " * 12)) as cluster:
        status = cluster.start_cluster(volume_size="4MiB")
        assert all("socket=/tmp/tidemark-sockets-" in volume["nbd_uri"] for volume in status["volumes"])
        check_image(status, [cluster.run_load(count=100)], all_acknowledged=True)
        cluster.check_replication()


@pytest.mark.parametrize("is_emptied", [True, False])
def test_etcd_member_with_replaced_data_rejoins_with_a_new_identity(cluster, is_emptied):
    member = "source-etcd0"
    original_id = get_member_id(cluster, member)
    cluster.kill_nodes(member)
    cluster.start_nodes(member)
    assert get_member_id(cluster, member) == original_id

    cluster.suspend_nodes(member)
    saved_directory = None if is_emptied else cluster.save_data_directory(member)
    cluster.resume_nodes(member)
    store_key(cluster, member, "test/after-copy")
    cluster.kill_nodes(member)
    cluster.replace_data_directory(member, saved_directory)
    cluster.start_nodes(member)
    assert get_member_id(cluster, member) != original_id
    cluster.kill_nodes("source-etcd1")
    assert has_key(cluster, member, "test/after-copy")


def test_emptied_etcd_member_waits_for_the_others(cluster):
    members = cluster.get_node_names(role="etcd", site="source")
    store_key(cluster, members[0], "test/key")
    cluster.kill_nodes(*members)
    cluster.replace_data_directory(members[0])
    cluster.start_nodes(*members)
    assert has_key(cluster, members[0], "test/key")


def test_etcd_site_with_only_empty_members_starts_anew(cluster):
    members = cluster.get_node_names(role="etcd", site="source")
    store_key(cluster, members[0], "test/key")
    cluster.kill_site("source")
    for member in members:
        cluster.replace_data_directory(member)
    cluster.start_nodes(*members)
    assert not any(has_key(cluster, member, "test/key") for member in members)


def test_etcd_refuses_splitter_and_admin_certificates(cluster):
    store_key(cluster, "source-etcd0", "test/key")
    for certificate_name in ["host0", "admin"]:
        with pytest.raises(OSError):
            call_etcd(cluster, "source-etcd0", "kv/put", {"key": encode_text("test/refused")}, certificate_name)
    assert not has_key(cluster, "source-etcd0", "test/refused")


@pytest.mark.parametrize(
    "options",
    [
        {"hosts": 0},
        {"groups": 3},
        {"volume_size": 1000},
        {"journal_copies": 3},
        {"bandwidth": 0},
        {"mode": "fast"},
        {"splitter_buffer": "1KiB"},
        {"grant_timeout": "1m"},
        {"journal_size": "1KiB"},
        {"retention": "0s"},
        {"volume_size": "1PiB"},
        {"hosts": 5, "volumes_per_host": 1000},
    ],
)
def test_invalid_options_create_nothing(scratch_directory, options):
    with pytest.raises(CommandError) as failure:
        run_tidemark("cluster", "up", dir=scratch_directory / "cluster", **options)
    assert failure.value.exit_status == 2
    assert not (scratch_directory / "cluster").exists()


def test_copied_directory_does_not_start_on_the_original_volumes(cluster, scratch_directory):
    cluster.stop_cluster()
    with Cluster(shutil.copytree(cluster.directory, scratch_directory / "copy")) as copy:
        for command in [["up"], ["start-node", "host0"]]:
            with pytest.raises(CommandError, match="was moved or copied"):
                copy.run_cluster_command(*command)
    (scratch_directory / "link").symlink_to(cluster.directory)
    Cluster(scratch_directory / "link").start_cluster()


def test_directory_name_must_be_utf8(scratch_directory):
    with pytest.raises(CommandError, match="not valid UTF-8"):
        run_tidemark("cluster", "up", dir=scratch_directory / os.fsdecode(b"\xff"))
    assert list(scratch_directory.iterdir()) == []


def test_printed_export_line_works_in_a_shell(scratch_directory):
    with Cluster(scratch_directory / "it's $here") as cluster:
        cluster.start_cluster(hosts=1, appliances=1, volume_size="4MiB")
        line = run_command(get_binary_path("tidemark"), "cluster", "status", "--dir", cluster.directory).splitlines()[
            -1
        ]
        assert run_command("sh", "-c", f"{line}; printenv TIDEMARK_CONFIG") == f"{cluster.config_path}\n"


def test_commands_on_a_directory_without_a_cluster_fail(scratch_directory):
    for command in [["status"], ["down"], ["link", "--up"], ["start-node", "host0"]]:
        with pytest.raises(CommandError) as failure:
            run_tidemark("cluster", *command, dir=scratch_directory)
        assert failure.value.exit_status == 1
        assert "cluster up" in failure.value.message


def test_up_fails_without_its_timeout_if_the_archive_is_unusable(start_cluster, scratch_directory):
    with pytest.raises(CommandError, match="cannot use archive") as failure:
        start_cluster(hosts=1, appliances=1, archive=f"file://{scratch_directory}/missing", timeout="60s")
    assert "timed out" not in str(failure.value)
