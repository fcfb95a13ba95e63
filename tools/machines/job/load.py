"""The load, and the checks of volumes against its histories.

Each host machine writes to its own volumes, except the last one of each host. The first host machine writes dependent
pairs to those, the probe volumes. That checks the write order across all hosts on one clock.
"""

import json
import re
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from ..deployment import Layout
from ..machine import Machine
from ..site.load import run_tool
from .records import GROUP, Json, append_record

MAIN_LOAD, PROBE_LOAD = "main-load", "probe-load"
PROBE_WORKING_SET_OPTION = "--working-set=1MiB"
PROBE_OPTIONS = ["--log-fraction=0.5", "--volume-skew=0", "--block-skew=0", "--write-size=4KiB"]
MAIN_THREAD_COUNT = 2
# Reads across the link are limited by its round trip.
CHECK_THREAD_COUNT = 35
ROLLBACK_BOOKMARK = "before-rollback"


@dataclass
class LoadPhase:
    name: str
    seconds: float
    writes_per_second: float  # Of all machines together.

    @staticmethod
    def parse_phase(text: str) -> "LoadPhase":
        name, seconds, writes_per_second = text.split(":")
        return LoadPhase(name, float(seconds), float(writes_per_second))


def list_probe_volumes(layout: Layout) -> list[Json]:
    return [layout.list_volumes(host)[-1] for host in layout.list_nodes(role="splitter")]


def list_main_volumes(machine: Machine) -> list[Json]:
    hosts = machine.layout.list_nodes(role="splitter", machine=machine.name)
    return [volume for host in hosts for volume in machine.layout.list_volumes(host)[:-1]]


def convert_to_forwarded_volume(layout: Layout, volume: Json) -> Json:
    """Replaces the Unix socket of the volume's server with its TCP forwarder."""
    export_name, node_name = re.findall(r":///(.*)\?socket=.*/(.*)\.sock", volume["nbd_uri"])[0]
    (node,) = layout.list_nodes(name=node_name)
    return {"name": volume["name"], "nbd_uri": f"nbd://{node.machine}:{layout.get_forwarded_port(node)}/{export_name}"}


def list_history_paths(machine: Machine, load_name: str) -> list[Path]:
    return sorted(machine.log_directory.glob(f"{load_name}-*.history"))


def start_load_tool(machine: Machine, load_name: str, volumes: list[Json], options: list[str]) -> None:
    """Replaces the running load of that name. Each has its own history."""
    machine.end_process(load_name, signal.SIGTERM)
    volumes_path = machine.log_directory / f"{load_name}.json"
    volumes_path.write_text(json.dumps({"volumes": volumes}))
    history_path = machine.log_directory / f"{load_name}-{len(list_history_paths(machine, load_name))}.history"
    machine.start_process(
        load_name, ["tidemark-load", f"--volumes={volumes_path}", f"--history={history_path}", *options]
    )


def start_probe_load(machine: Machine, writes_per_second: float) -> None:
    volumes = [convert_to_forwarded_volume(machine.layout, volume) for volume in list_probe_volumes(machine.layout)]
    options = [f"--rate={writes_per_second}", PROBE_WORKING_SET_OPTION, *PROBE_OPTIONS]
    start_load_tool(machine, PROBE_LOAD, volumes, options)


def start_main_load(machine: Machine, phases: list[LoadPhase], options: list[str]) -> None:
    """Also records the start of each phase."""
    host_machines = machine.layout.host_machines
    options = [f"--seed={host_machines.index(machine.name) + 1}", f"--threads={MAIN_THREAD_COUNT}", *options]
    options += [f"--phase={phase.seconds}:{phase.writes_per_second / len(host_machines)}" for phase in phases]
    start_load_tool(machine, MAIN_LOAD, list_main_volumes(machine), options)
    start_time = time.time()
    for phase in phases:
        append_record(machine.log_directory, "phases", {"time": start_time, "name": phase.name})
        start_time += phase.seconds


def run_timed_command(machine: Machine, *arguments: str) -> Json:
    """Records the command and its duration, and exits if it fails."""
    start_time = time.time()
    result = machine.layout.run_checked_command(*arguments)
    record = {"time": start_time, "command": arguments[0], "seconds": round(time.time() - start_time, 2)}
    append_record(machine.log_directory, "commands", record)
    print(json.dumps(record))
    return result


def check_volumes(machine: Machine, subject: str, load_name: str, volumes: list[Json], options: list[str]) -> bool:
    """Returns and records whether `volumes` are an exact cut of the histories of `load_name`."""
    histories = [f"--history={path}" for path in list_history_paths(machine, load_name)]
    start_time = time.time()
    result = run_tool(["tidemark-check", "--image=-", f"--threads={CHECK_THREAD_COUNT}", *histories, *options], volumes)
    record = result | {"subject": subject, "load": load_name, "time": start_time, "seconds": time.time() - start_time}
    append_record(machine.log_directory, "checks", record)
    print(json.dumps(record))
    return bool(result["exit_status"] == 0)


def check_failed_over_volumes(machine: Machine, options: list[str]) -> bool:
    layout = machine.layout
    served_volumes = layout.run_checked_command("group", "status", GROUP, "--site", "recovery")["volumes"]
    volumes_by_name = {volume["name"]: convert_to_forwarded_volume(layout, volume) for volume in served_volumes}
    loads = [(MAIN_LOAD, list_main_volumes(machine), options)]
    if list_history_paths(machine, PROBE_LOAD):
        loads.append((PROBE_LOAD, list_probe_volumes(layout), [PROBE_WORKING_SET_OPTION]))
    results = [
        check_volumes(machine, "failover", name, [volumes_by_name[volume["name"]] for volume in volumes], load_options)
        for name, volumes, load_options in loads
    ]
    return all(results)


def roll_back_main_volumes(machine: Machine, overwrite: LoadPhase, check_options: list[str]) -> bool:
    """Ends the machine's load, overwrites its volumes without a history, and checks that a rollback undoes that."""
    volumes = list_main_volumes(machine)
    machine.end_process(MAIN_LOAD, signal.SIGTERM)
    append_record(machine.log_directory, "phases", {"name": overwrite.name})
    machine.layout.run_checked_command("bookmark", "create", GROUP, ROLLBACK_BOOKMARK)
    rate = overwrite.writes_per_second / len(machine.layout.host_machines)
    command = ["tidemark-load", "--volumes=-", f"--phase={overwrite.seconds}:{rate}"]
    subprocess.run(command, input=json.dumps({"volumes": volumes}), text=True, stdout=subprocess.DEVNULL, check=True)
    append_record(machine.log_directory, "phases", {"name": "rollback"})
    selection = [f"--volume={volume['name']}" for volume in volumes]
    run_timed_command(machine, "rollback", GROUP, "--at", ROLLBACK_BOOKMARK, "--yes", *selection)
    machine.layout.run_checked_command("bookmark", "delete", GROUP, ROLLBACK_BOOKMARK, "--yes")
    files = [{"name": volume["name"], "path": volume["path"]} for volume in volumes]
    return check_volumes(machine, "rollback", MAIN_LOAD, files, ["--all-acknowledged", *check_options])
