"""The systems that Tidemark is compared with: nbdkit, unreplicated QEMU, and QEMU's block mirror."""

import contextlib
import filecmp
import json
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

from harness import Json, get_binary_path, run_load, wait_until
from harness.commands import write_json_file
from harness.nbdkit import NbdkitServer
from harness.processes import get_cpu_seconds

from .environment import LOAD_THREAD_COUNT, WRITE_BYTES, Environment, report_progress
from .trial import WARMUP_SECONDS, summarize_latency

MIRROR_VOLUME_COUNT = 8
MIRROR_VOLUME_BYTES = 512 << 20
MIRROR_DRAIN_TIMEOUT_SECONDS = 20
LINK_BYTES_PER_SECOND = 2_000_000_000


@contextlib.contextmanager
def create_peer_directory(environment: Environment) -> Iterator[tuple[Path, contextlib.ExitStack]]:
    """The stack stops the servers before the directory is deleted."""
    with environment.create_directory() as directory, contextlib.ExitStack() as exit_stack:
        yield directory, exit_stack


@contextlib.contextmanager
def start_nbdkit(environment: Environment, volume_count: int, size_bytes: int) -> Iterator[list[Json]]:
    """Yields the empty volumes of one server."""
    with environment.create_directory() as directory, NbdkitServer(
        directory, "host0", volume_count, size_bytes
    ) as server:
        yield server.volumes


def fill_peer_volumes(directory: Path, volumes: list[Json]) -> None:
    run_load(directory, volumes, fill=True, write_size=WRITE_BYTES, queue_depth=32, threads=LOAD_THREAD_COUNT)


def measure_peer(directory: Path, volumes: list[Json], pids: list[int], **load_options: object) -> Json:
    """`pids` are the server processes whose CPU time counts."""
    initial_cpu_seconds = sum(map(get_cpu_seconds, pids))
    summary = run_load(directory, volumes, warmup=WARMUP_SECONDS, **load_options).wait_for_summary()
    cpu_seconds = sum(map(get_cpu_seconds, pids)) - initial_cpu_seconds
    cpu_per_million = round(cpu_seconds / max(1, summary["acknowledged_writes"]) * 1e6, 1)
    return summarize_latency(summary) | {"cpu_seconds_per_million_writes": cpu_per_million}


def measure_nbdkit(environment: Environment, layout: Json, **load_options: object) -> Json:
    """Runs a load on `nbdkit --threads 1`, with one server per host of `layout`."""
    layout = environment.get_cluster_options(layout)
    with create_peer_directory(environment) as (directory, exit_stack):
        servers = [
            exit_stack.enter_context(
                NbdkitServer(directory, f"host{i}", layout["volumes_per_host"], layout["volume_size"])
            )
            for i in range(layout["hosts"])
        ]
        volumes = [volume for server in servers for volume in server.volumes]
        fill_peer_volumes(directory, volumes)
        return measure_peer(directory, volumes, [server.process.pid for server in servers], **load_options)


@contextlib.contextmanager
def start_process(*command: object) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen([str(argument) for argument in command]) as process:
        try:
            yield process
        finally:
            process.kill()


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class QemuServer:
    """A qemu-storage-daemon that exports one file. The process ends with `exit_stack`."""

    def __init__(self, exit_stack: contextlib.ExitStack, path: Path, size_bytes: int, is_tcp: bool = False) -> None:
        with open(path, "wb") as file:
            file.truncate(size_bytes)
        self.port = find_free_port() if is_tcp else None
        address = (
            f"type=inet,addr.host=127.0.0.1,addr.port={self.port}" if is_tcp else f"type=unix,addr.path={path}.nbd"
        )
        nbd_uri = f"nbd://127.0.0.1:{self.port}/disk" if is_tcp else f"nbd+unix:///disk?socket={path}.nbd"
        self.volume = {"name": path.name, "path": str(path), "nbd_uri": nbd_uri}
        self.process = exit_stack.enter_context(
            start_process(
                "qemu-storage-daemon",
                f"--blockdev=driver=file,node-name=disk,filename={path}",
                f"--nbd-server=addr.{address}",
                "--export=type=nbd,id=disk,node-name=disk,writable=on",
                f"--chardev=socket,id=monitor,path={path}.qmp,server=on,wait=off",
                "--monitor=chardev=monitor",
            )
        )
        connection = exit_stack.enter_context(socket.socket(socket.AF_UNIX))
        wait_until(lambda: connection.connect_ex(f"{path}.qmp") == 0, f"the monitor of path={path}")
        self._monitor = connection.makefile("rw")
        self.execute_command("qmp_capabilities")

    def execute_command(self, name: str, arguments: Json | None = None) -> Any:
        print(json.dumps({"execute": name, "arguments": arguments or {}}), file=self._monitor, flush=True)
        while not {"return", "error"} & (message := json.loads(self._monitor.readline())).keys():
            pass  # The greeting, or an event.
        if "error" in message:
            raise RuntimeError(f"QMP command={name} failed: {message['error']}")
        return message["return"]

    def start_mirror(self, target_port: int, copy_mode: str) -> None:
        """Both files must be equal, since there is no initial copy."""
        server = {"type": "inet", "host": "127.0.0.1", "port": str(target_port)}
        self.execute_command("blockdev-add", {"driver": "nbd", "node-name": "copy", "server": server, "export": "disk"})
        job = {"job-id": "mirror", "device": "disk", "target": "copy", "sync": "none"}
        self.execute_command("blockdev-mirror", job | {"copy-mode": copy_mode, "granularity": WRITE_BYTES})
        wait_until(lambda: bool(self.execute_command("query-block-jobs")[0]["ready"]), "the mirror job")

    def get_dirty_bytes(self) -> int:
        (job,) = self.execute_command("query-block-jobs")
        return int(job["len"] - job["offset"])


def measure_qemu(environment: Environment, volume_count: int, size_bytes: int, **load_options: object) -> Json:
    """Runs a load on unreplicated QEMU, with one server per volume."""
    with create_peer_directory(environment) as (directory, exit_stack):
        servers = [QemuServer(exit_stack, directory / f"volume{i}", size_bytes) for i in range(volume_count)]
        volumes = [server.volume for server in servers]
        fill_peer_volumes(directory, volumes)
        return measure_peer(directory, volumes, [server.process.pid for server in servers], **load_options)


def start_link(exit_stack: contextlib.ExitStack, directory: Path, ports: list[int], round_trip_ms: int) -> list[int]:
    """Puts Tidemark's link shaper before `ports`, and returns the ports that lead to them."""
    listen_ports = [find_free_port() for _ in ports]
    routes = [
        {
            "listen_address": f"127.0.0.1:{port}",
            "target_address": f"127.0.0.1:{target}",
            "is_target_at_recovery_site": True,
        }
        for port, target in zip(listen_ports, ports)
    ]
    settings = {"is_up": True, "round_trip_us": round_trip_ms * 1000, "bytes_per_second": LINK_BYTES_PER_SECOND}
    config_path = write_json_file(directory, settings | {"routes": routes})
    exit_stack.enter_context(start_process(get_binary_path("tidemark"), "cluster", "run-link", config_path))
    # A probing connection would reach QEMU, so this reads the kernel's socket table instead.
    listener = f"0100007F:{listen_ports[-1]:04X} 00000000:0000 0A"
    wait_until(lambda: listener in Path("/proc/net/tcp").read_text(), "the link shaper")
    return listen_ports


def start_mirrors(
    exit_stack: contextlib.ExitStack, directory: Path, copy_mode: str, round_trip_ms: int
) -> tuple[list[QemuServer], list[QemuServer]]:
    """Returns the sources and the targets."""
    indexes = range(MIRROR_VOLUME_COUNT)
    sources = [QemuServer(exit_stack, directory / f"volume{i}", MIRROR_VOLUME_BYTES) for i in indexes]
    targets = [QemuServer(exit_stack, directory / f"copy{i}", MIRROR_VOLUME_BYTES, is_tcp=True) for i in indexes]
    with ThreadPoolExecutor(len(indexes)) as executor:
        list(executor.map(allocate_zeros, [Path(server.volume["path"]) for server in sources + targets]))
    ports = [target.port or 0 for target in targets]
    if round_trip_ms:
        ports = start_link(exit_stack, directory, ports, round_trip_ms)
    for source, port in zip(sources, ports):
        source.start_mirror(port, copy_mode)
    return sources, targets


def measure_qemu_mirror(environment: Environment, copy_mode: str, round_trip_ms: int, **load_options: object) -> Json:
    with create_peer_directory(environment) as (directory, exit_stack):
        sources, targets = start_mirrors(exit_stack, directory, copy_mode, round_trip_ms)

        def get_dirty_bytes() -> int:
            return sum(source.get_dirty_bytes() for source in sources)

        pids = [server.process.pid for server in sources + targets]
        result = measure_peer(directory, [source.volume for source in sources], pids, **load_options)
        result["final_dirty_mib"] = get_dirty_bytes() >> 20
        drain_start = time.monotonic()
        try:
            wait_until(lambda: get_dirty_bytes() == 0, "the mirror's drain", MIRROR_DRAIN_TIMEOUT_SECONDS)
        except TimeoutError:
            return result | {"drain_seconds": None}
        result["drain_seconds"] = round(time.monotonic() - drain_start, 1)
        pairs = [(source.volume["path"], target.volume["path"]) for source, target in zip(sources, targets)]
        return result | {"are_copies_equal": all(filecmp.cmp(*pair, shallow=False) for pair in pairs)}


def allocate_zeros(path: Path) -> None:
    block = bytes(WRITE_BYTES)
    with open(path, "r+b", buffering=0) as file:
        for _ in range(path.stat().st_size // WRITE_BYTES):
            file.write(block)


def run_peers(environment: Environment) -> Json:
    """nbdkit, QEMU and QEMU's mirror, on 8 volumes of 512 MiB at queue depth 32 each."""
    load_options = {"queue_depth": 32, "threads": LOAD_THREAD_COUNT, "log_fraction": 0} | environment.load_overrides
    load_options["duration"] = (environment.duration_seconds or 5) + WARMUP_SECONDS
    layout = {"hosts": MIRROR_VOLUME_COUNT, "volumes_per_host": 1, "volume_size": MIRROR_VOLUME_BYTES}
    results = {
        "nbdkit": measure_nbdkit(environment, layout, **load_options),
        "qemu": measure_qemu(environment, MIRROR_VOLUME_COUNT, MIRROR_VOLUME_BYTES, **load_options),
    }
    for copy_mode, round_trip_ms in [("background", 0), ("background", 40), ("write-blocking", 40)]:
        name = f"qemu_mirror_{copy_mode}_{round_trip_ms}ms"
        results[name] = measure_qemu_mirror(environment, copy_mode, round_trip_ms, **load_options)
        report_progress(name, results[name])
    return results
