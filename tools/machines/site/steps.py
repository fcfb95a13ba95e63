"""The steps of a run. Every machine runs each step, and does the part of its role."""

import argparse
import json
import time
from typing import Callable

from ..machine import Machine
from .groups import LARGE_GROUP, Json, create_groups, wait_for_replicating_groups
from .load import SiteLoad, run_load
from .observation import observe_site
from .restores import hash_volumes
from .usage import UsageMeter

DRAINED_LAG_SECONDS = 1
# Primaries move under load, and two machines must not write one volume.
SERVED_VOLUMES_FILE_NAME = "served-volumes.json"


def is_control_machine(machine: Machine) -> bool:
    return machine.nodes[0].name == "recovery0"


def list_production_volumes(machine: Machine) -> list[Json]:
    return machine.layout.list_machine_volumes(machine.nodes[0].machine)


def list_failed_over_volumes(machine: Machine) -> list[Json]:
    """Returns those that this machine's appliance serves."""
    if machine.nodes[0].site != "recovery":
        return []
    groups = machine.layout.run_checked_command("group", "list", "--site", "recovery")["groups"]
    return [volume for group in groups for volume in group["volumes"] if volume["appliance"] == machine.nodes[0].name]


def start_nodes(machine: Machine, _: argparse.Namespace) -> Json:
    """Starts the nodes that do not run."""
    machine.start_nodes()
    return {}


def create_site_groups(machine: Machine, options: argparse.Namespace) -> Json:
    """Creates the groups, and waits until they are protected."""
    if not is_control_machine(machine):
        return {}
    return create_groups(machine.layout, options.large_journal_size, options.small_journal_size, options.group_option)


def is_lost_machine(machine: Machine) -> bool:
    if machine.nodes[0].role != "appliance":
        return False
    sequencer = machine.layout.run_checked_command("group", "status", LARGE_GROUP)["sequencer"]
    return machine.nodes[0].name in [sequencer, "recovery1"]


def load_production(machine: Machine, options: argparse.Namespace) -> Json:
    """Writes on the hosts, and samples the lag."""
    meter = UsageMeter(machine)
    result: Json = {}
    if volumes := list_production_volumes(machine):
        load = SiteLoad(options.rate, options.seconds, options.working_set_bytes)
        result["load"] = run_load(machine, volumes, load, is_failed_over=False)
    elif is_control_machine(machine):
        result = observe_site(machine.layout, options.seconds)
    elif options.lose_appliances_after is not None and is_lost_machine(machine):
        time.sleep(options.lose_appliances_after)
        machine.kill_nodes()
        return {}
    else:
        time.sleep(options.seconds)
    return result | {"usage": meter.get_usage()}


def hash_production(machine: Machine, options: argparse.Namespace) -> Json:
    """Hashes the hosts' volumes, and waits until the recovery site has their last write."""
    if is_control_machine(machine):
        time.sleep(2 * DRAINED_LAG_SECONDS)
        wait_for_replicating_groups(
            machine.layout,
            lambda group: group["lag_seconds"] is not None and group["lag_seconds"] < DRAINED_LAG_SECONDS,
        )
    return {"hashes": hash_volumes(list_production_volumes(machine), options.working_set_bytes)}


def lose_source_site(machine: Machine, _: argparse.Namespace) -> Json:
    """Kills the hosts, the source appliances and their etcd."""
    if machine.nodes[0].site == "source":
        machine.kill_nodes()
    return {}


def fail_over_groups(machine: Machine, _: argparse.Namespace) -> Json:
    """Times `failover --all`."""
    if not is_control_machine(machine):
        return {}
    start_time = time.monotonic()
    groups = machine.layout.run_checked_command("failover", "--all", "--yes")["groups"]
    return {"group_count": len(groups), "seconds": round(time.monotonic() - start_time, 1)}


def hash_restores(machine: Machine, options: argparse.Namespace) -> Json:
    """Hashes the failed-over volumes."""
    volumes = list_failed_over_volumes(machine)
    (machine.log_directory / SERVED_VOLUMES_FILE_NAME).write_text(json.dumps(volumes))
    return {"hashes": hash_volumes(volumes, options.working_set_bytes)}


def load_failed_over(machine: Machine, options: argparse.Namespace) -> Json:
    """Writes to each failed-over volume on the machine that serves it, and checks those writes."""
    if not (volumes := json.loads((machine.log_directory / SERVED_VOLUMES_FILE_NAME).read_text())):
        return {}
    meter = UsageMeter(machine)
    load = SiteLoad(options.rate, options.failed_over_seconds, options.working_set_bytes)
    return {"load": run_load(machine, volumes, load, is_failed_over=True), "usage": meter.get_usage()}


def stop_nodes(machine: Machine, _: argparse.Namespace) -> Json:
    """Kills all nodes."""
    machine.kill_nodes()
    return {}


STEPS: dict[str, Callable[[Machine, argparse.Namespace], Json]] = {
    "start": start_nodes,
    "create-groups": create_site_groups,
    "load": load_production,
    "hash-production": hash_production,
    "lose-source": lose_source_site,
    "fail-over": fail_over_groups,
    "hash-restores": hash_restores,
    "load-failed-over": load_failed_over,
    "stop": stop_nodes,
}
