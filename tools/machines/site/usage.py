"""Measures a machine's use of CPU, memory and disk space."""

import os
import shutil
import time
from collections import Counter
from pathlib import Path

from ..machine import Machine
from .groups import Json

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_process_ticks(directory: str) -> int:
    fields = Path(directory, "stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def read_cpu_ticks(machine: Machine) -> Counter[str]:
    """Returns the ticks of the machine, of each role's processes, and of the appliance's main event loop."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = Counter(machine=user + nice + system + irq + softirq, stolen=steal)
    for node in machine.nodes:
        if pid := machine.find_process(node.name):
            ticks[node.role] += read_process_ticks(f"/proc/{pid}")
            if node.role == "appliance":
                ticks["event_loop"] = read_process_ticks(f"/proc/{pid}/task/{pid}")
    return ticks


class UsageMeter:
    """Measures from its construction. A process that has ended is omitted."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._start_time = time.monotonic()
        self._initial_ticks = read_cpu_ticks(machine)

    def get_usage(self) -> Json:
        elapsed_ticks = (time.monotonic() - self._start_time) * TICKS_PER_SECOND
        ticks = read_cpu_ticks(self._machine) - self._initial_ticks
        return {
            "cores": {name: round(count / elapsed_ticks, 2) for name, count in ticks.items()},
            "free_bytes": shutil.disk_usage(self._machine.layout.data_directory).free,
        }
