"""The checker fails on a build whose sequencer grants GSNs out of order, and passes the same test on the real build."""

from harness import CheckError, CommandError, get_binary_path

WRITE_COUNT = 100


def collect_violation_kinds(cluster):
    """Checks the images at consecutive writes of a load in which every second write depends on another host."""
    start_point = cluster.create_bookmark()["point"]
    cluster.run_load(count=WRITE_COUNT * 10, rate=500, log_fraction=0.5, volume_skew=0, block_skew=0)
    cluster.create_bookmark()
    kinds = set()
    for write in cluster.list_writes(after=start_point, limit=WRITE_COUNT)["writes"]:
        try:
            cluster.check_point(write["point"])
        except CheckError as error:
            kinds |= error.kinds
        except CommandError as error:
            assert error.exit_status == 3  # The write lies in a gap.
    return kinds


def test_broken_ordering_is_detected(start_cluster):
    cluster = start_cluster(
        get_binary_path("tidemark-broken-ordering"), hosts=4, volumes_per_host=1, volume_size="4MiB"
    )
    assert "order" in collect_violation_kinds(cluster)


def test_correct_ordering_passes_the_same_check(start_cluster):
    assert collect_violation_kinds(start_cluster(hosts=4, volumes_per_host=1, volume_size="4MiB")) == set()
