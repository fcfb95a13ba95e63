"""`volume remove` and `volume accept` hold what they abandon, and change no existing image."""

import os
from pathlib import Path

import pytest

from harness import is_offered, wait_until
from harness.contract import VolumeModel
from harness.restores import hash_salvage

MIB = 1 << 20


def remove_volume(cluster, name):
    return cluster.run_admin_command("volume", "remove", "group0", name, yes=True)


def replace_with_empty_disk(cluster, name):
    (volume,) = cluster.get_volumes(name=name)
    cluster.stop_nodes(volume["host"])
    os.unlink(volume["path"])
    with open(volume["path"], "wb") as file:
        file.truncate(volume["size_bytes"])
    cluster.start_nodes(volume["host"])


def accept_production(cluster, name):
    return wait_until(
        lambda: cluster.run_admin_command("volume", "accept", "group0", name, keep="production", yes=True),
        f"the acceptance of volume={name}",
    )


def write_beside_refused_volume(cluster, refused_name="host0-vol0"):
    """Returns the hash of host0-vol1, whose last writes are at the recovery site but in no complete point."""
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    cluster.create_bookmark()
    replace_with_empty_disk(cluster, refused_name)
    written_bytes = cluster.get_group_status(site="recovery")["written_bytes_total"]
    wait_until(lambda: cluster.read_log("host0").count("range_opened") > 2, "an open range of host0-vol1")
    model.write_extents("host0-vol1", [(0, MIB)])
    wait_until(
        lambda: cluster.get_group_status(site="recovery")["written_bytes_total"] >= written_bytes + MIB, "the commit"
    )
    return model.get_hashes()["host0-vol1"]


def wait_for_trimming(cluster):
    point = cluster.create_bookmark()["point"]
    wait_until(lambda: not is_offered(cluster.list_points(), point), f"the trimming of point={point}")


def count_copy_directories(cluster):
    nodes = cluster.get_nodes(role="appliance", site="recovery")
    return sum(len(list(Path(node["data_directory"]).glob("copies/*/journal"))) for node in nodes)


@pytest.fixture
def start_two_stream_cluster(start_cluster):
    """Each volume has its own stream."""
    return lambda **options: start_cluster(appliances=3, volume_size="4MiB", rtt="4ms", **options)


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_removal_holds_the_writes_of_a_dead_host_that_no_point_has(start_two_stream_cluster, mode):
    cluster = start_two_stream_cluster(mode=mode, retention="2s")
    expected_hash = write_beside_refused_volume(cluster)
    cluster.stop_nodes("host0")
    (salvage,) = remove_volume(cluster, "host0-vol1")["salvages"]
    remove_volume(cluster, "host0-vol0")
    wait_for_trimming(cluster)
    assert hash_salvage(cluster, salvage)["host0-vol1"] == expected_hash


def test_removal_holds_the_last_point_of_a_dead_host(start_cluster):
    cluster = start_cluster(volumes_per_host=1, volume_size="1MiB", rtt="4ms", retention="2s")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    bookmark = remove_volume(cluster, "host1-vol0")["removal_bookmark"]
    wait_for_trimming(cluster)
    assert cluster.hash_point(bookmark, exclude_host="host0") == model.get_hashes("host1")


def test_salvage_image_keeps_only_its_own_removed_volumes(start_two_stream_cluster):
    cluster = start_two_stream_cluster(mode="sync", retention="2s")
    expected_hash = write_beside_refused_volume(cluster)
    replace_with_empty_disk(cluster, "host0-vol1")
    (salvage,) = accept_production(cluster, "host0-vol1")["salvages"]
    bookmark = remove_volume(cluster, "host0-vol1")["removal_bookmark"]
    accept_production(cluster, "host0-vol0")
    cluster.create_bookmark()
    directory_count = count_copy_directories(cluster)
    assert "removal_bookmark" not in remove_volume(cluster, "host1-vol1")
    for entry in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]:
        if entry["name"] == bookmark or entry["name"].startswith("before-"):
            cluster.run_admin_command("bookmark", "delete", "group0", entry["name"], yes=True)
    wait_until(lambda: count_copy_directories(cluster) < directory_count, "the release of host1-vol1")
    assert hash_salvage(cluster, salvage)["host0-vol1"] == expected_hash


def test_acceptance_holds_asynchronous_writes_that_no_point_has(start_two_stream_cluster):
    cluster = start_two_stream_cluster()
    expected_hash = write_beside_refused_volume(cluster)
    replace_with_empty_disk(cluster, "host0-vol1")
    (salvage,) = accept_production(cluster, "host0-vol1")["salvages"]
    assert hash_salvage(cluster, salvage)["host0-vol1"] == expected_hash


def test_acceptance_names_the_newest_point_of_its_host(start_cluster):
    cluster = start_cluster(volumes_per_host=1, volume_size="1MiB", rtt="4ms")
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    model.write_blocks(host="host0")
    expected_hashes = model.get_hashes("host0")
    wait_until(lambda: cluster.hash_point("latest", exclude_host="host1") == expected_hashes, "a newer point")
    replace_with_empty_disk(cluster, "host0-vol0")
    bookmark = accept_production(cluster, "host0-vol0")["undo_bookmark"]
    assert cluster.hash_point(bookmark, exclude_host="host1") == expected_hashes
