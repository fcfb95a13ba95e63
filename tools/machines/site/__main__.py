"""Loads a large site, destroys its source site, fails every group over, and verifies the restores.

Create DIRECTORY with `python3 -m tools.machines DIRECTORY plan`. Run each step on all machines at once, in the listed
order, then collect their log directories in one and run `summarize` on it. If the machines are loopback addresses,
`all` does that on this computer. The steps also need Python's nbd module and tidemark-check.
"""

import argparse
import json
import resource
import socket
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from ..deployment import Layout
from ..machine import Machine
from .steps import STEPS
from .summary import summarize_run


def run_step(step: str, machine_name: str, log_directory: Path, options: argparse.Namespace) -> None:
    log_directory.mkdir(parents=True, exist_ok=True)
    machine = Machine(Layout.read_layout(options.directory), machine_name, log_directory)
    node = machine.nodes[0]
    result = STEPS[step](machine, options) | {"role": "host" if node.role == "splitter" else node.site}
    (log_directory / f"{step}.json").write_text(json.dumps(result))


def run_step_locally(step: str, layout: Layout, options: argparse.Namespace) -> None:
    print(f"step={step}", file=sys.stderr)
    names = layout.recovery_machines + layout.source_machines + layout.host_machines
    with ProcessPoolExecutor(len(names)) as executor:
        for future in [executor.submit(run_step, step, name, options.log_directory / name, options) for name in names]:
            future.result()


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m tools.machines.site",
        description=__doc__,
        epilog="\n".join(f"{name}: {function.__doc__}" for name, function in STEPS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("log_directory", type=Path, help="receives the nodes' logs, and STEP.json")
    parser.add_argument("step", choices=[*STEPS, "summarize", "all"])
    parser.add_argument("--machine", default=socket.gethostname(), help="this machine's name in the layout")
    parser.add_argument("--rate", type=int, default=20_000, help="writes per second of the whole site")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--failed-over-seconds", type=float, default=20)
    parser.add_argument("--working-set-bytes", type=int, default=2 << 20, help="of each volume; whole MiBs")
    parser.add_argument("--lose-appliances-after", type=float, help="seconds of load; kills one at each site")
    parser.add_argument("--large-journal-size", default="4GB")
    parser.add_argument("--small-journal-size", default="64MiB")
    parser.add_argument("--group-option", action="append", default=[], help="for `group create`")
    return parser


def main() -> None:
    options = create_parser().parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    if options.step in STEPS:
        run_step(options.step, options.machine, options.log_directory, options)
        return
    layout = Layout.read_layout(options.directory)
    if options.step == "all":
        try:
            for step in list(STEPS)[:-1]:
                run_step_locally(step, layout, options)
        finally:
            run_step_locally("stop", layout, options)
    summary = summarize_run(layout, options.log_directory)
    for step, result in summary.items():
        print(step, json.dumps(result))
    sys.exit(any(result.get("failure_count") for result in summary.values()))


if __name__ == "__main__":
    main()
