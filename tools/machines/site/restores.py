"""Hashes the written part of production volumes and of failed-over ones."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import nbd  # type: ignore[import]

from .groups import Json

READ_BYTES = 1 << 20
CONCURRENT_VOLUME_COUNT = 8


def hash_volume(volume: Json, length: int) -> str:
    """Reads a production volume's file, and not its splitter."""
    if "path" in volume:
        with open(volume["path"], "rb") as file:
            return hashlib.sha256(file.read(length)).hexdigest()
    handle = nbd.NBD()
    handle.connect_uri(volume["nbd_uri"])
    chunks = [handle.pread(min(READ_BYTES, length - offset), offset) for offset in range(0, length, READ_BYTES)]
    handle.shutdown()
    return hashlib.sha256(b"".join(chunks)).hexdigest()


def hash_volumes(volumes: list[Json], length: int) -> dict[str, str]:
    with ThreadPoolExecutor(CONCURRENT_VOLUME_COUNT) as executor:
        return dict(executor.map(lambda volume: (volume["name"], hash_volume(volume, length)), volumes))
