"""Open bugs in which one stalled, full or partitioned part affects healthy ones. See journal/bugs."""

import os
import shutil
import time

import nbd
import pytest

from harness import connect_nbd, run_command, wait_until
from harness.appliance_proxy import ApplianceProxies

MEBIBYTE = 1 << 20


def poll_until_complete(handle, cookie, timeout_seconds):
    """Returns whether the request completed within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if handle.aio_command_completed(cookie):
            return True
        handle.poll(100)
    return False


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="16 stalled exports exhaust both NBD memory budgets")
def test_maximum_size_writes_of_stalled_exports_leave_memory_for_another_group(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=17, volume_size="32MiB", mode="sync", appliances=1)
    *synchronous_volumes, other_volume = cluster.get_volumes()
    cluster.run_admin_command("volume", "remove", "group0", other_volume["name"], yes=True)
    wait_until(
        lambda: cluster.run_admin_command("group", "create", "other", f"host0:{other_volume['name']}"), "a group"
    )
    cluster.wait_for_group_status("other", state="replicating")
    cluster.set_link(down=True)
    *stalled_handles, other_handle = [nbd.NBD() for _ in range(33)]
    other_handle.connect_uri(other_volume["nbd_uri"])
    buffer = nbd.Buffer.from_bytearray(bytearray(b"1" * 32 * MEBIBYTE))
    for handle, volume in zip(stalled_handles, synchronous_volumes * 2):
        handle.connect_uri(volume["nbd_uri"])
        handle.aio_pwrite(buffer, 0)
        while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE and handle.poll(300):
            pass
    cookie = other_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"2" * MEBIBYTE)), 0)
    assert poll_until_complete(other_handle, cookie, 10), "the write to the asynchronous group got no reply"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="new streams are placed by count, not by free space")
def test_new_stream_avoids_an_appliance_without_room(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, volume_size="48MiB", appliances=3, rtt="2ms")
    (volume,) = cluster.get_volumes(host="host1")
    cluster.run_admin_command("volume", "remove", "group0", volume["name"], yes=True)
    with connect_nbd(volume["nbd_uri"]) as production:
        for offset in range(0, 48 * MEBIBYTE, MEBIBYTE):
            production.pwrite(os.urandom(MEBIBYTE), offset)
    cluster.stop_nodes("recovery2")
    saved_directory = cluster.save_data_directory("recovery2")
    data_directory = cluster.get_node("recovery2")["data_directory"]
    mount_small_disk(data_directory)
    run_command("cp", "-a", f"{saved_directory}/.", data_directory)
    filler_bytes = shutil.disk_usage(data_directory).free - 16 * MEBIBYTE
    run_command("fallocate", "--length", filler_bytes, f"{data_directory}/filler")
    cluster.start_nodes("recovery2")
    wait_until(
        lambda: all(entry["alive"] for entry in cluster.run_admin_command("appliance", "list")["appliances"]),
        "the return of recovery2",
    )
    wait_until(lambda: cluster.run_admin_command("group", "create", "other", f"host1:{volume['name']}"), "a group")
    copies = wait_until(lambda: cluster.get_group_status("other").get("copies"), "the copies of group=other")
    assert "recovery2" not in [copy["appliance"] for copy in copies], "48 MiB were placed on a disk with 16 MiB free"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the coordinator must reach every primary directly")
def test_points_continue_if_no_appliance_reaches_every_primary(start_cluster):
    cluster = start_cluster(hosts=4, volumes_per_host=1, volume_size="1MiB", appliances=4, rtt="2ms")
    with ApplianceProxies(cluster) as proxies:
        wait_until(
            lambda: [copy["primary_count"] for copy in cluster.get_group_status()["copies"]] == [1] * 4,
            "one primary on each appliance",
        )
        cluster.wait_for_group_status(health="ok")
        cluster.create_bookmark()
        # Each stream's copies are on consecutive appliances, so every primary still reaches its backup.
        proxies.cut_pair("recovery0", "recovery2")
        proxies.cut_pair("recovery1", "recovery3")
        cluster.run_load(count=100)
        try:
            wait_until(lambda: cluster.create_bookmark(timeout="5s"), "a new point", 15)
        except TimeoutError as error:
            raise AssertionError(f"no new point: reasons={cluster.get_group_status()['reasons']}") from error
