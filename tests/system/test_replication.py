"""The main job: many hosts write to one group, and any write can be opened as an image or failed over to."""

import os
import time

import pytest

from harness import check_image, hash_volumes, is_offered, parse_point

# A point's time label and the instant of its cut differ only by scheduling delay.
TIME_TOLERANCE_SECONDS = 1

if os.environ.get("TIDEMARK_FULL_SCALE"):
    CLUSTER_OPTIONS = {"hosts": 40, "volumes_per_host": 15, "appliances": 8}
    WRITES_PER_SECOND, SAMPLED_POINT_COUNT, CONSECUTIVE_POINT_COUNT = 50_000, 100, 20
else:
    CLUSTER_OPTIONS = {"hosts": 4, "volumes_per_host": 3, "appliances": 3}
    WRITES_PER_SECOND, SAMPLED_POINT_COUNT, CONSECUTIVE_POINT_COUNT = 1000, 20, 8


def check_sampled_points(cluster, start_point):
    visible_counts = [
        cluster.check_point(point, time_tolerance=TIME_TOLERANCE_SECONDS)["visible_writes"]
        for point in cluster.sample_points(SAMPLED_POINT_COUNT, after=start_point)
    ]
    assert len(set(visible_counts)) > SAMPLED_POINT_COUNT // 4


def check_consecutive_points(cluster, start_point):
    """Each write's own point differs from the point just before it by exactly that write."""
    listing = cluster.list_writes(after=start_point, limit=CONSECUTIVE_POINT_COUNT)
    assert len(listing["writes"]) == CONSECUTIVE_POINT_COUNT
    points = cluster.list_points()
    offered_points = [write["point"] for write in listing["writes"] if is_offered(points, write["point"])]
    assert offered_points == sorted(set(offered_points), key=parse_point)
    single_step_count = 0
    for previous_point, point in zip([start_point, *offered_points], offered_points):
        with cluster.open_image(previous_point) as previous:
            result = cluster.check_point(point, previous=previous, writes=listing)
        single_step_count += result["listed_writes"] == 1
    assert single_step_count >= CONSECUTIVE_POINT_COUNT // 2


@pytest.mark.timeout(1800)
def test_points_and_failover_are_exact_cuts_under_load(start_cluster):
    cluster = start_cluster(volume_size="4MiB", **CLUSTER_OPTIONS)
    start_point = cluster.create_bookmark()["point"]
    load = cluster.start_load(phase=[f"6:{WRITES_PER_SECOND}", f"1800:{WRITES_PER_SECOND // 10}"], drain_timeout=1)
    load.wait_for_writes(WRITES_PER_SECOND)
    middle_point = cluster.create_bookmark()["point"]
    load.wait_for_writes(WRITES_PER_SECOND * 3)
    cluster.create_bookmark()
    check_sampled_points(cluster, start_point)
    check_consecutive_points(cluster, middle_point)

    final_load = cluster.start_load(rate=WRITES_PER_SECOND, drain_timeout=1)
    final_load.wait_for_writes(WRITES_PER_SECOND)
    bookmark_ns = time.monotonic_ns()
    cluster.create_bookmark()
    cluster.kill_site("source")
    for stopped_load in cluster.loads:
        assert stopped_load.stop_load()["error_replies"] == 0
    result = check_image(cluster.fail_over(), cluster.loads, acknowledged_before_ns=bookmark_ns)
    assert result["checked_dependencies"] > 0


def test_failover_at_an_earlier_point_serves_that_image(cluster):
    start_point = cluster.create_bookmark()["point"]
    cluster.run_load(count=2000, write_size=["512:2", "8KiB:7", "256KiB:1"])
    cluster.create_bookmark()
    (point,) = cluster.sample_points(1, after=start_point)
    with cluster.open_image(point) as image:
        check_image(image, cluster.loads, time_tolerance=TIME_TOLERANCE_SECONDS)
        expected_hashes = hash_volumes(image)
    cluster.kill_site("source")
    failover = cluster.fail_over(at=point)
    assert failover["point"] == point
    assert hash_volumes(failover) == expected_hashes


def test_writes_to_a_test_image_change_no_point(cluster):
    production_load = cluster.run_load(count=1000)
    point = cluster.create_bookmark()["point"]
    with cluster.open_image(point) as image:
        image_load = cluster.run_load(image["volumes"], count=1000)
        check_image(image, [production_load, image_load], all_acknowledged=True)
        for other_point in [point, cluster.create_bookmark()["point"]]:
            with cluster.open_image(other_point) as other_image:
                check_image(other_image, [production_load], all_acknowledged=True)


def test_clean_restart_keeps_every_point(cluster):
    cluster.run_load(count=1000)
    point = cluster.create_bookmark()["point"]
    cluster.stop_cluster()
    cluster.start_cluster()
    cluster.check_point(point, all_acknowledged=True)
    cluster.run_load(count=1000)
    cluster.check_replication()
    check_image(cluster.get_status(), cluster.loads, all_acknowledged=True)
