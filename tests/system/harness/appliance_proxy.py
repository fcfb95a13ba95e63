"""Cuts the connections between pairs of recovery appliances."""

import contextlib
import re
import socket
import threading
import tomllib

from .cluster import Cluster
from .commands import CommandError, run_command
from .etcd_proxy import close_sockets, forward_bytes


class ApplianceProxies:
    """Restarts the recovery appliances with a proxy as the `address` of each. A context manager."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._lock = threading.Lock()
        self._listeners: list[socket.socket] = []
        self._connections: list[tuple[set[str], list[socket.socket]]] = []
        self._cut_pairs: list[set[str]] = []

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

    def cut_pair(self, *names: str) -> None:
        """Closes the present and future connections between two appliances, in both directions."""
        with self._lock:
            self._cut_pairs.append(set(names))
            for pair, sockets in self._connections:
                if pair == set(names):
                    close_sockets(sockets)

    def _find_client_name(self, client: socket.socket) -> str:
        """Returns an empty string unless a running node owns the other end of `client`."""
        source, destination = (f"{host}:{port}" for host, port in [client.getpeername(), client.getsockname()])
        owner = re.search(r"pid=(\d+)", run_command("ss", "-Htnp", "src", source, "dst", destination))
        nodes = self._cluster.get_nodes(pid=int(owner[1])) if owner else []
        return str(nodes[0]["name"]) if nodes else ""

    def _forward_connection(self, name: str, client: socket.socket, target: tuple[str, int]) -> None:
        with contextlib.suppress(OSError, CommandError), client:  # The cluster may have been removed.
            client_name = self._find_client_name(client)
            with self._lock:
                if not client_name or {name, client_name} in self._cut_pairs:
                    return
                server = socket.create_connection(target)
                self._connections.append(({name, client_name}, [client, server]))
            threading.Thread(target=forward_bytes, args=(client, server), daemon=True).start()
            forward_bytes(server, client)

    def _accept_connections(self, name: str, listener: socket.socket, target: tuple[str, int]) -> None:
        with contextlib.suppress(OSError):
            while True:
                arguments = (name, listener.accept()[0], target)
                threading.Thread(target=self._forward_connection, args=arguments, daemon=True).start()
