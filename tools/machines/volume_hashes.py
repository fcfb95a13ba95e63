"""Hashes production and a restored image in the same way, without Tidemark's own comparison."""

import errno
import hashlib
import os
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from typing import Callable, Iterator

from .deployment import Layout, Node
from .history_access import list_local_exports
from .machine import Machine

BLOCK_BYTES = 4096
READ_BYTES = 1 << 20
# Copying a sparse export mostly waits for the listings of its extents.
CONCURRENT_VOLUME_COUNT = 16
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


def hash_file(path: str) -> bytes:
    """Hashes the file's size, and the offset and content of its nonzero blocks, so that holes equal zeros."""
    digest = hashlib.sha256(os.path.getsize(path).to_bytes(8, "little"))
    for offset, chunk in read_allocated_chunks(path):
        for start in range(0, len(chunk), BLOCK_BYTES):
            if (block := chunk[start : start + BLOCK_BYTES]) != ZERO_BLOCK:
                digest.update((offset + start).to_bytes(8, "little") + block)
    return digest.digest()


def hash_export(uri: str) -> bytes:
    with tempfile.NamedTemporaryFile() as file:
        subprocess.run(["nbdcopy", "--connections=1", "--requests=16", uri, file.name], check=True)
        return hash_file(file.name)


def hash_hosts(hash_volume: Callable[[str], bytes], locations_by_host: dict[str, list[str]]) -> dict[str, str]:
    with ProcessPoolExecutor(CONCURRENT_VOLUME_COUNT) as executor:
        hashes = {host: executor.map(hash_volume, locations) for host, locations in locations_by_host.items()}
        return {host: hashlib.sha256(b"".join(volume_hashes)).hexdigest() for host, volume_hashes in hashes.items()}


def hash_restored_hosts(machine: Machine, group: str, hosts: list[Node]) -> dict[str, str]:
    layout = machine.layout
    image = layout.run_checked_command("image", "open", group, "--at", "latest")
    try:
        uris = {volume["name"]: volume["nbd_uri"] for volume in list_local_exports(machine, image)}
        locations = {host.name: [uris[volume["name"]] for volume in layout.list_volumes(host)] for host in hosts}
        return hash_hosts(hash_export, locations)
    finally:
        layout.run_checked_command("image", "close", image["image"])


def hash_production_hosts(layout: Layout, hosts: list[Node]) -> dict[str, str]:
    locations = {host.name: [volume["path"] for volume in layout.list_volumes(host)] for host in hosts}
    return hash_hosts(hash_file, locations)
