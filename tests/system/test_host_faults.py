"""Splitters that are killed, stopped or silent, and volumes that come back old or empty."""

import os
import shutil
from pathlib import Path

import nbd
import pytest

from harness import CommandError, check_image, connect_nbd, hash_volumes, parse_point, wait_until

MEBIBYTE = 1 << 20


def get_state_path(volume):
    return Path(volume["path"] + ".tidemark")


def wait_for_reason(cluster, text, site=None):
    def find_reasons():
        return [reason for reason in cluster.get_group_status(site=site)["reasons"] if text in reason]

    return wait_until(find_reasons, f"a reason with text={text}")[0]


def hash_new_image(cluster):
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        return hash_volumes(image)


def check_refusal(cluster, volume, good_hashes):
    reason = wait_for_reason(cluster, volume["name"])
    assert "--keep recovery" in reason and "--keep production" in reason
    with pytest.raises(nbd.Error), connect_nbd(volume["nbd_uri"]):
        pass
    with cluster.open_image() as image:
        assert hash_volumes(image) == good_hashes


def test_killed_splitter_resyncs_only_differences(start_cluster):
    cluster = start_cluster(volume_size="64MiB")
    cluster.run_load(fill=True)
    cluster.check_replication()
    resync_bytes_before = cluster.get_group_status()["resync_bytes_total"]
    load = cluster.start_load(rate=500)
    load.wait_for_writes(500)
    cluster.set_link(down=True)
    load.wait_for_writes(200)
    # The link still delivers what the relays have sent, so only writes after their end are certain to need a resync.
    relays = cluster.get_node_names(role="appliance", site="source")
    cluster.kill_nodes(*relays)
    load.wait_for_writes(200)
    cluster.kill_nodes("host0")
    load.stop_load()
    cluster.set_link(up=True)
    cluster.start_nodes(*relays, "host0")

    assert hash_new_image(cluster) == hash_volumes(cluster.get_status())
    cluster.check_replication()
    resync_bytes = cluster.get_group_status()["resync_bytes_total"] - resync_bytes_before
    assert 0 < resync_bytes <= (load.get_acknowledged_count() + 1000) * 8192
    assert "crash" in cluster.list_points()["gaps"][-1]["reason"]


def test_repeated_kills_under_load_offer_only_exact_points(cluster):
    load = cluster.start_load(rate=1000, write_size=["512:1", "8KiB:4", "128KiB:1"])
    for host in ["host0", "host1", "host0"]:
        load.wait_for_writes(500)
        cluster.kill_nodes(host)
        cluster.start_nodes(host)
    load.wait_for_writes(500)
    cluster.check_replication()
    for entry in cluster.list_points()["ranges"]:
        cluster.check_point(entry["first"])
        cluster.check_point(entry["last"])


def test_silent_host_is_named_and_can_be_excluded(start_cluster):
    cluster = start_cluster(lag_limit="5s")
    load = cluster.start_load(cluster.get_volumes(host="host0"), rate=500)
    load.wait_for_writes(200)
    cluster.suspend_nodes("host1")
    for site in ["source", "recovery"]:
        cluster.wait_for_group_status(site=site, lagging=True)
        wait_for_reason(cluster, "host1", site)
    load.stop_load()

    def check_remaining_volumes():
        with cluster.open_image(exclude_host="host1") as image:
            assert {volume["name"] for volume in image["volumes"]} == {"host0-vol0", "host0-vol1"}
            check_image(image, cluster.loads)
            return hash_volumes(image) == hash_volumes({"volumes": cluster.get_volumes(host="host0")})

    wait_until(check_remaining_volumes, "an image with every write of host0")
    cluster.resume_nodes("host1")
    cluster.wait_for_group_status(lagging=False)
    cluster.check_replication()


@pytest.mark.parametrize("host_count", [1, 2])
def test_cleanly_stopped_host_does_not_hold_back_its_group(start_cluster, host_count):
    cluster = start_cluster(hosts=host_count)
    load = cluster.start_load(rate=1000)
    load.wait_for_writes(500)
    resync_bytes_before = cluster.get_group_status()["resync_bytes_total"]
    cluster.stop_nodes("host0")
    cluster.check_replication()
    load.stop_load()
    cluster.start_nodes("host0")
    cluster.check_replication()
    assert cluster.get_group_status()["resync_bytes_total"] == resync_bytes_before


def test_stop_with_link_down_ends_and_loses_nothing(cluster):
    cluster.set_link(down=True)
    cluster.run_load(count=500)
    cluster.stop_nodes("host0", "host1")
    cluster.start_nodes("host0", "host1")
    cluster.run_load(count=500)
    cluster.set_link(up=True)
    cluster.check_replication()


def test_hosts_keep_writing_while_every_source_appliance_is_down(cluster):
    appliances = cluster.get_node_names(role="appliance", site="source")
    load = cluster.start_load(rate=500)
    load.wait_for_writes(200)
    cluster.kill_nodes(*appliances)
    load.wait_for_writes(500)
    cluster.kill_nodes("host0")
    cluster.start_nodes("host0")
    load.stop_load()
    cluster.run_load(count=300)
    cluster.start_nodes(*appliances)
    cluster.check_replication()


@pytest.mark.parametrize("fault", ["kill_nodes", "suspend_nodes"])
@pytest.mark.parametrize("is_sequencer", [False, True])
def test_lost_source_appliance_causes_no_resync(start_cluster, fault, is_sequencer):
    cluster = start_cluster(appliances=3, splitter_buffer="256MiB")
    load = cluster.start_load(rate=500)
    load.wait_for_writes(500)
    status = cluster.get_group_status()
    appliances = cluster.get_node_names(role="appliance", site="source")
    lost_appliance = next(name for name in appliances if (name == status["sequencer"]) == is_sequencer)
    getattr(cluster, fault)(lost_appliance)
    load.wait_for_writes(1000)
    cluster.check_replication()
    if fault == "suspend_nodes":
        cluster.resume_nodes(lost_appliance)
        load.wait_for_writes(1000)
        cluster.check_replication()

    assert load.stop_load()["error_replies"] == 0
    assert cluster.get_group_status()["resync_bytes_total"] == status["resync_bytes_total"]
    if not is_sequencer:
        assert parse_point(cluster.get_group_status()["latest_point"])[0] == parse_point(status["latest_point"])[0]
    for point in cluster.sample_points(10, after=status["latest_point"]):
        cluster.check_point(point)


def test_missing_state_file_causes_comparison_not_copy(cluster):
    cluster.run_load(fill=True)
    cluster.check_replication()
    resync_bytes_before = cluster.get_group_status()["resync_bytes_total"]
    cluster.kill_nodes("host0")
    volume = cluster.get_volumes(host="host0")[0]
    get_state_path(volume).unlink()
    cluster.replace_data_directory("host0")
    cluster.start_nodes("host0")
    good_hashes = hash_new_image(cluster)
    assert good_hashes == hash_volumes(cluster.get_status())
    assert cluster.get_group_status()["resync_bytes_total"] == resync_bytes_before

    cluster.kill_nodes("host0")
    get_state_path(volume).unlink()
    with open(volume["path"], "r+b") as file:
        file.seek(MEBIBYTE)
        file.write(os.urandom(4096))
    cluster.start_nodes("host0")
    check_refusal(cluster, volume, good_hashes)
    cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep="production", yes=True)
    assert hash_new_image(cluster) == hash_volumes(cluster.get_status())
    assert cluster.get_group_status()["resync_bytes_total"] - resync_bytes_before == 4096


@pytest.mark.parametrize("suffixes", [[""], ["", ".tidemark"], ["", ".tidemark", ".tidemark.writes"]])
def test_copy_without_last_write_is_refused_after_kill(cluster, suffixes):
    volume, busy_volume = cluster.get_volumes(host="host0")
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), 0)
        # Continuous writes postpone the checkpoints.
        load = cluster.start_load([busy_volume], rate=500)
        load.wait_for_writes(1000)
        old_files = {volume["path"] + suffix: Path(volume["path"] + suffix).read_bytes() for suffix in suffixes}
        last_write = os.urandom(4096)
        handle.pwrite(last_write, MEBIBYTE)
    cluster.create_bookmark()
    cluster.kill_nodes("host0")
    load.stop_load()
    for path, content in old_files.items():
        Path(path).write_bytes(content)
    cluster.start_nodes("host0")

    assert "--keep recovery" in wait_for_reason(cluster, volume["name"])
    cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep="recovery", yes=True)
    assert hash_new_image(cluster) == hash_volumes(cluster.get_status())
    with connect_nbd(volume["nbd_uri"]) as handle:
        assert handle.pread(4096, MEBIBYTE) == last_write


@pytest.mark.parametrize("round_trip", ["40ms", "600ms"])
def test_old_copy_is_refused_although_last_writes_rewrote_its_bytes(start_cluster, round_trip):
    cluster = start_cluster(hosts=1, volume_size="32MiB")
    (volume, _) = cluster.get_volumes(host="host0")
    unchanged_block = os.urandom(4096)
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(unchanged_block, 0)
        old_content = Path(volume["path"]).read_bytes()
        handle.pwrite(os.urandom(4096), 20 * MEBIBYTE)
    cluster.stop_nodes("host0")  # A clean stop unmarks every region.
    cluster.start_nodes("host0")
    with connect_nbd(volume["nbd_uri"]) as handle:
        for _ in range(60):
            handle.pwrite(unchanged_block, 0)
    cluster.stop_nodes("host0")  # It also renews the fingerprints.
    cluster.start_nodes("host0")
    good_point = cluster.create_bookmark(hold="1h")["point"]
    good_hashes = cluster.hash_production()
    cluster.kill_nodes("host0")
    Path(volume["path"]).write_bytes(old_content)
    cluster.set_link(rtt=round_trip)
    cluster.start_nodes("host0")

    assert f"differs from the recovery copy at offset={20 * MEBIBYTE}" in wait_for_reason(cluster, volume["name"])
    cluster.set_link(rtt="40ms")
    with pytest.raises(nbd.Error), connect_nbd(volume["nbd_uri"]):
        pass
    assert cluster.hash_point(good_point) == good_hashes
    cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep="recovery", yes=True)
    assert cluster.hash_new_point() == cluster.hash_production() == good_hashes


def replace_with_old_file(volume, saved_directory):
    shutil.copyfile(saved_directory / "volume", volume["path"])


def replace_with_old_file_and_state(volume, saved_directory):
    shutil.copy2(saved_directory / "volume", volume["path"])
    shutil.copy2(saved_directory / "state", get_state_path(volume))


def replace_with_empty_file(volume, _saved_directory):
    os.truncate(volume["path"], 0)
    os.truncate(volume["path"], volume["size_bytes"])


def replace_with_empty_file_without_state(volume, saved_directory):
    replace_with_empty_file(volume, saved_directory)
    get_state_path(volume).unlink()


def remove_file(volume, _saved_directory):
    os.unlink(volume["path"])


@pytest.mark.parametrize(
    "stop, replace_volume, keep",
    [
        ("stop_nodes", replace_with_old_file, "production"),
        ("kill_nodes", replace_with_old_file, "recovery"),
        ("stop_nodes", replace_with_old_file_and_state, "recovery"),
        ("kill_nodes", replace_with_empty_file, "recovery"),
        ("stop_nodes", replace_with_empty_file_without_state, "production"),
        ("kill_nodes", remove_file, "recovery"),
    ],
)
def test_old_disk_is_refused_until_operator_chooses(cluster, scratch_directory, stop, replace_volume, keep):
    volume = cluster.get_volumes(host="host0")[0]
    cluster.run_load(count=300)
    cluster.stop_nodes("host0")
    shutil.copy2(volume["path"], scratch_directory / "volume")
    shutil.copy2(get_state_path(volume), scratch_directory / "state")
    cluster.start_nodes("host0")
    cluster.run_load(fill=True)
    # A write to a marked region does not store the state, so the next change of the file is a checkpoint.
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), MEBIBYTE)
        written_time_ns = os.stat(volume["path"]).st_mtime_ns
    wait_until(lambda: get_state_path(volume).stat().st_mtime_ns > written_time_ns, "a checkpoint")
    good_hashes = hash_new_image(cluster)

    getattr(cluster, stop)("host0")
    replace_volume(volume, scratch_directory)
    cluster.start_nodes("host0")
    check_refusal(cluster, volume, good_hashes)

    cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep=keep, yes=True)
    hashes = hash_new_image(cluster)
    assert hashes == hash_volumes(cluster.get_status())
    assert (hashes == good_hashes) == (keep == "recovery")
    with pytest.raises(CommandError, match="not refused"):
        cluster.run_admin_command("volume", "accept", "group0", volume["name"], keep=keep, yes=True)
