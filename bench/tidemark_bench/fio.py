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


def run_fio(volumes: list[Json], size_bytes: int, *, direction: object = "write", **options: object) -> Json:
    """Runs one job per volume, and returns the count, rate and latency of the requests in `direction`."""
    command = build_fio_command(volumes, size_bytes, **({"rw": f"rand{direction}"} | options))
    output = run_command(*command, timeout_seconds=LOAD_TIMEOUT_SECONDS)
    (job,) = json.loads(output[output.index("{") :])["jobs"]
    percentiles = job[direction]["lat_ns"]["percentile"]
    return {
        f"{direction}_count": job[direction]["total_ios"],
        f"{direction}s_per_second": round(job[direction]["iops"]),
        f"{direction}_p50_us": round(percentiles["50.000000"] / 1000),
        f"{direction}_p99_us": round(percentiles["99.000000"] / 1000),
    }
