"""A PostgreSQL server whose data files and WAL are on two volumes."""

import contextlib
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterator

from .block_devices import mount_volume
from .commands import Json, run_command
from .waiting import wait_until

DATA_VOLUME = "host0-vol0"
WAL_VOLUME = "host1-vol0"
BINARY_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
RUN_AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "env", "--chdir=/"]
# Frequent checkpoints make data pages and WAL records interleave, which is what a wrong cut breaks.
SETTINGS = {
    "listen_addresses": "",
    "shared_buffers": "2MB",
    "min_wal_size": "16MB",
    "max_wal_size": "16MB",
    "dynamic_shared_memory_type": "mmap",
}
BALANCE_QUERY = """SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
  (SELECT sum(bbalance) FROM pgbench_branches), (SELECT coalesce(sum(delta), 0) FROM pgbench_history)"""


class DatabaseError(AssertionError):
    """The database does not start or is inconsistent."""


def format_postgres_command(program: str, *arguments: object) -> list[str]:
    return [*RUN_AS_POSTGRES, str(BINARY_DIRECTORY / program), *map(str, arguments)]


class Database:
    """The files of a database cluster on mounted volumes, and its server."""

    def __init__(self, directory: Path, data_mount: Path, wal_mount: Path) -> None:
        self.mount_points = [data_mount, wal_mount]
        self._data_directory = data_mount / "data"
        self._wal_directory = wal_mount / "wal"
        self._socket_directory = Path(tempfile.mkdtemp(prefix="postgres-", dir=directory))
        self._log_path = self._socket_directory / "server.log"
        self._server: "subprocess.Popen[bytes] | None" = None
        shutil.chown(self._socket_directory, "postgres")

    def create_files(self) -> None:
        for directory in [self._data_directory, self._wal_directory]:
            directory.mkdir(mode=0o700)
            shutil.chown(directory, "postgres")
        options = ["--data-checksums", "--wal-segsize=1", "--no-sync", "--no-locale"]
        run_command(*format_postgres_command("initdb", *options, "-D", self._data_directory, "-X", self._wal_directory))
        run_command("sync", "--file-system", self._data_directory, self._wal_directory)

    def start_server(self) -> None:
        """Returns after crash recovery."""
        wal_link = self._data_directory / "pg_wal"
        wal_link.unlink()
        wal_link.symlink_to(self._wal_directory)
        (self._data_directory / "postmaster.pid").unlink(missing_ok=True)
        options = [f"--{name}={value}" for name, value in SETTINGS.items()]
        command = format_postgres_command(
            "postgres", "-D", self._data_directory, "-k", self._socket_directory, *options
        )
        with open(self._log_path, "ab") as log:
            server = self._server = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(lambda: server.poll() is not None or self.run_query("SELECT 1"), "PostgreSQL's recovery", 600)
        if server.poll() is not None:
            raise DatabaseError(self._log_path.read_text())

    def stop_server(self, is_immediate: bool = False) -> None:
        if self._server:
            self._server.send_signal(signal.SIGQUIT if is_immediate else signal.SIGINT)
            self._server.wait()

    def format_client_command(self, program: str, *arguments: object) -> list[str]:
        return format_postgres_command(program, "-h", self._socket_directory, *arguments)

    def run_query(self, query: str) -> str:
        return run_command(*self.format_client_command("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", query)).strip()

    def create_pgbench_tables(self) -> None:
        run_command(*self.format_client_command("pgbench", "--initialize", "--quiet"))
        self.run_query("CREATE EXTENSION amcheck")
        self.run_query("CHECKPOINT")

    @contextlib.contextmanager
    def run_pgbench(self) -> Iterator[None]:
        command = self.format_client_command("pgbench", "--no-vacuum", "--client=4", "--time=3600")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            try:
                yield
            finally:
                process.kill()

    def commit_transactions(self, transaction_count: int) -> None:
        run_command(*self.format_client_command("pgbench", "--no-vacuum", f"--transactions={transaction_count}"))

    def count_transactions(self) -> int:
        return int(self.run_query("SELECT count(*) FROM pgbench_history"))

    def wait_for_transactions(self, transaction_count: int) -> int:
        """Waits until `transaction_count` more have committed, and returns the total."""
        target_count = self.count_transactions() + transaction_count
        wait_until(lambda: self.count_transactions() >= target_count, f"{transaction_count} transactions", 600)
        return self.count_transactions()

    def check_consistency(self) -> None:
        """Checks the balances, the indexes and heaps and, after stopping the server, the page checksums."""
        balances = self.run_query(BALANCE_QUERY).split("|")
        if len(set(balances)) != 1:
            raise DatabaseError(f"the balances differ: {balances}")
        run_command(*self.format_client_command("pg_amcheck", "--heapallindexed", "postgres"))
        self.stop_server()
        run_command(*format_postgres_command("pg_checksums", "--check", "-D", self._data_directory))


@contextlib.contextmanager
def open_database(
    directory: Path, volumes: list[Json], is_new: bool = False, **mount_options: Any
) -> Iterator[Database]:
    """Mounts DATA_VOLUME and WAL_VOLUME of `volumes` and yields the running database."""
    directory.chmod(0o711)
    uris = {volume["name"]: volume["nbd_uri"] for volume in volumes}
    with (
        mount_volume(directory, uris[DATA_VOLUME], is_new, **mount_options) as data_mount,
        mount_volume(directory, uris[WAL_VOLUME], is_new, **mount_options) as wal_mount,
    ):
        database = Database(directory, data_mount, wal_mount)
        try:
            if is_new:
                database.create_files()
            database.start_server()
            if is_new:
                database.create_pgbench_tables()
            yield database
        finally:
            database.stop_server(is_immediate=True)
