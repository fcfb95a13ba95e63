"""A backup with a full disk keeps its copy, so that it and the standby's suffix survive the loss of the primary."""

import time

from harness import hash_volumes, parse_point, wait_until
from harness.contract import VolumeModel
from harness.small_disks import fill_disks, free_disks, move_to_small_disks

MEBIBYTE = 1 << 20
VOLUME = "host0-vol0"


def test_full_backup_keeps_its_copy_instead_of_beginning_a_rebuild(mount_small_disk, start_cluster):
    cluster = start_cluster(
        hosts=1, volumes_per_host=1, appliances=3, volume_size="4MiB", rtt="2ms", journal_size="2MiB", mode="sync"
    )
    copies = cluster.wait_for_group_status(site="recovery", degraded=False)["copies"]
    members = sorted((copy for copy in copies if copy["in_sync_count"]), key=lambda copy: copy["primary_count"])
    backup, primary = (copy["appliance"] for copy in members)
    directories = move_to_small_disks(cluster, mount_small_disk, backup)
    model = VolumeModel(cluster.get_volumes())
    model.write_extents(VOLUME, [(0, 4096)])

    log_offset = len(cluster.read_log(primary))
    fill_disks(directories, 3 * MEBIBYTE)
    wait_until(lambda: "the disk is full" in str(cluster.get_group_status()["reasons"]), "a full disk")
    model.write_extents(VOLUME, [(MEBIBYTE, 4096)])
    wait_until(lambda: "partial_members=recovery" in cluster.read_log(primary)[log_offset:], "the standby's suffix")
    suffix_point = parse_point(cluster.create_bookmark()["point"])

    def has_trimming_passed():
        model.write_extents(VOLUME, [(3 * MEBIBYTE, MEBIBYTE)])
        return parse_point(cluster.get_group_status(site="recovery")["oldest_point"]) > suffix_point

    wait_until(has_trimming_passed, "the trimming of the backup's position", interval_seconds=0.3)
    time.sleep(8)  # The full backup tries to rejoin while the host is idle.
    cluster.kill_nodes(primary)
    cluster.wait_for_group_status(site="recovery", failover_ready=False)
    free_disks(directories)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    assert hash_volumes(cluster.fail_over()) == model.get_hashes()
