"""Damage that every copy has does not prevent the group from healing."""

import os

import nbd
import pytest

from harness import connect_nbd, wait_until
from harness.production_storage import write_export
from harness.segment_damage import corrupt_stored_block

BLOCK_BYTES = 4096


def test_group_heals_if_both_copies_have_the_same_corrupt_batch(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="2ms")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    blocks = [os.urandom(BLOCK_BYTES) for _ in range(12)]
    for index, block in enumerate(blocks):
        write_export(cluster.get_volumes()[0]["nbd_uri"], block, index * BLOCK_BYTES)
        point = cluster.create_bookmark(hold="1h")["point"]
    cluster.stop_nodes("recovery1")
    cluster.wait_for_group_status(site="recovery", degraded=True, failover_ready=True)
    corrupt_copy_count = 0
    for path in cluster.directory.glob("data/recovery?/copies/*/journal/segment-*"):
        if (offset := path.read_bytes().find(blocks[5])) >= 0:
            corrupt_stored_block([path], blocks[5])
            with open(path, "r+b") as segment:
                os.pwrite(segment.fileno(), b"\xa5" * 256, offset - 128)  # The header's end and the record's start.
            corrupt_copy_count += 1
    assert corrupt_copy_count == 2
    cluster.start_nodes("recovery1")
    cluster.wait_for_group_status(site="recovery", degraded=False, timeout_seconds=90)
    wait_until(lambda: "blocks_lost" in cluster.read_log("recovery0") + cluster.read_log("recovery1"), "the loss event")
    with cluster.open_image(point) as image, connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
        with pytest.raises(nbd.Error, match="Input/output error"):
            handle.pread(BLOCK_BYTES, 5 * BLOCK_BYTES)
        for index, block in enumerate(blocks):
            assert index == 5 or handle.pread(BLOCK_BYTES, index * BLOCK_BYTES) == block
    wait_until(lambda: "lost_blocks_resent" in cluster.read_log("host0"), "the resync of the lost block")
    assert cluster.hash_new_point() == cluster.hash_production()
