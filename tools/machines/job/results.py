"""The samples of all machines of one run, divided into phases."""

import re
import statistics
from collections import Counter
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

from ..deployment import Layout
from .coverage import find_gaps, split_at_failover
from .latency import Histogram
from .records import CAUGHT_UP_LAG_SECONDS, Json, parse_time, read_records

LOG_LINE_PATTERN = re.compile(r"^(\d{4}-\S+Z) (\w+) (\w+)", re.MULTILINE)
# A write of 8 KiB with its header, as hosts buffer and send it.
COMPRESSED_WRITE_BYTES, INCOMPRESSIBLE_WRITE_BYTES = 4290, 8384


@dataclass
class Phase:
    name: str
    start_time: float
    end_time: float
    is_finished: bool = True  # False for a catch-up that the next phase has interrupted.

    def get_seconds(self) -> float:
        return self.end_time - self.start_time

    def is_catch_up(self) -> bool:
        return self.name.endswith("catch-up")

    def get_write_bytes(self) -> int:
        return INCOMPRESSIBLE_WRITE_BYTES if self.name.startswith("incompressible") else COMPRESSED_WRITE_BYTES

    def select_records(self, records: list[Json]) -> list[Json]:
        return [record for record in records if self.start_time <= record["time"] < self.end_time]


def get_percentile(values: list[float], fraction: float) -> float | None:
    """Returns the least value that at least `fraction` of `values` do not exceed."""
    return next((value for rank, value in enumerate(sorted(values), 1) if rank >= fraction * len(values)), None)


def get_lag(status: Json) -> float:
    return float("inf") if status["lag_seconds"] is None else float(status["lag_seconds"])


def divide_phases(marks: list[Json], statuses: list[Json]) -> list[Phase]:
    """A phase lasts until the next mark, and the last until `end`. A catch-up ends when the lag is low again."""
    start_times: dict[str, float] = {}
    for mark in sorted(marks, key=itemgetter("time")):
        start_times.setdefault(mark["name"], mark["time"])
    end_time = start_times.pop("end", statuses[-1]["time"])
    start_times = {name: start_time for name, start_time in start_times.items() if start_time < end_time}
    phases = []
    for name, next_time in zip(start_times, [*list(start_times.values())[1:], end_time]):
        phase = Phase(name, start_times[name], next_time)
        phases.append(phase)
        if phase.is_catch_up():
            times = [s["time"] for s in phase.select_records(statuses) if get_lag(s) < CAUGHT_UP_LAG_SECONDS]
            phase.is_finished = bool(times)
            if times:
                phase.end_time = times[0]
                phases.append(Phase(f"after-{name.removesuffix('-catch-up')}", times[0], next_time))
    return phases


class RunResults:
    """`directory` has each machine's log directory below it."""

    def __init__(self, layout: Layout, directory: Path) -> None:
        self.layout = layout
        self._directory = directory
        self.machines_by_role = {
            "hosts": layout.host_machines,
            "source": layout.source_machines,
            "recovery": layout.recovery_machines,
        }
        self.source_statuses, self.recovery_statuses = (
            [status for status in self.read_all_records(f"{site}-status") if "error" not in status]
            for site in ["source", "recovery"]
        )
        self.phases = divide_phases(self.read_all_records("phases"), self.source_statuses)
        self.gaps, self.last_point_time = split_at_failover(
            find_gaps(self.read_all_records("ranges"), self.read_all_records("gaps"))
        )
        self.counters = {path.name: read_records(path, "counters") for path in directory.iterdir()}
        self._latencies = {machine: read_records(directory / machine, "latency") for machine in layout.host_machines}
        self.log_events = [
            {"time": parse_time(time_text), "level": level, "name": name, "node": path.stem}
            for path in directory.glob("*/*.log")
            for time_text, level, name in LOG_LINE_PATTERN.findall(path.read_text(errors="replace"))
        ]

    def read_all_records(self, kind: str) -> list[Json]:
        paths = self._directory.iterdir()
        records = [record | {"machine": path.name} for path in paths for record in read_records(path, kind)]
        return sorted(records, key=itemgetter("time"))

    def list_hardware_rates(self, subject: str, name: str, machines: list[str]) -> list[float]:
        """Returns the mean of each machine's measurements."""
        records = [record for record in self.read_all_records("hardware") if record["subject"] == subject]
        rates = ([record[name] for record in records if record["machine"] == machine] for machine in machines)
        return [statistics.mean(machine_rates) for machine_rates in rates if machine_rates]

    def get_capacity(self, subject: str = "tcp-and-disk") -> float:
        """Returns the bytes per second that plain TCP carried over the link, or 0 if that was not measured."""
        return sum(self.list_hardware_rates(subject, "received_bytes_per_second", self.layout.source_machines))

    def merge_histograms(self, phase: Phase, machines: list[str] | None = None) -> Histogram:
        histogram: Histogram = Counter()
        for machine in machines or self.layout.host_machines:
            for record in phase.select_records(self._latencies[machine]):
                histogram.update(dict(record["histogram"]))
        return histogram

    def get_acknowledged_rate(self, phase: Phase) -> float:
        second_count = len({r["time"] for records in self._latencies.values() for r in phase.select_records(records)})
        return self.merge_histograms(phase).total() / max(1, second_count)

    def get_replicated_rate(self, phase: Phase) -> float | None:
        statuses = [s for s in phase.select_records(self.recovery_statuses) if s.get("write_count_total")]
        if len(statuses) < 2:
            return None
        first, last = statuses[0], statuses[-1]
        return float((last["write_count_total"] - first["write_count_total"]) / (last["time"] - first["time"]))

    def list_lags(self, phase: Phase) -> list[float]:
        """Omits the samples in which the lag is unknown."""
        return [s["lag_seconds"] for s in phase.select_records(self.source_statuses) if s["lag_seconds"] is not None]

    def get_counter_rates(self, phase: Phase, machine: str) -> dict[str, float]:
        """Returns each counter's growth per second. A counter that falls has lost a process, which adds nothing."""
        samples = phase.select_records(self.counters.get(machine, []))
        growth: dict[str, float] = {}
        for previous, current in zip(samples, samples[1:]):
            for name, value in current["counters"].items():
                growth[name] = growth.get(name, 0) + max(0, value - previous["counters"].get(name, value))
        return {name: value / (samples[-1]["time"] - samples[0]["time"]) for name, value in growth.items()}
