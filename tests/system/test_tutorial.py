"""Runs the `sh` blocks of docs/tutorial.md in one shell."""

import os
import re

import pytest

from harness import get_binary_path, run_command
from harness.block_devices import find_missing_kernel_support
from harness.commands import REPOSITORY_DIRECTORY

MISSING_SUPPORT = find_missing_kernel_support()
pytestmark = [pytest.mark.skipif(MISSING_SUPPORT is not None, reason=str(MISSING_SUPPORT)), pytest.mark.timeout(900)]

CLEAN_UP_AFTER_FAILURE = """
trap 'if [ $PWD != / ]; then
  set +e; stop_database; umount --lazy host0-vol? host0-vol?.disk; tidemark cluster down --dir cluster
fi' EXIT
"""


def test_database_is_rolled_back_switched_over_and_restored_from_the_archive(scratch_directory):
    text = (REPOSITORY_DIRECTORY / "docs" / "tutorial.md").read_text()
    script = "".join(re.findall(r"^```sh\n(.*?)^```", text, re.DOTALL | re.MULTILINE))
    script = CLEAN_UP_AFTER_FAILURE + script.replace("/tmp/tutorial", str(scratch_directory / "tutorial"))
    scratch_directory.chmod(0o711)
    search_path = f"PATH={get_binary_path('tidemark').parent}:{os.environ['PATH']}"

    output = run_command("env", search_path, "timeout", "--foreground", 600, "bash", "-ec", script, timeout_seconds=800)

    row_counts = re.findall(r"^ +(\d+)\n\(1 row\)", output, re.MULTILINE)
    assert row_counts == re.findall(r"# (\d+)$", script, re.MULTILINE) == ["1000", "1500", "1500"]
    assert re.search(r"production site: +recovery", output)
