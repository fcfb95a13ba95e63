"""The recovery site loses power, and every disk of a stream returns without its last synced writes.

See journal/bugs/old_disks_lose_last_synchronous_writes.md.
"""

import os
import shutil
from pathlib import Path

import nbd
import pytest

from harness import connect_nbd, run_command, wait_until

BLOCK_BYTES = 4096


def write_block(nbd_uri, block):
    with connect_nbd(nbd_uri) as handle:
        handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)


def read_block(nbd_uri):
    with connect_nbd(nbd_uri) as handle:
        return handle.pread(BLOCK_BYTES, 0)


def lose_writes_with_power(cluster, directories, write_blocks):
    """Runs `write_blocks`, kills every node but etcd, and starts the recovery site with the earlier `directories`."""
    appliances = cluster.get_node_names(role="appliance", site="recovery")
    nodes = [node for node in cluster.get_nodes(running=True) if node["role"] in ("appliance", "splitter")]
    cluster.suspend_nodes(*appliances)
    for index, directory in enumerate(directories):
        run_command("cp", "--archive", "--sparse=always", directory, cluster.directory / f"old{index}")
    cluster.resume_nodes(*appliances)
    write_blocks()
    cluster.kill_nodes(*[node["name"] for node in nodes])
    for name in appliances:
        shutil.rmtree(cluster.directory / "run" / name)
    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        os.rename(cluster.directory / f"old{index}", directory)
    cluster.start_nodes(*appliances)


def list_recovery_directories(cluster):
    return [Path(node["data_directory"]) for node in cluster.get_nodes(role="appliance", site="recovery")]


@pytest.mark.parametrize("is_disk_old", [True, False])
def test_synchronous_failover_has_no_write_without_the_one_before_it(start_cluster, is_disk_old):
    cluster = start_cluster(mode="sync", volumes_per_host=1, volume_size="1MiB", rtt="2ms")
    marker, log_block, data_block = (os.urandom(BLOCK_BYTES) for _ in range(3))
    log_uri, data_uri = (volume["nbd_uri"] for volume in cluster.get_volumes())
    write_block(log_uri, marker)
    cluster.create_bookmark()
    segments = cluster.directory.glob("data/*/copies/*/journal/segment-*")
    directories = {path.parent.parent for path in segments if marker in path.read_bytes()}

    def write_blocks():
        write_block(log_uri, log_block)
        write_block(data_uri, data_block)

    lose_writes_with_power(cluster, directories if is_disk_old else [], write_blocks)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    result = cluster.fail_over()
    served_blocks = [read_block(volume["nbd_uri"]) for volume in result["volumes"]]
    assert served_blocks == ([marker, bytes(BLOCK_BYTES)] if is_disk_old else [log_block, data_block])
    assert any("restarted from an old disk" in warning for warning in result.get("warnings", [])) == is_disk_old


WITHOUT_ETCD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no store that survives knows of the write")


@pytest.mark.parametrize("has_etcd", [True, pytest.param(False, marks=WITHOUT_ETCD)])
def test_image_that_has_lost_a_write_is_revoked(start_cluster, has_etcd):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB")
    nbd_uri = cluster.run_admin_command("image", "open", "group0", at="latest")["volumes"][0]["nbd_uri"]
    cluster.kill_nodes("host0")
    directories = list_recovery_directories(cluster)
    etcd_names = cluster.get_node_names(site="recovery", role="etcd")
    with connect_nbd(nbd_uri) as handle:
        handle.pwrite(os.urandom(BLOCK_BYTES), 0)

        def write_last_block():
            handle.pread(BLOCK_BYTES, 0)  # Waits for a primary, whose election would need etcd.
            if not has_etcd:
                cluster.kill_nodes(*etcd_names)
            handle.pwrite(os.urandom(BLOCK_BYTES), 0)

        lose_writes_with_power(cluster, directories, write_last_block)
        if not has_etcd:
            cluster.start_nodes(*etcd_names)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    with pytest.raises(nbd.Error):
        assert not read_block(nbd_uri), "the image serves an older block"


def test_failed_over_volume_that_has_lost_a_write_waits_for_the_operator(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB")
    nbd_uri = cluster.fail_over()["volumes"][0]["nbd_uri"]
    directories = list_recovery_directories(cluster)
    lose_writes_with_power(cluster, directories, lambda: write_block(nbd_uri, os.urandom(BLOCK_BYTES)))
    wait_until(
        lambda: "are empty, corrupt or old" in str(cluster.get_group_status(site="recovery")["reasons"]),
        "the report of the old disks",
    )


def test_synchronous_writes_continue_without_the_recovery_etcd(start_cluster):
    cluster = start_cluster(mode="sync", hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="2ms")
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    etcd_names = cluster.get_node_names(site="recovery", role="etcd")
    cluster.suspend_nodes(*etcd_names)
    for _ in range(200):
        write_block(nbd_uri, os.urandom(BLOCK_BYTES))
    cluster.resume_nodes(*etcd_names)
    assert cluster.hash_new_point() == cluster.hash_production()
