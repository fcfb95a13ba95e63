"""Runs one group of all hosts through a burst and faults to a verified failover, and shows where the time goes.

Create DIRECTORY with `python3 -m tools.machines DIRECTORY plan`. Run each step on all machines at once. A power loss
or a link cut comes from outside, and `mark` records its time. Then unpack the archives of `collect` in one
LOG_DIRECTORY, and run `summarize` on it. docs/performance.md lists the steps of the full-size run.

The steps need tidemark-check and socat, which forwards NBD over TCP without TLS or authentication.
"""

import argparse
import resource
import socket
import sys
from pathlib import Path
from typing import Callable

from ..deployment import Layout
from ..machine import Machine
from . import steps
from .load import LoadPhase

PHASE_FORMAT = "NAME:SECONDS:WRITES_PER_SECOND"


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m tools.machines.job", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("log_directory", type=Path, help="receives logs, samples and histories; best in memory")
    parser.add_argument("--machine", default=socket.gethostname(), help="this machine's name in the layout")
    parser.add_argument(
        "--observer",
        help="the machine at the recovery site that samples it and runs the commands. It needs no node, and must not "
        "lose power. Default: the first recovery machine",
    )
    commands = parser.add_subparsers(required=True)

    def add_step(name: str, function: Callable[[Machine, argparse.Namespace], None]) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=function.__doc__)
        command.set_defaults(run=function)
        return command

    measure = add_step("measure", steps.measure_hardware)
    measure.add_argument("subject", choices=["disk", "tcp", "tcp-and-disk"])
    measure.add_argument("seconds", type=float)
    add_step("start", steps.start_machine)
    add_step("record", steps.run_recorder)
    add_step("create-group", steps.create_group)
    add_step("probe", steps.start_probe).add_argument("writes_per_second", type=float)
    add_step("load", steps.start_load).add_argument("phases", nargs="+", type=LoadPhase.parse_phase, help=PHASE_FORMAT)
    mark = add_step("mark", steps.mark_phase)
    mark.add_argument("name")
    mark.add_argument("--time", type=float, help="in Unix seconds; default: now")
    add_step("wait", steps.wait_for_catch_up)
    rollback = add_step("roll-back", steps.roll_back_volumes)
    rollback.add_argument("overwrite_seconds", type=float)
    rollback.add_argument("phases", nargs="+", type=LoadPhase.parse_phase, help=f"{PHASE_FORMAT} of the resumed load")
    add_step("set-mode", steps.set_mode).add_argument("mode", choices=["sync", "async"])
    add_step("fail-over", steps.fail_over_group)
    add_step("verify", steps.verify_failover)
    add_step("collect", steps.collect_results).add_argument("output_directory", type=Path)
    add_step("stop", steps.stop_machine)
    summarize = add_step("summarize", steps.print_summary)
    summarize.add_argument("--network-process", default="", help="a tunnel's command name; its time counts as sending")
    return parser


def main() -> None:
    separator_index = [*sys.argv, "--"].index("--")
    options = create_parser().parse_args(sys.argv[1:separator_index])
    options.tool_options = sys.argv[separator_index + 1 :]
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    layout = Layout.read_layout(options.directory)
    options.log_directory.mkdir(parents=True, exist_ok=True)
    options.run(Machine(layout, options.machine, options.log_directory), options)


if __name__ == "__main__":
    main()
