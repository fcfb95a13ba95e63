"""Which times have had a restorable point, from the ranges and gaps that `point list` showed during a run."""

import math
from dataclasses import dataclass

from .records import Json, parse_time

UNKNOWN_REASON = "not sampled"


@dataclass
class Gap:
    start_time: float
    end_time: float
    reason: str


def find_gaps(ranges: list[Json], listed_gaps: list[Json]) -> list[Gap]:
    """Returns the times that no listing covered, including those before the first point and after the last."""
    reasons = {gap["after"]: gap["reason"] for gap in listed_gaps if "thinned" not in gap["reason"]}
    gaps = []
    covered_time, last_point = -math.inf, ""
    for entry in sorted(ranges, key=lambda entry: parse_time(entry["first_time"])):
        first_time, last_time = parse_time(entry["first_time"]), parse_time(entry["last_time"])
        if first_time > covered_time:
            gaps.append(Gap(covered_time, first_time, reasons.get(last_point, UNKNOWN_REASON)))
        if last_time >= covered_time:
            covered_time, last_point = last_time, entry["last"]
    return [*gaps, Gap(covered_time, math.inf, UNKNOWN_REASON)]


def split_at_failover(gaps: list[Gap]) -> tuple[list[Gap], float]:
    """Returns the gaps before production's last point, and its time. The later writes are lag, and not a gap."""
    index = next((index for index, gap in enumerate(gaps) if gap.reason == "failover"), len(gaps) - 1)
    return gaps[:index], gaps[index].start_time


def clip_gaps(gaps: list[Gap], start_time: float, end_time: float) -> list[Gap]:
    clipped = (Gap(max(gap.start_time, start_time), min(gap.end_time, end_time), gap.reason) for gap in gaps)
    return [gap for gap in clipped if gap.start_time < gap.end_time]


def count_empty_seconds(gaps: list[Gap], start_time: float, end_time: float) -> int:
    """Counts the Unix seconds that begin in the interval and have no point."""
    return sum(
        any(gap.start_time < second and second + 1 <= gap.end_time for gap in gaps)
        for second in range(math.ceil(start_time), math.ceil(end_time))
    )
