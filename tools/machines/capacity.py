"""Measures what the machines carry without Tidemark: plain TCP along the path of a write, stored twice."""

import contextlib
import os
import socket
import tempfile
import threading
import time
from typing import Any, Callable

from .deployment import FIRST_FORWARDED_PORT, Layout

PORT = FIRST_FORWARDED_PORT - 1
ROUTE_BYTES = 1024
# With one, single connections and machine pairs limit the result, instead of the machines.
ROUTES_PER_RELAY = 4
CHUNK_BYTES = 256 << 10
FILE_BYTES = 16 << 20
# Covers the different start times of the machines, and slow start.
WARMUP_SECONDS = 8


def start_thread(function: Callable[..., None], *arguments: Any) -> None:
    def run_until_disconnected() -> None:
        with contextlib.suppress(ConnectionError):
            function(*arguments)

    threading.Thread(target=run_until_disconnected, daemon=True).start()


def connect_route(route: list[str]) -> socket.socket:
    """Connects to the first machine of `route`, and tells it the remaining ones."""
    while True:
        with contextlib.suppress(ConnectionRefusedError):
            connection = socket.create_connection((route[0], PORT))
            connection.sendall(" ".join(route[1:]).encode().ljust(ROUTE_BYTES))
            return connection
        time.sleep(0.1)


def list_routes(layout: Layout, host_index: int) -> list[list[str]]:
    """Returns ROUTES_PER_RELAY primaries and backups for each source machine. All hosts together load them evenly."""
    machines = layout.recovery_machines
    routes = []
    for relay_index, relay in enumerate(layout.source_machines):
        for route_index in range(ROUTES_PER_RELAY):
            primary_index = host_index * ROUTES_PER_RELAY + relay_index + route_index
            backup_index = primary_index + 1 + (host_index + relay_index) % (len(machines) - 1)
            routes.append([relay, machines[primary_index % len(machines)], machines[backup_index % len(machines)]])
    return routes


def send_forever(route: list[str]) -> None:
    connection = connect_route(route)
    chunk = os.urandom(CHUNK_BYTES)
    while True:
        connection.sendall(chunk)


class Forwarder:
    """Passes each connection on along its route, and first writes it to a file in `data_directory`, if there is one."""

    def __init__(self, listen_host: str, data_directory: str | None) -> None:
        self.data_directory = data_directory
        self.received_bytes: dict[socket.socket, int] = {}
        start_thread(self._accept_connections, socket.create_server((listen_host, PORT)))

    def get_received_bytes(self) -> int:
        return sum(self.received_bytes.copy().values())

    def _accept_connections(self, listener: socket.socket) -> None:
        while True:
            start_thread(self._forward_connection, listener.accept()[0])

    def _forward_connection(self, connection: socket.socket) -> None:
        route = connection.recv(ROUTE_BYTES, socket.MSG_WAITALL).decode().split()
        successor = connect_route(route) if route else None
        buffer = memoryview(bytearray(CHUNK_BYTES))
        total_bytes = 0
        with tempfile.TemporaryFile(dir=self.data_directory) as file:
            while length := connection.recv_into(buffer, CHUNK_BYTES, socket.MSG_WAITALL):
                if self.data_directory:
                    os.pwrite(file.fileno(), buffer[:length], total_bytes % FILE_BYTES)
                    os.fdatasync(file.fileno())
                if successor:
                    successor.sendall(buffer[:length])
                self.received_bytes[connection] = total_bytes = total_bytes + length


def measure_capacity(layout: Layout, machine: str, seconds: float, uses_disks: bool = True) -> int:
    """Returns the bytes per second that `machine` received. The layout needs two or more recovery machines."""
    data_directory = layout.data_directory if uses_disks and machine in layout.recovery_machines else None
    forwarder = Forwarder(layout.list_nodes(machine=machine)[0].get_listen_host(), data_directory)
    if machine in layout.host_machines:
        for route in list_routes(layout, layout.host_machines.index(machine)):
            start_thread(send_forever, route)
    time.sleep(WARMUP_SECONDS)
    initial_bytes = forwarder.get_received_bytes()
    time.sleep(seconds)
    bytes_per_second = round((forwarder.get_received_bytes() - initial_bytes) / seconds)
    time.sleep(WARMUP_SECONDS / 2)  # Machines that started later are still measuring.
    return bytes_per_second
