"""A failback reads and saves each disk that it overwrites, whatever an earlier command or state file says."""

import concurrent.futures
import hashlib
import os
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.contract import VolumeModel, expect_failure
from harness.restores import fail_back, hash_salvage, save_volume_files, wait_for_restore_phase

MIB = 1 << 20
VOLUME = "host0-vol0"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", rtt="4ms")


def fail_over_without_last_writes(cluster):
    """Returns the failover's result and the hashes of production."""
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    cluster.create_bookmark()
    cluster.set_link(down=True)
    model.write_extents(VOLUME, [(3 * MIB, MIB)])
    failover = cluster.fail_over()
    cluster.set_link(up=True)
    return failover, model.get_hashes()


def copy_without_cutover(cluster, nbd_uri, **options):
    with connect_nbd(nbd_uri):
        assert "cutover" in expect_failure(1, fail_back, cluster, **options)


def hash_file(volume):
    return {volume["name"]: hashlib.sha256(Path(volume["path"]).read_bytes()).hexdigest()}


def test_old_disk_is_read_after_a_planned_failover(cluster):
    model = VolumeModel(cluster.get_volumes())
    model.write_extents(VOLUME, [(0, 2 * MIB)])
    old_hashes = model.get_hashes()
    cluster.create_bookmark()
    cluster.stop_nodes("host0")
    restore_files = save_volume_files(cluster, model.volumes[0])
    cluster.start_nodes("host0")
    model.write_extents(VOLUME, [(0, MIB)])
    cluster.fail_over(planned=True)
    cluster.stop_nodes("host0")
    restore_files()
    cluster.start_nodes("host0")
    (salvage,) = fail_back(cluster)["salvages"]
    assert cluster.hash_production() == cluster.hash_new_point() == model.get_hashes()
    assert hash_salvage(cluster, salvage) == old_hashes


def test_discard_option_does_not_apply_to_a_later_disk(cluster):
    failover, production_hashes = fail_over_without_last_writes(cluster)
    (volume,) = cluster.get_volumes()
    cluster.stop_nodes("host0")
    restore_files = save_volume_files(cluster, volume)
    Path(volume["path"]).write_bytes(os.urandom(4 * MIB))
    cluster.start_nodes("host0")
    copy_without_cutover(cluster, failover["volumes"][0]["nbd_uri"], discard_unreplicated=True)
    cluster.stop_nodes("host0")
    restore_files()
    cluster.start_nodes("host0")
    (salvage,) = fail_back(cluster)["salvages"]
    assert hash_salvage(cluster, salvage) == production_hashes


def test_discard_option_does_not_apply_to_a_splitter_that_restarts_during_the_command(start_cluster):
    cluster = start_cluster(volumes_per_host=1, volume_size="4MiB", rtt="4ms")
    failover = cluster.fail_over(planned=True)
    (volume,) = cluster.get_volumes(host="host0")
    copy_without_cutover(cluster, failover["volumes"][0]["nbd_uri"])
    cluster.kill_nodes("host1")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        failback = executor.submit(fail_back, cluster, discard_unreplicated=True)
        wait_for_restore_phase(cluster, "save")
        wait_until(lambda: cluster.read_log("host0").count("phase=PHASE_SAVE") == 4, "the second round of host0")
        cluster.stop_nodes("host0")
        Path(volume["path"]).write_bytes(os.urandom(4 * MIB))
        expected_hash = hash_file(volume)[VOLUME]
        cluster.start_nodes("host0", "host1")
        (salvage,) = failback.result()["salvages"]
    assert hash_salvage(cluster, salvage)[VOLUME] == expected_hash


def test_discard_option_does_not_apply_to_a_disk_that_is_opened_before_it_arrives(cluster):
    cluster.fail_over(planned=True)
    (volume,) = cluster.get_volumes()
    wait_until(lambda: "group_fenced" in cluster.read_log("host0"), "the fence")
    cluster.set_link(down=True)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        failback = executor.submit(fail_back, cluster, discard_unreplicated=True)
        wait_for_restore_phase(cluster, "prepare")
        cluster.stop_nodes("host0")
        Path(volume["path"]).write_bytes(os.urandom(4 * MIB))
        expected_hashes = hash_file(volume)
        attachment_count = cluster.read_log("host0").count("group_attached")
        cluster.start_nodes("host0")
        wait_until(lambda: cluster.read_log("host0").count("group_attached") > attachment_count, "the attachment")
        cluster.set_link(up=True)
        (salvage,) = failback.result()["salvages"]
    assert hash_salvage(cluster, salvage) == expected_hashes


def test_discard_option_ends_with_its_cancelled_failback(cluster):
    failover, _ = fail_over_without_last_writes(cluster)
    volume_path = Path(cluster.get_volumes()[0]["path"])
    replicated_content = volume_path.read_bytes()[: 3 * MIB]
    VolumeModel(failover["volumes"]).write_extents(VOLUME, [(0, 3 * MIB)])
    cluster.set_link(bandwidth="1MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        failback = executor.submit(fail_back, cluster, discard_unreplicated=True)
        wait_for_restore_phase(cluster, "copy")
        # Zeroing only the unreplicated part would leave nothing to save.
        wait_until(lambda: not volume_path.read_bytes().startswith(replicated_content), "the first copied block")
        cluster.fail_over()
        with pytest.raises(CommandError):
            failback.result()
    cluster.set_link(bandwidth="2GB/s")
    assert len(fail_back(cluster)["salvages"]) == 1


def test_new_failback_saves_what_an_earlier_one_has_copied(cluster):
    point = cluster.create_bookmark()["point"]
    model = VolumeModel(cluster.fail_over(planned=True)["volumes"])
    model.write_blocks()
    copy_without_cutover(cluster, model.volumes[0]["nbd_uri"])
    cluster.fail_over(at=point)
    (salvage,) = fail_back(cluster)["salvages"]
    assert hash_salvage(cluster, salvage) == model.get_hashes()


def test_disk_of_saved_and_copied_blocks_is_saved(cluster):
    failover, _ = fail_over_without_last_writes(cluster)
    (volume,) = cluster.get_volumes()
    path = Path(volume["path"])
    saved_content = path.read_bytes()
    VolumeModel(failover["volumes"]).write_extents(VOLUME, [(0, MIB)])
    served_hashes = hash_volumes(failover)
    copy_without_cutover(cluster, failover["volumes"][0]["nbd_uri"])
    cluster.stop_nodes("host0")
    path.write_bytes(path.read_bytes()[:MIB] + saved_content[MIB:])
    mixed_hashes = hash_file(volume)
    cluster.start_nodes("host0")
    _, salvage = fail_back(cluster)["salvages"]
    assert hash_salvage(cluster, salvage) == mixed_hashes
    assert cluster.hash_production() == served_hashes
