"""A client that sends a deep queue of reads and writes before it receives any reply."""

import select

import nbd
import pytest

from harness import connect_nbd, wait_until

READ_BYTES = 16 << 20
BLOCK_BYTES = 4096
WRITE_COUNT = 3584  # Enough for a reader thread to start.
ROUND_COUNT = 10
SEND_TIMEOUT_SECONDS = 0.5


def send_without_receiving(handle):
    """Returns when every request is sent, or when the server applies backpressure."""
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        if not select.select([], [handle.aio_get_fd()], [], SEND_TIMEOUT_SECONDS)[1]:
            return
        handle.aio_notify_write()


def has_received_all_replies(handle):
    while handle.aio_in_flight() > 0 and handle.poll(100):
        pass
    return handle.aio_in_flight() == 0


@pytest.mark.parametrize("export", ["production", "image", "failover"])
def test_every_request_is_answered_after_the_send_buffer_was_full(start_cluster, export):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, rtt="2ms")
    volumes = cluster.get_volumes()
    if export == "image":
        volumes = cluster.run_admin_command("image", "open", "group0", at="latest")["volumes"]
    elif export == "failover":
        volumes = cluster.run_admin_command("failover", "group0", yes=True)["volumes"]
    block = nbd.Buffer.from_bytearray(bytearray(b"\1" * BLOCK_BYTES))
    for _ in range(ROUND_COUNT):
        with connect_nbd(volumes[0]["nbd_uri"]) as handle:
            cookies = [handle.aio_pread(nbd.Buffer(READ_BYTES), 0)]
            select.select([handle.aio_get_fd()], [], [])
            cookies += [handle.aio_pwrite(block, index * BLOCK_BYTES) for index in range(WRITE_COUNT)]
            send_without_receiving(handle)
            wait_until(lambda: has_received_all_replies(handle), "the replies to every request")
            assert all(handle.aio_command_completed(cookie) for cookie in cookies)
