"""The scheduler's statistics of a deployment's threads, by role and thread name."""

import contextlib
import time
from collections import Counter, defaultdict
from pathlib import Path

from harness import Cluster, Json

NANOSECONDS_PER_SECOND = 1e9


def get_node_kind(node: Json) -> str:
    return f"{node['site']}_appliance" if node["role"] == "appliance" else str(node["role"])


def read_thread_statistics(nodes: list[Json]) -> dict[str, Counter[str]]:
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
                name = "main" if task.name == str(node["pid"]) else (task / "comm").read_text().strip()
                run_ns, wait_ns, switch_count = map(int, (task / "schedstat").read_text().split())
                totals[f"{get_node_kind(node)}/{name}"].update(run_ns=run_ns, wait_ns=wait_ns, switches=switch_count)
    return totals


def measure_threads(cluster: Cluster, duration_seconds: float) -> Json:
    """`waiting_cores` is the mean number of threads that are runnable and have no CPU."""
    nodes = cluster.get_nodes(running=True)
    start_seconds = time.monotonic()
    initial_statistics = read_thread_statistics(nodes)
    time.sleep(duration_seconds)
    elapsed_seconds = time.monotonic() - start_seconds
    result = {}
    for name, statistics in sorted(read_thread_statistics(nodes).items()):
        change = statistics - initial_statistics[name]
        result[name] = {
            "cores": round(change["run_ns"] / NANOSECONDS_PER_SECOND / elapsed_seconds, 2),
            "waiting_cores": round(change["wait_ns"] / NANOSECONDS_PER_SECOND / elapsed_seconds, 2),
            "switches_per_second": round(change["switches"] / elapsed_seconds),
        }
    return {"threads": result}
