"""The writes that clients have made to a set of volumes."""

import threading
import time

from harness import Json, Load, check_image

from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient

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

    def start_load(self, volumes: list[Json], rate: int, seed: int, has_volatile_cache: bool = False) -> Load:
        return self.add_load(volumes, rate=rate, seed=seed, volatile_cache=has_volatile_cache, **WORKLOAD_OPTIONS)

    def add_load(self, volumes: list[Json], **options: object) -> Load:
        """Starts tidemark-load with `options`, and returns once its history file exists."""
        with self._lock:
            load = self._client.cluster.start_load(volumes, working_set=self._client.working_set_bytes, **options)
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
        **options: object,
    ) -> None:
        """Requires `image` or one volume to be an exact consistent cut. `options` are those of harness.check_image."""
        options["working_set"] = self._client.working_set_bytes

        def run_checker(*images: Json) -> Json:
            with self._lock:
                loads = list(self.loads)
            checked_image = image
            if volume_name:
                options["partial"] = True
                checked_image = image | {"volumes": [v for v in image["volumes"] if v["name"] == volume_name]}
            return check_image(checked_image, loads, initial=self._initial_image, previous=previous_image, **options)

        result = self._client.read_images(run_checker, *filter(None, [image, previous_image, self._initial_image]))
        self._client.report.add_count("checked_images")
        self._client.report.add_count(f"checked_images.{kind}")
        if result["lost_unflushed_writes"]:
            self._client.report.add_count("images_with_lost_unflushed_writes")
