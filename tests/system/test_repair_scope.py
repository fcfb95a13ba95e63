"""The repair after a synchronous splitter's restart overwrites nothing that only production has."""

import os

import pytest

from harness import CommandError

MIB = 1 << 20


@pytest.mark.parametrize("cause", ["growth", "verify"])
def test_restart_keeps_content_that_is_still_being_resynced(start_cluster, cause):
    volume_size = "1MiB" if cause == "growth" else "17MiB"
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size=volume_size, mode="sync", rtt="4ms")
    (volume,) = cluster.get_volumes()
    cluster.create_bookmark()
    cluster.set_link(bandwidth="1MB/s")
    with open(volume["path"], "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(16 * MIB), MIB)
        os.fsync(file.fileno())
    if cause == "growth":
        cluster.run_admin_command("volume", "grow", "group0", volume["name"], "17MiB")
    else:
        with pytest.raises(CommandError):
            cluster.run_admin_command("verify", "group0")
    production_hashes = cluster.hash_production()
    for _ in range(2):
        cluster.kill_nodes("host0")
        cluster.start_nodes("host0")
        assert cluster.hash_production() == production_hashes
    cluster.set_link(bandwidth="2GB/s")
    assert cluster.hash_new_point() == production_hashes
