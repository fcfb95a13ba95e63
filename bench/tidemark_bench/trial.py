"""One measured load on a running deployment."""

import time
from collections import defaultdict
from typing import Any, Callable

from harness import Cluster, Json, Load, parse_time
from harness.processes import get_cpu_seconds

from .environment import list_groups, wait_for_replication
from .lag import LagSampler
from .threads import get_node_kind

WARMUP_SECONDS = 1
LOAD_TIMEOUT_SECONDS = 7200

MAXIMUM_LAG_MS = 1000
MAXIMUM_LAG_GROWTH_MS = 100
MINIMUM_ACHIEVED_SHARE = 0.98


def read_cpu_seconds(cluster: Cluster) -> dict[str, float]:
    """The CPU time of the running nodes, by kind. The link shaper stands in for hardware and is omitted."""
    cpu_seconds: dict[str, float] = defaultdict(float)
    for node in cluster.get_nodes(running=True):
        if node["role"] != "link":
            cpu_seconds[get_node_kind(node)] += get_cpu_seconds(node["pid"])
    return cpu_seconds


def read_link_bytes(cluster: Cluster) -> int:
    traffic = cluster.run_cluster_command("link")
    return int(traffic["to_recovery_bytes"] + traffic["to_source_bytes"])


def read_resync_bytes(cluster: Cluster, groups: list[str]) -> int:
    return sum(cluster.get_group_status(group, cluster.journal_site)["resync_bytes_total"] for group in groups)


def summarize_latency(summary: Json) -> Json:
    """The fields of a tidemark-load summary that every scenario reports."""
    if summary["unanswered_requests"]:
        raise RuntimeError(f"the load ended with unanswered_requests={summary['unanswered_requests']}")
    result = {}
    for kind in ["write", "log_write", "read"]:
        latency = summary[f"{kind}_latency"]
        if latency["count"]:
            result[f"{kind}s_per_second"] = round(latency["count"] / summary["measured_seconds"])
            result |= {f"{kind}_{name}": round(latency[name]) for name in ["p50_us", "p99_us", "p999_us", "max_us"]}
    failure_fields = ["error_replies", "indeterminate_writes", "skipped_operations"]
    return result | {"failed_operations": sum(summary[field] for field in failure_fields)}


class JournalMeter:
    """Measures one copy's journal bytes per write of a load, whether or not the journal trims meanwhile."""

    def __init__(self, cluster: Cluster, groups: list[str]) -> None:
        self._cluster = cluster
        self._groups = groups
        self._initial_bytes = self._read_journal_bytes()
        self._initial_oldest_time = self._read_oldest_time()

    def _read_journal_bytes(self) -> int:
        return sum(
            self._cluster.get_group_status(group, self._cluster.journal_site)["journal_bytes"] for group in self._groups
        )

    def _read_oldest_time(self) -> float:
        return parse_time(self._cluster.list_points(self._groups[0])["ranges"][0]["first_time"])

    def get_bytes_per_write(self, write_count: int, load_begin: float, load_end: float) -> int | None:
        """The times are wall-clock seconds. Returns None if trimming began but has not yet reached the load."""
        oldest_time = self._read_oldest_time()
        if oldest_time == self._initial_oldest_time:
            return round((self._read_journal_bytes() - self._initial_bytes) / write_count)
        if load_begin <= oldest_time < load_end:
            return round(
                self._read_journal_bytes() / (write_count * (load_end - oldest_time) / (load_end - load_begin))
            )
        return None


def run_trial(cluster: Cluster, during_load: Callable[[Load], Json] | None = None, **load_options: Any) -> Json:
    """Runs a load that ends by itself. `during_load` may inject faults, and its result is added to the trial's.

    The costs per write run until replication has caught up, and include the warm-up.
    """
    groups = list_groups(cluster)
    journal_meter = JournalMeter(cluster, groups)
    initial_link_bytes = read_link_bytes(cluster)
    initial_resync_bytes = read_resync_bytes(cluster, groups)
    initial_cpu_seconds = read_cpu_seconds(cluster)
    with LagSampler(cluster, groups) as sampler:
        load = cluster.start_load(warmup=WARMUP_SECONDS, **load_options)
        extra_fields = during_load(load) if during_load else {}
        summary = load.wait_for_summary(LOAD_TIMEOUT_SECONDS)
    wait_for_replication(cluster)
    write_count = max(1, summary["acknowledged_writes"])
    cpu_per_million = {
        kind: round((seconds - initial_cpu_seconds[kind]) / write_count * 1e6, 1)
        for kind, seconds in read_cpu_seconds(cluster).items()
    }
    begin_seconds, end_seconds = summary["start_monotonic_ns"] / 1e9, summary["end_monotonic_ns"] / 1e9
    clock_offset = time.time() - time.monotonic()
    return {
        **summarize_latency(summary),
        **sampler.summarize_lag(begin_seconds + WARMUP_SECONDS, end_seconds),
        # A small journal can trim a gap before the lag sampler sees it.
        "resync_bytes": read_resync_bytes(cluster, groups) - initial_resync_bytes,
        "cpu_seconds_per_million_writes": round(sum(cpu_per_million.values()), 1),
        "cpu_seconds_per_million_writes_by_role": cpu_per_million,
        "link_bytes_per_write": round((read_link_bytes(cluster) - initial_link_bytes) / write_count),
        "journal_bytes_per_write": journal_meter.get_bytes_per_write(
            write_count, begin_seconds + clock_offset, end_seconds + clock_offset
        ),
        **extra_fields,
    }


def is_sustained(trial: Json, offered_rate: float) -> bool:
    """Whether the hosts got the offered rate, with bounded lag and no growing backlog."""
    return bool(
        trial.get("writes_per_second", 0) >= MINIMUM_ACHIEVED_SHARE * offered_rate
        and trial["failed_operations"] == 0
        and trial["lag_p99_ms"] <= MAXIMUM_LAG_MS
        and trial["lag_growth_ms"] <= MAXIMUM_LAG_GROWTH_MS
    )
