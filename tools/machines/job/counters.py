"""Samples a machine's CPU, disks and network from /proc."""

import contextlib
import os
import shutil
from collections import Counter
from pathlib import Path

from ..machine import Machine
from ..site.usage import TICKS_PER_SECOND
from .records import Json

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_disk_counters(directory: str) -> Json:
    """Returns those of the device that has `directory`, or none if it is not on a block device."""
    device = os.stat(directory).st_dev
    for row in read_rows("/proc/diskstats"):
        if (int(row[0]), int(row[1])) == (os.major(device), os.minor(device)):
            return {
                "disk_read_bytes": int(row[5]) * SECTOR_BYTES,
                "disk_written_bytes": int(row[9]) * SECTOR_BYTES,
                "disk_request_count": int(row[3]) + int(row[7]),
                "disk_busy_seconds": int(row[12]) / 1000,
            }
    return {}


def read_network_counters() -> Json:
    """A tunnel's bytes are counted on two interfaces, so each interface has its own counters."""
    counters: Json = {}
    for name, *values in read_rows("/proc/net/dev")[2:]:
        if name != "lo" and int(values[0]):
            counters |= {f"received_bytes.{name}": int(values[0]), f"sent_bytes.{name}": int(values[8])}
    names, values = (row for row in read_rows("/proc/net/snmp") if row[0] == "Tcp")
    return counters | {"retransmit_count": int(values[names.index("RetransSegs")])}


def read_process_counters() -> Json:
    """Returns the user and system seconds of the running processes, by command name."""
    ticks: Counter[str] = Counter()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            prefix, _, suffix = Path(f"/proc/{pid}/stat").read_text().rpartition(")")
            name, fields = prefix.partition("(")[2].partition("/")[0], suffix.split()
            ticks.update({f"user.{name}": int(fields[11]), f"system.{name}": int(fields[12])})
    return {name: count / TICKS_PER_SECOND for name, count in ticks.items() if count >= TICKS_PER_SECOND}


def read_event_loop_counters(machine: Machine) -> Json:
    """Returns the seconds that the main thread of each of the machine's daemons has run, and has waited for a core."""
    counters: Json = {}
    for node in machine.nodes:
        if node.role != "etcd" and (pid := machine.find_process(node.name)):
            with contextlib.suppress(OSError):
                run_ns, wait_ns, _ = read_rows(f"/proc/{pid}/schedstat")[0]
                counters |= {f"loop_run.{node.name}": int(run_ns) / 1e9, f"loop_wait.{node.name}": int(wait_ns) / 1e9}
    return counters


def sample_machine(machine: Machine) -> Json:
    """The values of `counters` only grow, except when a process ends."""
    cpu_seconds = {
        name: int(ticks) / TICKS_PER_SECOND for name, ticks in zip(CPU_STATES, read_rows("/proc/stat")[0][1:])
    }
    memory_kib = {row[0]: int(row[1]) for row in read_rows("/proc/meminfo")}
    return {
        "free_bytes": shutil.disk_usage(machine.layout.data_directory).free,
        "anonymous_bytes": memory_kib["AnonPages"] << 10,
        "cached_bytes": memory_kib["Cached"] << 10,
        "counters": cpu_seconds
        | read_disk_counters(machine.layout.data_directory)
        | read_network_counters()
        | read_process_counters()
        | read_event_loop_counters(machine),
    }
