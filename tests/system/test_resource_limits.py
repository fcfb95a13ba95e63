"""One client or test image that exhausts disk space, memory or descriptors stops nothing else."""

import os

import nbd
import pytest

from harness import connect_nbd, run_command, wait_until
from harness.processes import get_resident_bytes
from test_kept_points import list_kept_points, overwrite_volume, trim_past, wait_for_labels

MEBIBYTE = 1 << 20
SMALL_DISK_OPTIONS = dict(
    hosts=1, volumes_per_host=1, volume_size="256MiB", journal_size="2MiB", appliances=1, journal_copies=1
)


def count_descriptors(cluster, name):
    return len(os.listdir(f"/proc/{cluster.get_node(name)['pid']}/fd"))


def open_current_image(cluster):
    return cluster.run_admin_command("image", "open", "group0", at=cluster.create_bookmark()["point"])


def move_to_small_disk(cluster, mount_small_disk):
    cluster.stop_nodes("recovery0")
    saved_directory = cluster.save_data_directory("recovery0")
    data_directory = cluster.get_node("recovery0")["data_directory"]
    mount_small_disk(data_directory)
    run_command("cp", "-a", f"{saved_directory}/.", data_directory)
    cluster.start_nodes("recovery0")
    return data_directory


def test_writes_to_a_test_image_cost_no_kept_point(mount_small_disk, start_cluster):
    cluster = start_cluster(**SMALL_DISK_OPTIONS)
    data_directory = move_to_small_disk(cluster, mount_small_disk)
    for _ in range(4):
        overwrite_volume(cluster, 8 * MEBIBYTE)
        trim_past(cluster, wait_for_labels(cluster, 1)["point"])
    image = open_current_image(cluster)
    wait_for_labels(cluster, 2)
    kept_points = list_kept_points(cluster)
    assert len(kept_points) >= 4
    with connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
        offsets = iter(range(0, 256 * MEBIBYTE, MEBIBYTE))
        while os.statvfs(data_directory).f_bavail * 4096 > 24 * MEBIBYTE:
            handle.pwrite(os.urandom(MEBIBYTE), next(offsets))
    wait_for_labels(cluster, 3)
    cluster.run_admin_command("image", "close", image["image"])
    wait_for_labels(cluster, 2)
    assert cluster.get_group_status()["thinned_history"]["last_reduction_time"] is None
    assert list_kept_points(cluster)[: len(kept_points)] == kept_points


def test_image_that_fills_a_disk_with_a_large_index_is_revoked(mount_small_disk, start_cluster):
    cluster = start_cluster(**SMALL_DISK_OPTIONS)
    data_directory = move_to_small_disk(cluster, mount_small_disk)
    cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as production:
        for offset in range(0, 28 * MEBIBYTE, 512):
            production.pwrite(os.urandom(512), offset)
        image = open_current_image(cluster)
        with pytest.raises(nbd.Error), connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
            for offset in range(0, 256 * MEBIBYTE, MEBIBYTE // 4):
                handle.pwrite(os.urandom(MEBIBYTE // 4), offset)
                if os.statvfs(data_directory).f_bavail * 4096 < 24 * MEBIBYTE:
                    cluster.get_group_status()  # Lets the appliance measure its disk between the last writes.
        production.pwrite(os.urandom(4096), 0)
    cluster.create_bookmark(timeout="40s")
    wait_until(
        lambda: cluster.run_admin_command("image", "list", "group0")["images"][0]["revoked"], "the revocation", 40
    )


def test_written_images_share_the_limit_of_open_files(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=32, volume_size="1MiB")
    initial_count = count_descriptors(cluster, "recovery0")
    for _ in range(10):
        for volume in open_current_image(cluster)["volumes"]:
            with connect_nbd(volume["nbd_uri"]) as handle:
                handle.pwrite(b"1" * 4096, 0)
                handle.pwrite(b"2" * 4096, 0)
    assert count_descriptors(cluster, "recovery0") - initial_count < 512 + 64


def test_short_connections_stay_within_the_buffer_size(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    cluster.set_link(down=True)
    pid, nbd_uri = cluster.get_node("host0")["pid"], cluster.get_volumes()[0]["nbd_uri"]
    initial_bytes = get_resident_bytes(pid)
    for index in range(12000):
        with connect_nbd(nbd_uri) as handle:
            handle.pwrite(os.urandom(512), index * 512)
    if "address" in os.environ.get("TIDEMARK_SANITIZERS", ""):
        pytest.skip("resident memory includes the quarantine and the redzones of ASan")
    assert get_resident_bytes(pid) - initial_bytes < 32 * MEBIBYTE


def test_writes_that_wait_for_the_link_leave_memory_for_another_group(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=10, volume_size="1MiB", mode="sync")
    *synchronous_volumes, other_volume = cluster.get_volumes()
    cluster.run_admin_command("volume", "remove", "group0", other_volume["name"], yes=True)
    wait_until(
        lambda: cluster.run_admin_command("group", "create", "other", f"host0:{other_volume['name']}"), "a group"
    )
    cluster.wait_for_group_status("other", state="replicating")
    cluster.set_link(down=True)
    buffer = nbd.Buffer.from_bytearray(bytearray(b"1" * MEBIBYTE))
    handles = [nbd.NBD() for _ in range(10)]
    for handle, volume in zip(handles, [*synchronous_volumes, other_volume]):
        handle.connect_uri(volume["nbd_uri"])
    for handle in handles[:-1]:
        for _ in range(64):
            handle.aio_pwrite(buffer, 0)
        while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE and handle.poll(500):
            pass
    cookie = handles[-1].aio_pwrite(buffer, 0)
    wait_until(lambda: handles[-1].poll(100) and handles[-1].aio_command_completed(cookie), "the other write", 30, 0)
