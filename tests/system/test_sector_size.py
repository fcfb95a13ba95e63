"""A volume's sector size is recorded once, and both sites report it. test_device_guards.py attaches such a volume."""

import nbd
import pytest

from harness import CommandError, connect_nbd
from harness.block_devices import find_missing_kernel_support
from harness.production_storage import Storage, get_config_path, get_volume_uri, protect_volume, wait_for_export

pytestmark = pytest.mark.skipif(bool(reason := find_missing_kernel_support()), reason=reason or "")


def read_description_fields(cluster, name):
    """Returns the fields after the restore generation in the NBD description that an attachment gets."""
    wait_for_export(get_volume_uri(cluster, name))
    handle = nbd.NBD()
    handle.set_full_info(True)
    handle.connect_uri(get_volume_uri(cluster, f"{name}@attachment=1@sequence=1"))
    fields = handle.get_export_description().split()[1:]
    handle.shutdown()
    return fields


def get_sector_sizes(result):
    return {volume["name"]: volume["sector_bytes"] for volume in result["volumes"]}


def replace_config_text(cluster, old_text, new_text):
    cluster.stop_nodes("host0")
    path = get_config_path(cluster)
    path.write_text(path.read_text().replace(old_text, new_text))
    cluster.start_nodes("host0")


def test_sector_size_outlasts_the_backing_device_and_changes_only_outside_a_group(scratch_directory, start_cluster):
    with Storage(scratch_directory) as storage:
        cluster = start_cluster(hosts=1, volumes_per_host=1)
        path = storage.create_file("disk")
        device = storage.attach_loop_device(path, "--sector-size=4096")
        protect_volume(cluster, "data", device)
        assert read_description_fields(cluster, "host0-vol0") == []
        assert read_description_fields(cluster, "data") == ["sector_size=4096"]
        first_point = cluster.create_bookmark()["point"]

        cluster.run_admin_command("volume", "remove", "group0", "data", "--yes")
        replace_config_text(cluster, device, storage.attach_loop_device(path))
        assert read_description_fields(cluster, "data") == ["sector_size=4096"]

        replace_config_text(cluster, 'name = "data"', 'name = "data"\nsector_size = 512')
        assert read_description_fields(cluster, "data") == []
        cluster.run_admin_command("volume", "add", "group0", "host0:data")
        replace_config_text(cluster, "sector_size = 512", "sector_size = 4096")
        assert read_description_fields(cluster, "data") == []

        with cluster.open_image(first_point) as image:
            assert get_sector_sizes(image) == {"host0-vol0": 512, "data": 4096}
        cluster.create_bookmark()
        failover = cluster.run_admin_command("failover", "group0", "--yes")
        assert get_sector_sizes(failover) == {"host0-vol0": 512, "data": 512}


def test_device_with_sectors_above_4096_bytes_is_zeroed_and_verified(scratch_directory, start_cluster):
    with Storage(scratch_directory) as storage:
        try:
            device = storage.attach_loop_device(storage.create_file("disk"), "--sector-size=16384")
        except CommandError:
            pytest.skip("such sectors need Linux 6.15")
        cluster = start_cluster(hosts=1, volumes_per_host=1)
        with connect_nbd(protect_volume(cluster, "data", device)) as handle:
            handle.set_strict_mode(0)
            handle.pwrite(b"x" * 65536, 0)
            handle.zero(40960, 4096)
            assert handle.pread(65536, 0) == b"x" * 4096 + bytes(40960) + b"x" * 20480
        assert cluster.run_admin_command("verify", "group0")["ok"]
