"""Disks and file systems below production volumes, and their faults."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
from pathlib import Path
from typing import Any, Iterator

import nbd  # type: ignore[import]

from .cluster import DEFAULT_GROUP, Cluster
from .commands import run_command
from .volumes import connect_nbd
from .waiting import wait_until

MEBIBYTE = 1 << 20
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Storage(contextlib.ExitStack):
    """Creates files, loop devices and mounts in `directory`, and releases them on exit."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory

    def create_file(self, name: str, size_bytes: int = 16 * MEBIBYTE) -> Path:
        path = self.directory / name
        path.touch()
        os.truncate(path, size_bytes)
        return path

    def attach_loop_device(self, path: Path, *options: str) -> str:
        device = run_command("losetup", "--find", "--show", *options, path).strip()
        self.callback(run_command, "losetup", "--detach", device)
        return device

    def mount(self, name: str, *arguments: object) -> Path:
        mount_point = self.directory / name
        mount_point.mkdir(exist_ok=True)
        run_command("mount", *arguments, mount_point)
        self.callback(subprocess.call, ["umount", "--lazy", "--quiet", str(mount_point)])
        return mount_point

    def mount_ext4(self, name: str) -> Path:
        """Mounts the file system of an earlier call again, or creates one."""
        image_path = self.directory / f"{name}.ext4"
        if not image_path.exists():
            run_command("mkfs.ext4", "-q", image_path, "96M")
        return self.mount(name, "-o", "loop", image_path)

    def mount_fuse(self, name: str) -> "subprocess.Popen[bytes]":
        """Mounts the files of an earlier call again, or an empty directory. Returns the server."""
        mount_point, backing_directory = self.directory / name, self.directory / f"{name}.files"
        for directory in [mount_point, backing_directory]:
            directory.mkdir(exist_ok=True)
        server = self.enter_context(subprocess.Popen(["bindfs", "-f", str(backing_directory), str(mount_point)]))
        self.callback(subprocess.call, ["umount", "--lazy", "--quiet", "--no-canonicalize", str(mount_point)])
        self.callback(server.kill)
        wait_until(mount_point.is_mount, f"mount={name}")
        return server

    def unmount(self, name: str) -> None:
        """The threads of a killed process can keep the mount busy for a moment."""
        wait_until(lambda: run_command("umount", self.directory / name) == "", f"the end of mount={name}", 30)

    def recover_ext4(self, name: str) -> None:
        """Mounts a file system that was shut down again. Another mount namespace may still hold the original."""
        self.unmount(name)
        image_path = self.directory / f"{name}.ext4"
        run_command("cp", "--sparse=always", image_path, f"{image_path}.copy")
        os.rename(f"{image_path}.copy", image_path)
        self.mount_ext4(name)


def shut_down_ext4(mount_point: Path) -> None:
    """Discards unsynced data. xfs_io would first resolve every mount point, and wait for other tests' hung ones."""
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def resize_loop_device(device: str, backing_path: Path, size_bytes: int) -> None:
    """A size of 0 is what Linux gives a removed disk."""
    os.truncate(backing_path, size_bytes)
    run_command("losetup", "--set-capacity", device)


@contextlib.contextmanager
def fill_file_system(directory: Path) -> Iterator[None]:
    subprocess.run(["dd", "if=/dev/zero", f"of={directory}/filler", "bs=64k"], capture_output=True)
    try:
        yield
    finally:
        (directory / "filler").unlink()


@contextlib.contextmanager
def freeze_file_system(mount_point: Path) -> Iterator[None]:
    run_command("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_command("fsfreeze", "--unfreeze", mount_point)


def get_config_path(cluster: Cluster) -> Path:
    return cluster.directory / "config" / "host0.toml"


def get_volume_uri(cluster: Cluster, name: str) -> str:
    return f"nbd+unix:///{name}?socket={cluster.directory}/run/host0.sock"


def configure_volume(cluster: Cluster, name: str, path: object, has_separate_state: bool = False) -> None:
    """Adds a volume to host0. A separate state file, as a block device has, is in the cluster's directory."""
    with open(get_config_path(cluster), "a") as config:
        config.write(f'\n[[volume]]\nname = "{name}"\npath = "{path}"\n')
        if has_separate_state or str(path).startswith("/dev/loop"):
            config.write(f'state_path = "{cluster.directory}/{name}.state"\n')
    cluster.signal_nodes(signal.SIGHUP, "host0")


def protect_volume(
    cluster: Cluster, name: str, path: object, group: str = DEFAULT_GROUP, has_separate_state: bool = False
) -> str:
    """Adds a volume of host0 to the default group or to a new one, and returns its URI."""
    configure_volume(cluster, name, path, has_separate_state)
    command = ("volume", "add") if group == DEFAULT_GROUP else ("group", "create", "--journal-copies=1")
    wait_until(lambda: cluster.run_admin_command(*command, group, f"host0:{name}"), f"the protection of volume={name}")
    cluster.wait_for_group_status(group, state="replicating", health="ok")
    return get_volume_uri(cluster, name)


def wait_for_reason(cluster: Cluster, text: str, group: str = DEFAULT_GROUP) -> None:
    wait_until(lambda: text in str(cluster.get_group_status(group)["reasons"]), f"a reason with {text!r}", 60)


def wait_for_export(nbd_uri: str) -> None:
    def can_connect() -> bool:
        with contextlib.suppress(nbd.Error), connect_nbd(nbd_uri):
            return True
        return False

    wait_until(can_connect, f"nbd_uri={nbd_uri}", 60)


def write_export(nbd_uri: str, data: bytes, offset: int = 0) -> None:
    with connect_nbd(nbd_uri) as handle:
        handle.pwrite(data, offset)
        handle.flush()


def read_export(nbd_uri: str, length: int, offset: int = 0) -> bytes:
    with connect_nbd(nbd_uri) as handle:
        return bytes(handle.pread(length, offset))


def read_image_volume(image: Any, name: str, length: int, offset: int = 0) -> bytes:
    """`image` is the result of `image open` or `failover`."""
    (volume,) = [volume for volume in image["volumes"] if volume["name"] == name]
    return read_export(volume["nbd_uri"], length, offset)


def read_point(cluster: Cluster, name: str, length: int, offset: int = 0, at: str | None = None) -> bytes:
    """Reads from the point `at`, or from a new one."""
    with cluster.open_image(at or cluster.create_bookmark()["point"]) as image:
        return read_image_volume(image, name, length, offset)
