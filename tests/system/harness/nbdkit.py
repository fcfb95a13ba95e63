"""An unreplicated NBD server, as a reference for the tools and as a peer in the benchmarks."""

import subprocess
from pathlib import Path

from .commands import Json
from .waiting import wait_for_listener


class NbdkitServer:
    """Serves sparse files in `directory` through one Unix socket. `volumes` has the form of `cluster status`."""

    def __init__(self, directory: Path, host: str, volume_count: int, size_bytes: int, thread_count: int = 1) -> None:
        self._directory = directory / host
        self._directory.mkdir()
        self._socket_path = directory / f"{host}.sock"
        self._thread_count = thread_count
        self.volumes: list[Json] = []
        for index in range(volume_count):
            name = f"{host}-vol{index}"
            path = self._directory / name
            with open(path, "wb") as file:
                file.truncate(size_bytes)
            nbd_uri = f"nbd+unix:///{name}?socket={self._socket_path}"
            self.volumes.append({"name": name, "host": host, "path": str(path), "nbd_uri": nbd_uri})
        self.start_server()

    def __enter__(self) -> "NbdkitServer":
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill_server()

    def start_server(self) -> None:
        self._socket_path.unlink(missing_ok=True)
        options = ["--foreground", "--exit-with-parent", "--log=null", f"--threads={self._thread_count}"]
        self.process = subprocess.Popen(["nbdkit", *options, "-U", self._socket_path, "file", f"dir={self._directory}"])
        wait_for_listener(self._socket_path)

    def kill_server(self) -> None:
        self.process.kill()
        self.process.wait()
