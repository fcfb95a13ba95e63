"""Checks that a group heals while its load continues."""

import time

from harness import Json, Load, wait_until

from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient
from .status_monitor import SITES

HEALTHY_FIELDS = {"state": "replicating", "lagging": False, "degraded": False, "failover_ready": True}
# Of the load's rate of operations, of which 94.5% are writes.
MINIMUM_WRITE_SHARE = 0.8
STATUS_INTERVAL_SECONDS = 0.25


def wait_for_healing(client: GroupClient, load: Load, mode: str, rate: int, stable_seconds: float) -> None:
    """Both sites must report a healthy group for `stable_seconds`, during which `load` keeps its `rate`."""
    start_time = time.monotonic()
    expected_fields = HEALTHY_FIELDS | {"mode": mode}
    deviations: list[Json] = []

    def is_healthy() -> bool:
        for site in SITES:
            status = client.cluster.get_group_status(client.group, site)
            if fields := {name: status[name] for name, value in expected_fields.items() if status[name] != value}:
                deviations.append(fields | {"site": site, "reasons": status["reasons"]})
                return False
        return True

    def is_stable() -> bool:
        window_start_time, initial_count = time.monotonic(), load.get_acknowledged_count()
        while is_healthy():
            if (window_seconds := time.monotonic() - window_start_time) < stable_seconds:
                time.sleep(STATUS_INTERVAL_SECONDS)
                continue
            writes_per_second = (load.get_acknowledged_count() - initial_count) / window_seconds
            if writes_per_second < MINIMUM_WRITE_SHARE * rate:
                deviations.append({"writes_per_second": round(writes_per_second)})
                return False
            client.report.record_maximum("longest_healing_seconds", window_start_time - start_time)
            return True
        return False

    try:
        wait_until(is_stable, f"a healthy group at rate={rate}", AVAILABILITY_TIMEOUT_SECONDS)
    except TimeoutError as error:
        error.add_note(f"last deviation: {deviations[-1:]}")
        raise
    client.report.add_count("loaded_healing_checks")
    client.report.add_count("loaded_healing_checks.initially_unhealthy", bool(deviations))
