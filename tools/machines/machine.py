"""The processes of one machine."""

import contextlib
import fcntl
import json
import os
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Iterator

from .deployment import ETCD_PEER_PORT, Layout, Node, format_etcdctl_command, format_node_command

ROLES = ["appliance", "splitter", "etcd"]
# Keepalive ends the connections to a machine that has lost power.
FORWARDER_TCP_OPTIONS = "nodelay,keepalive,keepidle=2,keepintvl=2,keepcnt=15"
FORWARDER_COMMAND = ["socat", "-b", "65536"]


class Machine:
    """Keeps its state in `log_directory`, which must not be on the disk that faults fill or replace."""

    def __init__(self, layout: Layout, name: str, log_directory: Path) -> None:
        self.layout = layout
        self.name = name
        self.log_directory = log_directory
        self._ended_pids_path = log_directory / "ended-pids"
        self.nodes = sorted(layout.list_nodes(machine=name), key=lambda node: ROLES.index(node.role))
        Path(layout.data_directory).mkdir(parents=True, exist_ok=True)

    @contextlib.contextmanager
    def _lock_processes(self) -> Iterator[None]:
        with open(self.log_directory / "processes.lock", "w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def find_process(self, name: str) -> int | None:
        """Returns the pid only if that process still writes to the log of `name`, because pids are reused."""
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.log_directory / f"{name}.pid").read_text())
            if os.path.samefile(f"/proc/{pid}/fd/2", self.log_directory / f"{name}.log"):
                return pid
        return None

    def start_process(self, name: str, command: list[str]) -> None:
        """Does nothing if `name` is running. Its output is appended to NAME.log."""
        if self.find_process(name):
            return
        with open(self.log_directory / f"{name}.log", "ab") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        (self.log_directory / f"{name}.pid").write_text(str(process.pid))

    def signal_node(self, node: Node, signal_number: int) -> None:
        if pid := self.find_process(node.name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def end_node(self, node: Node, signal_number: int) -> None:
        self.end_process(node.name, signal_number)

    def end_process(self, name: str, signal_number: int) -> None:
        """Waits for every thread, because the last one to exit closes the listening sockets.

        The process is found before the signal, since its descriptors leave /proc with its first thread.
        """
        if pid := self.find_process(name):
            with open(self._ended_pids_path, "a") as file:
                print(pid, file=file)
            with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid), "rb") as process:
                signal.pidfd_send_signal(process.fileno(), signal_number)
                select.select([process], [], [])

    def kill_nodes(self) -> None:
        for node in self.nodes:
            self.end_node(node, signal.SIGKILL)

    def has_ended_process(self, pid: int) -> bool:
        """Whether end_node has signalled `pid`, in any process."""
        return self._ended_pids_path.exists() and str(pid) in self._ended_pids_path.read_text().split()

    def start_nodes(self, roles: list[str] = ROLES) -> None:
        with self._lock_processes():
            for node in self.nodes:
                if node.role not in roles:
                    continue
                command = format_node_command(self.layout, node)
                if node.role == "splitter":
                    self._create_volumes(node)
                elif node.role == "etcd":
                    command.append(f"--initial-cluster-state={self._prepare_member(node)}")
                self.start_process(node.name, command)

    def _create_volumes(self, host: Node) -> None:
        for volume in self.layout.list_volumes(host):
            if not os.path.exists(volume["path"]):
                with open(volume["path"], "wb") as file:
                    file.truncate(self.layout.volume_bytes)
                    os.fsync(file.fileno())

    def run_etcdctl(self, member: Node, *arguments: str) -> Any:
        command = [*format_etcdctl_command(self.layout, member), *arguments]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    def _prepare_member(self, member: Node) -> str:
        """Removes and adds a member whose disk was replaced. Returns its initial cluster state."""
        erased_marker, rejoined_marker = (
            self.log_directory / f"{member.name}.{name}" for name in ["erased", "rejoined"]
        )
        peer_urls = [f"https://{member.machine}:{ETCD_PEER_PORT}"]
        while erased_marker.exists():
            try:
                for entry in self.run_etcdctl(member, "member", "list")["members"]:
                    if entry["peerURLs"] == peer_urls:
                        self.run_etcdctl(member, "member", "remove", f"{entry['ID']:x}")
                self.run_etcdctl(member, "member", "add", member.name, "--peer-urls", *peer_urls)
                erased_marker.rename(rejoined_marker)
            except subprocess.CalledProcessError:  # etcd refuses changes without a stable quorum.
                time.sleep(1)
        return "existing" if rejoined_marker.exists() else "new"

    def erase_nodes(self) -> None:
        """Kills the nodes and deletes their data directories."""
        with self._lock_processes():
            for node in self.nodes:
                self.end_node(node, signal.SIGKILL)
                (self.log_directory / f"{node.name}.erased").touch()
                shutil.rmtree(self.layout.get_node_directory(node), ignore_errors=True)
            os.sync()

    def export_nbd_sockets(self) -> None:
        with self._lock_processes():
            for node in filter(Node.is_nbd_server, self.nodes):
                port = self.layout.get_forwarded_port(node)
                listener = f"TCP-LISTEN:{port},bind={node.get_listen_host()},fork,reuseaddr,backlog=512"
                addresses = [f"{listener},{FORWARDER_TCP_OPTIONS}", f"UNIX-CONNECT:{self.layout.get_socket_path(node)}"]
                self.start_process(f"{node.name}-forwarder", FORWARDER_COMMAND + addresses)

    def import_nbd_sockets(self) -> None:
        for node in filter(Node.is_nbd_server, self.layout.list_nodes()):
            listener = f"UNIX-LISTEN:{self.layout.get_socket_path(node)},fork,unlink-early,backlog=128"
            server = f"TCP:{node.machine}:{self.layout.get_forwarded_port(node)},{FORWARDER_TCP_OPTIONS}"
            self.start_process(f"{node.name}-forwarder", FORWARDER_COMMAND + [listener, server])
