"""Online comparison of the production volumes with every copy."""

import json
import os

import pytest

from harness import CommandError, hash_volumes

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
    cluster.create_bookmark()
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
