"""The headline on a disk, beside what that disk can do."""

import contextlib
import json
import mmap
import os
import re
import subprocess
import time
from pathlib import Path
from typing import Iterator

from harness import Cluster, Json

from .environment import SMALL_SITE_LAYOUT, WRITE_BYTES, Environment, fill_volumes, report_progress, verify_restore
from .throughput import measure_rate, search_highest_rate

FIRST_RATE = 15_000
IDLE_BYTES_PER_SECOND = 20_000_000
IDLE_TIMEOUT_SECONDS = 20
FIO_OPTIONS = ["--size=2g", "--runtime=4", "--time_based", "--direct=1", "--group_reporting", "--output-format=json"]
FIO_JOBS = {
    "sequential_writes": ["--rw=write", "--bs=1m", "--ioengine=libaio", "--iodepth=8", "--fdatasync=64"],
    "random_writes": ["--rw=randwrite", f"--bs={WRITE_BYTES}", "--ioengine=libaio", "--iodepth=64", "--end_fsync=1"],
    "durable_writes_1_thread": ["--rw=randwrite", f"--bs={WRITE_BYTES}", "--sync=dsync"],
    "durable_writes_32_threads": ["--rw=randwrite", f"--bs={WRITE_BYTES}", "--sync=dsync", "--numjobs=32"],
}


def run_fio(path: Path, options: list[str]) -> Json:
    command = ["fio", "--name=job", f"--filename={path}", "--overwrite=1", *FIO_OPTIONS, *options]
    writes = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)["jobs"][0]["write"]
    return {"per_second": round(writes["iops"]), "megabytes_per_second": round(writes["bw_bytes"] / 1e6)}


def measure_roofline(environment: Environment) -> Json:
    with environment.create_directory() as directory:
        roofline = {name: run_fio(directory / "file", options) for name, options in FIO_JOBS.items()}
    report_progress("roofline", roofline)
    return roofline


@contextlib.contextmanager
def limit_available_memory(limit_bytes: int | None) -> Iterator[None]:
    """Allocates the available memory beyond `limit_bytes`. The machine must have no swap space."""
    available_kibibytes = re.findall(r"MemAvailable:\s*(\d+)", Path("/proc/meminfo").read_text())[0]
    excess_bytes = 0 if limit_bytes is None else int(available_kibibytes) * 1024 - limit_bytes
    with mmap.mmap(-1, max(excess_bytes, 1), flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
        yield


def read_written_bytes() -> int:
    """Counts all disks of the machine."""
    return int(re.findall(r"pgpgout (\d+)", Path("/proc/vmstat").read_text())[0]) * 1024


def wait_for_idle_disk() -> None:
    """The trimming and writeback that an earlier trial left behind would otherwise count against the next one."""
    for _ in range(IDLE_TIMEOUT_SECONDS):
        initial_bytes = read_written_bytes()
        os.sync()
        time.sleep(1)
        if read_written_bytes() - initial_bytes < IDLE_BYTES_PER_SECOND:
            return


def search_on_disk(environment: Environment, cluster: Cluster, **load_options: object) -> Json:
    def run_rate(rate: int) -> Json:
        wait_for_idle_disk()
        return measure_rate(environment, cluster, rate, **load_options)

    return search_highest_rate(environment, run_rate, FIRST_RATE)


def run_disk(environment: Environment) -> Json:
    """The headline without and with FUA log writes, beside fio; for --data-directory on a disk, and --memory-gb."""
    result = {"roofline": measure_roofline(environment)}
    with limit_available_memory(environment.memory_bytes), environment.start_cluster(SMALL_SITE_LAYOUT) as cluster:
        # The second fill makes the journal trim, which allocates the replica files.
        fill_volumes(cluster)
        result["without_fua"] = search_on_disk(environment, cluster)
        result["with_fua"] = search_on_disk(environment, cluster, fua_logs=True)
        return result | {"restore": verify_restore(cluster)}
