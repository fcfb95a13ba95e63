"""The site's load: half of the writes go to the large group. Each machine's volumes and blocks are skewed."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from ..machine import Machine
from .groups import LARGE_GROUP, Json, assign_volumes


@dataclass
class SiteLoad:
    writes_per_second: int  # Of all machines together.
    seconds: float
    working_set_bytes: int  # Of each volume.


def run_tool(command: list[str], volumes: list[Json]) -> Json:
    process = subprocess.run(command, input=json.dumps({"volumes": volumes}), text=True, stdout=subprocess.PIPE)
    result: Json = json.loads(process.stdout)
    return result | {"exit_status": process.returncode}


def run_load(machine: Machine, volumes: list[Json], load: SiteLoad, is_failed_over: bool) -> Json:
    """Writes the share of `volumes` in the load.

    Failed-over volumes have no other copy to compare with. Their writes go to a second, unwritten working set, which
    is then checked against the recorded history.
    """
    volumes_by_group = assign_volumes(machine.layout)
    large_names = {volume["name"] for volume in volumes_by_group.pop(LARGE_GROUP)}
    small_names = {volume["name"] for group_volumes in volumes_by_group.values() for volume in group_volumes}

    def run_part(part: str, names: set[str]) -> Json:
        selected = [volume for volume in volumes if volume["name"] in names]
        if not selected:
            return {}
        rate = load.writes_per_second / 2 * len(selected) / len(names)
        options = [f"--working-set={load.working_set_bytes}"]
        history_path = f"{machine.layout.data_directory}/{machine.nodes[0].name}-{part}.history"
        if is_failed_over:
            options += [f"--first-offset={load.working_set_bytes}", f"--history={history_path}"]
        command = ["tidemark-load", "--volumes=-", f"--rate={rate}", f"--duration={load.seconds}", *options]
        result = run_tool(command, selected)
        if is_failed_over:
            result["check"] = run_tool(["tidemark-check", "--image=-", "--all-acknowledged", *options], selected)
        return {part: result}

    with ThreadPoolExecutor() as executor:
        large, small = executor.map(run_part, ["large", "small"], [large_names, small_names])
    return large | small
