"""When each machine finished its part of a phase, and the least time that the hardware could need."""

import itertools
from typing import Iterator

from .records import CAUGHT_UP_LAG_SECONDS
from .results import Phase, RunResults


def get_backlogs(run: RunResults, phase: Phase) -> dict[str, int]:
    """Returns each host's uncommitted bytes at the start of `phase`."""
    statuses = phase.select_records(run.source_statuses)
    return {host["name"]: host["buffered_bytes"] or 0 for status in statuses[:1] for host in status["hosts"]}


def get_catch_up_limit(run: RunResults, phase: Phase) -> float | None:
    """Returns the backlog divided by the capacity that the load leaves, or None if it leaves none."""
    spare_capacity = run.get_capacity() - run.get_acknowledged_rate(phase) * phase.get_write_bytes()
    return sum(get_backlogs(run, phase).values()) / spare_capacity if spare_capacity > 0 else None


def get_catch_up_times(run: RunResults, phase: Phase) -> dict[str, float]:
    """A host has finished when it holds less than an average host writes in CAUGHT_UP_LAG_SECONDS."""
    times = dict.fromkeys(get_backlogs(run, phase), phase.get_seconds())
    site_bytes = CAUGHT_UP_LAG_SECONDS * run.get_acknowledged_rate(phase) * phase.get_write_bytes()
    for status in reversed(phase.select_records(run.source_statuses)):
        for host in status["hosts"]:
            if host["buffered_bytes"] is not None and host["buffered_bytes"] < site_bytes / len(times):
                times[host["name"]] = status["time"] - phase.start_time
    return times


def get_rebuild_times(run: RunResults, phase: Phase) -> dict[str, float]:
    """A recovery appliance has finished when it last has a copy that is not in sync."""
    times = dict.fromkeys((node.name for node in run.layout.list_nodes(role="appliance", site="recovery")), 0.0)
    for status in phase.select_records(run.recovery_statuses):
        for copy in status.get("copies") or []:
            if copy["alive"] and copy["in_sync_count"] < copy["stream_count"]:
                times[copy["appliance"]] = status["time"] - phase.start_time
    return times


def find_rebuild(run: RunResults, loss: Phase) -> Phase:
    """Returns the time from the loss of an appliance until the group is no longer degraded."""
    statuses = [status for status in run.recovery_statuses if status["time"] > loss.start_time]
    later_statuses = itertools.dropwhile(lambda status: not status["degraded"], statuses)
    end_time = next((status["time"] for status in later_statuses if not status["degraded"]), None)
    return Phase(f"{loss.name} and its rebuild", loss.start_time, end_time or run.phases[-1].end_time, bool(end_time))


def list_completion_times(run: RunResults) -> Iterator[tuple[Phase, dict[str, float]]]:
    """Yields the phases whose length the schedule does not set, with the seconds that each node took."""
    for phase in run.phases:
        if phase.is_catch_up():
            yield phase, get_catch_up_times(run, phase)
        elif phase.name == "appliance-loss":
            rebuild = find_rebuild(run, phase)
            yield rebuild, get_rebuild_times(run, rebuild)
