"""A recovery appliance that runs, but is cut off from etcd or from some of its peers."""

from urllib.parse import urlsplit

from harness import connect_nbd, hash_volumes, wait_until
from harness.appliance_proxy import ApplianceProxies
from harness.etcd_proxy import route_etcd_through_proxies


def test_failover_is_served_while_the_primary_is_cut_off_from_etcd(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")

    def find_primary():
        return next((copy["appliance"] for copy in cluster.get_group_status()["copies"] if copy["primary_count"]), None)

    primary = wait_until(find_primary, "a primary")
    with route_etcd_through_proxies(cluster, primary):
        wait_until(lambda: find_primary() == primary, "the return of the preferred primary")
        cluster.wait_for_group_status(health="ok")
        _, hashes = cluster.write_and_bookmark(100)
    wait_until(lambda: find_primary() not in (primary, None), "another primary", 60)
    status = cluster.wait_for_group_status(failover_ready=True, degraded=True)
    assert f"copy on {primary}: it does not reach etcd" in status["reasons"]
    assert hash_volumes(cluster.fail_over()) == hashes


def test_points_and_failover_work_if_no_appliance_reaches_every_primary(start_cluster):
    cluster = start_cluster(hosts=4, volumes_per_host=1, volume_size="1MiB", appliances=4, rtt="2ms")
    with ApplianceProxies(cluster) as proxies:
        wait_until(
            lambda: [copy["primary_count"] for copy in cluster.get_group_status()["copies"]] == [1] * 4,
            "one primary on each appliance",
        )
        cluster.wait_for_group_status(health="ok")
        # Each stream's copies are on consecutive appliances, so every primary still reaches its backup.
        proxies.cut_pair("recovery0", "recovery2")
        proxies.cut_pair("recovery1", "recovery3")
        wait_until(
            lambda: "only through another appliance" in " ".join(cluster.get_group_status()["reasons"]),
            "an indirect route",
        )
        _, hashes = cluster.write_and_bookmark(100)
        result = cluster.fail_over()
        assert hash_volumes(result) == hashes
        # One appliance serves every volume, also that of the primary which it does not reach.
        address = urlsplit(result["volumes"][0]["nbd_uri"]).netloc
        for volume in result["volumes"]:
            with connect_nbd(volume["nbd_uri"].replace(urlsplit(volume["nbd_uri"]).netloc, address)) as handle:
                handle.pwrite(b"1" * 4096, 0)
                assert handle.pread(4096, 0) == b"1" * 4096
