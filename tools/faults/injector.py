"""Schedules random overlapping faults in a deployment from `tidemark cluster up`."""

import contextlib
import random
import threading
import time
from typing import Iterator

from harness import Cluster, wait_until

from .local_faults import ARCHIVE_TARGET_NAME, FAULT_TYPES, FaultContext, FaultType
from .report import Report, log_event

MAXIMUM_ACTIVE_FAULTS = 3
MEAN_INTERVAL_SECONDS = 4
CRASH_LOG_LINE_COUNT = 60
FAULT_END_TIMEOUT_SECONDS = 400


class FaultInjector:
    """Each fault runs in its own thread, and reserves the nodes that no other fault may touch meanwhile.

    The seed fixes the draws, but which of them find their nodes free depends on timing.
    """

    def __init__(self, cluster: Cluster, report: Report, seed: int, fault_types: list[FaultType] = FAULT_TYPES) -> None:
        self._fault_types = fault_types
        self._cluster = cluster
        self._report = report
        self._random = random.Random(seed)
        self._nodes = cluster.get_nodes()
        self._lock = threading.Lock()  # Guards the next two members.
        self._reservations: dict[threading.Thread, set[str]] = {}
        self._withheld_names: set[str] = set()
        self._heal_event = threading.Event()
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._schedule_faults, daemon=True)

    def __enter__(self) -> "FaultInjector":
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        with self.suspend_faults():
            self._stop_event.set()
            self._thread.join()

    @contextlib.contextmanager
    def _withhold_nodes(self, names: set[str]) -> Iterator[None]:
        """Waits for the end of the faults on `names`, and starts no new ones on them."""

        def are_nodes_free() -> bool:
            with self._lock:
                return not any(names & reserved_names for reserved_names in self._reservations.values())

        with self._lock:
            self._withheld_names = names
        try:
            wait_until(are_nodes_free, "the end of the active faults", FAULT_END_TIMEOUT_SECONDS)
            yield
        finally:
            with self._lock:
                self._withheld_names = set()

    @contextlib.contextmanager
    def suspend_faults(self) -> Iterator[None]:
        """Ends every fault early, and injects none inside the context."""
        self._heal_event.set()
        with self._withhold_nodes({ARCHIVE_TARGET_NAME, *(node["name"] for node in self._nodes)}):
            self._heal_event.clear()
            yield

    @contextlib.contextmanager
    def isolate_source_site(self) -> Iterator[None]:
        """Cuts the link, so that the source site keeps serving its clients. Other faults continue."""
        with self._withhold_nodes({node["name"] for node in self._nodes if node["role"] == "link"}):
            log_event("source_site_isolated")
            self._cluster.set_link(down=True)
            yield
            self._cluster.set_link(up=True)
            log_event("source_site_reconnected")

    @contextlib.contextmanager
    def kill_site(self, site: str) -> Iterator[None]:
        """Kills `site`, at once or in two steps, and restarts it afterwards. Other faults continue."""
        names = [node["name"] for node in self._nodes if node["site"] == site]
        with self._withhold_nodes(set(names)):
            self._random.shuffle(names)
            first_count = self._random.choice([len(names), self._random.randrange(1, len(names))])
            log_event(f"site_killed site={site} first_nodes={names[:first_count]}")
            self._cluster.kill_nodes(*names[:first_count])
            time.sleep(self._random.uniform(0, 2))
            self._cluster.kill_nodes(*names[first_count:])
            yield
            self._create_context().start_nodes(names)
            log_event(f"site_restarted site={site}")

    def _create_context(self) -> FaultContext:
        return FaultContext(self._cluster, self._nodes, random.Random(self._random.getrandbits(64)), self._heal_event)

    def _schedule_faults(self) -> None:
        while not self._stop_event.wait(self._random.expovariate(1 / MEAN_INTERVAL_SECONDS)):
            with self._report.record_failure("fault scheduling"), self._lock:
                reserved_names = self._withheld_names.union(*self._reservations.values())
                self._restart_crashed_nodes(reserved_names)
                if len(self._reservations) < MAXIMUM_ACTIVE_FAULTS:
                    self._start_fault(reserved_names)

    def _restart_crashed_nodes(self, reserved_names: set[str]) -> None:
        for name in set(self._cluster.get_node_names(running=False)) - reserved_names:
            log_tail = "\n".join(self._cluster.read_log(name).splitlines()[-CRASH_LOG_LINE_COUNT:])
            self._report.add_violation(f"node={name} ended without a fault; its log ends with:\n{log_tail}")
            self._cluster.start_nodes(name)

    def _start_fault(self, reserved_names: set[str]) -> None:
        (fault_type,) = self._random.choices(self._fault_types, [entry.weight for entry in self._fault_types])
        context = self._create_context()
        names = fault_type.choose_nodes(context)
        if reserved_names.intersection(names):
            return
        kind = fault_type.inject.__name__

        def run_fault() -> None:
            log_event(f"fault_started kind={kind} nodes={names}")
            with self._report.record_failure(f"fault kind={kind} nodes={names}"):
                fault_type.inject(context, names)
                self._report.add_count("faults")
                self._report.add_count(f"faults.{kind}")
            log_event(f"fault_ended kind={kind} nodes={names}")
            with self._lock:
                del self._reservations[threading.current_thread()]

        thread = threading.Thread(target=run_fault, daemon=True)
        self._reservations[thread] = set(names)
        thread.start()
