"""Combines the machines' results."""

import json
import statistics
from collections import defaultdict
from pathlib import Path

from ..deployment import Layout
from .groups import Json
from .steps import STEPS


def summarize_values(values: list[float]) -> list[float]:
    """Returns the median and the maximum."""
    return [round(statistics.median(values), 2), round(max(values), 2)]


def summarize_loads(loads: list[Json]) -> Json:
    results = loads + [load["check"] for load in loads if "check" in load]
    return {
        "writes_per_second": round(sum(load["writes_per_second"] for load in loads)),
        "write_p50_ms": summarize_values([load["write_latency"]["p50_us"] / 1000 for load in loads]),
        "write_p99_ms": summarize_values([load["write_latency"]["p99_us"] / 1000 for load in loads]),
        "skipped_count": sum(load["skipped_operations"] for load in loads),
        "failure_count": sum(result["exit_status"] != 0 for result in results)
        + sum(load["error_replies"] + load["disconnections"] for load in loads),
    }


def summarize_step(results: list[Json]) -> Json:
    summary: Json = {}
    loads: list[Json] = []
    cores: dict[str, list[float]] = defaultdict(list)
    for result in results:
        role = result.pop("role")
        loads += result.pop("load", {}).values()
        if "hashes" in result:
            summary.setdefault("hashes", {}).update(result.pop("hashes"))
        if usage := result.pop("usage", None):
            summary["least_free_bytes"] = min(summary.get("least_free_bytes", usage["free_bytes"]), usage["free_bytes"])
            for name, core_count in usage["cores"].items():
                cores[f"{role}.{name}"].append(core_count)
        summary |= result
    if timeline := summary.pop("timeline", None):
        summary["samples"] = {name: summarize_values([sample[name] for sample in timeline]) for name in timeline[0]}
        summary["last_sample"] = timeline[-1]
    if loads:
        summary |= summarize_loads(loads)
    if cores:
        summary["cores"] = {name: summarize_values(values) for name, values in sorted(cores.items())}
    return summary


def summarize_run(layout: Layout, directory: Path) -> Json:
    """`directory` has each machine's log directory below it. A pair of numbers is a median and a maximum."""
    summary = {
        step: summarize_step([json.loads(path.read_text()) for path in directory.glob(f"*/{step}.json")])
        for step in STEPS
    }
    production, restored = (summary.pop(step).get("hashes", {}) for step in ["hash-production", "hash-restores"])
    volume_count = len(layout.list_nodes(role="splitter")) * layout.volumes_per_host
    exact_count = len(production.items() & restored.items())
    summary["restores"] = {"exact_volume_count": exact_count, "failure_count": volume_count - exact_count}
    return {step: result for step, result in summary.items() if result}
