"""Online comparison of the production volumes with every copy."""

import json
import os
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.https import issue_certificate, send_request

MEBIBYTE = 1 << 20


def verify_group(cluster):
    """Returns the result of `verify`, whose exit status is 1 when it finds a mismatch."""
    try:
        return cluster.run_admin_command("verify", "group0")
    except CommandError as error:
        if error.code:
            raise
        return json.loads(error.output)


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_no_false_alarm_while_hosts_write(start_cluster, mode):
    cluster = start_cluster(mode=mode)
    load = cluster.start_load(rate=2000, write_size=["512:1", "8KiB:4", "512KiB:1"])
    for _ in range(5):
        load.wait_for_writes(200)
        result = verify_group(cluster)
        assert result["ok"] and not result["mismatches"]


@pytest.mark.parametrize("is_hole", [False, True])
def test_change_behind_splitter_is_found_and_resynced(cluster, is_hole):
    volume = cluster.get_volumes()[0]
    if not is_hole:
        cluster.run_load([volume], fill=True)
    original_hashes = cluster.hash_new_point()
    with open(volume["path"], "r+b") as file:
        file.seek(MEBIBYTE + 100)
        file.write(os.urandom(64))

    result = verify_group(cluster)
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
        body = {"operation_id": operation_id}
        return send_request(cluster, credentials, "POST", "/v1/groups/group0/verify", body, "source0").parse_json()

    first_result = send_verify("7")
    assert first_result["mismatches"] and first_result["undo_bookmark"]
    wait_until(lambda: cluster.hash_new_point() == cluster.hash_production(), "the repair")
    assert send_verify("7") == first_result
    assert send_verify("8")["ok"]


def flip_stored_block(cluster, block):
    """Flips a bit of `block`, which is incompressible, in the log of whichever recovery appliance has it."""
    for name in ["recovery0", "recovery1"]:
        for path in Path(cluster.get_node(name)["data_directory"]).glob("copies/*/journal/segment-*"):
            if (offset := path.read_bytes().find(block)) >= 0:
                with open(path, "r+b") as file:
                    os.pwrite(file.fileno(), bytes([block[0] ^ 1]), offset)
                return name
    raise AssertionError("no log has the block")


def test_block_that_is_corrupt_on_its_only_copy_is_resent(start_cluster):
    cluster = start_cluster(journal_copies=1)
    volume = cluster.get_volumes()[0]
    block = os.urandom(4096)
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(block, MEBIBYTE)
    cluster.create_bookmark()
    damaged_appliance = flip_stored_block(cluster, block)

    cluster.run_admin_command("group", "update", "group0", journal_copies=2)
    wait_until(lambda: "unreadable" in str(cluster.get_group_status(site="recovery")["reasons"]), "the lost block")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    assert {(entry["offset"], entry["length"]) for entry in verify_group(cluster)["mismatches"]} == {(MEBIBYTE, 4096)}
    cluster.kill_nodes(damaged_appliance)
    assert cluster.hash_new_point() == cluster.hash_production()
