"""Archives whose damage or backlog is not reported, or that do not resume."""

import contextlib
import functools
import itertools
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from harness import CommandError, hash_volumes, parse_point, wait_until
from harness.archive import Archive, hash_export
from harness.production_storage import fill_file_system, write_export
from harness.site_restores import APPLIANCES, MEMBERS, restore_directories
from harness.small_disks import fill_disks
from test_archive_forks import list_directory_ids
from test_archived_point_reuse import make_archive_unreadable

MIB = 1 << 20
SMALL_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "volume_size": "4MiB", "rtt": "2ms"}


@pytest.fixture
def start_archived_cluster(start_cluster, archive_directory):
    def start_with_archive(**options):
        url = f"file://{archive_directory}"
        cluster = start_cluster(archive=url, **SMALL_OPTIONS, **options)
        archive = Archive(cluster, url)
        archive.wait_for_first_snapshot_point()
        return cluster, archive

    return start_with_archive


def write_volume(cluster):
    write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(4 * MIB))
    return cluster.create_bookmark()["point"]


def test_scrub_replaces_a_damaged_manifest(start_archived_cluster, archive_directory):
    cluster, archive = start_archived_cluster()
    write_volume(cluster)
    cluster.run_admin_command("group", "pause", "group0")
    time.sleep(15)  # The stream's last upload.
    point = cluster.get_group_status()["archive"]["latest_point"]
    path = min(archive_directory.glob("groups/*/streams/*/manifests/*"))
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    assert cluster.run_admin_command("archive", "scrub", "group0")["ok"]
    assert min(path.parent.iterdir()) < path
    assert hash_export(archive, point) == cluster.hash_production()


def test_bookmark_list_warns_of_an_unreadable_archive(start_archived_cluster, archive_directory):
    cluster, archive = start_archived_cluster(journal_size="4MiB")
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    point = write_volume(cluster)
    archive.wait_for_point(point)

    def is_trimmed():
        write_volume(cluster)
        return parse_point(cluster.run_admin_command("point", "list", "group0")["journal_first"]) > parse_point(point)

    def list_warnings():
        return cluster.run_admin_command("bookmark", "list", "group0").get("warnings", [])

    wait_until(is_trimmed, f"the trim of point={point}")
    assert not list_warnings()
    with make_archive_unreadable(cluster, archive_directory):
        assert "cannot read archive" in str(wait_until(list_warnings, "the warning", 20))


def test_health_reports_unarchived_history_after_a_switchover(start_archived_cluster):
    cluster, _ = start_archived_cluster(standby=True, appliances=1)
    path = Path(cluster.get_node("recovery0")["config"])
    path.write_text(re.sub(r"archive\.key", "missing.key", path.read_text()))
    cluster.stop_nodes("recovery0")
    cluster.start_nodes("recovery0")
    write_volume(cluster)
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()
    expected_reason = "in the other direction, writing to archive"
    wait_until(lambda: expected_reason in str(cluster.get_group_status()["reasons"]), "the reason", 30)
    assert cluster.get_group_status()["health"] != "ok"


def test_full_store_expires_history(mount_small_disk, archive_directory, start_archived_cluster):
    mount_small_disk(archive_directory)
    cluster, archive = start_archived_cluster(retention="30s")
    for _ in range(12):
        write_volume(cluster)
        time.sleep(2)
    with fill_file_system(archive_directory):
        for _ in range(100):
            with contextlib.suppress(OSError), open(archive_directory / "other-data", "ab", buffering=0) as file:
                file.write(bytes(64 * MIB))
            time.sleep(0.1)
        cluster.run_admin_command("group", "update", "group0", retention="10s", archive_retention="10s", yes=True)
        wait_until(lambda: os.statvfs(archive_directory).f_bavail * 4096 > 16 * MIB, "the expiry", 40)
        point = write_volume(cluster)
        assert wait_until(lambda: hash_export(archive, point), "the next upload") == cluster.hash_production()


@pytest.mark.parametrize("host_count", [1, 2])
def test_store_that_a_burst_has_filled_resumes(mount_small_disk, archive_directory, start_cluster, host_count):
    mount_small_disk(archive_directory)
    url = f"file://{archive_directory}"
    volume_mib = 32 // host_count
    options = {"hosts": host_count, "volume_size": f"{volume_mib}MiB", "appliances": 1, "retention": "20s"}
    cluster = start_cluster(archive=url, **SMALL_OPTIONS | options)
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    for index in range(10 * volume_mib // 4):
        for volume in cluster.get_volumes():
            write_export(volume["nbd_uri"], os.urandom(4 * MIB), index * 4 % volume_mib * MIB)
    point = cluster.create_bookmark()["point"]
    wait_until(lambda: cluster.get_group_status()["archive"]["failing"], "the full store")
    archive.wait_for_point(point)
    assert hash_export(archive, "latest") == cluster.hash_production()


def test_store_that_unequal_hosts_have_filled_resumes(mount_small_disk, archive_directory, start_cluster):
    mount_small_disk(archive_directory)
    fill_disks([archive_directory], 80 * MIB)
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, **SMALL_OPTIONS | {"hosts": 2, "appliances": 1, "retention": "4s"})
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    volumes = cluster.get_volumes()
    points = []
    for _ in range(100):
        for volume, write_mib in zip(volumes, [1, 4]):
            write_export(volume["nbd_uri"], os.urandom(write_mib * MIB))
        points.append(cluster.create_bookmark()["point"])
    # These rounds have 100 MiB. Each expiry frees about 20 MiB, and takes 20 s.
    for point in points[:21:5]:
        archive.wait_for_point(point)


def test_idle_streams_reserve_no_space_in_the_store(mount_small_disk, archive_directory, start_cluster):
    mount_small_disk(archive_directory)
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, **SMALL_OPTIONS | {"hosts": 6, "volume_size": "64MiB", "appliances": 1})
    archive = Archive(cluster, url)
    for _ in range(3):
        for volume in cluster.get_volumes():
            write_export(volume["nbd_uri"], os.urandom(4096))
        assert not archive.wait_for_point(cluster.create_bookmark()["point"])["failing"]


def test_store_that_fills_during_a_gap_keeps_its_newest_point(mount_small_disk, archive_directory, start_cluster):
    mount_small_disk(archive_directory)
    url = f"file://{archive_directory}"
    options = {"hosts": 2, "volume_size": "8MiB", "appliances": 1, "retention": "10s"}
    cluster = start_cluster(archive=url, **SMALL_OPTIONS | options)
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    fill_disks([archive_directory], 100 * MIB)
    write_volume(cluster)
    point = cluster.create_bookmark()["point"]
    archive.wait_for_point(point)
    nbd_uri = cluster.get_volumes(host="host0")[0]["nbd_uri"]
    cluster.kill_nodes("host1")
    for index in range(200):
        write_export(nbd_uri, os.urandom(MIB), index % 8 * MIB)
        time.sleep(0.07)
    cluster.start_nodes("host1")
    later_point = wait_until(cluster.create_bookmark, "a point after the gap")["point"]
    for _ in range(15):
        time.sleep(2)
        ranges = wait_until(archive.list_group, "the listing")["ranges"]
        assert any(parse_point(entry["last"]) >= parse_point(point) for entry in ranges)
    archive.wait_for_point(later_point)
    assert hash_export(archive, "latest") == cluster.hash_production()


def test_latest_point_is_not_in_a_trimmed_gap(mount_small_disk, archive_directory, start_cluster):
    mount_small_disk(archive_directory)
    url = f"file://{archive_directory}"
    options = {"hosts": 2, "appliances": 1, "journal_size": "4MiB"}
    cluster = start_cluster(archive=url, **SMALL_OPTIONS | options)
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    fill_disks([archive_directory], 32 * MIB)
    cluster.kill_nodes("host1")
    nbd_uri = cluster.get_volumes(host="host0")[0]["nbd_uri"]

    def is_store_full():
        write_export(nbd_uri, os.urandom(4 * MIB))
        return cluster.get_group_status(site="recovery")["archive"]["failing"]

    wait_until(is_store_full, "the full store")
    cluster.start_nodes("host1")
    later_point = wait_until(cluster.create_bookmark, "a point after the gap")["point"]
    write_volume(cluster)
    write_volume(cluster)
    archive.wait_until_trimmed(later_point)
    # Until its next upload, the returned stream limits the archived point.
    time.sleep(10)

    def is_last_point_reported():
        archived_point = cluster.get_group_status(site="recovery")["archive"]["latest_point"]
        return archived_point == archive.list_group()["ranges"][-1]["last"]

    wait_until(is_last_point_reported, "the archive's last point in the status")


def rebuild_recovery_site(cluster, archive, *arguments):
    restore_directories(cluster, dict.fromkeys(APPLIANCES + MEMBERS))
    return wait_until(
        lambda: cluster.run_admin_command("group", "create", "group0", *arguments, archive=archive.url), "the group"
    )


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_site_that_is_rebuilt_empty_gets_its_bookmarks_back(start_archived_cluster, archive_directory, mode):
    cluster, archive = start_archived_cluster(mode=mode)
    lost_id = archive.list_group()["id"]
    write_export(cluster.get_volumes()[0]["nbd_uri"], os.urandom(MIB))
    cluster.create_bookmark("good")
    expected_hashes = cluster.hash_production()
    wait_until(lambda: hash_export(archive, "good"), "the archived bookmark")
    write_volume(cluster)
    later_hashes = cluster.hash_production()
    assert "warnings" not in rebuild_recovery_site(cluster, archive, "host0:host0-vol0", f"--mode={mode}")
    later_point = wait_until(cluster.create_bookmark, "a point of the new group")["point"]
    assert [cluster.hash_point("good"), cluster.hash_point(later_point)] == [expected_hashes, later_hashes]
    assert archive.wait_for_point(later_point)["gaps"] == []
    (new_id,) = list_directory_ids(archive_directory) - {lost_id}
    assert hash_export(archive, later_point, group=new_id) == later_hashes
    cluster.wait_for_group_status(health="ok")

    cluster.run_admin_command("rollback", "group0", at="good", yes=True)
    assert cluster.hash_production() == expected_hashes
    write_volume(cluster)
    assert hash_volumes(cluster.fail_over(at="good")) == expected_hashes
    wait_until(lambda: cluster.run_admin_command("failback", "group0", yes=True), "the failback")
    assert cluster.hash_production() == cluster.hash_new_point() == expected_hashes


def test_site_that_is_rebuilt_with_other_volumes_warns_of_its_archived_points(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, **SMALL_OPTIONS | {"volumes_per_host": 2})
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    assert "other volumes" in str(rebuild_recovery_site(cluster, archive, "host0:host0-vol1")["warnings"])
    assert wait_until(cluster.hash_new_point, "a point").keys() == {"host0-vol1"}


def test_import_gives_a_volume_to_the_group_with_the_latest_point(start_archived_cluster):
    cluster, archive = start_archived_cluster()
    # The directories are listed in the order of their random identifiers.
    for previous_name, name in itertools.pairwise(f"group{index}" for index in range(4)):
        cluster.run_admin_command("group", "delete", previous_name, yes=True)
        wait_until(
            functools.partial(cluster.run_admin_command, "group", "create", name, "host0", archive=archive.url), name
        )
        wait_until(functools.partial(hash_export, archive, "latest", group=name), f"a point of group={name}")
    cluster.run_admin_command("group", "delete", "group3", yes=True)
    with pytest.raises(CommandError, match="imported_group_count=1") as failure:
        cluster.run_admin_command("archive", "import", archive.url, key_file=archive.key_path, yes=True)
    assert failure.value.message.count("is in group=group3") == 3


def test_store_that_several_groups_have_filled_resumes(mount_small_disk, archive_directory, start_cluster):
    mount_small_disk(archive_directory)
    fill_disks([archive_directory], 120 * MIB)
    url = f"file://{archive_directory}"
    options = {"volumes_per_host": 3, "volume_size": "8MiB", "appliances": 1}
    cluster = start_cluster(**SMALL_OPTIONS | options)
    volumes = cluster.get_volumes()
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    names = [f"group{index}" for index in range(len(volumes))]
    for name, volume in zip(names, volumes):
        arguments = ("group", "create", name, f"host0:{volume['name']}", "--journal-copies=1", "--retention=2s")
        wait_until(functools.partial(cluster.run_admin_command, *arguments, archive=url), name)
    archive = Archive(cluster, url)
    for name in names:
        wait_until(functools.partial(hash_export, archive, "latest", group=name), f"a point of group={name}")
    for index in range(12):
        for volume in volumes:
            write_export(volume["nbd_uri"], os.urandom(4 * MIB), index % 2 * 4 * MIB)
    expected_hashes = [hash_volumes({"volumes": [volume]}) for volume in volumes]
    wait_until(
        lambda: [hash_export(archive, "latest", group=name) for name in names] == expected_hashes, "the uploads", 300, 2
    )


def find_stream_with_largest_log(archive_directory):
    return max(archive_directory.rglob("*-log-*"), key=lambda path: path.stat().st_size).parents[1]


@contextlib.contextmanager
def mount_read_only(directory):
    subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_stream_without_coverage_stops_no_upload_to_a_half_full_store(
    mount_small_disk, archive_directory, start_cluster
):
    mount_small_disk(archive_directory)
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, **SMALL_OPTIONS | {"hosts": 2, "appliances": 1})
    archive = Archive(cluster, url)
    write_export(cluster.get_volumes(host="host1")[0]["nbd_uri"], os.urandom(MIB))
    archive.wait_for_point(cluster.create_bookmark()["point"])
    directory = find_stream_with_largest_log(archive_directory)
    archive.wait_for_point([write_volume(cluster) for _ in range(25)][-1])
    cluster.create_bookmark("later")
    wait_until(lambda: hash_export(archive, "later"), "a later definition")
    fill_disks([archive_directory], 60 * MIB)
    cluster.stop_nodes("recovery0")
    with mount_read_only(directory):
        cluster.start_nodes("recovery0")
        point = wait_until(lambda: write_volume(cluster), "a point")
        assert wait_until(lambda: hash_export(archive, point, exclude_host="host1"), "the upload of host0")


def test_gap_of_a_removed_host_is_temporary_until_its_upload(mount_small_disk, archive_directory, start_cluster):
    mount_small_disk(archive_directory)
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, **SMALL_OPTIONS | {"hosts": 2, "appliances": 1, "journal_size": "4MiB"})
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    archive = Archive(cluster, url)
    write_export(cluster.get_volumes(host="host1")[0]["nbd_uri"], os.urandom(MIB))
    archive.wait_for_point(cluster.create_bookmark()["point"])

    def list_gap_kinds():
        return {gap["reason"].partition(":")[0] for gap in cluster.list_points()["gaps"]}

    with mount_read_only(find_stream_with_largest_log(archive_directory) / "objects"):
        wait_until(lambda: cluster.get_group_status()["archive"]["failing"], "the failure of the upload")
        cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
        point = cluster.create_bookmark()["point"]
        for _ in range(3):
            write_volume(cluster)
        archive.wait_until_trimmed(point)
        wait_until(lambda: hash_export(archive, point), "the upload of host0")
        wait_until(lambda: cluster.hash_point(point), "the archived point at the site")
        assert list_gap_kinds() == {"archiving"}
    wait_until(lambda: not list_gap_kinds(), "the upload of host1")
