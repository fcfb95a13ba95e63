"""Polling with a timeout."""

import re
import time
from pathlib import Path
from typing import Callable, TypeVar

from .commands import CommandError

Result = TypeVar("Result")


def wait_until(
    condition: Callable[[], Result | None],
    description: str,
    timeout_seconds: float = 120,
    interval_seconds: float = 0.1,
) -> Result:
    """Returns the first truthy result of `condition`. A CommandError counts as a falsy result."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        last_error = None
        try:
            if result := condition():
                return result
        except CommandError as error:
            last_error = error
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_seconds={timeout_seconds} expired waiting for {description}") from last_error
        time.sleep(interval_seconds)


def holds_within(condition: Callable[[], object], timeout_seconds: float) -> bool:
    """As wait_until, for the last step of an expected failure, whose earlier steps must not time out."""
    try:
        return bool(wait_until(condition, "the condition", timeout_seconds, 1))
    except TimeoutError:
        return False


def wait_for_listener(socket_path: Path) -> None:
    """Waits without connecting. The file of a Unix socket exists from bind(), but refuses clients until listen()."""
    pattern = re.compile(rf" 00010000 0001 01 +\d+ {re.escape(str(socket_path))}$", re.MULTILINE)
    table_path = Path("/proc/net/unix")
    wait_until(lambda: pattern.search(table_path.read_text(errors="replace")), f"socket={socket_path}", 120, 0.01)
