"""Detects the failures of one machine that no injected fault explains."""

import contextlib
import fcntl
import shutil
import time
from typing import Iterator

from .machine import Machine

SAMPLE_INTERVAL_SECONDS = 0.25
# The reserve of docs/retention.md, below which an appliance refuses new test images.
RESERVE_SHARE = 0.05
MAXIMUM_RESERVE_BYTES = 2 << 30
# A power loss that has ended a daemon ends this process within this time.
POWER_LOSS_SECONDS = 1


@contextlib.contextmanager
def lock_disk_usage(machine: Machine, flags: int = 0) -> Iterator[None]:
    """The monitor does not sample the disk while another holder has this lock."""
    with open(machine.log_directory / "disk-usage.lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX | flags)
        yield


class MachineMonitor:
    """Reports each failure once."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._names_by_pid: dict[int, str] = {}
        self._is_disk_full = False
        self.highest_used_percent = 0

    def list_new_violations(self) -> list[str]:
        return [*self._check_disk(), *self._check_daemons()]

    def _check_disk(self) -> Iterator[str]:
        if all(node.site != "recovery" for node in self._machine.nodes):
            return
        try:
            with lock_disk_usage(self._machine, fcntl.LOCK_NB):
                usage = shutil.disk_usage(self._machine.layout.data_directory)
        except BlockingIOError:
            return
        self.highest_used_percent = max(self.highest_used_percent, 100 - 100 * usage.free // usage.total)
        was_disk_full = self._is_disk_full
        self._is_disk_full = usage.free < min(RESERVE_SHARE * usage.total, MAXIMUM_RESERVE_BYTES)
        if self._is_disk_full and not was_disk_full:
            yield f"the recovery disk filled by itself: free_bytes={usage.free} total_bytes={usage.total}"

    def _check_daemons(self) -> Iterator[str]:
        """Omits etcd, which exits when its disk is full."""
        names = [node.name for node in self._machine.nodes if node.role != "etcd"]
        previous_names_by_pid = self._names_by_pid
        self._names_by_pid = {pid: name for name in names if (pid := self._machine.find_process(name))}
        for pid, name in previous_names_by_pid.items():
            if pid not in self._names_by_pid and not self._machine.has_ended_process(pid):
                time.sleep(POWER_LOSS_SECONDS)
                yield f"node={name} with pid={pid} ended without a fault"


def print_violations(machine: Machine) -> None:
    """Never returns. Also prints each new peak of a recovery disk's usage."""
    monitor = MachineMonitor(machine)
    while True:
        previous_percent = monitor.highest_used_percent
        lines = [f"VIOLATION {violation}" for violation in monitor.list_new_violations()]
        if monitor.highest_used_percent > previous_percent:
            lines.append(f"disk_used_percent={monitor.highest_used_percent}")
        for line in lines:
            print(time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), line, flush=True)
        time.sleep(SAMPLE_INTERVAL_SECONDS)
