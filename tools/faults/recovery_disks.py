"""A local cluster in which one recovery appliance's disk at a time is full, slow or hung."""

import contextlib
import os
import signal
import subprocess
import threading
from pathlib import Path
from typing import Iterator

from harness import Cluster, run_command
from harness.production_storage import MEBIBYTE, Storage, fill_file_system, freeze_file_system
from harness.small_disks import move_to_small_disks

from .audit import GroupAudit
from .report import Report, log_event

DISK_BYTES = 768 * MEBIBYTE
DISK_FAULT_KINDS = ["full", "slow", "hung_writes", "hung"]
SLOW_DISK_PAUSE_SECONDS = 0.5
SLOW_DISK_SERVICE_SECONDS = 0.005


@contextlib.contextmanager
def suspend_process(process: "subprocess.Popen[bytes]") -> Iterator[None]:
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def throttle_process(process: "subprocess.Popen[bytes]") -> Iterator[None]:
    stop_event = threading.Event()

    def repeat_suspensions() -> None:
        while not stop_event.wait(SLOW_DISK_SERVICE_SECONDS):
            with suspend_process(process):
                stop_event.wait(SLOW_DISK_PAUSE_SECONDS)

    thread = threading.Thread(target=repeat_suspensions, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


class RecoveryDiskCluster(Cluster):
    """Each recovery appliance has ext4 on a loop device, which a FUSE server backs. Requires enter_namespaces."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._storage = Storage(directory)
        self._servers: dict[Path, "subprocess.Popen[bytes]"] = {}  # By mount point.

    def stop_cluster(self) -> None:
        with self._storage:
            super().stop_cluster()

    def move_appliances_to_disks(self) -> None:
        move_to_small_disks(self, self._mount_disk, *self.get_node_names(role="appliance", site="recovery"))

    def _mount_disk(self, mount_point: Path) -> None:
        name = f"{mount_point.name}-disk"
        self._servers[mount_point] = self._storage.mount_fuse(name)
        image_path = self._storage.create_file(f"{name}/image", DISK_BYTES)
        run_command("mkfs.ext4", "-q", "-m", 0, image_path)
        self._storage.mount(str(mount_point), "-o", "loop", image_path)
        os.rmdir(mount_point / "lost+found")

    def inject_disk_fault(self, name: str, kind: str) -> contextlib.AbstractContextManager[None]:
        """`kind` is one of DISK_FAULT_KINDS, and lasts until the end of the context."""
        mount_point = Path(self.get_node(name)["data_directory"])
        return {
            "full": fill_file_system(mount_point),
            "slow": throttle_process(self._servers[mount_point]),
            "hung_writes": freeze_file_system(mount_point),
            "hung": suspend_process(self._servers[mount_point]),
        }[kind]


def run_disk_fault_cycle(cluster: RecoveryDiskCluster, audit: GroupAudit, report: Report, name: str, kind: str) -> None:
    """While the fault lasts, the group must get new points under load, also after a rollback and a failover."""
    log_event(f"disk_fault_started kind={kind} node={name}")
    with cluster.inject_disk_fault(name, kind):
        audit.check_new_point()
        audit.roll_back()
        audit.check_new_point()
        audit.fail_over()
        audit.fail_back()
        audit.check_new_point()
    log_event(f"disk_fault_ended kind={kind} node={name}")
    report.add_count("faults")
    report.add_count(f"faults.{kind}_recovery_disk")
    audit.check_healing()
