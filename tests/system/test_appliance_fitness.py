"""A recovery appliance that runs, but is cut off from etcd or from some of its peers."""

import contextlib
import subprocess
from urllib.parse import urlsplit

import pytest

from harness import connect_nbd, get_binary_path, hash_volumes, wait_until
from harness.appliance_proxy import ApplianceProxies
from harness.etcd_proxy import route_etcd_through_proxies

# An appliance that has stalled during the setup counts as slow for 310 s, and takes no primary role back until then.
PREFERRED_PRIMARY_TIMEOUT_SECONDS = 360


def test_failover_is_served_while_the_primary_is_cut_off_from_etcd(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")

    def find_primary():
        return next((copy["appliance"] for copy in cluster.get_group_status()["copies"] if copy["primary_count"]), None)

    primary = wait_until(find_primary, "a primary")
    with route_etcd_through_proxies(cluster, primary):
        wait_until(lambda: find_primary() == primary, "the preferred primary", PREFERRED_PRIMARY_TIMEOUT_SECONDS)
        cluster.wait_for_group_status(health="ok")
        _, hashes = cluster.write_and_bookmark(100)
    wait_until(lambda: find_primary() not in (primary, None), "another primary", 60)
    status = cluster.wait_for_group_status(failover_ready=True, degraded=True)
    assert f"copy on {primary}: it does not reach etcd" in status["reasons"]
    assert hash_volumes(cluster.fail_over()) == hashes


def wait_for_one_primary_each(cluster, appliance_count):
    wait_until(
        lambda: [copy["primary_count"] for copy in cluster.get_group_status()["copies"]] == [1] * appliance_count,
        "one primary on each appliance",
        PREFERRED_PRIMARY_TIMEOUT_SECONDS,
    )
    cluster.wait_for_group_status(health="ok")


def test_points_and_failover_work_if_no_appliance_reaches_every_primary(start_cluster):
    cluster = start_cluster(hosts=4, volumes_per_host=1, volume_size="1MiB", appliances=4, rtt="2ms")
    with ApplianceProxies(cluster) as proxies:
        wait_for_one_primary_each(cluster, 4)
        # Each stream's copies are on consecutive appliances, so every primary still reaches its backup.
        proxies.cut_pairs(("recovery0", "recovery2"), ("recovery1", "recovery3"))
        wait_until(
            lambda: "only through another appliance" in " ".join(cluster.get_group_status()["reasons"]),
            "an indirect route",
        )
        _, hashes = cluster.write_and_bookmark(100)
        result = cluster.fail_over()
        assert hash_volumes(result) == hashes
        # Two connections of one attachment on recovery0 write to the volume whose primary is recovery2.
        uris = {volume["appliance"]: volume["nbd_uri"] for volume in result["volumes"]}
        nbd_uri = f"{uris['recovery2'].split('?')[0]}@attachment=7@sequence=1?{urlsplit(uris['recovery0']).query}"
        with connect_nbd(nbd_uri) as first_handle, connect_nbd(nbd_uri) as second_handle:
            for index, handle in enumerate([first_handle, second_handle] * 2):
                handle.pwrite(bytes([index]) * 4096, 0)
                assert first_handle.pread(4096, 0) == bytes([index]) * 4096


def read_peer_logs(cluster):
    return cluster.read_log("recovery1") + cluster.read_log("recovery2")


def test_appliance_that_all_peers_reject_gives_up_its_roles_and_commands(start_cluster):
    cluster = start_cluster(hosts=3, volumes_per_host=1, volume_size="1MiB", appliances=3, rtt="2ms")
    with ApplianceProxies(cluster) as proxies:
        wait_for_one_primary_each(cluster, 3)
        # The client tries recovery0 first.
        proxies.cut_pairs(("recovery0", "recovery1"), ("recovery0", "recovery2"))
        wait_until(lambda: "appliance=recovery0 left the in-sync set" in read_peer_logs(cluster), "the removal", 60)
        cluster.run_load(count=100)
        cluster.create_bookmark()


@pytest.mark.parametrize("keeps_etcd", [True, False])
def test_command_moves_to_another_appliance_if_its_own_is_cut_off_meanwhile(start_cluster, keeps_etcd):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", appliances=3, rtt="2ms")
    command = [get_binary_path("tidemark"), "bookmark", "create", "group0", "moved", "--config", cluster.config_path]
    with ApplianceProxies(cluster) as proxies, contextlib.ExitStack() as etcd_route:
        etcd_route.enter_context(route_etcd_through_proxies(cluster, "recovery0"))
        cluster.run_admin_command("appliance", "drain", "recovery0")
        wait_until(lambda: cluster.get_group_status()["recovery_coordinator"] != "recovery0", "another coordinator")
        cluster.wait_for_group_status(health="ok")
        # The client tries recovery0 first, and the command waits for host0.
        cluster.suspend_nodes("host0")
        with subprocess.Popen([*command, "--timeout", "300s"], stderr=subprocess.PIPE, text=True) as creation:
            try:
                assert creation.stderr.readline().startswith("bookmark.create "), "expected a progress line"
                proxies.cut_pairs(("recovery0", "recovery1"), ("recovery0", "recovery2"))
                if not keeps_etcd:
                    etcd_route.close()
                wait_until(lambda: "cannot run operation=bookmark.create" in cluster.read_log("recovery0"), "the error")
            finally:
                cluster.resume_nodes("host0")
            errors = creation.stderr.read()
        assert creation.returncode == 0, errors
