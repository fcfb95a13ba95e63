"""A deployment on separate machines: its layout, credentials and configuration files."""

import json
import subprocess
import sys
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

SITES = ["source", "recovery"]
RPC_PORT, API_PORT, ETCD_CLIENT_PORT, ETCD_PEER_PORT = 7400, 7401, 7402, 7403
FIRST_FORWARDED_PORT = 7500
ETCD_MEMBER_COUNT = 3


@dataclass
class Node:
    name: str
    role: str
    site: str
    machine: str

    def is_nbd_server(self) -> bool:
        return self.role == "splitter" or (self.role, self.site) == ("appliance", "recovery")

    def is_on_loopback(self) -> bool:
        """Loopback addresses stand for machines that share one computer."""
        return self.machine.startswith("127.")

    def get_listen_host(self) -> str:
        return self.machine if self.is_on_loopback() else "0.0.0.0"


@dataclass
class Layout:
    """`directory` and `data_directory` must be the same paths on every machine."""

    directory: str
    data_directory: str
    host_machines: list[str]
    source_machines: list[str]
    recovery_machines: list[str]
    hosts_per_machine: int
    volumes_per_host: int
    volume_bytes: int
    buffer_size: str = "256MiB"
    write_through_hosts: list[str] = field(default_factory=list)
    spill_size: str | None = None

    @staticmethod
    def read_layout(directory: Path) -> "Layout":
        return Layout(**json.loads((directory / "layout.json").read_text()))

    def list_nodes(self, **fields: str) -> list[Node]:
        """Returns the nodes with the given field values, such as role="etcd"."""
        nodes = []
        for site, machines in zip(SITES, [self.source_machines, self.recovery_machines]):
            etcd_machines = machines[-ETCD_MEMBER_COUNT:] if len(machines) >= ETCD_MEMBER_COUNT else machines[:1]
            nodes += [Node(f"{site}-etcd{i}", "etcd", site, machine) for i, machine in enumerate(etcd_machines)]
            nodes += [Node(f"{site}{i}", "appliance", site, machine) for i, machine in enumerate(machines)]
        splitter_machines = self.host_machines * self.hosts_per_machine
        nodes += [Node(f"host{i}", "splitter", "source", machine) for i, machine in enumerate(splitter_machines)]
        return [node for node in nodes if all(getattr(node, name) == value for name, value in fields.items())]

    def list_addresses(self, role: str, site: str, port: int) -> list[str]:
        return [f"{node.machine}:{port}" for node in self.list_nodes(role=role, site=site)]

    def list_volumes(self, host: Node) -> list[dict[str, str]]:
        """Returns entries in the form of `cluster status`."""
        return [
            {
                "name": name,
                "host": host.name,
                "path": f"{self.data_directory}/{name}.raw",
                "nbd_uri": f"nbd+unix:///{name}?socket={self.get_socket_path(host)}",
            }
            for name in (f"{host.name}-vol{index}" for index in range(self.volumes_per_host))
        ]

    def list_machine_volumes(self, machine: str) -> list[dict[str, str]]:
        hosts = self.list_nodes(role="splitter", machine=machine)
        return [volume for host in hosts for volume in self.list_volumes(host)]

    def get_socket_path(self, node: Node) -> str:
        return f"{self.data_directory}/{node.name}.sock"

    def get_forwarded_port(self, node: Node) -> int:
        return FIRST_FORWARDED_PORT + self.list_nodes(machine=node.machine).index(node)

    def get_node_directory(self, node: Node) -> Path:
        return Path(self.data_directory) / node.name

    def get_config_path(self, name: str) -> Path:
        return Path(self.directory) / f"{name}.toml"

    def get_credential_path(self, file_name: str) -> str:
        return f"{self.directory}/credentials/{file_name}"

    def run_admin_command(self, *arguments: str, timeout_seconds: float | None = None) -> dict[str, Any]:
        """Returns the command's result, or its {"error": ...}."""
        command = ["tidemark", *arguments, "--json", "--config", str(self.get_config_path("admin"))]
        try:
            output = subprocess.run(command, stdout=subprocess.PIPE, timeout=timeout_seconds).stdout
        except subprocess.TimeoutExpired:
            return {"error": {"message": f"no result within timeout_seconds={timeout_seconds}"}}
        result: dict[str, Any] = json.loads(output)
        return result

    def run_checked_command(self, *arguments: str) -> dict[str, Any]:
        """Returns the command's result, or exits with its error message."""
        result = self.run_admin_command(*arguments)
        if "error" in result:
            sys.exit(result["error"]["message"])
        return result


def format_table(header: str, settings: dict[str, Any]) -> str:
    """JSON strings and arrays of strings are valid TOML values."""
    return header + "".join(f"\n{key} = {json.dumps(value)}" for key, value in settings.items()) + "\n\n"


def write_config(layout: Layout, name: str, settings: dict[str, Any], trailer: str = "") -> None:
    tls = {"authority": "authority.crt", "certificate": f"{name}.crt", "key": f"{name}.key"}
    tls_table = format_table("[tls]", {key: layout.get_credential_path(value) for key, value in tls.items()})
    layout.get_config_path(name).write_text(format_table(f"# {name}", settings) + tls_table + trailer)


def write_node_config(layout: Layout, node: Node) -> None:
    settings: dict[str, Any] = {"name": node.name, "data_directory": str(layout.get_node_directory(node))}
    runtime_directory = f"{layout.data_directory}/run/{node.name}"
    if node.site == "recovery":
        settings["archive_key_file"] = layout.get_credential_path("archive.key")
    if node.is_nbd_server():
        settings["nbd_address"] = f"unix:{layout.get_socket_path(node)}"
    if node.role == "splitter":
        settings["appliances"] = layout.list_addresses("appliance", "source", RPC_PORT)
        settings["buffer_size"] = layout.buffer_size
        if layout.spill_size:
            settings["spill_size"] = layout.spill_size
        if node.is_on_loopback():
            settings["runtime_directory"] = runtime_directory
        volumes = [
            {"name": volume["name"], "path": volume["path"], "write_through": node.name in layout.write_through_hosts}
            for volume in layout.list_volumes(node)
        ]
        write_config(layout, node.name, settings, "".join(format_table("[[volume]]", volume) for volume in volumes))
        return
    (other_site,) = set(SITES) - {node.site}
    settings |= {
        "site": node.site,
        "runtime_directory": runtime_directory,
        "listen_address": f"{node.get_listen_host()}:{RPC_PORT}",
        "address": f"{node.machine}:{RPC_PORT}",
        "api_address": f"{node.get_listen_host()}:{API_PORT}",
        "etcd_endpoints": layout.list_addresses("etcd", node.site, ETCD_CLIENT_PORT),
        "remote_appliances": layout.list_addresses("appliance", other_site, RPC_PORT),
    }
    write_config(layout, node.name, settings)


def create_deployment(layout: Layout) -> None:
    """Writes the layout, the certificates and the configuration files to `layout.directory`."""
    Path(layout.directory).mkdir(parents=True)
    (Path(layout.directory) / "layout.json").write_text(json.dumps(asdict(layout), indent=1))
    credentials = layout.get_credential_path("")

    def run_certificate_command(*arguments: str) -> None:
        command = ["tidemark", "certificate", *arguments, "--authority-dir", credentials]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    run_certificate_command("create-authority")
    run_certificate_command("issue", "admin", "admin", "--output-dir", credentials)
    create_key_command = ["tidemark", "archive", "create-key", layout.get_credential_path("archive.key")]
    subprocess.run(create_key_command, check=True, capture_output=True)
    write_config(layout, "admin", {f"{s}_endpoints": layout.list_addresses("appliance", s, API_PORT) for s in SITES})
    for node in layout.list_nodes():
        addresses = ["--host", node.machine, "--host", "127.0.0.1"]
        run_certificate_command("issue", node.role, node.name, *addresses, "--output-dir", credentials)
        if node.role != "etcd":
            write_node_config(layout, node)


def format_etcd_command(layout: Layout, node: Node) -> list[str]:
    members = layout.list_nodes(role="etcd", site=node.site)
    options = {
        "name": node.name,
        "data-dir": str(layout.get_node_directory(node)),
        "listen-client-urls": f"https://{node.get_listen_host()}:{ETCD_CLIENT_PORT}",
        "advertise-client-urls": f"https://{node.machine}:{ETCD_CLIENT_PORT}",
        "listen-peer-urls": f"https://{node.get_listen_host()}:{ETCD_PEER_PORT}",
        "initial-advertise-peer-urls": f"https://{node.machine}:{ETCD_PEER_PORT}",
        "initial-cluster": ",".join(f"{member.name}=https://{member.machine}:{ETCD_PEER_PORT}" for member in members),
        "auto-compaction-retention": "5m",
        "pre-vote": "true",
    }
    for prefix in ["", "peer-"]:
        options |= {
            f"{prefix}client-cert-auth": "true",
            f"{prefix}trusted-ca-file": layout.get_credential_path("etcd-authority.crt"),
            f"{prefix}cert-file": layout.get_credential_path(f"{node.name}.crt"),
            f"{prefix}key-file": layout.get_credential_path(f"{node.name}.key"),
        }
    return ["etcd", *(f"--{name}={value}" for name, value in options.items())]


def format_etcdctl_command(layout: Layout, member: Node) -> list[str]:
    endpoints = ",".join(
        f"https://{address}" for address in layout.list_addresses("etcd", member.site, ETCD_CLIENT_PORT)
    )
    files = {"cacert": "etcd-authority.crt", "cert": f"{member.name}.crt", "key": f"{member.name}.key"}
    options = [f"--{name}={layout.get_credential_path(file_name)}" for name, file_name in files.items()]
    return ["etcdctl", f"--endpoints={endpoints}", "--write-out=json", *options]


def format_node_command(layout: Layout, node: Node) -> list[str]:
    if node.role == "etcd":
        return format_etcd_command(layout, node)
    return ["tidemark", node.role, "--config", str(layout.get_config_path(node.name))]
