"""Short bursts on one connection, fast enough that the splitter receives them on a reader thread."""

import random
import threading

from harness import Json, Load
from harness.load import DEEP_QUEUE_OPTIONS

from .group_client import AVAILABILITY_TIMEOUT_SECONDS
from .history import History
from .report import Report

MAXIMUM_INTERVAL_SECONDS = 40
# A reader thread starts after 1,000 writes within 20 ms, so the queue must be deeper than that in synchronous mode.
BURST_OPTIONS = {
    "count": 6000,
    "queue_depth": 3000,
    "write_size": ["8KiB:20", "8704:1"],  # The second size shifts the payloads across the receive chunks.
    "flush_fraction": 0.001,
    "duration": 1,
    "connect_timeout": 1,
    "drain_timeout": 2,
}
DEEP_QUEUE_REQUEST_COUNT = 8000


class Bursts:
    """Adds bursts on random `volumes` to `history`, in its own thread, until stop_bursts."""

    def __init__(self, report: Report, history: History, volumes: list[Json], has_volatile_cache: bool) -> None:
        self._report = report
        self._history = history
        self._volumes = volumes
        self._has_volatile_cache = has_volatile_cache
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._repeat_bursts, daemon=True)
        self._thread.start()

    def stop_bursts(self) -> None:
        self._stop_event.set()
        self._thread.join()

    def check_deep_queue(self) -> None:
        """With no fault in force, a client that pauses must get a reply to each of its reads and writes.

        No other client may write meanwhile, because it would revoke a TCP connection.
        """
        timeouts = dict.fromkeys(["connect_timeout", "drain_timeout"], AVAILABILITY_TIMEOUT_SECONDS)
        load = self._start_load(count=DEEP_QUEUE_REQUEST_COUNT, duration=2, **timeouts, **DEEP_QUEUE_OPTIONS)
        load.check_all_succeeded(3 * AVAILABILITY_TIMEOUT_SECONDS)
        self._report.add_count("deep_queues")

    def _start_load(self, **options: object) -> Load:
        volumes, seed = [random.choice(self._volumes)], random.getrandbits(31)
        return self._history.add_load(volumes, seed=seed, volatile_cache=self._has_volatile_cache, **options)

    def _repeat_bursts(self) -> None:
        while not self._stop_event.wait(random.uniform(0, MAXIMUM_INTERVAL_SECONDS)):
            with self._report.record_failure("burst"):
                self._run_burst()

    def _run_burst(self) -> None:
        load = self._start_load(**BURST_OPTIONS)
        if load.process.wait() != 0 and load.get_acknowledged_count() == 0:
            return  # A fault kept it from connecting.
        self._report.add_count("bursts")
        self._report.add_count("burst_writes", load.wait_for_summary()["acknowledged_writes"])
