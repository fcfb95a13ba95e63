"""The writes that clients have made to a set of volumes."""

import functools
import math
import threading
import time

from harness import Json, Load, check_image

from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient
from .power_losses import PowerLossCluster
from .report import Violation
from .working_set import WorkingSet

WORKLOAD_OPTIONS = {
    "write_size": ["512:2", "4KiB:10", "8KiB:80", "64KiB:2", "1MiB:0.05"],
    "read_fraction": 0.05,
    "fresh_reads": True,
    "flush_fraction": 0.005,
    "zero_fraction": 0.02,
    "fua_logs": True,
    "connect_timeout": AVAILABILITY_TIMEOUT_SECONDS,
}


class History:
    """Volumes that held `initial_image` (default: zeros) at `initial_point`, and the later loads. Thread-safe."""

    def __init__(self, client: GroupClient, initial_image: Json | None = None, initial_point: str = "0.0") -> None:
        self._client = client
        self._initial_image = initial_image
        self.initial_point = initial_point
        self.loads: list[Load] = []
        self._lock = threading.Lock()  # Keeps a check from omitting a load that has begun to write.

    def start_load(self, volumes: list[Json], rate: int, seed: int, **options: object) -> Load:
        return self.add_load(volumes, rate=rate, seed=seed, **options, **WORKLOAD_OPTIONS)

    def add_load(self, volumes: list[Json], **options: object) -> Load:
        """Starts tidemark-load with `options`, and returns once its history file exists."""
        with self._lock:
            load = self._client.cluster.start_load(volumes, **self._client.working_set.get_tool_options(), **options)
            while load.is_running() and not load.has_history():
                time.sleep(0.02)
            self.loads.append(load)
        return load

    def check_image(
        self,
        kind: str,
        image: Json,
        previous_image: Json | None = None,
        volume_name: str | None = None,
        is_sampled: bool = False,
        **options: object,
    ) -> None:
        """Requires `image` or one volume to be an exact consistent cut. `options` are those of harness.check_image.

        With `is_sampled`, only a random part of the working set is read.
        """

        def run_checker(part: WorkingSet, *images: Json) -> Json:
            with self._lock:
                loads = list(self.loads)
            checked_image = image
            if volume_name:
                options["partial"] = True
                checked_image = image | {"volumes": [v for v in image["volumes"] if v["name"] == volume_name]}
                if not checked_image["volumes"]:
                    raise Violation(f"the image of kind={kind} lacks volume={volume_name}")
            part_options = options | part.get_tool_options()
            if isinstance(client.cluster, PowerLossCluster):
                part_options["power_losses"] = {"power_losses": list(client.cluster.power_losses)}
            return check_image(
                checked_image, loads, initial=self._initial_image, previous=previous_image, **part_options
            )

        client = self._client.draw_sample() if is_sampled else self._client
        images = list(filter(None, [image, previous_image, self._initial_image]))
        parts = client.working_set.list_parts()
        results = [client.read_images(functools.partial(run_checker, part), *images) for part in parts]
        after_ns = max(result["cut_after_monotonic_ns"] or 0 for result in results)
        before_ns = min(result["cut_before_monotonic_ns"] or math.inf for result in results)
        if after_ns > before_ns:
            raise Violation(
                f"the image of kind={kind} at point={image.get('point')} holds a write with issue_ns={after_ns}, "
                f"but another part lacks one with acknowledge_ns={before_ns}"
            )
        client.report.add_count("checked_images")
        client.report.add_count(f"checked_images.{kind}")
        client.report.add_count("checked_bytes", sum(result["checked_bytes"] for result in results))
        if any(result["lost_unflushed_writes"] for result in results):
            client.report.add_count("images_with_lost_unflushed_writes")
