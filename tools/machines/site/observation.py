"""Samples the lag of every group, and lists the gaps in their points."""

import itertools
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from ..deployment import Layout
from .groups import LARGE_GROUP, STATUS_INTERVAL_SECONDS, Json, assign_volumes

GAP_SAMPLES_PER_CYCLE = 20


def summarize_lags(lags: list[float]) -> Json:
    percentiles = statistics.quantiles(lags, n=100, method="inclusive")
    return {"p50": round(percentiles[49], 2), "p99": round(percentiles[98], 2), "max": round(max(lags), 2)}


def observe_lag(layout: Layout, seconds: float) -> Json:
    lags: dict[str, list[float]] = {"large": [], "small": []}
    timeline = []
    start_time = time.monotonic()
    while (sample_time := time.monotonic()) < start_time + seconds:
        groups = layout.run_admin_command("group", "list", "--site", "recovery").get("groups", [])
        known = [group for group in groups if group.get("lag_seconds") is not None]
        for group in known:
            lags["large" if group["group"] == LARGE_GROUP else "small"].append(group["lag_seconds"])
        timeline.append(
            {
                "seconds": round(sample_time - start_time, 1),
                "list_seconds": round(time.monotonic() - sample_time, 2),
                "highest_lag": round(max((group["lag_seconds"] for group in known), default=0), 1),
                "known_lag_count": len(known),
                "not_replicating_count": sum(group.get("state") != "replicating" for group in groups),
                "single_copy_count": sum(group.get("write_copy_count") == 1 for group in groups),
                "degraded_count": sum(bool(group.get("degraded")) for group in groups),
            }
        )
        time.sleep(STATUS_INTERVAL_SECONDS)
    return {"lag_seconds": {part: summarize_lags(values) for part, values in lags.items()}, "timeline": timeline}


def observe_gaps(layout: Layout, seconds: float) -> Json:
    """Lists the points repeatedly, because trimming removes a gap with its history. Thinned history is no gap."""
    groups = list(assign_volumes(layout))
    small_groups = itertools.cycle(group for group in groups if group != LARGE_GROUP)
    gaps = {}
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for group in [LARGE_GROUP, *itertools.islice(small_groups, len(groups) // GAP_SAMPLES_PER_CYCLE + 1)]:
            points = layout.run_admin_command("point", "list", group)
            times = {
                entry[end]: entry[f"{end}_time"] for entry in points.get("ranges", []) for end in ["first", "last"]
            }
            for gap in points.get("gaps", []):
                if "thinned" not in gap["reason"] and gap["after"] in times and gap["before"] in times:
                    first_time, last_time = (datetime.fromisoformat(times[gap[end]]) for end in ["after", "before"])
                    gaps[group, gap["after"]] = (
                        round((last_time - first_time).total_seconds(), 3),
                        group,
                        gap["reason"],
                    )
        time.sleep(STATUS_INTERVAL_SECONDS)
    return {"gap_count": len(gaps), "longest_gaps": sorted(gaps.values(), reverse=True)[:5]}


def observe_site(layout: Layout, seconds: float) -> Json:
    with ThreadPoolExecutor() as executor:
        gaps = executor.submit(observe_gaps, layout, seconds)
        return observe_lag(layout, seconds) | gaps.result()
