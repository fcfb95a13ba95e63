"""The recovery site's etcd restarts with older data or with none, and the appliances keep their data."""

import concurrent.futures
import contextlib
from pathlib import Path

import pytest

from harness import CommandError, hash_volumes, parse_point, wait_until
from harness.contract import expect_failure
from harness.production_storage import MEBIBYTE
from harness.restores import fail_back, hash_salvage
from harness.site_restores import (
    APPLIANCES,
    MEMBERS,
    RECOVERY_COMMAND,
    add_volume,
    fail_over_when_ready,
    list_event_kinds,
    list_in_sync_appliances,
    recover_site,
    restart_appliances,
    restore_directories,
    restore_stopped_site,
    salvage_first_copy,
    save_directories,
    wait_for_exports,
    wait_for_refusal,
    write_last_blocks,
    write_to_second_copy,
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")


def get_status_text(cluster):
    try:
        return str(cluster.get_group_status())
    except CommandError as error:
        return str(error)


@pytest.mark.parametrize("restarts_appliances", [False, True])
def test_old_etcd_is_refused_until_the_site_is_recovered(cluster, restarts_appliances):
    point, hashes = cluster.write_and_bookmark(50)
    saved_directories = save_directories(cluster, MEMBERS)
    cluster.create_bookmark(hold="1h")
    cluster.run_admin_command("group", "update", "group0", lag_limit="20s")
    cluster.create_bookmark()
    restore_directories(cluster, saved_directories)
    if restarts_appliances:
        restart_appliances(cluster)
    for name in APPLIANCES:
        wait_for_refusal(cluster, name)
    wait_until(lambda: RECOVERY_COMMAND in get_status_text(cluster), "the command in the status")
    assert "group0" in expect_failure(1, cluster.run_admin_command, "site", "recover", "--site", "recovery")

    assert recover_site(cluster)["groups"] == [{"group": "group0", "catalog": "restored"}]
    cluster.start_cluster()
    assert cluster.hash_point(point) == hashes
    cluster.run_load(count=50)
    cluster.check_replication()


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_later_holds_and_images_are_recovered(cluster, has_snapshot):
    saved_directories = save_directories(cluster, MEMBERS) if has_snapshot else dict.fromkeys(MEMBERS)
    cluster.run_load(count=50)
    cluster.create_bookmark("held", hold="1h")
    held_hashes = cluster.hash_production()
    cluster.set_link(down=True)
    salvaged_hashes = write_last_blocks(cluster.get_status())
    cluster.fail_over()
    cluster.set_link(up=True)
    (salvage,) = fail_back(cluster)["salvages"]
    image_hashes = write_last_blocks(cluster.run_admin_command("image", "open", "group0", at="held"))
    restore_directories(cluster, saved_directories)
    restart_appliances(cluster)
    wait_until(lambda: RECOVERY_COMMAND in get_status_text(cluster), "the command in the status")

    recover_site(cluster)
    cluster.wait_for_group_status(site="recovery", failover_ready=True, degraded=False)
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    assert next(entry for entry in bookmarks if entry["name"] == "held")["hold_remaining_seconds"] > 1800
    (image,) = cluster.run_admin_command("image", "list", "group0")["images"]
    assert hash_volumes(image) == image_hashes
    assert cluster.hash_point("held") == held_hashes
    assert hash_salvage(cluster, salvage) == salvaged_hashes


def test_deletion_and_creation_of_a_group_are_recovered(cluster):
    saved_directories = save_directories(cluster, MEMBERS)
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    wait_until(lambda: cluster.run_admin_command("group", "create", "other", "host0"), "the other group")
    cluster.create_bookmark("first", group="other")
    restore_directories(cluster, saved_directories)
    groups = recover_site(cluster)["groups"]
    assert groups == [{"group": "group0", "catalog": "deleted"}, {"group": "other", "catalog": "restored"}]
    cluster.create_bookmark("second", group="other")
    bookmarks = cluster.run_admin_command("bookmark", "list", "other")["bookmarks"]
    assert {bookmark["name"] for bookmark in bookmarks} == {"first", "second"}


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_recovery_of_healthy_sites_under_load_loses_nothing(start_cluster, mode):
    cluster = start_cluster(volumes_per_host=1, volume_size="4MiB", mode=mode, rtt="2ms")
    point, hashes = cluster.write_and_bookmark(50)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        load = executor.submit(cluster.run_load, count=2000)
        for expected_epoch in [1, 2]:
            for site in ["recovery", "source"]:
                assert cluster.run_admin_command("site", "recover", site=site, yes=True)["site_epoch"] == expected_epoch
        load.result()
    cluster.wait_for_group_status(site="recovery", failover_ready=True, degraded=False)
    assert cluster.hash_point(point) == hashes
    cluster.check_replication()


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_failover_that_etcd_has_lost_is_served_again(cluster, has_snapshot):
    saved_directories = save_directories(cluster, MEMBERS) if has_snapshot else dict.fromkeys(MEMBERS)
    cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "8MiB")
    production = add_volume(cluster)
    cluster.create_bookmark()
    cluster.kill_site("source")
    expected_hashes = write_last_blocks(cluster.fail_over())
    restore_directories(cluster, saved_directories)
    cluster.kill_site("source")
    recover_site(cluster)
    served = fail_over_when_ready(cluster)
    assert hash_volumes(served) == expected_hashes

    expected_hashes = write_last_blocks(served)
    cluster.start_nodes(*cluster.get_node_names(running=False))
    fail_back(cluster)
    assert hash_volumes(production) == expected_hashes


def test_lost_failover_keeps_its_exclusion(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, volume_size="4MiB")
    saved_directories = save_directories(cluster, MEMBERS)
    expected_hashes = write_last_blocks(cluster.fail_over(exclude_host="host1"))
    restore_directories(cluster, saved_directories)
    recover_site(cluster)
    assert hash_volumes(fail_over_when_ready(cluster)) == expected_hashes


def test_failed_over_volumes_accept_writes_after_etcd_has_lost_their_term(cluster):
    cluster.fail_over()
    saved_directories = save_directories(cluster, MEMBERS)
    for _ in range(2):
        restart_appliances(cluster)
        expected_hashes = write_last_blocks(fail_over_when_ready(cluster))
    restore_directories(cluster, saved_directories)
    recover_site(cluster)
    served = fail_over_when_ready(cluster)
    assert hash_volumes(served) == expected_hashes
    expected_hashes = write_last_blocks(served)
    assert cluster.hash_new_point() == expected_hashes


def test_points_that_were_trimmed_since_the_snapshot_are_not_listed(cluster):
    cluster.run_load(count=50)
    point = cluster.create_bookmark("released", hold="1h")["point"]
    saved_directories = save_directories(cluster, MEMBERS)
    cluster.run_admin_command("bookmark", "delete", "group0", "released", yes=True)
    cluster.run_admin_command("group", "update", "group0", journal_size="1MiB", thinned_size="0")
    cluster.run_load(count=2000)
    cluster.create_bookmark()
    wait_until(
        lambda: all(
            copy["journal_bytes"] < 2 * MEBIBYTE for copy in cluster.get_group_status(site="recovery")["copies"]
        ),
        "the trim",
    )
    restore_directories(cluster, saved_directories)
    recover_site(cluster)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    first_point = cluster.list_points()["ranges"][0]["first"]
    assert parse_point(first_point) > parse_point(point)
    cluster.check_point(first_point)


def test_group_is_created_again_after_an_empty_etcd_only_once_it_is_recovered_and_deleted(cluster):
    cluster.write_and_bookmark(50)
    old_directories = list(Path(cluster.get_node("recovery0")["data_directory"]).glob("copies/*-*"))
    restore_directories(cluster, dict.fromkeys(MEMBERS))
    wait_until(lambda: "copies_unknown" in list_event_kinds(cluster), "the empty etcd")
    assert RECOVERY_COMMAND in expect_failure(1, cluster.run_admin_command, "group", "create", "group0", "host0")
    assert old_directories and all((directory / "state").exists() for directory in old_directories)
    recover_site(cluster)
    wait_until(lambda: cluster.run_admin_command("group", "delete", "group0", yes=True), "the deletion")
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    assert wait_until(cluster.hash_new_point, "a point of the new group") == cluster.hash_production()


def list_exports(cluster):
    return cluster.get_group_status(site="recovery").get("volumes") or []


@pytest.mark.parametrize("saves_last_view", [False, True])
def test_lost_copy_does_not_replace_the_salvaged_copy_after_an_etcd_restore(cluster, saves_last_view):
    write_last_blocks(fail_over_when_ready(cluster))
    saved_directories = None if saves_last_view else save_directories(cluster, MEMBERS)
    write_to_second_copy(cluster)
    saved_directories = saved_directories or save_directories(cluster, MEMBERS)
    expected_hashes = salvage_first_copy(cluster)
    restore_stopped_site(cluster, saved_directories)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    recover_site(cluster)
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "two copies", 60)
    assert wait_until(lambda: hash_volumes(wait_for_exports(cluster)), "a read") == expected_hashes


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_lost_copy_serves_no_outdated_data_if_every_appliance_starts_before_the_recovery(cluster, has_snapshot):
    write_last_blocks(fail_over_when_ready(cluster))
    write_to_second_copy(cluster)
    saved_directories = save_directories(cluster, MEMBERS) if has_snapshot else dict.fromkeys(MEMBERS)
    expected_hashes = salvage_first_copy(cluster)
    restore_stopped_site(cluster, saved_directories)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    with contextlib.suppress(TimeoutError):
        hashes = wait_until(lambda: hash_volumes({"volumes": list_exports(cluster)}), "a read before the recovery", 15)
        assert hashes == expected_hashes
    recover_site(cluster)
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "two copies", 60)
    assert wait_until(lambda: hash_volumes(wait_for_exports(cluster)), "a read") == expected_hashes


@pytest.mark.parametrize("starts_first", [True, False])
def test_etcd_restore_keeps_the_copy_of_an_appliance_that_was_added_later(start_cluster, starts_first):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3)
    names = [*APPLIANCES, "recovery2"]
    cluster.run_admin_command("appliance", "drain", "recovery2")
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "the drain")
    cluster.stop_nodes("recovery2")
    wait_until(
        lambda: cluster.run_admin_command("appliance", "remove", "recovery2", yes=True) is not None, "the removal"
    )
    cluster.replace_data_directory("recovery2")
    write_last_blocks(wait_for_exports(cluster))
    saved_directories = save_directories(cluster, MEMBERS)
    cluster.start_nodes("recovery2")
    wait_until(lambda: cluster.run_admin_command("group", "update", "group0", journal_copies=3), "the update")
    wait_until(lambda: list_in_sync_appliances(cluster) == names, "three copies")
    for index, name in enumerate(APPLIANCES):
        cluster.stop_nodes(name)
        wait_until(lambda: list_in_sync_appliances(cluster) == names[index + 1 :], f"the removal of appliance={name}")
    expected_hashes = write_last_blocks(wait_for_exports(cluster))
    restore_stopped_site(cluster, saved_directories)
    if starts_first:
        cluster.start_nodes(*MEMBERS, "recovery2")
    else:
        cluster.start_nodes(*MEMBERS, *APPLIANCES)
        assert "appliances=recovery2 did not answer" in expect_failure(1, recover_site, cluster)
    cluster.start_nodes(*cluster.get_node_names(running=False))
    recover_site(cluster)
    wait_until(lambda: list_in_sync_appliances(cluster) == names, "three copies")
    assert wait_until(lambda: hash_volumes(wait_for_exports(cluster)), "a read") == expected_hashes


def test_failed_over_group_that_was_replaced_does_not_return_to_an_empty_etcd(cluster):
    cluster.set_link(down=True)
    write_last_blocks(cluster.fail_over())
    old_directories = list(Path(cluster.get_node("recovery1")["data_directory"]).glob("copies/*-*"))
    # Only an omitted appliance's group can be replaced.
    restore_stopped_site(cluster, dict.fromkeys([*MEMBERS, "recovery0"]))
    cluster.start_nodes(*MEMBERS, "recovery0")
    cluster.set_link(up=True)
    wait_until(lambda: recover_site(cluster, without_appliance="recovery1"), "the omission of appliance=recovery1")
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the second group")
    cluster.start_stopped_nodes()
    wait_until(cluster.create_bookmark, "a point of the second group")
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "two copies")
    assert old_directories and all((directory / "state").exists() for directory in old_directories)
    restore_directories(cluster, dict.fromkeys(MEMBERS))
    recover_site(cluster)
    cluster.wait_for_group_status(site="recovery", state="replicating")
    assert wait_until(cluster.hash_new_point, "a new point of the second group") == cluster.hash_production()
