"""The daemons as processes that an operator starts by hand."""

import contextlib
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import CommandError, get_binary_path, run_command, wait_until


@contextlib.contextmanager
def run_splitter_by_hand(cluster, **popen_options):
    """Replaces the launcher's host0, and yields its process once it serves."""
    cluster.stop_nodes("host0")
    command = [get_binary_path("tidemark"), "splitter", "--config", cluster.get_node("host0")["config"]]
    with subprocess.Popen(command, **popen_options) as process:
        try:
            wait_until(lambda: run_command("nbdinfo", "--size", cluster.get_volumes()[0]["nbd_uri"]), "the export")
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("name", ["host0", "recovery0"])
def test_second_daemon_on_the_same_files_is_refused(cluster, name):
    node = cluster.get_node(name)
    config_path = Path(node["config"]).with_name("second.toml")
    text = Path(node["config"]).read_text().replace(f"{name}.sock", "second.sock")
    config_path.write_text(re.sub(r'(?m)^(\w*address = ".*:)\d(\d{4}")$', r"\g<1>5\2", text))
    with pytest.raises(CommandError, match="locked by another process"):
        run_command(get_binary_path("tidemark"), node["role"], "--config", config_path, timeout_seconds=60)
    cluster.run_load(count=100)
    cluster.check_replication()


def test_splitter_outlives_the_reader_of_its_log(cluster):
    with run_splitter_by_hand(cluster, stderr=subprocess.PIPE) as process:
        process.stderr.close()
        process.send_signal(signal.SIGTERM)  # It logs the request.
        assert process.wait() == 0


def test_closed_standard_descriptors_are_not_reused(cluster):
    with run_splitter_by_hand(cluster, preexec_fn=lambda: os.closerange(0, 3)) as process:
        assert {os.readlink(f"/proc/{process.pid}/fd/{descriptor}") for descriptor in range(3)} == {"/dev/null"}
