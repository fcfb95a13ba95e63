"""Loads one group and checks it, through healing, rollback, failover and failback."""

import itertools
import shutil
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

from harness import CommandError, Json, Load, parse_point, wait_until

from .archive import check_archived_point, choose_archived_point, damage_archive_sometimes
from .bursts import Bursts
from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient
from .healing import wait_for_healing
from .history import History
from .journal_bound import is_within_bound
from .mode_changer import ModeChanger
from .old_disks import check_old_disk
from .online_checks import OnlineChecks
from .preservation import check_salvages
from .reconnections import ReconnectionCheck
from .report import LOGGED_INTERRUPTION_SECONDS, Violation, log_event

FAILED_OVER_WRITE_COUNT = 2000
FAILED_OVER_WRITES_PER_SECOND = 500
RECONNECT_INTERVAL_SECONDS = 2
PROGRESS_SECONDS = 10


@dataclass
class AuditSettings:
    mode: str
    rate: int
    seed: int
    has_mode_changes: bool
    has_volatile_cache: bool = False
    stable_seconds: float = 1  # A healed group must stay healthy for this long.
    check_interval_seconds: float = 1


class GroupAudit:
    """`volumes` are the group's production volumes, which must read as zeros. Not thread-safe."""

    def __init__(self, client: GroupClient, volumes: list[Json], settings: AuditSettings) -> None:
        self._client = client
        self._report = client.report
        self._production = {"volumes": volumes}
        self._settings = settings
        self._load_seeds = itertools.count(settings.seed)
        self._history = History(client)
        self._reconnections = ReconnectionCheck(client)
        # While failed over: the history of production, and what the first failover served.
        self._abandoned_production: tuple[History, Json] | None = None
        self._mode_changer: ModeChanger | None = None
        self._image_directories: list[Path] = []
        self._held_bookmark: tuple[str, dict[str, str]] | None = None
        self._intact_archive_point = "0.0"  # No later point needs a damaged object.
        self._start_production()

    def _start_production(self) -> None:
        volumes, settings = self._production["volumes"], self._settings
        self._load = self._start_load(volumes, settings.rate, volatile_cache=settings.has_volatile_cache)
        self._load.wait_for_writes(1, AVAILABILITY_TIMEOUT_SECONDS)  # It fails if it is stopped while connecting.
        hosts = sorted({volume["host"] for volume in volumes})
        self._checks = OnlineChecks(
            self._client, self._history, hosts, self._reconnections, settings.check_interval_seconds
        )
        self._bursts = Bursts(self._report, self._history, volumes, settings.has_volatile_cache)
        self.resume_mode_changes()

    def _start_load(self, volumes: list[Json], rate: int, **options: object) -> Load:
        options["reconnect_interval"] = RECONNECT_INTERVAL_SECONDS
        return self._history.start_load(volumes, rate, next(self._load_seeds), **options)

    def _stop_load(self, load: Load) -> None:
        summary = load.stop_load()  # Fails if a read returned corrupt or replaced data.
        for name in ["acknowledged_writes", "indeterminate_writes", "error_replies"]:
            self._report.add_count(name, summary[name])
        self._report.add_count("reads", summary["read_latency"]["count"])
        self._report.add_count("flushes", summary["flush_latency"]["count"])
        self._report.record_maximum("longest_stall_seconds", summary["write_latency"]["max_us"] / 1e6)
        start_age_seconds = (time.monotonic_ns() - summary["start_monotonic_ns"]) / 1e9
        stalls = {
            round(start_age_seconds - index): round(second["max_us"] / 1e6, 1)
            for index, second in enumerate(summary["timeline"])
            if second["max_us"] / 1e6 > LOGGED_INTERRUPTION_SECONDS
        }
        log_event(f"load_stopped stall_seconds_by_age_seconds={stalls}")

    def stop_production(self) -> None:
        self._stop_load(self._load)
        self._stop_checks()

    def stop_threads(self) -> None:
        self._bursts.stop_bursts()
        if self._mode_changer:
            self._mode_changer.stop_changes()
        self._checks.stop_checks()

    def _stop_checks(self) -> None:
        self.stop_threads()
        self._client.close_all_images()

    def check_healing_under_load(self) -> None:
        """With no fault in force, the group must become healthy at its full rate, and replicate every write.

        The load does not pause. Faults may resume once the log says healed_under_load.
        """
        settings, journal_bound = self._settings, self._checks.monitor.journal_bound
        journal_bound.start_enforcing()
        if self._mode_changer:
            self._mode_changer.stop_changes()
            self._client.run_command("group", "set-mode", self._client.group, settings.mode)
        wait_for_healing(self._client, self._load, settings.mode, settings.rate, settings.stable_seconds)
        wait_until(
            lambda: is_within_bound(self._client.get_journal_status()),
            "journal_bytes to return within its bound",
            AVAILABILITY_TIMEOUT_SECONDS,
        )
        journal_bound.stop_enforcing()
        self._check_new_bookmark("healed_under_load")

    def check_new_point(self) -> None:
        """The load must make progress, and a new point must hold its writes."""
        self._load.wait_for_writes(PROGRESS_SECONDS * self._settings.rate, AVAILABILITY_TIMEOUT_SECONDS)
        self._check_new_bookmark("point_during_fault")

    def _check_new_bookmark(self, kind: str) -> None:
        start_ns = time.monotonic_ns()
        name = self._create_bookmark(hold="1h")["name"]
        log_event(kind)
        self._client.use_held_point(
            name, lambda image: self._history.check_image(kind, image, acknowledged_before_ns=start_ns)
        )
        self._client.delete_object("bookmark", "delete", self._client.group, name)

    def resume_mode_changes(self) -> None:
        """Must follow check_healing_under_load, unless production is stopped."""
        settings = self._settings
        self._mode_changer = ModeChanger(self._client, settings.mode) if settings.has_mode_changes else None

    def check_healing(self, restore_old_disk: Callable[[], None] | None = None) -> None:
        """After check_healing_under_load, idle production must equal a new point.

        `restore_old_disk` is then called while no client is connected, and that disk must be refused.
        """
        self.check_healing_under_load()
        self.stop_production()
        self._checks.check_temporary_gaps()
        self._checks.check_random_points()
        self._check_held_bookmark()
        self._bursts.check_deep_queue()
        hashes = self._compare_with_production()
        if restore_old_disk:
            restore_old_disk()
            check_old_disk(self._client, self._production, hashes)
            self._client.readmit_clients(self._production)
        self._report.add_count("healing_checks")
        log_event("healed")
        self._start_production()

    def _check_held_bookmark(self) -> None:
        """A held point keeps its content through trimming, rebuilds, failover and failback."""
        if self._held_bookmark:
            name, expected_hashes = self._held_bookmark
            with self._client.open_image(name) as image:
                if self._client.hash_image(image) != expected_hashes:
                    raise Violation(f"the content of held bookmark={name} at point={image['point']} changed")
            self._client.delete_object("bookmark", "delete", self._client.group, name)

    def _create_bookmark(self, hold: str | None = None) -> Json:
        def attempt_creation() -> Json:
            return self._client.cluster.create_bookmark(f"audit-{time.monotonic_ns()}", self._client.group, hold=hold)

        return self._client.retry_operation("bookmark create", attempt_creation)

    def _compare_with_production(self) -> dict[str, str]:
        self._client.flush_volumes(self._production)  # The next history begins with this content.
        is_archive_damaged = damage_archive_sometimes(self._client)
        name = self._create_bookmark(hold="24h")["name"]
        with self._client.open_image(name) as image:
            self._history.check_image("healed", image, all_acknowledged=True)
            check_archived_point(self._client, self._history, image["point"])
            if is_archive_damaged:
                self._intact_archive_point = image["point"]
            hashes = self._begin_history(image, image["point"])
        if hashes != self._client.hash_image(self._production):
            raise Violation(f"bookmark={name} at point={image['point']} differs from idle production")
        self._held_bookmark = (name, hashes)
        try:
            self._client.cluster.run_admin_command("verify", self._client.group)
        except CommandError as error:
            raise Violation(f"verify failed on a healthy group: {error}")
        return hashes

    def roll_back(self) -> None:
        """Returns production to the held bookmark of the last check_healing, or else to a new one."""
        if not self._held_bookmark:
            name = self._create_bookmark(hold="24h")["name"]
            self._held_bookmark = (name, self._client.use_held_point(name, self._client.hash_image))
        name, expected_hashes = self._choose_archived_target() or self._held_bookmark
        self.stop_production()

        # The splitter can notice the loss of a connection after the confirmation.
        def attempt_rollback() -> Json:
            self._client.confirm_stopped_clients(self._production)
            return self._client.cluster.run_admin_command("rollback", self._client.group, at=name, yes=True)

        earlier_names = self._list_rollback_bookmarks()
        rollback = self._client.retry_operation("rollback", attempt_rollback)
        log_event(f"rolled_back point={rollback['point']}")
        if self._client.hash_image(self._production) != expected_hashes:
            raise Violation(f"production differs from bookmark={name} after the rollback")
        # An attempt whose reply was lost has also rolled back, and its bookmark has the overwritten writes.
        undo_names = [entry for entry in self._list_rollback_bookmarks() if entry not in earlier_names]
        if rollback["undo_bookmark"] not in undo_names:
            self._check_undo_bookmark("undo_bookmark", rollback["undo_bookmark"])
            raise Violation(f"undo_bookmark={rollback['undo_bookmark']} is not among the new bookmarks={undo_names}")
        self._check_undo_bookmark("undo_bookmark", undo_names[0])
        if rollback["undo_bookmark"] != undo_names[0]:
            # An earlier attempt has restored the target, unless it was cancelled.
            if self._client.use_held_point(rollback["undo_bookmark"], self._client.hash_image) != expected_hashes:
                self._check_undo_bookmark("undo_bookmark", rollback["undo_bookmark"])
        for undo_name in undo_names:
            self._client.delete_object("bookmark", "delete", self._client.group, undo_name)
        self._report.add_count("rollbacks")
        self._reconnections.run_trials("production", self._production)
        if self._begin_history(self._production, self._create_bookmark()["point"]) != expected_hashes:
            raise Violation(f"a write took effect after the rollback to bookmark={name}")
        self._start_production()

    def _choose_archived_target(self) -> tuple[str, dict[str, str]] | None:
        """Returns a point that only the archive has, and its hashes."""
        if not (point := choose_archived_point(self._client, self._intact_archive_point)):
            return None
        with self._client.open_image(point) as image:
            return point, self._client.hash_image(image)

    def _list_rollback_bookmarks(self) -> list[str]:
        """Returns their names, oldest first."""
        bookmarks = self._client.run_command("bookmark", "list", self._client.group)["bookmarks"]
        bookmarks.sort(key=lambda entry: parse_point(entry["point"]))
        return [entry["name"] for entry in bookmarks if entry["name"].startswith("before-rollback-")]

    def _check_undo_bookmark(self, kind: str, name: str) -> None:
        self._client.use_held_point(name, lambda image: self._history.check_image(kind, image, all_acknowledged=True))

    def fail_over(self, is_planned: bool = False) -> None:
        """Checks the failed-over volumes, writes to them and checks again. The old source may still be running."""
        self._stop_checks()
        # The load is still connected, which only a planned failover refuses.
        failover = self._client.run_command(
            "failover", self._client.group, planned=is_planned, force=is_planned, yes=True
        )
        log_event(f"failed_over point={failover['point']} is_planned={is_planned}")
        self._stop_load(self._load)
        if parse_point(failover["point"]) < parse_point(self._checks.latest_point):
            raise Violation(f"failover chose point={failover['point']} before latest={self._checks.latest_point}")
        # Checking the copy keeps a late write from becoming a part of the next history's initial content.
        served_image = self._save_image(failover)
        if is_planned:
            self._history.check_image("planned_failover", served_image, all_acknowledged=True)
        else:
            self._history.check_image("failover", served_image, acknowledged_before_ns=self._get_required_before_ns())
        self._report.add_count("failovers")
        self._abandoned_production = (self._history, served_image)
        self._history = History(self._client, served_image, failover["point"])
        failover, expected_hashes = self._repeat_failover(failover)
        self._reconnections.run_trials("failed_over", failover)
        if self._begin_history(failover, self._create_bookmark()["point"]) != expected_hashes:
            raise Violation(f"the volumes differ from point={failover['point']} after the repeated failover")
        self._stop_load(self._start_failed_over_load(failover))
        self._history.check_image("failed_over", failover, all_acknowledged=True)

    def _repeat_failover(self, failover: Json) -> tuple[Json, dict[str, str]]:
        """Goes back to an earlier point under load, and returns the result and the hashes of that point.

        The undo bookmark must hold the writes that this abandons.
        """
        archived_point, archived_hashes = self._choose_archived_target() or (None, None)
        load = self._start_failed_over_load(failover)
        bookmark = self._create_bookmark(hold="1h")
        name = bookmark["name"]
        load.wait_for_writes(FAILED_OVER_WRITES_PER_SECOND, AVAILABILITY_TIMEOUT_SECONDS)
        load.kill_load()  # Its writes stay in flight, and it cannot reconnect to the next generation.
        failover = self._client.run_command("failover", self._client.group, at=archived_point or name, yes=True)
        expected_hashes = archived_hashes or self._client.use_held_point(name, self._client.hash_image)
        # An attempt whose result was lost has an undo bookmark too, and the first one has the writes.
        bookmarks = self._client.run_command("bookmark", "list", self._client.group)["bookmarks"]
        undo_names = [
            entry["name"]
            for entry in bookmarks
            if entry["name"].startswith("before-failover-")
            and parse_point(entry["point"]) > parse_point(bookmark["point"])
        ]
        if not undo_names:
            raise Violation(f"the repeated failover to point={bookmark['point']} holds no undo bookmark")
        self._check_undo_bookmark("failover_undo_bookmark", undo_names[0])
        for deleted_name in [name, *undo_names]:
            self._client.delete_object("bookmark", "delete", self._client.group, deleted_name)
        return failover, expected_hashes

    def _get_required_before_ns(self) -> int:
        """An unplanned failover must hold the writes that were acknowledged before this time."""
        unflagged_ns = self._checks.monitor.get_required_before_ns()
        if self._mode_changer:
            return max(unflagged_ns, self._mode_changer.get_required_before_ns())
        return time.monotonic_ns() if self._settings.mode == "sync" else unflagged_ns

    def _begin_history(self, image: Json, point: str) -> dict[str, str]:
        """Later images are compared with `image`, since rollback and failover drop writes. Returns its hashes."""
        while self._image_directories and not self._abandoned_production:
            shutil.rmtree(self._image_directories.pop())
        saved_image = self._save_image(image)
        self._history = History(self._client, saved_image, point)
        return dict(saved_image["hashes"])

    def _save_image(self, image: Json) -> Json:
        name = f"{self._client.group}-initial-image-{len(self._image_directories)}"
        self._image_directories.append(self._client.cluster.directory / name)
        return self._client.save_image(image, self._image_directories[-1])

    def _start_failed_over_load(self, failover: Json) -> Load:
        load = self._start_load(failover["volumes"], FAILED_OVER_WRITES_PER_SECOND)
        load.wait_for_writes(FAILED_OVER_WRITE_COUNT, AVAILABILITY_TIMEOUT_SECONDS)
        return load

    def fail_back(self) -> None:
        """Waits for the source site's return, and requires production to hold every failed-over write."""
        assert self._abandoned_production, "fail_over must precede fail_back"

        def attempt_failback() -> None:
            if self._client.get_journal_status()["state"] == "failed_over":
                self._client.cluster.run_admin_command("failback", self._client.group, yes=True)

        def has_failed_back() -> bool:
            self._client.retry_operation("failback", attempt_failback)
            state = self._client.get_journal_status()["state"]
            return state not in ["failed_over", "rolling_back"]

        wait_until(has_failed_back, "the end of the failback", AVAILABILITY_TIMEOUT_SECONDS)
        log_event("failed_back")
        self._history.check_image("failback", self._production, all_acknowledged=True)
        check_salvages(self._client, *self._abandoned_production)
        self._abandoned_production = None
        self._report.add_count("failbacks")
        self._client.readmit_clients(self._production)
        self._start_production()
