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
    for runtime_directory in cluster.directory.glob("run/recovery?"):
        shutil.rmtree(runtime_directory)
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


def has_unverified_restart(messages):
    return any("lost power while it acknowledged writes of hosts=host0" in message for message in messages)


@pytest.mark.parametrize("next_step", ["failover", "host_start", "none"])
def test_power_loss_after_writes_without_etcd_is_reported(start_cluster, next_step):
    """With the `next_step` "none", etcd returns before the power loss, so that nothing is reported."""
    cluster = start_cluster(mode="sync", hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="2ms")
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    etcd_names = cluster.get_node_names(site="recovery", role="etcd")
    block = os.urandom(BLOCK_BYTES)
    cluster.suspend_nodes(*etcd_names)
    write_block(nbd_uri, block)
    if next_step == "none":
        cluster.resume_nodes(*etcd_names)
        wait_until(lambda: not list(cluster.directory.glob("data/*/copies/*/unwitnessed")), "the checkpoint")
    source_names = ["host0", *cluster.get_node_names(site="source", role="appliance")]
    appliances = cluster.get_node_names(site="recovery", role="appliance")
    cluster.kill_nodes(*source_names, *appliances, *etcd_names)
    for name in appliances:
        shutil.rmtree(cluster.directory / "run" / name)
    cluster.start_nodes(*etcd_names, *appliances)

    def is_reported():
        return has_unverified_restart(cluster.get_group_status(site="recovery")["reasons"])

    cluster.wait_for_group_status(site="recovery", failover_ready=True, degraded=False)
    assert is_reported() == (next_step != "none")
    if next_step == "failover":
        result = cluster.fail_over()
        assert has_unverified_restart(result["warnings"])
        assert read_block(result["volumes"][0]["nbd_uri"]) == block
    elif next_step == "host_start":
        cluster.start_nodes(*source_names)
        wait_until(lambda: not is_reported(), "the end of the warning")


@pytest.mark.parametrize("has_etcd", [True, False])
def test_image_that_has_lost_a_write_is_revoked(start_cluster, has_etcd):
    """Without `has_etcd`, the write waits, and so is not acknowledged before the power loss."""
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB")
    nbd_uri = cluster.run_admin_command("image", "open", "group0", at="latest")["volumes"][0]["nbd_uri"]
    cluster.kill_nodes("host0")
    directories = list_recovery_directories(cluster)
    etcd_names = cluster.get_node_names(site="recovery", role="etcd")
    with connect_nbd(nbd_uri) as handle:
        first_block = os.urandom(BLOCK_BYTES)
        handle.pwrite(first_block, 0)

        def write_last_block():
            handle.pread(BLOCK_BYTES, 0)  # Waits for a primary, whose election would need etcd.
            if has_etcd:
                handle.pwrite(os.urandom(BLOCK_BYTES), 0)
                return
            cluster.kill_nodes(*etcd_names)
            cookie = handle.aio_pwrite(os.urandom(BLOCK_BYTES), 0)
            while handle.poll(5000):
                assert not handle.aio_command_completed(cookie), "the write was acknowledged without a record"

        lose_writes_with_power(cluster, directories, write_last_block)
        if not has_etcd:
            cluster.start_nodes(*etcd_names)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    if not has_etcd:
        assert read_block(nbd_uri) == first_block
        return
    with pytest.raises(nbd.Error):
        assert not read_block(nbd_uri), "the image serves an older block"


def test_warning_about_an_image_ends_with_its_next_write(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3)
    nbd_uri = cluster.run_admin_command("image", "open", "group0", at="latest")["volumes"][0]["nbd_uri"]
    appliances = cluster.get_node_names(site="recovery", role="appliance")
    write_block(nbd_uri, os.urandom(BLOCK_BYTES))
    wait_until(lambda: any("witnesses_proposed" in cluster.read_log(name) for name in appliances), "a witness")
    write_block(nbd_uri, os.urandom(BLOCK_BYTES))
    cluster.create_bookmark()  # It follows the witness's transaction in etcd.
    cluster.kill_nodes(*appliances)
    for runtime_directory in cluster.directory.glob("run/recovery?"):
        shutil.rmtree(runtime_directory)
    for path in cluster.directory.glob("data/*/copies/witness"):
        path.unlink()
    cluster.start_nodes(*appliances)

    def is_reported():
        return "no witness has recorded" in str(cluster.get_group_status(site="recovery"))

    wait_until(is_reported, "the warning")
    write_block(nbd_uri, os.urandom(BLOCK_BYTES))
    wait_until(lambda: not is_reported(), "the end of the warning")
    wait_until(lambda: "image_unverified" in str(cluster.run_admin_command("event", "list")), "the event")


def test_failed_over_volume_that_has_lost_a_write_waits_for_the_operator(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB")
    nbd_uri = cluster.fail_over()["volumes"][0]["nbd_uri"]
    directories = list_recovery_directories(cluster)
    lose_writes_with_power(cluster, directories, lambda: write_block(nbd_uri, os.urandom(BLOCK_BYTES)))
    wait_until(
        lambda: "are empty, corrupt or old" in str(cluster.get_group_status(site="recovery")["reasons"]),
        "the report of the old disks",
    )


def test_witness_shows_the_loss_of_a_write_that_etcd_has_not_seen(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3)
    assert cluster.get_group_status(site="recovery")["commit_witness"] is None
    nbd_uri = cluster.fail_over()["volumes"][0]["nbd_uri"]
    cluster.wait_for_group_status(site="recovery", commit_witness="appliance")
    (witness,) = [path.parts[-3] for path in cluster.directory.glob("data/*/copies/witness") if path.stat().st_size]
    cluster.kill_nodes(witness)
    write_block(nbd_uri, os.urandom(BLOCK_BYTES))
    cluster.wait_for_group_status(site="recovery", commit_witness="etcd")
    cluster.start_nodes(witness)
    cluster.wait_for_group_status(site="recovery", commit_witness="appliance")

    etcd_names = cluster.get_node_names(site="recovery", role="etcd")
    directories = set(list_recovery_directories(cluster)) - {Path(cluster.get_node(witness)["data_directory"])}
    with connect_nbd(nbd_uri) as handle:

        def write_without_etcd():
            cluster.kill_nodes(*etcd_names)
            handle.pwrite(os.urandom(BLOCK_BYTES), 0)

        lose_writes_with_power(cluster, directories, write_without_etcd)
    cluster.start_nodes(*etcd_names)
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
