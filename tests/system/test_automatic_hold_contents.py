"""An automatic bookmark has the content that it is for, in any order of arrival and after any exclusion."""

import os
import shutil
from pathlib import Path

import pytest

from harness import connect_nbd, parse_point, wait_until
from harness.commands import run_command
from harness.production_storage import read_export, read_image_volume, shut_down_ext4, write_export
from harness.restores import fail_back, roll_back

MIB = 1 << 20
VOLUME, DATA = "host1-vol0", b"d" * 4096


def move_volumes_to_ext4(cluster, storage, host):
    cluster.stop_nodes(host)
    mount_point, config_path = storage.mount_ext4(host), Path(cluster.get_node(host)["config"])
    run_command("cp", "--archive", *(cluster.directory / "volumes").glob(f"{host}-*"), mount_point)
    run_command("sync", "--file-system", mount_point)
    config_path.write_text(config_path.read_text().replace(f"{cluster.directory}/volumes", str(mount_point)))
    cluster.start_nodes(host)


def cut_power(cluster, storage, host):
    cluster.kill_nodes(host)
    shut_down_ext4(storage.directory / host)
    storage.recover_ext4(host)
    shutil.rmtree(cluster.directory / "run" / host)


def write_unflushed_data(uri, data):
    with connect_nbd(uri) as handle:
        for offset in range(0, len(data), 4096):
            handle.pwrite(data[offset : offset + 4096], offset)


def wait_for_replication(cluster, volume_name, data, excluded_host):
    def is_replicated():
        with cluster.open_image(exclude_host=excluded_host) as image:
            return read_image_volume(image, volume_name, len(data)) == data

    wait_until(is_replicated, f"the writes of volume={volume_name}", 60)


def list_holds(cluster, prefix):
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    return [entry for entry in bookmarks if entry["name"].startswith(prefix)]


def read_hold(cluster, entry, volume_name, length):
    """Returns None if the bookmark lacks the volume."""
    with cluster.open_image(entry["name"], exclude_host=entry.get("excluded_hosts")) as image:
        has_volume = volume_name in [volume["name"] for volume in image["volumes"]]
        return read_image_volume(image, volume_name, length) if has_volume else None


def start_host_until_range_opens(cluster, host):
    range_count = cluster.read_log(host).count("range_opened")
    cluster.start_nodes(host)
    wait_until(lambda: cluster.read_log(host).count("range_opened") > range_count, f"a range of host={host}", 60, 0.02)


def lose_replicated_writes(cluster, storage):
    """Cuts the power of host0, and then of host1. Returns the last common point and the writes that host1 has lost.

    Returns None, with both hosts running, if the splitter's periodic checkpoint has synced those writes.
    """
    volumes = {volume["host"]: volume for volume in cluster.get_volumes()}
    for volume in volumes.values():
        write_unflushed_data(volume["nbd_uri"], os.urandom(MIB))
        write_export(volume["nbd_uri"], DATA, 2 * MIB)
    point = parse_point(cluster.create_bookmark()["point"])
    cut_power(cluster, storage, "host0")
    replicated_data = os.urandom(MIB)
    write_unflushed_data(volumes["host1"]["nbd_uri"], replicated_data)
    wait_for_replication(cluster, VOLUME, replicated_data, "host0")
    cut_power(cluster, storage, "host1")
    with open(storage.directory / "host1" / Path(volumes["host1"]["path"]).name, "rb") as file:
        if file.read(MIB) != replicated_data:
            return point, replicated_data
    cluster.start_nodes("host0", "host1")
    cluster.create_bookmark()
    return None


def test_resync_that_arrives_after_a_later_one_is_held(start_cluster, storage):
    cluster = start_cluster(volumes_per_host=1, rtt="4ms")
    for host in ["host0", "host1"]:
        move_volumes_to_ext4(cluster, storage, host)
    point, replicated_data = wait_until(lambda: lose_replicated_writes(cluster, storage), "a loss of writes", 240)

    def has_new_hold():
        return any(parse_point(entry["point"]) >= point for entry in list_holds(cluster, "before-resync-"))

    cluster.set_link(bandwidth="100kB/s")
    start_host_until_range_opens(cluster, "host1")
    start_host_until_range_opens(cluster, "host0")
    wait_until(has_new_hold, "the first hold", 60)
    cluster.set_link(bandwidth="2GB/s")
    cluster.create_bookmark()

    def is_held_indefinitely():
        holds = [entry for entry in list_holds(cluster, "before-resync-") if entry.get("held_indefinitely")]
        return replicated_data in [read_hold(cluster, entry, VOLUME, MIB) for entry in holds]

    wait_until(is_held_indefinitely, "the hold of the replaced writes", 20)
    wait_until(lambda: "before-resync-" in str(cluster.get_group_status()["reasons"]), "the reason", 20)


def test_hold_includes_a_host_whose_backlog_arrives_later(start_cluster, storage):
    cluster = start_cluster(volumes_per_host=1, rtt="4ms")
    uris = {volume["host"]: volume["nbd_uri"] for volume in cluster.get_volumes()}
    move_volumes_to_ext4(cluster, storage, "host0")
    cluster.create_bookmark()
    cluster.set_link(bandwidth="100kB/s")
    backlog_data, replicated_data = os.urandom(4 * MIB), b"r" * MIB
    write_export(uris["host1"], backlog_data)
    write_unflushed_data(uris["host0"], replicated_data)
    wait_for_replication(cluster, "host0-vol0", replicated_data, "host1")
    write_unflushed_data(uris["host0"], replicated_data[:4096])  # A checkpoint may have retired the marks.
    cut_power(cluster, storage, "host0")
    cluster.start_nodes("host0")
    hold = wait_until(lambda: list_holds(cluster, "before-resync-"), "the hold", 60)[-1]
    cluster.set_link(bandwidth="2GB/s")
    point = cluster.create_bookmark()["point"]

    cluster.run_admin_command("group", "update", "group0", retention="1s", yes=True)
    wait_until(lambda: parse_point(cluster.get_group_status()["oldest_point"]) >= parse_point(point), "the trim", 60)
    roll_back(cluster, hold["name"])
    assert read_export(uris["host0"], len(replicated_data)) == replicated_data
    assert read_export(uris["host1"], len(backlog_data)) == backlog_data


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_removal_bookmark_has_the_volume_of_an_excluded_host(start_cluster, mode):
    cluster = start_cluster(volumes_per_host=1, rtt="4ms", lag_limit="2s", mode=mode)
    cluster.create_bookmark()
    if mode == "sync":  # No point has the write, so the failover holds it as a final cut.
        cluster.kill_nodes("host0")
    write_export(cluster.get_volumes(name=VOLUME)[0]["nbd_uri"], DATA)
    if mode == "async":
        cluster.create_bookmark()
    cluster.kill_nodes("host1")
    cluster.fail_over(exclude_host="host1")
    cluster.start_nodes("host0")
    fail_back(cluster)
    cluster.run_admin_command("group", "lock", "group0", "--for", "30d", yes=True)
    result = wait_until(
        lambda: cluster.run_admin_command("volume", "remove", "group0", VOLUME, yes=True), "the removal"
    )

    holds = {entry["name"]: entry for entry in list_holds(cluster, "before-removal-")}
    assert holds[result["removal_bookmark"]]["hold_remaining_seconds"] > 29 * 24 * 3600
    assert read_hold(cluster, holds[result["removal_bookmark"]], VOLUME, len(DATA)) == DATA


def test_resync_bookmark_has_the_volume_of_an_excluded_host(start_cluster):
    cluster = start_cluster(volumes_per_host=1, rtt="4ms")
    (volume,) = cluster.get_volumes(name=VOLUME)
    write_unflushed_data(volume["nbd_uri"], DATA * 256)
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    with open(volume["path"], "r+b") as file:  # The power loss discards the first unflushed write.
        file.write(bytes(len(DATA)))
    shutil.rmtree(cluster.directory / "run" / "host1")
    Path(volume["path"] + ".tidemark.writes").unlink()
    cluster.fail_over(exclude_host="host1")
    fail_back(cluster)
    cluster.start_nodes("host1")

    (hold,) = wait_until(lambda: list_holds(cluster, "before-resync-"), "the hold", 60)
    assert hold["held_indefinitely"]
    assert read_hold(cluster, hold, VOLUME, len(DATA)) == DATA


def test_lock_keeps_more_than_16_resync_holds(small_cluster):
    (volume,) = small_cluster.get_volumes()
    small_cluster.run_admin_command("group", "lock", "group0", "--for", "30d", yes=True)
    names = set()

    def list_names():
        return {entry["name"] for entry in list_holds(small_cluster, "before-resync-")}

    while len(names) < 19:
        write_export(volume["nbd_uri"], DATA)
        small_cluster.kill_nodes("host0")
        shutil.rmtree(small_cluster.directory / "run" / "host0")
        small_cluster.start_nodes("host0")
        names |= wait_until(lambda: list_names() - names, "a new hold", 30)
    assert list_names() == names
