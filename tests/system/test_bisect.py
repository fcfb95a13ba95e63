"""`tidemark bisect` with a real check command."""

import json
import signal
import subprocess
import sys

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
    assert result["check_count"] < 25 and list_images(cluster) == []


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
