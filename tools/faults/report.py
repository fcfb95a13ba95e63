"""The results of a run."""

import collections
import contextlib
import datetime
import sys
import threading
import traceback
from typing import Iterator

from harness import Json

# Longer stalls and gaps are logged, so that each can be compared with the faults at its time.
LOGGED_INTERRUPTION_SECONDS = 5


class Violation(Exception):
    """The product broke a promise."""


def log_event(message: str) -> None:
    """Uses the time format of the daemons' logs, so that the two can be merged."""
    sys.stderr.write(f"{datetime.datetime.now(datetime.UTC):%Y-%m-%dT%H:%M:%S.%fZ} {message}\n")


class Report:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._counts: collections.Counter[str] = collections.Counter()
        self._maxima: dict[str, float] = {}
        self.violations: list[str] = []

    def add_count(self, name: str, count: int = 1) -> None:
        with self._lock:
            self._counts[name] += count

    def record_maximum(self, name: str, value: float) -> None:
        with self._lock:
            self._maxima[name] = max(self._maxima.get(name, 0), round(value, 3))

    def add_violation(self, message: str) -> None:
        log_event(f"VIOLATION {message}")
        self.violations.append(message)

    def require_counts(self, names: list[str]) -> None:
        for name in names:
            if not self._counts[name]:
                self.add_violation(f"check={name} has never run")

    @contextlib.contextmanager
    def record_failure(self, activity: str) -> Iterator[None]:
        """Records any exception as a violation, so that a check that could not run never counts as passed."""
        try:
            yield
        except (Violation, AssertionError, TimeoutError) as error:
            self.add_violation(f"{activity}: {''.join(traceback.format_exception_only(type(error), error))}")
        except Exception:
            self.add_violation(f"{activity}: {traceback.format_exc()}")

    def summarize_run(self) -> Json:
        with self._lock:
            figures = dict(sorted([*self._counts.items(), *self._maxima.items()]))
        return {"ok": not self.violations, **figures, "violations": self.violations}
