"""An nbdkit plugin that serves DIRECTORY/{data,wal}.img and appends every write to DIRECTORY/trace.

A trace record is volume_id (u32), length (u32) and offset (u64), little-endian, followed by the data.
"""

import os
import struct
from pathlib import Path

import nbdkit  # type: ignore[import]

API_VERSION = 2
VOLUME_NAMES = ("data", "wal")
volume_descriptors: list[int] = []
trace_descriptors: list[int] = []


def config(key: str, value: str) -> None:
    if key != "directory":
        raise ValueError(f"unknown parameter key={key}")
    directory = Path(value)
    volume_descriptors.extend(os.open(directory / f"{name}.img", os.O_RDWR) for name in VOLUME_NAMES)
    trace_descriptors.append(os.open(directory / "trace", os.O_WRONLY | os.O_CREAT | os.O_APPEND))


def open(readonly: bool) -> int:
    return VOLUME_NAMES.index(nbdkit.export_name())


def get_size(volume_id: int) -> int:
    return os.fstat(volume_descriptors[volume_id]).st_size


def pread(volume_id: int, buffer: memoryview, offset: int, flags: int) -> None:
    os.preadv(volume_descriptors[volume_id], [buffer], offset)


def pwrite(volume_id: int, buffer: memoryview, offset: int, flags: int) -> None:
    os.writev(trace_descriptors[0], [struct.pack("<IIQ", volume_id, len(buffer), offset), buffer])
    os.pwrite(volume_descriptors[volume_id], buffer, offset)


def flush(volume_id: int, flags: int) -> None:
    """Advertises FLUSH, so that the file system orders its writes as it does on a real disk."""
