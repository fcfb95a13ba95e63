"""The checker fails on a build whose sequencer grants GSNs out of order, and passes the same test on the real build."""

from harness import CheckError, CommandError, get_binary_path

WRITE_COUNT = 400
CORRECT_POINT_COUNT = 40


def generate_violation_kinds(cluster, point_count):
    """Checks the images at consecutive writes of a load in which every second write depends on another host."""
    start_point = cluster.create_bookmark()["point"]
    cluster.run_load(count=WRITE_COUNT, rate=500, log_fraction=0.5, volume_skew=0, block_skew=0)
    cluster.create_bookmark()
    for write in cluster.list_writes(after=start_point, limit=point_count)["writes"]:
        try:
            cluster.check_point(write["point"])
        except CheckError as error:
            yield from error.kinds
        except CommandError as error:
            assert error.exit_status == 3  # The write lies in a gap.


def test_broken_ordering_is_detected(start_cluster):
    cluster = start_cluster(
        get_binary_path("tidemark-broken-ordering"), hosts=4, volumes_per_host=1, volume_size="4MiB"
    )
    assert "order" in generate_violation_kinds(cluster, WRITE_COUNT)


def test_correct_ordering_passes_the_same_check(start_cluster):
    cluster = start_cluster(hosts=4, volumes_per_host=1, volume_size="4MiB")
    assert list(generate_violation_kinds(cluster, CORRECT_POINT_COUNT)) == []
