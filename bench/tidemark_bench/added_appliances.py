"""How soon added appliances take their share of the sequencers, coordinators and copies."""

import concurrent.futures
import time

from harness import Cluster, Json, wait_until

from .continuity import list_gaps
from .environment import Environment, report_progress
from .many_groups import count_healthy_groups
from .trial import summarize_latency

SITES = ["source", "recovery"]
INITIAL_APPLIANCE_COUNT = 2
HOSTS_PER_GROUP = 2
LAYOUT: Json = {"hosts": 8, "volumes_per_host": 8, "appliances": 8, "volume_size": 4 << 20}
DEFAULT_RATE = 1000
WARMUP_SECONDS = 30
OBSERVATION_SECONDS = 90
MAXIMUM_DEVIATION = 0.25


def remove_later_appliances(cluster: Cluster) -> list[str]:
    """Returns their names."""
    nodes = [
        node for site in SITES for node in cluster.get_nodes(role="appliance", site=site)[INITIAL_APPLIANCE_COUNT:]
    ]
    names = [node["name"] for node in nodes]
    cluster.stop_nodes(*names)
    for node in nodes:
        wait_until(
            lambda: cluster.run_admin_command("appliance", "remove", node["name"], site=node["site"], yes=True),
            f"the removal of appliance={node['name']}",
        )
    return names


def create_groups(cluster: Cluster, volumes: list[Json]) -> list[str]:
    """Each group has one volume on each of its hosts."""
    volumes = sorted(volumes, key=lambda volume: str(volume["name"]).split("-")[::-1])
    selectors = [f"{volume['host']}:{volume['name']}" for volume in volumes]
    groups = [f"group{index}" for index in range(1, len(volumes) // HOSTS_PER_GROUP + 1)]
    for group in groups:
        cluster.run_admin_command("group", "create", group, *(selectors.pop() for _ in range(HOSTS_PER_GROUP)))
    wait_until(lambda: count_healthy_groups(cluster) == len(groups), "healthy groups")
    return groups


def get_distribution(cluster: Cluster) -> dict[str, list[int]]:
    source, recovery = (cluster.run_admin_command("appliance", "list", site=site)["appliances"] for site in SITES)
    return {
        "sequencers": [entry["group_count"] for entry in source],
        "coordinators": [entry["group_count"] for entry in recovery],
        "copies": [entry["copy_count"] for entry in recovery],
    }


def observe_balancing(cluster: Cluster, start_seconds: float, duration_seconds: float) -> Json:
    """Returns since when each role has been within MAXIMUM_DEVIATION of even, and when the last change was."""
    seconds_until_even: dict[str, float | None] = {}
    distribution: dict[str, list[int]] = {}
    last_change_seconds = 0.0
    while (elapsed_seconds := round(time.monotonic() - start_seconds, 1)) < duration_seconds:
        previous_distribution, distribution = distribution, get_distribution(cluster)
        if distribution != previous_distribution:
            last_change_seconds = elapsed_seconds
            report_progress(f"after {elapsed_seconds} s", distribution)
        for role, counts in distribution.items():
            mean = sum(counts) / len(counts)
            is_even = all(abs(count - mean) <= MAXIMUM_DEVIATION * mean for count in counts)
            seconds_until_even[role] = (seconds_until_even.get(role) or elapsed_seconds) if is_even else None
        time.sleep(1)
    return {"seconds_until_even": seconds_until_even, "last_change_seconds": last_change_seconds, **distribution}


def run_added_appliances(environment: Environment) -> Json:
    """From 2 to 8 appliances per site, with 32 groups under load: when each role is within 25% of even."""
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        volumes = cluster.start_cluster(**environment.get_cluster_options(LAYOUT))["volumes"]
        cluster.run_admin_command("group", "delete", "group0", yes=True)
        added_names = remove_later_appliances(cluster)
        groups = create_groups(cluster, volumes)
        options: Json = {"rate": environment.rate or DEFAULT_RATE, "volume_skew": 0, "log_fraction": 0}
        load = cluster.start_load(volumes, **(options | environment.load_overrides))
        time.sleep(WARMUP_SECONDS)
        start_time, start_seconds = time.time(), time.monotonic()
        with concurrent.futures.ThreadPoolExecutor(len(added_names)) as executor:
            list(executor.map(cluster.start_nodes, added_names))
        result = observe_balancing(cluster, start_seconds, environment.duration_seconds or OBSERVATION_SECONDS)
        result |= summarize_latency(load.stop_load())
        checks = [cluster.check_replication(group, partial=True) for group in groups]
        gap_seconds = sorted(gap["seconds"] for group in groups for gap in list_gaps(cluster, start_time, group))
        return result | {
            "gap_count": len(gap_seconds),
            "median_gap_seconds": round(gap_seconds[len(gap_seconds) // 2], 3) if gap_seconds else 0,
            "longest_gap_seconds": round(max(gap_seconds, default=0), 3),
            "restore": {"checked_writes": sum(check["checked_writes"] for check in checks)},
        }
