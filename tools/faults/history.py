"""The writes that clients have made to a set of volumes."""

import time

from harness import CheckError, Json, Load, check_image

from .group_client import AVAILABILITY_TIMEOUT_SECONDS, GroupClient

WORKLOAD_OPTIONS = {
    "write_size": ["512:2", "4KiB:10", "8KiB:80", "64KiB:2", "1MiB:0.05"],
    "read_fraction": 0.05,
    "fua_logs": True,
    "connect_timeout": AVAILABILITY_TIMEOUT_SECONDS,
}


class History:
    """Volumes that held `initial_image` (default: zeros) at `initial_point`, and the loads on them since.

    With `has_volatile_cache`, production itself can lose unflushed writes, so only an image's content is checked.
    """

    def __init__(
        self,
        client: GroupClient,
        has_volatile_cache: bool = False,
        initial_image: Json | None = None,
        initial_point: str = "0.0",
    ) -> None:
        self._client = client
        self._has_volatile_cache = has_volatile_cache
        self._initial_image = initial_image
        self.initial_point = initial_point
        self.loads: list[Load] = []

    def start_load(self, volumes: list[Json], rate: int, seed: int) -> Load:
        """Returns once the history file exists."""
        load = self._client.cluster.start_load(volumes, rate=rate, seed=seed, **WORKLOAD_OPTIONS)
        while load.is_running() and not load.has_history():
            time.sleep(0.02)
        self.loads.append(load)
        return load

    def check_image(self, kind: str, image: Json, previous_image: Json | None = None, **options: object) -> None:
        """Requires `image` to be an exact consistent cut. `options` are those of harness.check_image."""

        def run_checker(*images: Json) -> None:
            try:
                check_image(image, self.loads, initial=self._initial_image, previous=previous_image, **options)
            except CheckError as error:
                if not self._has_volatile_cache or "content" in error.kinds:
                    raise

        self._client.read_images(run_checker, *filter(None, [image, previous_image, self._initial_image]))
        self._client.report.add_count("checked_images")
        self._client.report.add_count(f"checked_images.{kind}")
