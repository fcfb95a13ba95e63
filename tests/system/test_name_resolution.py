"""A name server that does not answer delays only its own names, and no name that was resolved before."""

import contextlib
import json
import re
import socket
import subprocess
from pathlib import Path

import pytest

from harness import get_binary_path, run_command, wait_until
from harness.commands import REPOSITORY_DIRECTORY


@pytest.fixture
def replace_resolver_files(cluster, scratch_directory):
    """A function that prefixes a command, so that it sees `hosts` of scratch_directory and a silent name server."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    address = cluster.get_node("recovery0")["api_address"].split(":")[0]
    (scratch_directory / "resolv.conf").write_text(f"nameserver {address}\noptions timeout:30\n")
    (scratch_directory / "hosts").write_text(f"{address} localhost\n")
    script = 'for name in resolv.conf hosts; do mount --bind "$0/$name" "/etc/$name"; done; exec "$@"'
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind((address, 53))
        yield lambda *command: ["unshare", "--mount", "sh", "-ec", script, scratch_directory, *command]


def replace_hosts(config, key, host):
    return re.sub(rf"(?m)^{key} = .*$", lambda line: re.sub(r"127[.\d]+", host, line[0]), config)


def test_commands_work_without_the_name_server_of_the_source_site(cluster, replace_resolver_files):
    config_path = cluster.directory / "names.toml"
    config = replace_hosts(cluster.config_path.read_text(), "source_endpoints", "source.test")
    config_path.write_text(replace_hosts(config, "recovery_endpoints", "localhost"))
    command = replace_resolver_files(get_binary_path("tidemark"), "--json", "--config", config_path)
    assert json.loads(run_command(*command, "group", "status", "group0"))["state"] == "replicating"
    assert json.loads(run_command(*command, "failover", "group0", "--yes"))["volumes"]


def test_appliance_reconnects_after_its_name_server_is_lost(cluster, scratch_directory, replace_resolver_files):
    cluster.stop_nodes("source0", "source1")
    config_path = Path(cluster.get_node("source0")["config"])
    config = re.sub(r'(etcd_endpoints = \["[^"]*").*', r"\1]", config_path.read_text())
    config_path.write_text(replace_hosts(config, "etcd_endpoints", "localhost"))
    command = replace_resolver_files(get_binary_path("tidemark"), "appliance", "--config", config_path)
    with contextlib.ExitStack() as exit_stack:
        exit_stack.callback(exit_stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(cluster.create_bookmark, "the appliance's start")
        members = cluster.get_node_names(site="source", role="etcd")
        (scratch_directory / "hosts").write_text("")
        cluster.kill_nodes(*members)
        cluster.start_nodes(*members)
        wait_until(lambda: cluster.run_admin_command("group", "set-mode", "group0", "sync"), "the reconnection", 60)


@pytest.mark.parametrize("name", ["appliance", "splitter", "attach"])
def test_unit_is_restarted_without_a_limit(name):
    unit = (REPOSITORY_DIRECTORY / "packaging" / "systemd" / f"tidemark-{name}.service").read_text()
    assert "\nStartLimitIntervalSec=0\n" in unit.partition("[Service]")[0]
