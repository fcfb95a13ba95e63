"""A change of sites or of standby hosts discards no content or setting that is not saved elsewhere."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import CommandError, hash_volumes, wait_until
from test_initial_copy import add_volume_to_host
from test_switchover import CLUSTER_OPTIONS, start_site, take_over, write_blocks

MEBIBYTE = 1 << 20


def get_standby_reasons(cluster):
    return str(cluster.get_group_status().get("standby", {}).get("reasons"))


def test_standby_hosts_that_are_added_again_keep_the_current_settings(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    cluster.run_admin_command("group", "update", "group0", retention="1h", yes=True)

    def get_standby_retention():
        return cluster.run_admin_command("group", "status", "group0", direction="reverse")["retention_seconds"]

    wait_until(lambda: get_standby_retention() == 3600, "the standby direction's retention")
    # The removal ends the pairing 1.5 round trips after its start, and deletes the standby direction one later.
    cluster.set_link(rtt="2s")
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(cluster.run_admin_command, "standby", "remove", "group0", yes=True)

        def is_unpaired():
            status = cluster.run_admin_command("group", "status", "group0", direction="forward", site="recovery")
            return status.get("switchover_ready") is None

        wait_until(is_unpaired, "the end of the pairing", interval_seconds=0.01)
        cluster.kill_nodes("source0-reverse")
        cluster.set_link(rtt="2ms")
        cluster.start_nodes("source0-reverse")
        removal.exception()
    cluster.run_admin_command("group", "update", "group0", retention="2h")
    wait_until(lambda: cluster.run_admin_command("standby", "add", "group0", "host0=standby0"), "the addition")
    wait_until(lambda: get_standby_retention() == cluster.get_group_status()["retention_seconds"], "equal settings")
    assert cluster.wait_for_switchover_readiness()["retention_seconds"] == 7200


def test_volume_that_was_joining_at_a_disaster_is_not_overwritten(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    content = os.urandom(8 * MEBIBYTE)
    path, standby_path = cluster.directory / "host0-index.raw", cluster.directory / "standby0-index.raw"
    path.write_bytes(content)
    standby_path.write_bytes(bytes(len(content)))
    add_volume_to_host(cluster, "host0", "index", path)
    with open(cluster.get_node("standby0")["config"], "a") as config:
        config.write(f'\n[[volume]]\nname = "index"\npath = "{standby_path}"\n')
    cluster.signal_nodes(signal.SIGHUP, "standby0")
    cluster.set_bandwidth_limit(64 << 10)
    with ThreadPoolExecutor() as executor:
        addition = executor.submit(cluster.run_admin_command, "volume", "add", "group0", "host0:index")
        wait_until(Path(f"{path}.tidemark").exists, "the state file of the joining volume")
        wait_until(lambda: "initial copy" in str(cluster.get_group_status()["reasons"]), "the initial copy")
        cluster.kill_site("source")
        cluster.fail_over()
        assert addition.exception()
    cluster.run_admin_command("group", "update", "group0", bandwidth_limit="0")
    cluster.switch_over()
    start_site(cluster, "source")
    cluster.wait_for_switchover_readiness()

    cluster.run_admin_command("volume", "add", "group0", "standby0:index")
    wait_until(lambda: "--overwrite" in get_standby_reasons(cluster) or path.read_bytes() != content, "the refusal")
    assert path.read_bytes() == content
    cluster.run_admin_command("standby", "add", "group0", "standby0=host0", overwrite=True)
    wait_until(lambda: path.read_bytes() == bytes(len(content)), "the permitted copy")


def test_writes_before_a_repeated_failover_cause_a_site_conflict(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1, "standby": False})
    served_hashes = write_blocks(cluster.fail_over(planned=True)["volumes"], 0)
    cluster.fail_over(at=cluster.create_bookmark()["point"])
    cluster.set_link(down=True)
    take_over(cluster, "source")
    host_hashes = write_blocks(cluster.get_volumes(), 1)
    cluster.set_link(up=True)

    def find_settled_status():
        status = cluster.get_group_status(site="recovery")
        return (status["site_conflict"] or status["state"] == "replicating") and status

    assert wait_until(find_settled_status, "a conflict or the acceptance")["site_conflict"]
    take_over(cluster, "source")
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    assert cluster.hash_point(max(bookmarks, key=lambda bookmark: bookmark["time"])["name"]) == served_hashes
    assert cluster.hash_new_point() == host_hashes


def test_failover_to_an_earlier_period_keeps_newer_standby_disks(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.switch_over()
    old_point, old_hashes = cluster.write_and_bookmark(20)
    cluster.switch_over()
    cluster.write_and_bookmark(20)
    cluster.wait_for_switchover_readiness()
    paths = [Path(volume["path"]) for volume in cluster.get_volumes()]
    contents = [path.read_bytes() for path in paths]

    # The activation follows the confirmation by 1.5 round trips. A host that misses it prevents every point.
    log_path, standby_pid = Path(cluster.get_node("source0")["log"]), cluster.get_node("standby1")["pid"]
    confirmation_count = log_path.read_text().count("write_stop_confirmed")
    cluster.set_link(rtt="1s")

    def is_failover_outdated():
        with pytest.raises(CommandError) as refusal:
            cluster.fail_over()
        return "has offered no point since" in str(refusal.value)

    with ThreadPoolExecutor() as executor:
        switchover = executor.submit(cluster.run_admin_command, "switchover", "group0", to="recovery", yes=True)
        wait_until(
            lambda: log_path.read_text().count("write_stop_confirmed") > confirmation_count,
            "the write stop",
            interval_seconds=0.005,
        )
        os.kill(standby_pid, signal.SIGKILL)
        cluster.wait_for_group_status(site="source", production_site="recovery")
        wait_until(is_failover_outdated, "the activation")
        cluster.kill_site("recovery")
        assert hash_volumes(cluster.fail_over(at=old_point)) == old_hashes
        wait_until(
            lambda: "--overwrite" in get_standby_reasons(cluster) or paths[0].read_bytes() != contents[0], "the refusal"
        )
        time.sleep(2)  # Follow targets advance once a second.
        assert [path.read_bytes() for path in paths] == contents

        cluster.run_admin_command("standby", "add", "group0", "standby0=host0", overwrite=True)
        wait_until(lambda: paths[0].read_bytes() != contents[0], "the permitted copy")
        assert paths[1].read_bytes() == contents[1]
        cluster.run_admin_command("standby", "add", "group0", "standby1=host1", overwrite=True)
        assert hash_volumes(cluster.switch_over()) == old_hashes
        switchover.exception()


def test_appliance_outage_does_not_hide_a_write_after_the_switchover(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 1})
    source_volumes = cluster.get_volumes()
    cluster.write_and_bookmark(20)
    cluster.set_link(down=True)
    cluster.fail_over()
    cluster.switch_over()
    cluster.kill_nodes("recovery0")
    time.sleep(2)  # The write's age has an error of up to two report intervals.
    write_blocks(source_volumes, 0)
    time.sleep(5)  # The outage must exceed the time between the switchover and the write.
    cluster.start_nodes("recovery0")
    cluster.set_link(up=True)

    def find_settled_status():
        status = cluster.get_group_status()
        return (status["site_conflict"] or status["switchover_ready"]) and status

    assert wait_until(find_settled_status, "a conflict or the restore")["site_conflict"]


def test_dead_standby_host_is_replaced_without_the_loss_of_history(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    volumes = cluster.get_volumes(host="host0")
    old_hashes = write_blocks(cluster.switch_over()["volumes"], 0)
    old_point = cluster.create_bookmark()["point"]
    cluster.switch_over()
    hashes = write_blocks(volumes, 1)
    path = cluster.directory / "replacement.raw"
    path.write_bytes(bytes(volumes[0]["size_bytes"]))
    with open(cluster.get_node("standby1")["config"], "a") as config:
        config.write(f'\n[[volume]]\nname = "host0-vol0"\npath = "{path}"\n')
    cluster.signal_nodes(signal.SIGHUP, "standby1")
    wait_until(lambda: str(cluster.run_admin_command("host", "list")).count("'host0-vol0'") == 3, "the inventory")
    cluster.kill_nodes("standby0")

    cluster.run_admin_command("standby", "add", "group0", "host0=standby1")
    cluster.wait_for_switchover_readiness()
    result = cluster.switch_over()
    assert [volume["host"] for volume in result["volumes"]] == ["standby1"]
    assert hash_volumes(result) == cluster.hash_new_point() == hashes
    assert cluster.hash_point(old_point) == old_hashes
