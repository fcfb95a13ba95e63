"""Open bugs of standby hosts. Each test calls pytest.fail only for its bug's symptom."""

import pytest

from harness import CommandError, hash_volumes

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
