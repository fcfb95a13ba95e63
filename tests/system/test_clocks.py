"""Wall clocks that differ between nodes and that jump."""

import time
from datetime import datetime, timezone

import pytest

from harness import CommandError, check_image, get_binary_path, parse_time, wait_until
from harness.archive import Archive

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


def get_latest_offset_hours(cluster):
    return (parse_time(cluster.get_group_status(site="recovery")["latest_time"]) - time.time()) / HOUR_SECONDS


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


def test_time_that_a_fast_clock_has_passed_resolves_with_a_warning(start_cluster, monkeypatch, scratch_directory):
    (scratch_directory / "archive").mkdir()
    url = f"file://{scratch_directory}/archive"
    cluster = start_cluster(get_binary_path("tidemark-skewed-clock"), archive=url)
    give_each_node_its_own_clock(cluster, monkeypatch)
    earlier_time = cluster.create_bookmark()["time"]
    load = cluster.start_load(rate=100)
    for offset_hours in [1, 0]:
        for name in ["source0", "source1"]:
            set_clock_offset(cluster, name, offset_hours)
        # A bookmark would record a label, which shows the step by itself.
        wait_until(lambda: abs(get_latest_offset_hours(cluster) - offset_hours) < 0.5, "the clock's jump")
    later_time = datetime.now(timezone.utc).isoformat()
    load.wait_for_writes(20)
    load.stop_load()
    archive = Archive(cluster, url)
    archive.wait_for_point(cluster.create_bookmark()["point"])

    assert not cluster.run_admin_command("point", "resolve", "group0", at=earlier_time).get("warnings")
    assert "ran backwards" in str(cluster.run_admin_command("point", "resolve", "group0", at=later_time))
    with archive.export_point(later_time) as image:
        assert "ran backwards" in str(image["warnings"])


@pytest.fixture
def fast_source_cluster(start_cluster, monkeypatch):
    cluster = start_cluster(get_binary_path("tidemark-skewed-clock"))
    give_each_node_its_own_clock(cluster, monkeypatch)
    for name in ["source0", "source1"]:
        set_clock_offset(cluster, name, 1)
    wait_until(lambda: get_latest_offset_hours(cluster) > 0.5, "the clock's jump")
    return cluster


def check_drill_exceeds_two_seconds(cluster):
    plan_path = cluster.directory / "plan.toml"
    plan_path.write_text('maximum_data_loss = "2s"\n[[tier]]\nname = "db"\ngroups = ["group0"]\n')
    with pytest.raises(CommandError, match="exceeds maximum_data_loss"):
        cluster.run_admin_command("plan", "test", plan_path)


def build_backlog(cluster):
    """Returns when points keep arriving, 10 s late."""
    cluster.set_bandwidth_limit(256 << 10)
    cluster.run_load(count=2000, rate=400)
    wait_until(lambda: (cluster.get_group_status(site="recovery")["lag_seconds"] or 0) > 10, "a lag of 10 s")


def test_age_of_a_point_does_not_trust_a_fast_source_clock(fast_source_cluster):
    fast_source_cluster.kill_site("source")

    def get_age_seconds():
        with fast_source_cluster.open_image() as image:
            return image["point_age_seconds"]

    wait_until(lambda: get_age_seconds() > 3, "an age of 3 s")
    check_drill_exceeds_two_seconds(fast_source_cluster)
    assert fast_source_cluster.fail_over()["point_age_seconds"] > 3


def test_drill_in_a_backlog_does_not_trust_a_fast_source_clock(fast_source_cluster):
    build_backlog(fast_source_cluster)
    check_drill_exceeds_two_seconds(fast_source_cluster)


@pytest.mark.xfail(strict=False, reason="the age rests on the point's label and its arrival")
def test_failover_in_a_backlog_does_not_trust_a_fast_source_clock(fast_source_cluster):
    build_backlog(fast_source_cluster)
    assert fast_source_cluster.fail_over()["point_age_seconds"] > 9
