"""Direct NBD access to volumes and images."""

import concurrent.futures
import contextlib
import hashlib
from typing import Any, Iterator

import nbd  # type: ignore[import]

from .commands import Json

CHUNK_BYTES = 4 << 20
READER_COUNT = 8


@contextlib.contextmanager
def connect_nbd(nbd_uri: str) -> Iterator[Any]:
    """Yields a connected libnbd handle, and disconnects it afterwards."""
    handle = nbd.NBD()
    handle.connect_uri(nbd_uri)
    try:
        yield handle
    finally:
        with contextlib.suppress(nbd.Error):  # The server may be dead.
            handle.shutdown()


def hash_volumes(image: Json) -> dict[str, str]:
    """Returns the SHA-256 of each of image["volumes"], by name."""

    def hash_volume(volume: Json) -> tuple[str, str]:
        digest = hashlib.sha256()
        with connect_nbd(volume["nbd_uri"]) as handle:
            size_bytes = handle.get_size()
            for offset in range(0, size_bytes, CHUNK_BYTES):
                digest.update(handle.pread(min(CHUNK_BYTES, size_bytes - offset), offset))
        return volume["name"], digest.hexdigest()

    with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
        return dict(executor.map(hash_volume, image["volumes"]))
