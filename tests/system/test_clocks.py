"""Wall clocks that differ between nodes and that jump."""

import time
from datetime import datetime

import pytest

from harness import check_image, get_binary_path, wait_until

NODE_NAMES = ["host0", "host1", "source0", "source1", "recovery0", "recovery1"]
HOUR_SECONDS = 3600


def set_clock_offset(cluster, name, offset_hours):
    path = cluster.directory / f"{name}.clock.new"
    path.write_text(str(offset_hours * HOUR_SECONDS))
    path.rename(path.with_suffix(""))


def give_each_node_its_own_clock(cluster, monkeypatch):
    for name in NODE_NAMES:
        cluster.stop_nodes(name)
        with monkeypatch.context() as environment:
            environment.setenv("TIDEMARK_CLOCK_OFFSET_PATH", str(cluster.directory / f"{name}.clock"))
            cluster.start_nodes(name)


def get_label_offset_seconds(cluster):
    return datetime.fromisoformat(cluster.create_bookmark()["time"]).timestamp() - time.time()


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_skew_and_jumps_affect_only_the_labels(start_cluster, monkeypatch, mode):
    cluster = start_cluster(get_binary_path("tidemark-skewed-clock"), mode=mode, retention="1h")
    give_each_node_its_own_clock(cluster, monkeypatch)
    first_point, first_hashes = cluster.write_and_bookmark()
    load = cluster.start_load(rate=500)
    for offset_hours in [48, -24]:
        for index, name in enumerate(NODE_NAMES):
            # Labels come from the sequencer, which is a source appliance.
            set_clock_offset(cluster, name, offset_hours + (0 if name.startswith("source") else 2 * index - 5))
        wait_until(
            lambda: abs(get_label_offset_seconds(cluster) / HOUR_SECONDS - offset_hours) < 0.5, "the clock's jump"
        )
        load.wait_for_writes(500)
        cluster.check_replication()
        for site in ["source", "recovery"]:
            cluster.wait_for_group_status(site=site, state="replicating", lagging=False, degraded=False)
    assert load.stop_load()["error_replies"] == 0
    assert cluster.hash_point(first_point) == first_hashes
    check_image(cluster.fail_over(planned=True), cluster.loads, all_acknowledged=True)
