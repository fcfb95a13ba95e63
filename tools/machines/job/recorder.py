"""The background process that samples a machine and, on two machines, the group."""

import json
import time
from typing import Callable

from ..capacity import start_thread
from ..machine import Machine
from .counters import sample_machine
from .records import GROUP, append_record

COUNTER_INTERVAL_SECONDS = 1
STATUS_INTERVAL_SECONDS = 0.5
# Shorter than the journal's window, because trimming removes ranges and gaps.
POINT_INTERVAL_SECONDS = 1
COMMAND_TIMEOUT_SECONDS = 5


def repeat_forever(function: Callable[[], None], interval_seconds: float) -> None:
    while True:
        next_time = time.monotonic() + interval_seconds
        function()
        time.sleep(max(0, next_time - time.monotonic()))


def record_status(machine: Machine, site: str) -> None:
    arguments = ["group", "status", GROUP, "--site", site]
    status = machine.layout.run_admin_command(*arguments, timeout_seconds=COMMAND_TIMEOUT_SECONDS)
    status.pop("volumes", None)
    for host in status.get("hosts") or []:
        host.pop("volumes", None)
    append_record(machine.log_directory, f"{site}-status", status | {"time": time.time()})


def record_new_points(machine: Machine, recorded_entries: set[str]) -> None:
    points = machine.layout.run_admin_command("point", "list", GROUP, timeout_seconds=COMMAND_TIMEOUT_SECONDS)
    for kind in ["ranges", "gaps"]:
        for entry in points.get(kind, []):
            if (text := json.dumps(entry)) not in recorded_entries:
                recorded_entries.add(text)
                append_record(machine.log_directory, kind, entry)


def record_samples(machine: Machine, is_observer: bool) -> None:
    """Never returns. Each site is sampled from its own side of the link, so that a link cut hides neither."""
    if machine.name == machine.layout.host_machines[0]:
        start_thread(repeat_forever, lambda: record_status(machine, "source"), STATUS_INTERVAL_SECONDS)
    if is_observer:
        recorded_entries: set[str] = set()
        start_thread(repeat_forever, lambda: record_status(machine, "recovery"), STATUS_INTERVAL_SECONDS)
        start_thread(repeat_forever, lambda: record_new_points(machine, recorded_entries), POINT_INTERVAL_SECONDS)
    repeat_forever(
        lambda: append_record(machine.log_directory, "counters", sample_machine(machine)), COUNTER_INTERVAL_SECONDS
    )
