"""Open bugs of takeovers and standby hosts. Each test calls pytest.fail only for its bug's symptom."""

import pytest

from harness import CommandError, wait_until
from harness.archive import Archive, hash_export

CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the other site restores the source records")
def test_takeover_after_the_loss_of_the_other_site_and_of_the_local_etcd(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    _, expected_hashes = cluster.write_and_bookmark(100)
    cluster.fail_over(planned=True)
    cluster.kill_site("recovery")
    etcd_names = cluster.get_node_names(site="source", role="etcd")
    cluster.kill_nodes(*etcd_names)
    for name in etcd_names:
        cluster.replace_data_directory(name)
    cluster.start_nodes(*etcd_names)
    wait_until(lambda: cluster.run_admin_command("site", "recover", site="source", yes=True), "the site's recovery")

    def request_takeover():
        try:
            return cluster.run_admin_command("group", "takeover", "group0", site="source", yes=True)
        except CommandError as error:
            if "the group is still being created" in str(error):
                pytest.fail(f"the takeover is refused: {error}")
            raise

    wait_until(request_takeover, "the takeover")
    assert cluster.hash_production() == expected_hashes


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
