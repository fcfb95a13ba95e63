"""`rollback --discard-unreplicated` does not wait for the backlog that it discards."""

import os

import pytest

from harness.production_storage import MEBIBYTE, write_export
from harness.restores import roll_back

VOLUME = "host0-vol0"
BACKLOG_BYTES = 64 * MEBIBYTE


def roll_back_during_backlog(start_cluster, splitter_buffer, volume_count=1, **options):
    """Returns the bytes that the recovery site has received in the end."""
    cluster = start_cluster(
        hosts=1,
        appliances=1,  # The volumes then share one stream.
        volumes_per_host=volume_count,
        volume_size="64MiB",
        splitter_buffer=splitter_buffer,
        splitter_spill="auto",
    )
    point, point_hashes = cluster.write_and_bookmark(10)
    # The backlog needs about 4 minutes.
    cluster.set_bandwidth_limit(256 * 1024)
    restored_volume, *other_volumes = cluster.get_volumes()
    for offset in range(0, BACKLOG_BYTES, MEBIBYTE):
        write_export(restored_volume["nbd_uri"], os.urandom(MEBIBYTE), offset)
    for volume in other_volumes:
        write_export(volume["nbd_uri"], os.urandom(MEBIBYTE))
    expected_hashes = cluster.hash_production() | {VOLUME: point_hashes[VOLUME]}

    assert not roll_back(cluster, point, discard_unreplicated=True, **options)["undo_is_complete"]
    assert get_written_bytes(cluster) < BACKLOG_BYTES
    assert cluster.hash_production() == expected_hashes
    cluster.set_bandwidth_limit(1 << 30)
    assert cluster.hash_new_point() == expected_hashes
    return get_written_bytes(cluster)


def get_written_bytes(cluster):
    return cluster.get_group_status(site="recovery")["written_bytes_total"]


@pytest.mark.parametrize("splitter_buffer", ["128MiB", "8MiB"], ids=["buffered", "spilled"])
def test_rollback_does_not_wait_for_the_discarded_writes(start_cluster, splitter_buffer):
    assert roll_back_during_backlog(start_cluster, splitter_buffer) < BACKLOG_BYTES


def test_rollback_of_the_only_volume_does_not_wait_for_the_discarded_writes(start_cluster):
    assert roll_back_during_backlog(start_cluster, "128MiB", volume=VOLUME) < BACKLOG_BYTES


@pytest.mark.parametrize("splitter_buffer", ["128MiB", "8MiB"], ids=["buffered", "spilled"])
def test_rollback_of_one_volume_does_not_wait_for_a_shared_backlog(start_cluster, splitter_buffer):
    roll_back_during_backlog(start_cluster, splitter_buffer, volume_count=2, volume=VOLUME)
