"""Site-wide commands after a switchover."""

import pytest

from harness import hash_volumes, wait_until
from harness.archive import Archive

CLUSTER_OPTIONS = {"volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


def test_failover_of_all_groups_needs_only_the_surviving_site(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, standby=True)
    cluster.switch_over()
    _, hashes = cluster.write_and_bookmark(100)
    cluster.kill_site("recovery")
    (failover,) = cluster.run_admin_command("failover", all=True, yes=True)["groups"]
    assert hash_volumes(failover) == hashes


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an imported group has one direction's streams")
def test_import_offers_the_bookmarks_of_both_directions(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    old_cluster = start_cluster(**CLUSTER_OPTIONS, standby=True, archive=url)
    archive = Archive(old_cluster, url)
    earlier_point, earlier_hashes = old_cluster.write_and_bookmark(100)
    archive.wait_for_point(earlier_point)
    old_cluster.switch_over()
    archive.wait_for_point(old_cluster.write_and_bookmark(100)[0])
    old_cluster.kill_nodes(*old_cluster.get_node_names())
    cluster = start_cluster(**CLUSTER_OPTIONS)

    def replace_group(**options):
        cluster.run_admin_command("group", "delete", "group0", yes=True, force=True)
        return cluster.run_admin_command("archive", "import", url, key_file=archive.key_path, yes=True, **options)

    (warning,) = replace_group()["warnings"]
    points = [bookmark["point"] for bookmark in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]]
    replace_group(group=warning.partition("--group ")[2].partition("`")[0])
    with cluster.open_image(earlier_point) as image:
        assert hash_volumes(image) == earlier_hashes
    if earlier_point not in points:
        pytest.fail(f"the first import lacks the bookmark of point={earlier_point}")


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
