"""Cuts one appliance off from its site's etcd, or delays its requests to a member."""

import contextlib
import json
import re
import socket
import threading
import time
import tomllib
from dataclasses import dataclass
from typing import Iterator

from .cluster import Cluster


@dataclass
class MemberProxy:
    delay_seconds: float = 0
    request_bytes: int = 0


def forward_bytes(source: socket.socket, destination: socket.socket, proxy: MemberProxy | None = None) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if proxy:
                proxy.request_bytes += len(data)
                time.sleep(proxy.delay_seconds)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def close_sockets(sockets: list[socket.socket]) -> None:
    for each in sockets:
        with contextlib.suppress(OSError), each:
            each.shutdown(socket.SHUT_RDWR)


def accept_connections(
    listener: socket.socket, target: tuple[str, int], sockets: list[socket.socket], proxy: MemberProxy
) -> None:
    with contextlib.suppress(OSError):
        while True:
            pair = [listener.accept()[0], socket.create_connection(target)]
            sockets += pair
            for each in pair:  # Nagle's algorithm would delay some requests to any member by 40 ms.
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=(*pair, proxy), daemon=True).start()
            threading.Thread(target=forward_bytes, args=pair[::-1], daemon=True).start()


@contextlib.contextmanager
def route_etcd_through_proxies(cluster: Cluster, name: str) -> Iterator[list[MemberProxy]]:
    """Restarts the appliance with proxies as its etcd_endpoints. It has no etcd once the context has ended."""
    path = cluster.directory / f"config/{name}.toml"
    sockets: list[socket.socket] = []
    endpoints = []
    proxies = []
    for endpoint in tomllib.loads(path.read_text())["etcd_endpoints"]:
        address, port = endpoint.split(":")
        listener = socket.create_server((address, 0))
        sockets.append(listener)
        endpoints.append(f"{address}:{listener.getsockname()[1]}")
        proxies.append(MemberProxy())
        arguments = (listener, (address, int(port)), sockets, proxies[-1])
        threading.Thread(target=accept_connections, args=arguments, daemon=True).start()
    try:
        cluster.stop_nodes(name)
        path.write_text(re.sub("etcd_endpoints = .*", f"etcd_endpoints = {json.dumps(endpoints)}", path.read_text()))
        cluster.start_nodes(name)
        yield proxies
    finally:
        close_sockets(sockets)
