"""Sequential and random reads of test images through NBD, at several depths of the journal."""

import json
import os
from pathlib import Path

from harness import Cluster, Json, parse_point, run_command, wait_until

from .environment import WRITE_BYTES, Environment, report_progress, verify_restore, wait_for_replication
from .recovery import measure_seconds

LAYOUT: Json = {"hosts": 2, "volumes_per_host": 1, "appliances": 2, "volume_size": 1 << 30}
UNTRIMMED_JOURNAL_SIZE = "100GB"
WRITE_RATE = 60_000
RANDOM_READ_COUNT = 2_000
# The share of --journal-gb that has been written at each point.
POINT_DEPTHS = {"replica": 0.0, "old": 0.01, "middle": 0.5, "newest": 1.0}
CLIENT_OPTIONS: dict[str, list[str]] = {
    "nbdcopy": [],
    "one_request": ["--connections=1", "--requests=1", "--request-size=1048576"],
}


def evict_page_cache(directory: Path) -> None:
    for path in directory.glob("**/copies/**/*"):
        if path.is_file():
            with path.open("rb") as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def move_journal_to_replica(cluster: Cluster) -> None:
    point = parse_point(cluster.create_bookmark()["point"])
    cluster.run_admin_command("group", "update", "group0", retention="1s", yes=True)

    def is_trimmed() -> bool:
        status = cluster.get_group_status(site="recovery")
        return parse_point(status["oldest_point"]) > point and bool(status["journal_bytes"] < 1 << 20)

    wait_until(is_trimmed, "an empty journal")
    cluster.run_admin_command("group", "update", "group0", retention="24h")


def measure_read_rate(image: Json, options: list[str]) -> int:
    """Returns MB/s."""
    volumes = image["volumes"]
    seconds, _ = measure_seconds(
        lambda: [run_command("nbdcopy", "--no-extents", *options, volume["nbd_uri"], "null:") for volume in volumes]
    )
    return int(len(volumes) * LAYOUT["volume_size"] / seconds / 1e6)


def measure_random_reads(image: Json) -> Json:
    """Returns the latency of reads that are issued one at a time."""
    options = ["--rw=randread", f"--bs={WRITE_BYTES}", f"--number_ios={RANDOM_READ_COUNT}", "--output-format=json"]
    output = run_command("fio", "--name=job", "--ioengine=nbd", f"--uri={image['volumes'][0]['nbd_uri']}", *options)
    report = json.loads(output[output.index("{") :])  # The NBD engine prints a line before the report.
    nanoseconds = report["jobs"][0]["read"]["clat_ns"]["percentile"]
    return {f"random_cold_p{percent}_us": nanoseconds[f"{percent}.000000"] // 1000 for percent in [50, 99]}


def measure_image(environment: Environment, cluster: Cluster, point: str) -> Json:
    rates = {}
    with cluster.open_image(point) as image:
        for client, options in CLIENT_OPTIONS.items():
            evict_page_cache(environment.data_directory)
            rates[f"{client}_cold"] = measure_read_rate(image, options)
            rates[f"{client}_cached"] = measure_read_rate(image, options)
        evict_page_cache(environment.data_directory)
        return rates | measure_random_reads(image)


def run_image_reads(environment: Environment) -> Json:
    """Sequential MB/s and random read latency of the replica and later images, after --journal-gb. Use a disk."""
    with environment.start_cluster(LAYOUT, journal_size=UNTRIMMED_JOURNAL_SIZE) as cluster:
        move_journal_to_replica(cluster)
        points = {}
        written_count = 0
        for name, depth in POINT_DEPTHS.items():
            if count := round(depth * environment.journal_size_bytes / WRITE_BYTES) - written_count:
                cluster.run_load(count=count, rate=WRITE_RATE, **environment.load_overrides)
                written_count += count
            wait_for_replication(cluster)
            points[name] = cluster.create_bookmark()["point"]
        result = {}
        for name, point in points.items():
            result[name] = measure_image(environment, cluster, point)
            report_progress(name, result[name])
        return result | {"restore": verify_restore(cluster)}
