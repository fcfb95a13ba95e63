"""The scenario that measures the dashboard of a large site in Chromium."""

import concurrent.futures
import time
from typing import Any

from harness import Cluster, Json, connect_nbd, wait_until
from harness.browser import start_browser
from harness.processes import get_cpu_seconds

from .environment import Environment

LAYOUT = {"hosts": 50, "volumes_per_host": 200, "volume_size": 1 << 20, "appliances": 4, "splitter_buffer": "16MiB"}
INITIAL_GROUP_COUNT = 10
VOLUMES_PER_GROUP = 20
PAGE_FRAGMENTS = {"groups": "#/", "nodes": "#/nodes", "group": "#/groups/db0", "events": "#/events"}

START_MEASUREMENT_SCRIPT = """
performance.clearResourceTimings();
performance.setResourceTimingBufferSize(100000);
window.startMs = performance.now();"""
FINISH_MEASUREMENT_SCRIPT = """
const receivedBytes = performance.getEntriesByType("resource").reduce((sum, entry) => sum + entry.transferSize, 0);
return [(performance.now() - startMs) / 1000, receivedBytes, document.querySelectorAll("*").length];"""


def create_marker(group: str) -> bytes:
    return group.encode().ljust(512)


def create_groups(cluster: Cluster) -> int:
    """Replaces the cluster's groups, writes each new group's name to its first volume, and returns their count."""
    volumes = cluster.get_volumes()
    for index in range(INITIAL_GROUP_COUNT):
        cluster.run_admin_command("group", "delete", f"group{index}", yes=True)

    def create_group(index: int) -> None:
        members = volumes[index * VOLUMES_PER_GROUP :][:VOLUMES_PER_GROUP]
        with connect_nbd(members[0]["nbd_uri"]) as handle:
            handle.pwrite(create_marker(f"db{index}"), 0)
        selectors = [f"{volume['host']}:{volume['name']}" for volume in members]
        cluster.run_admin_command("group", "create", f"db{index}", *selectors)

    group_count = len(volumes) // VOLUMES_PER_GROUP
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(create_group, range(group_count)))
    wait_until(lambda: all(status.get("latest_point") for status in list_groups(cluster)), "a point of every group")
    return group_count


def list_groups(cluster: Cluster) -> list[Json]:
    return list(cluster.run_admin_command("group", "list", site="recovery")["groups"])


def measure_recovery_cores(cluster: Cluster, seconds: float) -> float:
    pids = [cluster.get_node(name)["pid"] for name in cluster.get_node_names(site="recovery", role="appliance")]
    initial_cpu_seconds = sum(map(get_cpu_seconds, pids))
    time.sleep(seconds)
    return (sum(map(get_cpu_seconds, pids)) - initial_cpu_seconds) / seconds


def wait_for_element(browser: Any, xpath: str) -> Any:
    return wait_until(lambda: list(browser.find_elements("xpath", xpath)), xpath)[0]


def measure_page(cluster: Cluster, browser: Any, fragment: str, seconds: float) -> Json:
    browser.get(cluster.run_admin_command("dashboard")["url"] + fragment)
    wait_for_element(browser, "//td")
    browser.execute_script(START_MEASUREMENT_SCRIPT)
    browser.execute_cdp_cmd("Performance.enable", {"timeDomain": "threadTicks"})
    recovery_cores = measure_recovery_cores(cluster, seconds)
    metrics = browser.execute_cdp_cmd("Performance.getMetrics", {})["metrics"]
    browser.execute_cdp_cmd("Performance.disable", {})
    (main_thread_seconds,) = [metric["value"] for metric in metrics if metric["name"] == "TaskDuration"]
    elapsed_seconds, received_bytes, element_count = browser.execute_script(FINISH_MEASUREMENT_SCRIPT)
    return {
        "element_count": element_count,
        "bytes_per_second": received_bytes / elapsed_seconds,
        "main_thread_cores": main_thread_seconds / elapsed_seconds,
        "recovery_cores": recovery_cores,
    }


def measure_failover(cluster: Cluster, browser: Any, group_count: int) -> float:
    """Returns the seconds from the confirmation to the result."""
    cluster.kill_nodes(*cluster.get_node_names(site="source"))
    browser.get(cluster.run_admin_command("dashboard")["url"])
    for label in ["Select all", f"Fail over {group_count} groups"]:
        wait_for_element(browser, f"//button[.='{label}']").click()
    wait_for_element(browser, f"//dialog[contains(., '{group_count} groups will fail over')]")
    wait_for_element(browser, "//dialog//input[@autocomplete]").send_keys(f"{group_count} groups\n")
    start_time = time.monotonic()
    wait_for_element(browser, "//dialog[contains(., 'groups failed over')]")
    seconds = time.monotonic() - start_time
    for status in list_groups(cluster):
        with connect_nbd(status["volumes"][0]["nbd_uri"]) as handle:
            if handle.pread(512, 0) != create_marker(status["group"]):
                raise RuntimeError(f"the first volume of group={status['group']} lacks its marker")
    return seconds


def run_large_dashboard(environment: Environment) -> Json:
    """500 idle groups with 10,000 volumes: the cost of each page, and a failover of all groups from one dialog."""
    seconds = environment.duration_seconds or 15
    with environment.create_directory() as directory, Cluster(directory, environment.binary_path) as cluster:
        cluster.start_cluster(**environment.get_cluster_options(LAYOUT, groups=INITIAL_GROUP_COUNT))
        group_count = create_groups(cluster)
        result: Json = {"recovery_cores_without_a_page": measure_recovery_cores(cluster, seconds)}
        with start_browser(directory) as browser:
            for name, fragment in PAGE_FRAGMENTS.items():
                result[name] = measure_page(cluster, browser, fragment, seconds)
            if browser.find_elements("link text", "Volumes"):  # Older versions fail over one group at a time.
                result["failover_seconds"] = measure_failover(cluster, browser, group_count)
                result["volumes"] = measure_page(cluster, browser, "#/volumes", seconds)
        return result
