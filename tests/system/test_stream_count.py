"""The number of streams into which a host's volumes are divided."""


def test_one_host_groups_are_not_split_when_the_site_has_enough_hosts(start_cluster):
    cluster = start_cluster(hosts=2, groups=2, appliances=2, volumes_per_host=4, volume_size="1MiB")
    appliances = cluster.run_admin_command("appliance", "list")["appliances"]
    assert [appliance["copy_count"] for appliance in appliances if appliance["site"] == "recovery"] == [2, 2]


def test_large_host_is_spread_over_every_appliance(start_cluster):
    cluster = start_cluster(hosts=3, groups=3, appliances=3, volumes_per_host=3, volume_size="3TiB")
    assert [entry["stream_count"] for entry in cluster.get_group_status(site="recovery")["copies"]] == [2, 2, 2]
