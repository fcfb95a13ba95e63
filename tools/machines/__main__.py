"""Runs Tidemark on separate machines. It needs only Python, with tidemark, tidemark-load and etcd on PATH.

Run `plan` once, copy its directory to every machine, and run the other commands there by any means.
"""

import argparse
import json
import os
import socket
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from .deployment import Layout, create_deployment, format_node_command

STATUS_INTERVAL_SECONDS = 0.2
READY_TIMEOUT_SECONDS = 300


def run_admin_command(layout: Layout, *arguments: str) -> dict[str, Any]:
    command = ["tidemark", *arguments, "--json", "--config", str(layout.get_config_path("admin"))]
    result: dict[str, Any] = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    return result


def start_nodes(layout: Layout, arguments: argparse.Namespace) -> None:
    """Starts this machine's nodes in the background, creating missing volumes."""
    Path(layout.data_directory).mkdir(parents=True, exist_ok=True)
    for node in layout.list_nodes(machine=arguments.machine):
        if arguments.roles and node.role not in arguments.roles:
            continue
        for volume in layout.list_volumes(node) if node.role == "splitter" else []:
            if not os.path.exists(volume["path"]):
                with open(volume["path"], "wb") as file:
                    file.truncate(layout.volume_bytes)
                    os.fsync(file.fileno())
        with open(arguments.log_directory / f"{node.name}.log", "ab") as log:
            process = subprocess.Popen(format_node_command(layout, node), stdout=log, stderr=log)
        (arguments.log_directory / f"{node.name}.pid").write_text(str(process.pid))


def create_groups(layout: Layout, arguments: argparse.Namespace) -> None:
    """Puts host i in group i mod GROUP_COUNT, and waits until every group is protected."""
    hosts = [node.name for node in layout.list_nodes(role="splitter")]
    for index in range(arguments.group_count):
        group_hosts = hosts[index :: arguments.group_count]
        result = run_admin_command(layout, "group", "create", f"group{index}", *group_hosts, *arguments.options)
        if "error" in result:
            sys.exit(result["error"]["message"])
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    while any(group["lagging"] or group["degraded"] for group in run_admin_command(layout, "group", "list")["groups"]):
        if time.monotonic() > deadline:
            sys.exit(f"the groups are not protected after timeout_seconds={READY_TIMEOUT_SECONDS}")
        time.sleep(STATUS_INTERVAL_SECONDS)


def run_load(layout: Layout, arguments: argparse.Namespace) -> None:
    """Runs tidemark-load on this machine's volumes."""
    hosts = layout.list_nodes(role="splitter", machine=arguments.machine)
    volumes = json.dumps({"volumes": [volume for host in hosts for volume in layout.list_volumes(host)]})
    command = ["tidemark-load", "--volumes", "-", *arguments.options]
    sys.exit(subprocess.run(command, input=volumes, text=True).returncode)


def observe_groups(layout: Layout, arguments: argparse.Namespace) -> None:
    """Polls the status of all groups, and prints the committed write rate, the worst lag and the time per poll."""
    samples = []
    deadline = time.monotonic() + arguments.seconds
    while (start_time := time.monotonic()) < deadline:
        groups = run_admin_command(layout, "group", "list").get("groups", [])
        lags = [group["lag_seconds"] for group in groups]
        if groups and None not in lags:
            write_count = sum(group["write_count_total"] for group in groups)
            samples.append((time.monotonic(), write_count, max(lags), time.monotonic() - start_time))
        time.sleep(STATUS_INTERVAL_SECONDS)
    times, write_counts, lags, poll_seconds = zip(*samples)
    summary = {
        "sample_count": len(samples),
        "committed_writes_per_second": round((write_counts[-1] - write_counts[0]) / (times[-1] - times[0])),
        "lag_p50_seconds": statistics.median(lags),
        "lag_p99_seconds": statistics.quantiles(lags, n=100, method="inclusive")[-1],
        "lag_max_seconds": max(lags),
        "status_p50_seconds": round(statistics.median(poll_seconds), 3),
        "status_max_seconds": round(max(poll_seconds), 3),
        "resync_bytes_total": sum(group.get("resync_bytes_total", 0) for group in groups),
    }
    print(json.dumps(summary))


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m tools.machines", description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the layout, certificates and configuration files")
    parser.add_argument("--machine", default=socket.gethostname(), help="this machine's name in the layout")
    commands = parser.add_subparsers(required=True)

    plan = commands.add_parser("plan", help=create_deployment.__doc__)
    plan.set_defaults(run=None)
    plan.add_argument("--data-directory", required=True)
    for kind in ["host", "source", "recovery"]:
        plan.add_argument(f"--{kind}-machines", nargs="+", required=True)
    plan.add_argument("--hosts-per-machine", type=int, default=1)
    plan.add_argument("--volumes-per-host", type=int, default=15)
    plan.add_argument("--volume-bytes", type=int, default=32 << 20)

    def add_command(name: str, function: Any) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=function.__doc__)
        command.set_defaults(run=function)
        return command

    start = add_command("start", start_nodes)
    start.add_argument("log_directory", type=Path, help="receives NODE.log and NODE.pid")
    start.add_argument("--roles", nargs="+", choices=["etcd", "appliance", "splitter"])
    create = add_command("create-groups", create_groups)
    create.add_argument("group_count", type=int)
    create.add_argument("options", nargs="*", help="for `group create`, after --")
    add_command("load", run_load).add_argument("options", nargs="*", help="for tidemark-load, after --")
    add_command("observe", observe_groups).add_argument("seconds", type=float)
    return parser


def main() -> None:
    arguments = create_parser().parse_args()
    if arguments.run:
        arguments.run(Layout.read_layout(arguments.directory), arguments)
        return
    arguments.directory = str(arguments.directory.resolve())
    create_deployment(Layout(**{name: getattr(arguments, name) for name in Layout.__dataclass_fields__}))


if __name__ == "__main__":
    main()
