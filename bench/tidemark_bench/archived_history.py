"""The scenarios that read archived points through a running site."""

import contextlib
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Json, check_image, connect_nbd, wait_until
from harness.archive import Archive
from harness.cluster import parse_point
from harness.restores import roll_back
from harness.volumes import hash_volumes

from .archive import ARCHIVE_URL, measure_bulk_read_rate, start_store, wait_for_archive
from .environment import WRITE_BYTES, Environment
from .lag import get_quantile
from .latency_proxy import LatencyProxy
from .trial import read_cpu_seconds

JOURNAL_BYTES = 4 << 20
CHECKED_POINT_COUNT = 1000
RESTORED_VOLUME_BYTES = 1 << 30
UNIFORM_LOAD: Json = {"write_size": WRITE_BYTES, "log_fraction": 0, "block_skew": 0, "compressible_percent": 0}


def run_archived_points(environment: Environment) -> Json:
    """Checks 1,000 random points of a history of 100 journals, and times each one's first read."""
    layout = {"hosts": 2, "volumes_per_host": 1, "appliances": 2, "volume_size": 4 << 20}
    with start_store(environment), environment.start_cluster(
        layout, archive=ARCHIVE_URL, journal_size=JOURNAL_BYTES
    ) as cluster:
        first_point = cluster.create_bookmark()["point"]
        cluster.run_load(count=100 * JOURNAL_BYTES // WRITE_BYTES, rate=environment.rate or 1000, **UNIFORM_LOAD)
        wait_for_archive(cluster)

        def check_point(point: str) -> float:
            start_time = time.monotonic()
            with cluster.open_image(point) as image:
                with connect_nbd(image["volumes"][0]["nbd_uri"]) as client:
                    client.pread(WRITE_BYTES, 0)
                seconds = time.monotonic() - start_time
                term, index = parse_point(point)
                with cluster.open_image(f"{term}.{index - 1}") as previous:
                    writes = cluster.list_writes(previous["point"], 1)
                    check_image(image, cluster.loads, previous=previous, writes=writes)
            return seconds

        with ThreadPoolExecutor(6) as executor:
            durations = list(executor.map(check_point, cluster.sample_points(CHECKED_POINT_COUNT, first_point)))
        return {
            "gap_count": len(cluster.list_points()["gaps"]),
            "exact_point_count": len(durations),
            "first_read_p50_seconds": round(get_quantile(durations, 0.5), 2),
            "first_read_maximum_seconds": round(max(durations), 2),
        }


@contextlib.contextmanager
def start_erased_cluster(environment: Environment) -> Iterator[tuple[Cluster, LatencyProxy, Json]]:
    """Erases a randomly written volume. Also yields the archived point before that, and the store's bulk rate."""
    layout = {"hosts": 1, "volumes_per_host": 1, "appliances": 2, "volume_size": RESTORED_VOLUME_BYTES}
    with start_store(environment) as (server, proxy), environment.start_cluster(
        layout, archive=ARCHIVE_URL, journal_size="32MiB"
    ) as cluster:
        cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
        cluster.run_load(count=RESTORED_VOLUME_BYTES // WRITE_BYTES, rate=environment.rate or 10_000, **UNIFORM_LOAD)
        point, expected_hashes = cluster.create_bookmark()["point"], cluster.hash_production()
        with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as client:
            client.zero(RESTORED_VOLUME_BYTES, 0)
            for _ in range(96):
                client.pwrite(os.urandom(1 << 20), 0)
        wait_for_archive(cluster)
        Archive(cluster, ARCHIVE_URL).wait_until_trimmed(point)
        bulk_rate = measure_bulk_read_rate(server, proxy)
        proxy.request_count = 0
        yield cluster, proxy, {"point": point, "hashes": expected_hashes, "bulk_mb_per_second": round(bulk_rate / 1e6)}


def run_archived_rollback(environment: Environment) -> Json:
    """Rolls back to an archived point of a randomly written volume that was erased."""
    with start_erased_cluster(environment) as (cluster, proxy, target):
        initial_cpu_seconds = sum(read_cpu_seconds(cluster).values())
        start_time = time.monotonic()
        roll_back(cluster, target["point"])
        seconds = time.monotonic() - start_time
        result = {
            "rollback_seconds": round(seconds, 1),
            "cpu_seconds": round(sum(read_cpu_seconds(cluster).values()) - initial_cpu_seconds, 1),
            "bulk_mb_per_second": target["bulk_mb_per_second"],
            "request_count": proxy.request_count,
        }
        assert cluster.hash_production() == target["hashes"]
        return result


def run_archived_failover(environment: Environment) -> Json:
    """Fails over to an archived point of a randomly written volume that was erased, and times the fetch."""
    with start_erased_cluster(environment) as (cluster, proxy, target):
        resync_bytes = cluster.get_group_status(site="recovery")["resync_bytes_total"]
        start_time = time.monotonic()
        served = cluster.fail_over(at=target["point"])
        serving_seconds = time.monotonic() - start_time
        wait_until(lambda: bool(cluster.get_group_status(site="recovery")["fetching_hosts"] == []), "the fetch", 600)
        seconds = time.monotonic() - start_time
        fetched_bytes = cluster.get_group_status(site="recovery")["resync_bytes_total"] - resync_bytes
        assert hash_volumes(served) == target["hashes"]
        return {
            "failover_seconds": round(serving_seconds, 2),
            "fetch_seconds": round(seconds, 1),
            "fetch_mb_per_second": round(fetched_bytes / seconds / 1e6),
            "bulk_mb_per_second": target["bulk_mb_per_second"],
            "request_count": proxy.request_count,
        }
