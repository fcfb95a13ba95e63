"""Online comparison of the production volumes with every copy."""

import concurrent.futures
import json
import os
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.https import issue_certificate, send_request
from harness.production_storage import wait_for_reason

from harness.segment_damage import corrupt_stored_block

MEBIBYTE = 1 << 20


def verify_group(cluster, **options):
    """Returns the result of `verify`, whose exit status is 1 when it finds a mismatch."""
    try:
        return cluster.run_admin_command("verify", "group0", **options)
    except CommandError as error:
        if error.code:
            raise
        return json.loads(error.output)


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_no_false_alarm_while_hosts_write(start_cluster, mode):
    cluster = start_cluster(mode=mode)
    load = cluster.start_load(rate=2000, write_size=["512:1", "8KiB:4", "512KiB:1"])
    for is_unpaced in [False] * 5 + [True]:
        load.wait_for_writes(200)
        result = verify_group(cluster, unpaced=is_unpaced)
        assert result["ok"] and not result["mismatches"]


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_background_verification_raises_no_false_alarm(start_cluster, mode):
    cluster = start_cluster(mode=mode, volumes_per_host=1, volume_size="4MiB")
    cluster.start_load(rate=2000, write_size=["512:1", "8KiB:4", "512KiB:1"], zero_fraction=0.05)
    verified_times = set()

    def count_passes():
        verified_times.update(host["verified_time"] for host in cluster.get_group_status()["hosts"])
        return len(verified_times - {None})

    wait_until(lambda: count_passes() >= 4, "two passes per host")
    assert "verify_mismatch" not in cluster.read_log("host0") + cluster.read_log("host1")


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_damaged_production_leaves_the_copies_unchanged_until_a_rollback(start_cluster, mode):
    cluster = start_cluster(mode=mode, volume_size="4MiB")
    volume = cluster.get_volumes()[0]
    cluster.run_load([volume], fill=True)
    original_hashes = cluster.hash_new_point()
    with open(volume["path"], "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(64), MEBIBYTE)

    for _ in range(2):
        result = verify_group(cluster)
        assert result["mismatches"] and "undo_bookmark" not in result
        assert cluster.hash_new_point() == original_hashes
    advised_command = f"rollback group0 --volume {volume['name']} --at latest"
    wait_for_reason(cluster, advised_command)
    status = cluster.get_group_status()
    assert status["health"] != "ok" and "verify group0 --repair" in str(status["reasons"])
    assert [host["mismatch_bytes"] for host in status["hosts"]] == [4096, 0]

    cluster.run_admin_command(*advised_command.split(), yes=True)
    assert cluster.hash_production() == cluster.hash_new_point() == original_hashes
    cluster.wait_for_group_status(health="ok")


@pytest.mark.parametrize("is_partial", [False, True])
def test_rollback_to_latest_keeps_the_replication_backlog(start_cluster, is_partial):
    cluster = start_cluster(volume_size="8MiB")
    volume = cluster.get_volumes()[0]
    cluster.create_bookmark()
    with open(volume["path"], "r+b") as file:
        os.pwrite(file.fileno(), b"D" * 64, 0)
    assert verify_group(cluster)["mismatches"]
    cluster.set_link(bandwidth="1MB/s")
    backlog_data = os.urandom(3 * MEBIBYTE)
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(backlog_data, MEBIBYTE)
        handle.flush()

    options = {"volume": volume["name"]} if is_partial else {}
    result = cluster.run_admin_command("rollback", "group0", at="latest", yes=True, **options)

    has_expected_content = Path(volume["path"]).read_bytes().startswith(bytes(MEBIBYTE) + backlog_data)
    assert has_expected_content
    assert cluster.hash_production() == cluster.hash_point(result["point"]) == cluster.hash_new_point()


def test_rollback_to_latest_without_a_new_point_requires_discard_unreplicated(start_cluster):
    cluster = start_cluster(volume_size="4MiB")
    volume = cluster.get_volumes()[0]
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(b"W" * 4096, 0)
        handle.flush()
    options = {"at": "latest", "volume": volume["name"], "yes": True}

    with pytest.raises(CommandError, match="--discard-unreplicated"):
        cluster.run_admin_command("rollback", "group0", **options)
    assert Path(volume["path"]).read_bytes()[:4096] == b"W" * 4096

    cluster.run_admin_command("rollback", "group0", discard_unreplicated=True, **options)
    assert Path(volume["path"]).read_bytes()[:4096] == bytes(4096)


@pytest.mark.parametrize("restarts_host", [False, True])
def test_running_verify_is_shown_and_can_be_cancelled(start_cluster, restarts_host):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="256MiB")
    cluster.run_load(fill=True)
    cluster.create_bookmark()
    # The hashes then take about 30 s.
    cluster.set_bandwidth_limit(64 << 10)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        command = executor.submit(verify_group, cluster)
        progress = wait_until(lambda: cluster.get_group_status()["verify"], "the progress of verify")
        assert 0 < progress["remaining_bytes"] <= progress["total_bytes"] == 256 * MEBIBYTE
        if restarts_host:
            cluster.stop_nodes("host0")
        assert verify_group(cluster, cancel=True)["cancelled_hosts"] == ([] if restarts_host else ["host0"])
        if restarts_host:
            cluster.start_nodes("host0")
        with pytest.raises(CommandError, match="was cancelled"):
            command.result()
    cluster.wait_for_group_status(verify=None, health="ok")
    assert verify_group(cluster, cancel=True)["cancelled_hosts"] == []
    cluster.run_admin_command("group", "update", "group0", bandwidth_limit=0)
    assert verify_group(cluster)["ok"]


def test_cancel_excludes_repair(small_cluster):
    with pytest.raises(CommandError, match="--cancel excludes --repair"):
        verify_group(small_cluster, cancel=True, repair=True)


@pytest.mark.parametrize("is_hole", [False, True])
def test_change_behind_splitter_is_found_and_resynced(cluster, is_hole):
    volume = cluster.get_volumes()[0]
    if not is_hole:
        cluster.run_load([volume], fill=True)
    original_hashes = cluster.hash_new_point()
    with open(volume["path"], "r+b") as file:
        file.seek(MEBIBYTE + 100)
        file.write(os.urandom(64))

    result = verify_group(cluster, repair=True)
    assert not result["ok"]
    assert {(entry["volume"], entry["offset"], entry["length"]) for entry in result["mismatches"]} == {
        (volume["name"], MEBIBYTE, 4096)
    }
    assert len({entry["appliance"] for entry in result["mismatches"]}) == 2
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        assert hash_volumes(image) == hash_volumes(cluster.get_status())
    assert verify_group(cluster)["ok"]

    # Production may be the corrupt side.
    cluster.run_admin_command("rollback", "group0", at=result["undo_bookmark"], yes=True)
    assert cluster.hash_production() == original_hashes


def test_repeated_request_reports_the_mismatch_that_the_first_has_repaired(cluster):
    with open(cluster.get_volumes()[0]["path"], "r+b") as file:
        file.write(os.urandom(64))
    credentials = issue_certificate(cluster, "admin", "script")

    def send_verify(operation_id):
        body = {"operation_id": operation_id, "repair": True}
        return send_request(cluster, credentials, "POST", "/v1/groups/group0/verify", body, "source0").parse_json()

    first_result = send_verify("7")
    assert first_result["mismatches"] and first_result["undo_bookmark"]
    wait_until(lambda: cluster.hash_new_point() == cluster.hash_production(), "the repair")
    assert send_verify("7") == first_result
    assert send_verify("8")["ok"]


def flip_stored_block(cluster, block):
    """Flips bits of `block`, which is incompressible, in the log of whichever recovery appliance has it."""
    for name in ["recovery0", "recovery1"]:
        paths = Path(cluster.get_node(name)["data_directory"]).glob("copies/*/journal/segment-*")
        if corrupt_stored_block(paths, block):
            return name
    raise AssertionError("no log has the block")


def test_block_that_is_corrupt_on_its_only_copy_is_resent(start_cluster):
    cluster = start_cluster(journal_copies=1)
    volume = cluster.get_volumes()[0]
    block = os.urandom(4096)
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(block, MEBIBYTE)
        handle.pwrite(os.urandom(4096), 0)
    cluster.create_bookmark()
    damaged_appliance = flip_stored_block(cluster, block)

    cluster.run_admin_command("group", "update", "group0", journal_copies=2)
    wait_until(lambda: "unreadable" in str(cluster.get_group_status(site="recovery")["reasons"]), "the lost block")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    cluster.wait_for_group_status(resync_bytes_total=4096)
    assert verify_group(cluster)["ok"]
    cluster.kill_nodes(damaged_appliance)
    assert cluster.hash_new_point() == cluster.hash_production()


def test_command_replaces_a_running_automatic_verification(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="256MiB", splitter_buffer="256MiB")
    (volume,) = cluster.get_volumes()
    cluster.run_load(fill=True, write_size="256KiB")
    cluster.create_bookmark()
    cluster.set_link(bandwidth="500kB/s")  # The hashes of one pass take 4 s.
    io_path = Path(f"/proc/{cluster.get_node('host0')['pid']}/io")

    def get_read_bytes():
        return int(io_path.read_text().split()[1])

    initial_bytes = get_read_bytes()
    with open(volume["path"], "rb"):
        wait_until(lambda: get_read_bytes() >= initial_bytes + 48 * MEBIBYTE, "the verification of the open volume")
    initial_bytes = get_read_bytes()
    assert verify_group(cluster)["ok"]
    assert volume["size_bytes"] <= get_read_bytes() - initial_bytes < 1.5 * volume["size_bytes"]
