"""Simulation seeds that show open bugs. A change of the product can alter a seed's schedule without fixing its bug."""

import subprocess

import pytest

from harness import get_binary_path


def check_seed(scenario, seed, known_failure):
    """Raises AssertionError if the seed fails with `known_failure`, and RuntimeError if it fails otherwise."""
    command = [get_binary_path("tidemark-simulation"), "--scenario", scenario, "--seeds", f"{seed}..{seed}"]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    assert known_failure not in result.stdout
    if result.returncode != 0:
        raise RuntimeError(f"seed={seed} failed without known_failure={known_failure!r}: {result.stdout}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing withdraws a takeover that the hosts refuse")
def test_takeover_during_the_first_copy_to_standby_disks_leaves_the_group_servable():
    check_seed("random_standby", 93012443, "is recorded, but host=host0 does not serve")
