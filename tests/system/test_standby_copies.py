"""Restores of a group while a standby appliance has only the new writes of a lost appliance's copies."""

import pytest

from harness import wait_until

JOURNAL_BYTES = 16 << 20
# Incompressible 64 KiB writes, so that the journal grows by what is written.
BULK_WRITES = {"write_size": "64KiB", "compressible_percent": 0, "log_fraction": 0}


def list_copy_appliances(cluster):
    return [copy["appliance"] for copy in cluster.get_group_status(site="recovery")["copies"]]


def fill_volumes(cluster, fill_count):
    for _ in range(fill_count):
        cluster.run_load(fill=True, **BULK_WRITES)
        cluster.create_bookmark()


@pytest.mark.parametrize("is_restore_trimmed", [False, True])
@pytest.mark.parametrize("is_join_trimmed", [False, True])
@pytest.mark.parametrize("workflow", ["rollback", "failover"])
def test_standby_completes_its_copy_after_a_restore(start_cluster, workflow, is_join_trimmed, is_restore_trimmed):
    cluster = start_cluster(
        hosts=1, volumes_per_host=1, volume_size="8MiB", appliances=3, journal_size=JOURNAL_BYTES, rtt="2ms"
    )
    fill_volumes(cluster, 1)
    point = cluster.create_bookmark(hold="1h")["point"]
    expected_hashes = cluster.hash_production()
    fill_volumes(cluster, 1)
    cluster.wait_for_group_status(site="recovery", degraded=False)
    lost_appliance, complete_appliance = list_copy_appliances(cluster)
    (standby,) = {"recovery0", "recovery1", "recovery2"} - {lost_appliance, complete_appliance}
    cluster.kill_nodes(lost_appliance)
    wait_until(lambda: "suffix_started" in cluster.read_log(standby), "the standby's join")
    fill_volumes(cluster, 3 if is_join_trimmed else 0)

    if workflow == "rollback":
        cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    else:
        cluster.fail_over(at=point)
        cluster.run_admin_command("failback", "group0", yes=True)
    assert cluster.hash_production() == expected_hashes
    fill_volumes(cluster, 3 if is_restore_trimmed else 0)

    wait_until(lambda: "backfill_finished" in cluster.read_log(standby), "the standby's backfill", 120)
    cluster.wait_for_group_status(site="recovery", degraded=False)
    cluster.kill_nodes(complete_appliance)
    assert cluster.hash_point(point) == expected_hashes
    assert cluster.hash_new_point(hold="1h") == cluster.hash_production()
