"""Process state from /proc."""

import os
from pathlib import Path

from .waiting import wait_until


def read_process_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the state (field 3) on, or nothing if the process is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def wait_for_suspension(*pids: int) -> None:
    """Returns once no main thread of `pids` can run. Until it has handled SIGSTOP, the other threads still answer."""
    wait_until(
        lambda: all(read_process_fields(pid)[:1] not in (["R"], ["S"]) for pid in pids),
        f"the suspension of pids={pids}",
        interval_seconds=0.001,
    )


def get_cpu_seconds(pid: int) -> float:
    """User plus system time of all threads; 0 if the process is gone."""
    return sum(int(ticks) for ticks in read_process_fields(pid)[11:13]) / os.sysconf("SC_CLK_TCK")


def get_resident_bytes(pid: int) -> int:
    """Excludes ThreadSanitizer's shadow memory, which is two bytes for each byte that the program has touched."""
    resident_bytes = int(read_process_fields(pid)[21]) * os.sysconf("SC_PAGE_SIZE")
    return resident_bytes // 3 if b"__tsan_init" in Path(f"/proc/{pid}/exe").read_bytes() else resident_bytes


def get_read_bytes(pid: int) -> int:
    """The bytes that the process has obtained from read, pread and their variants, cached or not."""
    with open(f"/proc/{pid}/io") as counters:
        return int(counters.readline().removeprefix("rchar:"))
