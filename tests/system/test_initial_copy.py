"""Volumes that already hold data, added to a running splitter."""

import os
import signal

from harness import connect_nbd, hash_volumes, wait_until
from harness.archive import Archive
from test_archive import hash_export
from test_retention import wait_for_log_size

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


def test_initial_copy_beyond_journal_size_displaces_no_history(start_cluster, scratch_directory):
    journal_bytes = 16 * MEBIBYTE
    cluster = start_cluster(volumes_per_host=1, volume_size="1MiB", journal_size=journal_bytes, rtt="2ms")
    cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
    expected_hashes = dict(cluster.write_and_bookmark(20) for _ in range(3))
    oldest_point = cluster.get_group_status(site="recovery")["oldest_point"]
    path = scratch_directory / "extra"
    path.write_bytes(os.urandom(4 * journal_bytes))
    volume = add_volume_to_host(cluster, "host1", "extra", path)
    cluster.run_admin_command("volume", "add", "group0", "host1:extra")

    appliances = cluster.get_node_names(role="appliance", site="recovery")
    cluster.kill_nodes(*appliances)
    cluster.start_nodes(*appliances)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    assert hash_volume_in_new_image(cluster, "extra", "group0") == hash_volumes({"volumes": [volume]})["extra"]
    assert {point: cluster.hash_point(point) for point in expected_hashes} == expected_hashes
    status = cluster.get_group_status(site="recovery")
    assert (status["oldest_point"], status["retention_shortfall"]) == (oldest_point, False)
    wait_for_log_size(cluster, journal_bytes / 4)


def test_trimmed_initial_copy_leaves_no_gap_in_the_archive(start_cluster, scratch_directory):
    (scratch_directory / "archive").mkdir()
    url = f"file://{scratch_directory}/archive"
    cluster = start_cluster(volumes_per_host=1, volume_size="1MiB", journal_size="8MiB", rtt="2ms", archive=url)
    path = scratch_directory / "extra"
    path.write_bytes(os.urandom(24 * MEBIBYTE))
    add_volume_to_host(cluster, "host1", "extra", path)
    cluster.run_admin_command("volume", "add", "group0", "host1:extra")
    archive = Archive(cluster, url)
    point = cluster.create_bookmark()["point"]
    assert archive.wait_for_point(point)["gaps"] == []
    assert hash_export(archive, point) == cluster.hash_point(point)
