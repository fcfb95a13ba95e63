"""The settings of one benchmark run, and the deployments that it starts."""

import contextlib
import json
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

from harness import Cluster, Json, check_image

# 40 hosts with 600 volumes and 8 appliances per site, at a peak of 150,000 incompressible 8 KiB writes per second.
FULL_SITE_LAYOUT: Json = {"hosts": 40, "volumes_per_host": 15, "appliances": 8, "volume_size": 8 << 20}
FULL_SITE_PEAK_RATE = 150_000
SMALL_SITE_LAYOUT: Json = {"hosts": 8, "volumes_per_host": 4, "appliances": 4, "volume_size": 128 << 20}

WRITE_BYTES = 8192
LOAD_THREAD_COUNT = 4


def report_progress(label: str, fields: Json) -> None:
    print(f"{label}: {json.dumps(fields)}", file=sys.stderr, flush=True)


@dataclass
class Environment:
    """Fields that are None leave the choice to the scenario."""

    data_directory: Path
    journal_size_bytes: int
    duration_seconds: float | None
    rate: int | None
    memory_bytes: int | None
    cluster_overrides: Json
    load_overrides: Json
    binary_path: Path | None = None

    @contextlib.contextmanager
    def create_directory(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="tidemark-bench-", dir=self.data_directory) as directory:
            yield Path(directory)

    def get_cluster_options(self, layout: Json, **options: object) -> Json:
        return layout | {"journal_size": self.journal_size_bytes} | options | self.cluster_overrides

    @contextlib.contextmanager
    def start_cluster(self, layout: Json, **options: object) -> Iterator[Cluster]:
        """Yields a deployment whose volumes were written once, so that no measurement includes their allocation."""
        with self.create_directory() as directory, Cluster(directory, self.binary_path) as cluster:
            cluster.start_cluster(**self.get_cluster_options(layout, **options))
            fill_volumes(cluster)
            yield cluster


def fill_volumes(cluster: Cluster) -> None:
    # The fill uses the measured write size, so that the page cache holds folios of that size.
    cluster.run_load(fill=True, write_size=WRITE_BYTES, queue_depth=32, threads=LOAD_THREAD_COUNT)
    wait_for_replication(cluster)


def list_groups(cluster: Cluster) -> list[str]:
    return sorted({volume["group"] for volume in cluster.get_volumes()})


def wait_for_replication(cluster: Cluster) -> None:
    """Returns once every group offers a point that holds all acknowledged writes."""
    for group in list_groups(cluster):
        cluster.create_bookmark(group=group, timeout="280s")


def verify_restore(cluster: Cluster) -> Json:
    """Proves that each group's newest image holds every acknowledged write. The loads must have ended."""
    groups = list_groups(cluster)
    results = []
    for group in groups:
        with cluster.open_image(cluster.create_bookmark(group=group, timeout="280s")["point"], group) as image:
            results.append(check_image(image, cluster.loads, all_acknowledged=True, partial=len(groups) > 1))
    return {field: sum(result[field] for result in results) for field in ["checked_writes", "checked_bytes"]}
