"""Measures lag from outside: the age of the newest point that the recovery site offers."""

import contextlib
import http.client
import itertools
import json
import math
import ssl
import statistics
import threading
import time
from collections import deque
from dataclasses import dataclass

from harness import Cluster, Json, parse_point, parse_time

SAMPLE_INTERVAL_SECONDS = 0.02
REQUEST_TIMEOUT_SECONDS = 10
RECOVERY_TIMEOUT_SECONDS = 150
NORMAL_LAG_SECONDS = 1.5
NORMAL_DURATION_SECONDS = 10


@dataclass
class LagSample:
    monotonic_seconds: float
    lag_seconds: float


def get_quantile(values: list[float], quantile: float) -> float:
    return sorted(values)[math.ceil(quantile * len(values)) - 1]


class PointClient:
    """Lists points over a persistent connection to the admin API, since starting the CLI would add to every sample."""

    def __init__(self, cluster: Cluster) -> None:
        credentials = cluster.directory / "credentials"
        context = ssl.create_default_context(cafile=credentials / "authority.crt")
        context.load_cert_chain(credentials / "admin.crt", credentials / "admin.key")
        self._connections = deque(
            http.client.HTTPSConnection(node["api_address"], timeout=REQUEST_TIMEOUT_SECONDS, context=context)
            for node in cluster.get_nodes(role="appliance", site=cluster.journal_site)
            if node.get("direction", "forward") == cluster.active_direction
        )
        self._headers = {"Tidemark-Direction": cluster.active_direction}  # Routing would add link round trips.

    def try_list_points(self, group: str) -> Json | None:
        """Returns None after a failure, and uses the next appliance from then on."""
        connection = self._connections[0]
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", f"/v1/groups/{group}/points", headers=self._headers)
            points: Json = json.load(connection.getresponse())
            if points.get("ranges"):
                return points
        connection.close()
        self._connections.rotate()
        return None


class LagSampler:
    """Polls the groups in turn, on a thread, while it is entered. Both sites share this machine's wall clock.

    The clock is read after the answer arrives, so a sample overstates the lag by the answer's delay.
    """

    def __init__(self, cluster: Cluster, groups: list[str], interval_seconds: float = SAMPLE_INTERVAL_SECONDS) -> None:
        self.samples: list[LagSample] = []
        self.gaps: dict[tuple[str, str], str] = {}  # The reason, by group and by the point that ends the gap.
        self._interval_seconds = interval_seconds
        # Per group: the end of each range that was ever offered, by its start. These are Unix times.
        self._offered_times: dict[str, dict[float, float]] = {group: {} for group in groups}
        self._client = PointClient(cluster)
        self._initial_points = {group: cluster.list_points(group)["ranges"][-1]["last"] for group in groups}
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._run_sampling)

    def __enter__(self) -> "LagSampler":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        self._thread.join()

    def _run_sampling(self) -> None:
        point_times = dict.fromkeys(self._initial_points, time.time())
        for group in itertools.cycle(self._initial_points):
            if points := self._client.try_list_points(group):  # Otherwise the newest known point keeps ageing.
                point_times[group] = parse_time(points["ranges"][-1]["last_time"])
                self._record_gaps(group, points["gaps"])
                for entry in points["ranges"]:
                    if entry["first"] != entry["last"]:
                        self._offered_times[group][parse_time(entry["first_time"])] = parse_time(entry["last_time"])
            self.samples.append(LagSample(time.monotonic(), time.time() - point_times[group]))
            if self._stop_event.wait(self._interval_seconds):
                return

    def _record_gaps(self, group: str, gaps: list[Json]) -> None:
        for gap in gaps:
            if gap["reason"].startswith("thinned"):  # Replication did not stop; the journal was full.
                continue
            if gap["before"] and parse_point(gap["before"]) > parse_point(self._initial_points[group]):
                self.gaps[group, gap["before"]] = gap["reason"]

    def list_unoffered_intervals(self, group: str, start_time: float, end_time: float) -> list[Json]:
        """Returns the intervals between two Unix times that no sample's ranges had, even if they were trimmed since."""
        intervals, covered_time = [], start_time
        for first_time, last_time in sorted([*self._offered_times[group].items(), (end_time, math.inf)]):
            if first_time > covered_time:
                offset_seconds, seconds = covered_time - start_time, first_time - covered_time
                intervals.append({"offset_seconds": round(offset_seconds, 1), "seconds": round(seconds, 3)})
            covered_time = max(covered_time, last_time)
        return intervals

    def summarize_lag(self, begin_seconds: float, end_seconds: float) -> Json:
        """`lag_growth_ms` is the median of the interval's last third minus that of its first third."""
        lags_ms = [s.lag_seconds * 1000 for s in self.samples if begin_seconds <= s.monotonic_seconds <= end_seconds]
        lags_ms = lags_ms or [self.samples[-1].lag_seconds * 1000]
        third = math.ceil(len(lags_ms) / 3)
        return {
            "lag_p50_ms": round(get_quantile(lags_ms, 0.5)),
            "lag_p99_ms": round(get_quantile(lags_ms, 0.99)),
            "lag_max_ms": round(max(lags_ms)),
            "lag_growth_ms": round(statistics.median(lags_ms[-third:]) - statistics.median(lags_ms[:third])),
            "gap_count": len(self.gaps),
            "gap_reasons": sorted(set(self.gaps.values())),
        }


def measure_recovery_seconds(sampler: LagSampler, minimum_seconds: float = 0) -> float | None:
    """Returns when the lag has been normal for NORMAL_DURATION_SECONDS, or None after the timeout.

    It observes for at least `minimum_seconds`.
    """
    start_seconds = time.monotonic()
    while time.monotonic() - start_seconds < RECOVERY_TIMEOUT_SECONDS + NORMAL_DURATION_SECONDS:
        time.sleep(1)
        late_times = [sample.monotonic_seconds for sample in sampler.samples if sample.lag_seconds > NORMAL_LAG_SECONDS]
        normal_since = max([start_seconds, *late_times])
        if time.monotonic() >= max(normal_since + NORMAL_DURATION_SECONDS, start_seconds + minimum_seconds):
            return round(normal_since - start_seconds, 1)
    return None
