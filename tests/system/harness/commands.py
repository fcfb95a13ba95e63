"""Locates and runs the built executables."""

import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Mapping

Json = dict[str, Any]

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
COMMAND_TIMEOUT_SECONDS = 300


class CommandError(Exception):
    """A command exited with a nonzero status. `code` and `message` come from its JSON error, if it printed one."""

    def __init__(self, result: "subprocess.CompletedProcess[str]") -> None:
        super().__init__(f"{' '.join(result.args)}: exit_status={result.returncode}\n{result.stdout}{result.stderr}")
        self.exit_status = result.returncode
        self.output = result.stdout
        try:
            self.error: Json = json.loads(result.stdout)["error"]
        except (ValueError, KeyError, TypeError):
            self.error = {}
        self.code: str = self.error.get("code", "")
        self.message: str = self.error.get("message", result.stderr)


def get_binary_path(name: str) -> Path:
    return Path(os.environ.get("TIDEMARK_BUILD_DIRECTORY", REPOSITORY_DIRECTORY / "build")).resolve() / name


def format_options(options: Mapping[str, object]) -> list[str]:
    """Converts keyword arguments to options: True is a flag, None and False are omitted, and a list repeats."""
    arguments = []
    for name, value in options.items():
        option = "--" + name.replace("_", "-")
        for item in value if isinstance(value, (list, tuple)) else [value]:
            if item is True:
                arguments.append(option)
            elif item is not None and item is not False:
                arguments += [option, str(item)]
    return arguments


def run_command(*arguments: object, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> str:
    """Returns the standard output, or raises CommandError."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout_seconds)
    if result.returncode != 0:
        raise CommandError(result)
    return result.stdout


def run_tidemark(*arguments: object, binary_path: Path | None = None, **options: object) -> Json:
    """Runs `tidemark ARGUMENTS --json OPTIONS` and returns its result, or raises CommandError."""
    binary_path = binary_path or get_binary_path("tidemark")
    result: Json = json.loads(run_command(binary_path, *arguments, "--json", *format_options(options)))
    return result


def write_json_file(directory: Path, document: Json) -> Path:
    """Writes `document` to a new file in `directory`."""
    with tempfile.NamedTemporaryFile("w", dir=directory, suffix=".json", delete=False) as file:
        json.dump(document, file)
    return Path(file.name)
