"""Cuts the connections between pairs of recovery appliances."""

import contextlib
import itertools
import re
import socket
import threading
import tomllib
from pathlib import Path

from .cluster import Cluster
from .commands import run_command
from .etcd_proxy import close_sockets, forward_bytes


def is_peer_owned_by(client: socket.socket, pids: list[int]) -> bool:
    """Whether one of `pids` has the other end of `client`. `ss --processes` can take longer than a ping's timeout."""
    source, destination = (f"{host}:{port}" for host, port in [client.getpeername(), client.getsockname()])
    inodes = re.findall(r"ino:(\d+)", run_command("ss", "-Htne", "src", source, "dst", destination))
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()):
        with contextlib.suppress(FileNotFoundError):  # The descriptor has been closed.
            if str(path.readlink()) in [f"socket:[{inode}]" for inode in inodes]:
                return True
    return False


class ApplianceProxies:
    """Restarts the recovery appliances with a proxy as the `address` of each. A context manager."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._lock = threading.Lock()
        self._listeners: list[socket.socket] = []
        # Both are by the name of the appliance behind the proxy. A connection's first socket is its client's.
        self._connections: list[tuple[str, list[socket.socket]]] = []
        self._rejected_pids: dict[str, list[int]] = {}

    def __enter__(self) -> "ApplianceProxies":
        names = self._cluster.get_node_names(role="appliance", site="recovery")
        self._cluster.stop_nodes(*names)
        for name in names:
            path = self._cluster.directory / f"config/{name}.toml"
            host, port = tomllib.loads(path.read_text())["listen_address"].split(":")
            listener = socket.create_server((host, 0))
            self._listeners.append(listener)
            address_line = f'address = "{host}:{listener.getsockname()[1]}"'
            path.write_text(re.sub("(?m)^address = .*", address_line, path.read_text()))
            arguments = (name, listener, (host, int(port)))
            threading.Thread(target=self._accept_connections, args=arguments, daemon=True).start()
        self._cluster.start_nodes(*names)
        return self

    def __exit__(self, *exception: object) -> None:
        close_sockets(self._listeners + [each for _, sockets in self._connections for each in sockets])

    def cut_pairs(self, *pairs: tuple[str, str]) -> None:
        """Closes the present and future connections between each pair of running appliances, in both directions.

        They close together. An appliance that loses its peers one by one can become a stream's only member."""
        pids = {node["name"]: node["pid"] for node in self._cluster.get_nodes(role="appliance", running=True)}
        with self._lock:
            for pair in pairs:
                for name, client_name in itertools.permutations(pair):
                    self._rejected_pids.setdefault(name, []).append(pids[client_name])
            connections = [(name, sockets) for name, sockets in self._connections if name in self._rejected_pids]
        cut_connections = []
        for name, sockets in connections:
            with contextlib.suppress(OSError):  # The connection has ended.
                if is_peer_owned_by(sockets[0], self._rejected_pids[name]):
                    cut_connections.append(sockets)
        close_sockets(list(itertools.chain(*cut_connections)))

    def _forward_connection(self, name: str, client: socket.socket, target: tuple[str, int]) -> None:
        with contextlib.suppress(OSError), client:
            sockets = [client]
            with self._lock:
                self._connections.append((name, sockets))
                rejected_pids = list(self._rejected_pids.get(name, []))
            if rejected_pids and is_peer_owned_by(client, rejected_pids):
                return
            with socket.create_connection(target) as server:
                sockets.append(server)
                threading.Thread(target=forward_bytes, args=(client, server), daemon=True).start()
                forward_bytes(server, client)
                close_sockets(sockets)

    def _accept_connections(self, name: str, listener: socket.socket, target: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            while True:
                arguments = (name, listener.accept()[0], target)
                threading.Thread(target=self._forward_connection, args=arguments, daemon=True).start()
