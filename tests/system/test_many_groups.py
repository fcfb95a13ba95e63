"""A site with enough groups per appliance for the polls and reports of idle groups to be paced."""

import concurrent.futures

from harness import check_image, wait_until

GROUP_COUNT = 66


def test_idle_groups_show_faults_and_fail_over_with_every_write(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=GROUP_COUNT // 2, appliances=2, volume_size=1 << 20)
    cluster.run_admin_command("group", "delete", "group0", yes=True)

    def create_group(volume):
        cluster.run_admin_command("group", "create", volume["name"], f"{volume['host']}:{volume['name']}")

    def wait_for_all_groups(predicate, description):
        def is_satisfied():
            lists = [cluster.run_admin_command("group", "list", site=site)["groups"] for site in ["source", "recovery"]]
            return all(sum(map(predicate, groups)) == GROUP_COUNT for groups in lists)

        wait_until(is_satisfied, description)

    def is_current(group):
        return group["health"] == "ok" and group["lag_seconds"] == 0

    volumes = cluster.get_volumes()
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(create_group, volumes))
        wait_for_all_groups(is_current, "healthy groups without lag")

        cluster.set_link(down=True)
        wait_for_all_groups(lambda group: "no report from" in str(group["reasons"]), "the link's loss in every status")
        cluster.set_link(up=True)
        wait_for_all_groups(is_current, "healthy groups without lag")

        cluster.run_load(count=10 * GROUP_COUNT, volume_skew=0)
        list(executor.map(lambda volume: cluster.create_bookmark(group=volume["name"]), volumes))

    cluster.kill_nodes("recovery1")
    wait_for_all_groups(lambda group: group.get("degraded") is True, "degraded groups")
    cluster.kill_site("source")
    results = cluster.run_admin_command("failover", all=True, yes=True)["groups"]
    image = {"volumes": [volume for result in results for volume in result["volumes"]]}
    write_count = check_image(image, cluster.loads, all_acknowledged=True)["checked_writes"]
    assert write_count - 10 * GROUP_COUNT in (0, 1)  # The last operation of --count can start a chain of two writes.
