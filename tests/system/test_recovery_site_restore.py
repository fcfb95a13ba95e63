"""The whole recovery site is restored from a backup that predates changes of its groups."""

import concurrent.futures
import contextlib
import time

import nbd
import pytest

from harness import connect_nbd, hash_volumes, parse_point, wait_until
from harness.contract import expect_failure
from harness.production_storage import read_point
from harness.restores import fail_back, hash_salvage
from harness.site_restores import (
    APPLIANCES,
    MEMBERS,
    add_volume,
    recover_site,
    restore_directories,
    save_directories,
    wait_for_recovered_specification,
    write_last_blocks,
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")


@pytest.mark.parametrize("change", ["growth", "failback"])
def test_restored_site_adopts_the_changes_that_the_source_site_knows(cluster, change):
    cluster.write_and_bookmark(50)
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    if change == "growth":
        cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "8MiB")
    else:
        cluster.fail_over(planned=True)
        cluster.run_admin_command("failback", "group0", yes=True)
    cluster.create_bookmark()
    restore_directories(cluster, saved_directories)
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        handle.pwrite(b"N" * 4096, handle.get_size() - 4096)
    expected_hashes = cluster.hash_production()
    wait_until(lambda: cluster.hash_new_point() == expected_hashes, "a point with the whole volume", 60)
    assert hash_volumes(cluster.fail_over()) == expected_hashes


def restore_site_without_link(cluster, saved_directories):
    cluster.set_link(down=True)
    restore_directories(cluster, saved_directories)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="specifications are selected whole")
def test_setting_that_only_the_restored_site_has_changed_is_kept(cluster):
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    cluster.run_admin_command("group", "update", "group0", bandwidth_limit=1 << 30)
    cluster.wait_for_group_status(site="source", bandwidth_limit_bytes_per_second=1 << 30)
    restore_site_without_link(cluster, saved_directories)
    cluster.run_admin_command("group", "update", "group0", retention="72h")
    cluster.set_link(up=True)
    wait_for_recovered_specification(cluster)
    if cluster.get_group_status(site="recovery")["retention_seconds"] != 72 * 3600:
        pytest.fail("retention=72h was reverted")


def test_restored_site_that_has_changed_the_group_adopts_the_specification_of_production(cluster):
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    cluster.run_admin_command("group", "update", "group0", retention="48h", lag_limit="10s")
    cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "8MiB")
    production = add_volume(cluster)
    restore_site_without_link(cluster, saved_directories)
    for seconds in range(11, 21):  # More revisions than it has lost.
        cluster.run_admin_command("group", "update", "group0", lag_limit=f"{seconds}s")
    cluster.set_link(up=True)
    expected_hashes = write_last_blocks(production)
    wait_until(lambda: cluster.hash_new_point() == expected_hashes, "a point with both whole volumes", 60)
    settings = cluster.run_admin_command("group", "update", "group0", compression="lz4")
    assert (settings["retention_seconds"], settings["lag_limit_seconds"]) == (48 * 3600, 10)
    assert hash_volumes(cluster.fail_over()) == expected_hashes


@pytest.mark.parametrize("recovers_site", [False, True])
def test_failover_of_a_restored_site_fences_the_generations_that_it_has_lost(cluster, recovers_site):
    _, backup_hashes = cluster.write_and_bookmark(50)
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    cluster.fail_over(planned=True)
    fail_back(cluster)
    production = add_volume(cluster)
    production_hashes = write_last_blocks(production)
    lost_point = cluster.create_bookmark()["point"]
    restore_site_without_link(cluster, saved_directories)
    if recovers_site:
        recover_site(cluster)
        cluster.wait_for_group_status(site="recovery", failover_ready=True)
    served = cluster.fail_over()
    if recovers_site:
        assert parse_point(cluster.create_bookmark()["point"]) > parse_point(lost_point)
    assert hash_volumes(served) == backup_hashes
    served_hashes = write_last_blocks(served)

    cluster.set_link(up=True)
    wait_for_recovered_specification(cluster)
    cluster.wait_for_group_status(site="source", state="failed_over")
    wait_until(lambda: hash_volumes(served) == served_hashes, "the same content at the same URIs")
    (salvage,) = fail_back(cluster)["salvages"]
    assert hash_salvage(cluster, salvage)["host0-vol0"] == production_hashes["host0-vol0"]
    assert hash_volumes(production) == production_hashes | served_hashes
    wait_until(lambda: cluster.hash_new_point() == production_hashes | served_hashes, "a point with both volumes", 60)


def fail_over_with_moved_volume(cluster):
    """Returns the hashes of production, and the result of a failover that serves host0-vol1 of another group."""
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    wait_until(lambda: cluster.run_admin_command("group", "create", "other", "host0:host0-vol1"), "the other group")
    cluster.create_bookmark(group="other")
    production_hashes = cluster.hash_production()
    restore_site_without_link(cluster, saved_directories)
    return production_hashes, cluster.fail_over()


def test_volume_that_has_moved_to_another_group_is_removed_before_the_failback(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=2, volume_size="1MiB")
    production_hashes, failover = fail_over_with_moved_volume(cluster)
    served_hashes = write_last_blocks(failover)
    cluster.create_bookmark()
    cluster.set_link(up=True)

    def remove_volume(name):
        return cluster.run_admin_command("volume", "remove", "group0", name, yes=True)

    with connect_nbd(failover["volumes"][1]["nbd_uri"]):
        wait_until(lambda: "disconnect them" in expect_failure(1, remove_volume, "host0-vol1"), "the client's refusal")
    removal = wait_until(lambda: remove_volume("host0-vol1"), "the removal")
    assert "is failed over" in expect_failure(1, remove_volume, "host0-vol0")
    fail_back(cluster)
    assert cluster.hash_production() == production_hashes | {"host0-vol0": served_hashes["host0-vol0"]}
    assert cluster.hash_point(removal["removal_bookmark"]) == served_hashes


@pytest.mark.parametrize("volume_count", [2, 5])  # With 5, the volume shares its stream.
def test_volume_that_was_removed_since_the_backup_is_removed_again_before_the_failback(start_cluster, volume_count):
    cluster = start_cluster(hosts=1, volumes_per_host=volume_count, volume_size="1MiB")
    production = {"volumes": cluster.get_volumes()}
    production_hashes = hash_volumes(production)
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)

    def remove_volume():
        return cluster.run_admin_command("volume", "remove", "group0", "host0-vol0", yes=True)

    remove_volume()
    wait_until(lambda: "volume_released volume=host0-vol0" in cluster.read_log("host0"), "the volume's release")
    cluster.create_bookmark()
    restore_site_without_link(cluster, saved_directories)
    served_hashes = write_last_blocks(cluster.fail_over())
    cluster.create_bookmark()
    cluster.set_link(up=True)
    wait_until(lambda: "has left the group" in cluster.read_log("host0"), "the host's refusal", 60)

    removal = wait_until(remove_volume, "the removal", 20)
    fail_back(cluster)
    assert hash_volumes(production) == served_hashes | {"host0-vol0": production_hashes["host0-vol0"]}
    assert cluster.hash_point(removal["removal_bookmark"]) == served_hashes


@pytest.mark.parametrize("volume_count", [2, 5])  # With 5, the removed volume shares its stream.
def test_removal_bookmark_has_the_last_write_of_a_client_that_connects_after_the_check(start_cluster, volume_count):
    cluster = start_cluster(hosts=1, volumes_per_host=volume_count, volume_size="1MiB")
    uri = fail_over_with_moved_volume(cluster)[1]["volumes"][1]["nbd_uri"]
    cluster.set_link(up=True)

    def remove_volume():
        return cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)

    write_count = 0
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.suppress(nbd.Error):
        removal = executor.submit(wait_until, remove_volume, "the removal")
        while not removal.done():
            with connect_nbd(uri) as handle:
                for _ in range(3):
                    handle.pwrite((write_count + 1).to_bytes(512), 0)
                    write_count += 1
            time.sleep(0.005 + 0.0001 * write_count)  # The check for clients can succeed only in this interval.
    content = read_point(cluster, "host0-vol1", 512, at=removal.result()["removal_bookmark"])
    assert int.from_bytes(content) in [write_count, write_count + 1]


def test_site_that_is_restored_to_a_failover_adopts_the_failback(cluster):
    cluster.fail_over(planned=True)
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    fail_back(cluster)
    restore_site_without_link(cluster, saved_directories)
    cluster.run_admin_command("group", "update", "group0", lag_limit="20s")
    cluster.set_link(up=True)
    expected_hashes = write_last_blocks(cluster.get_status())
    cluster.wait_for_group_status(site="recovery", state="replicating")
    wait_until(lambda: cluster.hash_new_point() == expected_hashes, "a point of production", 60)


def test_restored_site_reports_that_its_group_was_deleted(cluster):
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    cluster.create_bookmark()
    restore_directories(cluster, saved_directories)
    wait_until(lambda: "was deleted" in str(cluster.get_group_status(site="recovery")["failover_errors"]), "the reason")
