"""The waiting requests of one group do not stop those of another."""

import nbd

from harness import wait_until

MEBIBYTE = 1 << 20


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
    wait_until(lambda: other_handle.poll(100) and other_handle.aio_command_completed(cookie), "the other write", 60, 0)
