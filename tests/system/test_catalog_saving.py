"""Appliances that cannot save one group's catalog."""

import os
from pathlib import Path

import nbd

from harness import connect_nbd, wait_until


def test_unwritable_catalog_blocks_no_image_of_another_group(start_cluster):
    cluster = start_cluster(groups=2, hosts=2, volumes_per_host=1, appliances=1, volume_size="1MiB", rtt="2ms")
    cluster.create_bookmark(group="group1")
    directory = Path(cluster.get_node("recovery0")["data_directory"]) / "catalogs"
    (path,) = [path for path in directory.glob("?" * 16) if b"group0" in path.read_bytes()]

    def replace_with_directory():
        path.unlink()
        try:
            path.mkdir()
        except FileExistsError:
            return False
        return True

    wait_until(replace_with_directory, "the directory at the catalog's path")
    cluster.create_bookmark(group="group0")
    wait_until(lambda: "catalog_save_failed" in cluster.read_log("recovery0"), "the failed save")
    with cluster.open_image(group="group1") as image, connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
        data = os.urandom(4096)
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), 0)

        def is_acknowledged():
            handle.poll(100)
            return handle.aio_command_completed(cookie)

        wait_until(is_acknowledged, "the image's first write", 30)
        assert handle.pread(4096, 0) == data
