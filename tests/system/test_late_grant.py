"""A sequencer that answers once after grant_timeout."""

import pytest

from harness.production_storage import write_export


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a write that is acknowledged unnumbered ends its range")
def test_one_late_grant_leaves_no_gap(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, appliances=1, volume_size="1MiB", rtt="2ms")
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    cluster.create_bookmark()
    gaps = cluster.list_points()["gaps"]
    cluster.suspend_nodes("source0")
    try:
        write_export(nbd_uri, b"1" * 4096)
    finally:
        cluster.resume_nodes("source0")
    cluster.create_bookmark()
    assert cluster.list_points()["gaps"] == gaps
