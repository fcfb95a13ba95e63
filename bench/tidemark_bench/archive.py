"""The scenarios with an archive."""

import contextlib
import os
import random
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster, Json, Load, check_image, connect_nbd
from harness.archive import Archive
from harness.processes import get_resident_bytes
from harness.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, S3Server

from .environment import SMALL_SITE_LAYOUT, WRITE_BYTES, Environment, report_progress, verify_restore
from .lag import get_quantile
from .latency_proxy import LatencyProxy
from .throughput import fill_journal, search_highest_rate
from .trial import WARMUP_SECONDS, is_sustained, run_trial

ARCHIVE_URL = "s3://archive"
REQUEST_LATENCY_SECONDS = 0.03
TRIAL_SECONDS = 20
MAXIMUM_ARCHIVE_LAG_SECONDS = 10
EXPORTED_VOLUME_BYTES = 4 << 30
FIRST_READ_COUNT = 5
MEMORY_ROUND_COUNT = 10
MEMORY_ROUND_WRITE_COUNT = 400_000


@contextlib.contextmanager
def start_store(environment: Environment) -> Iterator[tuple[S3Server, LatencyProxy]]:
    """Later processes reach the server through the proxy."""
    with environment.create_directory() as directory, S3Server(directory) as server:
        with LatencyProxy(server.environment["AWS_ENDPOINT_URL"], REQUEST_LATENCY_SECONDS) as proxy:
            os.environ.update(server.environment, AWS_ENDPOINT_URL=proxy.url)
            yield server, proxy


def wait_for_archive(cluster: Cluster) -> Json:
    return Archive(cluster, ARCHIVE_URL).wait_for_point(cluster.create_bookmark(timeout="280s")["point"])


def verify_export(cluster: Cluster) -> Json:
    wait_for_archive(cluster)
    with Archive(cluster, ARCHIVE_URL).export_point("latest") as image:
        return {"checked_bytes": check_image(image, cluster.loads, all_acknowledged=True)["checked_bytes"]}


def sample_archive_lag(cluster: Cluster, duration_seconds: float) -> Json:
    lags = []
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        status = cluster.get_group_status(site="recovery")["archive"]
        lags.append(status["lag_seconds"])
        time.sleep(0.2)
    return {"archive_lag_p99_seconds": round(get_quantile(lags, 0.99), 1), "archive_gap_count": len(status["gaps"])}


def run_archive_rate(environment: Environment) -> Json:
    """The highest sustained rate without and with an archive in MinIO, and the lag of that archive."""
    duration_seconds = (environment.duration_seconds or TRIAL_SECONDS) + WARMUP_SECONDS

    def run_rate(rate: int, archive_url: str | None) -> Json:
        with start_store(environment), environment.start_cluster(SMALL_SITE_LAYOUT, archive=archive_url) as cluster:

            def during_load(load: Load) -> Json:
                return sample_archive_lag(cluster, duration_seconds) if archive_url else {}

            fill_journal(environment, cluster)
            if archive_url:
                wait_for_archive(cluster)
            trial = run_trial(cluster, during_load, rate=rate, duration=duration_seconds, **environment.load_overrides)
            is_archived = trial.get("archive_lag_p99_seconds", 0) < MAXIMUM_ARCHIVE_LAG_SECONDS and not trial.get(
                "archive_gap_count"
            )
            trial = {"offered_rate": rate, "is_sustained": is_sustained(trial, rate) and is_archived} | trial
            report_progress("trial", trial)
            return trial | {"restore": verify_export(cluster) if archive_url else verify_restore(cluster)}

    return {
        "without_archive": search_highest_rate(environment, lambda rate: run_rate(rate, None)),
        "with_archive": search_highest_rate(environment, lambda rate: run_rate(rate, ARCHIVE_URL)),
    }


def measure_bulk_read_rate(server: S3Server, proxy: LatencyProxy) -> float:
    """Downloads every log object, 32 at a time. Returns bytes per second."""
    keys = [key for key, _ in server.list_versions("archive") if "-log-" in key]
    command = ["curl", "--no-progress-meter", "--fail", "--parallel", "--parallel-immediate", "--parallel-max", "32"]
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
    command += ["--write-out", "%{size_download} ", "--config", "-"]
    config = "".join(f"url = {proxy.url}/archive/{key}\noutput = {os.devnull}\n" for key in keys)
    start_time = time.monotonic()
    sizes = subprocess.run(command, input=config, text=True, check=True, stdout=subprocess.PIPE).stdout.split()
    return sum(map(int, sizes)) / (time.monotonic() - start_time)


def run_archive_export(environment: Environment) -> Json:
    """Exports a randomly written, incompressible volume from MinIO, beside that store's bulk read rate."""
    layout = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": EXPORTED_VOLUME_BYTES}
    options = environment.get_cluster_options(layout, archive=ARCHIVE_URL)
    load_options: Json = {
        "rate": environment.rate or 20_000,
        "write_size": WRITE_BYTES,
        "log_fraction": 0,
        "block_skew": 0,
        "compressible_percent": 0,
    }
    runs = []
    with start_store(environment) as (server, proxy), environment.create_directory() as directory, Cluster(
        directory
    ) as cluster:
        cluster.start_cluster(**options)
        cluster.run_load(count=options["volume_size"] // WRITE_BYTES, **(load_options | environment.load_overrides))
        archived_bytes = wait_for_archive(cluster)["bytes"]
        cluster.stop_cluster()
        for _ in range(3):
            bulk_rate = measure_bulk_read_rate(server, proxy)
            proxy.request_count = 0
            start_time = time.monotonic()
            with Archive(cluster, ARCHIVE_URL).export_point("latest") as image:
                seconds = time.monotonic() - start_time
                data_bytes = Path(image["volumes"][0]["path"]).stat().st_blocks * 512
                check_image(image, cluster.loads, all_acknowledged=True)
            runs.append(
                {
                    "bulk_mb_per_second": round(bulk_rate / 1e6),
                    "export_mb_per_second": round(data_bytes / seconds / 1e6),
                    "archive_mb_per_second": round(archived_bytes / seconds / 1e6),
                    "export_seconds": round(seconds, 2),
                    "request_count": proxy.request_count,
                }
            )
    return {"archived_bytes": archived_bytes, "exported_bytes": data_bytes, "runs": runs}


def run_archive_first_read(environment: Environment) -> Json:
    """The time from `image open` to the first read at random points that only the archive has, with cold caches."""
    layout = {"hosts": 2, "volumes_per_host": 2, "appliances": 1, "volume_size": 16 << 20}
    reads = []
    with start_store(environment) as (_, proxy), environment.start_cluster(
        layout, archive=ARCHIVE_URL, journal_size="32MiB"
    ) as cluster:
        first_point = cluster.create_bookmark()["point"]
        cluster.run_load(rate=environment.rate or 15_000, duration=environment.duration_seconds or 60)
        wait_for_archive(cluster)
        for point in cluster.sample_points(FIRST_READ_COUNT, after=first_point):
            cluster.stop_nodes("recovery0")
            cluster.start_nodes("recovery0")
            wait_for_archive(cluster)
            proxy.request_count = 0
            start_time = time.monotonic()
            with cluster.open_image(point) as image:
                with connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
                    handle.pread(WRITE_BYTES, random.randrange(0, handle.get_size(), WRITE_BYTES))
                reads.append({"seconds": round(time.monotonic() - start_time, 2), "request_count": proxy.request_count})
                check_image(image, cluster.loads)
            report_progress("read", reads[-1])
    return {"reads": reads}


def run_archive_snapshots(environment: Environment) -> Json:
    """The store's requests while the journal trims each snapshot's point before that snapshot is complete."""
    layout = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": EXPORTED_VOLUME_BYTES}
    options = environment.get_cluster_options(layout, archive=ARCHIVE_URL, retention="240s", journal_size="320MiB")
    with start_store(environment) as (server, proxy), environment.create_directory() as directory, Cluster(
        directory
    ) as cluster:
        cluster.start_cluster(**options)
        cluster.run_load(rate=environment.rate or 10_000, duration=environment.duration_seconds or 170, log_fraction=0)
        object_count = sum("-snapshot-" in key for key, _ in server.list_versions("archive"))
        return {
            "request_count": proxy.request_count,
            "snapshot_object_count": object_count,
            "restore": verify_export(cluster),
        }


def run_archive_memory(environment: Environment) -> Json:
    """The recovery appliance's resident memory while its archive grows tenfold."""
    layout = {"hosts": 2, "volumes_per_host": 2, "appliances": 1, "volume_size": 128 << 20}
    rounds = []
    with start_store(environment), environment.start_cluster(
        layout, archive=ARCHIVE_URL, journal_size="256MiB"
    ) as cluster:
        (appliance,) = cluster.get_nodes(role="appliance", site="recovery")
        for _ in range(MEMORY_ROUND_COUNT):
            cluster.run_load(count=MEMORY_ROUND_WRITE_COUNT, rate=environment.rate or 20_000)
            resident_bytes = get_resident_bytes(appliance["pid"])
            rounds.append(
                {"archive_mb": wait_for_archive(cluster)["bytes"] // 10**6, "resident_mb": resident_bytes // 10**6}
            )
            report_progress("round", rounds[-1])
        return {"rounds": rounds, "restore": verify_export(cluster)}
