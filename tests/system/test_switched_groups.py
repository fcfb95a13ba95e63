"""Site-wide commands after a switchover."""

import contextlib
import functools
import os

import pytest

from harness import CommandError, hash_volumes, wait_until
from harness.archive import Archive, hash_export
from harness.production_storage import write_export
from test_archive_known_issues import mount_read_only

CLUSTER_OPTIONS = {"volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


def test_failover_of_all_groups_needs_only_the_surviving_site(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, standby=True)
    cluster.switch_over()
    _, hashes = cluster.write_and_bookmark(100)
    cluster.kill_site("recovery")
    (failover,) = cluster.run_admin_command("failover", all=True, yes=True)["groups"]
    assert hash_volumes(failover) == hashes


def archive_both_directions(start_cluster, archive_directory, volume_command=(), prepare_loss=None):
    """Returns a new cluster without a group, the archive, and the hashes of each bookmark. Both directions have one."""
    url = f"file://{archive_directory}"
    old_cluster = start_cluster(**CLUSTER_OPTIONS, standby=True, archive=url)
    archive = Archive(old_cluster, url)
    if volume_command:
        archive.wait_for_first_snapshot_point()
        old_cluster.run_admin_command("volume", *volume_command)
    expected_hashes = {}
    for name in ["forward", "reverse"]:
        if expected_hashes:
            old_cluster.wait_for_switchover_readiness()
            old_cluster.switch_over()
        write_export(old_cluster.get_volumes()[0]["nbd_uri"], os.urandom(1 << 20))
        old_cluster.create_bookmark(name)
        expected_hashes[name] = wait_until(functools.partial(hash_export, archive, name), f"bookmark={name}")
    with prepare_loss(old_cluster, archive) if prepare_loss else contextlib.nullcontext():
        old_cluster.kill_nodes(*old_cluster.get_node_names())
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    return cluster, archive, expected_hashes


def import_group(cluster, archive, **options):
    return cluster.run_admin_command("archive", "import", archive.url, key_file=archive.key_path, yes=True, **options)


def test_import_offers_the_bookmarks_of_both_directions(start_cluster, archive_directory):
    cluster, archive, expected_hashes = archive_both_directions(start_cluster, archive_directory)
    assert "warnings" not in import_group(cluster, archive)
    assert {name: cluster.hash_point(name) for name in expected_hashes} == expected_hashes
    assert cluster.hash_point("latest") == expected_hashes["reverse"]
    with cluster.open_image("forward", exclude_host="standby1") as image:
        assert hash_volumes(image) == {"host0-vol0": expected_hashes["forward"]["host0-vol0"]}
    assert hash_volumes(cluster.fail_over(at="forward")) == expected_hashes["forward"]
    wait_until(lambda: not cluster.get_group_status(site="recovery").get("fetching_hosts"), "the end of the fetch")
    assert cluster.hash_new_point() == expected_hashes["forward"]

    assert cluster.run_admin_command("archive", "scrub", "group0")["ok"]
    min(archive_directory.rglob("*-log-*"), key=lambda path: path.stat().st_mtime).write_bytes(b"")
    with pytest.raises(CommandError, match="is damaged"):
        cluster.run_admin_command("archive", "scrub", "group0")


def test_import_offers_no_point_with_a_removed_volume(start_cluster, archive_directory):
    removal = ("remove", "group0", "host1-vol0", "--yes")
    cluster, archive, expected_hashes = archive_both_directions(start_cluster, archive_directory, removal)
    assert "its other site" in str(import_group(cluster, archive)["warnings"])
    with contextlib.suppress(CommandError):
        assert cluster.hash_point("forward") == expected_hashes["forward"]


def test_import_takes_the_direction_with_the_latest_archived_point(mount_small_disk, archive_directory, start_cluster):
    mount_small_disk(archive_directory)

    def has_newer_definition(archive):
        with archive.export_point("latest") as result:
            return "not uploaded yet" in str(result.get("warnings"))

    @contextlib.contextmanager
    def switch_back_without_uploads(old_cluster, archive):
        first_log_path = min(archive_directory.rglob("*-log-*-0"), key=lambda path: path.stat().st_mtime)
        with mount_read_only(first_log_path.parents[1]):
            old_cluster.wait_for_switchover_readiness()
            old_cluster.switch_over()
            wait_until(lambda: has_newer_definition(archive), "the new definition")
            yield

    cluster, archive, expected_hashes = archive_both_directions(
        start_cluster, archive_directory, prepare_loss=switch_back_without_uploads
    )
    import_group(cluster, archive)
    assert hash_volumes(cluster.fail_over()) == expected_hashes["reverse"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the directions record a growth at different GSNs")
def test_import_offers_the_other_direction_after_a_growth(start_cluster, archive_directory):
    growth = ("grow", "group0", "host0-vol0", "8MiB")
    cluster, archive, expected_hashes = archive_both_directions(start_cluster, archive_directory, growth)
    (warning,) = import_group(cluster, archive)["warnings"]
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    import_group(cluster, archive, group=warning.partition("--group ")[2].partition("`")[0])
    assert cluster.hash_point("forward") == expected_hashes["forward"]
    if "forward" not in [bookmark["name"] for bookmark in bookmarks if bookmark["offered"]]:
        pytest.fail("the first import does not offer bookmark=forward")


@pytest.mark.parametrize("switches_over", [False, True])
def test_rollback_restores_an_imported_point_of_a_reverse_direction(start_cluster, archive_directory, switches_over):
    url = f"file://{archive_directory}"
    old_cluster = start_cluster(**CLUSTER_OPTIONS, hosts=1, standby=True, archive=url)
    archive = Archive(old_cluster, url)
    old_cluster.switch_over()
    point, expected_hashes = old_cluster.write_and_bookmark(100)
    archive.wait_for_point(point)
    old_cluster.kill_nodes(*old_cluster.get_node_names())

    cluster = start_cluster(**CLUSTER_OPTIONS, hosts=1, standby=True)
    cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
    cluster.run_admin_command("archive", "import", url, key_file=archive.key_path, yes=True)
    cluster.fail_over()
    wait_until(lambda: not cluster.get_group_status().get("fetching_hosts"), "the fetch from the archive")
    cluster.run_admin_command("failback", "group0", host="standby0=host0", yes=True)
    cluster.run_admin_command("standby", "add", "group0", "host0=standby0", overwrite=True)
    cluster.wait_for_switchover_readiness()
    if switches_over:
        cluster.switch_over()
    cluster.run_load(count=100)
    assert cluster.hash_production() != expected_hashes
    cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert cluster.hash_production() == expected_hashes


def test_passive_direction_of_a_healthy_group_is_not_critical(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, hosts=1, standby=True)

    def check_directions(active_direction, passive_direction):
        cluster.wait_for_switchover_readiness()
        cluster.wait_for_group_status(health="ok", passive=False, direction=active_direction)
        for site_option in ({}, {"site": "source"}, {"site": "recovery"}):
            status = cluster.run_admin_command("group", "status", "group0", direction=passive_direction, **site_option)
            assert (status["health"], status["passive"], status["failover_ready"]) == ("unknown", True, None), status
            assert "this direction is passive" in status["reasons"][0]

    check_directions("forward", "reverse")
    cluster.switch_over()
    check_directions("reverse", "forward")
