"""Compares images with production, in time proportional to their data and not to their size."""

import errno
import os
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from typing import Any, Iterator

import nbd  # type: ignore[import]

from harness import Cluster, Json, run_command
from harness.volumes import connect_nbd

READ_BYTES = 1 << 20
CONCURRENT_READ_COUNT = 64


def list_file_extents(descriptor: int) -> Iterator[tuple[int, int]]:
    end = 0
    while True:
        try:
            begin = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError as error:
            if error.errno == errno.ENXIO:
                return
            raise
        end = os.lseek(descriptor, begin, os.SEEK_HOLE)
        yield begin, end


def list_image_extents(nbd_uri: str) -> Iterator[tuple[int, int]]:
    for line in run_command("nbdinfo", "--map", nbd_uri).splitlines():
        offset, length, state = map(int, line.split()[:3])
        if not state & nbd.STATE_ZERO:
            yield offset, offset + length


def compare_volume(path: str, nbd_uri: str) -> int:
    """Compares every extent that holds data on either side, and returns their bytes."""
    reads: deque[tuple[int, int, Any]] = deque()
    with open(path, "rb") as file, connect_nbd(nbd_uri) as handle:

        def check_oldest_read() -> None:
            cookie, offset, buffer = reads.popleft()
            while not handle.aio_command_completed(cookie):
                handle.poll(-1)
            if buffer.to_bytearray() != os.pread(file.fileno(), buffer.size(), offset):
                raise AssertionError(f"the image differs from path={path} at offset={offset}")

        extents = sorted({*list_file_extents(file.fileno()), *list_image_extents(nbd_uri)})
        for begin, end in extents:
            for offset in range(begin, end, READ_BYTES):
                buffer = nbd.Buffer(min(READ_BYTES, end - offset))
                reads.append((handle.aio_pread(buffer, offset), offset, buffer))
                if len(reads) == CONCURRENT_READ_COUNT:
                    check_oldest_read()
        while reads:
            check_oldest_read()
    return sum(end - begin for begin, end in extents)


def compare_newest_image(cluster: Cluster) -> Json:
    """Proves that a new image equals production. The loads must have ended."""
    paths = {volume["name"]: volume["path"] for volume in cluster.get_volumes()}
    with cluster.open_image(cluster.create_bookmark(timeout="280s")["point"]) as image, ProcessPoolExecutor() as pool:
        futures = [pool.submit(compare_volume, paths[volume["name"]], volume["nbd_uri"]) for volume in image["volumes"]]
        return {"checked_bytes": sum(future.result() for future in futures)}
