"""The scenarios on the full site: 40 hosts, 600 volumes and 8 appliances per site."""

import contextlib
import math
import time
from typing import Iterator

from harness import Cluster, Json, Load, parse_time, wait_until

from .environment import (
    FULL_SITE_LAYOUT,
    FULL_SITE_PEAK_RATE,
    WRITE_BYTES,
    Environment,
    report_progress,
    verify_restore,
)
from .peers import measure_nbdkit
from .threads import measure_threads
from .throughput import fill_journal
from .trial import WARMUP_SECONDS, read_cpu_seconds, run_trial, summarize_latency

PEAK_SECONDS = 600
UNREPLICATED_SECONDS = 30
DATABASE_SECONDS = 120
DATABASE_READ_FRACTION = 0.3
CHECKPOINT_PERIOD_SECONDS = 20
BURST_BYTES_PER_SECOND = 3_000_000_000
BURST_WRITE_BYTES = 64 << 10
BURST_SECONDS = 20
LINK_CUT_SECONDS = 20
RESUME_TIMEOUT_SECONDS = 180
FAULT_DELAY_SECONDS = 4


def get_peak_options(environment: Environment, **options: object) -> Json:
    rate = environment.rate or FULL_SITE_PEAK_RATE
    return {"rate": rate, "compressible_percent": 0} | options | environment.load_overrides


@contextlib.contextmanager
def start_full_site(environment: Environment, group_count: int = 1) -> Iterator[Cluster]:
    """Yields a deployment whose journals are full. The groups share the journal size equally."""
    journal_size = environment.journal_size_bytes // group_count
    with environment.start_cluster(FULL_SITE_LAYOUT, groups=group_count, journal_size=journal_size) as cluster:
        fill_journal(environment, cluster)
        yield cluster


def summarize_peak(trial: Json, nbdkit: Json) -> Json:
    """The figures that have targets. An excess is Tidemark's latency minus nbdkit's."""
    summary = {name: trial[name] for name in ["writes_per_second", "lag_p99_ms", "lag_max_ms", "gap_count"]}
    for kind in ["write", "log_write"]:
        for quantile in ["p99", "p999"]:
            field = f"{kind}_{quantile}_us"
            summary[f"{kind}_{quantile}_excess_us"] = trial[field] - nbdkit[field]
    return summary


def profile_load(cluster: Cluster, duration_seconds: float) -> Json:
    """Measures the threads during the middle half of a load that has just started."""
    time.sleep(duration_seconds / 4)
    return measure_threads(cluster, duration_seconds / 2)


def measure_peak(environment: Environment, group_count: int) -> Json:
    duration_seconds = (environment.duration_seconds or PEAK_SECONDS) + WARMUP_SECONDS
    options = get_peak_options(environment, duration=min(duration_seconds, UNREPLICATED_SECONDS))
    nbdkit = measure_nbdkit(environment, FULL_SITE_LAYOUT, **options)
    report_progress("nbdkit", nbdkit)
    with start_full_site(environment, group_count) as cluster:
        options = get_peak_options(environment, duration=duration_seconds)
        trial = run_trial(cluster, lambda _: profile_load(cluster, duration_seconds), **options)
        report_progress("tidemark", trial)
        restore = verify_restore(cluster)
    return {"nbdkit": nbdkit, "tidemark": trial, "restore": restore, "summary": summarize_peak(trial, nbdkit)}


def run_peak(environment: Environment) -> Json:
    """The peak for 10 minutes as one group, beside unreplicated nbdkit."""
    return measure_peak(environment, group_count=1)


def run_peak_with_forty_groups(environment: Environment) -> Json:
    """The same with one group per host."""
    return measure_peak(environment, group_count=40)


def run_database_mix(environment: Environment) -> Json:
    """The peak for 2 minutes as FUA log commits, partial page changes, reads and checkpoints, beside nbdkit."""
    rate = (environment.rate or FULL_SITE_PEAK_RATE) / (1 - DATABASE_READ_FRACTION)
    # A checkpoint doubles the rate for a quarter of each period, and `rate` is the mean.
    period = [f"{CHECKPOINT_PERIOD_SECONDS * 0.75}:{rate * 0.8}", f"{CHECKPOINT_PERIOD_SECONDS * 0.25}:{rate * 1.6}"]
    period_count = math.ceil((environment.duration_seconds or DATABASE_SECONDS) / CHECKPOINT_PERIOD_SECONDS)
    options: Json = {
        "phase": period * period_count,
        "fua_logs": True,
        "read_fraction": DATABASE_READ_FRACTION,
        "flush_fraction": 0.001,
        "unchanged_percent": 90,
    }
    options |= environment.load_overrides
    nbdkit = measure_nbdkit(environment, FULL_SITE_LAYOUT, **(options | {"phase": period}))
    with start_full_site(environment) as cluster:
        trial = run_trial(cluster, lambda _: profile_load(cluster, period_count * CHECKPOINT_PERIOD_SECONDS), **options)
        restore = verify_restore(cluster)
    return {"nbdkit": nbdkit, "tidemark": trial, "restore": restore, "summary": summarize_peak(trial, nbdkit)}


def inject_burst(environment: Environment, cluster: Cluster, peak_load: Load, compressible_percent: int) -> Json:
    """Raises the total to the burst rate, then waits for a point from after the burst while the peak continues."""
    time.sleep(FAULT_DELAY_SECONDS)
    peak_rate = environment.rate or FULL_SITE_PEAK_RATE  # A lower one scales the burst too.
    extra_bytes_per_second = BURST_BYTES_PER_SECOND * peak_rate // FULL_SITE_PEAK_RATE - peak_rate * WRITE_BYTES
    duration_seconds = environment.duration_seconds or BURST_SECONDS
    burst_load = cluster.start_load(
        rate=extra_bytes_per_second // BURST_WRITE_BYTES,
        duration=duration_seconds,
        write_size=BURST_WRITE_BYTES,
        compressible_percent=compressible_percent,
        seed=2,
        threads=4,
    )
    profile = profile_load(cluster, duration_seconds)
    return {"burst": summarize_latency(burst_load.wait_for_summary())} | measure_catch_up(cluster, peak_load) | profile


def measure_catch_up(cluster: Cluster, peak_load: Load) -> Json:
    """Waits for a point from after this call, then ends the load."""
    end_time = time.time()

    def has_new_point() -> bool:
        return parse_time(cluster.list_points()["ranges"][-1]["last_time"]) > end_time

    try:
        wait_until(has_new_point, "a point after the fault", RESUME_TIMEOUT_SECONDS)
        resume_seconds = round(time.time() - end_time, 1)
    except TimeoutError:
        resume_seconds = None
    time.sleep(1)  # The lag sampler sees the gap once it has ended.
    peak_load.stop_load()
    return {"seconds_until_points_resume": resume_seconds}


def measure_burst(environment: Environment, compressible_percent: int) -> Json:
    with start_full_site(environment) as cluster:
        result = run_trial(
            cluster,
            lambda load: inject_burst(environment, cluster, load, compressible_percent),
            **get_peak_options(environment, compressible_percent=compressible_percent),
        )
        # These would divide the cost of both loads by the writes of one.
        result = {name: value for name, value in result.items() if "_per_write" not in name and "cpu" not in name}
        return result | {"restore": verify_restore(cluster)}


def run_burst(environment: Environment) -> Json:
    """From the peak to 3 GB/s for 20 s with 64 KiB writes, all data compressing 2:1."""
    return measure_burst(environment, compressible_percent=50)


def run_incompressible_burst(environment: Environment) -> Json:
    """The same burst with incompressible data, which exceeds the link; the peak continues afterwards."""
    return measure_burst(environment, compressible_percent=0)


def run_link_cut(environment: Environment) -> Json:
    """The link is down for 20 s at the peak, with data that compresses 2:1."""

    def cut_link(cluster: Cluster, peak_load: Load) -> Json:
        time.sleep(FAULT_DELAY_SECONDS)
        cluster.set_link(down=True)
        time.sleep(environment.duration_seconds or LINK_CUT_SECONDS)
        cluster.set_link(up=True)
        return measure_catch_up(cluster, peak_load)

    with environment.start_cluster(FULL_SITE_LAYOUT) as cluster:
        options = get_peak_options(environment, compressible_percent=50)
        return run_trial(cluster, lambda load: cut_link(cluster, load), **options) | {
            "restore": verify_restore(cluster)
        }


def measure_appliance_loss(environment: Environment, cluster: Cluster, name: str) -> Json:
    def kill_appliance(load: Load) -> Json:
        time.sleep(FAULT_DELAY_SECONDS)
        cluster.kill_nodes(name)
        return {"killed_node": name}

    options = get_peak_options(environment, duration=FAULT_DELAY_SECONDS + (environment.duration_seconds or 10))
    trial = run_trial(cluster, kill_appliance, **options)
    cluster.start_nodes(name)
    cluster.wait_for_group_status(timeout_seconds=600, state="replicating", degraded=False)
    # The CPU time of the killed process is lost.
    trial = {field: value for field, value in trial.items() if "cpu" not in field}
    report_progress(name, trial)
    return trial


def run_appliance_loss(environment: Environment) -> Json:
    """SIGKILL of a relay, of the sequencer's appliance and of a recovery appliance, each at the peak."""
    with start_full_site(environment) as cluster:
        sequencer = cluster.get_group_status()["sequencer"]
        relay = next(name for name in cluster.get_node_names(role="appliance", site="source") if name != sequencer)
        victims = {"relay": relay, "sequencer": sequencer, "recovery_appliance": "recovery0"}
        results = {role: measure_appliance_loss(environment, cluster, name) for role, name in victims.items()}
        return results | {"restore": verify_restore(cluster)}


def run_idle(environment: Environment) -> Json:
    """The cores that the full site uses without load."""
    duration_seconds = environment.duration_seconds or 30
    with environment.start_cluster(FULL_SITE_LAYOUT) as cluster:
        time.sleep(10)  # The fill is still being applied to the replicas.
        initial_cpu_seconds = read_cpu_seconds(cluster)
        time.sleep(duration_seconds)
        cores = {
            kind: round((seconds - initial_cpu_seconds[kind]) / duration_seconds, 3)
            for kind, seconds in read_cpu_seconds(cluster).items()
        }
    return {"cores": round(sum(cores.values()), 3), "cores_by_role": cores}
