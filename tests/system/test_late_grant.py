"""A sequencer that answers late, or never."""

import threading

from harness.production_storage import write_export

OPTIONS = {"hosts": 2, "volumes_per_host": 1, "appliances": 1, "volume_size": "1MiB", "rtt": "2ms"}
STALL_SECONDS = 0.3


def list_gaps_of_stalled_write(cluster, stall_seconds):
    """The sequencer resumes after `stall_seconds`, or after the write."""
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    cluster.create_bookmark()
    gaps = cluster.list_points()["gaps"]
    resumption = threading.Timer(stall_seconds, cluster.resume_nodes, ["source0"])
    cluster.suspend_nodes("source0")
    resumption.start()
    try:
        write_export(nbd_uri, b"1" * 4096)
    finally:
        resumption.cancel()
        resumption.join()
        cluster.resume_nodes("source0")
    cluster.create_bookmark()
    return [gap["reason"] for gap in cluster.list_points()["gaps"] if gap not in gaps]


def test_one_late_grant_leaves_no_gap(start_cluster):
    assert list_gaps_of_stalled_write(start_cluster(**OPTIONS), STALL_SECONDS) == []


def test_write_that_reaches_grant_timeout_leaves_one_gap(start_cluster):
    assert list_gaps_of_stalled_write(start_cluster(**OPTIONS), 600) == ["sequencer timeout on host0"]
