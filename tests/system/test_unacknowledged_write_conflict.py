"""A write that was never acknowledged is no evidence that the old site kept running during a switchover."""

import contextlib
import time

import nbd
import pytest

from harness import wait_until

CLUSTER_OPTIONS = {"standby": True, "hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB"}


@contextlib.contextmanager
def start_write(uri, offset):
    """Sends a write, and closes the connection at the end of the block without waiting for the reply."""
    handle = nbd.NBD()
    handle.connect_uri(uri)
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * 4096)), offset)
    yield


@pytest.mark.parametrize("has_waiting_write", [False, True])
def test_unacknowledged_synchronous_write_causes_no_site_conflict(start_cluster, has_waiting_write):
    cluster = start_cluster(**CLUSTER_OPTIONS, mode="sync")
    cluster.write_and_bookmark(10)
    cluster.wait_for_switchover_readiness()
    (volume,) = cluster.get_volumes()
    # The link holds the reply to this write's commit.
    cluster.set_link(rtt="1500ms")
    with start_write(volume["nbd_uri"], 0):
        time.sleep(1)
        cluster.set_link(down=True)
    if has_waiting_write:
        with start_write(volume["nbd_uri"], 4096):
            time.sleep(0.2)
    cluster.fail_over()
    cluster.switch_over()
    cluster.set_link(up=True, rtt="40ms")

    def get_final_status():
        status = cluster.get_group_status()
        return status if status["site_conflict"] or status["switchover_ready"] else None

    assert not wait_until(get_final_status, "a site conflict or a ready standby")["site_conflict"]
