"""Copies are placed only on recovery appliances whose disks can hold them."""

import glob
import os
import shutil
import time

import pytest

from harness import CommandError, connect_nbd, run_command, wait_until

MEBIBYTE = 1 << 20


def write_random_data(volume):
    with connect_nbd(volume["nbd_uri"]) as production:
        for offset in range(0, production.get_size(), MEBIBYTE):
            production.pwrite(os.urandom(MEBIBYTE), offset)


def restart_on_short_disk(cluster, mount_small_disk, name, available_bytes=16 * MEBIBYTE):
    """Leaves `available_bytes` on the appliance's disk, and returns the path of the file that takes the rest."""
    cluster.stop_nodes(name)
    saved_directory = cluster.save_data_directory(name)
    data_directory = cluster.get_node(name)["data_directory"]
    mount_small_disk(data_directory)
    run_command("cp", "-a", f"{saved_directory}/.", data_directory)
    filler_path = f"{data_directory}/filler"
    run_command("fallocate", "--length", shutil.disk_usage(data_directory).free - available_bytes, filler_path)
    cluster.start_nodes(name)
    wait_until(
        lambda: all(entry["alive"] for entry in cluster.run_admin_command("appliance", "list")["appliances"]),
        f"the return of {name}",
    )
    return filler_path


def list_copy_holders(cluster, group="group0"):
    return [copy["appliance"] for copy in cluster.get_group_status(group).get("copies", [])]


def test_new_stream_avoids_an_appliance_without_room(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, volume_size="48MiB", appliances=3, rtt="2ms")
    (volume,) = cluster.get_volumes(host="host1")
    cluster.run_admin_command("volume", "remove", "group0", volume["name"], yes=True)
    write_random_data(volume)
    restart_on_short_disk(cluster, mount_small_disk, "recovery2")
    wait_until(lambda: cluster.run_admin_command("group", "create", "other", f"host1:{volume['name']}"), "a group")
    holders = wait_until(lambda: list_copy_holders(cluster, "other"), "the copies of group=other")
    assert "recovery2" not in holders, "48 MiB were placed on a disk with 16 MiB available"


def test_replacement_waits_until_an_appliance_has_room(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="48MiB", appliances=3, rtt="2ms")
    write_random_data(cluster.get_volumes()[0])
    cluster.create_bookmark()
    filler_path = restart_on_short_disk(cluster, mount_small_disk, "recovery2")
    cluster.run_admin_command("appliance", "drain", "recovery1")
    wait_until(
        lambda: "does not fit on recovery appliance recovery2" in " ".join(cluster.get_group_status()["reasons"]),
        "the reason for the missing replacement",
    )
    assert list_copy_holders(cluster) == ["recovery0", "recovery1"]
    os.remove(filler_path)
    wait_until(lambda: list_copy_holders(cluster) == ["recovery0", "recovery2"], "the replacement", 60)
    cluster.wait_for_group_status(health="ok")


def test_new_stream_is_refused_without_a_fit_appliance(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, volume_size="1MiB", appliances=1, rtt="2ms")
    (volume,) = cluster.get_volumes(host="host1")
    cluster.run_admin_command("volume", "remove", "group0", volume["name"], yes=True)
    cluster.stop_nodes("recovery0")
    probe_path = f"{cluster.get_node('recovery0')['data_directory']}/copies/probe"
    os.remove(probe_path)
    os.mkdir(probe_path)
    cluster.start_nodes("recovery0")
    cluster.wait_for_group_status(degraded=True)
    wait_until(lambda: "completed no write" in " ".join(cluster.get_group_status()["reasons"]), "a failed disk")
    wait_until(
        lambda: "has 0 available" in str(cluster.run_admin_command("group", "update", "group0", journal_copies=2)),
        "an unfit appliance",
    )
    with pytest.raises(CommandError, match="unable to write to its data_directory"):
        cluster.run_admin_command("group", "create", "other", f"host1:{volume['name']}")
    os.rmdir(probe_path)
    wait_until(lambda: cluster.run_admin_command("group", "create", "other", f"host1:{volume['name']}"), "a group")
    cluster.wait_for_group_status("other", state="replicating")


def test_replacements_that_fit_only_one_by_one_do_not_fill_a_disk(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=3, volumes_per_host=1, volume_size="40MiB", appliances=3, rtt="2ms")
    cluster.run_admin_command("appliance", "drain", "recovery2")
    wait_until(lambda: "recovery2" not in list_copy_holders(cluster), "the drain of recovery2")
    wait_until(lambda: cluster.read_log("recovery2").count("copy_deleted") == 2, "the deletion of its copies")
    for volume in cluster.get_volumes():
        write_random_data(volume)
    cluster.create_bookmark()
    restart_on_short_disk(cluster, mount_small_disk, "recovery2", 100 * MEBIBYTE)
    cluster.run_admin_command("appliance", "drain", "recovery1")
    cluster.run_admin_command("appliance", "drain", "recovery2", undo=True)
    wait_until(lambda: "recovery2" in list_copy_holders(cluster), "a replacement")
    cluster.wait_for_group_status(degraded=False, timeout_seconds=60)
    time.sleep(3)  # The coordinator repairs the placement once a second.
    status = cluster.get_group_status()
    assert status["copies"][-1]["stream_count"] < 3
    assert "does not fit on recovery appliance recovery2" in " ".join(status["reasons"])


def test_replacement_of_a_stream_without_a_primary_does_not_fill_a_disk(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="48MiB", appliances=3, rtt="2ms")
    write_random_data(cluster.get_volumes()[0])
    cluster.create_bookmark()
    restart_on_short_disk(cluster, mount_small_disk, "recovery2")
    cluster.kill_nodes("recovery0", "recovery1")
    wait_until(lambda: "no primary copy" in " ".join(cluster.get_group_status()["reasons"]), "the loss of the primary")
    cluster.run_admin_command("appliance", "drain", "recovery1")
    time.sleep(5)  # The coordinator repairs the placement once a second.
    cluster.start_nodes("recovery0", "recovery1")
    cluster.create_bookmark()
    assert "recovery2" not in list_copy_holders(cluster), "48 MiB were placed on a disk with 16 MiB available"


def test_earlier_copy_counts_as_room_for_a_replacement(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="48MiB", appliances=3, rtt="2ms")
    write_random_data(cluster.get_volumes()[0])
    cluster.create_bookmark()
    restart_on_short_disk(cluster, mount_small_disk, "recovery1", 40 * MEBIBYTE)
    cluster.wait_for_group_status(degraded=False)
    cluster.run_admin_command("appliance", "drain", "recovery1")
    cluster.kill_nodes("recovery1")
    wait_until(lambda: list_copy_holders(cluster) == ["recovery0", "recovery2"], "the replacement")
    cluster.kill_nodes("recovery2")
    cluster.start_nodes("recovery1")
    cluster.run_admin_command("appliance", "drain", "recovery2")
    cluster.run_admin_command("appliance", "drain", "recovery1", undo=True)
    wait_until(lambda: list_copy_holders(cluster) == ["recovery0", "recovery1"], "the return of the copy", 60)
    cluster.wait_for_group_status(degraded=False)


def test_small_earlier_copy_does_not_count_as_room(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="48MiB", appliances=3, rtt="2ms")
    filler_path = restart_on_short_disk(cluster, mount_small_disk, "recovery1", 24 * MEBIBYTE)
    cluster.wait_for_group_status(degraded=False)
    cluster.kill_nodes("recovery1")
    cluster.run_admin_command("appliance", "drain", "recovery1")
    wait_until(lambda: list_copy_holders(cluster) == ["recovery0", "recovery2"], "the replacement")
    write_random_data(cluster.get_volumes()[0])
    cluster.create_bookmark()
    cluster.kill_nodes("recovery2")
    cluster.start_nodes("recovery1")
    cluster.run_admin_command("appliance", "drain", "recovery2")
    cluster.run_admin_command("appliance", "drain", "recovery1", undo=True)
    time.sleep(5)  # The coordinator repairs the placement once a second.
    wait_until(
        lambda: "does not fit on recovery appliance recovery1" in " ".join(cluster.get_group_status()["reasons"]),
        "the reason for the missing replacement",
    )
    assert glob.glob(f"{os.path.dirname(filler_path)}/copies/*/state"), "recovery1 has no earlier copy"
    # The status also lists a replaced appliance until its replacement is seen in sync, so it does not show this.
    assert shutil.disk_usage(filler_path).free > 22 * MEBIBYTE
    assert sum(cluster.read_log(f"recovery{index}").count(" placement_changed ") for index in range(3)) == 1
