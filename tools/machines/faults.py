"""The faults that a machine can inject into itself. Power loss and network faults come from outside."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Callable

from .machine import Machine
from .monitor import lock_disk_usage
from .volume_snapshot import VolumeSnapshot

FAULT_SECONDS = [0.3, 1, 2, 4, 8, 12, 16]
# Certificates are backdated by more than the largest backward jump.
CLOCK_JUMP_SECONDS = [-1800, -60, -2, 2, 60, 3600, 2 * 86400]
REDUNDANCY_CHECK_INTERVAL_SECONDS = 1.5


def hold_fault(description: str) -> None:
    seconds = random.choice(FAULT_SECONDS)
    print(f"{description} seconds={seconds}", flush=True)
    time.sleep(seconds)


def interrupt_node(machine: Machine, signal_number: signal.Signals) -> None:
    node = random.choice(machine.nodes)
    if signal_number == signal.SIGSTOP:
        machine.signal_node(node, signal_number)
    else:
        machine.end_node(node, signal_number)
    hold_fault(f"signal={signal_number.name} node={node.name}")
    machine.signal_node(node, signal.SIGCONT)
    machine.start_nodes()


def set_clock_offset(machine: Machine, offset_seconds: float) -> None:
    """Sets the wall clock relative to its value before the first jump."""
    boot_time_path = machine.log_directory / "boot-time"
    if not boot_time_path.exists():
        boot_time_path.write_text(str(time.time() - time.monotonic()))
    time.clock_settime(time.CLOCK_REALTIME, float(boot_time_path.read_text()) + time.monotonic() + offset_seconds)


def jump_clock(machine: Machine) -> None:
    offset_seconds = random.choice(CLOCK_JUMP_SECONDS)
    set_clock_offset(machine, offset_seconds)
    hold_fault(f"clock offset_seconds={offset_seconds}")
    set_clock_offset(machine, 0)


def fill_disk(machine: Machine) -> None:
    """The file has no name, so its space is released even if this process is killed."""
    with lock_disk_usage(machine), tempfile.TemporaryFile(dir=machine.layout.data_directory) as file:
        length = shutil.disk_usage(machine.layout.data_directory).total
        while length >= 4096:
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), length)
            length //= 2
        hold_fault("full disk")
        file.truncate(0)
        os.fsync(file.fileno())  # ext4 counts the blocks as free only after this commit.
    machine.start_nodes()  # etcd exits when its disk is full.


def has_redundancy(machine: Machine) -> bool:
    if machine.nodes[0].site == "recovery":
        groups = machine.layout.run_admin_command("group", "list", "--site", "recovery").get("groups")
        if not groups or any(group.get("degraded") is not False for group in groups):
            return False
    try:
        members = [node for node in machine.nodes if node.role == "etcd"]
        health = [entry["health"] for node in members for entry in machine.run_etcdctl(node, "endpoint", "health")]
    except subprocess.CalledProcessError:
        return False
    return all(health)


def replace_disk(machine: Machine) -> None:
    """Erases the data directories, unless the promises would not cover that. The next `start` brings the nodes back."""
    for _ in range(2):  # The status reports an earlier fault with a delay.
        time.sleep(REDUNDANCY_CHECK_INTERVAL_SECONDS)
        if not has_redundancy(machine):
            sys.exit("the disk was not replaced, because a journal copy or an etcd member is missing")
    machine.erase_nodes()
    print("replaced disk")


def list_snapshots(machine: Machine) -> list[VolumeSnapshot]:
    """Returns those of the first volume of each splitter."""
    hosts = [node for node in machine.nodes if node.role == "splitter"]
    paths = [Path(machine.layout.list_volumes(host)[0]["path"]) for host in hosts]
    return [VolumeSnapshot(path, path.with_name(f"old-{path.stem}")) for path in paths]


def save_volumes(machine: Machine) -> None:
    for snapshot in list_snapshots(machine):
        snapshot.save_files()


def restore_old_volumes(machine: Machine) -> None:
    """Puts back what save_volumes has copied."""
    for node in machine.nodes:
        if node.role == "splitter":
            machine.end_node(node, random.choice([signal.SIGTERM, signal.SIGKILL]))
    for snapshot in list_snapshots(machine):
        print(f"restored paths={snapshot.restore_files()}")
    machine.start_nodes()


FAULTS: dict[str, Callable[[Machine], None]] = {
    "kill": lambda machine: interrupt_node(machine, signal.SIGKILL),
    "stop": lambda machine: interrupt_node(machine, signal.SIGTERM),
    "suspend": lambda machine: interrupt_node(machine, signal.SIGSTOP),
    "jump-clock": jump_clock,
    "restore-clock": lambda machine: set_clock_offset(machine, 0),
    "fill-disk": fill_disk,
    "replace-disk": replace_disk,
    "save-volumes": save_volumes,
    "restore-old-volumes": restore_old_volumes,
}
