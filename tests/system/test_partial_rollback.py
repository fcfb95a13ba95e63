"""Rollback of some volumes while the others keep running."""

import concurrent.futures
import functools
from pathlib import Path

import nbd
import pytest

from harness import connect_nbd, hash_volumes, wait_until
from harness.contract import expect_failure
from harness.production_storage import write_export

RESTORED_NAMES = ["host0-vol0", "host1-vol0"]


def roll_back_volumes(cluster, when, names=RESTORED_NAMES):
    return cluster.run_admin_command("rollback", "group0", at=when, volume=names, yes=True)


def select_restored(hashes):
    return {name: hashes[name] for name in RESTORED_NAMES}


def start_slow_rollback(cluster, executor):
    """Returns the future of a rollback that has begun to overwrite, and the hashes of its target."""
    cluster.run_load(fill=True, write_size="256KiB")
    point, target_hashes = cluster.write_and_bookmark(20)
    cluster.run_load(fill=True, write_size="256KiB")
    cluster.create_bookmark("damaged")
    cluster.set_link(bandwidth="2MB/s")
    rollback = executor.submit(roll_back_volumes, cluster, point)
    wait_until(
        lambda: cluster.get_group_status(site="recovery").get("restore", {}).get("transferred_bytes"), "progress"
    )
    return rollback, target_hashes


@pytest.fixture(params=["async", "sync"])
def cluster(request, start_cluster):
    return start_cluster(mode=request.param)


def test_other_volumes_keep_their_clients_and_writes(cluster):
    running_volumes = [volume for volume in cluster.get_volumes() if volume["name"] not in RESTORED_NAMES]
    restored_volumes = [volume for volume in cluster.get_volumes() if volume["name"] in RESTORED_NAMES]
    with connect_nbd(running_volumes[0]["nbd_uri"]) as handle, concurrent.futures.ThreadPoolExecutor() as executor:
        rollback, target_hashes = start_slow_rollback(cluster, executor)
        handle.pwrite(b"\x07" * 4096, 0, nbd.CMD_FLAG_FUA)
        running_hashes = hash_volumes({"volumes": running_volumes})
        with pytest.raises(nbd.Error):
            hash_volumes({"volumes": restored_volumes})
        cluster.set_link(bandwidth="2GB/s")
        result = rollback.result()
        assert handle.pread(4096, 0) == b"\x07" * 4096
    assert sorted(result["untouched_volumes"]) == sorted(running_hashes)
    assert cluster.hash_production() == cluster.hash_new_point() == target_hashes | running_hashes

    damaged_hashes = select_restored(cluster.hash_point("damaged"))
    (gap,) = [gap for gap in cluster.list_points()["gaps"] if "rollback" in gap["reason"]]
    assert select_restored(cluster.hash_point(gap["after"])) == damaged_hashes
    assert select_restored(cluster.hash_point(gap["before"])) == select_restored(target_hashes)
    roll_back_volumes(cluster, result["undo_bookmark"])
    assert cluster.hash_production() == cluster.hash_new_point() == damaged_hashes | running_hashes


def has_point_with_next_write(cluster, rollback):
    """Finishes `rollback`. Returns whether the last point before its gap has a write that is issued now."""
    running_volume = next(volume for volume in cluster.get_volumes() if volume["name"] not in RESTORED_NAMES)
    write_export(running_volume["nbd_uri"], b"during the rollback")
    expected_hashes = select_restored(cluster.hash_point("damaged")) | hash_volumes({"volumes": [running_volume]})
    cluster.set_link(bandwidth="2GB/s")
    rollback.result()
    cluster.create_bookmark()
    (gap,) = [gap for gap in cluster.list_points()["gaps"] if "rollback" in gap["reason"]]
    return expected_hashes.items() <= cluster.hash_point(gap["after"]).items()


def test_other_volumes_have_points_while_the_hosts_overwrite(cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback, _ = start_slow_rollback(cluster, executor)
        assert has_point_with_next_write(cluster, rollback)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the journal has half of the restored blocks meanwhile")
def test_other_volumes_have_points_while_a_synchronous_rollback_replicates(start_cluster):
    cluster = start_cluster(mode="sync", volume_size="4MiB")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback, _ = start_slow_rollback(cluster, executor)
        initial_bytes = cluster.get_group_status()["resync_bytes_total"]
        wait_until(lambda: cluster.get_group_status()["resync_bytes_total"] > initial_bytes, "the resync")
        assert has_point_with_next_write(cluster, rollback)


@pytest.mark.parametrize("fault", ["host_crash", "failover"])
def test_interruption_exposes_no_partly_restored_volume(cluster, fault):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback, target_hashes = start_slow_rollback(cluster, executor)
        damaged_hashes = cluster.hash_point("damaged")
        if fault == "failover":
            cluster.kill_site("source")
            assert hash_volumes(cluster.fail_over()) == damaged_hashes
            return
        cluster.kill_nodes("host0")
        cluster.start_nodes("host0")
        cluster.set_link(bandwidth="2GB/s")
        rollback.result()
    assert cluster.hash_production() == cluster.hash_new_point() == damaged_hashes | select_restored(target_hashes)


def test_leaving_synchronous_mode_releases_the_other_volumes_during_a_link_cut(start_cluster):
    cluster = start_cluster(mode="sync")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback, target_hashes = start_slow_rollback(cluster, executor)
        cluster.set_link(down=True)
        cluster.run_admin_command("group", "set-mode", "group0", "async")
        cluster.run_load(cluster.get_volumes(name="host0-vol1"), count=10)
        assert "in progress" in expect_failure(1, cluster.run_admin_command, "group", "set-mode", "group0", "sync")
        cluster.set_link(up=True, bandwidth="2GB/s")
        rollback.result()
    assert cluster.hash_production() == cluster.hash_new_point()
    assert select_restored(cluster.hash_production()) == select_restored(target_hashes)


def test_recovery_copy_that_missed_the_undo_is_not_accepted(start_cluster):
    cluster = start_cluster(mode="sync", volumes_per_host=1, journal_copies=1)
    with cluster.open_image() as image:
        (appliance,) = [volume["appliance"] for volume in image["volumes"] if volume["host"] == "host1"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        start_slow_rollback(cluster, executor)
        (volume,) = cluster.get_volumes(host="host1")
        content = Path(volume["path"]).read_bytes()
        wait_until(lambda: Path(volume["path"]).read_bytes() != content, "an overwritten block")
        cluster.kill_nodes(appliance)
        cluster.fail_over(exclude_host="host1")
    cluster.start_nodes(appliance)
    cluster.set_link(bandwidth="2GB/s")
    cluster.run_admin_command("failback", "group0", yes=True)
    accept = functools.partial(cluster.run_admin_command, "volume", "accept", "group0", volume["name"], yes=True)
    assert "interrupted rollback" in expect_failure(1, accept, keep="recovery")
    wait_until(lambda: accept(keep="production"), "the acceptance")
    for salvage in cluster.run_admin_command("salvage", "list", "group0")["salvages"]:
        assert volume["name"] not in salvage["volume_names"]
    roll_back_volumes(cluster, "damaged", [volume["name"]])
    assert cluster.hash_production() == cluster.hash_point("damaged")


def test_refusals(start_cluster):
    cluster = start_cluster()
    assert "is not in group" in expect_failure(1, roll_back_volumes, cluster, "latest", ["missing"])
    question = expect_failure(1, cluster.run_admin_command, "rollback", "group0", at="latest", volume=RESTORED_NAMES)
    assert "The other volumes keep their later writes" in question
    cluster.kill_nodes("host1")
    expect_failure(1, cluster.run_admin_command, "group", "set-mode", "group0", "sync", timeout="1s")
    cluster.wait_for_group_status(site="recovery", mode="sync_pending")
    assert "sync_pending" in expect_failure(1, roll_back_volumes, cluster, "latest")
