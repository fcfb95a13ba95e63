"""Two sites with both directions, run from the package's executable and units, and one generated inventory."""

import configparser
import contextlib
import random
import shlex
import shutil
from pathlib import Path

from .cluster import Cluster
from .commands import Json, run_command, run_tidemark
from .generated_deployment import format_appliance, relocate_paths, start_etcd_member, start_process
from .package import install_with_cmake

SITES = ["source", "recovery"]
HOST_PREFIXES = {"source": "host", "recovery": "standby"}
HOST_COUNT = 2


class PackagedSites(Cluster):
    """Each site has one appliance machine and two hosts, with the names and volumes of `cluster up --standby`."""

    def __init__(self, directory: Path, volume_size: str) -> None:
        install_with_cmake(directory)
        super().__init__(directory, directory / "usr/bin/tidemark")
        self._volume_size = volume_size
        self._processes = {site: contextlib.ExitStack() for site in SITES}
        network = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        inventory = 'admins = ["admin"]\n'
        for site_index, site in enumerate(SITES):
            inventory += format_appliance(f"{site}0", site, f"{network}.{site_index + 1}")
            for volume in self._list_site_volumes(site):
                inventory += f'[[host]]\nname = "{volume["host"]}"\nsite = "{site}"\n'
                inventory += f'volume = [{{name = "{volume["name"]}", path = "{volume["path"]}"}}]\n'
        (directory / "inventory.toml").write_text(inventory)
        (directory / "logs").mkdir()
        arguments = ["deployment", "generate", directory / "inventory.toml"]
        run_tidemark(*arguments, binary_path=self._binary_path, output_dir=directory / "output")

    @property
    def config_path(self) -> Path:
        return self.directory / "output/people/admin/client.toml"

    def get_status(self) -> Json:
        return {"volumes": self._list_site_volumes("source"), "standby_volumes": self._list_site_volumes("recovery")}

    def _list_site_volumes(self, site: str) -> list[Json]:
        volumes = []
        for index in range(HOST_COUNT):
            host, name = f"{HOST_PREFIXES[site]}{index}", f"host{index}-vol0"
            machine = self.directory / site / host
            uri = f"nbd+unix:///{name}?socket={machine}/splitter/nbd.sock"
            volumes.append({"name": name, "host": host, "path": str(machine / "volume.raw"), "nbd_uri": uri})
        return volumes

    def start_site(self, site: str) -> None:
        """Installs the machines first, unless they have run before."""
        if not (self.directory / site).exists():
            volumes = self._list_site_volumes(site)
            for name in [f"{site}0", *(volume["host"] for volume in volumes)]:
                shutil.copytree(self.directory / "output/machines" / name, self.directory / site / name)
            run_command("truncate", f"--size={self._volume_size}", *(volume["path"] for volume in volumes))
        for machine in (self.directory / site).iterdir():
            start_etcd_member(self._processes[site], machine, log_path=self.directory / f"logs/{site}-etcd.log")
            for config_path in machine.glob("*.toml"):
                self._start_unit(self._processes[site], machine, f"tidemark-{config_path.stem}.service")

    def _start_unit(self, processes: contextlib.ExitStack, machine: Path, unit_name: str) -> None:
        unit = configparser.ConfigParser(strict=False, interpolation=None)
        unit.read_string((self.directory / "usr/lib/systemd/system" / unit_name).read_text())
        program, *arguments, config_path = shlex.split(unit["Service"]["ExecStart"])
        Path(relocate_paths(f"/run/{unit['Service']['RuntimeDirectory']}", machine)).mkdir(exist_ok=True)
        installed_path = machine / Path(config_path).relative_to("/etc/tidemark")
        relocated_path = installed_path.with_suffix(".relocated")
        relocated_path.write_text(relocate_paths(installed_path.read_text(), machine))
        command = [str(self.directory / "usr/bin" / program), *arguments, str(relocated_path)]
        start_process(processes, command, log_path=self.directory / f"logs/{machine.name}-{installed_path.stem}.log")

    def kill_site(self, site: str) -> None:
        self._processes[site].close()

    def erase_site(self, site: str) -> None:
        """Deletes every file of a killed site's machines."""
        shutil.rmtree(self.directory / site)

    def stop_cluster(self) -> None:
        for site in SITES:
            self.kill_site(site)
