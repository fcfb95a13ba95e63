"""An appliance that joins a site takes its share of the roles and copies."""

from harness import wait_until

SITES = ["source", "recovery"]
GROUP_COUNT = 4
# Two stalls on a loaded machine mark an appliance as slow, and it then gets no sequencer for 300 s.
BALANCING_TIMEOUT_SECONDS = 300 + 120


def test_added_appliances_take_sequencers_coordinators_and_copies(start_cluster):
    cluster = start_cluster(hosts=2 * GROUP_COUNT, volumes_per_host=1, groups=GROUP_COUNT, journal_copies=1)

    def count_roles(index):
        source, recovery = (cluster.run_admin_command("appliance", "list", site=site)["appliances"] for site in SITES)
        return [source[index]["group_count"], recovery[index]["group_count"], recovery[index]["copy_count"]]

    for site in SITES:
        cluster.run_admin_command("appliance", "drain", f"{site}1", site=site)
    wait_until(lambda: count_roles(1) == [0, 0, 0], "the drain")
    cluster.stop_nodes("source1", "recovery1")
    for site in SITES:
        wait_until(lambda: cluster.run_admin_command("appliance", "remove", f"{site}1", site=site, yes=True), "removal")
    load = cluster.start_load(rate=200)
    load.wait_for_writes(400)
    cluster.start_nodes("source1", "recovery1")
    wait_until(lambda: count_roles(0) == count_roles(1) == [2, 2, 4], "an even site", BALANCING_TIMEOUT_SECONDS)
    assert load.stop_load()["error_replies"] == 0
    for index in range(GROUP_COUNT):
        cluster.check_replication(f"group{index}", partial=True)
