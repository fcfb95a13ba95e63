"""How soon the other appliances restore the copies of a lost one, under load."""

import concurrent.futures
import re
import time
from typing import Callable

from harness import Cluster, Json, wait_until

from .environment import WRITE_BYTES, Environment, report_progress, verify_restore, wait_for_replication
from .lag import LagSampler
from .receive_limits import enter_network_namespace, limit_received_bytes
from .trial import summarize_latency

LAYOUT: Json = {"hosts": 28, "volumes_per_host": 1, "appliances": 4, "volume_size": 48 << 20}
JOURNAL_BYTES = 1 << 30
COPY_COUNT = 2
LOST_APPLIANCE = "recovery1"
APPLIANCE_BYTES_PER_SECOND = 20_000_000
LOAD_SHARE = 0.7
WARMUP_SECONDS = 20
REBUILD_TIMEOUT_SECONDS = 300


def has_placed_copies(cluster: Cluster, name: str) -> bool:
    appliances = cluster.run_admin_command("appliance", "list", site="recovery")["appliances"]
    return any(entry["name"] == name and entry["copy_count"] for entry in appliances)


def lose_recovery_appliance(cluster: Cluster, name: str) -> Json:
    """Kills the appliance, erases its disk, and returns when the other ones have all of its copies."""
    status = cluster.wait_for_group_status(site="recovery", degraded=False)
    (copies,) = [entry for entry in status["copies"] if entry["appliance"] == name]
    start_seconds = time.monotonic()
    cluster.kill_nodes(name)

    def has_every_copy(field: str) -> bool:
        status = cluster.get_group_status(site="recovery")
        is_reported = any(entry["appliance"] == name and entry["alive"] for entry in status["copies"])
        return not is_reported and status[field] >= COPY_COUNT

    def measure_delay(condition: Callable[[], bool]) -> float:
        wait_until(condition, f"the replacement of appliance={name}", REBUILD_TIMEOUT_SECONDS)
        return time.monotonic() - start_seconds

    with concurrent.futures.ThreadPoolExecutor() as executor:
        write_delay = executor.submit(measure_delay, lambda: has_every_copy("write_copy_count"))
        cluster.replace_data_directory(name)
        replacement_seconds = measure_delay(lambda: not has_placed_copies(cluster, name))
        completion_seconds = measure_delay(lambda: has_every_copy("complete_copy_count"))
    return {
        "appliance": name,
        "lost_bytes": copies["journal_bytes"] + copies["replica_bytes"] + copies["pin_bytes"],
        "single_copy_write_seconds": round(write_delay.result(), 2),
        "replacement_delay_seconds": round(replacement_seconds, 1),
        "rebuild_seconds": round(completion_seconds - replacement_seconds, 2),
    }


def sum_backfilled_bytes(cluster: Cluster) -> int:
    logs = map(cluster.read_log, cluster.get_node_names(role="appliance", site="recovery"))
    return sum(int(text) for log in logs for text in re.findall(r" backfill_finished .*received_bytes=(\d+)", log))


def run_rebuild_under_load(environment: Environment) -> Json:
    """A recovery appliance is lost at 70% of what the others can receive. Needs root. Try --cluster appliances=8."""
    enter_network_namespace()
    capacity = (environment.get_cluster_options(LAYOUT)["appliances"] - 1) * APPLIANCE_BYTES_PER_SECOND
    rate = environment.rate or round(LOAD_SHARE * capacity / COPY_COUNT / WRITE_BYTES)
    load_options: Json = {"compressible_percent": 0, "volume_skew": 0, "log_fraction": 0} | environment.load_overrides
    with environment.start_cluster(LAYOUT, journal_size=JOURNAL_BYTES, splitter_spill="auto") as cluster:
        cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
        wait_for_replication(cluster)
        with limit_received_bytes(cluster, APPLIANCE_BYTES_PER_SECOND), LagSampler(cluster, ["group0"]) as sampler:
            load = cluster.start_load(rate=rate, **load_options)
            time.sleep(WARMUP_SECONDS)
            initial_backfilled_bytes, start_seconds = sum_backfilled_bytes(cluster), time.monotonic()
            result = lose_recovery_appliance(cluster, LOST_APPLIANCE)
            result["backfilled_bytes"] = sum_backfilled_bytes(cluster) - initial_backfilled_bytes
            result |= sampler.summarize_lag(start_seconds, time.monotonic())
            result |= summarize_latency(load.stop_load())
        rebuild_bytes_per_second = result["backfilled_bytes"] / result["rebuild_seconds"]
        events = cluster.run_admin_command("event", "list", limit=1000)["events"]
        result |= {
            "rebuild_megabytes_per_second": round(rebuild_bytes_per_second / 1e6, 1),
            "spare_capacity_share": round(rebuild_bytes_per_second / (capacity - COPY_COUNT * rate * WRITE_BYTES), 2),
            "removed_healthy_copy_count": sum(
                event["kind"] == "copy_removed"
                and not re.search(f"={LOST_APPLIANCE} |its replacement", event["message"])
                for event in events
            ),
        }
        report_progress("rebuild", result)
        return result | {"restore": verify_restore(cluster)}
