"""Points and bookmarks that a link outage or a slow sequencer costs needlessly."""

import contextlib
import os
import re
import threading
import time

import nbd
import pytest

from harness import CommandError, connect_nbd, wait_until
from harness.production_storage import read_point, write_export

MIB = 1 << 20
SMALL_OPTIONS = {"hosts": 2, "volumes_per_host": 1, "volume_size": "4MiB", "rtt": "2ms"}
SETTLING_SECONDS = 6


def create_pending_bookmark(cluster, name):
    with pytest.raises(CommandError):
        cluster.create_bookmark(name, timeout="2s", hold="1d")


def check_outage_keeps_bookmark(cluster, name, expected_data):
    cluster.create_bookmark()

    def is_resolved():
        entries = cluster.run_admin_command("bookmark", "list", "group0")["pending_bookmarks"]
        return all(entry["state"] == "failed" for entry in entries)

    wait_until(is_resolved, f"the outcome of bookmark={name}")
    assert read_point(cluster, "host0-vol0", len(expected_data), at=name) == expected_data


def write_and_bookmark_during_cut(cluster):
    time.sleep(SETTLING_SECONDS)
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    write_export(nbd_uri, b"bookmarked")
    create_pending_bookmark(cluster, "in-outage")
    time.sleep(3)
    write_export(nbd_uri, b"overwritten")


def check_rest_of_cut_has_points(cluster):
    write_and_bookmark_during_cut(cluster)
    cluster.set_link(up=True)
    check_outage_keeps_bookmark(cluster, "in-outage", b"bookmarked")


def test_splitter_that_starts_during_a_link_cut_has_points(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS)
    cluster.create_bookmark()
    cluster.stop_nodes("host0")
    cluster.set_link(down=True)
    cluster.start_nodes("host0")
    check_rest_of_cut_has_points(cluster)


def test_start_after_a_change_to_asynchronous_mode_in_a_link_cut_has_points(start_cluster):
    cluster = start_cluster(mode="sync", **SMALL_OPTIONS)
    cluster.create_bookmark()
    cluster.stop_nodes("host0")
    cluster.set_link(down=True)
    cluster.run_admin_command("group", "set-mode", "group0", "async")
    cluster.start_nodes("host0")
    check_rest_of_cut_has_points(cluster)


def test_splitter_that_crashes_during_a_link_cut_has_points(start_cluster):
    cluster = start_cluster(splitter_spill="1GiB", **SMALL_OPTIONS)
    cluster.create_bookmark()
    cluster.set_link(down=True)
    cluster.kill_nodes("host0")
    cluster.start_nodes("host0")
    check_rest_of_cut_has_points(cluster)


def test_start_during_a_link_cut_keeps_the_points_of_the_downtime(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS)
    cluster.stop_nodes("host1")
    cluster.create_bookmark()
    cluster.set_link(down=True)
    write_and_bookmark_during_cut(cluster)
    cluster.start_nodes("host1")
    time.sleep(SETTLING_SECONDS)
    cluster.set_link(up=True)
    check_outage_keeps_bookmark(cluster, "in-outage", b"bookmarked")


def test_stopped_host_costs_no_points_after_a_sequencer_restart_in_a_link_cut(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS)
    cluster.stop_nodes("host1")
    cluster.create_bookmark()
    sequencer = cluster.get_group_status()["sequencer"]
    cluster.set_link(down=True)
    cluster.stop_nodes(sequencer)
    cluster.start_nodes(sequencer)
    check_rest_of_cut_has_points(cluster)


def test_change_to_synchronous_mode_keeps_a_stored_backlog(start_cluster):
    cluster = start_cluster(splitter_spill="1GiB", **SMALL_OPTIONS | {"hosts": 1})
    cluster.create_bookmark()
    cluster.kill_nodes("link")
    write_and_bookmark_during_cut(cluster)
    cluster.stop_nodes("host0")
    cluster.start_nodes("link")
    with contextlib.suppress(CommandError):
        cluster.run_admin_command("group", "set-mode", "group0", "sync", timeout="3s")
    cluster.start_nodes("host0")
    check_outage_keeps_bookmark(cluster, "in-outage", b"bookmarked")


def test_spill_is_used_after_a_change_to_asynchronous_mode_in_an_outage(start_cluster):
    cluster = start_cluster(mode="sync", splitter_spill="1GiB", **SMALL_OPTIONS | {"hosts": 1, "volume_size": "16MiB"})
    write_bytes = MIB // 2
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        cluster.set_link(down=True)
        time.sleep(SETTLING_SECONDS)
        buffer = nbd.Buffer.from_bytearray(bytearray(os.urandom(write_bytes)))
        for index in range(32):
            handle.aio_pwrite(buffer, index * write_bytes)
        while handle.poll(2000):
            pass
        cluster.run_admin_command("group", "set-mode", "group0", "async")
        for _ in range(128):
            handle.pwrite(os.urandom(write_bytes), 0)
            time.sleep(0.02)
    assert cluster.get_group_status(site="source")["state"] != "tracking"


def test_queued_bookmark_keeps_its_name(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS | {"hosts": 1})
    nbd_uri, config_text = cluster.get_volumes()[0]["nbd_uri"], cluster.config_path.read_text()
    cluster.set_link(down=True)
    write_export(nbd_uri, b"before")
    cluster.config_path.write_text(re.sub(r"(?m)^recovery_endpoints = .*\n", "", config_text))
    create_pending_bookmark(cluster, "upgrade")
    cluster.config_path.write_text(config_text)
    write_export(nbd_uri, b"after!")
    with pytest.raises(CommandError, match="an earlier bookmark=upgrade"):
        cluster.create_bookmark("upgrade", timeout="2s", hold="1d")
    cluster.set_link(up=True)
    check_outage_keeps_bookmark(cluster, "upgrade", b"before")


def count_stalls_until_replacement(cluster):
    sequencer = cluster.get_group_status(site="source")["sequencer"]
    is_replaced, stall_count = threading.Event(), 0

    def stall_sequencer():
        nonlocal stall_count
        while not is_replaced.wait(0.05):
            cluster.suspend_nodes(sequencer)
            time.sleep(0.15)
            cluster.resume_nodes(sequencer)
            stall_count += 1

    thread = threading.Thread(target=stall_sequencer)
    thread.start()
    try:
        wait_until(lambda: cluster.get_group_status(site="source")["sequencer"] not in (None, sequencer), "a successor")
    finally:
        is_replaced.set()
        thread.join()
    return stall_count


def test_stalling_successor_is_replaced_as_soon_as_the_first_sequencer(start_cluster):
    cluster = start_cluster(appliances=4, **SMALL_OPTIONS)
    cluster.start_load(rate=400)
    stall_counts = [count_stalls_until_replacement(cluster) for _ in range(3)]
    assert stall_counts[-1] <= 2 * stall_counts[0]
