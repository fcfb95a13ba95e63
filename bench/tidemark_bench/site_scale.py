"""The scenarios with 1,000 groups on a full site: idle cost, cold start and the failover of every group."""

import concurrent.futures
import contextlib
import re
import time
from collections import Counter
from typing import Iterator

from harness import Cluster, Json, check_image, wait_until

from .environment import Environment, report_progress
from .many_groups import count_healthy_groups
from .recovery import measure_seconds
from .trial import read_cpu_seconds, read_link_bytes

LAYOUT: Json = {"hosts": 40, "volumes_per_host": 50, "appliances": 8, "volume_size": 1 << 20}
HOSTS_PER_GROUP = 2
CLIENT_COUNT = 8
SETTLING_SECONDS = 20
COUNTED_LOG_EVENTS = ["sequencer_started", "coordinator_stopped", "appliance_unreachable", "failover_impossible"]


def measure_resource_usage(cluster: Cluster, duration_seconds: float) -> Json:
    """Returns the cores of each role, and the link's traffic in both directions."""
    start_seconds = time.monotonic()
    initial_cpu_seconds, initial_link_bytes = read_cpu_seconds(cluster), read_link_bytes(cluster)
    time.sleep(duration_seconds)
    elapsed_seconds = time.monotonic() - start_seconds
    cores = {
        kind: round((seconds - initial_cpu_seconds[kind]) / elapsed_seconds, 3)
        for kind, seconds in read_cpu_seconds(cluster).items()
    }
    return {
        "cores": round(sum(cores.values()), 3),
        "cores_by_role": cores,
        "link_bytes_per_second": round((read_link_bytes(cluster) - initial_link_bytes) / elapsed_seconds),
    }


def count_log_events(cluster: Cluster) -> Counter[str]:
    pattern = re.compile(f" ({'|'.join(COUNTED_LOG_EVENTS)}) ")
    logs = map(cluster.read_log, cluster.get_node_names(role="appliance"))
    return Counter(event for log in logs for event in pattern.findall(log))


def wait_for_healthy_groups(cluster: Cluster, group_count: int) -> None:
    wait_until(lambda: count_healthy_groups(cluster) == group_count, "healthy groups", timeout_seconds=300)


def create_groups(cluster: Cluster) -> int:
    """Replaces the cluster's group with groups of one volume on each of HOSTS_PER_GROUP hosts. Returns their count."""
    volumes = sorted(cluster.get_volumes(), key=lambda volume: str(volume["name"]).rpartition("-")[2])
    selectors = [f"{volume['host']}:{volume['name']}" for volume in volumes]
    group_count = len(selectors) // HOSTS_PER_GROUP
    cluster.run_admin_command("group", "delete", "group0", yes=True)

    def create_group(index: int) -> None:
        first_index = index * HOSTS_PER_GROUP
        cluster.run_admin_command("group", "create", f"group{index}", *selectors[first_index:][:HOSTS_PER_GROUP])

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(create_group, range(group_count)))
    wait_for_healthy_groups(cluster, group_count)
    return group_count


@contextlib.contextmanager
def start_site(environment: Environment) -> Iterator[tuple[Cluster, Json]]:
    """Yields the cluster, and the figures of the creation of its groups."""
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        cluster.start_cluster(**environment.get_cluster_options(LAYOUT))
        seconds, group_count = measure_seconds(lambda: create_groups(cluster))
        creation = {"seconds": seconds, "group_count": group_count, "log_events": count_log_events(cluster)}
        report_progress("creation", creation)
        yield cluster, creation


def replicate_writes(cluster: Cluster) -> None:
    """Writes to every volume, and returns once every group offers a later point."""
    cluster.run_load(count=10 * len(cluster.get_volumes()), rate=2000, volume_skew=0, write_size=4096)
    end_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))

    def are_points_offered() -> bool:
        groups = cluster.run_admin_command("group", "list", site="recovery")["groups"]
        return all((group.get("latest_time") or "") > end_time for group in groups)

    wait_until(are_points_offered, f"a point after end_time={end_time} in every group", timeout_seconds=300)


def fail_over_all_groups(cluster: Cluster) -> Json:
    """Kills the source site, and verifies that the failed-over volumes hold every acknowledged write."""
    cluster.kill_site("source")
    seconds, result = measure_seconds(lambda: cluster.run_admin_command("failover", all=True, yes=True))
    report_progress("failover", {"seconds": seconds})
    image = {"volumes": [volume for group in result["groups"] for volume in group["volumes"]]}
    checked_writes = check_image(image, cluster.loads, all_acknowledged=True)["checked_writes"]
    return {"seconds": seconds, "group_count": len(result["groups"]), "checked_writes": checked_writes}


def run_idle_groups(environment: Environment) -> Json:
    """1,000 groups on the full site: cores and link traffic while idle, and the time of `failover --all`."""
    with start_site(environment) as (cluster, creation):
        replicate_writes(cluster)
        time.sleep(SETTLING_SECONDS)
        idle = measure_resource_usage(cluster, environment.duration_seconds or 40)
        report_progress("idle", idle)
        return {"creation": creation, "idle": idle, "failover": fail_over_all_groups(cluster)}


def run_cold_start(environment: Environment) -> Json:
    """1,000 groups on the full site: the time until all are healthy after every process was killed."""
    with start_site(environment) as (cluster, creation):
        replicate_writes(cluster)
        cluster.kill_nodes(*cluster.get_node_names(running=True))
        initial_events = count_log_events(cluster)
        start_seconds = time.monotonic()
        cluster.start_cluster()
        wait_for_healthy_groups(cluster, creation["group_count"])
        seconds = round(time.monotonic() - start_seconds, 1)
        cold_start = {"seconds": seconds, "log_events": count_log_events(cluster) - initial_events}
        report_progress("cold_start", cold_start)
        replicate_writes(cluster)
        return {"creation": creation, "cold_start": cold_start, "failover": fail_over_all_groups(cluster)}
