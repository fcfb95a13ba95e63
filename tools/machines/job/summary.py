"""A run's headline figures, its hardware and its checks. The figures select phases by the prefixes of their names."""

import math
from typing import Iterator

from .completion import get_catch_up_limit
from .coverage import clip_gaps, count_empty_seconds
from .latency import Histogram, get_percentile_ms
from .results import COMPRESSED_WRITE_BYTES, Phase, RunResults
from .tables import (
    MACHINE_FRACTIONS,
    Row,
    format_duration,
    format_numbers,
    format_percentiles,
    format_phase_tables,
    format_table,
    format_thousands,
)


def select_phases(run: RunResults, *prefixes: str) -> list[Phase]:
    return [phase for phase in run.phases if phase.name.startswith(prefixes)]


def list_steady_figures(run: RunResults) -> Iterator[tuple[str, str]]:
    if not (phases := select_phases(run, "steady")):
        return
    seconds = sum(phase.get_seconds() for phase in phases)
    gap_count = sum(len(clip_gaps(run.gaps, phase.start_time, phase.end_time)) for phase in phases)
    histogram = sum((run.merge_histograms(phase) for phase in phases), Histogram())
    lags = [lag for phase in phases for lag in run.list_lags(phase)]
    yield "Gaps without a fault", f"{gap_count} in {seconds:.0f} s"
    yield "Lag without a fault: p50, p99, s", format_percentiles(lags, [0.5, 0.99])
    yield "Asynchronous write: p50, p99, ms", format_numbers(*(get_percentile_ms(histogram, f) for f in [0.5, 0.99]))


def list_point_figures(run: RunResults) -> Iterator[tuple[str, str]]:
    for phase in select_phases(run, "appliance-loss", "link-cut", "rollback"):
        empty_count = count_empty_seconds(run.gaps, phase.start_time, phase.end_time)
        yield f"Seconds without a point: {phase.name}", str(empty_count)
    start_time, end_time = run.phases[0].start_time, min(run.phases[-1].end_time, run.last_point_time)
    second_count = math.ceil(end_time) - math.ceil(start_time)
    count = second_count - count_empty_seconds(run.gaps, start_time, end_time)
    yield "Seconds with a point", f"{count} of {second_count} ({count / max(1, second_count):.1%})"
    yield "Later seconds, which were still lag at the failover", format_numbers(run.phases[-1].end_time - end_time)


def list_rate_figures(run: RunResults) -> Iterator[tuple[str, str]]:
    for phase in run.phases:
        if phase.is_catch_up():
            limit = format_numbers(get_catch_up_limit(run, phase))
            yield f"{phase.name}; its limit, s", f"{format_duration(phase)}; {limit}"
        elif phase.name.startswith("incompressible"):
            rates = format_thousands(run.get_replicated_rate(phase), run.get_capacity() / phase.get_write_bytes())
            yield f"{phase.name}: thousand writes/s replicated, and their limit", rates
        elif phase.name.startswith("sync"):
            histogram = run.merge_histograms(phase)
            latencies = format_numbers(*(get_percentile_ms(histogram, fraction) for fraction in [0.5, 0.99]))
            rate = format_thousands(run.get_acknowledged_rate(phase))
            yield f"{phase.name}: thousand writes/s; p50, p99, ms", f"{rate}; {latencies}"


def list_command_figures(run: RunResults) -> Iterator[tuple[str, str]]:
    for record in run.read_all_records("commands"):
        if record["command"] in ["rollback", "failover"]:
            yield f"`{record['command']}`, s", format_numbers(record["seconds"])
    yield "Errors in the logs", str(sum(event["level"] in ["error", "critical"] for event in run.log_events))


def describe_hardware(run: RunResults) -> Iterator[Row]:
    for subject, title in [("tcp", "Plain TCP over all hops"), ("tcp-and-disk", "The same into two disks")]:
        if capacity := run.get_capacity(subject):
            rate = format_thousands(capacity / COMPRESSED_WRITE_BYTES)
            yield {"Measure": title, "MB/s": f"{format_numbers(capacity / 1e6)}, or {rate} thousand writes/s"}
    for operation in ["write", "read"]:
        if rates := run.list_hardware_rates("disk", f"{operation}_bytes_per_second", run.layout.recovery_machines):
            megabytes = format_percentiles((rate / 1e6 for rate in rates), [0, 0.5, 1])
            yield {"Measure": f"A recovery disk alone, {operation}: slowest, median, fastest", "MB/s": megabytes}


def describe_checks(run: RunResults) -> Iterator[Row]:
    checks = run.read_all_records("checks")
    for subject, load_name in dict.fromkeys((check["subject"], check["load"]) for check in checks):
        selected = [check for check in checks if (check["subject"], check["load"]) == (subject, load_name)]
        yield {
            "Check": f"{subject}, {load_name}",
            "Result": "exact" if all(check["exit_status"] == 0 for check in selected) else "**FAILED**",
            "Volumes": format_numbers(sum(check["checked_volumes"] for check in selected)),
            "Writes": format_numbers(sum(check["checked_writes"] for check in selected)),
            "Writes after the cut": format_numbers(sum(check["missing_writes"] for check in selected)),
            "50%, 90%, all machines finished, s": format_percentiles(
                (c["seconds"] for c in selected), MACHINE_FRACTIONS
            ),
        }


def is_failover_exact(run: RunResults) -> bool:
    """Requires that every check has passed, and that those of the failover cover every volume."""
    checks = run.read_all_records("checks")
    checked_count = sum(check["checked_volumes"] for check in checks if check["subject"] == "failover")
    volume_count = len(run.layout.list_nodes(role="splitter")) * run.layout.volumes_per_host
    return checked_count >= volume_count and all(check["exit_status"] == 0 for check in checks)


def format_summary(run: RunResults, network_process: str) -> str:
    functions = [list_steady_figures, list_point_figures, list_rate_figures, list_command_figures]
    figures = [{"Measure": name, "Result": value} for function in functions for name, value in function(run)]
    return (
        format_table("Figures", figures)
        + format_table("Hardware", list(describe_hardware(run)))
        + format_phase_tables(run, network_process)
        + format_table("Checks", list(describe_checks(run)))
    )
