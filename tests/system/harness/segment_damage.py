"""Damage of two sectors of a journal segment, which its parity cannot restore."""

import os
import re
from collections.abc import Iterable
from pathlib import Path

import pytest

SECTOR_BYTES = 4096


def flip_bytes(path: Path, offsets: Iterable[int]) -> None:
    with open(path, "r+b") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def corrupt_stored_block(paths: Iterable[Path], block: bytes) -> list[Path]:
    """Damages both ends of the incompressible `block` in each of `paths` that has it, and returns those.

    At least 4 KiB must follow it in the log, because each append writes the log's last sector again.
    """
    offsets = {path: offset for path in paths if (offset := path.read_bytes().find(block)) >= 0}
    for path, offset in offsets.items():
        if offset // SECTOR_BYTES == (offset + len(block) - 1) // SECTOR_BYTES:
            pytest.skip(f"the block at offset={offset} is within one sector")
        flip_bytes(path, [offset, offset + len(block) - 1])
    return list(offsets)


def list_batch_offsets(path: Path) -> list[int]:
    return [match.start() for match in re.finditer(b"TMB1", path.read_bytes())]


def corrupt_late_batch_headers(path: Path) -> None:
    """Damages two of the last batch headers. The parity's correction of the first would damage the bytes after it."""
    offsets = list_batch_offsets(path)[::-1]
    flip_bytes(
        path,
        next(
            (first, second)
            for first in offsets
            for second in offsets
            if first // SECTOR_BYTES < second // SECTOR_BYTES and first % SECTOR_BYTES <= second % SECTOR_BYTES
        ),
    )


def erase_parity(path: Path) -> None:
    """The appliance must be stopped, or it would store the parity again."""
    flip_bytes(path, [SECTOR_BYTES])
