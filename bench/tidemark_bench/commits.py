"""The scenarios in which clients wait for the recovery site: synchronous mode, test images and failed-over volumes."""

import contextlib
import re
import socket
import statistics
import time
import tomllib

from harness import Cluster, Json, Load, check_image, run_command, run_load
from harness.load import DEEP_QUEUE_OPTIONS
from harness.postgres import open_database

from .environment import LOAD_THREAD_COUNT, Environment, fill_volumes, report_progress, verify_restore
from .fio import run_fio
from .sparse_comparison import compare_newest_image
from .trial import WARMUP_SECONDS, read_cpu_seconds, summarize_latency

LAYOUT: Json = {"hosts": 8, "volumes_per_host": 1, "appliances": 4, "volume_size": 256 << 20}
SITE_LAYOUTS: dict[str, Json] = {
    "one_writer": {"hosts": 2, "volumes_per_host": 1, "appliances": 3, "volume_size": 16 << 20},
    "full_site": {"hosts": 40, "volumes_per_host": 1, "appliances": 8, "volume_size": 16 << 20},
}
DATABASE_LAYOUT: Json = {"hosts": 2, "volumes_per_host": 1, "appliances": 4, "volume_size": 512 << 20}
SHORT_ROUND_TRIP = "2ms"
QUEUE_DEPTHS = [1, 32]
TRIAL_SECONDS = 5
BACKGROUND_RATE_PER_HOST = 100
DATABASE_CLIENT_COUNTS = [1, 8]
ROUND_TRIP_SAMPLE_COUNT = 21


def get_trial_seconds(environment: Environment) -> int:
    return round(environment.duration_seconds or TRIAL_SECONDS)


def measure_round_trip_us(cluster: Cluster) -> int:
    """The median time in which a recovery appliance, behind the link, refuses bytes that are not a TLS handshake."""
    config = tomllib.loads((cluster.directory / "config" / "recovery0.toml").read_text())
    host, _, port = config["wan_address"].rpartition(":")
    samples = []
    for _ in range(ROUND_TRIP_SAMPLE_COUNT):
        with socket.create_connection((host, int(port)), timeout=10) as connection:
            time.sleep(0.02)  # The link opens its own connection.
            start_seconds = time.perf_counter()
            connection.sendall(bytes(64))
            with contextlib.suppress(ConnectionResetError):
                connection.recv(1)
            samples.append(time.perf_counter() - start_seconds)
    return round(statistics.median(samples) * 1e6)


def enter_synchronous_mode(cluster: Cluster) -> Json:
    cluster.set_link(rtt=SHORT_ROUND_TRIP)
    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    return {"round_trip_us": measure_round_trip_us(cluster)}


def measure_depths(environment: Environment, cluster: Cluster, volumes: list[Json], direction: str = "write") -> Json:
    results = {}
    for depth in QUEUE_DEPTHS:
        initial_cpu_seconds = sum(read_cpu_seconds(cluster).values())
        options: Json = {"iodepth": depth, "runtime": get_trial_seconds(environment)}
        result = run_fio(volumes, volumes[0]["size_bytes"], direction=direction, **options)
        cpu_seconds = sum(read_cpu_seconds(cluster).values()) - initial_cpu_seconds
        result["cpu_us_per_request"] = round(cpu_seconds / result.pop(f"{direction}_count") * 1e6)
        results[f"{direction}s_at_depth_{depth}"] = result
        report_progress(f"{direction}s_at_depth_{depth}", result)
    return results


def measure_exports(environment: Environment, cluster: Cluster, exports: Json) -> Json:
    """No file has what fio writes to `exports`, so tidemark-load first runs the same load, which is checked."""
    options: Json = {"queue_depth": QUEUE_DEPTHS[-1], "log_fraction": 0, "threads": LOAD_THREAD_COUNT}
    load = run_load(cluster.directory, exports["volumes"], duration=3, warmup=WARMUP_SECONDS, **options)
    check = check_image(exports, [*cluster.loads, load], all_acknowledged=True)
    checked_load = summarize_latency(load.wait_for_summary()) | {"checked_writes": check["checked_writes"]}
    report_progress("checked_load", checked_load)
    return (
        {"checked_load": checked_load}
        | measure_depths(environment, cluster, exports["volumes"])
        | measure_depths(environment, cluster, exports["volumes"], "read")
    )


def route_through_other_appliances(volumes: list[Json]) -> list[Json]:
    """Returns `volumes` with the address of another volume's primary, so that their requests are forwarded."""
    addresses = [volume["nbd_uri"].partition("socket=")[2] for volume in volumes]
    distinct_addresses = sorted(set(addresses))
    successors = dict(zip(distinct_addresses, distinct_addresses[1:] + distinct_addresses[:1]))
    return [
        volume | {"nbd_uri": volume["nbd_uri"].replace(address, successors[address])}
        for volume, address in zip(volumes, addresses)
    ]


def run_modes(environment: Environment) -> Json:
    """fio at depths 1 and 32 on a test image, in both modes, and on failed-over volumes. Takes about 2 minutes."""
    results: Json = {}
    with environment.start_cluster(LAYOUT) as cluster:
        with cluster.open_image() as image:
            results["test_image"] = measure_exports(environment, cluster, image)
        for mode in ["asynchronous", "synchronous"]:
            results[mode] = enter_synchronous_mode(cluster) if mode == "synchronous" else {}
            results[mode] |= measure_depths(environment, cluster, cluster.get_volumes())
            results[mode] |= compare_newest_image(cluster)
        cluster.run_admin_command("group", "set-mode", "group0", "async")
        cluster.loads.clear()
        fill_volumes(cluster)
        failover = cluster.fail_over()
        results["failed_over"] = measure_exports(environment, cluster, failover)
        results["forwarded"] = measure_depths(environment, cluster, route_through_other_appliances(failover["volumes"]))
    return results


def run_deep_queues(environment: Environment) -> Json:
    """Deep queues of reads and writes from a pausing client, on each kind of export. A missing reply fails it."""
    results: Json = {}
    with environment.start_cluster(LAYOUT) as cluster:

        def measure_deep_queues(name: str, volumes: list[Json]) -> None:
            options: Json = {"duration": get_trial_seconds(environment), "threads": LOAD_THREAD_COUNT}
            load = run_load(cluster.directory, volumes, **options, **DEEP_QUEUE_OPTIONS)
            results[name] = summarize_latency(load.wait_for_summary())
            report_progress(name, results[name])

        with cluster.open_image() as image:
            measure_deep_queues("test_image", image["volumes"])
        measure_deep_queues("asynchronous", cluster.get_volumes())
        enter_synchronous_mode(cluster)
        measure_deep_queues("synchronous", cluster.get_volumes())
        measure_deep_queues("failed_over", cluster.fail_over()["volumes"])
    return results


def measure_commits(environment: Environment, cluster: Cluster, volumes: list[Json], has_other_writers: bool) -> Json:
    """One write in flight on the first volume."""
    options: Json = {"duration": get_trial_seconds(environment) + WARMUP_SECONDS, "log_fraction": 0}
    other_loads: list[Load] = []
    if has_other_writers:
        other_loads.append(cluster.start_load(volumes[1:], rate=BACKGROUND_RATE_PER_HOST * len(volumes[1:]), **options))
    load = cluster.run_load(volumes[:1], queue_depth=1, warmup=WARMUP_SECONDS, **options)
    for other_load in other_loads:
        other_load.wait_for_summary()
    return summarize_latency(load.wait_for_summary())


def run_site_commit(environment: Environment) -> Json:
    """A synchronous and a failed-over commit: alone on 3 appliances, and on 8 beside 39 hosts at 100 writes/s."""
    results: Json = {}
    for name, layout in SITE_LAYOUTS.items():
        with environment.start_cluster(layout) as cluster:
            result = results[name] = enter_synchronous_mode(cluster)
            result["synchronous"] = measure_commits(environment, cluster, cluster.get_volumes(), name == "full_site")
            verify_restore(cluster)
            failover = cluster.fail_over()
            result["failed_over"] = measure_commits(environment, cluster, failover["volumes"], name == "full_site")
            result["checked_writes"] = check_image(failover, cluster.loads, all_acknowledged=True)["checked_writes"]
            report_progress(name, result)
    for mode in ["synchronous", "failed_over"]:
        latencies = [results[name][mode]["write_p50_us"] for name in SITE_LAYOUTS]
        results[f"{mode}_ratio"] = round(latencies[1] / latencies[0], 2)
    return results


def measure_database(environment: Environment, cluster: Cluster, volumes: list[Json], is_new: bool) -> Json:
    result = {}
    with open_database(cluster.directory, volumes, is_new) as database:
        result["initial_transactions"] = database.count_transactions()
        for client_count in DATABASE_CLIENT_COUNTS:
            options = [f"--client={client_count}", f"--time={2 * get_trial_seconds(environment)}"]
            command = ["pgbench", "--no-vacuum", "--protocol=prepared", *options]
            output = run_command(*database.format_client_command(*command))
            result[f"tps_with_{client_count}_clients"] = round(float(re.findall(r"tps = ([0-9.]+)", output)[0]))
        result["final_transactions"] = database.count_transactions()
        database.check_consistency()
    return result


def run_failed_over_database(environment: Environment) -> Json:
    """pgbench on asynchronous production volumes, and on the same volumes after a failover. Needs root."""
    with environment.start_cluster(DATABASE_LAYOUT) as cluster:
        production = measure_database(environment, cluster, cluster.get_volumes(), is_new=True)
        cluster.create_bookmark()
        failed_over = measure_database(environment, cluster, cluster.fail_over()["volumes"], is_new=False)
    if failed_over["initial_transactions"] != production["final_transactions"]:
        raise AssertionError(f"the failover has lost transactions: production={production} failed_over={failed_over}")
    ratios = {name: round(failed_over[name] / rate, 2) for name, rate in production.items() if name.startswith("tps")}
    return {"production": production, "failed_over": failed_over, "ratios": ratios}
