"""Volumes that already hold data, added to a running splitter."""

import os
import signal

from harness import connect_nbd, hash_volumes, wait_until

MEBIBYTE = 1 << 20
VOLUME_BYTES = 64 * MEBIBYTE


def add_volume_to_host(cluster, host, name, path):
    """Appends the volume to the host's configuration and reloads it. Returns the volume with its `nbd_uri`."""
    with open(cluster.get_node(host)["config"], "a") as file:
        file.write(f'\n[[volume]]\nname = "{name}"\npath = "{path}"\n')
    cluster.signal_nodes(signal.SIGHUP, host)
    wait_until(lambda: name in str(cluster.run_admin_command("host", "list")), f"volume={name} in the inventory")
    neighbour = cluster.get_volumes(host=host)[0]
    return {"name": name, "nbd_uri": neighbour["nbd_uri"].replace(neighbour["name"], name)}


def create_volume_file(path):
    """Writes 4 MiB of data and 4 MiB of zeros; the rest is a hole."""
    with open(path, "wb") as file:
        file.truncate(VOLUME_BYTES)
        file.seek(8 * MEBIBYTE)
        file.write(os.urandom(4 * MEBIBYTE) + bytes(4 * MEBIBYTE))
    return path


def hash_volume_in_new_image(cluster, name, group):
    with cluster.open_image(cluster.create_bookmark(group=group)["point"], group) as image:
        return hash_volumes(image)[name]


def test_second_group_on_host_copies_neither_holes_nor_zeros(cluster, scratch_directory):
    load = cluster.start_load(rate=500)
    volume = add_volume_to_host(cluster, "host0", "extra", create_volume_file(scratch_directory / "extra"))
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), 0)
    cluster.run_admin_command("group", "create", "second", "host0:extra")

    assert hash_volume_in_new_image(cluster, "extra", "second") == hash_volumes({"volumes": [volume]})["extra"]
    assert cluster.get_group_status("second")["resync_bytes_total"] == 4 * MEBIBYTE + 4096
    cluster.check_replication()
    assert load.stop_load()["disconnections"] == 0


def test_initial_copy_converges_while_client_writes(cluster, scratch_directory):
    volume = add_volume_to_host(cluster, "host1", "extra", create_volume_file(scratch_directory / "extra"))
    load = cluster.start_load([volume], rate=2000, write_size=["512:1", "8KiB:1"], block_skew=0)
    load.wait_for_writes(500)
    cluster.run_admin_command("volume", "add", "group0", "host1:extra")
    load.wait_for_writes(500)
    summary = load.stop_load()

    assert summary["error_replies"] == summary["disconnections"] == 0
    assert hash_volume_in_new_image(cluster, "extra", "group0") == hash_volumes({"volumes": [volume]})["extra"]
