"""A restore runs while a backup is down and a standby stores the new writes. Then the primary is lost."""

import pytest

from harness import parse_point, wait_until
from harness.archive import Archive
from harness.contract import VolumeModel
from harness.restores import roll_back

MIB = 1 << 20
OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 3, "volume_size": "4MiB", "rtt": "2ms"}


def kill_backup(cluster):
    """Returns the names of the backup and the primary, once the standby is a partial member."""
    copies = cluster.wait_for_group_status(site="recovery", degraded=False)["copies"]
    members = sorted((copy for copy in copies if copy["in_sync_count"]), key=lambda copy: copy["primary_count"])
    backup, primary = (copy["appliance"] for copy in members)
    cluster.kill_nodes(backup)
    wait_until(lambda: "partial_members=recovery" in cluster.read_log(primary), "the standby's suffix")
    return backup, primary


@pytest.mark.parametrize("is_failed_over", [False, True], ids=["rollback", "failover"])
def test_returning_backup_keeps_the_target_that_the_standby_needs(start_cluster, is_failed_over):
    cluster = start_cluster(journal_size="2MiB", **OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    if is_failed_over:
        model.volumes = cluster.fail_over()["volumes"]
    first_point = cluster.create_bookmark()["point"]
    model.write_extents("host0-vol0", [(0, 4096)])
    target_contents = model.contents
    model.write_extents("host0-vol0", [(0, 4096)] * 20)
    cluster.create_bookmark()
    target = cluster.list_writes(first_point, 1)["writes"][0]["point"]  # No bookmark keeps it.

    backup, primary = kill_backup(cluster)
    model.contents = target_contents
    if is_failed_over:
        model.volumes = cluster.fail_over(at=target)["volumes"]
    else:
        roll_back(cluster, target)
    restored_point = parse_point(cluster.create_bookmark()["point"])

    def has_trimming_passed():
        model.write_extents("host0-vol0", [(3 * MIB, MIB)])
        return parse_point(cluster.get_group_status(site="recovery")["oldest_point"]) > restored_point

    wait_until(has_trimming_passed, "the trimming of the restore", interval_seconds=0.3)
    cluster.create_bookmark()
    cluster.kill_nodes(primary)
    cluster.wait_for_group_status(site="recovery", failover_ready=False)
    cluster.start_nodes(backup)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    assert cluster.hash_new_point() == model.get_hashes()


def test_group_continues_if_the_archived_base_lacks_the_target(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(archive=url, **OPTIONS)
    archive = Archive(cluster, url)
    archive.wait_for_first_snapshot_point()
    model = VolumeModel(cluster.get_volumes())
    for name in ["good", "bad"]:
        model.write_blocks()
        cluster.create_bookmark(name)
    backup, primary = kill_backup(cluster)
    archive.wait_for_point(cluster.create_bookmark()["point"])
    roll_back(cluster, "good")
    cluster.create_bookmark()
    cluster.kill_nodes(primary)
    for name in [primary, backup]:
        wait_until(lambda: cluster.run_admin_command("copy", "declare-lost", "group0", name, yes=True), name)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    assert cluster.hash_new_point() == cluster.hash_production()
