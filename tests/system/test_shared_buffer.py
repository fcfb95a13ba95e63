"""One group's backlog in a host's buffer does not stop another group."""

import os
import time

from harness import run_command
from harness.production_storage import MEBIBYTE, protect_volume, write_export


def test_full_buffer_does_not_block_a_synchronous_group(storage, start_cluster):
    cluster = start_cluster(
        hosts=1, volumes_per_host=1, appliances=1, volume_size="32MiB", rtt="2ms", splitter_buffer="2MiB"
    )
    uri = protect_volume(cluster, "data", storage.create_file("disk"), group="other")
    cluster.run_admin_command("group", "set-mode", "other", "sync")
    cluster.set_bandwidth_limit(64 << 10)
    (volume,) = cluster.get_volumes(name="host0-vol0")
    # The limit lets the first batch pass, and the next then waits for minutes.
    while True:
        write_export(volume["nbd_uri"], os.urandom(16 * MEBIBYTE))
        time.sleep(1)  # The host's next report follows the write.
        run_command("qemu-io", "--format=raw", "--cmd", "write 0 4k", uri, timeout_seconds=30)
        if cluster.get_group_status(site="source")["hosts"][0]["buffered_bytes"] >= 16 * MEBIBYTE:
            break
