"""The ways to name a point, and the errors for those that are not offered."""

import datetime
import time

import pytest

from harness import CommandError, parse_point, parse_time

EXIT_STATUS_FAILURE = 1
EXIT_STATUS_USAGE = 2
EXIT_STATUS_POINT_NOT_OFFERED = 3


def format_time(seconds, utc_offset_hours=0):
    zone = datetime.timezone(datetime.timedelta(hours=utc_offset_hours))
    return datetime.datetime.fromtimestamp(seconds, zone).isoformat()


def resolve_point(cluster, when):
    with cluster.open_image(when) as image:
        return image


def get_refusal(cluster, when):
    with pytest.raises(CommandError) as refusal:
        resolve_point(cluster, when)
    return refusal.value


def test_time_resolves_to_the_last_point_at_or_before_it(cluster):
    start = cluster.create_bookmark()
    cluster.run_load(count=20, rate=20, log_fraction=0)
    end = cluster.create_bookmark()
    writes = cluster.list_writes(start["point"], limit=100)["writes"]
    assert len(writes) >= 10
    for write, next_write in zip(writes, writes[1:]):
        if write["time"] != next_write["time"]:
            image = resolve_point(cluster, format_time(parse_time(write["time"]), utc_offset_hours=2))
            assert parse_point(write["point"]) <= parse_point(image["point"]) < parse_point(next_write["point"])
            assert resolve_point(cluster, write["point"])["time"] == write["time"]
    assert resolve_point(cluster, end["time"])["point"] == end["point"]
    assert resolve_point(cluster, end["name"])["time"] == end["time"]


def test_write_listing_continues_across_pages(cluster):
    start_point = cluster.create_bookmark()["point"]
    cluster.run_load(count=6000, rate=3000)
    cluster.create_bookmark()
    all_writes = cluster.list_writes(start_point, limit=100_000)["writes"]
    points = [parse_point(write["point"]) for write in all_writes]
    assert points == sorted(set(points))
    if not cluster.list_points()["gaps"]:
        assert len(all_writes) == cluster.loads[0].get_acknowledged_count()
    assert cluster.list_writes(all_writes[99]["point"], limit=2500)["writes"] == all_writes[100:2600]


def test_point_or_time_that_is_not_offered_names_its_neighbours(cluster):
    cluster.run_admin_command("group", "pause", "group0")
    cluster.run_load(count=200)
    paused_time = time.time()
    cluster.run_admin_command("group", "resume", "group0")
    latest_point = cluster.create_bookmark()["point"]
    points = cluster.list_points()
    (gap,) = [gap for gap in points["gaps"] if "paused" in gap["reason"]]
    term, index = parse_point(gap["after"])
    for when in [f"{term}.{index + 1}", format_time(paused_time)]:
        refusal = get_refusal(cluster, when)
        assert refusal.exit_status == EXIT_STATUS_POINT_NOT_OFFERED
        assert gap["after"] in refusal.message and gap["before"] in refusal.message

    assert points["ranges"][0]["first"] in get_refusal(cluster, "2h ago").message
    for when in ["2h ago", f"{parse_point(latest_point)[0] + 100}.1", format_time(time.time() + 3600)]:
        assert get_refusal(cluster, when).exit_status == EXIT_STATUS_POINT_NOT_OFFERED


def test_ambiguous_times_and_names_are_refused(cluster):
    refusal = get_refusal(cluster, "2027-01-07T10:00:00")
    assert refusal.exit_status == EXIT_STATUS_USAGE and "zone" in refusal.message
    assert get_refusal(cluster, "unknown").exit_status == EXIT_STATUS_FAILURE
    cluster.create_bookmark("taken")
    for name in ["taken", "latest", "1.5", "../escape"]:
        with pytest.raises(CommandError):
            cluster.create_bookmark(name)
    assert [entry["name"] for entry in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]] == [
        "taken"
    ]


def test_bookmark_times_out_while_the_link_is_down(cluster):
    cluster.set_link(down=True)
    with pytest.raises(CommandError) as failure:
        cluster.create_bookmark(timeout="2s")
    assert failure.value.exit_status == EXIT_STATUS_FAILURE
    assert cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"] == []
