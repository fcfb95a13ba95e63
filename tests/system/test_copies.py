"""Recovery appliances that are killed, suspended, or restarted with old, empty, full or corrupt disks."""

import contextlib
import os
import random
import re
import subprocess
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until

APPLIANCES = ["recovery0", "recovery1"]
PARENT_COPY_PATTERN = "?" * 16 + "-" + "?" * 16
WRITES_PER_SECOND = 1000
# Incompressible, so that the journal grows by what is written.
BULK_WRITES = {"write_size": "64KiB", "compressible_percent": 0, "log_fraction": 0}


def wait_for_degraded(cluster, is_degraded):
    return cluster.wait_for_group_status(site="recovery", degraded=is_degraded)


def wait_for_reason(cluster, text):
    def has_reason():
        return any(text in reason for reason in cluster.get_group_status(site="recovery")["reasons"])

    wait_until(has_reason, f"a reason with text={text}")


def list_event_kinds(cluster):
    return [event["kind"] for event in cluster.run_admin_command("event", "list", site="recovery")["events"]]


def open_written_image(cluster):
    """Opens a test image, writes to it, and returns the hashes of its volumes."""
    cluster.create_bookmark()  # Trimming may pass this point before the next command, but never the latest one.
    image = cluster.run_admin_command("image", "open", "group0", at="latest")
    for volume in image["volumes"]:
        with connect_nbd(volume["nbd_uri"]) as handle:
            for offset in random.sample(range(1000, handle.get_size() - 100_000, 100_000), 20):
                handle.pwrite(random.randbytes(20_000), offset)
    return hash_volumes(image)


def hash_open_image(cluster):
    """Hashes the only open image, through the URIs of a running appliance."""
    stopped_names = cluster.get_node_names(site="recovery", role="appliance", running=False)

    def find_served_image():
        (image,) = cluster.run_admin_command("image", "list", "group0")["images"]
        is_served = not any(name in volume["nbd_uri"] for name in stopped_names for volume in image["volumes"])
        return image if is_served else None

    return hash_volumes(wait_until(find_served_image, "URIs of a running appliance"))


def check_alone(cluster, name, points, image_hashes):
    """Kills the other appliance, and checks the history, the open image and new writes on `name` alone."""
    wait_for_degraded(cluster, False)
    cluster.kill_nodes(*(set(APPLIANCES) - {name}))
    wait_for_degraded(cluster, True)
    cluster.check_replication(hold="1h")
    for point in points:
        cluster.check_point(point, time_tolerance=5)
    assert hash_open_image(cluster) == image_hashes


@pytest.mark.parametrize("mode", ["async", "sync"])
@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_killed_appliance_returns_with_all_history(start_cluster, mode, disk):
    cluster = start_cluster(mode=mode, splitter_buffer="256MiB")
    load = cluster.start_load(rate=WRITES_PER_SECOND)
    load.wait_for_writes(500)
    points = [cluster.create_bookmark()["point"]]
    cluster.suspend_nodes("recovery0")
    old_directory = cluster.save_data_directory("recovery0")
    cluster.resume_nodes("recovery0")
    image_hashes = open_written_image(cluster)
    resync_bytes = wait_for_degraded(cluster, False)["resync_bytes_total"]

    cluster.kill_nodes("recovery0")
    wait_for_degraded(cluster, True)
    load.wait_for_writes(1000)
    points.append(cluster.create_bookmark()["point"])
    assert hash_open_image(cluster) == image_hashes
    if disk != "intact":
        cluster.replace_data_directory("recovery0", old_directory if disk == "old" else None)
    cluster.start_nodes("recovery0")
    check_alone(cluster, "recovery0", points, image_hashes)
    assert cluster.get_group_status()["resync_bytes_total"] == resync_bytes
    assert load.stop_load()["error_replies"] == 0


def test_suspended_appliance_is_removed_and_catches_up(cluster):
    load = cluster.start_load(rate=WRITES_PER_SECOND // 2)
    image_hashes = open_written_image(cluster)
    cluster.suspend_nodes("recovery1")
    wait_for_degraded(cluster, True)
    load.wait_for_writes(500)
    point = cluster.create_bookmark()["point"]
    cluster.resume_nodes("recovery1")
    check_alone(cluster, "recovery1", [point], image_hashes)


def test_rebuild_under_load_includes_pins_that_trimming_has_passed(start_cluster):
    cluster = start_cluster(journal_size="32MiB", splitter_buffer="256MiB")
    load = cluster.start_load(rate=300, **BULK_WRITES)
    load.wait_for_writes(200)
    image_hashes = open_written_image(cluster)
    held_point = cluster.create_bookmark(hold="1h")["point"]
    cluster.kill_nodes("recovery1")
    cluster.replace_data_directory("recovery1")
    load.wait_for_writes(1500)
    cluster.start_nodes("recovery1")
    check_alone(cluster, "recovery1", [held_point], image_hashes)


def test_standby_and_returning_copy_replace_the_last_complete_copy(start_cluster):
    cluster = start_cluster(appliances=3, mode="sync")
    cluster.run_load(count=300)
    image_hashes = open_written_image(cluster)
    wait_for_degraded(cluster, False)
    cluster.kill_nodes("recovery0")
    cluster.wait_for_group_status(site="recovery", write_copy_count=2, complete_copy_count=1)
    cluster.run_load(count=300)
    point = cluster.create_bookmark()["point"]

    cluster.kill_nodes("recovery1")
    cluster.start_nodes("recovery0")
    cluster.check_replication()
    cluster.check_point(point, time_tolerance=5)
    assert hash_open_image(cluster) == image_hashes
    assert "history_truncated" not in list_event_kinds(cluster)


def test_restarted_copy_with_an_old_disk_waits_for_the_other(cluster):
    cluster.run_load(count=500)
    cluster.suspend_nodes("recovery0")
    old_directory = cluster.save_data_directory("recovery0")
    cluster.resume_nodes("recovery0")
    cluster.run_load(count=500)
    image_hashes = open_written_image(cluster)
    point = cluster.create_bookmark()["point"]
    wait_for_degraded(cluster, False)
    cluster.kill_nodes(*APPLIANCES)
    cluster.replace_data_directory("recovery0", old_directory)
    cluster.start_nodes("recovery0")
    wait_for_reason(cluster, "recovery1")
    with pytest.raises(CommandError):
        cluster.check_point(point)
    cluster.start_nodes("recovery1")
    check_alone(cluster, "recovery0", [point], image_hashes)


def test_copy_continues_alone_once_the_other_is_declared_lost(cluster):
    cluster.run_load(count=500)
    point = cluster.create_bookmark()["point"]
    cluster.kill_nodes(*APPLIANCES)
    cluster.start_nodes("recovery0")
    wait_for_reason(cluster, "declare-lost")
    cluster.run_admin_command("copy", "declare-lost", "group0", "recovery1", yes=True)
    cluster.check_replication()
    cluster.check_point(point, all_acknowledged=True)


def test_copy_that_is_lost_for_good_is_rebuilt_elsewhere(start_cluster):
    cluster = start_cluster(appliances=3)
    cluster.start_load(rate=WRITES_PER_SECOND // 4).wait_for_writes(200)
    point = cluster.create_bookmark()["point"]
    cluster.kill_nodes("recovery0")
    wait_for_degraded(cluster, True)
    wait_for_degraded(cluster, False)
    cluster.kill_nodes("recovery1")
    cluster.check_replication()
    cluster.check_point(point, time_tolerance=5)


def test_loss_of_every_disk_withdraws_the_history_and_copies_again(cluster):
    cluster.run_load(count=500)
    old_point = cluster.create_bookmark()["point"]
    cluster.kill_nodes(*APPLIANCES)
    for name in APPLIANCES:
        cluster.replace_data_directory(name)
    cluster.start_nodes(*APPLIANCES)
    wait_for_reason(cluster, "are empty")
    for name in APPLIANCES:
        cluster.run_admin_command("copy", "declare-lost", "group0", name, yes=True)
    wait_until(lambda: "history_lost" in list_event_kinds(cluster), "the history_lost event")
    cluster.check_replication()
    assert old_point not in [entry["last"] for entry in cluster.list_points()["ranges"]]
    assert cluster.get_group_status()["resync_bytes_total"] > 0


def test_copy_outside_the_set_is_salvaged_when_the_only_member_is_lost(cluster):
    old_point, old_hashes = cluster.write_and_bookmark()
    cluster.kill_nodes("recovery1")
    lost_point, _ = cluster.write_and_bookmark()
    cluster.kill_nodes("recovery0")
    cluster.replace_data_directory("recovery0")
    cluster.start_nodes("recovery0")
    wait_for_reason(cluster, "declare-lost group0 recovery1")
    cluster.start_nodes("recovery1")
    wait_for_reason(cluster, "appliances=recovery0 are empty")
    cluster.run_admin_command("copy", "declare-lost", "group0", "recovery0", yes=True)
    cluster.check_replication()
    assert cluster.hash_point(old_point) == old_hashes
    with pytest.raises(CommandError, match="not offered"):
        cluster.hash_point(lost_point)
    assert "copy_salvaged" in list_event_kinds(cluster)


def flip_bits(cluster, name, pattern):
    """Flips one bit in the middle of the data of each large file of a copy that matches `pattern`.

    Returns the path, the offset and the new byte of each.
    """
    flips = []
    for path in sorted(Path(cluster.get_node(name)["data_directory"]).glob(f"copies/{pattern}")):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "r+b") as file:
            content = file.read()
            data_offsets = [offset for offset in range(0, len(content), 512) if any(content[offset : offset + 16])]
            if len(data_offsets) > 64:
                offset = data_offsets[len(data_offsets) // 2]
                flips.append((path, offset, bytes([content[offset] ^ 1])))
                os.pwrite(file.fileno(), flips[-1][2], offset)
    assert flips
    return flips


def is_flip_present(path, offset, flipped_byte):
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
        return os.pread(file.fileno(), 1, offset) == flipped_byte
    return False


@pytest.mark.parametrize("is_running", [True, False])
def test_flipped_bits_in_any_file_are_never_returned(start_cluster, is_running):
    cluster = start_cluster(journal_size="16MiB", volume_size="4MiB")
    cluster.run_load(count=500)
    image_hashes = open_written_image(cluster)
    cluster.run_load(count=600, **BULK_WRITES)
    point = cluster.create_bookmark(hold="1h")["point"]
    wait_for_degraded(cluster, False)
    if not is_running:
        cluster.stop_nodes("recovery0")
    flip_bits(cluster, "recovery0", "*/**/*")
    if not is_running:
        cluster.start_nodes("recovery0")
    cluster.check_point(point, all_acknowledged=True)
    assert hash_open_image(cluster) == image_hashes
    assert cluster.run_admin_command("verify", "group0")["ok"]
    wait_until(lambda: {"copy_repaired", "copy_damaged"} & set(list_event_kinds(cluster)), "an event about the damage")


@pytest.mark.parametrize("pattern", [f"{PARENT_COPY_PATTERN}/journal/segment-*", "*-image-*/journal/segment-*"])
def test_scrub_repairs_damage_that_no_client_reads(start_cluster, pattern):
    cluster = start_cluster(volume_size="4MiB")
    cluster.run_load(count=200, **BULK_WRITES)
    point = cluster.create_bookmark()["point"]
    image_hashes = open_written_image(cluster)
    flips = flip_bits(cluster, "recovery0", pattern)

    def is_repaired(path, offset, flipped_byte):
        # An image trims its own log. The repair of a trimmed record is stored in the manifest, not in the segment.
        image_ids = re.search(r"-(\w+)-image-(\w+)$", path.parents[1].name)
        if image_ids:
            message = f"stream={image_ids[1]} image={image_ids[2]}: corrupt data was repaired"
            flip_count = sum(flip_path.parent == path.parent for flip_path, _, _ in flips)
            if cluster.read_log("recovery0").count(message) >= flip_count:
                return True
        return not is_flip_present(path, offset, flipped_byte)

    wait_until(lambda: all(is_repaired(*flip) for flip in flips), "the repair of every flipped bit")
    wait_until(lambda: "copy_repaired" in list_event_kinds(cluster), "the copy_repaired event")
    check_alone(cluster, "recovery0", [point], image_hashes)


@pytest.mark.parametrize("full_names", [APPLIANCES[:1], APPLIANCES])
def test_full_disk_is_reported_and_recovers_when_space_is_freed(mount_small_disk, cluster, full_names):
    filler_paths = []
    for name in full_names:
        cluster.stop_nodes(name)
        wait_for_degraded(cluster, True)
        cluster.create_bookmark()
        directory = cluster.get_node(name)["data_directory"]
        mount_small_disk(directory)
        filler_paths.append(Path(directory) / "filler")
        cluster.start_nodes(name)
        wait_for_degraded(cluster, False)
    start_point = cluster.create_bookmark()["point"]
    load = cluster.start_load(rate=100)
    load.wait_for_writes(100)
    point = cluster.create_bookmark()["point"]

    for path in filler_paths:
        assert subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=1M"], capture_output=True).returncode != 0
    wait_for_reason(cluster, "full")
    load.wait_for_writes(200)
    if full_names != APPLIANCES:
        point = cluster.create_bookmark()["point"]
    assert cluster.list_writes(after=start_point, limit=1)["writes"]

    for path in filler_paths:
        path.unlink()
    wait_for_degraded(cluster, False)
    cluster.check_replication()
    cluster.check_point(point, time_tolerance=5)
    assert cluster.run_admin_command("verify", "group0")["ok"]
    assert load.stop_load()["error_replies"] == 0
