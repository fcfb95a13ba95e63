"""Upgrades from the release in TIDEMARK_PREVIOUS_BINARY, and downgrades to it before `upgrade finalize`."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, CommandError, connect_nbd, get_binary_path, hash_volumes, wait_until
from harness.archive import Archive
from harness.site_restores import MEMBERS, list_in_sync_appliances, recover_site, restore_stopped_site
from test_archive_after_site_loss import CLUSTER_OPTIONS, back_up_recovery_site, restore_recovery_site
from test_archive_obligations import try_export, write_beside_silent_host
from test_automatic_hold_contents import list_holds, write_unflushed_data
from test_switchover import take_over, write_blocks

pytestmark = pytest.mark.skipif(
    not os.environ.get("TIDEMARK_PREVIOUS_BINARY"), reason="TIDEMARK_PREVIOUS_BINARY is not set"
)

PREVIOUS_BINARY = Path(os.environ.get("TIDEMARK_PREVIOUS_BINARY", "")).resolve()
CURRENT_BINARY = get_binary_path("tidemark")
SINGLE_VOLUME_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}
# The coordinator stores the group's definition, and compares the journal with the archive, every 5 s.
TWO_DEFINITION_INTERVALS_S = 12


def install_binary(cluster, binary_path, *names):
    for name in names:
        cluster.stop_nodes(name)
        Cluster(cluster.directory, binary_path).start_nodes(name)


def write_first_block(served):
    with connect_nbd(served["volumes"][0]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), 0)
    return hash_volumes(served)


def test_upgrade_keeps_serving_a_failover_after_a_restore(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(binary_path=PREVIOUS_BINARY, archive=url, rtt="2ms", **CLUSTER_OPTIONS)
    archive = Archive(cluster, url, PREVIOUS_BINARY)
    archive.wait_for_first_snapshot_point()
    saved_directories = back_up_recovery_site(cluster)
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    # The archive gets a later generation than the restored site's failover will have.
    cluster.fail_over()
    write_first_block(cluster.fail_over(at=cluster.create_bookmark()["point"]))
    archive.wait_for_point(cluster.create_bookmark()["point"])

    restore_recovery_site(cluster, saved_directories)
    served = wait_until(cluster.fail_over, "the failover")
    write_first_block(served)
    time.sleep(TWO_DEFINITION_INTERVALS_S)
    expected_hashes = write_first_block(served)

    install_binary(cluster, CURRENT_BINARY, "recovery0")
    time.sleep(TWO_DEFINITION_INTERVALS_S)
    assert "no site serves the volumes" not in str(cluster.get_group_status(site="recovery")["reasons"])
    assert hash_volumes(served) == expected_hashes


def test_offered_point_exports_after_a_downgrade_and_the_removal_of_a_silent_volume(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(binary_path=PREVIOUS_BINARY, **CLUSTER_OPTIONS | {"hosts": 2, "archive": url, "rtt": "2ms"})
    archive = Archive(cluster, url, PREVIOUS_BINARY)
    install_binary(cluster, CURRENT_BINARY, "recovery0")
    archive.wait_for_first_snapshot_point()
    point, expected_hashes = write_beside_silent_host(cluster)
    time.sleep(TWO_DEFINITION_INTERVALS_S)

    install_binary(cluster, PREVIOUS_BINARY, "recovery0")
    wait_until(lambda: cluster.hash_point(point, exclude_host="host1"), "the restart")
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    archive.wait_for_point(cluster.create_bookmark()["point"])
    assert cluster.hash_point(point) == expected_hashes
    assert try_export(archive, point) == expected_hashes


@pytest.mark.parametrize("failback_binary", [CURRENT_BINARY, PREVIOUS_BINARY], ids=["current", "previous"])
def test_takeover_after_a_failover_by_the_previous_release_has_no_conflict(start_cluster, failback_binary):
    cluster = Cluster(start_cluster(binary_path=PREVIOUS_BINARY, **SINGLE_VOLUME_OPTIONS).directory)
    install_binary(cluster, CURRENT_BINARY, "recovery0", "source0", "host0")
    cluster.create_bookmark()
    write_blocks(cluster.fail_over(planned=True)["volumes"], 0)
    cluster.fail_over(at=cluster.create_bookmark()["point"])
    install_binary(cluster, failback_binary, "recovery0")
    cluster.run_admin_command("failback", "group0", yes=True)

    install_binary(cluster, PREVIOUS_BINARY, "recovery0")
    cluster.create_bookmark()
    cluster.fail_over(planned=True)
    install_binary(cluster, CURRENT_BINARY, "recovery0")
    cluster.wait_for_group_status(site="recovery", state="failed_over")
    cluster.set_link(down=True)
    take_over(cluster, "source")
    write_blocks(cluster.get_volumes(), 1)
    cluster.set_link(up=True)
    # A site conflict would last until an operator resolves it.
    cluster.wait_for_group_status(site="recovery", state="replicating")
    assert not cluster.get_group_status(site="recovery")["site_conflict"]


def confirm_resync_after_power_loss(cluster, data):
    (volume,) = cluster.get_volumes()
    write_unflushed_data(volume["nbd_uri"], data * (1 << 20))
    cluster.create_bookmark()
    cluster.kill_nodes("host0")
    with open(volume["path"], "r+b") as file:  # The power loss discards the first unflushed write.
        file.write(bytes(4096))
    shutil.rmtree(cluster.directory / "run" / "host0")
    Path(volume["path"] + ".tidemark.writes").unlink()
    cluster.start_nodes("host0")
    (hold,) = wait_until(lambda: list_holds(cluster, "before-resync-"), "the hold", 60)
    cluster.run_admin_command("bookmark", "delete", "group0", hold["name"], yes=True)
    cluster.wait_for_group_status(health="ok")


def test_confirmed_resync_is_not_held_again_by_the_other_release(start_cluster):
    cluster = start_cluster(binary_path=PREVIOUS_BINARY, **SINGLE_VOLUME_OPTIONS)
    for data, binary_path in [(b"a", CURRENT_BINARY), (b"b", PREVIOUS_BINARY), (b"c", CURRENT_BINARY)]:
        confirm_resync_after_power_loss(cluster, data)
        install_binary(cluster, binary_path, "recovery0")
        cluster.create_bookmark()
        time.sleep(3)  # The coordinator looks for resyncs once a second.
        assert (list_holds(cluster, "before-resync-"), cluster.get_group_status()["reasons"]) == ([], [])


def test_host_that_is_upgraded_during_a_switchover_becomes_a_standby_host(start_cluster):
    cluster = Cluster(start_cluster(binary_path=PREVIOUS_BINARY, standby=True, **SINGLE_VOLUME_OPTIONS).directory)
    install_binary(cluster, CURRENT_BINARY, "recovery0", "source0", "recovery0-reverse", "source0-reverse")
    cluster.wait_for_switchover_readiness()
    expected_hashes = write_blocks(cluster.get_volumes(), 0)
    cluster.suspend_nodes("standby0")  # The switchover then waits for its copy.
    with ThreadPoolExecutor() as executor:
        switchover = executor.submit(cluster.switch_over)
        wait_until(lambda: "restore_round_finished" in cluster.read_log("host0"), "the drain")
        time.sleep(1)  # The coordinator selects the cut.
        cluster.kill_nodes("host0")
        cluster.resume_nodes("standby0")
        assert hash_volumes(switchover.result()) == expected_hashes
    cluster.start_nodes("host0")
    cluster.wait_for_switchover_readiness(timeout_seconds=40)
    assert hash_volumes(cluster.switch_over()) == expected_hashes


def test_restore_with_a_previous_primary_needs_the_choice_of_a_cut(start_cluster):
    options = SINGLE_VOLUME_OPTIONS | {"hosts": 2, "appliances": 2, "mode": "sync"}
    cluster = start_cluster(binary_path=PREVIOUS_BINARY, **options)
    install_binary(cluster, CURRENT_BINARY, "recovery0")
    wait_until(cluster.create_bookmark, "a point")
    cluster.kill_nodes("host0", "host1")
    # Only the previous release can then begin the first view.
    cluster.kill_nodes("recovery0")
    wait_until(lambda: list_in_sync_appliances(cluster) == ["recovery1"], "the removal of appliance=recovery0")
    restore_stopped_site(cluster, dict.fromkeys(MEMBERS))
    cluster.start_nodes(*MEMBERS, "recovery1")
    Cluster(cluster.directory, CURRENT_BINARY).start_nodes("recovery0")
    wait_until(lambda: recover_site(cluster), "the recovery of the site")
    cluster.start_nodes("host0")
    write_first_block({"volumes": cluster.get_volumes(host="host0")})
    install_binary(cluster, CURRENT_BINARY, "recovery1")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    with pytest.raises(CommandError, match="hosts=host1 of group=group0 have not reconnected"):
        cluster.fail_over()
