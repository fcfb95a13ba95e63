"""Faults of a host's spill. Each cuts the link meanwhile, so that the host has a backlog."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Iterator

from harness.block_devices import find_missing_kernel_support
from harness.production_storage import fill_file_system, freeze_file_system

from .local_faults import FaultContext, FaultType, choose_link, flip_byte
from .report import log_event

BACKLOG_SECONDS = [2, 4, 8]
SPILL_DISK_BYTES = 96 << 20


def choose_host_and_link(context: FaultContext) -> list[str]:
    return [context.random.choice(context.list_names("splitter", "source"))] + choose_link(context)


def get_spill_directory(context: FaultContext, host: str) -> Path:
    directory = Path(context.cluster.get_node(host)["data_directory"], "spill")
    directory.mkdir(exist_ok=True)
    return directory


def accumulate_backlog(context: FaultContext) -> None:
    context.heal_event.wait(context.random.choice(BACKLOG_SECONDS))


@contextlib.contextmanager
def create_backlog(context: FaultContext) -> Iterator[None]:
    context.cluster.set_link(down=True)
    accumulate_backlog(context)
    yield
    context.cluster.set_link(up=True)


def damage_spill_file(context: FaultContext, host: str) -> None:
    if paths := sorted(get_spill_directory(context, host).iterdir()):
        path = context.random.choice(paths)
        if context.random.random() < 0.7:
            flip_byte(path, context.random)
        else:
            path.unlink(missing_ok=True)
            log_event(f"spill_file_removed path={path}")


def restart_with_spill(context: FaultContext, names: list[str]) -> None:
    with create_backlog(context):
        for _ in range(context.random.randint(1, 2)):
            context.cluster.stop_nodes(names[0])
            if context.random.random() < 0.2:
                damage_spill_file(context, names[0])
            context.start_nodes(names[:1])
            context.hold_fault()


def restore_stale_spill(context: FaultContext, names: list[str]) -> None:
    with create_backlog(context), tempfile.TemporaryDirectory(dir=context.cluster.directory) as saved_directory:
        directory = get_spill_directory(context, names[0])
        context.cluster.stop_nodes(names[0])
        shutil.copytree(directory, saved_directory, dirs_exist_ok=True)
        context.start_nodes(names[:1])
        accumulate_backlog(context)
        context.cluster.stop_nodes(names[0])
        shutil.rmtree(directory)
        shutil.copytree(saved_directory, directory)
        context.start_nodes(names[:1])


def damage_spill(context: FaultContext, names: list[str]) -> None:
    with create_backlog(context):
        damage_spill_file(context, names[0])


@contextlib.contextmanager
def mount_spill_disk(context: FaultContext, host: str) -> Iterator[Path]:
    """Covers the spill directory with a small ext4. The splitter loses its segments at both ends of the context."""
    directory = get_spill_directory(context, host)
    with tempfile.NamedTemporaryFile(dir=context.cluster.directory) as image:
        os.truncate(image.name, SPILL_DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", image.name], check=True)
        subprocess.run(["mount", "-o", "loop", image.name, directory], check=True)
    try:
        yield directory
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def fill_spill_disk(context: FaultContext, names: list[str]) -> None:
    with mount_spill_disk(context, names[0]) as directory:
        with create_backlog(context), fill_file_system(directory):
            context.hold_fault()
        context.hold_fault()


def freeze_spill_disk(context: FaultContext, names: list[str]) -> None:
    with mount_spill_disk(context, names[0]) as directory:
        with create_backlog(context), freeze_file_system(directory):
            context.hold_fault()
        context.hold_fault()


def list_spill_fault_types() -> list[FaultType]:
    """Those with a disk of their own need root and loop devices."""
    weights = {restart_with_spill: 2, restore_stale_spill: 0.7, damage_spill: 0.7}
    if not find_missing_kernel_support():
        weights |= {fill_spill_disk: 0.7, freeze_spill_disk: 0.7}
    return [FaultType(inject, choose_host_and_link, weight) for inject, weight in weights.items()]
