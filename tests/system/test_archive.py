"""Archiving on a running cluster, and restores from the archive alone."""

import hashlib
import json
import signal
import time
from datetime import datetime, timezone
from pathlib import Path

from harness.archive import Archive, hash_export
from harness.checker import check_image
from harness.commands import run_tidemark
from harness.contract import VolumeModel, expect_failure
from harness.waiting import wait_until

SMALL_JOURNAL = {"journal_size": "2MiB"}


def update_group(cluster, **options):
    return cluster.run_admin_command("group", "update", "group0", **options)


def test_trimmed_write_is_restored_after_both_sites_are_lost(archive_url, start_cluster):
    cluster = start_cluster(archive=archive_url, **SMALL_JOURNAL)
    archive = Archive(cluster, archive_url)
    update_group(cluster, thinned_size="0", yes=True)
    first_point = cluster.create_bookmark()["point"]
    loads = [cluster.run_load(count=100)]
    cluster.create_bookmark()
    previous_write, write = cluster.list_writes(first_point, 50)["writes"][-2:]
    loads.append(cluster.run_load(count=5000))
    archive.wait_until_trimmed(write["point"])
    last_point = cluster.create_bookmark("last")["point"]
    status = archive.wait_for_point(last_point)
    assert status["gaps"] == [] and status["bytes"] > 0
    wait_until(lambda: "last" in [entry["name"] for entry in archive.list_group()["bookmarks"]], "the bookmark")
    cluster.kill_nodes(*cluster.get_node_names())

    with archive.export_point(previous_write["point"]) as previous, archive.export_point(write["point"]) as image:
        check_image(image, loads, previous=previous, writes={"writes": [write]})
    with archive.export_point(write["time"]) as image:
        assert image["time"] == write["time"]
    for at in ["last", "latest"]:
        with archive.export_point(at) as image:
            check_image(image, loads, all_acknowledged=True)
    assert "nearest offered point" in expect_failure(3, hash_export, archive, "999.1")


def test_history_spans_restores_and_volume_changes(start_cluster, archive_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}")
    archive = Archive(cluster, f"file://{archive_directory}")
    expected_hashes = dict([cluster.write_and_bookmark(), cluster.write_and_bookmark()])

    def record_new_point():
        point = cluster.create_bookmark()["point"]
        expected_hashes[point] = cluster.hash_point(point)
        return point

    cluster.run_admin_command("rollback", "group0", at=next(iter(expected_hashes)), yes=True)
    record_new_point()
    cluster.run_load(cluster.fail_over()["volumes"], count=100)
    record_new_point()
    cluster.run_admin_command("failback", "group0", yes=True)
    cluster.run_load(count=100)
    record_new_point()
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    update_group(cluster, thinned_size="0", yes=True, **SMALL_JOURNAL)
    cluster.run_load(count=3000)
    last_point = record_new_point()
    assert "host1-vol0" not in expected_hashes[last_point]
    assert archive.wait_for_point(last_point)["gaps"] == []
    assert {point: hash_export(archive, point) for point in expected_hashes} == expected_hashes


def test_attached_archive_has_a_base_and_resumes_after_a_gap(start_cluster, archive_directory):
    cluster = start_cluster(**SMALL_JOURNAL)
    archive = Archive(cluster, f"file://{archive_directory}")
    expected_hashes = {}
    for _ in range(2):
        unarchived_point = cluster.write_and_bookmark(2000)[0]
        cluster.run_load(count=3000)
        update_group(cluster, archive=archive.url)
        archive.wait_for_point(cluster.create_bookmark()["point"])
        point, expected_hashes[point] = cluster.write_and_bookmark()
        archive.wait_for_point(point)
        update_group(cluster, archive="none", yes=True)
        wait_until(lambda: cluster.get_group_status().get("archive") is None, "the detachment")
        expect_failure(3, hash_export, archive, unarchived_point)
    assert {point: hash_export(archive, point) for point in expected_hashes} == expected_hashes


def test_hung_store_and_lost_appliance_leave_no_gap(s3_server, start_cluster):
    cluster = start_cluster(archive="s3://archive", **SMALL_JOURNAL)
    archive = Archive(cluster, "s3://archive")
    update_group(cluster, thinned_size="0", yes=True)
    archive.wait_for_point(cluster.create_bookmark()["point"])
    s3_server.send_signal(signal.SIGSTOP)
    point, expected_hashes = cluster.write_and_bookmark()
    cluster.run_load(count=10000)
    archive.wait_until_trimmed(point)
    wait_until(lambda: "archive=s3://archive" in str(cluster.get_group_status()["reasons"]), "the warning", 180)
    assert cluster.get_group_status()["health"] != "ok"

    cluster.kill_nodes("recovery0")
    s3_server.send_signal(signal.SIGCONT)
    assert archive.wait_for_point(cluster.create_bookmark()["point"])["gaps"] == []
    assert hash_export(archive, point) == expected_hashes


def test_expiry_frees_the_space(start_cluster, archive_directory):
    def measure_log_bytes():
        try:
            return sum(path.stat().st_size for path in archive_directory.rglob("*-log-*"))
        except FileNotFoundError:
            return measure_log_bytes()

    cluster = start_cluster(archive=f"file://{archive_directory}")
    archive = Archive(cluster, f"file://{archive_directory}")
    old_point = cluster.write_and_bookmark(2000)[0]
    point, expected_hashes = cluster.write_and_bookmark(2000)
    archive.wait_for_point(point)
    log_bytes = measure_log_bytes()
    stream_directory = next(archive_directory.glob("groups/*/streams/*"))
    unjoined_path = stream_directory.with_name(f"{1:016x}") / "manifests" / f"{1:016x}"
    unjoined_path.parent.mkdir(parents=True)
    unjoined_path.touch()
    shorter_limits = {"retention": "4s", "archive_retention": "4s"}
    assert "archive" in expect_failure(1, update_group, cluster, **shorter_limits)
    update_group(cluster, yes=True, **shorter_limits)
    wait_until(lambda: measure_log_bytes() < log_bytes / 20, "the deletion of the expired log", 180)
    expect_failure(3, hash_export, archive, old_point)
    assert hash_export(archive, "latest") == expected_hashes
    wait_until(lambda: not unjoined_path.exists(), "the deletion of a stream that never joined")


def test_stored_sample_of_format_1_restores(scratch_directory):
    """An earlier build wrote it. It has merged logs, snapshots and a rollback."""
    sample = Path(__file__).with_name("samples") / "archive-format-1"
    for name, expected_hashes in json.loads((sample / "hashes.json").read_text()).items():
        options = {
            "key_file": sample / "key",
            "group": "group0",
            "at": name,
            "output_directory": scratch_directory / name,
        }
        (volume,) = run_tidemark("archive", "export", f"file://{sample}/store", **options)["volumes"]
        assert {volume["name"]: hashlib.sha256(Path(volume["path"]).read_bytes()).hexdigest()} == expected_hashes


def test_as_of_ignores_later_objects(archive_url, start_cluster):
    cluster = start_cluster(archive=archive_url)
    archive = Archive(cluster, archive_url)
    point, expected_hashes = cluster.write_and_bookmark()
    archive.wait_for_point(point)
    as_of_time = datetime.now(timezone.utc).isoformat()
    time.sleep(1)  # A store may round its times down to seconds.
    archive.wait_for_point(cluster.write_and_bookmark()[0])
    assert hash_export(archive, "latest", as_of=as_of_time) == expected_hashes
    assert hash_export(archive, "latest") != expected_hashes


def test_export_replaces_no_file_and_leaves_none_after_damage(start_cluster, archive_directory, scratch_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}")
    archive = Archive(cluster, f"file://{archive_directory}")
    archive.wait_for_first_snapshot_point()
    point, expected_hashes = cluster.write_and_bookmark()
    archive.wait_for_point(point)
    cluster.stop_cluster()
    assert hash_export(archive, point) == expected_hashes
    output_directory = scratch_directory / "output"
    output_directory.mkdir()
    existing_path = output_directory / "host1-vol0.raw"
    existing_path.write_text("text")
    assert "exists" in expect_failure(1, hash_export, archive, point, output_directory=output_directory)
    assert existing_path.read_text() == "text"

    existing_path.unlink()
    largest_path = max(archive_directory.rglob("*-log-*"), key=lambda path: path.stat().st_size)
    with largest_path.open("r+b") as file:
        file.write(bytes(largest_path.stat().st_size * 3 // 4))
    assert "damaged" in expect_failure(1, hash_export, archive, point, output_directory=output_directory)
    assert list(output_directory.iterdir()) == []


def test_unusable_archive_is_refused_with_its_cause(s3_server, start_cluster, scratch_directory):
    cluster = start_cluster(archive="s3://archive/first")
    archive = Archive(cluster, "s3://archive/first")
    assert "s3://BUCKET/PREFIX" in expect_failure(2, update_group, cluster, archive="/srv/archive")
    assert "archive_retention" in expect_failure(2, update_group, cluster, archive_retention="1h")
    assert "NoSuchBucket" in expect_failure(1, update_group, cluster, archive="s3://missing")
    assert "No such file" in expect_failure(1, update_group, cluster, archive=f"file://{scratch_directory}/missing")
    assert cluster.get_group_status()["archive"]["url"] == archive.url

    assert "exists" in expect_failure(1, run_tidemark, "archive", "create-key", archive.key_path)
    archive.key_path.unlink()
    run_tidemark("archive", "create-key", archive.key_path)
    assert "not this archive's key" in expect_failure(1, archive.list_group)
    assert "not this archive's key" in expect_failure(1, update_group, cluster, archive=archive.url)


def test_writes_that_a_failover_abandons_are_exported_from_its_undo_bookmark(archive_directory, start_cluster):
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, mode="sync", volumes_per_host=1, volume_size="4MiB", rtt="4ms")
    archive = Archive(cluster, url)
    model = VolumeModel(cluster.get_volumes())
    point = cluster.create_bookmark()["point"]
    archive.wait_for_point(point)
    cluster.kill_nodes("host1")  # No point of both hosts has the next writes.
    model.write_blocks(host="host0")

    name = cluster.fail_over(at=point)["undo_bookmark"]
    wait_until(lambda: name in [entry["name"] for entry in archive.list_group()["bookmarks"]], "the bookmark")
    assert hash_export(archive, name) == model.get_hashes()
