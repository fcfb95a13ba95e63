"""The latency of writes, and the sequencer's load, with a delay between the hosts and the source appliances."""

import contextlib
import re
import socket
import subprocess
import time
import tomllib
from pathlib import Path
from typing import Iterator

from harness import Cluster, Json
from harness.commands import get_binary_path, run_command, write_json_file
from harness.processes import get_cpu_seconds

from .continuity import list_gaps
from .environment import FULL_SITE_LAYOUT, FULL_SITE_PEAK_RATE, Environment, report_progress, verify_restore

LAYOUT: Json = {"hosts": 4, "volumes_per_host": 1, "appliances": 2, "volume_size": 16 << 20}
SITE_ROUND_TRIP_US = 3000
UNLIMITED_BYTES_PER_SECOND = 10**11
HOST_RATE = FULL_SITE_PEAK_RATE // FULL_SITE_LAYOUT["hosts"]


@contextlib.contextmanager
def delay_source_appliances(cluster: Cluster) -> Iterator[None]:
    """Restarts the source appliances behind a second link shaper."""
    nodes = cluster.get_nodes(role="appliance", site="source")
    names = [node["name"] for node in nodes]
    cluster.stop_nodes(*names)
    routes = []
    for path in (Path(node["config"]) for node in nodes):
        target_address = tomllib.loads(path.read_text())["listen_address"]
        with socket.create_server((target_address.split(":")[0], 0)) as listener:
            address = "{}:{}".format(*listener.getsockname())
        path.write_text(re.sub("(?m)^address = .*", f'address = "{address}"', path.read_text()))
        routes.append({"listen_address": address, "target_address": target_address, "is_target_at_recovery_site": True})
    settings = {"is_up": True, "round_trip_us": SITE_ROUND_TRIP_US, "bytes_per_second": UNLIMITED_BYTES_PER_SECOND}
    config_path = write_json_file(cluster.directory, settings | {"routes": routes})
    with subprocess.Popen([get_binary_path("tidemark"), "cluster", "run-link", config_path]) as shaper:
        try:
            cluster.start_nodes(*names)
            cluster.wait_for_group_status(health="ok")
            yield
        finally:
            shaper.terminate()


def count_packets(pid: int) -> int:
    """Returns the segments that the open TCP connections of process `pid` have sent and received."""
    lines = [line for line in run_command("ss", "-HOtinp").splitlines() if f"pid={pid}," in line]
    return sum(int(count) for line in lines for count in re.findall(r" segs_(?:in|out):(\d+)", line))


def measure_load(cluster: Cluster, seconds: float, load_options: Json) -> Json:
    pid = cluster.get_node(cluster.get_group_status()["sequencer"])["pid"]
    initial_packet_count, initial_cpu_seconds = count_packets(pid), get_cpu_seconds(pid)
    summary = cluster.start_load(duration=seconds, **load_options).wait_for_summary()
    return {
        "writes_per_second": round(summary["acknowledged_writes"] / seconds),
        **{name: summary["write_latency"][name] for name in ["p50_us", "p99_us", "p999_us", "max_us"]},
        "sequencer_packets_per_second": round((count_packets(pid) - initial_packet_count) / seconds),
        "sequencer_cores": round((get_cpu_seconds(pid) - initial_cpu_seconds) / seconds, 2),
    }


def run_grant_latency(environment: Environment) -> Json:
    """Write latency and the sequencer's packets at the full site's rate per host, with 3 ms inside the site."""
    rate = environment.rate or HOST_RATE * environment.get_cluster_options(LAYOUT)["hosts"]
    loads: dict[str, Json] = {"open_loop": {"rate": rate, "volume_skew": 0, "batch_interval_us": 20}}
    loads |= {f"depth_{depth}": {"queue_depth": depth} for depth in [1, 4, 32]}
    result: Json = {}
    with environment.start_cluster(LAYOUT) as cluster, delay_source_appliances(cluster):
        time.sleep(2)
        start_time = time.time()
        for name, options in loads.items():
            options |= {"write_size": 512} | environment.load_overrides
            result[name] = measure_load(cluster, environment.duration_seconds or 10, options)
            report_progress(name, result[name])
        return result | {"restore": verify_restore(cluster), "gap_count": len(list_gaps(cluster, start_time))}
