"""The Markdown tables of a run's phases."""

import re
import statistics
from collections import Counter
from dataclasses import replace
from typing import Iterable, Iterator

from .completion import get_backlogs, get_catch_up_limit, get_catch_up_times, list_completion_times
from .counters import CPU_STATES
from .coverage import clip_gaps, count_empty_seconds
from .latency import get_percentile_ms
from .results import Phase, RunResults, get_percentile

Row = dict[str, str]
MACHINE_FRACTIONS = [0.5, 0.9, 1]
# Shorter phases have too few samples of the counters.
MINIMUM_USAGE_SECONDS = 3
LISTED_CAUSE_COUNT = 3
MAXIMUM_CAUSE_LENGTH = 90
NODE_LIST_PATTERN = re.compile(r"(hostN|recoveryN)(, ?\1)*( and N more)?")
# A journal that is full always has this reason, which delays nothing.
RETENTION_REASON_PREFIX = "journal_size="


def format_numbers(*values: float | None) -> str:
    def format_number(value: float) -> str:
        return f"{value:,.0f}" if value >= 10 else f"{round(value, 1 if value >= 1 else 2):g}"

    return ", ".join("-" if value is None else format_number(value) for value in values)


def format_thousands(*rates: float | None) -> str:
    return format_numbers(*(rate and rate / 1000 for rate in rates))


def format_percentiles(values: Iterable[float], fractions: list[float]) -> str:
    sorted_values = sorted(values)
    return format_numbers(*(get_percentile(sorted_values, fraction) for fraction in fractions))


def format_duration(phase: Phase) -> str:
    return ("" if phase.is_finished else "over ") + format_numbers(phase.get_seconds())


def format_table(title: str, rows: list[Row]) -> str:
    if not rows:
        return ""
    lines = [f"| {' | '.join(cells)} |" for cells in [rows[0].keys(), *(row.values() for row in rows)]]
    return "\n".join([f"### {title}", "", lines[0], "|---" * len(rows[0]) + "|", *lines[1:], "", ""])


def describe_phase(run: RunResults, phase: Phase) -> Row:
    histogram = run.merge_histograms(phase)
    medians = (get_percentile_ms(run.merge_histograms(phase, [name]), 0.5) for name in run.layout.host_machines)
    gap_seconds = [gap.end_time - gap.start_time for gap in clip_gaps(run.gaps, phase.start_time, phase.end_time)]
    return {
        "Phase": phase.name,
        "Seconds": format_duration(phase),
        "Thousand writes/s: acknowledged, replicated": format_thousands(
            run.get_acknowledged_rate(phase), run.get_replicated_rate(phase)
        ),
        "Write p50, p99, ms": format_numbers(*(get_percentile_ms(histogram, fraction) for fraction in [0.5, 0.99])),
        "p50 of 50%, 90%, all machines": format_percentiles(filter(None, medians), MACHINE_FRACTIONS),
        "Lag p50, p99, s": format_percentiles(run.list_lags(phase), [0.5, 0.99]),
        "Gaps; longest, s": f"{len(gap_seconds)}; {format_numbers(max(gap_seconds))}" if gap_seconds else "0",
        "Seconds without a point": str(count_empty_seconds(run.gaps, phase.start_time, phase.end_time)),
    }


def describe_last_node(run: RunResults, phase: Phase, name: str) -> str:
    (node,) = run.layout.list_nodes(name=name)
    stolen_cores = run.get_counter_rates(phase, node.machine).get("steal")
    description = f"{name}: {format_numbers(stolen_cores)} cores withheld"
    backlogs = get_backlogs(run, phase)
    if backlogs.get(name):
        description += f", {format_numbers(backlogs[name] / statistics.mean(backlogs.values()))} times the mean backlog"
    return description


def describe_busiest_disk(run: RunResults, phase: Phase) -> str:
    percents = {
        node.name: 100 * run.get_counter_rates(phase, node.machine).get("disk_busy_seconds", 0)
        for node in run.layout.list_nodes(role="appliance", site="recovery")
    }
    name = max(percents, key=percents.__getitem__)
    return f"{name}: {percents[name]:.0f}%; {statistics.median(percents.values()):.0f}%"


def describe_completions(run: RunResults) -> Iterator[Row]:
    for phase, times in list_completion_times(run):
        if not times:
            continue
        yield {
            "Phase": phase.name,
            "Seconds": format_duration(phase),
            "Backlog, GB": format_numbers(sum(get_backlogs(run, phase).values()) / 1e9),
            "Limit, s": format_numbers(get_catch_up_limit(run, phase) if phase.is_catch_up() else None),
            "50%, 90%, all nodes finished, s": format_percentiles(times.values(), MACHINE_FRACTIONS),
            "The last": describe_last_node(run, phase, max(times, key=times.__getitem__)),
            "Busiest recovery disk; the median": describe_busiest_disk(run, phase),
        }


def split_core_time(rates: dict[str, float], network_process: str) -> dict[str, float]:
    """Returns percentages of a machine's core time. They add up to 100."""
    network_user, network_system = (rates.get(f"{mode}.{network_process}", 0) for mode in ["user", "system"])
    cores = {
        "Computing": rates["user"] + rates["nice"] - network_user,
        "System calls": rates["system"] - network_system,
        "Sending": rates["irq"] + rates["softirq"] + network_user + network_system,
        "Disk wait": rates["iowait"],
        "Withheld": rates["steal"],
        "Idle": rates["idle"],
    }
    return {name: 100 * value / sum(rates[state] for state in CPU_STATES) for name, value in cores.items()}


def get_highest_rate(rates: dict[str, float], prefix: str) -> float:
    return max((rate for name, rate in rates.items() if name.startswith(prefix)), default=0)


def describe_usage(run: RunResults, phase: Phase, network_process: str) -> Iterator[Row]:
    """Covers a catch-up until 90% of the hosts have finished. The values are means over a role's machines."""
    if phase.is_catch_up() and (seconds := get_percentile(list(get_catch_up_times(run, phase).values()), 0.9)):
        phase = replace(phase, end_time=phase.start_time + seconds)
    for role, machines in run.machines_by_role.items():
        rates = list(filter(None, (run.get_counter_rates(phase, machine) for machine in machines)))
        if not rates or phase.get_seconds() < MINIMUM_USAGE_SECONDS:
            continue
        shares = [split_core_time(machine_rates, network_process) for machine_rates in rates]

        def format_megabytes(*prefixes: str) -> str:
            return format_numbers(*(statistics.mean(get_highest_rate(r, p) for r in rates) / 1e6 for p in prefixes))

        yield {
            "Phase": phase.name,
            "Machines": role,
            **{name: f"{statistics.mean(share[name] for share in shares):.0f}%" for name in shares[0]},
            "Busiest event loop, cores": format_numbers(max(get_highest_rate(r, "loop_run") for r in rates)),
            "MB/s: sent, written, read": format_megabytes("sent_bytes", "disk_written_bytes", "disk_read_bytes"),
            "Disk busy, %: median, highest": format_percentiles(
                (100 * r.get("disk_busy_seconds", 0) for r in rates), [0.5, 1]
            ),
        }


def format_causes(causes: Iterable[str]) -> str:
    """Counts the texts that differ only in their numbers and lists of nodes together."""
    texts = (NODE_LIST_PATTERN.sub(r"\1", re.sub(r"\d[\d.]*", "N", cause)) for cause in causes)
    counts = Counter(text[:MAXIMUM_CAUSE_LENGTH] for text in texts if not text.startswith(RETENTION_REASON_PREFIX))
    return "; ".join(f"{cause} ({count})" for cause, count in counts.most_common(LISTED_CAUSE_COUNT))


def describe_waits(run: RunResults, phase: Phase) -> Iterator[Row]:
    statuses = phase.select_records(run.recovery_statuses)
    causes = {
        "Gaps": format_causes(gap.reason for gap in clip_gaps(run.gaps, phase.start_time, phase.end_time)),
        "Warnings in the logs": format_causes(
            event["name"] for event in phase.select_records(run.log_events) if event["level"] != "info"
        ),
        "Reasons in the status": format_causes(reason for status in statuses for reason in status["reasons"]),
    }
    if any(causes.values()):
        yield {"Phase": phase.name} | causes


def format_phase_tables(run: RunResults, network_process: str) -> str:
    tables = {
        "Phases": [describe_phase(run, phase) for phase in run.phases],
        "Completion": list(describe_completions(run)),
        "Core time": [row for phase in run.phases for row in describe_usage(run, phase, network_process)],
        "Causes of waits": [row for phase in run.phases for row in describe_waits(run, phase)],
    }
    return "".join(format_table(title, rows) for title, rows in tables.items())
