"""The recovery site's etcd, or the whole site, returns with older data or with none."""

import concurrent.futures
import contextlib
import os
import re
import shutil
import time
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, parse_point, wait_until
from harness.contract import expect_failure
from harness.production_storage import MEBIBYTE, protect_volume, read_point
from harness.restores import fail_back, hash_salvage

APPLIANCES = ["recovery0", "recovery1"]
MEMBERS = [f"recovery-etcd{index}" for index in range(3)]
RECOVERY_COMMAND = "tidemark site recover --site recovery"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")


def save_directories(cluster, names):
    cluster.suspend_nodes(*names)
    saved_directories = {name: cluster.save_data_directory(name) for name in names}
    cluster.resume_nodes(*names)
    return saved_directories


def remove_commit_markers(cluster):
    """A restored machine has rebooted. A marker of a view after the backup would require `copy declare-lost`."""
    for path in list(cluster.directory.glob("run/**/witnesses/*")):
        path.unlink()


def restore_directories(cluster, saved_directories):
    cluster.kill_nodes(*saved_directories)
    if saved_directories.keys() >= set(APPLIANCES):
        remove_commit_markers(cluster)
    for name, directory in saved_directories.items():
        cluster.replace_data_directory(name, directory)
    cluster.start_stopped_nodes()


def recover_site(cluster, **options):
    return cluster.run_admin_command("site", "recover", site="recovery", yes=True, **options)


def wait_for_refusal(cluster, name):
    wait_until(lambda: RECOVERY_COMMAND in cluster.read_log(name), f"the refusal by appliance={name}")


def restart_appliances(cluster):
    cluster.stop_nodes(*APPLIANCES)
    cluster.start_nodes(*APPLIANCES)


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


def add_volume(cluster):
    """Adds the volume "added", and returns the production volumes."""
    path = cluster.directory / "added"
    path.write_bytes(os.urandom(MEBIBYTE))
    added = {"name": "added", "nbd_uri": protect_volume(cluster, "added", path)}
    return {"volumes": [*cluster.get_volumes(), added]}


def write_last_blocks(image):
    """Writes the last block of each volume, and returns their hashes."""
    for volume in image["volumes"]:
        with connect_nbd(volume["nbd_uri"]) as handle:
            handle.pwrite(os.urandom(4096), handle.get_size() - 4096)
    return hash_volumes(image)


def list_event_kinds(cluster):
    return [event["kind"] for event in cluster.run_admin_command("event", "list", site="recovery")["events"]]


def wait_for_recovered_specification(cluster):
    wait_until(lambda: "specification_recovered" in list_event_kinds(cluster), "the recovered specification")


def fail_over_when_ready(cluster):
    cluster.wait_for_group_status(site="recovery", failover_ready=True, degraded=False)
    return cluster.fail_over()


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
    wait_until(lambda: parse_point(cluster.list_points()["ranges"][0]["first"]) > parse_point(point), "the trim point")
    cluster.check_point(cluster.list_points()["ranges"][0]["first"])


def test_group_is_created_again_on_an_empty_etcd_beside_its_old_copies(cluster):
    cluster.write_and_bookmark(50)
    old_directories = list(Path(cluster.get_node("recovery0")["data_directory"]).glob("copies/*-*"))
    restore_directories(cluster, dict.fromkeys(MEMBERS))
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    assert wait_until(cluster.hash_new_point, "a point of the new group") == cluster.hash_production()
    assert old_directories and all((directory / "state").exists() for directory in old_directories)
    events = cluster.run_admin_command("event", "list", site="recovery")["events"]
    assert "copies_unknown" in [event["kind"] for event in events]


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


def restore_site_without_appliance(cluster, change_group):
    """Runs `change_group` without the link, and continues from an earlier backup of every node except recovery2."""
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    cluster.set_link(down=True)
    change_group()
    (catalog_path,) = Path(cluster.get_node("recovery2")["data_directory"]).glob("catalogs/" + "?" * 16)
    catalog = catalog_path.read_bytes()
    cluster.run_admin_command("group", "update", "group0", lag_limit="20s")
    wait_until(lambda: catalog_path.read_bytes() != catalog, "a later catalog")
    restore_stopped_site(cluster, saved_directories)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    assert "appliances=recovery2 did not answer" in expect_failure(1, recover_site, cluster)
    recover_site(cluster, without_appliance="recovery2")
    cluster.set_link(up=True)
    wait_until(lambda: cluster.run_admin_command("group", "update", "group0", lag_limit="25s"), "the restored site")
    wait_until(cluster.create_bookmark, "a point of the restored site")


def wait_for_specification_event(cluster):
    wait_until(lambda: any(kind.startswith("specification_") for kind in list_event_kinds(cluster)), "the decision")


def set_copy_count(cluster, copy_count):
    cluster.run_admin_command("group", "update", "group0", journal_copies=copy_count)
    wait_until(lambda: len(cluster.get_group_status(site="recovery")["copies"]) == copy_count, "the placement")
    cluster.wait_for_group_status(site="recovery", degraded=False)


@pytest.mark.parametrize("has_link", [True, False])
def test_late_appliance_with_an_abandoned_failover_does_not_fence_production(start_cluster, has_link):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3)

    def fail_over_with_three_copies():
        set_copy_count(cluster, 3)
        write_last_blocks(cluster.fail_over())

    restore_site_without_appliance(cluster, fail_over_with_three_copies)
    point, hashes = cluster.write_and_bookmark(50)
    if not has_link:
        cluster.set_link(down=True)
    cluster.start_nodes("recovery2")
    wait_for_specification_event(cluster)
    wait_until(lambda: "copy_abandoned" in list_event_kinds(cluster), "the quarantine")
    cluster.set_link(up=True)
    assert cluster.get_group_status(site="recovery")["state"] != "failed_over"
    assert list(Path(cluster.get_node("recovery2")["data_directory"]).glob("copies/*.abandoned-*/state"))
    set_copy_count(cluster, 3)
    cluster.run_admin_command("verify", "group0")
    assert cluster.hash_point(point) == hashes


def test_late_appliance_applies_no_abandoned_setting_or_removal(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3)
    cluster.run_admin_command("appliance", "drain", "recovery2")

    def is_drained():
        appliance = cluster.run_admin_command("appliance", "list", site="recovery")["appliances"][2]
        return appliance["group_count"] == appliance["copy_count"] == 0

    wait_until(is_drained, "the drain of appliance=recovery2")
    production = add_volume(cluster)
    cluster.create_bookmark()
    cluster.wait_for_group_status(site="recovery", degraded=False)

    def change_group():
        cluster.run_admin_command("group", "update", "group0", retention="1h", yes=True)
        cluster.run_admin_command("volume", "remove", "group0", "added", yes=True)

    restore_site_without_appliance(cluster, change_group)
    cluster.start_nodes("recovery2")
    wait_for_specification_event(cluster)
    assert cluster.run_admin_command("group", "update", "group0", compression="lz4")["retention_seconds"] == 24 * 3600
    assert write_last_blocks(production) == cluster.hash_new_point()


def restore_site_without_failover(start_cluster):
    """Returns a cluster whose stopped appliance recovery2 alone has a failover."""
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3)
    cluster.run_admin_command("appliance", "drain", "recovery2")
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "the drain")
    restore_site_without_appliance(cluster, cluster.fail_over)
    return cluster


def list_in_sync_appliances(cluster):
    copies = cluster.get_group_status(site="recovery")["copies"]
    return sorted(copy["appliance"] for copy in copies if copy["in_sync_count"])


def test_late_appliance_changes_no_failed_over_group(start_cluster):
    cluster = restore_site_without_failover(start_cluster)
    served = cluster.fail_over()
    expected_hashes = write_last_blocks(served)
    cluster.start_nodes("recovery2")
    wait_for_specification_event(cluster)
    assert "specification_abandoned" in list_event_kinds(cluster)
    assert hash_volumes(served) == expected_hashes


@pytest.mark.parametrize("changes_group", [False, True])
def test_late_appliance_does_not_fence_production_while_a_stream_is_down(start_cluster, changes_group):
    cluster = restore_site_without_failover(start_cluster)
    cluster.stop_nodes("recovery0")
    wait_until(cluster.create_bookmark, "a point of recovery1 alone")
    cluster.stop_nodes("recovery1")
    cluster.start_nodes("recovery0")
    if changes_group:
        wait_until(lambda: cluster.run_admin_command("group", "update", "group0", lag_limit="30s"), "the update")
    cluster.start_nodes("recovery2")
    wait_for_specification_event(cluster)
    assert "specification_abandoned" in list_event_kinds(cluster)
    cluster.start_nodes("recovery1")
    expected_hashes = write_last_blocks({"volumes": cluster.get_volumes()})
    assert wait_until(cluster.hash_new_point, "a point of production") == expected_hashes


def start_diverged_appliance(cluster, name):
    """The site has continued from a backup without `site recover`, and the operator discards the changes of `name`."""
    cluster.start_nodes(name)
    wait_for_refusal(cluster, name)
    assert "have diverged" in expect_failure(1, recover_site, cluster)
    recover_site(cluster, without_appliance=name)


@pytest.mark.parametrize(("restart_count", "restarts_site"), [(1, False), (4, False), (4, True)])
def test_late_copy_keeps_the_writes_of_a_restored_failover(start_cluster, restart_count, restarts_site):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3, journal_copies=3)
    names = [*APPLIANCES, "recovery2"]
    fail_over_when_ready(cluster)
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    for _ in range(restart_count):
        cluster.kill_nodes(*names)
        cluster.start_nodes(*names)
        write_last_blocks(wait_until(lambda: fail_over_when_ready(cluster), "the exports"))
    restore_stopped_site(cluster, saved_directories)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: cluster.run_admin_command("copy", "declare-lost", "group0", "recovery2", yes=True), "the loss")
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    served = wait_until(cluster.fail_over, "the restored exports")
    with connect_nbd(served["volumes"][0]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), 0)
    expected_hashes = hash_volumes(served)

    if restarts_site:
        restart_appliances(cluster)
    start_diverged_appliance(cluster, "recovery2")
    wait_until(lambda: list_in_sync_appliances(cluster) == names, "three copies")
    assert wait_until(cluster.hash_new_point, "a point of three copies") == expected_hashes
    for index, name in enumerate(APPLIANCES):
        cluster.stop_nodes(name)
        wait_until(lambda: list_in_sync_appliances(cluster) == names[index + 1 :], f"the removal of appliance={name}")
    assert wait_until(cluster.hash_new_point, "a point of recovery2 alone") == expected_hashes


def list_exports(cluster):
    return cluster.get_group_status(site="recovery").get("volumes") or []


def wait_for_exports(cluster):
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    return wait_until(cluster.fail_over, "the exports")


def restore_stopped_site(cluster, saved_directories):
    cluster.kill_site("recovery")
    for name, directory in saved_directories.items():
        cluster.replace_data_directory(name, directory)
    remove_commit_markers(cluster)


def write_to_second_copy(cluster):
    """Commits an epoch that only recovery1 has, and leaves both appliances stopped."""
    cluster.kill_nodes("recovery0")
    wait_until(lambda: list_in_sync_appliances(cluster) == ["recovery1"], "the removal of appliance=recovery0")
    write_last_blocks(wait_for_exports(cluster))
    cluster.stop_nodes("recovery1")
    write_in_new_view(cluster, "recovery1")  # Opens an epoch even if recovery1 was the primary.


def salvage_first_copy(cluster):
    """Declares recovery1 lost, writes to recovery0, and returns the hashes."""
    cluster.start_nodes("recovery0")
    wait_until(lambda: cluster.run_admin_command("copy", "declare-lost", "group0", "recovery1", yes=True), "the loss")
    wait_until(lambda: "history_truncated" in list_event_kinds(cluster), "the salvage")
    return wait_until(lambda: write_last_blocks(wait_for_exports(cluster)), "a write")


def write_in_new_view(cluster, name):
    cluster.start_nodes(name)
    hashes = write_last_blocks(wait_for_exports(cluster))
    cluster.stop_nodes(name)
    return hashes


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


@pytest.mark.parametrize("discarded_name", APPLIANCES)
def test_operator_chooses_between_a_salvaged_copy_and_a_restored_copy(cluster, discarded_name):
    write_last_blocks(fail_over_when_ready(cluster))
    write_to_second_copy(cluster)
    saved_directories = save_directories(cluster, MEMBERS) | {"recovery1": cluster.save_data_directory("recovery1")}
    for _ in range(2):  # The view of the salvage then exceeds that of the restored copy.
        write_in_new_view(cluster, "recovery1")
    hashes = {"recovery0": salvage_first_copy(cluster)}
    restore_stopped_site(cluster, saved_directories)
    cluster.start_nodes(*MEMBERS)
    hashes["recovery1"] = write_in_new_view(cluster, "recovery1")
    cluster.start_nodes(*APPLIANCES)
    assert "have diverged" in expect_failure(1, recover_site, cluster)
    assert not list(cluster.directory.glob("data/*/copies/*.abandoned-*"))

    recover_site(cluster, without_appliance=discarded_name)
    del hashes[discarded_name]
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "two copies", 60)
    assert [wait_until(lambda: hash_volumes(wait_for_exports(cluster)), "a read")] == list(hashes.values())


def get_last_view(cluster, names):
    """The highest view that the appliances have started since their last restart."""
    logs = [cluster.read_log(name).rpartition(" appliance_started ")[2] for name in names]
    return max(map(int, re.findall(r" view_started stream=\w+ view=(\d+)", "".join(logs))), default=0)


def test_late_copy_discards_its_failover_of_a_repeated_generation(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3, journal_copies=3)
    names = [*APPLIANCES, "recovery2"]
    cluster.write_and_bookmark(50)
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    cluster.write_and_bookmark(50)
    write_last_blocks(fail_over_when_ready(cluster))
    cluster.wait_for_group_status(site="source", state="failed_over")
    cluster.set_link(down=True)
    restore_stopped_site(cluster, saved_directories)
    abandoned_view = get_last_view(cluster, names)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: cluster.run_admin_command("copy", "declare-lost", "group0", "recovery2", yes=True), "the loss")
    expected_hashes = write_last_blocks(wait_for_exports(cluster))
    cluster.set_link(up=True)
    wait_for_recovered_specification(cluster)
    wait_for_exports(cluster)
    # The backup's suspension can cause view changes, and a copy whose view exceeds etcd's waits for `site recover`.
    while get_last_view(cluster, APPLIANCES) <= abandoned_view:
        restart_appliances(cluster)
        wait_for_exports(cluster)
    # Without its catalog, only its log shows that the copy has diverged.
    shutil.rmtree(Path(cluster.get_node("recovery2")["data_directory"]) / "catalogs")
    cluster.start_nodes("recovery2")
    wait_until(lambda: list_in_sync_appliances(cluster) == names, "three copies", 60)
    for index, name in enumerate(APPLIANCES):
        cluster.stop_nodes(name)
        wait_until(lambda: list_in_sync_appliances(cluster) == names[index + 1 :], f"the removal of appliance={name}")
    assert wait_until(cluster.hash_new_point, "a point of recovery2 alone") == expected_hashes


def test_late_copy_discards_its_image_writes_of_a_repeated_view(cluster):
    cluster.create_bookmark()
    image = cluster.run_admin_command("image", "open", "group0", at="latest")
    write_last_blocks(image)
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "two copies")
    cluster.suspend_nodes(*MEMBERS, *APPLIANCES)
    saved_directories = {name: [cluster.save_data_directory(name) for _ in APPLIANCES] for name in MEMBERS}
    for index, (name, other_name) in enumerate([APPLIANCES, APPLIANCES[::-1]]):
        restore_stopped_site(cluster, {member: saved_directories[member][index] for member in MEMBERS})
        cluster.start_nodes(*MEMBERS, name)
        wait_until(
            lambda: cluster.run_admin_command("copy", "declare-lost", "group0", other_name, yes=True), "the loss"
        )
        wait_until(lambda: list_in_sync_appliances(cluster) == [name], f"the view of appliance={name}")
        expected_hashes = write_last_blocks(cluster.run_admin_command("image", "list", "group0")["images"][0])
    start_diverged_appliance(cluster, "recovery0")
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "two copies")
    cluster.stop_nodes("recovery1")

    def hash_image():
        return hash_volumes(cluster.run_admin_command("image", "list", "group0")["images"][0])

    assert wait_until(hash_image, "the image of recovery0 alone") == expected_hashes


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
    restore_directories(cluster, dict.fromkeys(MEMBERS))
    cluster.set_link(up=True)
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the second group")
    wait_until(cluster.create_bookmark, "a point of the second group")
    restore_directories(cluster, dict.fromkeys(MEMBERS))
    recover_site(cluster)
    cluster.wait_for_group_status(site="recovery", state="replicating")
    assert wait_until(cluster.hash_new_point, "a new point of the second group") == cluster.hash_production()


def test_restored_site_reports_that_its_group_was_deleted(cluster):
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    cluster.create_bookmark()
    restore_directories(cluster, saved_directories)
    wait_until(lambda: "was deleted" in str(cluster.get_group_status(site="recovery")["failover_errors"]), "the reason")


def test_corrupt_batch_header_of_the_only_copy_does_not_prevent_a_second_copy(cluster):
    cluster.kill_nodes("recovery1")
    cluster.replace_data_directory("recovery1")
    cluster.run_load(count=50)
    held_point, held_hashes = cluster.create_bookmark(hold="1h")["point"], cluster.hash_production()
    cluster.write_and_bookmark(50)
    path = min(Path(cluster.get_node("recovery0")["data_directory"]).glob("copies/*/journal/segment-*"))
    with open(path, "r+b") as segment:
        segment.seek(segment.read().rindex(b"TMB1"))
        segment.write(b"U")
    cluster.start_nodes("recovery1")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    cluster.kill_nodes("recovery0")
    assert wait_until(lambda: cluster.hash_point(held_point), "the held point") == held_hashes
    assert wait_until(cluster.hash_new_point, "a new point") == cluster.hash_production()


def lose_log_tail(cluster, write_blocks):
    """Damages a batch that `write_blocks` appends to the only copy, and declares that copy lost."""
    (name,) = [copy["appliance"] for copy in cluster.get_group_status(site="recovery")["copies"]]
    write_blocks()
    path = max(Path(cluster.get_node(name)["data_directory"]).glob("copies/*/journal/segment-*"))
    header_offset = path.read_bytes().rindex(b"TMB1")
    write_blocks()
    lost_point = cluster.create_bookmark(hold="1h")["point"]
    cluster.stop_nodes(name)
    with open(path, "r+b") as segment:
        segment.seek(header_offset)
        segment.write(b"U")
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
