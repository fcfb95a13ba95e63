"""A restored recovery site fails over a group whose only volume has been replaced since the backup."""

from pathlib import Path

import pytest

from harness import wait_until
from harness.restores import fail_back, hash_salvage
from test_archive_after_site_loss import back_up_recovery_site
from test_archived_point_reuse import BLOCK_BYTES, fail_over_and_write, restore_and_recover_site

OLD_VOLUME = "host0-vol0"
NEW_VOLUME = "host0-vol1"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=2, appliances=1, journal_copies=1, volume_size="2MiB", rtt="2ms")


def remove_volume(cluster, name):
    cluster.run_admin_command("volume", "remove", "group0", name, yes=True)
    wait_until(lambda: f"volume_released volume={name}" in cluster.read_log("host0"), f"the release of volume={name}")


def fail_over_with_replaced_volume(cluster):
    """Leaves the source site down. Returns the hashes of OLD_VOLUME in production and at the recovery site."""
    remove_volume(cluster, NEW_VOLUME)
    cluster.create_bookmark()
    saved_directories = back_up_recovery_site(cluster)
    cluster.run_admin_command("volume", "add", "group0", f"host0:{NEW_VOLUME}")
    wait_until(lambda: NEW_VOLUME in cluster.hash_new_point(), f"a point with volume={NEW_VOLUME}")
    remove_volume(cluster, OLD_VOLUME)
    cluster.run_load(count=20)
    production_hash = cluster.hash_production()[OLD_VOLUME]
    cluster.stop_nodes("host0")
    cluster.kill_site("source")
    restore_and_recover_site(cluster, saved_directories)
    return production_hash, fail_over_and_write(cluster, b"N" * BLOCK_BYTES)[OLD_VOLUME]


@pytest.mark.parametrize("has_state_file", [True, False])
def test_group_whose_only_volume_was_replaced_since_the_backup_fails_back(cluster, has_state_file):
    production_hash, served_hash = fail_over_with_replaced_volume(cluster)
    (volume,) = cluster.get_volumes(name=OLD_VOLUME)
    if not has_state_file:
        Path(f"{volume['path']}.tidemark").unlink()
    cluster.start_stopped_nodes()
    (salvage,) = wait_until(lambda: fail_back(cluster), "the failback")["salvages"]
    assert cluster.hash_production()[OLD_VOLUME] == cluster.hash_new_point()[OLD_VOLUME] == served_hash
    assert hash_salvage(cluster, salvage)[OLD_VOLUME] == production_hash
