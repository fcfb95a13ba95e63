"""A load that saturates a host's event loop, so that other threads receive, write and reply."""

from harness import check_image


def test_points_of_a_saturated_host_are_exact_cuts(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=4, volume_size="8MiB", journal_size="8GB")
    start_point = cluster.create_bookmark()["point"]
    cluster.run_load(queue_depth=64, threads=4, write_size=4096, log_fraction=0, duration=1.5)
    with cluster.open_image(cluster.create_bookmark(timeout="120s")["point"]) as image:
        assert check_image(image, cluster.loads, all_acknowledged=True)["checked_writes"] > 0
    for point in cluster.sample_points(3, after=start_point):
        cluster.check_point(point)
    assert cluster.run_admin_command("verify", "group0")["ok"]
