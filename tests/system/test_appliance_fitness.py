"""A recovery appliance that runs, but is cut off from etcd."""

from harness import hash_volumes, wait_until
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
