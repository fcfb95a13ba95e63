"""The faults that one machine can inject. Each function injects one, waits, and removes it."""

import concurrent.futures
import contextlib
import os
import random
import shutil
import signal
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from harness import Cluster, CommandError, Json, wait_until
from tools.machines.volume_snapshot import VolumeSnapshot

from .group_client import AVAILABILITY_TIMEOUT_SECONDS
from .report import log_event

NORMAL_LINK = {"rtt": "40ms", "bandwidth": "2GB/s"}
# From below the failure detectors' timeouts to above the lag limit.
FAULT_SECONDS = [0.05, 0.3, 1, 2, 4, 8, 12]
# Two passes of the scrub over a copy of the harness's size.
SCRUB_SECONDS = 30
REPLACEMENT_SECONDS = 30
FLIPPED_BYTE_COUNT = 5
# A fault of the archive reserves this name instead of a node's.
ARCHIVE_TARGET_NAME = "archive"


@dataclass
class FaultContext:
    cluster: Cluster
    nodes: list[Json]
    random: random.Random
    heal_event: threading.Event  # Ends a fault early.

    def list_names(self, role: str, site: str) -> list[str]:
        return [node["name"] for node in self.nodes if (node["role"], node["site"]) == (role, site)]

    def hold_fault(self) -> None:
        self.heal_event.wait(self.random.choice(FAULT_SECONDS))

    def start_nodes(self, names: list[str]) -> None:
        """In parallel, because an etcd member's start waits for a quorum."""
        with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self.cluster.start_nodes, names))

    def wait_for_redundancy(self) -> None:
        """The promises cover the loss of a copy only while another one is in sync."""
        for group in {volume.get("group", "group0") for volume in self.cluster.get_volumes()}:
            self.cluster.wait_for_group_status(
                group, site=self.cluster.journal_site, timeout_seconds=AVAILABILITY_TIMEOUT_SECONDS, degraded=False
            )
        if self.list_names("splitter", "recovery"):
            wait_until(self._are_both_journals_redundant, "the copies of both directions", AVAILABILITY_TIMEOUT_SECONDS)

    def _are_both_journals_redundant(self) -> bool:
        return not any(
            self.cluster.run_admin_command("group", "status", "group0", site=site, direction=direction)["degraded"]
            for site, direction in [("recovery", "forward"), ("source", "reverse")]
        )


def choose_any_nodes(context: FaultContext) -> list[str]:
    """Usually one node; otherwise several of one role, or the whole recovery site."""
    if context.random.random() < 0.04:
        return choose_recovery_site(context)
    role_weights = {
        ("splitter", "source"): 3,
        ("splitter", "recovery"): 3 if context.list_names("splitter", "recovery") else 0,
        ("appliance", "source"): 3,
        ("appliance", "recovery"): 4,
        ("etcd", "source"): 1,
        ("etcd", "recovery"): 1,
    }
    names = context.list_names(*context.random.choices(list(role_weights), list(role_weights.values()))[0])
    return context.random.sample(names, context.random.choices([1, 2, len(names)], [8, 1, 1])[0])


def choose_link(context: FaultContext) -> list[str]:
    return context.list_names("link", "wan")


def choose_redundant_set(context: FaultContext) -> list[str]:
    """All nodes of one role and site, in random order. The first loses its disk, and the others must keep theirs."""
    role, site = context.random.choice(["appliance", "etcd"]), context.random.choice(["source", "recovery", "recovery"])
    names = context.list_names(role, site)
    return context.random.sample(names, len(names))


def choose_recovery_appliances(context: FaultContext) -> list[str]:
    names = context.list_names("appliance", "recovery")
    return context.random.sample(names, len(names))


def choose_replaced_appliance(context: FaultContext) -> list[str]:
    """Reserves all but one, so that these long outages do not overlap."""
    return choose_recovery_appliances(context)[:-1]


def choose_drained_appliance(context: FaultContext) -> list[str]:
    """Also reserves the etcd of its site, because an older one could have a drain that was undone since."""
    site = context.random.choice(["source", "recovery"])
    return [context.random.choice(context.list_names("appliance", site)), *context.list_names("etcd", site)]


def kill_nodes(context: FaultContext, names: list[str]) -> None:
    context.cluster.kill_nodes(*names)
    context.hold_fault()
    context.start_nodes(names)


def stop_nodes(context: FaultContext, names: list[str]) -> None:
    context.cluster.stop_nodes(*names)
    context.hold_fault()
    context.start_nodes(names)


def suspend_nodes(context: FaultContext, names: list[str]) -> None:
    context.cluster.suspend_nodes(*names)
    context.hold_fault()
    context.cluster.resume_nodes(*names)


def drain_appliance(context: FaultContext, names: list[str]) -> None:
    """Its roles and copies move away, and the balancers move some back afterwards."""
    site = context.cluster.get_node(names[0])["site"]
    with contextlib.suppress(CommandError):  # It can take effect although it fails.
        context.cluster.run_admin_command("appliance", "drain", names[0], site=site)
    context.hold_fault()
    wait_until(
        lambda: context.cluster.run_admin_command("appliance", "drain", names[0], site=site, undo=True),
        f"the end of the drain of appliance={names[0]}",
        AVAILABILITY_TIMEOUT_SECONDS,
    )


def replace_appliance(context: FaultContext, names: list[str]) -> None:
    """The appliance stays down until the standbys of its streams may have begun to rebuild its copies."""
    context.cluster.kill_nodes(names[0])
    context.heal_event.wait(REPLACEMENT_SECONDS)
    context.hold_fault()
    context.start_nodes(names[:1])


def cut_link(context: FaultContext, names: list[str]) -> None:
    context.cluster.set_link(down=True)
    context.hold_fault()
    context.cluster.set_link(up=True)


def slow_link(context: FaultContext, names: list[str]) -> None:
    context.cluster.set_link(**context.random.choice([{"bandwidth": "1MB/s"}, {"rtt": "800ms"}, {"rtt": "200ms"}]))
    context.hold_fault()
    context.cluster.set_link(**NORMAL_LINK)


def replace_data_directory(context: FaultContext, name: str, saved_directory: Path | None) -> None:
    context.wait_for_redundancy()
    context.cluster.kill_nodes(name)
    context.cluster.replace_data_directory(name, saved_directory)
    context.hold_fault()
    context.start_nodes([name])


def empty_data_directory(context: FaultContext, names: list[str]) -> None:
    replace_data_directory(context, names[0], None)


def restore_old_data_directory(context: FaultContext, names: list[str]) -> None:
    context.cluster.kill_nodes(names[0])
    saved_directory = context.cluster.save_data_directory(names[0])
    context.start_nodes(names[:1])
    context.hold_fault()
    replace_data_directory(context, names[0], saved_directory)
    shutil.rmtree(saved_directory)


def reboot_with_faulty_witness(context: FaultContext, names: list[str]) -> None:
    """The first appliance returns late, and with its current, older or no records as a witness.

    Usually the others lose their commit markers with it, so that their streams restart on those records.
    """
    path = Path(context.cluster.get_node(names[0])["data_directory"]) / "copies" / "witness"
    content = context.random.choice([None, b"", path.read_bytes()]) if path.exists() else None
    context.hold_fault()
    rebooted_names = context.random.choice([names, names, names[:1]])
    context.cluster.kill_nodes(*rebooted_names)
    for name in rebooted_names:
        shutil.rmtree(context.cluster.directory / "run" / name / "witnesses", ignore_errors=True)
    if content is not None:
        path.write_bytes(content)
    context.cluster.start_nodes(*rebooted_names[1:])
    context.hold_fault()
    context.start_nodes(names[:1])


def choose_recovery_site(context: FaultContext) -> list[str]:
    return context.list_names("etcd", "recovery") + context.list_names("appliance", "recovery")


def lose_recovery_etcd(context: FaultContext, names: list[str]) -> None:
    members = context.list_names("etcd", "recovery")
    context.wait_for_redundancy()
    context.cluster.kill_nodes(*members)
    for name in members:
        context.cluster.replace_data_directory(name)
    context.start_nodes(members)
    context.hold_fault()
    context.cluster.run_admin_command("site", "recover", site="recovery", yes=True)


def save_host_disk(cluster: Cluster) -> Callable[[], None]:
    """Copies a random volume with its state files. Returns a function that puts it back, with or without those."""
    volume = random.choice(cluster.get_volumes())
    snapshot = VolumeSnapshot(Path(volume["path"]), cluster.directory / "old-volume")
    snapshot.save_files()

    def restore_host_disk() -> None:
        cluster.kill_nodes(volume["host"], signal_number=random.choice([signal.SIGTERM, signal.SIGKILL]))
        log_event(f"old_disk_restored paths={snapshot.restore_files()}")
        cluster.start_nodes(volume["host"])

    return restore_host_disk


def flip_byte(path: Path, generator: random.Random) -> None:
    """Inverts one byte outside the file's holes, unless the appliance has deleted or truncated the file."""
    with contextlib.suppress(OSError, ValueError, IndexError), open(path, "r+b", buffering=0) as file:
        offset = file.seek(generator.randrange(path.stat().st_size), os.SEEK_DATA)
        os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 0xFF]), offset)
        log_event(f"byte_flipped path={path} offset={offset}")


def flip_bytes(context: FaultContext, names: list[str]) -> None:
    """Keeps the other copies intact until reads, a restart and the scrub after it could have found the damage."""
    context.wait_for_redundancy()
    data_directory = context.cluster.get_node(names[0])["data_directory"]
    paths = sorted(Path(parent, name) for parent, _, file_names in os.walk(data_directory) for name in file_names)
    for path in context.random.sample(paths, min(FLIPPED_BYTE_COUNT, len(paths))):
        flip_byte(path, context.random)
    context.heal_event.wait(SCRUB_SECONDS)
    kill_nodes(context, names[:1])
    context.heal_event.wait(SCRUB_SECONDS)
    context.wait_for_redundancy()


@dataclass
class FaultType:
    inject: Callable[[FaultContext, list[str]], None]
    choose_nodes: Callable[[FaultContext], list[str]]
    weight: float


FAULT_TYPES = [
    FaultType(kill_nodes, choose_any_nodes, 8),
    FaultType(suspend_nodes, choose_any_nodes, 6),
    FaultType(stop_nodes, choose_any_nodes, 2),
    FaultType(drain_appliance, choose_drained_appliance, 1),
    FaultType(replace_appliance, choose_replaced_appliance, 1),
    FaultType(cut_link, choose_link, 2),
    FaultType(slow_link, choose_link, 1.5),
    FaultType(empty_data_directory, choose_redundant_set, 2),
    FaultType(restore_old_data_directory, choose_redundant_set, 2),
    FaultType(reboot_with_faulty_witness, choose_recovery_appliances, 2),
    FaultType(lose_recovery_etcd, choose_recovery_site, 0.5),
    FaultType(flip_bytes, choose_recovery_appliances, 0.7),
]
