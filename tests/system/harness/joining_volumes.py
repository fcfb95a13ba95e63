"""An added volume that stays in its initial copy."""

import contextlib
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.volumes import connect_nbd
from harness.waiting import wait_until


@contextlib.contextmanager
def begin_slow_addition(cluster: Cluster) -> Iterator[None]:
    """Removes host0-vol1, and adds it again at 64 KiB/s. The end of the block lifts that limit and awaits the copy."""
    cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)
    (volume,) = cluster.get_volumes(name="host0-vol1")
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(handle.get_size()), 0)
    cluster.set_bandwidth_limit(64 << 10)
    with ThreadPoolExecutor() as executor:
        addition = executor.submit(cluster.run_admin_command, "volume", "add", "group0", "host0:host0-vol1")
        try:
            wait_until(lambda: "host0-vol1" in cluster.run_admin_command("group", "export")["file"], "the addition")
            yield
        finally:
            cluster.set_bandwidth_limit(1 << 30)
        addition.result()
