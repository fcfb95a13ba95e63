"""A deployment of tools.machines whose machines are network namespaces. This process is the client machine."""

import collections
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path
from typing import Iterator

from harness import Cluster, Json, get_binary_path, run_command
from tools.machines.deployment import Layout, Node, create_deployment
from tools.machines.machine import Machine

CLIENT_ADDRESS = "192.0.2.1"
# No interface has it, so frames to it are dropped without an error.
UNUSED_HARDWARE_ADDRESS = "02:00:00:00:00:00"
ISOLATION_VARIABLE = "TIDEMARK_FAULTS_ISOLATED"
LINK_NODE = {"name": "link", "role": "link", "site": "wan", "running": True, "pid": None}


def enter_namespaces() -> None:
    """Executes this program again in its own namespaces, whose processes, mounts and interfaces end with it."""
    if ISOLATION_VARIABLE not in os.environ:
        command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", *sys.orig_argv]
        os.execvpe("unshare", command, os.environ | {ISOLATION_VARIABLE: "1"})


def list_addresses(first_number: int, count: int) -> list[str]:
    return [f"192.0.2.{first_number + index}" for index in range(count)]


class NamespaceCluster(Cluster):
    """Requires enter_namespaces. NBD reaches this process over TCP, through the forwarders of tools.machines."""

    def __init__(self, directory: Path, volume_bytes: int) -> None:
        super().__init__(directory)
        self.layout = Layout(
            directory=str(directory / "plan"),
            data_directory=str(directory / "mount"),
            host_machines=list_addresses(10, 4),
            source_machines=list_addresses(20, 3),
            recovery_machines=list_addresses(30, 3),
            hosts_per_machine=1,
            volumes_per_host=2,
            volume_bytes=volume_bytes,
            buffer_size="16MiB",
        )
        self._nodes = {node.name: node for node in self.layout.list_nodes()}
        self._log_directory = directory / "logs"
        self._processes = Machine(self.layout, CLIENT_ADDRESS, self._log_directory)  # Finds those of every machine.
        self._command_prefixes: dict[str, list[str]] = {CLIENT_ADDRESS: []}
        self._holders: list[subprocess.Popen[bytes]] = []
        self._lock = threading.Lock()  # Guards the next member.
        self._drop_counts: collections.Counter[tuple[str, str]] = collections.Counter()
        self._link_cut = contextlib.ExitStack()

    @property
    def config_path(self) -> Path:
        return self.layout.get_config_path("admin")

    def start_machines(self) -> None:
        os.environ["PATH"] = f"{get_binary_path('tidemark').parent}:{os.environ['PATH']}"
        for name in ["data", "logs", "client-logs"]:
            (self.directory / name).mkdir()
        create_deployment(self.layout)
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
        run_command("ip", "link", "add", "name", "eth0", "type", "bridge")
        self._configure_interface(CLIENT_ADDRESS)
        for address in sorted({node.machine for node in self._nodes.values()}):
            self._create_machine(address)
            self._run_machine_command(address, "start", self._log_directory, "--export-nbd")
        Machine(self.layout, CLIENT_ADDRESS, self.directory / "client-logs").import_nbd_sockets()

    def _create_machine(self, address: str) -> None:
        """Only the machines see their files in data_directory, so this process can have its own sockets there."""
        script = 'mount --bind "$0" "$1" && echo && exec cat'
        command = ["unshare", "--net", "--mount", "sh", "-c", script, f"{self.directory}/data"]
        holder = subprocess.Popen([*command, self.layout.data_directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holders.append(holder)
        assert holder.stdout and holder.stdout.readline(), f"cannot create the namespaces of machine={address}"
        self._command_prefixes[address] = ["nsenter", "--net", "--mount", f"--target={holder.pid}"]
        port = f"port{len(self._holders)}"
        run_command("ip", "link", "add", port, "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
        run_command("ip", "link", "set", port, "master", "eth0", "up")
        self._configure_interface(address)

    def _configure_interface(self, address: str) -> None:
        # A bridge would otherwise change its hardware address with its ports.
        self._run_ip(address, f"link set eth0 address 02:00:00:00:01:{int(address.split('.')[-1]):02x} up")
        self._run_ip(address, f"address add {address}/24 dev eth0")
        self._run_ip(address, "link set lo up")

    def _run_ip(self, address: str, arguments: str) -> None:
        run_command(*self._command_prefixes[address], "ip", *arguments.split())

    def _run_machine_command(self, address: str, *arguments: object) -> None:
        command = [sys.executable, "-m", "tools.machines", self.layout.directory, "--machine", address]
        run_command(*self._command_prefixes[address], *command, *arguments)

    def _translate_path(self, path: object) -> str:
        return str(path).replace(self.layout.data_directory, f"{self.directory}/data")

    def _describe_node(self, node: Node) -> Json:
        pid = self._processes.find_process(node.name)
        data_directory = self._translate_path(self.layout.get_node_directory(node))
        return vars(node) | {"pid": pid, "running": pid is not None, "data_directory": data_directory}

    def get_status(self) -> Json:
        volumes = [
            volume | {"path": self._translate_path(volume["path"])}
            for host in self.layout.list_nodes(role="splitter")
            for volume in self.layout.list_volumes(host)
        ]
        return {"nodes": [*map(self._describe_node, self._nodes.values()), LINK_NODE], "volumes": volumes}

    def start_nodes(self, *names: str) -> None:
        for node in [self._nodes[name] for name in names]:
            self._run_machine_command(node.machine, "start", self._log_directory, "--roles", node.role)

    def kill_nodes(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        threads = [
            threading.Thread(target=self._processes.end_node, args=(self._nodes[name], signal_number)) for name in names
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def stop_cluster(self) -> None:
        self.kill_nodes(*self._nodes)

    def set_link(self, **options: object) -> None:
        """Takes only down=True and up=True."""
        if options == {"up": True}:
            self._link_cut.close()
            return
        assert options == {"down": True}, f"options={options} are not supported"
        source_addresses = self.layout.host_machines + self.layout.source_machines
        self._link_cut.enter_context(self.drop_packets(source_addresses, self.layout.recovery_machines))

    @contextlib.contextmanager
    def drop_packets(self, senders: list[str], receivers: list[str], is_symmetric: bool = True) -> Iterator[None]:
        """Calls can overlap. The kernels retransmit afterwards, also on connections that were closed meanwhile."""
        pairs = {(sender, receiver) for sender, receiver in itertools.product(senders, receivers) if sender != receiver}
        if is_symmetric:
            pairs |= {(receiver, sender) for sender, receiver in pairs}
        with self._lock:
            for sender, receiver in pairs:
                self._run_ip(sender, f"neighbor replace {receiver} lladdr {UNUSED_HARDWARE_ADDRESS} dev eth0")
            self._drop_counts.update(pairs)
        try:
            yield
        finally:
            with self._lock:
                self._drop_counts.subtract(pairs)
                for sender, receiver in pairs:
                    if self._drop_counts[sender, receiver] == 0:
                        self._run_ip(sender, f"neighbor delete {receiver} dev eth0")
