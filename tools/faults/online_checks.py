"""The checks that repeat while the load runs and faults are injected."""

import contextlib
import functools
import random
import subprocess
import threading
import time
from typing import Callable

from harness import CommandError, Json, Load, is_offered, parse_point, wait_until

from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient, ImageRevokedError, PointNotOfferedError
from .history import History
from .reconnections import ReconnectionCheck
from .report import Violation
from .status_monitor import SITES, StatusMonitor

STATUS_INTERVAL_SECONDS = 0.25
TEST_IMAGE_WRITES_PER_SECOND = 200
TEST_IMAGE_SECONDS = 20
RANDOM_POINT_COUNT = 12


def offset_point(point: str, index_count: int) -> str:
    term, index = parse_point(point)
    return f"{term}.{index + index_count}"


def is_temporary_gap(gap: Json) -> bool:
    """Returns whether the archive can still add points to `gap`."""
    return bool(gap["reason"].startswith(("archiving:", "unavailable:")))


class OnlineChecks:
    """Runs each check in its own thread, from construction until stop_checks."""

    def __init__(
        self,
        client: GroupClient,
        history: History,
        hosts: list[str],
        reconnections: ReconnectionCheck,
        interval_seconds: float,
    ) -> None:
        self._reconnections = reconnections
        self._client = client
        self._history = history
        self._hosts = hosts
        self._checked_boundaries: set[tuple[str, bool]] = set()  # With is_temporary_gap of the gap.
        self._temporary_gap_points: set[str] = set()
        self._stop_event = threading.Event()
        self.monitor = StatusMonitor(client)
        self.latest_point = history.initial_point
        checks = [self.check_latest, self.check_bookmark, self.check_writes, self.check_gap, self.check_test_image]
        checks += [self.check_reconnections, self.check_kept_point]
        if len(hosts) > 1:
            checks.append(self.check_excluded_host)
        self._threads = [self._start_thread(check.__name__, check, interval_seconds) for check in checks]
        for site in SITES:
            sample_status = functools.partial(self.monitor.sample_status, site)
            self._threads.append(self._start_thread("sample_status", sample_status, STATUS_INTERVAL_SECONDS))

    def _start_thread(self, name: str, check: Callable[[], None], interval_seconds: float) -> threading.Thread:
        def repeat_check() -> None:
            while not self._stop_event.wait(interval_seconds):
                with self._client.report.record_failure(name):
                    try:
                        check()
                    except ImageRevokedError:
                        self._client.report.add_count("revoked_images")

        thread = threading.Thread(target=repeat_check, name=name, daemon=True)
        thread.start()
        return thread

    def stop_checks(self) -> None:
        self._stop_event.set()
        for thread in self._threads:
            thread.join(2 * AVAILABILITY_TIMEOUT_SECONDS)
            if thread.is_alive():
                raise TimeoutError(f"check={thread.name} hangs")

    def _list_ranges(self) -> list[Json]:
        """Returns the offered ranges that the history describes."""
        initial_point = self._history.initial_point
        return [
            {"first": max(entry["first"], initial_point, key=parse_point), "last": entry["last"]}
            for entry in self._client.list_points()["ranges"]
            if parse_point(entry["last"]) > parse_point(initial_point)
        ]

    def _require_trimmed(self, point: str, error: PointNotOfferedError) -> None:
        if is_offered(self._client.list_points(), point):
            raise Violation(f"point={point} is listed as offered, but was refused: {error}")

    def check_latest(self) -> None:
        """P1, P2: `latest` never goes back, and holds what the lag flag has claimed."""
        required_before_ns = self.monitor.get_required_before_ns()
        with self._client.open_image("latest") as image:
            if parse_point(image["point"]) < parse_point(self.latest_point):
                raise Violation(f"latest went back from point={self.latest_point} to point={image['point']}")
            self.latest_point = image["point"]
            self._history.check_image("latest", image, is_sampled=True, acknowledged_before_ns=required_before_ns)

    def check_excluded_host(self) -> None:
        """P2: without one host, `latest` is a consistent cut of the other hosts' volumes, and no older."""
        host, latest_point = random.choice(self._hosts), self.latest_point
        with self._client.open_image("latest", exclude_host=host) as image:
            if parse_point(image["point"]) < parse_point(latest_point):
                raise Violation(f"latest without host={host} is point={image['point']}, before point={latest_point}")
            self._history.check_image("excluded_host", image, is_sampled=True, partial=True)

    def check_bookmark(self) -> None:
        """P3: a bookmark holds every write that was acknowledged before the command began."""
        start_ns = time.monotonic_ns()
        name = f"check-{start_ns}"
        hook = random.choice([None, "true"])
        try:
            point = self._client.cluster.create_bookmark(name, self._client.group, timeout="5s", pre=hook)["point"]
        except (CommandError, subprocess.TimeoutExpired):
            return  # A fault can stop the points for longer than the timeout.
        bookmarks = self._client.run_command("bookmark", "list", self._client.group)["bookmarks"]
        if (name, point) not in [(entry["name"], entry["point"]) for entry in bookmarks]:
            raise Violation(f"`bookmark list` omits the new bookmark={name} at point={point}")
        self._check_point("bookmark", point, acknowledged_before_ns=start_ns)
        self._client.delete_object("bookmark", "delete", self._client.group, name)

    def _check_point(self, kind: str, point: str, acknowledged_before_ns: int | None = None) -> None:
        try:
            with self._client.open_image(point) as image:
                self._history.check_image(kind, image, is_sampled=True, acknowledged_before_ns=acknowledged_before_ns)
        except PointNotOfferedError as error:
            self._require_trimmed(point, error)

    def check_random_points(self) -> None:
        """P1: every point of a range is a consistent cut. Unlike in the threads, the count is independent of speed."""
        ranges = self._list_ranges()
        lengths = [parse_point(entry["last"])[1] - parse_point(entry["first"])[1] + 1 for entry in ranges]
        if not ranges:
            return
        for entry, length in random.choices(list(zip(ranges, lengths)), lengths, k=RANDOM_POINT_COUNT):
            with self._client.report.record_failure("check_random_points"):
                self._check_point("random_point", offset_point(entry["first"], random.randrange(length)))

    def check_kept_point(self) -> None:
        """P2, P3: a point of the thinned history is a consistent cut."""
        initial_point = parse_point(self._history.initial_point)
        ranges = self._client.list_points()["ranges"]
        points = [entry["last"] for entry in ranges if entry.get("kept") and parse_point(entry["last"]) > initial_point]
        if points:
            self._check_point("kept_point", random.choice(points))

    def check_writes(self) -> None:
        """P3: the images of two points of a range differ by exactly the writes that `point writes` lists."""
        if not (ranges := [entry for entry in self._list_ranges() if entry["first"] != entry["last"]]):
            return
        entry = random.choice(ranges)
        point_count = parse_point(entry["last"])[1] - parse_point(entry["first"])[1]
        first_offset = random.randrange(point_count)
        distance = min(random.choice([1, 1, 10, 500]), point_count - first_offset)
        self._check_write_listing(offset_point(entry["first"], first_offset), distance)

    def _check_write_listing(self, first_point: str, distance: int) -> None:
        try:
            with self._client.open_image(first_point) as first_image:
                with self._client.open_image(offset_point(first_point, distance)) as last_image:
                    group = self._client.group
                    writes = self._client.run_command("point", "writes", group, after=first_point, limit=distance)
                    if self._is_untrimmed(first_point, last_image["point"]):
                        self._history.check_image(
                            "write_listing", last_image, first_image, is_sampled=True, writes=writes
                        )
        except PointNotOfferedError as error:
            if self._is_untrimmed(first_point, offset_point(first_point, distance)):
                raise Violation(f"point={first_point} and the next {distance} are listed, but: {error}")

    def _is_untrimmed(self, first_point: str, last_point: str) -> bool:
        """Requires an offered predecessor too, because two adjacent pins also form a range."""
        return any(
            parse_point(entry["first"]) < parse_point(first_point)
            and parse_point(last_point) <= parse_point(entry["last"])
            for entry in self._list_ranges()
        )

    def check_gap(self) -> None:
        """P4: the points on both sides of a gap are consistent cuts, and those inside a permanent gap are refused."""
        for gap in reversed(self._client.list_points()["gaps"]):
            if not gap["after"] or not gap["before"] or self._stop_event.is_set():
                continue
            if parse_point(gap["after"]) <= parse_point(self._history.initial_point) or "trim" in gap["reason"]:
                continue
            is_temporary = is_temporary_gap(gap)
            for point in [gap["after"], gap["before"]]:
                if (point, is_temporary) in self._checked_boundaries:
                    continue
                self._checked_boundaries.add((point, is_temporary))
                self._check_point("gap_boundary", point)
                inner_point = offset_point(point, 1 if point == gap["after"] else -1)
                is_in_gap = parse_point(gap["after"]) < parse_point(inner_point) < parse_point(gap["before"])
                if not is_in_gap or parse_point(inner_point)[1] < 0:
                    continue
                if is_temporary:
                    self._temporary_gap_points.add(inner_point)
                    with contextlib.suppress(PointNotOfferedError):
                        self._check_temporary_gap_point(inner_point)
                else:
                    self._require_refusal(inner_point, f"it lies in gap={gap}")

    def _check_temporary_gap_point(self, point: str) -> None:
        """The image must be a consistent cut, and differ from its predecessor by exactly the listed write."""
        with self._client.open_image(point) as image:
            self._history.check_image("temporary_gap_point", image, is_sampled=True)
        if self._is_untrimmed(previous_point := offset_point(point, -1), point):
            self._check_write_listing(previous_point, 1)

    def check_temporary_gaps(self) -> None:
        """With no fault in force and no load, each temporary gap must close or become permanent."""

        def get_final_listing() -> Json | None:
            listing = self._client.list_points()
            return None if listing.get("warnings") or any(map(is_temporary_gap, listing["gaps"])) else listing

        listing = wait_until(get_final_listing, "a `point list` without temporary gaps", AVAILABILITY_TIMEOUT_SECONDS)
        for point in self._temporary_gap_points:
            if is_offered(listing, point):
                self._check_temporary_gap_point(point)
            else:
                self._require_refusal(point, "its gap has become permanent")

    def _require_refusal(self, point: str, cause: str) -> None:
        try:
            with self._client.open_image(point):
                raise Violation(f"point={point} was opened, although {cause}")
        except PointNotOfferedError:
            self._client.report.add_count("refused_gap_points")

    def check_reconnections(self) -> None:
        """A closed connection's writes to a test image follow no later write, through any appliance."""
        with self._client.open_image("latest") as image:
            self._reconnections.run_trials("test_image", image)

    def check_test_image(self) -> None:
        """P5: a test image keeps its writes, and its point keeps its content, also after trimming has passed it."""
        client = self._client.draw_sample()
        with client.open_image("latest") as image:
            expected_hashes = client.hash_image(image)
            writer = History(client)
            load = writer.start_load(image["volumes"], TEST_IMAGE_WRITES_PER_SECOND, random.getrandbits(31))
            self._stop_event.wait(TEST_IMAGE_SECONDS)
            if load.get_acknowledged_count() == 0:  # It may not have connected.
                load.kill_load()
            else:
                client.report.add_count("test_image_writes", load.stop_load()["acknowledged_writes"])
            try:
                compare_with_unwritten_image(client, image, writer.loads, expected_hashes)
            except PointNotOfferedError:
                client.read_images(lambda _: None, image)  # Raises if it was revoked, which ends its pin.
                raise


def compare_with_unwritten_image(
    client: GroupClient, image: Json, loads: list[Load], expected_hashes: dict[str, str]
) -> None:
    with client.open_image(image["point"]) as unwritten_image:
        if client.hash_image(unwritten_image) != expected_hashes:
            raise Violation(f"the content of point={image['point']} changed while a test image was written")
        history = History(client, initial_image=unwritten_image)
        history.loads = loads
        history.check_image("test_image", image, all_acknowledged=True)
