"""Application bookmarks of several groups, under one load whose writes depend on each other across the groups."""

import json
import time
from dataclasses import dataclass

from harness import CommandError, Json, Load, check_image, is_offered, wait_until

from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient
from .report import Violation

PRINT_MONOTONIC_TIME = "/usr/bin/python3 -S -c 'import time; print(time.monotonic_ns())'"
MAXIMUM_UNCHECKED_BOOKMARK_COUNT = 32
CREATION_INTERVAL_SECONDS = 0.5


@dataclass
class Attempt:
    name: str
    freeze_ns: int
    thaw_ns: int
    stored_groups: set[str]  # Their bookmarks were reported as created or pending.
    consistent_groups: set[str]


class GroupBookmarkAudit:
    """`clients` has one client for each group of `load`."""

    def __init__(self, clients: list[GroupClient], load: Load) -> None:
        self._clients = clients
        self._load = load
        self._cluster = clients[0].cluster
        self._report = clients[0].report
        self._attempts: list[Attempt] = []

    def create_bookmarks(self, duration_seconds: float) -> None:
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            if len(self._attempts) < MAXIMUM_UNCHECKED_BOOKMARK_COUNT:
                self._create_bookmark()
            self._check_decided_attempts()
            time.sleep(CREATION_INTERVAL_SECONDS)

    def check_remaining_bookmarks(self) -> None:
        """Once the faults have ended, no bookmark stays pending."""
        self._create_bookmark()
        wait_until(self._check_decided_attempts, "the end of every pending bookmark", AVAILABILITY_TIMEOUT_SECONDS)

    def _create_bookmark(self) -> None:
        name = f"cut-{time.monotonic_ns()}"
        time_path = self._cluster.directory / "hook-times"
        time_path.write_text("")
        hook = f"{PRINT_MONOTONIC_TIME} >>'{time_path}'"
        arguments = ["bookmark", "create", *(client.group for client in self._clients), name]
        try:
            result = self._cluster.run_admin_command(*arguments, pre=hook, post=hook, hold="1h", timeout="500ms")
        except CommandError as error:
            result = json.loads(error.output)
        times_ns = [int(line) for line in time_path.read_text().split()]
        if len(times_ns) not in [0, 2]:
            raise Violation(f"the hooks of bookmark={name} ran hook_count={len(times_ns)} times: {result}")
        if "groups" not in result:
            return
        messages = {entry["group"]: entry.get("error", {}).get("message") for entry in result["groups"]}
        pending_groups = {group for group, message in messages.items() if "is pending" in (message or "")}
        stored_groups = pending_groups | {group for group, message in messages.items() if message is None}
        consistent_groups = {*result["consistent_groups"], *result["pending_consistent_groups"]}
        self._attempts.append(Attempt(name, times_ns[0], times_ns[1], stored_groups, consistent_groups))
        self._report.add_count("pending_bookmarks", len(pending_groups))
        self._report.record_maximum("longest_freeze_seconds", result["frozen_seconds"])

    def _check_decided_attempts(self) -> bool:
        """Returns whether none is left."""
        try:
            lists = [self._cluster.run_admin_command("bookmark", "list", client.group) for client in self._clients]
        except CommandError:
            return False
        entries = {
            (client.group, entry["name"]): entry
            for client, listing in zip(self._clients, lists)
            for entry in listing["bookmarks"] + listing["pending_bookmarks"]
        }
        for attempt in list(self._attempts):
            # The list lacks a queued bookmark while the source site does not answer.
            outcomes = {group: entries.get((group, attempt.name)) for group in attempt.stored_groups}
            decided = {group: entry for group, entry in outcomes.items() if entry and entry.get("state") != "pending"}
            if len(decided) == len(outcomes):
                self._clients[0].repeat_after_revocation(lambda: self._check_attempt(attempt, decided))
                self._attempts.remove(attempt)
        return not self._attempts

    def _check_attempt(self, attempt: Attempt, outcomes: dict[str, Json]) -> None:
        cut_bounds = []
        for client in [client for client in self._clients if client.group in outcomes]:
            outcome = outcomes[client.group]
            if outcome.get("state") == "failed":
                self._report.add_count("failed_bookmarks")
                if "in a gap" in outcome["reason"] and is_offered(client.list_points(), outcome["point"]):
                    raise Violation(f"the point of the failed bookmark={outcome} is offered")
                continue
            after_ns, before_ns = self._find_cut_bounds(client, attempt)
            if after_ns > attempt.thaw_ns:
                raise Violation(f"bookmark={outcome} has a write with issue_ns={after_ns}, which follows {attempt}")
            self._report.add_count("checked_images.application_bookmark")
            if client.group in attempt.consistent_groups:
                cut_bounds.append((after_ns, before_ns))
        if len(cut_bounds) > 1:
            if max(after_ns for after_ns, _ in cut_bounds) > min(before_ns for _, before_ns in cut_bounds):
                raise Violation(f"no instant matches all images of {attempt}: cut_bounds={cut_bounds}")
            self._report.add_count("consistent_group_cuts")
        for client in self._clients:
            client.delete_object("bookmark", "delete", client.group, attempt.name)

    def _find_cut_bounds(self, client: GroupClient, attempt: Attempt) -> tuple[float, float]:
        options = client.working_set.get_tool_options() | {"partial": True, "acknowledged_before_ns": attempt.freeze_ns}
        with client.open_image(attempt.name) as image:
            result = client.read_images(lambda current: check_image(current, [self._load], **options), image)
        return result["cut_after_monotonic_ns"] or 0, result["cut_before_monotonic_ns"] or float("inf")
