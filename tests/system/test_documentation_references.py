"""The commands, options and tests that the manual names."""

import functools
import re

from harness import get_binary_path, run_command
from harness.commands import REPOSITORY_DIRECTORY

MANUAL_PATTERNS = ["README.md", "docs/*.md", "docs/guides/*.md"]
HARNESS_COUNTER_NAMES = {"test_image"}


def read_manual_pages():
    """Omits performance.md, because some scenarios of bench/run have the names of commands."""
    paths = [path for pattern in MANUAL_PATTERNS for path in REPOSITORY_DIRECTORY.glob(pattern)]
    return {
        path.relative_to(REPOSITORY_DIRECTORY).as_posix(): path.read_text()
        for path in paths
        if path.name != "performance.md"
    }


@functools.cache
def get_help_text(command):
    return run_command(get_binary_path("tidemark"), *command.split(), "--help")


def list_commands():
    return re.findall(r"^  ([a-z-]+(?: [a-z-]+)?)  ", get_help_text(""), re.MULTILINE)


def test_documented_options_exist():
    invocation_pattern = rf"(?:`|\btidemark )({'|'.join(list_commands())}) ([^`\n#|;']*)"
    documented_options = {
        (page_name, command, option)
        for page_name, text in read_manual_pages().items()
        for command, arguments in re.findall(invocation_pattern, text.replace("\\\n", ""))
        for option in re.findall(r"--[a-z-]+", arguments)
    }
    assert ("docs/tutorial.md", "archive export", "--output-directory") in documented_options
    assert not [
        (page_name, command, option)
        for page_name, command, option in documented_options
        if not re.search(rf"^  {option}\s", get_help_text(command), re.MULTILINE)
    ]


def test_every_command_is_documented():
    manual_text = "".join(read_manual_pages().values())
    assert not [command for command in list_commands() if not re.search(rf"(`|tidemark ){command}\b", manual_text)]


def test_named_tests_exist():
    test_paths = list((REPOSITORY_DIRECTORY / "tests" / "system").glob("test_*.py"))
    existing_names = {path.stem for path in test_paths}
    existing_names.update(name for path in test_paths for name in re.findall(r"def (test_\w+)", path.read_text()))
    documented_names = set(re.findall(r"\btest_\w+", "".join(read_manual_pages().values())))
    assert documented_names - existing_names - HARNESS_COUNTER_NAMES == set()
