"""Scattered writes to a large volume, each of which needs its own mark."""

import concurrent.futures
import contextlib
import os
import random

import nbd

from harness import connect_nbd, wait_until

BLOCK_BYTES = 8192
VOLUME_BYTES = 64 << 30
WRITES_PER_CRASH = 300


def write_until_disconnected(volume, offsets, acknowledged_blocks):
    with contextlib.suppress(nbd.Error), connect_nbd(volume["nbd_uri"]) as handle:
        for offset in offsets:
            block = os.urandom(BLOCK_BYTES)
            handle.pwrite(block, offset)
            acknowledged_blocks[offset] = block


def list_wrong_offsets(volume, expected_blocks):
    with connect_nbd(volume["nbd_uri"]) as handle:
        return [offset for offset, block in expected_blocks.items() if handle.pread(BLOCK_BYTES, offset) != block]


def test_unflushed_writes_outlast_kills_of_the_splitter(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size=VOLUME_BYTES)
    (volume,) = cluster.get_volumes()
    # A stop retires the marks of the initial copy, under which no write needs its own.
    cluster.stop_nodes("host0")
    cluster.start_nodes("host0")
    offsets = iter(random.sample(range(0, VOLUME_BYTES, BLOCK_BYTES), 100_000))
    blocks = {}
    for _ in range(3):
        expected_count = len(blocks) + WRITES_PER_CRASH
        with concurrent.futures.ThreadPoolExecutor() as executor:
            executor.submit(write_until_disconnected, volume, offsets, blocks)
            wait_until(lambda count=expected_count: len(blocks) >= count, "acknowledged writes")
            cluster.kill_nodes("host0")
        with open(volume["path"], "rb") as file:
            assert all(os.pread(file.fileno(), BLOCK_BYTES, offset) == block for offset, block in blocks.items())
        cluster.start_nodes("host0")

    assert not list_wrong_offsets(volume, blocks)
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        assert not list_wrong_offsets(image["volumes"][0], blocks)
    assert cluster.run_admin_command("verify", "group0")["ok"]
