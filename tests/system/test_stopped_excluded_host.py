"""A cleanly stopped host that a failover has excluded does not stop the points after the failback unnoticed."""

import pytest

from harness import hash_volumes, wait_until
from harness.contract import VolumeModel
from harness.restores import fail_back


@pytest.fixture(params=["async", "sync"])
def cluster(request, start_cluster):
    return start_cluster(mode=request.param, volumes_per_host=1, volume_size="1MiB", rtt="4ms")


def test_points_continue_and_the_host_returns(cluster):
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    cluster.create_bookmark()
    cluster.stop_nodes("host1")
    cluster.fail_over(exclude_host="host1")
    fail_back(cluster)
    model.write_blocks(host="host0")
    assert cluster.hash_point(cluster.create_bookmark(timeout="30s")["point"]) == model.get_hashes()
    cluster.start_nodes("host1")
    model.write_blocks()
    model.check_replication(cluster)
    assert hash_volumes(cluster.fail_over()) == model.get_hashes()


def test_host_whose_stream_was_served_is_named(cluster):
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.stop_nodes("host1")
    VolumeModel(cluster.fail_over()["volumes"]).write_blocks(host="host1")
    cluster.fail_over(exclude_host="host1")
    fail_back(cluster)
    wait_until(lambda: "hosts=host1 are stopped" in str(cluster.get_group_status()["reasons"]), "the reason", 30)
    assert list(cluster.hash_point("latest")) == ["host0-vol0"]
    cluster.start_nodes("host1")
    model.check_replication(cluster)
