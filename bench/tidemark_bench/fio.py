"""Loads of stock fio, through its nbd engine."""

import json

from harness import Json, run_command

from .environment import WRITE_BYTES
from .trial import LOAD_TIMEOUT_SECONDS

DEFAULT_OPTIONS: Json = {
    "ioengine": "nbd",
    "rw": "randwrite",
    "bs": WRITE_BYTES,
    "random_distribution": "zipf:0.99",
    "norandommap": 1,
    "randrepeat": 0,
    "refill_buffers": 1,
    "buffer_compress_percentage": 50,
    "time_based": 1,
    "group_reporting": 1,
    "lat_percentiles": 1,
}


def build_fio_command(volumes: list[Json], size_bytes: int, **options: object) -> list[str]:
    arguments = [f"--{name}={value}" for name, value in (DEFAULT_OPTIONS | {"size": size_bytes} | options).items()]
    for volume in volumes:
        arguments += [f"--name={volume['name']}", f"--uri={volume['nbd_uri']}"]
    return ["fio", "--output-format=json", *arguments]


def run_fio(volumes: list[Json], size_bytes: int, **options: object) -> Json:
    """Runs one job per volume, and returns the writes' count, rate and latency."""
    output = run_command(*build_fio_command(volumes, size_bytes, **options), timeout_seconds=LOAD_TIMEOUT_SECONDS)
    (job,) = json.loads(output[output.index("{") :])["jobs"]
    percentiles = job["write"]["lat_ns"]["percentile"]
    return {
        "write_count": job["write"]["total_ios"],
        "writes_per_second": round(job["write"]["iops"]),
        "write_p50_us": round(percentiles["50.000000"] / 1000),
        "write_p99_us": round(percentiles["99.000000"] / 1000),
    }
