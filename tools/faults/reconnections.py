"""Checks that a write of a closed connection never follows an acknowledged write of a later connection."""

import concurrent.futures
import contextlib
import os
import random
import socket
import time
from typing import Any, Iterator

import nbd  # type: ignore[import]

from harness import Json, connect_nbd

from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient
from .report import Violation

TRIAL_COUNT = 12
BLOCK_BYTES = 4096
ABANDONED_WRITE_COUNT = 4
# More than the splitter's buffer, so that later writes wait.
BACKLOG_WRITE_COUNT = 40
BACKLOG_WRITE_BYTES = 1 << 20
SEND_TIMEOUT_MILLISECONDS = 200
# A fault may start between the handshake and the writes.
MAXIMUM_IDLE_SECONDS = 3


def draw_uri(image: Json, volume_index: int) -> str:
    """Every recovery appliance serves every export of its site, so any of their sockets will do."""
    uri: str = image["volumes"][volume_index]["nbd_uri"]
    if "point" not in image:
        return uri
    other_uri: str = random.choice(image["volumes"])["nbd_uri"]
    return uri.partition("socket=")[0] + "".join(other_uri.partition("socket=")[1:])


def send_writes(handle: Any, offset: int, backlog_count: int) -> None:
    """Sends writes of random bytes, behind `backlog_count` large ones that change nothing, and reads no reply."""
    backlog_offset = handle.get_size() - BACKLOG_WRITE_BYTES
    writes = (
        [(handle.pread(BACKLOG_WRITE_BYTES, backlog_offset), backlog_offset)] * backlog_count if backlog_count else []
    )
    writes += [(random.randbytes(BLOCK_BYTES), offset) for _ in range(ABANDONED_WRITE_COUNT)]
    time.sleep(random.uniform(0, MAXIMUM_IDLE_SECONDS))
    for payload, write_offset in writes:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(payload)), write_offset, flags=nbd.CMD_FLAG_FUA)
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE and handle.poll(SEND_TIMEOUT_MILLISECONDS):
        pass


@contextlib.contextmanager
def abandon_writes(uri: str, offset: int, backlog_count: int) -> Iterator[None]:
    """Ends a connection without NBD_CMD_DISC while writes are in flight. On exit, waits until the server closes it."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(nbd.Error, OSError):
            handle = nbd.NBD()
            handle.connect_uri(uri)
            connection = stack.enter_context(socket.socket(fileno=os.dup(handle.aio_get_fd())))
            stack.callback(wait_for_close, connection)
            try:
                send_writes(handle, offset, backlog_count)
            finally:
                connection.shutdown(socket.SHUT_WR)
        yield


def wait_for_close(connection: socket.socket) -> None:
    connection.settimeout(AVAILABILITY_TIMEOUT_SECONDS)
    with contextlib.suppress(ConnectionError):
        while connection.recv(BLOCK_BYTES):
            pass


class ReconnectionCheck:
    """Thread-safe."""

    def __init__(self, client: GroupClient) -> None:
        self._client = client

    def run_trials(self, kind: str, image: Json) -> None:
        """`image` must have no other writer. It keeps its content, but its points meanwhile hold random blocks."""
        volume_count = len(image["volumes"])

        # Concurrent trials on one volume would revoke each other's connections.
        def run_volume_trials(first_trial_index: int, volume_index: int) -> None:
            for trial_index in range(first_trial_index, TRIAL_COUNT, volume_count):
                self._run_trial(kind, image, volume_index, trial_index)

        with concurrent.futures.ThreadPoolExecutor(TRIAL_COUNT) as executor:
            list(executor.map(run_volume_trials, range(volume_count), random.sample(range(volume_count), volume_count)))

    def _run_trial(self, kind: str, image: Json, volume_index: int, trial_index: int) -> None:
        offset = trial_index * BLOCK_BYTES
        has_backlog = kind == "production" and random.random() < 0.5
        content = self._read_block(image, volume_index, offset)
        with abandon_writes(draw_uri(image, volume_index), offset, BACKLOG_WRITE_COUNT if has_backlog else 0):
            self._write_block(image, volume_index, offset, content)
        if self._read_block(image, volume_index, offset) != content:
            raise Violation(
                f"a write of a closed connection replaced a later, acknowledged one at offset={offset} of "
                f"volume={image['volumes'][volume_index]['name']} of kind={kind}"
            )
        self._client.report.add_count(f"reconnections.{kind}")

    def _read_block(self, image: Json, volume_index: int, offset: int) -> bytes:
        def attempt_read(current_image: Json) -> bytes:
            with connect_nbd(draw_uri(current_image, volume_index)) as handle:
                return bytes(handle.pread(BLOCK_BYTES, offset))

        return self._client.read_images(attempt_read, image)

    def _write_block(self, image: Json, volume_index: int, offset: int, content: bytes) -> None:
        def attempt_write(current_image: Json) -> None:
            with connect_nbd(draw_uri(current_image, volume_index)) as handle:
                handle.pwrite(content, offset, nbd.CMD_FLAG_FUA)

        self._client.read_images(attempt_write, image)
