"""`volume grow` commits only a size that the host serves, and `volume remove` changes no offered point."""

import os
import resource

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until

MEBIBYTE = 1 << 20


def get_protected_size(cluster, volume_name):
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        return next(volume["size_bytes"] for volume in image["volumes"] if volume["name"] == volume_name)


def test_growth_beyond_the_capacity_of_the_host_changes_nothing(cluster):
    limit_bytes = 1024 * MEBIBYTE
    resource.prlimit(cluster.get_node("host0")["pid"], resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))
    with pytest.raises(CommandError, match="keeps its size.*too large"):
        cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", 2 * limit_bytes)
    assert get_protected_size(cluster, "host0-vol0") == 16 * MEBIBYTE
    assert not cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "24MiB")["unconfirmed_hosts"]
    assert get_protected_size(cluster, "host0-vol0") == 24 * MEBIBYTE


def test_volume_of_a_stopped_host_does_not_grow(cluster):
    cluster.stop_nodes("host0")
    with pytest.raises(CommandError, match="keeps its size.*host=host0 is stopped"):
        cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "24MiB")
    assert get_protected_size(cluster, "host0-vol0") == 16 * MEBIBYTE


@pytest.mark.parametrize("removed_names", [["host0-vol1"], ["host0-vol0", "host0-vol1"]])
def test_removal_keeps_the_points_that_are_offered_without_a_silent_host(cluster, removed_names):
    cluster.kill_nodes("host1")
    volumes = cluster.get_volumes(host="host0")
    with connect_nbd(volumes[1]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(MEBIBYTE), 0)
    expected_hashes = hash_volumes({"volumes": volumes})
    wait_until(lambda: cluster.hash_point("latest", exclude_host="host1") == expected_hashes, "the replication")
    point = cluster.run_admin_command("point", "resolve", "group0", at="latest", exclude_host="host1")["point"]
    for name in removed_names:
        cluster.run_admin_command("volume", "remove", "group0", name, yes=True)
    assert cluster.hash_point(point, exclude_host="host1") == expected_hashes
