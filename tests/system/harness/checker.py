"""Runs tidemark-check."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Iterable

from .commands import CommandError, Json, format_options, get_binary_path, write_json_file
from .load import Load

EXIT_STATUS_VIOLATION = 1


class CheckError(AssertionError):
    """The checker found violations. `kinds` is the set of their kinds, such as "order" or "lost_write"."""

    def __init__(self, image: Json, result: Json) -> None:
        super().__init__(f"the image at point={image.get('point')} is wrong: {json.dumps(result, indent=1)}")
        self.result = result
        self.kinds = set(result["violation_counts"])


def check_image(image: Json, loads: Iterable[Load], **options: object) -> Json:
    """Proves that `image`, any JSON object with `volumes`, is an exact consistent cut of the writes of `loads`.

    Returns the checker's result or raises CheckError. An unwritten image is a consistent cut too, so pass a lower
    bound where one is promised. `options` are those of tidemark-check, with JSON objects in place of their files:

      all_acknowledged=True                      holds every acknowledged write
      acknowledged_before_ns=time.monotonic_ns() holds every write acknowledged before that time
      time_tolerance=SECONDS                     the cut lies that near to image["time"]
      initial=IMAGE                              the content before `loads`, if not zeros
      previous=IMAGE, writes=POINT_WRITES        differs from that image by exactly the listed writes
      power_losses={"power_losses": [...]}       only these excuse the loss of a volatile cache
      partial=True                               may omit volumes
    """
    options |= {"image": image, "history": [load.history_path for load in loads]}
    with tempfile.TemporaryDirectory() as directory:
        for name, value in options.items():
            if isinstance(value, dict):
                options[name] = write_json_file(Path(directory), value)
        command = [str(get_binary_path("tidemark-check")), *format_options(options)]
        process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode not in (0, EXIT_STATUS_VIOLATION):
        raise CommandError(process)
    result: Json = json.loads(process.stdout)
    if not result["ok"]:
        raise CheckError(image, result)
    return result
