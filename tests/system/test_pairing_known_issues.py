"""Open bugs of standby hosts. Each test calls pytest.fail only for its bug's symptom."""

import pytest

from harness import CommandError, hash_volumes
from test_lost_switchovers import back_up_sites, restore_sites, switch_over_and_write
from test_switchover import start_site

CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the lost site can grow the standby volume")
def test_switchover_after_a_growth_that_the_standby_direction_has_missed(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, standby=True)
    cluster.wait_for_switchover_readiness()
    cluster.kill_nodes("source0-reverse")
    cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "8MiB")
    cluster.create_bookmark()
    cluster.kill_site("source")
    expected_hashes = hash_volumes(cluster.fail_over())
    try:
        assert hash_volumes(cluster.switch_over()) == expected_hashes
    except CommandError as error:
        assert "lack the last change" in str(error)
        pytest.fail(str(error))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the restored journal is a standby's")
def test_site_that_is_restored_to_its_time_as_production_fails_over(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, standby=True)
    point, expected_hashes = cluster.write_and_bookmark(10)
    switch_over_and_write(cluster, 0)
    backup = back_up_sites(cluster, "recovery")
    switch_over_and_write(cluster, 1)
    cluster.kill_site("source")
    restore_sites(cluster, backup, "recovery")
    start_site(cluster, "recovery")
    assert cluster.hash_point(point) == expected_hashes
    try:
        assert hash_volumes(cluster.fail_over(at=point)) == expected_hashes
    except CommandError as error:
        assert "is in the journal at the production site" in str(error)
        pytest.fail(str(error))
