"""Switches a group between the synchronous and the asynchronous mode."""

import random
import subprocess
import threading
import time

from harness import CommandError

from .group_client import GroupClient
from .report import log_event

MODE_SECONDS = [0, 0.5, 2, 5, 15]
OTHER_MODE = {"sync": "async", "async": "sync"}


class ModeChanger:
    """Runs in its own thread until stop_changes. A change with an unknown outcome is repeated until it succeeds."""

    def __init__(self, client: GroupClient, initial_mode: str) -> None:
        self._client = client
        self._is_synchronous = False
        self._synchronous_until_ns = 0
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._repeat_changes, args=[OTHER_MODE[initial_mode]], daemon=True)
        self._thread.start()

    def stop_changes(self) -> None:
        self._stop_event.set()
        self._thread.join()

    def get_required_before_ns(self) -> int:
        """The recovery site holds every write acknowledged before this time. Requires stop_changes."""
        return time.monotonic_ns() if self._is_synchronous else self._synchronous_until_ns

    def _repeat_changes(self, mode: str) -> None:
        with self._client.report.record_failure("mode changes"):
            while not self._stop_event.is_set():
                if self._attempt_change(mode):
                    mode = OTHER_MODE[mode]
                self._stop_event.wait(random.choice(MODE_SECONDS))

    def _attempt_change(self, mode: str) -> bool:
        self._synchronous_until_ns, self._is_synchronous = self.get_required_before_ns(), False
        log_event(f"mode_requested mode={mode}")
        try:
            self._client.cluster.run_admin_command("group", "set-mode", self._client.group, mode, timeout="5s")
        except (CommandError, subprocess.TimeoutExpired):
            return False
        log_event(f"mode_changed mode={mode}")
        self._is_synchronous = mode == "sync"
        self._client.report.add_count("mode_changes")
        return True
