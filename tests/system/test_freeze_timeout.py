"""A `--pre` command that times out in `fsfreeze` while a cut link blocks a synchronous volume."""

import concurrent.futures
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.block_devices import find_missing_kernel_support, mount_volume


def is_uninterruptible(process_id):
    return "\nState:\tD" in Path(f"/proc/{process_id}/status").read_text()


def test_file_system_is_not_frozen_after_a_timed_out_freeze(start_cluster, scratch_directory):
    if reason := find_missing_kernel_support():
        pytest.skip(reason)
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, mode="sync", rtt="2ms")
    with mount_volume(scratch_directory, cluster.get_volumes()[0]["nbd_uri"], is_new=True) as mount_point:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            cluster.set_link(down=True)
            try:
                # Like a database's log write, it holds the file system's write lock while it waits.
                command = ["dd", "if=/dev/zero", f"of={mount_point}/log", "count=1", "oflag=dsync", "status=none"]
                writer = subprocess.Popen(command)
                wait_until(lambda: is_uninterruptible(writer.pid), "the blocked write")
                hooks = {"pre": f"true && fsfreeze -f {mount_point}", "post": f"fsfreeze -u {mount_point}"}
                creation = executor.submit(cluster.create_bookmark, "nightly", hook_timeout="4s", **hooks)
                concurrent.futures.wait([creation], timeout=10)
            finally:
                cluster.set_link(up=True)
            writer.wait()
            outcome = creation.exception() or creation.result()
        search = ["pgrep", "-f", f"fsfreeze -f {mount_point}"]
        wait_until(lambda: subprocess.run(search).returncode == 1, "the end of every process of --pre")
        was_frozen = subprocess.run(["fsfreeze", "-u", mount_point]).returncode == 0
    assert not was_frozen, outcome
