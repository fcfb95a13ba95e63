"""A volume is served and replicated only in a known state."""

import concurrent.futures
import contextlib
import os
import re
import resource
import shutil
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, parse_point, wait_until
from harness.production_storage import read_point
from test_holds import wait_until_history_is_trimmed

BLOCK_BYTES = 4096
MEBIBYTE = 1 << 20
STATE_SUFFIXES = ["", ".tidemark"]


def write_volume(volume, data, offset=0):
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(data, offset)
        handle.flush()


def read_volume(volume, length, offset=0):
    with connect_nbd(volume["nbd_uri"]) as handle:
        return handle.pread(length, offset)


def wait_for_reason(cluster, text):
    def find_reasons():
        return [reason for reason in cluster.get_group_status()["reasons"] if text in reason]

    return wait_until(find_reasons, f"a reason with text={text}")[0]


def check_not_served(volume):
    with pytest.raises(nbd.Error):
        read_volume(volume, BLOCK_BYTES)


def accept_volume(cluster, volume, keep):
    def try_accept():
        try:
            return cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep=keep, yes=True)
        except CommandError as error:
            assert "has not reached the recovery site" in str(error)
            return None

    return wait_until(try_accept, "the acceptance of the volume")


@contextlib.contextmanager
def interrupt_rollback(cluster, volume):
    """Kills the volume's host when a rollback has overwritten a part of the volume. Yields its previous content."""
    old_data, new_data = os.urandom(16 * MEBIBYTE), os.urandom(16 * MEBIBYTE)
    write_volume(volume, old_data)
    point = cluster.create_bookmark()["point"]
    write_volume(volume, new_data)
    cluster.create_bookmark()
    cluster.set_link(bandwidth="1MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_admin_command, "rollback", "group0", at=point, yes=True)
        wait_until(lambda: Path(volume["path"]).read_bytes() != new_data, "the first overwritten block")
        cluster.kill_nodes(volume["host"])
        assert Path(volume["path"]).read_bytes() != old_data
        cluster.set_link(bandwidth="1GB/s")
        yield new_data


def test_partly_rolled_back_volume_of_excluded_host_is_refused(start_cluster):
    cluster = start_cluster(volumes_per_host=1)
    (volume,) = cluster.get_volumes(host="host1")
    with interrupt_rollback(cluster, volume) as previous_data:
        cluster.fail_over(exclude_host="host1")
    cluster.start_nodes("host1")
    cluster.run_admin_command("failback", "group0", yes=True)

    assert "interrupted" in wait_for_reason(cluster, volume["name"])
    check_not_served(volume)
    accept_volume(cluster, volume, "recovery")
    assert read_volume(volume, len(previous_data)) == previous_data
    assert cluster.hash_new_point() == cluster.hash_production()


def test_abandoned_rollback_also_refuses_the_volume_that_it_had_finished(cluster):
    log, data = cluster.get_volumes(host="host1")
    write_volume(data, os.urandom(BLOCK_BYTES), 8 * MEBIBYTE)
    point = cluster.create_bookmark()["point"]
    write_volume(log, os.urandom(BLOCK_BYTES))
    write_volume(data, os.urandom(BLOCK_BYTES), 8 * MEBIBYTE)
    expected_hashes = cluster.hash_new_point()
    resource.prlimit(cluster.get_node("host1")["pid"], resource.RLIMIT_FSIZE, (4 * MEBIBYTE, 4 * MEBIBYTE))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_admin_command, "rollback", "group0", at=point, yes=True)
        wait_until(lambda: "restore_step_failed" in cluster.read_log("host1"), "the failure on the data volume")
        wait_until(lambda: not any(Path(log["path"]).read_bytes()[:BLOCK_BYTES]), "the rollback of the log volume")
        cluster.kill_nodes("host1")
        cluster.fail_over(exclude_host="host1")
    cluster.start_nodes("host1")
    cluster.run_admin_command("failback", "group0", yes=True)

    wait_for_reason(cluster, "interrupted")
    for volume in [data, log]:
        check_not_served(volume)
        accept_volume(cluster, volume, "recovery")
    assert cluster.hash_production() == expected_hashes


def test_partly_rolled_back_volume_of_deleted_group_is_refused_until_its_state_is_deleted(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    (volume,) = cluster.get_volumes()
    with interrupt_rollback(cluster, volume):
        cluster.run_admin_command("group", "delete", "group0", force=True, yes=True)
    cluster.start_nodes("host0")
    wait_until(lambda: "it has left its group" in cluster.read_log("host0"), "the release of the volume")
    check_not_served(volume)
    cluster.stop_nodes("host0")
    cluster.start_nodes("host0")
    check_not_served(volume)

    cluster.stop_nodes("host0")
    os.unlink(volume["path"] + ".tidemark")
    cluster.start_nodes("host0")
    assert read_volume(volume, MEBIBYTE) == Path(volume["path"]).read_bytes()[:MEBIBYTE]


@pytest.mark.parametrize("workflow", ["failback", "accept"])
def test_original_disk_is_refused_after_its_replacement_was_restored(start_cluster, scratch_directory, workflow):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    (volume,) = cluster.get_volumes()
    state_path = Path(volume["path"] + ".tidemark")
    cluster.create_bookmark()
    cluster.set_link(down=True)
    # Each checkpoint advances the state counter, beyond the one that the replacement will reach.
    for index in range(16):
        state = state_path.read_bytes()
        write_volume(volume, os.urandom(BLOCK_BYTES), index * BLOCK_BYTES)
        wait_until(lambda state=state: state_path.read_bytes() != state, "a checkpoint")
    cluster.kill_nodes("host0")
    for suffix in STATE_SUFFIXES:
        shutil.copy2(volume["path"] + suffix, scratch_directory / f"original{suffix}")
    os.unlink(volume["path"])
    if workflow == "failback":
        cluster.fail_over()
    cluster.set_link(up=True)
    cluster.start_nodes("host0")
    if workflow == "failback":
        cluster.run_admin_command("failback", "group0", yes=True)
    else:
        wait_for_reason(cluster, "is refused")
        accept_volume(cluster, volume, "recovery")
    write_volume(volume, os.urandom(MEBIBYTE))
    expected_hashes = cluster.hash_new_point()

    cluster.stop_nodes("host0")
    for suffix in STATE_SUFFIXES:
        shutil.copy2(scratch_directory / f"original{suffix}", volume["path"] + suffix)
    cluster.start_nodes("host0")
    assert "older than the recovery copy" in wait_for_reason(cluster, "is refused")
    check_not_served(volume)
    assert cluster.hash_point("latest") == expected_hashes


def test_accept_after_partial_resync_restores_last_consistent_image(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, splitter_buffer="4MiB")
    (volume,) = cluster.get_volumes()
    consistent_data = os.urandom(16 * MEBIBYTE)
    write_volume(volume, consistent_data)
    point = cluster.create_bookmark()["point"]
    cluster.run_admin_command("group", "pause", "group0")
    write_volume(volume, os.urandom(16 * MEBIBYTE))
    cluster.set_link(bandwidth="1MB/s")
    initial_resync_bytes = cluster.get_group_status()["resync_bytes_total"]
    cluster.run_admin_command("group", "resume", "group0")
    wait_until(lambda: cluster.get_group_status()["resync_bytes_total"] > initial_resync_bytes, "a resync record")
    relays = cluster.get_node_names(role="appliance", site="source")
    cluster.kill_nodes("host0", *relays)
    os.unlink(volume["path"])
    cluster.set_link(bandwidth="1GB/s")
    cluster.start_nodes(*relays, "host0")

    wait_for_reason(cluster, "is refused")
    result = accept_volume(cluster, volume, "recovery")
    assert read_volume(volume, len(consistent_data)) == consistent_data
    assert parse_point(result["point"]) >= parse_point(point) and result["point"] in result["warnings"][0]
    assert cluster.hash_new_point() == cluster.hash_production()


def test_changed_modification_time_causes_comparison_not_refusal(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    (volume,) = cluster.get_volumes()
    write_volume(volume, os.urandom(MEBIBYTE))
    cluster.stop_nodes("host0")
    os.utime(volume["path"], (1, 1))
    cluster.start_nodes("host0")
    write_volume(volume, os.urandom(BLOCK_BYTES))
    assert cluster.hash_new_point() == cluster.hash_production()

    cluster.stop_nodes("host0")
    with open(volume["path"], "r+b") as file:
        file.seek(2 * MEBIBYTE)
        file.write(b"changed")
    cluster.start_nodes("host0")
    assert f"offset={2 * MEBIBYTE}" in wait_for_reason(cluster, "is refused")


def capture_old_content(cluster, volume):
    """Returns an outdated content of the 64 MiB `volume` that only a full comparison detects."""
    cluster.run_load(fill=True)
    unchanged_block = os.urandom(BLOCK_BYTES)
    write_volume(volume, unchanged_block)
    old_content = Path(volume["path"]).read_bytes()
    write_volume(volume, os.urandom(BLOCK_BYTES), 63 * MEBIBYTE)
    # Afterwards, no region is marked, and the only fingerprint matches old_content.
    for _ in range(2):
        cluster.create_bookmark()
        write_volume(volume, unchanged_block)
        cluster.stop_nodes("host0")
        cluster.start_nodes("host0")
    return old_content


def test_points_from_old_disk_are_withdrawn_before_failover(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="64MiB")
    (volume,) = cluster.get_volumes()
    old_content = capture_old_content(cluster, volume)
    expected_hashes = cluster.hash_new_point()
    cluster.kill_nodes("host0")
    Path(volume["path"]).write_bytes(old_content)
    cluster.set_link(rtt="800ms")
    cluster.start_nodes("host0")
    write_volume(volume, os.urandom(BLOCK_BYTES), MEBIBYTE)
    provisional_point = cluster.create_bookmark(hold="1h")["point"]

    assert "later ones are withdrawn" in wait_for_reason(cluster, "is refused")
    cluster.set_link(rtt="40ms")

    def is_withdrawn():
        return parse_point(cluster.list_points()["ranges"][-1]["last"]) < parse_point(provisional_point)

    wait_until(is_withdrawn, "the withdrawal")
    assert cluster.hash_point(cluster.fail_over()["point"]) == expected_hashes


def start_comparison_after_power_loss(start_cluster):
    """Returns a cluster, its provisional volume, and an earlier content that passes the checks of a start."""
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="64MiB", rtt="2ms")
    (volume,) = cluster.get_volumes()
    old_content = capture_old_content(cluster, volume)
    cluster.create_bookmark()
    cluster.kill_nodes("host0")
    shutil.rmtree(cluster.directory / "run" / "host0")
    cluster.set_link(bandwidth="10kB/s")  # The comparison's hashes take about 25 s.
    cluster.start_nodes("host0")
    return cluster, volume, old_content


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no finished comparison has confirmed the point")
def test_old_disk_keeps_the_points_since_an_earlier_power_loss(start_cluster):
    cluster, volume, old_content = start_comparison_after_power_loss(start_cluster)
    bookmark = cluster.create_bookmark()
    assert bookmark["provisional"]
    cluster.kill_nodes("host0")
    Path(volume["path"]).write_bytes(old_content)
    cluster.start_nodes("host0")
    cluster.create_bookmark()
    cluster.set_link(bandwidth="2GB/s")
    last_kept_point = re.findall(r"up to point=(\S+) are untouched", wait_for_reason(cluster, "is refused"))[0]
    if parse_point(last_kept_point) < parse_point(bookmark["point"]):
        pytest.fail(f"point={bookmark['point']} precedes the old disk, but last_kept_point={last_kept_point}")


def test_old_disk_that_lacks_a_write_since_an_earlier_power_loss_withdraws_no_point(start_cluster):
    cluster, volume, old_content = start_comparison_after_power_loss(start_cluster)
    data = b"w" * BLOCK_BYTES
    write_volume(volume, data, 32 * MEBIBYTE)
    bookmark = cluster.create_bookmark()
    cluster.kill_nodes("host0")
    Path(volume["path"]).write_bytes(old_content)
    cluster.set_link(bandwidth="2GB/s")
    cluster.start_nodes("host0")
    wait_for_reason(cluster, "is refused")
    assert read_point(cluster, volume["name"], BLOCK_BYTES, 32 * MEBIBYTE, at=bookmark["point"]) == data


def start_with_changed_block(cluster, volume, offset=0):
    """Changes one block of a stopped host's volume, and starts that host."""
    with open(volume["path"], "r+b") as file:
        file.seek(offset)
        file.write(os.urandom(BLOCK_BYTES))
    cluster.start_nodes(volume["host"])


def test_refusal_outlasts_removal_until_the_volume_is_added_again(cluster):
    volume = cluster.get_volumes(host="host0")[0]
    cluster.stop_nodes("host0")
    start_with_changed_block(cluster, volume)
    wait_for_reason(cluster, "is refused")
    cluster.run_admin_command("volume", "remove", "group0", volume["name"], yes=True)
    wait_until(lambda: "it has left its group" in cluster.read_log("host0"), "the release of the volume")
    check_not_served(volume)
    cluster.stop_nodes("host0")
    cluster.start_nodes("host0")
    check_not_served(volume)

    cluster.run_admin_command("volume", "add", "group0", f"host0:{volume['name']}")
    assert cluster.hash_new_point() == cluster.hash_production()


def test_gap_after_clean_stops_and_accept_is_no_crash(cluster):
    volume = cluster.get_volumes(host="host0")[0]
    cluster.stop_nodes("host0")
    start_with_changed_block(cluster, volume)
    wait_for_reason(cluster, "is refused")
    cluster.stop_nodes("host0")
    cluster.start_nodes("host0")
    accept_volume(cluster, volume, "recovery")
    cluster.create_bookmark()
    reasons = str([gap["reason"] for gap in cluster.list_points()["gaps"]])
    assert "splitter restart on host0" in reasons and "crash" not in reasons


@pytest.mark.parametrize("is_changed", [False, True])
def test_host_that_is_included_and_then_excluded_is_compared_after_trimming(cluster, is_changed):
    volume = cluster.get_volumes(host="host1")[0]
    cluster.stop_nodes("host1")
    served = {entry["name"]: entry for entry in cluster.fail_over()["volumes"]}
    write_volume(served[volume["name"]], os.urandom(BLOCK_BYTES))
    wait_until_history_is_trimmed(cluster)
    cluster.fail_over(at=cluster.create_bookmark(hold="1h")["point"], exclude_host="host1")
    cluster.run_admin_command("failback", "group0", yes=True)
    if is_changed:
        start_with_changed_block(cluster, volume, MEBIBYTE)
        assert f"offset={MEBIBYTE}" in wait_for_reason(cluster, "is refused")
    else:
        os.utime(volume["path"], (1, 1))
        cluster.start_nodes("host1")
        cluster.run_admin_command("group", "update", "group0", retention="1h")
        assert cluster.hash_new_point() == cluster.hash_production()


@pytest.mark.parametrize("suffix", STATE_SUFFIXES)
def test_file_that_cannot_be_opened_affects_only_its_volume(cluster, scratch_directory, suffix):
    volume, other_volume = cluster.get_volumes(host="host0")
    path = Path(volume["path"] + suffix)
    cluster.stop_nodes("host0")
    shutil.move(path, scratch_directory / "original")
    path.symlink_to(path)  # Unlike EACCES, ELOOP also applies to root.
    cluster.start_nodes("host0")
    assert str(path) in wait_for_reason(cluster, "cannot be opened")
    check_not_served(volume)
    write_volume(other_volume, os.urandom(BLOCK_BYTES))

    shutil.move(scratch_directory / "original", path.with_name("original"))
    path.with_name("original").replace(path)
    assert cluster.hash_new_point() == cluster.hash_production()


def test_volume_without_state_file_waits_until_an_empty_source_etcd_has_the_groups(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, mode="sync")
    (volume,) = cluster.get_volumes()
    cluster.set_link(down=True)
    cluster.kill_site("source")
    os.unlink(volume["path"] + ".tidemark")
    members = cluster.get_node_names(role="etcd", site="source")
    for member in members:
        cluster.replace_data_directory(member)
    cluster.start_nodes(*members, *cluster.get_node_names(role="appliance", site="source"), "host0")
    wait_until(lambda: cluster.run_admin_command("host", "list")["hosts"], "the registration of the host")
    check_not_served(volume)
    cluster.set_link(up=True)
    assert cluster.hash_new_point() == cluster.hash_production()
