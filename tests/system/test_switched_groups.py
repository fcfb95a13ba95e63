"""Site-wide commands after a switchover."""

import functools

import pytest

from harness import CommandError, hash_volumes, wait_until
from harness.archive import Archive, hash_export

CLUSTER_OPTIONS = {"volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


def test_failover_of_all_groups_needs_only_the_surviving_site(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, standby=True)
    cluster.switch_over()
    _, hashes = cluster.write_and_bookmark(100)
    cluster.kill_site("recovery")
    (failover,) = cluster.run_admin_command("failover", all=True, yes=True)["groups"]
    assert hash_volumes(failover) == hashes


def archive_both_directions(start_cluster, archive_directory, has_growth=False):
    """Returns a new cluster without a group, the archive, and the hashes of each bookmark. Both directions have one."""
    url = f"file://{archive_directory}"
    old_cluster = start_cluster(**CLUSTER_OPTIONS, standby=True, archive=url)
    archive = Archive(old_cluster, url)
    if has_growth:
        old_cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "8MiB")
    expected_hashes = {}
    for name in ["forward", "reverse"]:
        if expected_hashes:
            old_cluster.wait_for_switchover_readiness()
            old_cluster.switch_over()
        old_cluster.run_load(count=100)
        old_cluster.create_bookmark(name)
        expected_hashes[name] = wait_until(functools.partial(hash_export, archive, name), f"bookmark={name}")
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
    assert hash_volumes(cluster.fail_over(at="forward")) == expected_hashes["forward"]
    wait_until(lambda: not cluster.get_group_status(site="recovery").get("fetching_hosts"), "the end of the fetch")
    assert cluster.hash_new_point() == expected_hashes["forward"]

    assert cluster.run_admin_command("archive", "scrub", "group0")["ok"]
    min(archive_directory.rglob("*-log-*"), key=lambda path: path.stat().st_mtime).write_bytes(b"")
    with pytest.raises(CommandError, match="is damaged"):
        cluster.run_admin_command("archive", "scrub", "group0")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the directions record a growth at different GSNs")
def test_import_offers_the_other_direction_after_a_growth(start_cluster, archive_directory):
    cluster, archive, expected_hashes = archive_both_directions(start_cluster, archive_directory, has_growth=True)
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
