"""Open bugs of standby hosts. Each test calls pytest.fail only for its bug's symptom."""

import pytest

from harness import CommandError, hash_volumes
from harness.archive import Archive, hash_export

CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="`standby add` derives the pairing's id from the active direction"
)
def test_archive_has_one_history_after_standby_hosts_are_added_again(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(**CLUSTER_OPTIONS, standby=True, archive=url)
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()
    archive.wait_for_first_snapshot_point()
    cluster.run_admin_command("standby", "remove", "group0", yes=True, force=True)
    cluster.run_admin_command("standby", "add", "group0", "standby0=host0", overwrite=True)
    point, expected_hashes = cluster.write_and_bookmark(100)
    archive.wait_for_point(point)
    try:
        assert hash_export(archive, point) == expected_hashes
    except CommandError as error:
        if "2 groups named group0" not in str(error):
            raise
        pytest.fail(f"the name selects no history: {error}")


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
