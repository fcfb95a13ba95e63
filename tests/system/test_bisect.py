"""`tidemark bisect` with a real check command."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, get_binary_path, run_command, wait_until

MARKER = b"dropped!" * 64
MARKER_OFFSET = 15 << 20
CHECK_SCRIPT = f"""
import nbd, os, sys
assert sys.argv[1] == os.environ["TIDEMARK_URI_HOST1_VOL0"]
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
print("this must not reach the result")
sys.exit(7 if handle.pread({len(MARKER)}, {MARKER_OFFSET}) == {MARKER!r} else 0)
"""
CHECK_COMMAND = [sys.executable, "-c", CHECK_SCRIPT, "{host1-vol0}"]


def write_marker(cluster):
    with connect_nbd(cluster.get_volumes(name="host1-vol0")[0]["nbd_uri"]) as handle:
        handle.pwrite(MARKER, MARKER_OFFSET)


def build_command(cluster, good, bad, check):
    options = ["--config", cluster.config_path, "--json", "--good", good, "--bad", bad]
    return [get_binary_path("tidemark"), "bisect", "group0", *options, "--", *check]


def run_bisect(cluster, good="good", bad="bad", check=CHECK_COMMAND):
    return json.loads(run_command(*build_command(cluster, good, bad, check)))


def list_images(cluster):
    return cluster.run_admin_command("image", "list", "group0")["images"]


def test_names_the_first_bad_write_among_thousands(start_cluster):
    # A host that misses a grant makes a short gap, which synchronous mode never does.
    cluster = start_cluster(mode="sync", rtt="2ms")
    cluster.create_bookmark("good")
    load = cluster.start_load(working_set="8MiB", queue_depth=8)
    load.wait_for_writes(2000)
    write_marker(cluster)
    load.wait_for_writes(2000)
    load.stop_load()
    cluster.create_bookmark("bad")
    result = run_bisect(cluster)
    write = result["first_bad_write"]
    assert (write["volume"], write["offset"], write["length"]) == ("host1-vol0", MARKER_OFFSET, len(MARKER))
    assert write["point"] == result["first_bad_point"] and result["gap"] is None
    assert cluster.list_writes(result["last_good_point"], 1)["writes"] == [write]
    assert result["check_count"] < 27 and list_images(cluster) == []


def test_reports_a_change_inside_a_gap(cluster):
    cluster.create_bookmark("good")
    cluster.run_admin_command("group", "pause", "group0")
    write_marker(cluster)
    cluster.run_admin_command("group", "resume", "group0")
    cluster.create_bookmark("bad")
    result = run_bisect(cluster)
    assert result["first_bad_write"] is None
    assert result["gap"] in cluster.list_points()["gaps"]
    assert (result["last_good_point"], result["first_bad_point"]) == (result["gap"]["after"], result["gap"]["before"])


def test_refuses_wrong_ends_and_broken_checks(cluster):
    cluster.create_bookmark("good")
    write_marker(cluster)
    cluster.create_bookmark("bad")
    for options, expected_message in [
        ({"good": "bad", "bad": "good"}, "must precede"),
        ({"check": ["true"]}, "passes at --bad"),
        ({"check": ["false"]}, "fails at --good"),
        ({"check": ["/nonexistent"]}, "cannot run"),
        ({"check": ["sh", "-c", "exit 127"]}, "status 127"),
        ({"check": ["sh", "-c", "kill -9 $$"]}, "signal 9"),
    ]:
        with pytest.raises(CommandError) as error:
            run_bisect(cluster, **options)
        assert expected_message in error.value.message
    assert list_images(cluster) == []


def test_interruption_closes_the_image(cluster):
    cluster.create_bookmark("good")
    cluster.create_bookmark("bad")
    with subprocess.Popen(build_command(cluster, "good", "bad", ["sleep", "1000"])) as process:
        wait_until(lambda: list_images(cluster), "the first image")
        process.send_signal(signal.SIGINT)
    assert process.returncode == 1 and list_images(cluster) == []


def write_between_bookmarks(cluster, between=lambda: None):
    cluster.create_bookmark("good")
    between()
    cluster.run_load(count=100, working_set="8MiB")
    write_marker(cluster)
    cluster.create_bookmark("bad")


def test_check_that_fails_once_for_another_cause_names_no_write(cluster, scratch_directory):
    write_between_bookmarks(cluster)
    script = f'echo >>{scratch_directory}/count; [ "$(wc -l <{scratch_directory}/count)" != 3 ] && exec "$@"'
    with pytest.raises(CommandError, match="both passed and failed"):
        run_bisect(cluster, check=["sh", "-c", script, "sh", *CHECK_COMMAND])


def test_point_without_the_checked_volume_has_no_verdict(cluster):
    def remove_and_add_volume():
        cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
        cluster.run_load(cluster.get_volumes(host="host0"), count=3000, queue_depth=8)
        wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "host1:host1-vol0"), "the volume")

    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    cluster.set_link(rtt="2ms")
    write_between_bookmarks(cluster, remove_and_add_volume)
    with pytest.raises(CommandError, match="lacks volumes=host1-vol0"):
        run_bisect(cluster)
    mixed_check = ["sh", "-c", 'exec "$@" "$TIDEMARK_URI_HOST1_VOL0"', "{host0-vol0}", *CHECK_COMMAND[:-1]]
    with pytest.raises(CommandError, match="lacks volumes=host1-vol0"):
        run_bisect(cluster, check=mixed_check)
    assert list_images(cluster) == []


def test_verdict_on_a_revoked_image_is_not_used(mount_small_disk, start_cluster, scratch_directory):
    cluster = start_cluster(volume_size="16MiB", volumes_per_host=1)
    cluster.stop_nodes("recovery0")
    cluster.wait_for_group_status(site="recovery", degraded=True)
    cluster.create_bookmark()
    directory = Path(cluster.get_node("recovery0")["data_directory"])
    saved_directory = cluster.save_data_directory("recovery0")
    mount_small_disk(directory)
    shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
    cluster.start_nodes("recovery0")
    cluster.wait_for_group_status(site="recovery", degraded=False)
    write_between_bookmarks(cluster)
    waiting_path = scratch_directory / "waiting"
    script = (
        f'qemu-io -f raw -c "write 0 1M" "$1"; touch {waiting_path}; while [ -e {waiting_path} ]; do sleep 0.1; done'
    )
    command = build_command(cluster, "good", "bad", ["sh", "-c", script, "sh", "{host1-vol0}"])
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bisect:
        try:
            wait_until(waiting_path.exists, "the first check")
            with open(directory / "filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(directory).free - (5 << 20))
            wait_until(lambda: list_images(cluster)[0]["revoked"], "the revocation")
            waiting_path.unlink()
            assert "was revoked during its check" in bisect.communicate(timeout=60)[0]
        finally:
            bisect.terminate()


def test_search_continues_when_trimming_passes_its_points(cluster):
    cluster.create_bookmark("good", hold="1h")
    cluster.run_load(count=100, working_set="8MiB")
    write_marker(cluster)
    bad_point = cluster.create_bookmark("bad", hold="1h")["point"]
    tidemark = f"{get_binary_path('tidemark')} {{}} group0 --config {cluster.config_path}"
    script = f"""
        {tidemark.format("group update")} --retention 1s --yes
        until {tidemark.format("point list")} --json | tr -d ' \\n' | grep -q '"first":"{bad_point}"'
        do sleep 0.1; done
        exec "$@"
    """
    result = run_bisect(cluster, check=["sh", "-c", script, "sh", *CHECK_COMMAND])
    assert result["first_bad_point"] == bad_point and result["gap"]["reason"].startswith("trimmed")
