"""The errors about points of a group with standby hosts."""

import pytest

from harness import CommandError, parse_point

CLUSTER_OPTIONS = {"standby": True, "hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB"}


@pytest.mark.parametrize("has_archive", [False, True])
def test_point_that_is_not_offered_names_the_nearest_offered_point(start_cluster, archive_directory, has_archive):
    cluster = start_cluster(**CLUSTER_OPTIONS, archive=f"file://{archive_directory}" if has_archive else None)
    cluster.write_and_bookmark(10)
    with pytest.raises(CommandError, match=r"nearest offered point before: \d"):
        cluster.run_admin_command("point", "resolve", "group0", at="1000.1")


@pytest.mark.parametrize("attempt", range(4))
def test_switchover_after_restart(start_cluster, attempt):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"appliances": 1 + attempt % 2 * 2})
    cluster.write_and_bookmark(10)
    for _ in range(3):
        cluster.wait_for_switchover_readiness()
        names = cluster.get_node_names(site=cluster.journal_site, role="appliance", direction=cluster.active_direction)
        cluster.kill_nodes(*names)
        cluster.start_nodes(*names)
        cluster.switch_over()


def test_latest_does_not_go_back_after_a_switchover(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    for _ in range(2):
        cluster.wait_for_switchover_readiness()
        cluster.switch_over()
        point, _ = cluster.write_and_bookmark(10)
    cluster.wait_for_switchover_readiness()
    cluster.set_link(down=True)
    cluster.fail_over()
    cluster.switch_over()
    for command in (("point", "resolve"), ("image", "open")):
        with pytest.raises(CommandError, match="no point since the last change of sites"):
            cluster.run_admin_command(*command, "group0", at="latest")
    cluster.set_link(up=True)
    cluster.wait_for_group_status(lagging=False)
    latest = cluster.run_admin_command("point", "resolve", "group0", at="latest")
    assert parse_point(latest["point"]) > parse_point(point)
