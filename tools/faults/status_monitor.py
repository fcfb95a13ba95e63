"""Samples `group status`, for the checks of the lag flag, the counters and the size of the journal."""

import subprocess
import time

from harness import CommandError, parse_point

from .group_client import GroupClient
from .journal_bound import JournalBound
from .report import LOGGED_INTERRUPTION_SECONDS, Violation, log_event

SITES = ["source", "recovery"]
LOGGED_FIELDS = ["state", "mode", "lagging", "degraded"]
NANOSECONDS_PER_SECOND = 10**9


class StatusMonitor:
    """Each site may be sampled by its own thread."""

    def __init__(self, client: GroupClient) -> None:
        self._client = client
        self._required_before_ns = dict.fromkeys(SITES, 0)
        self._resync_bytes = dict.fromkeys(SITES, 0)
        self._logged_fields: dict[str, object] = {}
        self.journal_bound = JournalBound(client.report)
        self._latest_point = (0, 0)
        self._latest_point_time = time.monotonic()

    def get_required_before_ns(self) -> int:
        """A site has claimed that an offered point holds every write acknowledged before this time."""
        return max(self._required_before_ns.values())

    def sample_status(self, site: str) -> None:
        start_ns = time.monotonic_ns()
        try:
            status = self._client.cluster.get_group_status(self._client.group, site)
        except (CommandError, subprocess.TimeoutExpired):
            self._client.report.add_count("status_samples.unavailable")
            return
        self._client.report.add_count("status_samples.lagging" if status["lagging"] else "status_samples.not_lagging")
        if not status["lagging"]:
            self._required_before_ns[site] = start_ns - int(status["lag_limit_seconds"] * NANOSECONDS_PER_SECOND)
        fields = {name: status[name] for name in LOGGED_FIELDS}
        if self._logged_fields.get(site) != fields:
            self._logged_fields[site] = fields
            reasons = [reason for reason in status["reasons"] if not reason.startswith("journal_size=")]
            log_event(f"status site={site} {fields} point={status['latest_point']} reasons={reasons}")
        if site == self._client.cluster.journal_site:
            self._record_gap(status["latest_point"])
            self.journal_bound.check_status(status)
        previous_bytes, self._resync_bytes[site] = self._resync_bytes[site], status["resync_bytes_total"]
        if self._resync_bytes[site] < previous_bytes:
            raise Violation(
                f"resync_bytes_total fell from {previous_bytes} to {self._resync_bytes[site]} at site={site}"
            )

    def _record_gap(self, point: str | None) -> None:
        gap_seconds = time.monotonic() - self._latest_point_time
        self._client.report.record_maximum("longest_gap_seconds", gap_seconds)
        if point and parse_point(point) > self._latest_point:
            if gap_seconds > LOGGED_INTERRUPTION_SECONDS:
                log_event(f"gap_ended seconds={gap_seconds:.1f} point={point}")
            self._latest_point, self._latest_point_time = parse_point(point), time.monotonic()
