"""A stopped synchronous host gets a snapshot that contains a write which a power loss has dropped since."""

import os
import shutil
from pathlib import Path

import pytest

from harness import connect_nbd, wait_until

BLOCK_BYTES = 4096
DROPPED_BLOCK = b"D" * BLOCK_BYTES
DROPPED_OFFSET = 7 << 20  # A hole, so that no fingerprint covers it.


def snapshot_and_drop_write(cluster, volume, snapshot_path):
    """Copies `volume` with an unacknowledged write. A power loss then drops its data, but not its modification time."""
    path, state_path = Path(volume["path"]), Path(volume["path"] + ".tidemark")
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(BLOCK_BYTES), 0)
        cluster.kill_nodes("source0")  # A cut link would deliver the write when it returns.
        cluster.suspend_nodes("host0")
        durable_state = state_path.read_bytes()  # The power loss precedes the next fingerprint.
        cluster.resume_nodes("host0")
        handle.aio_pwrite(DROPPED_BLOCK, DROPPED_OFFSET)
        wait_until(lambda: path.read_bytes().startswith(DROPPED_BLOCK, DROPPED_OFFSET), "the local write")
        cluster.kill_nodes("host0")
    shutil.copy2(path, snapshot_path)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(BLOCK_BYTES), DROPPED_OFFSET)
    shutil.copystat(snapshot_path, path)
    state_path.write_bytes(durable_state)
    shutil.rmtree(cluster.directory / "run" / "host0")
    Path(f"{path}.tidemark.writes").unlink()
    cluster.start_nodes("source0", "host0")


@pytest.mark.parametrize("keeps_modification_time", [False, True])
def test_snapshot_with_a_dropped_write_is_refused(start_cluster, scratch_directory, keeps_modification_time):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="8MiB", mode="sync", rtt="2ms")
    (volume,) = cluster.get_volumes()
    snapshot_path = scratch_directory / "snapshot"
    snapshot_and_drop_write(cluster, volume, snapshot_path)
    wait_until(lambda: not cluster.create_bookmark().get("provisional"), "the comparison after the power loss")
    assert cluster.hash_new_point() == cluster.hash_production()
    assert DROPPED_BLOCK not in Path(volume["path"]).read_bytes()

    cluster.stop_nodes("host0")
    (shutil.copy2 if keeps_modification_time else shutil.copyfile)(snapshot_path, volume["path"])
    cluster.start_nodes("host0")
    wait_until(lambda: "volume_refused" in cluster.read_log("host0"), "the refusal of the snapshot")
