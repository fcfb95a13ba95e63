"""The command-line contract for syntax, NBD exports and refusals."""

import json
import os
import subprocess
from pathlib import Path

import nbd
import pytest

from harness import Cluster, connect_nbd, get_binary_path, hash_volumes, wait_until
from harness.contract import SITES, TIME_PATTERN, VolumeModel, expect_failure, get_checked_status

VOLUME_BYTES = 4 << 20


def check_export(nbd_uri):
    with connect_nbd(nbd_uri) as handle:
        assert handle.can_flush() and handle.can_fua() and handle.get_block_size(nbd.SIZE_MINIMUM) <= 512
        handle.set_strict_mode(0)
        for request in [handle.pread, handle.zero, handle.trim, lambda size, at: handle.pwrite(bytes(size), at)]:
            for offset in [VOLUME_BYTES - 512, VOLUME_BYTES, 2**64 - 512]:
                with pytest.raises(nbd.Error):
                    request(1024, offset)
        handle.pwrite(b"\x01" * 1024, VOLUME_BYTES - 1024, nbd.CMD_FLAG_FUA)
        handle.trim(512, VOLUME_BYTES - 1024)
        assert handle.pread(1024, VOLUME_BYTES - 1024) == bytes(512) + b"\x01" * 512


@pytest.mark.parametrize("name", ["with space & percent%41", "long" * 40], ids=["special", "long"])
def test_every_kind_of_export_in_any_directory(scratch_directory, name):
    with Cluster(scratch_directory / name / "cluster") as cluster:
        started = cluster.start_cluster(volume_size="4 mib", journal_size="0.0625 gib", bandwidth="1GB/s", rtt="1ms")
        assert started["config"] == str(cluster.config_path)
        for node in started["nodes"]:
            assert Path(node["data_directory"]).is_relative_to(cluster.directory)
        check_export(started["volumes"][0]["nbd_uri"])
        with cluster.open_image(cluster.create_bookmark()["name"]) as image:
            assert hash_volumes(image) == hash_volumes(started)
            check_export(image["volumes"][1]["nbd_uri"])
        cluster.stop_cluster()
        assert cluster.start_cluster()["volumes"] == started["volumes"]
        # After a restart, the copy with the longest log is the primary until the preferred one takes the role back.
        wait_until(
            lambda: [copy["primary_count"] for copy in cluster.get_group_status()["copies"]] == [1, 1],
            "one primary on each appliance",
        )
        result = cluster.fail_over()
        assert TIME_PATTERN.fullmatch(result["time"]) and hash_volumes(result) == hash_volumes(started)
        check_export(result["volumes"][1]["nbd_uri"])
        assert get_checked_status(cluster)["volumes"] == result["volumes"]


def test_options_in_any_position_and_the_environment(cluster):
    environment = os.environ | {"TIDEMARK_CONFIG": str(cluster.config_path)}
    for arguments in [
        ["--json", "group", "status", "group0"],
        ["group", "--json", "status", "--site=source", "group0"],
        ["group", "status", "--site", "recovery", "--json", "group0"],
        ["--config", str(cluster.config_path), "--json", "group", "status", "group0"],
    ]:
        output = subprocess.check_output([get_binary_path("tidemark"), *arguments], env=environment)
        assert json.loads(output)["group"] == "group0"


def test_refusals_change_nothing(cluster):
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    cluster.create_bookmark("first")
    model.write_blocks()
    for exit_status, arguments in [
        (1, "group status missing"),
        (1, "group status missing --site source"),
        (1, "group set-mode missing sync"),
        (1, "verify missing"),
        (1, "image close missing"),
        (1, "image open group0 --at missing"),
        (1, "bookmark create group0 first"),
        (1, "failback group0 --yes"),
        (1, "failover group0"),
        (2, "group set-mode group0 fast"),
        (2, "image open group0"),
        (1, "image open group0 --at latest --exclude-host host0 --exclude-host host1"),
        (2, "point writes group0 --after 1.1 --limit -1"),
        (2, "bookmark create group0 latest"),
        (2, "bookmark create group0 second --hold 5"),
        (2, "rollback group0 --yes"),
    ]:
        expect_failure(exit_status, cluster.run_admin_command, *arguments.split())
    with connect_nbd(model.volumes[-1]["nbd_uri"]) as handle:
        expect_failure(1, cluster.run_admin_command, "rollback", "group0", at="first", yes=True)
        handle.pread(512, 0)
        for site in [*SITES, None]:
            assert get_checked_status(cluster, site)["state"] == "replicating"
    model.write_blocks()
    assert cluster.hash_point(cluster.create_bookmark()["name"]) == model.get_hashes()
    assert not any("rollback" in gap["reason"] for gap in cluster.list_points()["gaps"])
