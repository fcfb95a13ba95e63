"""Recovery appliances on small file systems, for the tests of full disks."""

import errno
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from .cluster import Cluster
from .commands import run_command

# A failed allocation is undone. One of all free space would fail again and again while an appliance writes.
FILL_STEP_BYTES = 1 << 20


def move_to_small_disks(cluster: Cluster, mount_small_disk: Callable[[Path], None], *names: str) -> list[Path]:
    """Restarts the appliances `names` with their data on new file systems, and returns the mount points."""
    cluster.stop_nodes(*names)
    directories = []
    for name in names:
        saved_directory = cluster.save_data_directory(name)
        directories.append(Path(cluster.get_node(name)["data_directory"]))
        mount_small_disk(directories[-1])
        run_command("cp", "-a", f"{saved_directory}/.", directories[-1])
    cluster.start_nodes(*names)
    cluster.wait_for_group_status(site="recovery", degraded=False, failover_ready=True)
    return directories


def fill_disks(directories: list[Path], available_bytes: int) -> None:
    """Extends the file `filler` in each of `directories`, until at most `available_bytes` are available."""
    for directory in directories:
        with open(directory / "filler", "ab") as filler:
            while (excess_bytes := shutil.disk_usage(directory).free - available_bytes) > 0:
                try:
                    os.posix_fallocate(
                        filler.fileno(), os.fstat(filler.fileno()).st_size, min(excess_bytes, FILL_STEP_BYTES)
                    )
                except OSError as error:
                    if error.errno != errno.ENOSPC:  # The appliance may have written meanwhile.
                        raise


def free_disks(directories: list[Path]) -> None:
    for directory in directories:
        (directory / "filler").unlink()
