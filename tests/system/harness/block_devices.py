"""Block devices and file systems on NBD exports, as docs/attaching.md describes them."""

import contextlib
import os
import subprocess
import tempfile
import urllib.parse
from pathlib import Path
from typing import Iterator

from .commands import run_command
from .waiting import wait_until

RECONNECT_DELAY_SECONDS = 120


def find_missing_kernel_support() -> str | None:
    """Returns why block devices cannot be attached here, or None if they can."""
    if os.geteuid() != 0:
        return "loop devices need root"
    for path in ["/dev/fuse", "/dev/loop-control"]:
        try:
            os.close(os.open(path, os.O_RDWR))
        except OSError as error:
            return f"cannot open path={path}: {error.strerror}"
    return None


def format_reconnecting_proxy(nbd_uri: str) -> list[str]:
    """qemu-nbd holds requests while the server is down, and repeats them after it has reconnected."""
    uri = urllib.parse.urlsplit(nbd_uri)
    if uri.scheme == "nbd+unix":
        server = f"server.type=unix,server.path={urllib.parse.parse_qs(uri.query)['socket'][0]}"
    else:
        server = f"server.type=inet,server.host={uri.hostname},server.port={uri.port}"
    export = urllib.parse.unquote(uri.path[1:])
    image_options = f"driver=nbd,{server},export={export},reconnect-delay={RECONNECT_DELAY_SECONDS}"
    return ["--socket-activation", "qemu-nbd", "--discard=unmap", "--image-opts", image_options]


@contextlib.contextmanager
def attach_device(directory: Path, nbd_uri: str, reconnects: bool = False) -> Iterator[str]:
    """Yields the path of a loop device that is backed by `nbd_uri`."""
    path = Path(tempfile.mkdtemp(prefix="fuse-", dir=directory)) / "disk"
    path.touch()
    command = ["nbdfuse", str(path), *(format_reconnecting_proxy(nbd_uri) if reconnects else [nbd_uri])]
    with contextlib.ExitStack() as exit_stack:
        process = exit_stack.enter_context(subprocess.Popen(command))
        exit_stack.callback(process.terminate)
        wait_until(lambda: process.poll() is not None or path.stat().st_size, f"a FUSE mount of nbd_uri={nbd_uri}")
        exit_stack.callback(run_command, "umount", "--lazy", path)
        device = run_command("losetup", "--find", "--show", "--direct-io=on", path).strip()
        exit_stack.callback(detach_loop_device, device, path)
        yield device


def detach_loop_device(device: str, path: Path) -> None:
    """The kernel detaches a device only when its last user has closed it."""
    run_command("losetup", "--detach", device)
    wait_until(lambda: str(path) not in run_command("losetup", "--list"), f"the detachment of device={device}")


@contextlib.contextmanager
def mount_volume(directory: Path, nbd_uri: str, is_new: bool = False, reconnects: bool = False) -> Iterator[Path]:
    """Yields the mount point of the ext4 file system on `nbd_uri`, which is created first if `is_new`."""
    mount_point = Path(tempfile.mkdtemp(prefix="mount-", dir=directory))
    with attach_device(directory, nbd_uri, reconnects) as device:
        if is_new:
            run_command("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", device)
        run_command("mount", "-o", "noatime", device, mount_point)
        try:
            yield mount_point
        finally:
            run_command("umount", mount_point)
            # That also ends the mount's copies in mount namespaces that were created meanwhile, which hold the device.
            mount_point.rmdir()
