"""Hashes production and a restored image in the same way, without Tidemark's own comparison."""

import errno
import hashlib
import os
import subprocess
import tempfile
from typing import Iterable, Iterator

from .deployment import Layout, Node
from .history_access import list_local_exports
from .machine import Machine

BLOCK_BYTES = 4096
READ_BYTES = 1 << 20
ZERO_BLOCK = bytes(BLOCK_BYTES)


def read_allocated_chunks(path: str) -> Iterator[tuple[int, bytes]]:
    """Yields the offset and content of everything but the file's holes."""
    with open(path, "rb") as file:
        end_offset = 0
        while True:
            try:
                start_offset = os.lseek(file.fileno(), end_offset, os.SEEK_DATA)
            except OSError as error:
                if error.errno == errno.ENXIO:
                    return
                raise
            end_offset = os.lseek(file.fileno(), start_offset, os.SEEK_HOLE)
            for offset in range(start_offset, end_offset, READ_BYTES):
                yield offset, os.pread(file.fileno(), min(READ_BYTES, end_offset - offset), offset)


def hash_files(paths: Iterable[str]) -> str:
    """Hashes each file's size, and the offset and content of its nonzero blocks, so that holes equal zeros."""
    digest = hashlib.sha256()
    for path in paths:
        digest.update(os.path.getsize(path).to_bytes(8, "little"))
        for offset, chunk in read_allocated_chunks(path):
            for start in range(0, len(chunk), BLOCK_BYTES):
                if (block := chunk[start : start + BLOCK_BYTES]) != ZERO_BLOCK:
                    digest.update((offset + start).to_bytes(8, "little") + block)
    return digest.hexdigest()


def restore_volumes(uris: list[str]) -> Iterator[str]:
    """Yields the path of a sparse temporary copy of each export, which exists until the next one is requested."""
    for uri in uris:
        with tempfile.NamedTemporaryFile() as file:
            subprocess.run(["nbdcopy", uri, file.name], check=True)
            yield file.name


def hash_restored_hosts(machine: Machine, group: str, hosts: list[Node]) -> dict[str, str]:
    layout = machine.layout
    image = layout.run_checked_command("image", "open", group, "--at", "latest")
    try:
        uris = {volume["name"]: volume["nbd_uri"] for volume in list_local_exports(machine, image)}
        return {
            host.name: hash_files(restore_volumes([uris[volume["name"]] for volume in layout.list_volumes(host)]))
            for host in hosts
        }
    finally:
        layout.run_checked_command("image", "close", image["image"])


def hash_production_hosts(layout: Layout, hosts: list[Node]) -> dict[str, str]:
    return {host.name: hash_files(volume["path"] for volume in layout.list_volumes(host)) for host in hosts}
