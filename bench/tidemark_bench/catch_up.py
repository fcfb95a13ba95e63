"""How soon the lag is normal again after a fault, under load, on appliances whose received bytes are limited."""

import collections
import contextlib
import time
from typing import Callable

from harness import Cluster, Json

from .environment import WRITE_BYTES, Environment, verify_restore, wait_for_replication
from .lag import LagSampler, measure_recovery_seconds
from .rebuilds import APPLIANCE_BYTES_PER_SECOND, COPY_COUNT, WARMUP_SECONDS
from .receive_limits import enter_network_namespace, limit_received_bytes

LAYOUT: Json = {"hosts": 28, "volumes_per_host": 1, "appliances": 8, "volume_size": 8 << 20}
JOURNAL_BYTES = 1 << 30
FAULTY_APPLIANCE = "recovery1"
HIGH_LOAD_SHARE = 0.8
STALL_SECONDS = 30
# Includes the replacement of the copies, which begins 30 s after a loss.
REBUILD_OBSERVATION_SECONDS = 75
LINK_CUT_LOAD_SHARE = 0.35
LINK_CUT_SECONDS = 40
SLOW_APPLIANCE_SHARE = 0.5
LAG_SAMPLE_SECONDS = 0.2
COUNTED_EVENT_CAUSES = ["too slow", "not been current", "falling behind", "balance the load"]


def measure_fault(
    environment: Environment,
    load_share: float,
    inject_fault: Callable[[Cluster], None],
    faulty_share: float = 1,
    minimum_seconds: float = REBUILD_OBSERVATION_SECONDS,
) -> Json:
    """`load_share` and `faulty_share`, the limit of FAULTY_APPLIANCE, are fractions of APPLIANCE_BYTES_PER_SECOND."""
    enter_network_namespace()
    capacity = environment.get_cluster_options(LAYOUT)["appliances"] * APPLIANCE_BYTES_PER_SECOND
    rate = environment.rate or round(load_share * capacity / COPY_COUNT / WRITE_BYTES)
    load_options: Json = {"compressible_percent": 0, "volume_skew": 0, "log_fraction": 0} | environment.load_overrides
    with environment.start_cluster(LAYOUT, journal_size=JOURNAL_BYTES, splitter_spill="auto") as cluster:
        cluster.run_admin_command("group", "update", "group0", thinned_size=0, yes=True)
        wait_for_replication(cluster)
        with contextlib.ExitStack() as stack:
            stack.enter_context(
                limit_received_bytes(cluster, APPLIANCE_BYTES_PER_SECOND, {FAULTY_APPLIANCE: faulty_share})
            )
            sampler = stack.enter_context(LagSampler(cluster, ["group0"], LAG_SAMPLE_SECONDS))
            load = cluster.start_load(rate=rate, **load_options)
            time.sleep(WARMUP_SECONDS)
            start_seconds = time.monotonic()
            inject_fault(cluster)
            result: Json = {"recovery_seconds": measure_recovery_seconds(sampler, minimum_seconds)}
            result |= sampler.summarize_lag(start_seconds, time.monotonic())
            load.stop_load()
        events = cluster.run_admin_command("event", "list", limit=1000)["events"]
        result["event_counts"] = collections.Counter(
            cause for event in events for cause in COUNTED_EVENT_CAUSES if cause in event["message"]
        )
        return result | {"restore": verify_restore(cluster)}


def run_stall_at_high_load(environment: Environment) -> Json:
    """A recovery appliance is frozen for 30 s, at 80% of what the site can receive. Needs root."""

    def stall_appliance(cluster: Cluster) -> None:
        cluster.suspend_nodes(FAULTY_APPLIANCE)
        time.sleep(STALL_SECONDS)
        cluster.resume_nodes(FAULTY_APPLIANCE)

    return measure_fault(environment, HIGH_LOAD_SHARE, stall_appliance)


def run_loss_at_high_load(environment: Environment) -> Json:
    """The same, but the appliance is killed. Needs root."""
    return measure_fault(environment, HIGH_LOAD_SHARE, lambda cluster: cluster.kill_nodes(FAULTY_APPLIANCE))


def run_slow_appliance(environment: Environment) -> Json:
    """The catch-up after a link cut of 40 s, if one appliance receives at half the others' speed. Needs root."""

    def cut_link(cluster: Cluster) -> None:
        cluster.set_link(down=True)
        time.sleep(LINK_CUT_SECONDS)
        cluster.set_link(up=True)

    return measure_fault(environment, LINK_CUT_LOAD_SHARE, cut_link, SLOW_APPLIANCE_SHARE, minimum_seconds=0)
