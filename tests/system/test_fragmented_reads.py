"""A read's memory on a recovery appliance does not grow with the number of records that it spans."""

import re
from pathlib import Path

import nbd

from harness import connect_nbd

MEBIBYTE = 1 << 20
RANGE_BYTES = MEBIBYTE // 2
READ_COUNT = 4


def get_peak_resident_bytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def test_reads_of_tiny_records_stay_within_the_memory_bound(small_cluster):
    cluster = small_cluster
    byte = nbd.Buffer.from_bytearray(bytearray(b"x"))
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as production:
        production.pwrite(bytes(RANGE_BYTES), 0)
        for offset in range(1, RANGE_BYTES, 2):
            production.aio_pwrite(byte, offset, lambda error: 1)
            while production.aio_in_flight() >= 256:
                production.poll(-1)
        while production.aio_in_flight() != 0:
            production.poll(-1)
    image = cluster.run_admin_command("image", "open", "group0", at=cluster.create_bookmark()["point"])
    pid = cluster.get_node("recovery0")["pid"]
    with connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
        initial_bytes = get_peak_resident_bytes(pid)
        buffers = [nbd.Buffer(RANGE_BYTES) for _ in range(READ_COUNT)]
        for buffer in buffers:
            handle.aio_pread(buffer, 0)
        while handle.aio_in_flight() != 0:
            handle.poll(-1)
    assert all(buffer.to_bytearray() == b"\0x" * (RANGE_BYTES // 2) for buffer in buffers)
    assert get_peak_resident_bytes(pid) - initial_bytes < 64 * MEBIBYTE
