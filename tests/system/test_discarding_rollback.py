"""`rollback --discard-unreplicated` does not send the backlog that it discards."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.production_storage import MEBIBYTE, write_export
from harness.restores import roll_back

VOLUME = "host0-vol0"
BACKLOG_BYTES = 64 * MEBIBYTE


def check_backlog_is_not_sent(start_cluster, splitter_buffer, discard_timeout_seconds, volume_count=1, **options):
    cluster = start_cluster(
        hosts=1,
        volumes_per_host=volume_count,
        volume_size="64MiB",
        splitter_buffer=splitter_buffer,
        splitter_spill="auto",
    )
    point, expected_hashes = cluster.write_and_bookmark(10)
    # The backlog needs about 4 minutes.
    cluster.set_bandwidth_limit(256 * 1024)
    for offset in range(0, BACKLOG_BYTES, MEBIBYTE):
        write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(MEBIBYTE), offset)
    with ThreadPoolExecutor() as executor:
        rollback = executor.submit(roll_back, cluster, point, discard_unreplicated=True, **options)
        try:
            wait_until(lambda: "phase=PHASE_OVERWRITE" in cluster.read_log("host0"), "the overwrite", 90)
            deadline = time.monotonic() + discard_timeout_seconds
            while "rollback_backlog_discarded" not in cluster.read_log("host0") and time.monotonic() < deadline:
                time.sleep(0.1)
        finally:
            cluster.set_bandwidth_limit(1 << 30)
    assert not rollback.result()["undo_is_complete"]
    assert cluster.hash_production() == expected_hashes
    assert cluster.hash_new_point() == expected_hashes
    written_bytes = cluster.get_group_status(site="recovery")["written_bytes_total"]
    if written_bytes >= BACKLOG_BYTES:
        pytest.fail(f"the recovery site has received written_bytes={written_bytes}")


@pytest.mark.parametrize("splitter_buffer", ["128MiB", "8MiB"], ids=["buffered", "spilled"])
def test_rollback_does_not_wait_for_the_discarded_writes(start_cluster, splitter_buffer):
    check_backlog_is_not_sent(start_cluster, splitter_buffer, discard_timeout_seconds=30)


SHARED_BACKLOG = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the other volume needs the epoch")


@pytest.mark.parametrize("volume_count", [1, pytest.param(2, marks=SHARED_BACKLOG)])
def test_rollback_of_one_volume_does_not_wait_for_the_discarded_writes(start_cluster, volume_count):
    timeout_seconds = 30 if volume_count == 1 else 4
    check_backlog_is_not_sent(start_cluster, "128MiB", timeout_seconds, volume_count, volume=VOLUME)
