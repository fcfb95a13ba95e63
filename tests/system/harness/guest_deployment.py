"""A generated deployment whose hosts are guests with the installed package, and whose appliances are processes."""

import contextlib
import json
import os
import platform
import shlex
import subprocess
from pathlib import Path
from typing import Sequence

from .commands import Json, get_binary_path, run_command
from .generated_deployment import create_network_namespace, format_appliance, generate_files, start_machine
from .guest import Guest
from .package import build_package
from .waiting import wait_until

APPLIANCE_NAMES = {"source": ["source0"], "recovery": ["recovery0", "recovery1", "recovery2"]}


def find_missing_guest_support() -> str | None:
    """Returns why guests cannot run here, or None if they can."""
    if platform.machine() != "x86_64" or os.environ.get("TIDEMARK_SANITIZERS"):
        return "guests need an x86-64 build without sanitizers"
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        return "guests need root and network namespaces"
    return None


def format_host(paths: dict[str, str], state_directory: str = "/var/lib/tidemark/splitter") -> str:
    """Returns the inventory entry of the host db1, with the path of each volume name."""
    volumes = [
        f'{{name = "{name}", path = "{path}", state_path = "{state_directory}/{name}.state"}}'
        for name, path in paths.items()
    ]
    return f'[[host]]\nname = "db1"\nbuffer_size = "32MiB"\nvolume = [{", ".join(volumes)}]\n'


class GuestDeployment(contextlib.ExitStack):
    """`host_inventory` has the inventory's hosts and attachers. As a context manager, it stops everything on exit."""

    def __init__(self, directory: Path, host_inventory: str) -> None:
        super().__init__()
        self._directory = directory
        self._site_stacks: dict[str, contextlib.ExitStack] = {}
        self._appliances: dict[str, subprocess.Popen[bytes]] = {}
        inventory = 'admins = ["admin"]\n' + host_inventory
        for site_number, (site, names) in enumerate(APPLIANCE_NAMES.items(), start=1):
            for index, name in enumerate(names):
                inventory += format_appliance(name, site, f"192.0.2.{site_number}{index}", has_etcd=index == 0)
        generate_files(directory, inventory)
        self.command_prefix = self.enter_context(create_network_namespace("192.0.2.1/24"))

    def get_machine_directory(self, name: str) -> Path:
        return self._directory / "output" / "machines" / name

    def start_site(self, site: str) -> None:
        exit_stack = self._site_stacks[site] = self.enter_context(contextlib.ExitStack())
        for name in APPLIANCE_NAMES[site]:
            self._appliances[name] = start_machine(exit_stack, self.get_machine_directory(name), self.command_prefix)

        def count_live_appliances() -> int:
            appliances = self.run_admin_command(f"tidemark appliance list --site {site}")["appliances"]
            return len([appliance for appliance in appliances if appliance["alive"]])

        wait_until(lambda: count_live_appliances() == len(APPLIANCE_NAMES[site]), f"the appliances of site={site}")

    def kill_site(self, site: str) -> None:
        self._site_stacks[site].close()

    def start_machines(self, memory_mib: int = 512, /, **disk_names: Sequence[str]) -> list[Guest]:
        """Starts both sites, and returns a guest per keyword, with the package and its generated files in /root."""
        guests = {
            name: self.enter_context(Guest(self._directory / name, self.command_prefix, disks, memory_mib))
            for name, disks in disk_names.items()
        }
        package_path = build_package(self._directory)
        for site in APPLIANCE_NAMES:
            self.start_site(site)
        for name, guest in guests.items():
            guest.install_package(package_path)
            guest.copy_directory(self.get_machine_directory(name), "/root")
        return list(guests.values())

    def get_appliance(self, nbd_address: str) -> "subprocess.Popen[bytes]":
        appliances = self.run_admin_command("tidemark appliance list --site recovery")["appliances"]
        (name,) = [appliance["name"] for appliance in appliances if appliance["nbd_address"] == nbd_address]
        return self._appliances[name]

    def run_admin_command(self, command_line: str) -> Json:
        """Runs a line that starts with `tidemark` on the administrator's machine."""
        arguments = [*shlex.split(command_line)[1:], "--json"]
        arguments += ["--config", f"{self._directory}/output/people/admin/client.toml"]
        result: Json = json.loads(run_command(*self.command_prefix, get_binary_path("tidemark"), *arguments))
        return result

    def create_group(self, command_line: str) -> None:
        """Runs `group create` once its host is known, and waits for the initial copy."""
        wait_until(lambda: len(self.run_admin_command("tidemark host list")["hosts"]), "the registration of a host")
        query = "tidemark group status " + self.run_admin_command(command_line)["group"]
        wait_until(lambda: str(self.run_admin_command(query)["state"]) == "replicating", "the initial copy", 300)
