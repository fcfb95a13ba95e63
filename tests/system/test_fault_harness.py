"""Short runs of the fault harness behind scripts/check-faults."""

import json
import os
import subprocess
import sys

import pytest

from harness import get_binary_path
from harness.commands import REPOSITORY_DIRECTORY

requires_loop_devices = pytest.mark.skipif(
    subprocess.run(["unshare", "--net", "losetup", "--find"], capture_output=True).returncode != 0,
    reason="it needs namespaces and loop devices",
)


def run_fault_harness(scratch_directory, *options, **environment):
    """Returns the report. The harness's log goes to the test's standard error."""
    command = [sys.executable, "-m", "tools.faults", "--directory", scratch_directory, "--rate", "500", *options]
    python_path = f"{REPOSITORY_DIRECTORY}:{REPOSITORY_DIRECTORY / 'tests/system'}"
    environment = os.environ | environment | {"PYTHONPATH": python_path}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        try:
            report = json.loads(process.communicate()[0])
        finally:
            process.terminate()  # Unlike SIGKILL, this stops its nodes.
    assert process.returncode == (0 if report["ok"] else 1)
    return report


@pytest.mark.parametrize("option", ["--mode=async", "--mode=sync", "--change-mode"])
def test_promises_hold_under_random_faults(scratch_directory, option):
    report = run_fault_harness(scratch_directory, "--duration", "20s", option)
    assert report["violations"] == []
    assert report["faults"] > 0
    assert ("mode_changes" in report) == (option == "--change-mode")
    assert [report[name] for name in ["rollbacks", "failovers", "failbacks", "healing_checks"]] == [1, 1, 1, 2]


@pytest.mark.skipif(subprocess.run(["unshare", "--net", "true"]).returncode != 0, reason="it needs network namespaces")
def test_promises_hold_for_tcp_clients_in_network_namespaces(scratch_directory):
    report = run_fault_harness(scratch_directory, "--duration", "20s", "namespaces")
    assert report["violations"] == []
    assert [report[name] for name in ["rollbacks", "failovers", "failbacks", "healing_checks"]] == [1, 1, 1, 2]


@requires_loop_devices
def test_promises_hold_with_power_losses_of_hosts(scratch_directory):
    report = run_fault_harness(scratch_directory, "--duration", "20s", "power-losses")
    assert report["violations"] == []
    assert report["faults.cut_host_power"] > 0


@requires_loop_devices
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="it needs FUSE")
@pytest.mark.parametrize("kind", ["full", "hung"])
def test_one_faulty_recovery_disk_stops_nothing(scratch_directory, kind):
    report = run_fault_harness(scratch_directory, "recovery-disks", "--kind", kind)
    assert report["violations"] == []
    assert [report[name] for name in ["checked_images.point_during_fault", "rollbacks", "failovers"]] == [3, 1, 1]


def test_archive_restores_exactly_after_random_faults(scratch_directory):
    report = run_fault_harness(scratch_directory, "--duration", "20s", "archive")
    assert report["violations"] == []
    assert report["checked_images.archived"] >= 2


def test_harness_detects_broken_ordering(scratch_directory):
    (scratch_directory / "tidemark").symlink_to(get_binary_path("tidemark-broken-ordering"))
    for name in ["tidemark-load", "tidemark-check"]:
        (scratch_directory / name).symlink_to(get_binary_path(name))
    report = run_fault_harness(scratch_directory, "--duration", "20s", TIDEMARK_BUILD_DIRECTORY=str(scratch_directory))
    assert any('"order"' in violation for violation in report["violations"])


def test_promises_hold_through_switchovers_and_takeovers(scratch_directory):
    report = run_fault_harness(scratch_directory, "--duration", "6s", "switchovers", "--kind=takeover")
    assert report["violations"] == []
    assert [report[name] for name in ["switchovers", "takeovers"]] == [1, 1]
