"""Loads this machine's volumes with stock fio: random 8 KiB writes that compress to half."""

import json
import subprocess
from dataclasses import dataclass
from typing import Any

from .deployment import Layout

DATA_OPTIONS = ["--refill_buffers", "--buffer_compress_percentage=50", "--randrepeat=0"]
LATENCY_PERCENTILES = {"p50": "50.000000", "p99": "99.000000", "p999": "99.900000"}


@dataclass
class FioLoad:
    writes_per_second: int  # Of all machines together.
    seconds: int
    range_bytes: int | None  # None is the whole volume.
    distribution: str
    queue_depth: int  # Per volume.


def run_fio(options: list[str]) -> dict[str, Any]:
    """Returns the write statistics of all jobs together."""
    command = ["fio", "--output-format=json", "--group_reporting", "--thread", *DATA_OPTIONS, *options]
    output = subprocess.check_output(command, text=True)
    # The nbd engine logs each connection before the report.
    statistics: dict[str, Any] = json.loads(output[output.index("{") :])["jobs"][0]["write"]
    return statistics


def fill_volumes(layout: Layout, machine: str, filled_bytes: int) -> None:
    for volume in layout.list_machine_volumes(machine):
        with open(volume["path"], "xb") as file:
            file.truncate(layout.volume_bytes)
        options = ["--rw=write", "--bs=1M", "--direct=1", "--fallocate=none", f"--size={filled_bytes}"]
        run_fio([*options, "--name=fill", f"--filename={volume['path']}"])


def run_fio_load(layout: Layout, machine: str, load: FioLoad) -> dict[str, float]:
    """Returns this machine's write rate and latency. After a stall, fio exceeds its rate until it has caught up."""
    volume_count = len(layout.list_nodes(role="splitter")) * layout.volumes_per_host
    options = [
        "--ioengine=nbd",
        "--rw=randwrite",
        "--bs=8k",
        "--norandommap",
        "--time_based",
        f"--runtime={load.seconds}",
        f"--size={load.range_bytes or layout.volume_bytes}",
        f"--random_distribution={load.distribution}",
        f"--iodepth={load.queue_depth}",
        f"--rate_iops={max(load.writes_per_second // volume_count, 1)}",
    ]
    for volume in layout.list_machine_volumes(machine):
        options += [f"--name={volume['name']}", f"--uri={volume['nbd_uri']}"]
    statistics = run_fio(options)
    latency = statistics["clat_ns"]
    latencies = {name: latency["percentile"][key] for name, key in LATENCY_PERCENTILES.items()}
    return {"writes_per_second": round(statistics["iops"])} | {
        f"latency_{name}_ms": round(nanoseconds / 1e6, 1)
        for name, nanoseconds in (latencies | {"max": latency["max"]}).items()
    }
