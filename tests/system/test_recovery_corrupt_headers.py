"""The only copy of a journal has a corrupt batch header."""

import os
from pathlib import Path

import pytest

from harness import hash_volumes, wait_until
from harness.contract import expect_failure
from harness.segment_damage import (
    SECTOR_BYTES,
    corrupt_late_batch_headers,
    erase_parity,
    flip_bytes,
    list_batch_offsets,
)
from harness.site_restores import fail_over_when_ready, write_last_blocks


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")


def test_corrupt_batch_header_of_the_only_copy_does_not_prevent_a_second_copy(cluster):
    cluster.kill_nodes("recovery1")
    cluster.replace_data_directory("recovery1")
    cluster.run_load(count=50)
    held_point, held_hashes = cluster.create_bookmark(hold="1h")["point"], cluster.hash_production()
    cluster.write_and_bookmark(50)
    path = min(Path(cluster.get_node("recovery0")["data_directory"]).glob("copies/*/journal/segment-*"))
    corrupt_late_batch_headers(path)
    cluster.start_nodes("recovery1")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    cluster.kill_nodes("recovery0")
    assert wait_until(lambda: cluster.hash_point(held_point), "the held point") == held_hashes
    assert wait_until(cluster.hash_new_point, "a new point") == cluster.hash_production()


def test_only_copy_restarts_without_a_sector_of_its_last_segment(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", journal_copies=1)
    (name,) = [copy["appliance"] for copy in cluster.get_group_status(site="recovery")["copies"]]
    point, hashes = cluster.write_and_bookmark(50)
    path = max(Path(cluster.get_node(name)["data_directory"]).glob("copies/*/journal/segment-*"))
    sector_index = list_batch_offsets(path)[-1] // SECTOR_BYTES
    cluster.write_and_bookmark(50)
    last_hashes = cluster.hash_production()
    cluster.kill_nodes("host0", name)
    with open(path, "r+b") as segment:
        os.pwrite(segment.fileno(), os.urandom(SECTOR_BYTES), sector_index * SECTOR_BYTES)
    cluster.start_nodes(name)
    assert wait_until(lambda: cluster.hash_point(point), "the earlier point") == hashes
    assert hash_volumes(fail_over_when_ready(cluster)) == last_hashes


def lose_log_tail(cluster, write_blocks):
    """Damages a batch that `write_blocks` appends to the only copy, and declares that copy lost."""
    (name,) = [copy["appliance"] for copy in cluster.get_group_status(site="recovery")["copies"]]
    write_blocks()
    path = max(Path(cluster.get_node(name)["data_directory"]).glob("copies/*/journal/segment-*"))
    header_offset = path.read_bytes().rindex(b"TMB1")
    write_blocks()
    lost_point = cluster.create_bookmark(hold="1h")["point"]
    cluster.stop_nodes(name)
    flip_bytes(path, [header_offset])
    erase_parity(path)
    cluster.start_nodes(name)
    wait_until(lambda: "before the damage" in str(cluster.get_group_status(site="recovery")["reasons"]), "the remedy")
    cluster.run_admin_command("copy", "declare-lost", "group0", name, yes=True)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    return lost_point


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_only_copy_with_a_corrupt_header_in_its_last_segment_serves_earlier_points(start_cluster, mode):
    cluster = start_cluster(mode=mode, hosts=1, volumes_per_host=1, volume_size="4MiB", journal_copies=1)
    point, hashes = cluster.write_and_bookmark(50)
    lost_point = lose_log_tail(cluster, lambda: cluster.write_and_bookmark(50))
    assert wait_until(lambda: cluster.hash_point(point), "the earlier point") == hashes
    assert wait_until(cluster.hash_new_point, "a new point") == cluster.hash_production()
    expect_failure(3, cluster.hash_point, lost_point)


def test_failed_over_group_with_a_corrupt_header_in_its_only_copy_fails_over_again(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", journal_copies=1)
    served = cluster.fail_over()
    expected_hashes = write_last_blocks(served)
    cluster.create_bookmark()
    later_hashes = []
    lose_log_tail(cluster, lambda: later_hashes.append(write_last_blocks(served)))
    served_again = fail_over_when_ready(cluster)
    assert served_again["volumes"][0]["nbd_uri"] != served["volumes"][0]["nbd_uri"]
    # The damaged batch has the first later write, or the watermark after it.
    assert hash_volumes(served_again) in (expected_hashes, later_hashes[0])
