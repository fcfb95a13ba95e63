"""A run's raw samples: files of JSON lines in each machine's log directory. Every record has a Unix `time`."""

import contextlib
import json
import time
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
GROUP = "group0"
CAUGHT_UP_LAG_SECONDS = 2


def append_record(log_directory: Path, kind: str, record: Json) -> None:
    with open(log_directory / f"{kind}.jsonl", "a") as file:
        file.write(json.dumps({"time": time.time()} | record, separators=(",", ":")) + "\n")


def read_records(log_directory: Path, kind: str) -> list[Json]:
    """Omits a line that a power loss has truncated."""
    records = []
    with contextlib.suppress(FileNotFoundError), open(log_directory / f"{kind}.jsonl", errors="replace") as file:
        for line in file:
            with contextlib.suppress(ValueError):
                records.append(json.loads(line))
    return records


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()
