"""The scenarios that search for, or step through, open-loop write rates."""

from pathlib import Path
from typing import Callable

from harness import Cluster, Json

from .environment import (
    SMALL_SITE_LAYOUT,
    WRITE_BYTES,
    Environment,
    report_progress,
    verify_restore,
    wait_for_replication,
)
from .trial import WARMUP_SECONDS, is_sustained, run_trial

FIRST_RATE = 75_000
MINIMUM_RATE = 1000
RATE_GROWTH_FACTOR = 1.5
RATE_RESOLUTION = 0.05
TRIAL_SECONDS = 10
JOURNAL_TURNOVER_COUNT = 1.1
HISTORY_TURNOVER_COUNT = 4
STORED_WRITE_BYTES = WRITE_BYTES // 2
FIXED_LENGTH_WRITE_COUNT = 2_000_000
UNTRIMMED_JOURNAL_SIZE = "100GB"
PLOT_PATH = Path("latency_and_lag.png")


def fill_journal(environment: Environment, cluster: Cluster) -> None:
    """Replaces the journal's content once, so that it is full and trimming, and the replica files are allocated."""
    write_count = round(JOURNAL_TURNOVER_COUNT * environment.journal_size_bytes / STORED_WRITE_BYTES)
    cluster.run_load(count=write_count, rate=FIRST_RATE, volume_skew=0)
    wait_for_replication(cluster)


def fill_thinned_history(environment: Environment, cluster: Cluster) -> None:
    """Writes until the kept points have reached thinned_size, after which the copies reuse their files."""
    thinned_bytes = environment.journal_size_bytes + sum(volume["size_bytes"] for volume in cluster.get_volumes())
    cluster.run_load(count=HISTORY_TURNOVER_COUNT * thinned_bytes // STORED_WRITE_BYTES, rate=2 * FIRST_RATE)
    wait_for_replication(cluster)


def measure_rate(environment: Environment, cluster: Cluster, rate: int, **load_options: object) -> Json:
    load_options = {"duration": (environment.duration_seconds or TRIAL_SECONDS) + WARMUP_SECONDS} | load_options
    trial = run_trial(cluster, None, rate=rate, **(load_options | environment.load_overrides))
    trial = {"offered_rate": rate, "is_sustained": is_sustained(trial, rate)} | trial
    report_progress("trial", trial)
    return trial


def search_highest_rate(
    environment: Environment, run_rate: Callable[[int], Json], first_rate: int = FIRST_RATE
) -> Json:
    """Raises the rate until it is not sustained, then bisects. Returns the best trial, or the only one of --rate."""
    if environment.rate:
        return run_rate(environment.rate)
    best_trial: Json = {"offered_rate": 0, "is_sustained": False}
    failed_rate = None
    rate = first_rate
    while rate >= MINIMUM_RATE:
        trial = run_rate(rate)
        if trial["is_sustained"]:
            best_trial = trial
        else:
            failed_rate = rate
        if failed_rate is None:
            rate = round(rate * RATE_GROWTH_FACTOR)
        elif best_trial["offered_rate"] >= failed_rate * (1 - RATE_RESOLUTION):
            break
        else:
            rate = (best_trial["offered_rate"] + failed_rate) // 2
    return best_trial | {"lowest_failed_rate": failed_rate}


def run_headline(environment: Environment) -> Json:
    """The highest sustained rate of 8 KiB writes for one multi-host group, with a full journal that is trimming."""
    with environment.start_cluster(SMALL_SITE_LAYOUT) as cluster:
        fill_journal(environment, cluster)
        fill_thinned_history(environment, cluster)
        result = search_highest_rate(environment, lambda rate: measure_rate(environment, cluster, rate))
        return result | {"restore": verify_restore(cluster)}


def run_fixed_length(environment: Environment) -> Json:
    """The headline without trimming: each trial is 2 million writes on a new deployment."""

    def run_rate(rate: int) -> Json:
        with environment.start_cluster(SMALL_SITE_LAYOUT, journal_size=UNTRIMMED_JOURNAL_SIZE) as cluster:
            trial = measure_rate(environment, cluster, rate, duration=None, count=FIXED_LENGTH_WRITE_COUNT)
            return trial | {"restore": verify_restore(cluster)}

    return search_highest_rate(environment, run_rate)


def plot_trials(trials: list[Json]) -> None:
    from matplotlib.figure import Figure  # type: ignore[import]  # Slow to import, and only needed here.

    figure = Figure(figsize=(10, 4), layout="constrained")
    rates = [trial["writes_per_second"] / 1000 for trial in trials]
    panels = [
        ("Host write latency (µs)", {"p50": "write_p50_us", "p99": "write_p99_us", "p99.9": "write_p999_us"}),
        ("Lag (ms)", {"p50": "lag_p50_ms", "p99": "lag_p99_ms"}),
    ]
    for axes, (title, fields) in zip(figure.subplots(1, 2), panels):
        for label, field in fields.items():
            axes.plot(rates, [trial[field] for trial in trials], marker="o", label=label)
        axes.set(title=title, xlabel="Thousand 8 KiB writes per second", yscale="log")
        axes.grid(which="both", alpha=0.3)
        axes.legend()
    figure.savefig(PLOT_PATH, dpi=100)


def run_sweep(environment: Environment) -> Json:
    """Latency and lag against load, in steps of --rate until one is not sustained; writes latency_and_lag.png."""
    trials: list[Json] = []
    with environment.start_cluster(SMALL_SITE_LAYOUT) as cluster:
        fill_journal(environment, cluster)
        fill_thinned_history(environment, cluster)
        while not trials or trials[-1]["is_sustained"]:
            trials.append(measure_rate(environment, cluster, (len(trials) + 1) * (environment.rate or 40_000)))
        restore = verify_restore(cluster)
    plot_trials(trials)
    return {"trials": trials, "plot": str(PLOT_PATH), "restore": restore}
