"""The check of `journal_bytes` against `journal_size`."""

import math
import time

from harness import Json

from .report import Report, Violation

BOUND_RATIO = 1.25
# Longer than an etcd election followed by a change of coordinator, during which nothing trims.
TAKEOVER_SECONDS = 15


def is_within_bound(status: Json) -> bool:
    return bool(status["journal_bytes"] <= BOUND_RATIO * status["journal_size_bytes"])


class JournalBound:
    """A fault that stops trimming may lift the bound. A rebuild or catch-up that outlasts the faults may not.

    One thread calls check_status, and another may start and stop the enforcement.
    """

    def __init__(self, report: Report) -> None:
        self._report = report
        self._enforcement_start_time = math.inf
        self._lowest_ratio = math.inf

    def start_enforcing(self) -> None:
        """Requires that no fault is in force until stop_enforcing."""
        self._lowest_ratio = math.inf
        self._enforcement_start_time = time.monotonic() + TAKEOVER_SECONDS

    def stop_enforcing(self) -> None:
        self._enforcement_start_time = math.inf

    def check_status(self, status: Json) -> None:
        """An oversized journal may exceed its lowest size since the faults by the same margin as `journal_size`."""
        ratio = status["journal_bytes"] / status["journal_size_bytes"]
        self._report.record_maximum("largest_journal_ratio", ratio)
        if time.monotonic() < self._enforcement_start_time or status["latest_point"] is None:
            return
        if status["degraded"]:
            self._report.record_maximum("largest_journal_ratio.rebuilding", ratio)
        self._lowest_ratio = min(self._lowest_ratio, ratio)
        limit_ratio = max(self._lowest_ratio - 1, 0) + BOUND_RATIO
        if ratio > limit_ratio:
            self._lowest_ratio = ratio  # Limits the reports to one per margin.
            raise Violation(f"journal_bytes is {ratio:.3f} times journal_size, above limit_ratio={limit_ratio:.3f}")
