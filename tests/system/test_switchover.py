"""Switchovers, site losses and takeovers on real processes."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.archive import Archive, hash_export

CLUSTER_OPTIONS = {"standby": True, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}
BLOCK_BYTES = 4096


def write_blocks(volumes, block_index):
    """Returns the hashes of the volumes afterwards."""
    for volume in volumes:
        with connect_nbd(volume["nbd_uri"]) as handle:
            handle.pwrite(b"x" * BLOCK_BYTES, block_index * BLOCK_BYTES, nbd.CMD_FLAG_FUA)
    return hash_volumes({"volumes": volumes})


def take_over(cluster, site, **options):
    result = cluster.run_admin_command("group", "takeover", "group0", site=site, yes=True, **options)
    assert result["production_site"] == site
    cluster.production_site = site


def hash_newest_salvage(cluster):
    salvage = cluster.run_admin_command("salvage", "list", "group0")["salvages"][-1]["salvage"]
    return hash_volumes(cluster.run_admin_command("salvage", "open", "group0", salvage))


def start_site(cluster, site):
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(cluster.start_nodes, cluster.get_node_names(site=site, running=False)))


def start_empty_site(cluster, site, lost_volumes):
    for name in cluster.get_node_names(site=site):
        cluster.replace_data_directory(name)
    for path in [Path(volume["path"]) for volume in lost_volumes]:
        for file_path in path.parent.glob(path.name + "*"):
            file_path.unlink()
    start_site(cluster, site)


def test_planned_switchover_keeps_the_mode_the_settings_and_the_archive(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(**CLUSTER_OPTIONS, mode="sync", archive=url)
    source_volumes = cluster.get_volumes()
    first_point, first_hashes = cluster.write_and_bookmark(100)
    cluster.run_admin_command("group", "update", "group0", lag_limit="17s")

    with connect_nbd(source_volumes[0]["nbd_uri"]), pytest.raises(CommandError, match="cancelled: host=host0 refused"):
        cluster.switch_over()
    hashes = write_blocks(source_volumes, 0)
    result = cluster.switch_over()
    assert result["production_site"] == "recovery" and "warnings" not in result
    assert hash_volumes(result) == hashes
    with pytest.raises(nbd.Error):
        write_blocks(source_volumes, 1)
    assert cluster.switch_over(to="recovery")["already_switched"]
    status = cluster.get_group_status()
    assert (status["mode"], status["lag_limit_seconds"]) == ("sync", 17)

    hashes = write_blocks(cluster.get_volumes(), 2)
    point = cluster.create_bookmark()["point"]
    archive = Archive(cluster, url)
    archive.wait_for_point(point)
    assert hash_export(archive, point) == hashes
    assert hash_export(archive, first_point) == first_hashes
    cluster.wait_for_group_status(health="ok")

    cluster.run_admin_command("standby", "remove", "group0", yes=True)
    with pytest.raises(CommandError, match="no standby hosts"):
        cluster.switch_over()
    with pytest.raises(CommandError, match="standby1 of group=group0 needs a standby host"):
        cluster.run_admin_command("standby", "add", "group0", "standby0=host0")
    cluster.run_admin_command("standby", "add", "group0", "standby0=host0", "standby1=host1")
    assert hash_volumes(cluster.switch_over()) == hashes
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    wait_until(lambda: not cluster.run_admin_command("group", "list")["groups"], "the deletion of both directions")


def test_protection_resumes_after_the_loss_of_each_site(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    _, hashes = cluster.write_and_bookmark(100)
    cluster.set_link(down=True)
    divergent_hashes = write_blocks(cluster.get_volumes(), 0)
    cluster.kill_site("source")
    failover = cluster.fail_over()
    assert hash_volumes(failover) == hashes
    hashes = write_blocks(failover["volumes"], 1)
    with connect_nbd(failover["volumes"][0]["nbd_uri"]), pytest.raises(CommandError, match="clients are connected"):
        cluster.switch_over()
    assert hash_volumes(cluster.switch_over()) == hashes
    hashes = write_blocks(cluster.get_volumes(), 2)

    cluster.set_link(up=True)
    start_site(cluster, "source")
    cluster.wait_for_switchover_readiness()
    assert cluster.hash_new_point() == hashes
    assert hash_newest_salvage(cluster) == divergent_hashes

    lost_volumes = cluster.get_volumes()
    cluster.kill_site("recovery")
    with pytest.raises(CommandError, match="has been overwritten.*`failover`"):
        take_over(cluster, "source")
    cluster.fail_over()
    assert hash_volumes(cluster.switch_over()) == hashes
    hashes = write_blocks(cluster.get_volumes(), 3)
    start_empty_site(cluster, "recovery", lost_volumes)
    cluster.wait_for_switchover_readiness()
    assert hash_volumes(cluster.switch_over()) == hashes


@pytest.mark.parametrize("has_standby, kept_site", [(False, "source"), (False, "recovery"), (True, "source")])
def test_operator_chooses_after_both_sites_have_written(start_cluster, has_standby, kept_site):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"standby": has_standby, "hosts": 1})
    source_volumes = cluster.get_volumes()
    _, initial_hashes = cluster.write_and_bookmark(100)
    served = cluster.fail_over(planned=True)
    cluster.set_link(down=True)
    if has_standby:
        served = cluster.switch_over()
    hashes = {"recovery": write_blocks(served["volumes"], 0)}
    cluster.kill_site("recovery")
    cluster.set_link(up=True)

    take_over(cluster, "source")
    assert cluster.hash_production() == initial_hashes
    hashes["source"] = write_blocks(source_volumes, 1)
    start_site(cluster, "recovery")
    assert cluster.wait_for_group_status(site_conflict=True)["health"] == "critical"
    with pytest.raises(CommandError, match="both sites may have accepted writes"):
        cluster.run_admin_command("failback", "group0", yes=True)
    assert cluster.hash_production() == hashes["source"]

    take_over(cluster, kept_site)
    cluster.production_site = "source"
    if kept_site == "recovery":
        cluster.run_admin_command("failback", "group0", yes=True)
        assert hash_newest_salvage(cluster) == hashes["source"]
    elif has_standby:
        cluster.wait_for_switchover_readiness()
    if kept_site == "source":
        bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
        held_hashes = [cluster.hash_point(bookmark["name"]) for bookmark in bookmarks]
        assert hashes["recovery"] in held_hashes or hash_newest_salvage(cluster) == hashes["recovery"]
    assert cluster.hash_new_point() == cluster.hash_production() == hashes[kept_site]
    cluster.wait_for_group_status(site_conflict=False, state="replicating", lagging=False)


def test_takeover_without_other_writes_needs_no_choice_and_outlasts_the_source_etcd(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"standby": False, "hosts": 1}, mode="sync")
    cluster.fail_over(planned=True)
    with pytest.raises(CommandError, match="reachable.*`failback`"):
        take_over(cluster, "source")
    cluster.set_link(down=True)
    take_over(cluster, "source")
    hashes = write_blocks(cluster.get_volumes(), 0)
    etcd_names = cluster.get_node_names(site="source", role="etcd")
    cluster.kill_nodes("source0", "recovery0", *etcd_names)
    for name in etcd_names:
        cluster.replace_data_directory(name)
    cluster.set_link(up=True)
    for site in ["source", "recovery"]:
        start_site(cluster, site)
    cluster.wait_for_group_status(timeout_seconds=60, state="replicating", mode="sync")
    assert cluster.hash_new_point() == hashes


def test_rollback_to_a_point_of_the_other_direction_keeps_an_excluded_volume(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.write_and_bookmark(100)
    cluster.kill_nodes("host1")
    partial_hashes = hash_volumes(cluster.fail_over(exclude_host="host1"))
    point = cluster.create_bookmark()["point"]
    cluster.start_nodes("host1")
    cluster.run_admin_command("failback", "group0", yes=True)
    hashes = write_blocks(cluster.get_volumes(), 0)
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()
    assert cluster.run_admin_command("rollback", "group0", at=point, yes=True)["untouched_volumes"] == ["host1-vol0"]
    assert cluster.hash_production() == hashes | partial_hashes


def test_archived_points_restore_across_a_change_of_site(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1}, archive=url, journal_size="2MiB")
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    first_point, first_hashes = cluster.write_and_bookmark(100)
    second_point, second_hashes = cluster.write_and_bookmark(100)
    cluster.run_load(count=4000)
    Archive(cluster, url).wait_until_trimmed(second_point)

    cluster.fail_over(at=second_point)
    assert hash_volumes(cluster.switch_over()) == second_hashes
    cluster.run_admin_command("rollback", "group0", at=first_point, yes=True)
    assert cluster.hash_production() == first_hashes
    cluster.wait_for_switchover_readiness()
    assert hash_volumes(cluster.switch_over()) == first_hashes


def replace_standby_disk(cluster, volume):
    """Returns the content of the unrelated disk, once the standby host has refused it."""
    content = os.urandom(volume["size_bytes"])
    cluster.stop_nodes(volume["host"])
    Path(volume["path"] + ".tidemark").unlink()
    Path(volume["path"]).write_bytes(content)
    cluster.start_nodes(volume["host"])
    wait_until(lambda: "--overwrite" in str(cluster.get_group_status().get("standby")), "the refusal", 20)
    return content


def test_overwrite_covers_one_disk_and_needs_no_other_site(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    (volume,) = cluster.get_status()["standby_volumes"]
    _, hashes = cluster.write_and_bookmark(100)
    replace_standby_disk(cluster, volume)
    cluster.run_admin_command("standby", "add", "group0", "host0=standby0", overwrite=True)
    cluster.wait_for_switchover_readiness()
    assert replace_standby_disk(cluster, volume) == Path(volume["path"]).read_bytes()

    cluster.kill_site("source")
    cluster.fail_over()
    cluster.run_admin_command("standby", "add", "group0", "host0=standby0", overwrite=True)
    assert hash_volumes(cluster.switch_over()) == hashes


def test_report_from_before_a_link_cut_causes_no_conflict(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    _, hashes = cluster.write_and_bookmark(100)
    cluster.set_link(down=True)
    cluster.fail_over()
    cluster.switch_over()
    time.sleep(1)  # The delay of the held report must exceed the age that it gives for the last write.
    cluster.set_link(up=True)
    assert not cluster.wait_for_switchover_readiness(timeout_seconds=30)["site_conflict"]
    assert cluster.hash_new_point() == hashes


def test_removal_that_the_standby_direction_has_missed_applies_after_a_switchover(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1, "volumes_per_host": 2})
    cluster.kill_nodes("source0-reverse")
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    hashes = write_blocks(cluster.get_volumes(name="host0-vol0"), 0)
    cluster.create_bookmark()
    cluster.kill_site("source")
    cluster.fail_over()
    cluster.switch_over()
    start_site(cluster, "source")
    cluster.wait_for_switchover_readiness(timeout_seconds=40)
    assert cluster.hash_new_point() == hashes


def test_failover_without_a_host_switches_over(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.write_and_bookmark(100)
    cluster.wait_for_switchover_readiness()
    (excluded_volume,) = cluster.get_volumes(host="host1")
    cluster.set_link(down=True)
    excluded_hashes = write_blocks([excluded_volume], 0)
    cluster.kill_site("source")
    expected_hashes = hash_volumes(cluster.fail_over(exclude_host="host1"))
    with pytest.raises(CommandError, match="excluded from the failover.*`volume remove`"):
        cluster.switch_over()
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    assert hash_volumes(cluster.switch_over()) == expected_hashes

    cluster.set_link(up=True)
    start_site(cluster, "source")
    cluster.wait_for_switchover_readiness(timeout_seconds=60)
    assert cluster.hash_new_point() == expected_hashes
    assert hash_volumes({"volumes": [excluded_volume]}) == excluded_hashes


def test_archived_points_stay_offered_after_their_site_is_replaced(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1}, archive=url)
    point, expected_hashes = cluster.write_and_bookmark(100)
    Archive(cluster, url).wait_for_point(point)
    cluster.switch_over()
    cluster.wait_for_switchover_readiness()
    lost_volumes = cluster.get_volumes()
    cluster.kill_site("recovery")
    cluster.fail_over()
    cluster.switch_over()
    start_empty_site(cluster, "recovery", lost_volumes)
    cluster.wait_for_switchover_readiness()
    assert cluster.hash_point(point) == expected_hashes
    cluster.switch_over()
    cluster.wait_for_switchover_readiness()
    cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert cluster.hash_production() == expected_hashes


@pytest.mark.parametrize(
    ("fault", "expected_reason"),
    [
        ("stopped_host", "hosts=host1 are stopped or unreachable"),
        ("killed_host", "hosts=host1 are stopped or unreachable"),
        ("missing_volume", "host=host1: "),
        ("no_quorum", "etcd commits no writes|source site does not report"),
    ],
)
def test_switchover_is_not_ready_while_the_production_site_cannot_drain(start_cluster, fault, expected_reason):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.wait_for_switchover_readiness()
    if fault == "no_quorum":
        cluster.kill_nodes("source-etcd0", "source-etcd1")
    elif fault == "killed_host":
        cluster.kill_nodes("host1")
    else:
        cluster.stop_nodes("host1")
    if fault == "missing_volume":
        Path(cluster.get_volumes(host="host1")[0]["path"]).unlink()
        cluster.start_nodes("host1")

    def has_expected_reason():
        status = cluster.get_group_status(site="recovery")
        return not status["switchover_ready"] and re.search(expected_reason, str(status["standby"]["reasons"]))

    wait_until(has_expected_reason, f"reason={expected_reason}")
    with pytest.raises(CommandError, match=f"not ready for a switchover: .*({expected_reason})"):
        cluster.switch_over()
