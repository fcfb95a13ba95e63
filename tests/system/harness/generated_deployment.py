"""Runs the output of `deployment generate` as local processes."""

import contextlib
import os
import subprocess
from pathlib import Path
from typing import Iterator, Sequence

from .commands import Json, get_binary_path, run_command, run_tidemark


def generate_files(directory: Path, inventory: str, new_etcd: str | None = None) -> Json:
    (directory / "inventory.toml").write_text(inventory)
    return run_tidemark(
        "deployment", "generate", directory / "inventory.toml", output_dir=directory / "output", new_etcd=new_etcd
    )


def format_appliance(name: str, site: str, address: str, has_etcd: bool = True) -> str:
    addresses = f'address = "{address}"\nlisten_address = "{address}"\n'
    return f'[[appliance]]\nname = "{name}"\nsite = "{site}"\netcd = {str(has_etcd).lower()}\n{addresses}'


def relocate_paths(text: str, directory: Path) -> str:
    """Moves the system directories in `text` below a machine's `directory`."""
    text = text.replace("/run/tidemark-", f"{directory}/").replace("/var/lib/", f"{directory}/data/")
    return text.replace("/etc/etcd/tls", f"{directory}/etcd")


def start_process(
    exit_stack: contextlib.ExitStack,
    command: list[str],
    environment: dict[str, str] | None = None,
    log_path: Path | None = None,
) -> "subprocess.Popen[bytes]":
    """`exit_stack` kills the process."""
    log = exit_stack.enter_context(open(log_path, "ab")) if log_path else None
    process = exit_stack.enter_context(subprocess.Popen(command, env=os.environ | (environment or {}), stderr=log))
    exit_stack.callback(process.kill)
    return process


def start_etcd_member(
    exit_stack: contextlib.ExitStack, directory: Path, command_prefix: Sequence[str] = (), log_path: Path | None = None
) -> None:
    """Does nothing unless the machine in `directory` has a member."""
    if (directory / "etcd").exists():
        lines = relocate_paths((directory / "etcd/settings").read_text(), directory).splitlines()
        # Connections between loopback addresses come from 127.0.0.1, which the members' certificates name too.
        start_process(exit_stack, [*command_prefix, "etcd"], dict(line.split("=", 1) for line in lines), log_path)


def start_machine(
    exit_stack: contextlib.ExitStack, directory: Path, command_prefix: Sequence[str] = ()
) -> "subprocess.Popen[bytes]":
    """Starts a machine's etcd member, if it has one, and returns its daemon. `exit_stack` kills both."""
    start_etcd_member(exit_stack, directory, command_prefix)
    (config_path,) = directory.glob("*.toml")
    (directory / config_path.stem).mkdir(exist_ok=True)  # The runtime directory, which systemd creates.
    (directory / "relocated").write_text(relocate_paths(config_path.read_text(), directory))
    command = [str(get_binary_path("tidemark")), config_path.stem, "--config", f"{directory}/relocated"]
    return start_process(exit_stack, [*command_prefix, *command])


@contextlib.contextmanager
def create_network_namespace(subnet: str) -> Iterator[list[str]]:
    """Yields a command prefix for an isolated network in which every address of `subnet` is local."""
    command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout and holder.stdout.readline(), "cannot create a network namespace"
        command_prefix = ["nsenter", "--net", f"--target={holder.pid}"]
        run_command(*command_prefix, "ip", "link", "set", "lo", "up")
        run_command(*command_prefix, "ip", "address", "add", subnet, "dev", "lo")
        yield command_prefix
