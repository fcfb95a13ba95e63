"""Scenarios with an unusual history: thousands of gaps, or an overwrite that far exceeds the journal."""

import os
import signal
import time
from datetime import datetime, timezone

from harness import Cluster, Json

from .environment import WRITE_BYTES, Environment, report_progress, wait_for_replication
from .trial import read_cpu_seconds

GAP_LAYOUT: Json = {"hosts": 2, "volumes_per_host": 1, "appliances": 1, "journal_copies": 1, "volume_size": 64 << 20}
GAP_COUNT = 6000
STALL_SECONDS = 0.085  # Longer than grant_timeout.
RECOVERY_SECONDS = 0.025
GAP_TRIAL_COUNT = 5
OVERWRITE_FACTOR = 10
SETTLING_SECONDS = 15  # For compaction to measure the kept points, and for thinned_size to take effect.


def create_gaps(cluster: Cluster) -> int:
    """Suspends the sequencer repeatedly under a light load. Returns the number of gaps."""
    pid = cluster.get_node("source0")["pid"]
    with cluster.start_load(rate=400, write_size=512):
        while (gap_count := len(cluster.list_points()["ranges"]) - 1) < GAP_COUNT:
            report_progress("gaps", {"gap_count": gap_count})
            for _ in range(min(GAP_COUNT - gap_count, 500)):
                os.kill(pid, signal.SIGSTOP)
                try:
                    time.sleep(STALL_SECONDS)
                finally:
                    os.kill(pid, signal.SIGCONT)
                time.sleep(RECOVERY_SECONDS)
    return gap_count


def measure_cpu_seconds(cluster: Cluster, rate: int, write_count: int) -> Json:
    """Unlike run_trial, it samples no lag, since that would list every gap."""
    initial_seconds = read_cpu_seconds(cluster)
    cluster.run_load(rate=rate, count=write_count)
    wait_for_replication(cluster)
    return {kind: round(seconds - initial_seconds[kind], 2) for kind, seconds in read_cpu_seconds(cluster).items()}


def run_gaps(environment: Environment) -> Json:
    """The CPU of the same writes with 6,000 retained gaps and with none, in alternation. Takes 15 minutes."""
    with environment.start_cluster(GAP_LAYOUT) as with_gaps, environment.start_cluster(GAP_LAYOUT) as without_gaps:
        result: Json = {"gap_count": create_gaps(with_gaps), "with_gaps": [], "without_gaps": []}
        rate = environment.rate or 10_000
        write_count = round(rate * (environment.duration_seconds or 5))
        for name, cluster in [("with_gaps", with_gaps), ("without_gaps", without_gaps)] * GAP_TRIAL_COUNT:
            result[name].append(measure_cpu_seconds(cluster, rate, write_count))
        return result


def run_overwrite(environment: Environment) -> Json:
    """Overwrites a busy volume of 10 times --journal-gb with incompressible data, and restores a point before that."""
    volume_bytes = OVERWRITE_FACTOR * environment.journal_size_bytes >> 20 << 20
    with environment.start_cluster({"hosts": 1, "volumes_per_host": 1, "volume_size": volume_bytes}) as cluster:
        cluster.run_load(rate=environment.rate or 2000, duration=environment.duration_seconds or 30)
        damage_seconds = time.time()
        cluster.run_load(fill=True, write_size=WRITE_BYTES, compressible_percent=0)
        overwrite_seconds = time.time() - damage_seconds
        wait_for_replication(cluster)
        time.sleep(SETTLING_SECONDS)
        damage_time = datetime.fromtimestamp(damage_seconds, timezone.utc).isoformat()
        resolved = cluster.run_admin_command("point", "resolve", "group0", at=damage_time)
        return {
            "overwrite_seconds": round(overwrite_seconds, 1),
            "earlier_by_seconds": resolved["earlier_by_seconds"],
            "thinned_history": cluster.get_group_status(site="recovery")["thinned_history"],
            "restore": cluster.check_point(resolved["point"]),
        }
