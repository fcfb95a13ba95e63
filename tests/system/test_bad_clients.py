"""Silent, stalled and malformed clients are refused in bounded memory, and replication continues."""

import contextlib
import http.client
import random
import socket
import ssl
import struct
import urllib.parse

import nbd
import pytest

from harness import connect_nbd
from harness.processes import get_resident_bytes

SOCKET_TIMEOUT_SECONDS = 60
PREAMBLE = b"TIDEMARK" + struct.pack("<HHHH32s", 5, 0, 4, 5, b"0.7.0")
NBD_CLIENT_FLAGS = struct.pack(">I", 3)
# Above the API's limit of 256 connections, and below the usual limit of 1024 open files.
SILENT_CONNECTION_COUNT = 300


def connect_tcp(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), SOCKET_TIMEOUT_SECONDS)


def connect_nbd_socket(nbd_uri):
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(SOCKET_TIMEOUT_SECONDS)
    connection.connect(urllib.parse.parse_qs(urllib.parse.urlparse(nbd_uri).query)["socket"][0])
    return connection


def create_tls_context(cluster, certificate_name):
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "authority.crt")
    if certificate_name:
        context.load_cert_chain(credentials / f"{certificate_name}.crt", credentials / f"{certificate_name}.key")
    return context


def connect_tls(cluster, address, certificate_name):
    context = create_tls_context(cluster, certificate_name)
    return context.wrap_socket(connect_tcp(address), server_hostname=address.split(":")[0])


def send_until_closed(connection, data):
    """Returns what the server sent before it closed the connection. Raises TimeoutError if it keeps it open."""
    received = b""
    with connection:
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            connection.sendall(data)
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            while chunk := connection.recv(65536):
                received += chunk
    return received


@pytest.fixture
def loaded_cluster(cluster):
    """A cluster whose load and replication must be undisturbed at the end of the test."""
    load = cluster.start_load(rate=200)
    load.wait_for_writes(20)
    yield cluster
    load.wait_for_writes(20)
    summary = load.stop_load()
    assert (summary["error_replies"], summary["disconnections"]) == (0, 0)
    assert not cluster.get_nodes(running=False)
    cluster.check_replication()


def test_random_bytes_are_refused_on_every_port(loaded_cluster):
    random_bytes = random.Random(1).randbytes(100_000)
    nbd_uri = loaded_cluster.get_volumes()[0]["nbd_uri"]
    oversized_option = NBD_CLIENT_FLAGS + b"IHAVEOPT" + struct.pack(">II", 7, 0xFFFFFFFF)
    for data in [random_bytes, NBD_CLIENT_FLAGS + random_bytes, oversized_option]:
        assert len(send_until_closed(connect_nbd_socket(nbd_uri), data)) == len(b"NBDMAGICIHAVEOPT\0\3")

    for node in loaded_cluster.get_nodes(role="appliance"):
        for address in [node["address"], node["api_address"]]:
            assert PREAMBLE not in send_until_closed(connect_tcp(address), random_bytes)
        assert send_until_closed(connect_tls(loaded_cluster, node["address"], None), PREAMBLE) == b""
        for data in [
            random_bytes,
            PREAMBLE + b"\xff" * 4,
            PREAMBLE + struct.pack("<I", len(random_bytes)) + random_bytes,
        ]:
            assert send_until_closed(connect_tls(loaded_cluster, node["address"], "host0"), data) == PREAMBLE
        reply = send_until_closed(connect_tls(loaded_cluster, node["api_address"], None), random_bytes)
        assert reply.startswith(b"HTTP/1.1 400")


def test_silent_connections_lock_nobody_out_and_expire(loaded_cluster):
    node = loaded_cluster.get_node("source0")
    nbd_uri = loaded_cluster.get_volumes()[0]["nbd_uri"]
    connections = [connect_tcp(node[field]) for field in ["address", "api_address"] * SILENT_CONNECTION_COUNT]
    connections += [connect_nbd_socket(nbd_uri) for _ in range(SILENT_CONNECTION_COUNT)]

    api = http.client.HTTPSConnection(node["api_address"], context=create_tls_context(loaded_cluster, None))
    with contextlib.closing(api):
        api.request("GET", "/healthz")
        assert api.getresponse().status == 200
    with connect_nbd(nbd_uri) as handle:
        assert len(handle.pread(512, 0)) == 512

    for connection in connections:
        send_until_closed(connection, b"")


def test_clients_that_never_read_replies_hold_bounded_memory(loaded_cluster):
    volume = loaded_cluster.get_volumes(host="host0")[0]
    pid = loaded_cluster.get_node("host0")["pid"]
    initial_bytes = get_resident_bytes(pid)
    buffer = nbd.Buffer(volume["size_bytes"])
    handles = [nbd.NBD() for _ in range(16)]
    for handle in handles:
        handle.connect_uri(volume["nbd_uri"])
        for _ in range(64):  # 16 GiB of replies in total.
            handle.aio_pread(buffer, 0)

    loaded_cluster.loads[0].wait_for_writes(400)
    with connect_nbd(volume["nbd_uri"]) as handle:
        assert len(handle.pread(1 << 20, 0)) == 1 << 20
    assert get_resident_bytes(pid) - initial_bytes < 1 << 30
