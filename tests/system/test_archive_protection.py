"""Locks, key rotation and the scrub on a running cluster."""

import contextlib
import hmac
import os
import shutil
import signal
import subprocess
import tempfile
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from harness.archive import Archive, hash_export
from harness.block_devices import find_missing_kernel_support
from harness.checker import check_image
from harness.cluster import parse_time
from harness.commands import run_tidemark
from harness.contract import VolumeModel, expect_failure
from harness.postgres import open_database
from harness.waiting import wait_for_listener, wait_until

MISSING_SUPPORT = find_missing_kernel_support()


def lock_group(cluster, duration, group="group0"):
    return cluster.run_admin_command("group", "lock", group, "--for", duration, yes=True)


def expect_locked_commands_to_fail(cluster, held_bookmark):
    lower_limits = {"retention": "1s", "archive_retention": "2d", "journal_size": "1MiB", "thinned_size": "0"}
    commands = [
        ["group", "update", "group0", f"--{name.replace('_', '-')}={value}"]
        for name, value in (lower_limits | {"journal_copies": 1, "archive": "none"}).items()
    ]
    commands += [["group", "delete", "group0"], ["group", "delete", "group0", "--force"]]
    commands += [["bookmark", "delete", "group0", held_bookmark], ["volume", "remove", "group0", "host0-vol0"]]
    for command in commands:
        for option in ["--yes", "--dry-run"]:
            assert "is locked until" in expect_failure(1, cluster.run_admin_command, *command, option), command
    assert "only be extended" in expect_failure(1, lock_group, cluster, "1s")


def delete_every_version(server):
    """Also tries to shorten each lock, and covers each key with another version and a delete marker."""
    end_time = (datetime.now(timezone.utc) + timedelta(minutes=10)).strftime("%Y-%m-%dT%H:%M:%SZ")
    retention = f"<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>{end_time}</RetainUntilDate></Retention>"
    bypass = "x-amz-bypass-governance-retention: true"
    for key, version in server.list_versions("locked"):
        server.send_request("PUT", f"locked/{key}?retention=&versionId={version}", bypass, body=retention.encode())
        assert server.send_request("DELETE", f"locked/{key}?versionId={version}", bypass)[0] in (204, 400)
        assert server.send_request("PUT", f"locked/{key}", body=b"other content")[0] == 200
        assert server.send_request("DELETE", f"locked/{key}")[0] == 204


def add_empty_manifests(server, key_path):
    """Gives each stream an authentic manifest with a high number, in the format of docs/internals/archive.md."""
    archive_key = bytes.fromhex(key_path.read_text())
    versions = server.list_versions("locked")
    key, version = versions[-1]
    header = server.send_request("GET", f"locked/{key}?versionId={version}")[1][:24]
    for directory in {key.rpartition("/")[0] for key, _ in versions if "/manifests/" in key}:
        new_key = f"{directory}/{1 << 32:016x}"
        cipher = AESGCM(hmac.digest(archive_key, f"object 1 {new_key}".encode(), "sha256"))
        nonce = os.urandom(12)
        block = nonce + cipher.encrypt(nonce, bytes(8), len(header).to_bytes(8, "little"))
        assert server.send_request("PUT", f"locked/{new_key}", body=header + block)[0] == 200


def count_exported_rows(archive, directory, at, **options):
    with archive.export_point(at, **options) as export, contextlib.ExitStack() as stack:
        for volume in export["volumes"]:
            socket_path = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "socket"
            server = stack.enter_context(
                subprocess.Popen(["qemu-nbd", "--format=raw", "--socket", socket_path, volume["path"]])
            )
            stack.callback(server.terminate)
            wait_for_listener(socket_path)
            volume["nbd_uri"] = f"nbd+unix:///?socket={socket_path}"
        with open_database(directory, export["volumes"]) as database:
            row_count = int(database.run_query("SELECT count(*) FROM shipments"))
            database.check_consistency()
    return row_count


@pytest.mark.skipif(MISSING_SUPPORT is not None, reason=str(MISSING_SUPPORT))
@pytest.mark.timeout(1800)
def test_table_is_recovered_from_a_locked_bucket_that_every_credential_tried_to_erase(
    s3_server, start_cluster, scratch_directory
):
    cluster = start_cluster(archive="s3://locked", volumes_per_host=1, volume_size="256MiB", splitter_buffer="256MiB")
    archive = Archive(cluster, "s3://locked")
    with open_database(scratch_directory, cluster.get_volumes(), is_new=True) as database:
        archive.wait_for_point(cluster.create_bookmark()["point"])
        lock = lock_group(cluster, "1d")
        assert lock["objects_locked"] and lock["warnings"] == []
        database.run_query("CREATE TABLE shipments AS SELECT generate_series(1, 1000) AS id")
        point = cluster.create_bookmark("good", hold="1h")["point"]
        database.run_query("DROP TABLE shipments")
    assert archive.wait_for_point(cluster.create_bookmark()["point"])["locked_until"] == lock["locked_until"]
    as_of_time = datetime.now(timezone.utc).isoformat()
    time.sleep(1)  # A store may round its times down to seconds.

    expect_locked_commands_to_fail(cluster, "good")
    cluster.kill_nodes(*cluster.get_node_names())
    delete_every_version(s3_server)
    assert count_exported_rows(archive, scratch_directory, point) == 1000

    add_empty_manifests(s3_server, archive.key_path)
    expect_failure(3, hash_export, archive, point)
    assert count_exported_rows(archive, scratch_directory, "good", as_of=as_of_time) == 1000


def test_lock_covers_removed_volumes_and_is_extended(s3_server, start_cluster):
    cluster = start_cluster(archive="s3://archive", volumes_per_host=1, journal_size="2MiB")
    assert "does not have object lock" in expect_failure(1, lock_group, cluster, "1h")
    assert cluster.get_group_status()["locked_until"] is None
    cluster.run_admin_command("group", "update", "group0", archive="s3://locked", thinned_size="0", yes=True)
    archive = Archive(cluster, "s3://locked")
    archive.wait_for_point(cluster.create_bookmark()["point"])
    point, expected_hashes = cluster.write_and_bookmark(100)
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    archive.wait_for_point(cluster.create_bookmark()["point"])
    # Without the archive, the specification drops the removed stream once the journal is trimmed.
    cluster.run_admin_command("group", "update", "group0", archive="none", yes=True)
    cluster.run_load(cluster.get_volumes(host="host0"), count=3000)
    wait_until(lambda: cluster.get_group_status()["copies"][0]["stream_count"] == 1, "the end of the removed stream")
    cluster.run_admin_command("group", "update", "group0", archive=archive.url)
    archive.wait_for_point(cluster.create_bookmark()["point"])

    first_lock = lock_group(cluster, "8s")
    assert lock_group(cluster, "1h")["objects_locked"]
    time.sleep(max(0, parse_time(first_lock["locked_until"]) - time.time()))
    cluster.kill_nodes(*cluster.get_node_names())
    delete_every_version(s3_server)
    assert hash_export(archive, point) == expected_hashes


def test_lock_with_a_directory_guards_commands_until_its_deadline(start_cluster, archive_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}", groups=2)
    cluster.create_bookmark("held", hold="1h")
    assert "--yes" in expect_failure(1, cluster.run_admin_command, "group", "lock", "group0", "--for", "1h")
    lock = lock_group(cluster, "30d")
    assert not lock["objects_locked"] and "only commands are guarded" in lock["warnings"][0]
    lock_group(cluster, "2s", "group1")
    expect_locked_commands_to_fail(cluster, "held")
    cluster.run_admin_command("group", "update", "group0", retention="2d")

    cluster.stop_nodes("host0")
    wait_until(lambda: cluster.get_group_status(site="recovery")["hosts"][0]["presence"] == "stopped", "the stop")
    name = cluster.run_admin_command("volume", "remove", "group0", "host0-vol0", yes=True)["removal_bookmark"]
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    assert next(entry for entry in bookmarks if entry["name"] == name)["hold_remaining_seconds"] > 29 * 86400

    wait_until(lambda: cluster.get_group_status("group1", "recovery")["locked_until"] is None, "the deadline")
    cluster.run_admin_command("group", "delete", "group1", yes=True)


def test_points_on_both_sides_of_a_rotation_under_load_restore(start_cluster, archive_directory, scratch_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}")
    archive = Archive(cluster, f"file://{archive_directory}")
    offline_key_path = shutil.copy(archive.key_path, scratch_directory / "offline.key")
    old_point, expected_hashes = cluster.write_and_bookmark()
    cluster.start_load(rate=500)
    archive.wait_for_point(old_point)
    assert cluster.run_admin_command("archive", "rotate-key", archive.url)["key_file"] == str(archive.key_path)
    new_point = cluster.create_bookmark()["point"]
    archive.wait_for_point(new_point)

    assert hash_export(archive, old_point, key_file=offline_key_path) == expected_hashes
    expect_failure(3, hash_export, archive, new_point, key_file=offline_key_path)
    assert hash_export(archive, old_point) == expected_hashes
    assert hash_export(archive, new_point) == cluster.hash_point(new_point)

    cluster.kill_nodes("recovery1")
    key_text = archive.key_path.read_text()
    message = expect_failure(1, cluster.run_admin_command, "archive", "rotate-key", archive.url)
    assert "was not rotated: appliance=recovery1" in message
    assert archive.key_path.read_text() == key_text


def test_both_directions_share_one_history_lock_and_rotation(start_cluster, archive_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}", standby=True, hosts=1, appliances=1)
    archive = Archive(cluster, f"file://{archive_directory}")
    expected_hashes = dict([cluster.write_and_bookmark(100)])
    archive.wait_for_point(next(iter(expected_hashes)))
    locked_until = lock_group(cluster, "1h")["locked_until"]
    volumes = cluster.switch_over()["volumes"]
    offline_key_path = shutil.copy(archive.key_path, archive_directory.parent / "offline.key")
    cluster.run_admin_command("archive", "rotate-key", archive.url)
    VolumeModel(volumes).write_blocks()
    point = cluster.create_bookmark()["point"]
    expected_hashes[point] = expected_hashes["latest"] = cluster.hash_point(point)
    archive.wait_for_point(point)

    assert {at: hash_export(archive, at) for at in expected_hashes} == expected_hashes
    expect_failure(3, hash_export, archive, point, key_file=offline_key_path)
    assert cluster.get_group_status()["locked_until"] == locked_until
    for command in [("standby", "remove"), ("group", "delete")]:
        assert "is locked" in expect_failure(1, cluster.run_admin_command, *command, "group0", yes=True)


def test_scrub_reports_damage_and_later_points_restore_again(start_cluster, archive_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}", hosts=1)
    archive = Archive(cluster, f"file://{archive_directory}")
    archive.wait_for_first_snapshot_point()
    assert archive.wait_for_point(cluster.write_and_bookmark()[0])["gaps"] == []
    path = max(archive_directory.rglob("*-log-*-0"), key=lambda path: path.stat().st_size)
    content = path.read_bytes()
    path.unlink()
    wait_until(lambda: path.name in str(cluster.get_group_status()["reasons"]), "the missing object in the status")
    assert cluster.get_group_status()["health"] == "warning"
    point, expected_hashes = cluster.write_and_bookmark()
    gaps = archive.wait_for_point(point)["gaps"]
    # The point of the first snapshot stays readable, and splits the gap unless it is the group's first point.
    assert len(gaps) == 1 or (len(gaps) == 2 and gaps[0]["before"] == gaps[1]["after"])
    assert hash_export(archive, point) == expected_hashes

    path.write_bytes(content)
    assert cluster.run_admin_command("archive", "scrub", "group0")["ok"]
    assert archive.wait_for_point(point)["gaps"] == []


def test_hung_store_and_unreadable_group_affect_no_other_group(s3_server, start_cluster, archive_directory):
    cluster = start_cluster(
        archive="s3://archive", hosts=10, groups=2, volumes_per_host=1, appliances=1, retention="2s"
    )
    archive = Archive(cluster, f"file://{archive_directory}")
    wait_until(lambda: cluster.get_group_status("group1", "recovery")["archive"]["latest_point"], "an archived point")
    load = cluster.start_load(rate=500)
    s3_server.send_signal(signal.SIGSTOP)
    load.wait_for_writes(1500)
    load.stop_load()
    cluster.run_admin_command("group", "update", "group0", archive=archive.url, retention="1h")
    point = cluster.create_bookmark()["point"]
    archive.wait_for_point(point)

    definition_path = archive_directory / "groups" / f"{1:016x}" / "definitions" / f"{1:016x}"
    definition_path.parent.mkdir(parents=True)
    definition_path.write_text("damaged")
    with archive.export_point(point) as image:
        check_image(image, cluster.loads, all_acknowledged=True, partial=True)
    listing = run_tidemark("archive", "list", archive.url, key_file=archive.key_path)
    assert len(listing["groups"]) == 1 and "unreadable" in listing["warnings"][0]
