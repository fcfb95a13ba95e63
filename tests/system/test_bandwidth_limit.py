"""A group's bandwidth_limit applies to both directions of the link, and an initial copy gets what the writes leave."""

import concurrent.futures
import contextlib
import os
import time

import pytest

from harness import wait_until
from harness.production_storage import MEBIBYTE, protect_volume, read_point, write_export

LIMIT_BYTES_PER_SECOND = 2 * MEBIBYTE
# One transfer passes before it is paid for, and the sites also exchange reports.
BURST_BYTES = 2 * MEBIBYTE


@pytest.fixture
def one_volume_cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, appliances=3, volume_size="16MiB", rtt="2ms")


@contextlib.contextmanager
def check_link_rate(cluster, counter_name):
    cluster.set_bandwidth_limit(LIMIT_BYTES_PER_SECOND)
    start_time, start_bytes = time.monotonic(), cluster.run_cluster_command("link")[counter_name]
    yield
    link_bytes = cluster.run_cluster_command("link")[counter_name] - start_bytes
    assert 4 * BURST_BYTES < link_bytes < LIMIT_BYTES_PER_SECOND * (time.monotonic() - start_time) + BURST_BYTES


def fill_volume(nbd_uri):
    for offset in range(0, 16 * MEBIBYTE, MEBIBYTE // 2):
        write_export(nbd_uri, os.urandom(MEBIBYTE // 2), offset)


def test_replication_and_the_restore_of_a_returned_site_share_the_limit(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, volume_size="16MiB", rtt="2ms", standby=True)
    cluster.kill_site("source")
    fill_volume(cluster.fail_over()["volumes"][0]["nbd_uri"])
    nbd_uri = cluster.switch_over()["volumes"][0]["nbd_uri"]
    for role in ["etcd", "appliance"]:
        cluster.start_nodes(*cluster.get_node_names(role=role, running=False))
    cluster.wait_for_group_status(failover_ready=True)
    cluster.set_bandwidth_limit(LIMIT_BYTES_PER_SECOND)

    def has_limit(direction, site):
        status = cluster.run_admin_command("group", "status", "group0", direction=direction, site=site)
        return status["bandwidth_limit_bytes_per_second"] == LIMIT_BYTES_PER_SECOND

    wait_until(lambda: has_limit("forward", "source") and has_limit("reverse", "recovery"), "the limit at the relays")
    with check_link_rate(cluster, "to_source_bytes"):
        cluster.start_nodes("host0")
        fill_volume(nbd_uri)
        cluster.create_bookmark()
        cluster.wait_for_switchover_readiness()


def test_writes_and_their_rollback_stay_within_the_limit(one_volume_cluster):
    cluster = one_volume_cluster
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    fill_volume(nbd_uri)
    point, expected_hashes = cluster.create_bookmark()["point"], cluster.hash_production()
    with check_link_rate(cluster, "to_recovery_bytes"):
        fill_volume(nbd_uri)
        cluster.create_bookmark()
    with check_link_rate(cluster, "to_source_bytes"):
        cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert cluster.hash_production() == expected_hashes


def test_failback_stays_within_the_limit(one_volume_cluster):
    cluster = one_volume_cluster
    fill_volume(cluster.fail_over(planned=True)["volumes"][0]["nbd_uri"])
    expected_hashes = cluster.hash_new_point()
    with check_link_rate(cluster, "to_source_bytes"):
        cluster.run_admin_command("failback", "group0", yes=True)
    assert cluster.hash_production() == expected_hashes


def test_synchronous_writes_overtake_an_initial_copy(one_volume_cluster, scratch_directory):
    cluster = one_volume_cluster
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    content = os.urandom(32 * MEBIBYTE)
    (scratch_directory / "disk").write_bytes(content)
    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    cluster.set_bandwidth_limit(MEBIBYTE // 4)

    def get_link_bytes():
        return cluster.run_cluster_command("link")["to_recovery_bytes"]

    with concurrent.futures.ThreadPoolExecutor() as executor:
        addition = executor.submit(protect_volume, cluster, "data", scratch_directory / "disk")
        wait_until(lambda: get_link_bytes() > MEBIBYTE, "the start of the initial copy")
        start_bytes = get_link_bytes()
        for _ in range(30):
            write_export(nbd_uri, os.urandom(4096))
        link_bytes = get_link_bytes() - start_bytes
        cluster.run_admin_command("group", "update", "group0", bandwidth_limit=0)
        addition.result()
    # In a single queue, each write would follow at least one batch of about 1 MiB.
    assert link_bytes < 10 * MEBIBYTE
    assert read_point(cluster, "data", len(content)) == content
