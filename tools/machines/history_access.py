"""Times access to a group's history. Runs on a recovery machine, whose appliance serves every export."""

import json
import re
import signal
import subprocess
import sys
import time
from typing import Any

from .deployment import Layout
from .machine import Machine

Json = dict[str, Any]
# The share of the offered points that precede the image.
IMAGE_POSITIONS = {"oldest": 0.0, "middle": 0.5, "newest": 1.0}
RANDOM_READ_COUNT = 2000
SEQUENTIAL_READ_VOLUME_COUNT = 8


def select_point(layout: Layout, group: str, position: str) -> str:
    ranges = []
    for entry in layout.run_checked_command("point", "list", group)["ranges"]:
        term, first_index = entry["first"].split(".")
        ranges.append((term, range(int(first_index), int(entry["last"].split(".")[1]) + 1)))
    offset = round((sum(len(indexes) for _, indexes in ranges) - 1) * IMAGE_POSITIONS[position])
    for term, indexes in ranges:
        if offset < len(indexes):
            return f"{term}.{indexes[offset]}"
        offset -= len(indexes)
    sys.exit(f"group={group} offers no point")


def list_local_exports(machine: Machine, image: Json) -> list[Json]:
    """Returns the image's volumes, with URIs that name this machine's appliance."""
    socket_path = machine.layout.get_socket_path(machine.nodes[0])
    return [
        volume | {"nbd_uri": re.sub("socket=.*", f"socket={socket_path}", volume["nbd_uri"])}
        for volume in image["volumes"]
    ]


def measure_random_reads(volumes: list[Json]) -> Json:
    """Reads 8 KiB at uniform addresses, at a rate that leaves the reads independent."""
    options = ["--read-fraction=1", "--log-fraction=0", "--volume-skew=0", "--block-skew=0", "--rate=100"]
    command = ["tidemark-load", "--volumes=-", f"--count={RANDOM_READ_COUNT}", *options]
    output = subprocess.check_output(command, input=json.dumps({"volumes": volumes}), text=True)
    latency: Json = json.loads(output)["read_latency"]
    return latency


def measure_sequential_reads(volumes: list[Json], volume_bytes: int) -> int:
    """Returns the bytes per second of copying volumes, one after another."""
    start_time = time.monotonic()
    for volume in volumes:
        subprocess.run(["nbdcopy", "--no-extents", volume["nbd_uri"], "null:"], check=True)
    return round(len(volumes) * volume_bytes / (time.monotonic() - start_time))


def measure_image(machine: Machine, group: str, position: str) -> Json:
    layout = machine.layout
    point = select_point(layout, group, position)
    start_time = time.monotonic()
    image = layout.run_checked_command("image", "open", group, "--at", point)
    open_seconds = round(time.monotonic() - start_time, 3)
    volumes = list_local_exports(machine, image)
    try:
        sampled_volumes = volumes[:: max(1, len(volumes) // SEQUENTIAL_READ_VOLUME_COUNT)]
        return {
            "journal_bytes": layout.run_checked_command("group", "status", group)["journal_bytes"],
            "open_seconds": open_seconds,
            "random_read_latency": measure_random_reads(volumes),
            "sequential_bytes_per_second": measure_sequential_reads(sampled_volumes, layout.volume_bytes),
        }
    finally:
        layout.run_checked_command("image", "close", image["image"])


def measure_restart(machine: Machine, group: str) -> Json:
    """Kills and starts this machine's appliance, and waits until it serves a volume of a new image."""
    appliance = machine.nodes[0]
    image = machine.layout.run_checked_command("image", "open", group, "--at", "latest")
    machine.end_node(appliance, signal.SIGKILL)
    start_time = time.monotonic()
    machine.start_nodes(["appliance"])
    command = ["nbdcopy", list_local_exports(machine, image)[0]["nbd_uri"], "null:"]
    while subprocess.run(command, stderr=subprocess.DEVNULL).returncode != 0:
        time.sleep(0.02)
    result = {"serving_seconds": round(time.monotonic() - start_time, 3)}
    while machine.layout.run_admin_command("group", "status", group, "--site", "recovery").get("degraded") is not False:
        time.sleep(0.05)
    result["in_sync_seconds"] = round(time.monotonic() - start_time, 3)
    machine.layout.run_checked_command("image", "close", image["image"])
    return result
