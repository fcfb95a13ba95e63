"""Checks a group with standby hosts through switchovers, the loss of a site and takeovers."""

import time

import nbd  # type: ignore[import]

from harness import Cluster, Json, connect_nbd, wait_until

from .audit import GroupAudit
from .group_client import AVAILABILITY_TIMEOUT_SECONDS
from .injector import FaultInjector
from .preservation import check_salvages
from .report import Violation, log_event

SITE_CHANGE_KINDS = ["planned", "killed", "takeover", "isolated"]


def list_serving_volumes(volumes: list[Json]) -> list[str]:
    names = []
    for volume in volumes:
        try:
            with connect_nbd(volume["nbd_uri"]) as handle:
                if not handle.is_read_only():
                    handle.pwrite(handle.pread(512, 0), 0)
                    names.append(volume["name"])
        except nbd.Error:
            continue
    return names


class PairAudit(GroupAudit):
    def switch_over(self) -> None:
        """A planned switchover must keep every acknowledged write, whatever interrupts its attempts."""
        self.stop_production()
        old_volumes = self._production["volumes"]
        self._move_production()
        if names := list_serving_volumes(old_volumes):
            raise Violation(f"volumes={names} accept writes at both sites after a switchover")
        self._report.add_count("switchovers")
        self._start_production()

    def switch_over_after_failover(self) -> None:
        """Moves the failed-over volumes onto the standby hosts, while the other site is still unavailable."""
        self._move_production()
        self._stop_load(self._start_failed_over_load(self._production))
        self._report.add_count("switchovers_after_failover")

    def _move_production(self) -> None:
        cluster, destination = self._client.cluster, self._client.cluster.journal_site

        def attempt_switchover() -> Json:
            return cluster.switch_over(self._client.group, to=destination)

        result = self._client.retry_operation("switchover", attempt_switchover)
        log_event(f"switched_over production_site={destination} downtime_seconds={result['downtime_seconds']}")
        self._production = {"volumes": cluster.get_volumes()}
        self._client.readmit_clients(self._production)
        self._history.check_image("switchover", self._production, all_acknowledged=True)

    def check_returned_site(self, may_have_written: bool) -> None:
        """The former production site must save its unreplicated writes, and become the standby."""
        assert self._abandoned_production, "fail_over must precede check_returned_site"

        def is_reprotected() -> bool:
            status = self._client.cluster.get_group_status(self._client.group)
            if status.get("site_conflict"):
                if not may_have_written:
                    raise Violation("a conflict is reported with a site that has not written since the failover")
                self._choose_production_site()
            return bool(status.get("switchover_ready"))

        wait_until(is_reprotected, "the return of the other site", AVAILABILITY_TIMEOUT_SECONDS)
        check_salvages(self._client, *self._abandoned_production)
        self._resume_with_new_history()

    def take_over(self) -> None:
        """After a planned failover, the old disks must serve every write that they had acknowledged."""
        assert self._abandoned_production, "fail_over must precede take_over"
        self._history, _ = self._abandoned_production
        self._choose_production_site()
        self._client.readmit_clients(self._production)
        self._history.check_image("takeover", self._production, all_acknowledged=True)
        self._stop_load(self._start_failed_over_load(self._production))
        self._report.add_count("takeovers")

    def resolve_site_conflict(self) -> None:
        """Both sites have written. That must be reported, and the chosen site must keep its writes."""
        cluster, group = self._client.cluster, self._client.group
        wait_until(
            lambda: cluster.get_group_status(group).get("site_conflict"), "the conflict", AVAILABILITY_TIMEOUT_SECONDS
        )
        self._choose_production_site()
        cluster.wait_for_switchover_readiness(group, AVAILABILITY_TIMEOUT_SECONDS)
        self._resume_with_new_history()

    def _choose_production_site(self) -> None:
        site = self._client.cluster.production_site
        self._client.run_command("group", "takeover", self._client.group, site=site, yes=True)
        log_event(f"taken_over site={site}")

    def _resume_with_new_history(self) -> None:
        self._abandoned_production = None
        self._history.check_image("reprotected", self._production, all_acknowledged=True)
        self._begin_history(self._production, self._create_bookmark()["point"])
        self._start_production()


def run_switchover_cycle(
    cluster: Cluster, audit: PairAudit, injector: FaultInjector, fault_seconds: float, kind: str
) -> None:
    """The rollback returns to a bookmark of the other direction."""
    time.sleep(fault_seconds / 2)
    audit.switch_over()
    time.sleep(fault_seconds / 4)
    audit.roll_back()
    time.sleep(fault_seconds / 4)
    if kind == "planned":
        audit.switch_over()
    elif kind == "takeover":
        audit.fail_over(is_planned=True)
        with injector.kill_site(cluster.journal_site):
            audit.take_over()
        audit.resolve_site_conflict()
    else:
        with injector.kill_site(cluster.production_site) if kind == "killed" else injector.isolate_source_site():
            audit.fail_over()
            audit.switch_over_after_failover()
        audit.check_returned_site(may_have_written=kind == "isolated")
    with injector.suspend_faults():
        audit.check_healing()
