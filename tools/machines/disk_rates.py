"""Measures a disk without Tidemark: durable appends to new files, and then uncached sequential reads of them."""

import contextlib
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

FILE_COUNT = 8
CHUNK_BYTES = 1 << 20
MAXIMUM_FREE_SPACE_SHARE = 1 / 2


def append_chunks(descriptor: int, deadline: float, maximum_bytes: int) -> int:
    chunk = os.urandom(CHUNK_BYTES)
    total_bytes = 0
    while time.monotonic() < deadline and total_bytes < maximum_bytes:
        total_bytes += os.write(descriptor, chunk)
        os.fdatasync(descriptor)
    return total_bytes


def read_chunks(descriptor: int, deadline: float) -> int:
    total_bytes = 0
    while time.monotonic() < deadline and (chunk := os.pread(descriptor, CHUNK_BYTES, total_bytes)):
        total_bytes += len(chunk)
    return total_bytes


def measure_disk_rates(directory: str, seconds: float) -> dict[str, int]:
    """Writes for at most `seconds`, and then reads for at most as long."""
    maximum_bytes = int(shutil.disk_usage(directory).free * MAXIMUM_FREE_SPACE_SHARE / FILE_COUNT)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(FILE_COUNT) as executor:
        descriptors = [stack.enter_context(tempfile.TemporaryFile(dir=directory)).fileno() for _ in range(FILE_COUNT)]
        start_time = time.monotonic()
        written_bytes = sum(executor.map(lambda d: append_chunks(d, start_time + seconds, maximum_bytes), descriptors))
        write_seconds = time.monotonic() - start_time
        for descriptor in descriptors:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        start_time = time.monotonic()
        read_bytes = sum(executor.map(lambda d: read_chunks(d, start_time + seconds), descriptors))
        read_seconds = time.monotonic() - start_time
    return {
        "write_bytes_per_second": round(written_bytes / write_seconds),
        "read_bytes_per_second": round(read_bytes / read_seconds),
    }
