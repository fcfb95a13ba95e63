"""The scenario that times the control plane of a site at its limit of groups."""

import concurrent.futures
import functools
import time
from typing import Callable

import nbd  # type: ignore[import]

from harness import Cluster, Json, connect_nbd, wait_until
from harness.https import issue_certificate, send_request

from .environment import Environment
from .recovery import measure_seconds

GROUP_COUNT = 1000
HOST_COUNT = 4
REPETITION_COUNT = 5
DISTURBANCE_LOG_EVENTS = ["coordinator_stopped", "copy_removed"]


def create_groups(cluster: Cluster) -> None:
    """Replaces the cluster's group with one per volume. That of the first volume is synchronous."""
    volumes = cluster.get_volumes()
    cluster.run_admin_command("group", "delete", "group0", yes=True)

    def create_group(index: int) -> None:
        selector = f"{volumes[index]['host']}:{volumes[index]['name']}"
        cluster.run_admin_command("group", "create", f"group{index}", selector, mode="async" if index else "sync")

    with concurrent.futures.ThreadPoolExecutor(HOST_COUNT) as executor:
        list(executor.map(create_group, range(len(volumes))))
    wait_until(lambda: count_healthy_groups(cluster) == len(volumes), "healthy groups")


def count_healthy_groups(cluster: Cluster) -> int:
    return sum(group["health"] == "ok" for group in cluster.run_admin_command("group", "list")["groups"])


def count_disturbances(cluster: Cluster) -> int:
    logs = [cluster.read_log(name) for name in cluster.get_node_names(role="appliance")]
    return sum(log.count(f" {event} ") for log in logs for event in DISTURBANCE_LOG_EVENTS)


def measure_request(handle: nbd.NBD, run_request: Callable[[], object]) -> Json:
    """Returns the durations of `run_request`, and those of the slowest write to `handle` during each."""
    result: Json = {"seconds": [], "slowest_synchronous_write_seconds": []}
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for _ in range(REPETITION_COUNT):
            request = executor.submit(lambda: measure_seconds(run_request)[0])
            write_seconds = [0.0]
            while not request.done():
                write_seconds.append(measure_seconds(functools.partial(handle.pwrite, bytes(4096), 0))[0])
            result["seconds"].append(request.result())
            result["slowest_synchronous_write_seconds"].append(max(write_seconds))
            time.sleep(1)
    return result


def measure_listings(cluster: Cluster) -> Json:
    credentials = issue_certificate(cluster, "viewer", "benchmark")
    requests: dict[str, Callable[[], object]] = {
        "no_request": lambda: time.sleep(1),
        "group_list": lambda: cluster.run_admin_command("group", "list"),
        "recovery_metrics": lambda: send_request(cluster, credentials, "GET", "/metrics"),
        "source_metrics": lambda: send_request(cluster, credentials, "GET", "/metrics", node="source0"),
    }
    initial_disturbance_count = count_disturbances(cluster)
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        result: Json = {name: measure_request(handle, run_request) for name, run_request in requests.items()}
    return result | {
        "healthy_group_count": count_healthy_groups(cluster),
        "stopped_coordinator_and_removed_copy_count": count_disturbances(cluster) - initial_disturbance_count,
    }


def run_many_groups(environment: Environment) -> Json:
    """1,000 idle groups: the time of `group list` and of /metrics, and their effect on a synchronous writer."""
    layout = {"hosts": HOST_COUNT, "volumes_per_host": GROUP_COUNT // HOST_COUNT, "volume_size": 1 << 20}
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        cluster.start_cluster(**environment.get_cluster_options(layout))
        creation_seconds, _ = measure_seconds(lambda: create_groups(cluster))
        return {"creation_seconds": creation_seconds} | measure_listings(cluster)
