"""An appliance rejoins a restored recovery site with a catalog or a copy that has diverged from the site's."""

import os
import re
import shutil
from pathlib import Path

import pytest

from harness import connect_nbd, hash_volumes, wait_until
from harness.contract import expect_failure
from harness.site_restores import (
    APPLIANCES,
    MEMBERS,
    add_volume,
    fail_over_when_ready,
    list_event_kinds,
    list_in_sync_appliances,
    recover_site,
    restart_appliances,
    restore_stopped_site,
    salvage_first_copy,
    save_directories,
    wait_for_exports,
    wait_for_recovered_specification,
    wait_for_refusal,
    write_in_new_view,
    write_last_blocks,
    write_to_second_copy,
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")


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
        # The removal needs a point from the source site, which stores no specification without its etcd.
        etcd_names = cluster.get_node_names(role="etcd", site="source")
        appliance_names = cluster.get_node_names(role="appliance", site="source")
        cluster.kill_nodes(*etcd_names)
        cluster.set_link(up=True)
        cluster.run_admin_command("volume", "remove", "group0", "added", yes=True)
        cluster.kill_nodes(*appliance_names)
        cluster.set_link(down=True)
        cluster.start_nodes(*etcd_names, *appliance_names)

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
