"""No command claims to have every write while it omits a volume, and an omitted volume keeps what its clients read."""

import concurrent.futures
import contextlib
import os

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.contract import VolumeModel
from harness.restores import fail_back

MIB = 1 << 20
BLOCK_BYTES = 4096


@contextlib.contextmanager
def keep_volume_joining(cluster):
    """Adds host1-vol0 again, over a link that is too slow for its initial copy until the context ends."""
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    VolumeModel(cluster.get_volumes()).write_extents("host1-vol0", [(0, 16 * MIB)])
    cluster.set_link(bandwidth="500kB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_admin_command, "volume", "add", "group0", "host1:host1-vol0")
        try:
            wait_until(lambda: "joining" in str(cluster.get_group_status(site="recovery")["reasons"]), "the addition")
            yield
        finally:
            cluster.set_link(bandwidth="1GB/s")


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_planned_failover_is_refused_until_an_added_volume_is_protected(start_cluster, mode):
    cluster = start_cluster(mode=mode, volumes_per_host=1, rtt="2ms")
    with keep_volume_joining(cluster), pytest.raises(CommandError, match="volumes=host1-vol0 .* initial copy"):
        cluster.fail_over(planned=True)
    VolumeModel(cluster.get_volumes()).write_blocks()
    expected_hashes = cluster.hash_production()
    assert hash_volumes(cluster.fail_over(planned=True)) == expected_hashes


def test_planned_failover_omits_a_joining_volume_only_with_its_host(start_cluster):
    cluster = start_cluster(volumes_per_host=1, rtt="2ms")
    with keep_volume_joining(cluster):
        assert cluster.fail_over(planned=True, exclude_host="host1")["excluded_volumes"] == ["host1-vol0"]
        with pytest.raises(CommandError, match="without draining every host"):
            cluster.fail_over(planned=True)


def test_bookmark_and_unplanned_failover_name_a_joining_volume(start_cluster):
    cluster = start_cluster(volumes_per_host=1, rtt="2ms")
    with keep_volume_joining(cluster):
        assert "volumes=host1-vol0" in str(cluster.create_bookmark().get("warnings"))
        assert "volumes=host1-vol0" in str(cluster.fail_over().get("warnings"))


def read_first_block(volume):
    """Returns None if the splitter refuses the read."""
    with contextlib.suppress(nbd.Error), connect_nbd(volume["nbd_uri"]) as handle:
        return bytes(handle.pread(BLOCK_BYTES, 0))


@pytest.mark.parametrize("restart", [None, "stop", "kill", "power_loss"])
def test_excluded_synchronous_volume_keeps_what_was_read_from_it(start_cluster, restart):
    cluster = start_cluster(mode="sync", volumes_per_host=1, volume_size="4MiB", rtt="2ms")
    (volume,) = cluster.get_volumes(host="host1")
    cluster.run_admin_command("volume", "remove", "group0", volume["name"], yes=True)
    point = cluster.create_bookmark()["point"]
    cluster.run_admin_command("volume", "add", "group0", "host1:host1-vol0")
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(BLOCK_BYTES), 0)
        cluster.set_link(down=True)
        cookie = handle.aio_pwrite(os.urandom(BLOCK_BYTES), 0)
        cluster.fail_over(at=point)
        cluster.set_link(up=True)
        with pytest.raises(nbd.Error):
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)
    read_blocks = [read_first_block(volume)]
    if restart:
        (cluster.stop_nodes if restart == "stop" else cluster.kill_nodes)("host1")
        if restart == "power_loss":
            os.unlink(volume["path"] + ".tidemark.writes")
            read_blocks.clear()  # A power loss may take an unacknowledged write.
        cluster.start_nodes("host1")
        read_blocks.append(read_first_block(volume))

    assert fail_back(cluster)["untouched_volumes"] == [volume["name"]]
    cluster.create_bookmark()
    final_block = read_first_block(volume)
    assert final_block is not None
    assert set(read_blocks) == {None if restart == "power_loss" else final_block}
    assert cluster.hash_new_point() == cluster.hash_production()
