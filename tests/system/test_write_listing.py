"""`point writes` with a limit that no single message between appliances should carry."""

from harness import parse_point

WRITE_COUNT = 200_000


def test_long_listing_is_complete_and_ordered(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, rtt="4ms")
    first_point = cluster.create_bookmark()["point"]
    cluster.run_load(count=WRITE_COUNT, queue_depth=256, write_size=512, log_fraction=0)
    cluster.create_bookmark()
    writes = cluster.list_writes(first_point, 1_000_000)["writes"]
    points = [parse_point(write["point"]) for write in writes]
    assert points == sorted(set(points))
    # A gap, which a loaded machine can cause, has no listed writes.
    if not cluster.list_points()["gaps"]:
        assert len(writes) == WRITE_COUNT
    assert len(writes) > 20_001
    assert cluster.list_writes(first_point, 20_001)["writes"] == writes[:20_001]
    assert cluster.list_writes(writes[9_994]["point"], 10)["writes"] == writes[9_995:10_005]
