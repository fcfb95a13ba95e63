"""Cases in which a restore can succeed with wrong data."""

import hashlib
import os

import pytest

from harness import CommandError, hash_volumes, wait_until
from harness.production_storage import MEBIBYTE, read_image_volume, write_export
from harness.restores import fail_back
from test_archive_after_site_loss import CLUSTER_OPTIONS, back_up_recovery_site
from test_archived_point_reuse import restore_and_recover_site


def test_prepared_failback_undoes_a_foreign_write(start_cluster):
    cluster = start_cluster(rtt="2ms", **CLUSTER_OPTIONS)
    (volume,) = cluster.get_volumes()
    cluster.create_bookmark()
    expected_hashes = hash_volumes(cluster.fail_over(planned=True))
    assert fail_back(cluster, prepare=True)["prepared"]
    with open(volume["path"], "r+b") as file:
        file.write(b"foreign")
        file.seek(0)
        foreign_hashes = {volume["name"]: hashlib.sha256(file.read()).hexdigest()}
    fail_back(cluster)
    if cluster.hash_production() != expected_hashes:
        pytest.fail(f"the failback has kept a foreign write to volume={volume['name']}")
    (salvage,) = cluster.run_admin_command("salvage", "list", "group0")["salvages"]
    assert hash_volumes(cluster.run_admin_command("salvage", "open", "group0", salvage["salvage"])) == foreign_hashes


def test_failback_stops_while_another_program_keeps_writing(small_cluster):
    (volume,) = small_cluster.get_volumes()
    expected_hashes = hash_volumes(small_cluster.fail_over(planned=True))
    with pytest.raises(CommandError, match="another program keeps writing"):
        for _ in range(4):
            small_cluster.run_admin_command("failback", "group0", prepare=True)
            with open(volume["path"], "r+b") as file:
                file.write(os.urandom(512))
    fail_back(small_cluster)
    assert small_cluster.hash_production() == expected_hashes


def test_point_of_a_restored_site_keeps_its_size_when_a_lost_growth_returns(start_cluster):
    cluster = start_cluster(rtt="2ms", **CLUSTER_OPTIONS)
    cluster.create_bookmark()
    saved_directories = back_up_recovery_site(cluster)
    cluster.run_admin_command("volume", "grow", "group0", cluster.get_volumes()[0]["name"], "4MiB")
    cluster.create_bookmark()
    grown_block = os.urandom(4096)
    (volume,) = cluster.get_volumes()
    write_export(volume["nbd_uri"], grown_block, 3 * MEBIBYTE)
    cluster.kill_site("source")
    restore_and_recover_site(cluster, saved_directories)
    expected_hashes = hash_volumes(wait_until(cluster.fail_over, "the failover"))
    cluster.create_bookmark("served")
    cluster.start_stopped_nodes()
    wait_until(lambda: fail_back(cluster), "the failback")
    (salvage,) = cluster.run_admin_command("salvage", "list", "group0")["salvages"]
    image = cluster.run_admin_command("salvage", "open", "group0", salvage["salvage"])
    assert read_image_volume(image, volume["name"], len(grown_block), 3 * MEBIBYTE) == grown_block
    assert cluster.hash_new_point() == cluster.hash_production()
    if cluster.hash_point("served") != expected_hashes:
        pytest.fail("the image of bookmark=served has changed")
