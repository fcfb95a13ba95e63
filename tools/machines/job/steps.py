"""The steps of a run. Every machine may run each step, and does the part of its role."""

import json
import lzma
import signal
import sys
import tarfile
import time
from argparse import Namespace

from ..capacity import measure_capacity
from ..disk_rates import measure_disk_rates
from ..machine import Machine
from ..site.groups import raise_cluster_version, wait_for_replicating_groups
from . import load
from .counters import sample_machine
from .latency import read_histograms
from .recorder import record_samples
from .records import CAUGHT_UP_LAG_SECONDS, GROUP, append_record
from .results import RunResults
from .summary import format_summary, is_failover_exact

RECORDER = "recorder"


def is_observer(machine: Machine, options: Namespace) -> bool:
    return machine.name == (options.observer or machine.layout.recovery_machines[0])


def is_host_machine(machine: Machine) -> bool:
    return machine.name in machine.layout.host_machines


def measure_hardware(machine: Machine, options: Namespace) -> None:
    """Before `start`: measures the disks, plain TCP over all hops, or plain TCP into two disks."""
    if not machine.nodes:
        return
    start_time, initial_steal_seconds = time.time(), sample_machine(machine)["counters"]["steal"]
    if options.subject == "disk":
        rates = measure_disk_rates(machine.layout.data_directory, options.seconds)
    else:
        uses_disks = options.subject == "tcp-and-disk"
        rates = {
            "received_bytes_per_second": measure_capacity(machine.layout, machine.name, options.seconds, uses_disks)
        }
    steal_seconds = sample_machine(machine)["counters"]["steal"] - initial_steal_seconds
    record = rates | {"subject": options.subject, "stolen_cores": round(steal_seconds / (time.time() - start_time), 1)}
    append_record(machine.log_directory, "hardware", record)
    print(json.dumps(record))


def start_machine(machine: Machine, options: Namespace) -> None:
    """Starts the nodes, the NBD forwarders and the recorder, unless they are running."""
    machine.start_nodes()
    machine.export_nbd_sockets()
    arguments = [machine.layout.directory, str(machine.log_directory), f"--machine={machine.name}"]
    arguments += [f"--observer={options.observer}"] if options.observer else []
    machine.start_process(RECORDER, [sys.executable, "-m", __package__, *arguments, "record"])


def run_recorder(machine: Machine, options: Namespace) -> None:
    """Records samples until it is killed. `start` runs this step."""
    record_samples(machine, is_observer(machine, options))


def wait_for_catch_up(machine: Machine, options: Namespace) -> None:
    """Waits until the group has all its copies and no backlog."""
    if is_observer(machine, options):
        wait_for_replicating_groups(
            machine.layout,
            lambda group: not (group["degraded"] or group["lagging"]) and group["lag_seconds"] < CAUGHT_UP_LAG_SECONDS,
        )


def create_group(machine: Machine, options: Namespace) -> None:
    """Creates one group of all hosts, with the options after --, and waits until it is protected."""
    if is_observer(machine, options):
        raise_cluster_version(machine.layout)
        hosts = [node.name for node in machine.layout.list_nodes(role="splitter")]
        load.run_timed_command(machine, "group", "create", GROUP, *hosts, *options.tool_options)
    wait_for_catch_up(machine, options)


def start_probe(machine: Machine, options: Namespace) -> None:
    """Starts the dependent writes across all hosts."""
    if machine.name == machine.layout.host_machines[0]:
        load.start_probe_load(machine, options.writes_per_second)


def start_load(machine: Machine, options: Namespace) -> None:
    """Replaces the main load, in the background. The options after -- are for tidemark-load."""
    if is_host_machine(machine):
        load.start_main_load(machine, options.phases, options.tool_options)


def mark_phase(machine: Machine, options: Namespace) -> None:
    """Begins a phase without changing the load, as for a fault from outside."""
    append_record(machine.log_directory, "phases", {"name": options.name, "time": options.time or time.time()})


def roll_back_volumes(machine: Machine, options: Namespace) -> None:
    """Overwrites the last host machine's volumes, rolls them back, checks them, and resumes their load."""
    if machine.name == machine.layout.host_machines[-1]:
        overwrite = load.LoadPhase("before-rollback", options.overwrite_seconds, options.phases[0].writes_per_second)
        if not load.roll_back_main_volumes(machine, overwrite, options.tool_options):
            sys.exit("the volumes differ from their history after the rollback")
        load.start_main_load(machine, options.phases, [])


def set_mode(machine: Machine, options: Namespace) -> None:
    """Changes the group's mode."""
    if is_observer(machine, options):
        append_record(machine.log_directory, "phases", {"name": f"change-to-{options.mode}"})
        load.run_timed_command(machine, "group", "set-mode", GROUP, options.mode)


def fail_over_group(machine: Machine, options: Namespace) -> None:
    """Times `failover`."""
    if is_observer(machine, options):
        load.run_timed_command(machine, "failover", GROUP, "--yes")


def verify_failover(machine: Machine, options: Namespace) -> None:
    """Checks the failed-over volumes against the histories. The options after -- are for tidemark-check."""
    if is_host_machine(machine) and not load.check_failed_over_volumes(machine, options.tool_options):
        sys.exit("the failed-over volumes are not an exact cut of their history")


def collect_results(machine: Machine, options: Namespace) -> None:
    """Writes the logs and samples to OUTPUT_DIRECTORY/MACHINE.tar.xz, with latencies in place of the histories."""
    (machine.log_directory / "latency.jsonl").unlink(missing_ok=True)
    for second, histogram in read_histograms(load.list_history_paths(machine, load.MAIN_LOAD)).items():
        append_record(machine.log_directory, "latency", {"time": second, "histogram": list(histogram.items())})
    options.output_directory.mkdir(parents=True, exist_ok=True)
    archive_path = options.output_directory / f"{machine.name}.tar.xz"
    with lzma.open(archive_path, "wb", preset=1) as file, tarfile.open(fileobj=file, mode="w|") as archive:
        for path in machine.log_directory.iterdir():
            if path.suffix in [".jsonl", ".log"]:
                archive.add(path, f"{machine.name}/{path.name}")


def print_summary(machine: Machine, options: Namespace) -> None:
    """On any machine: prints the tables. LOG_DIRECTORY has every machine's log directory below it."""
    run = RunResults(machine.layout, machine.log_directory)
    print(format_summary(run, options.network_process), end="")
    if not is_failover_exact(run):
        sys.exit("a check has failed, or the checks of the failover omit volumes")


def stop_machine(machine: Machine, _: Namespace) -> None:
    """Kills every process that the steps have started. It can stand for a power loss."""
    for path in machine.log_directory.glob("*.pid"):
        machine.end_process(path.stem, signal.SIGKILL)
