"""Runs tidemark-load."""

import contextlib
import json
import signal
import struct
import subprocess
import tempfile
from pathlib import Path

from .commands import COMMAND_TIMEOUT_SECONDS, Json, format_options, get_binary_path, write_json_file
from .waiting import wait_until

# The start of HistoryHeader in tools/common/history.h: the magic, then acknowledged_count.
HISTORY_HEADER = struct.Struct("<8xQ")
FAILURE_FIELDS = [
    "error_replies",
    "indeterminate_writes",
    "skipped_operations",
    "unanswered_requests",
    "disconnections",
]
# The replies to the reads fill the server's send buffer, while the rate of the writes starts its reader thread.
DEEP_QUEUE_OPTIONS: Json = {"queue_depth": 4000, "read_fraction": 0.2, "write_size": "4KiB", "receive_pause": 0.05}


class Load:
    """A running load generator. `options` are those of tidemark-load, such as rate=2000 or fua_logs=True.

    Without `duration`, `phase`, `count` or `fill` it runs until stop_load(). The history can be checked while it runs.
    """

    def __init__(self, directory: Path, volumes: list[Json], **options: object) -> None:
        load_directory = Path(tempfile.mkdtemp(dir=directory, prefix="load-"))
        self.history_path = load_directory / "history"
        self._summary_path = load_directory / "summary.json"
        options |= {"volumes": write_json_file(load_directory, {"volumes": volumes}), "history": self.history_path}
        with open(self._summary_path, "w") as summary_file:
            command = [str(get_binary_path("tidemark-load")), *format_options(options)]
            self.process = subprocess.Popen(command, stdout=summary_file)

    def __enter__(self) -> "Load":
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill_load()

    def kill_load(self) -> None:
        self.process.kill()
        self.process.wait()

    def is_running(self) -> bool:
        return self.process.poll() is None

    def has_history(self) -> bool:
        """True once the history can be checked. The generator writes it before it connects."""
        with contextlib.suppress(FileNotFoundError), open(self.history_path, "rb") as history:
            return any(history.read(HISTORY_HEADER.size))
        return False

    def get_acknowledged_count(self) -> int:
        try:
            with open(self.history_path, "rb") as history:
                return int(HISTORY_HEADER.unpack(history.read(HISTORY_HEADER.size))[0])
        except (FileNotFoundError, struct.error):  # The generator is still starting.
            return 0

    def wait_for_writes(self, write_count: int, timeout_seconds: float = 120) -> None:
        """Waits until `write_count` more writes are acknowledged."""
        target_count = self.get_acknowledged_count() + write_count

        def has_reached_target() -> bool:
            was_running = self.is_running()
            if self.get_acknowledged_count() >= target_count:
                return True
            if not was_running:
                raise RuntimeError(f"tidemark-load ended early with exit_status={self.process.returncode}")
            return False

        wait_until(has_reached_target, f"{write_count} acknowledged writes", timeout_seconds, interval_seconds=0.02)

    def wait_for_summary(self, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> Json:
        """Waits until the generator ends by itself. docs/internals/testing.md describes the summary's fields."""
        if self.process.wait(timeout_seconds) != 0:
            raise RuntimeError(f"tidemark-load: exit_status={self.process.returncode} {self._summary_path.read_text()}")
        summary: Json = json.loads(self._summary_path.read_text())
        return summary

    def check_all_succeeded(self, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> None:
        """Waits until the generator ends by itself, and requires that every operation succeeded."""
        summary = self.wait_for_summary(timeout_seconds)
        if failures := {field: summary[field] for field in FAILURE_FIELDS if summary[field]}:
            raise AssertionError(f"the load had failed operations: {failures}")

    def stop_load(self) -> Json:
        """Stops issuing, waits up to `drain_timeout` for the outstanding replies, and returns the summary."""
        self.process.send_signal(signal.SIGINT)
        return self.wait_for_summary()


def run_load(directory: Path, volumes: list[Json], **options: object) -> Load:
    """Runs a load that ends by itself, and requires that every operation succeeded."""
    with Load(directory, volumes, **options) as load:
        load.check_all_succeeded()
    return load
