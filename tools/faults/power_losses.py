"""A local cluster whose hosts can lose power, because each has its volumes on its own ext4 file system."""

import shutil
import time
from pathlib import Path

from harness import Cluster, Json, run_command
from harness.production_storage import MEBIBYTE, Storage, shut_down_ext4

from .local_faults import FAULT_TYPES, FaultContext, FaultType


class PowerLossCluster(Cluster):
    """Requires enter_namespaces, so that no mount outlasts a killed process."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.power_losses: list[Json] = []  # In the form of `tidemark-check --power-losses`.
        self._storage = Storage(directory)
        self._moved_paths: dict[str, str] = {}

    def get_status(self) -> Json:
        status = super().get_status()
        for volume in status["volumes"]:
            volume["path"] = self._moved_paths.get(volume["path"], volume["path"])
        return status

    def stop_cluster(self) -> None:
        with self._storage:
            super().stop_cluster()

    def move_volumes_to_ext4(self, host: str) -> None:
        paths = [Path(volume["path"]) for volume in self.get_volumes(host=host)]
        self.stop_nodes(host)
        size_bytes = 64 * MEBIBYTE + 2 * sum(path.stat().st_size for path in paths)
        run_command("mkfs.ext4", "-q", "-b", 4096, self._storage.create_file(f"{host}.ext4", size_bytes))
        mount_point = self._storage.mount_ext4(host)
        config_path = self.directory / f"config/{host}.toml"
        for path in paths:
            run_command("mv", *path.parent.glob(f"{path.name}*"), mount_point)
            self._moved_paths[str(path)] = str(mount_point / path.name)
            config_path.write_text(config_path.read_text().replace(str(path), str(mount_point / path.name)))
        run_command("sync", "--file-system", mount_point)
        self.start_nodes(host)

    def cut_power(self, host: str) -> None:
        """Kills the splitter, and discards its page cache and its runtime_directory."""
        first_ns = time.monotonic_ns()
        volumes = self.get_volumes(host=host)
        self.kill_nodes(host)
        shut_down_ext4(self.directory / host)
        self._storage.recover_ext4(host)
        shutil.rmtree(self.directory / "run" / host)
        for volume in volumes:
            # A new boot identifier would invalidate this file.
            Path(volume["path"] + ".tidemark.writes").unlink(missing_ok=True)
            self.power_losses.append({"volume": volume["name"], "first_ns": first_ns, "last_ns": time.monotonic_ns()})


def choose_hosts(context: FaultContext) -> list[str]:
    names = context.list_names("splitter", "source")
    return context.random.sample(names, context.random.choice([1, 1, len(names)]))


def cut_host_power(context: FaultContext, names: list[str]) -> None:
    assert isinstance(context.cluster, PowerLossCluster)
    for name in names:
        context.cluster.cut_power(name)
    context.hold_fault()
    context.start_nodes(names)


POWER_LOSS_FAULT_TYPES = [*FAULT_TYPES, FaultType(cut_host_power, choose_hosts, 12)]
