"""Content that only production has is not overwritten by a synchronous splitter's repair, nor lost in a failover."""

import concurrent.futures
import hashlib
import os
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.restores import fail_back

MIB = 1 << 20


def write_behind_splitter(volume):
    """Returns the hash of the whole file."""
    with open(volume["path"], "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(16 * MIB), MIB)
        os.fsync(file.fileno())
    return hashlib.sha256(Path(volume["path"]).read_bytes()).hexdigest()


def start_growth(cluster, executor, volume):
    """Returns the command's future, once the host has begun to copy the added part."""
    growth = executor.submit(cluster.run_admin_command, "volume", "grow", "group0", volume["name"], "17MiB")
    wait_until(lambda: "volume_grown" in cluster.read_log(volume["host"]), "the growth")
    return growth


def get_served_size(volume):
    with connect_nbd(volume["nbd_uri"]) as handle:
        return handle.get_size()


@pytest.mark.parametrize("cause", ["growth", "verify"])
def test_restart_keeps_content_that_is_still_being_resynced(start_cluster, cause):
    volume_size = "1MiB" if cause == "growth" else "17MiB"
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size=volume_size, mode="sync", rtt="4ms")
    (volume,) = cluster.get_volumes()
    cluster.create_bookmark()
    cluster.set_link(bandwidth="1MB/s")
    production_hashes = {volume["name"]: write_behind_splitter(volume)}
    with concurrent.futures.ThreadPoolExecutor() as executor:
        if cause == "growth":
            start_growth(cluster, executor, volume)
        else:
            with pytest.raises(CommandError):
                cluster.run_admin_command("verify", "group0", repair=True)
            assert cluster.hash_production() == production_hashes
        for _ in range(2):
            cluster.kill_nodes("host0")
            cluster.start_nodes("host0")
            wait_until(lambda: get_served_size(volume) == 17 * MIB, "the new size")
            assert cluster.hash_production() == production_hashes
        cluster.set_link(bandwidth="2GB/s")
    assert cluster.hash_new_point() == production_hashes


def test_excluded_host_keeps_the_added_part_that_was_not_copied(start_cluster):
    cluster = start_cluster(volumes_per_host=1, volume_size="1MiB", mode="sync", rtt="4ms")
    (volume,) = cluster.get_volumes(host="host1")
    cluster.create_bookmark()
    cluster.set_link(bandwidth="1MB/s")
    expected_hash = write_behind_splitter(volume)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        start_growth(cluster, executor, volume)
        with connect_nbd(volume["nbd_uri"]) as handle:
            handle.pwrite(handle.pread(4096, 0), 0)
        cluster.kill_nodes("host1")
        cluster.set_link(bandwidth="2GB/s")
        cluster.fail_over(exclude_host="host1")
    fail_back(cluster)
    cluster.start_nodes("host1")
    assert cluster.hash_new_point()[volume["name"]] == cluster.hash_production()[volume["name"]] == expected_hash


@pytest.mark.parametrize("end", ["copy", "mode_change"])
def test_synchronous_volume_has_its_new_size_only_when_a_failover_has_the_added_part(start_cluster, end):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", mode="sync", rtt="4ms")
    (volume,) = cluster.get_volumes()
    cluster.set_link(bandwidth="100kB/s")
    expected_hashes = {volume["name"]: write_behind_splitter(volume)}
    with concurrent.futures.ThreadPoolExecutor() as executor:
        growth = start_growth(cluster, executor, volume)
        assert get_served_size(volume) == MIB
        if end == "mode_change":
            cluster.run_admin_command("group", "set-mode", "group0", "async")
            wait_until(lambda: get_served_size(volume) == 17 * MIB, "the new size", 60)
        cluster.set_link(bandwidth="2GB/s")
        growth.result()
    if end == "copy":
        assert get_served_size(volume) == 17 * MIB
        cluster.kill_nodes("host0")
        assert hash_volumes(cluster.fail_over()) == expected_hashes
