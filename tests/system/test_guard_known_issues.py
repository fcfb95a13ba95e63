"""Limits that drop bookmarks, and events that misreport commands."""

import concurrent.futures
import os
from pathlib import Path

import pytest

from harness import CommandError, parse_point, run_tidemark, wait_until
from harness.https import issue_certificate, send_request, write_client_config
from harness.joining_volumes import begin_slow_addition
from harness.production_storage import write_export

MIB = 1 << 20
BOOKMARK_LIMIT = 1000
SMALL_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


def list_bookmarks(cluster):
    return {entry["name"]: entry for entry in cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]}


def write_until_trimmed(cluster, point):
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]

    def is_trimmed():
        write_export(nbd_uri, os.urandom(MIB), MIB)
        return parse_point(cluster.get_group_status()["oldest_point"]) > parse_point(point)

    wait_until(is_trimmed, f"the trimming of point={point}")


def list_events(cluster, **options):
    return cluster.run_admin_command("event", "list", **options)["events"]


def list_outcomes(cluster, *kinds):
    """Returns the first word of each outcome, newest first."""
    events = [event for event in list_events(cluster) if event["kind"] in kinds]
    return [event["message"].split("} ")[1].split(":")[0] for event in events]


def test_bookmarks_of_an_operator_drop_no_point_of_an_admin(start_cluster):
    cluster = start_cluster(journal_size="16MiB", **SMALL_OPTIONS)
    credentials = issue_certificate(cluster, "operator", "backup-job", group="group0")
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    with concurrent.futures.ThreadPoolExecutor(8) as executor:

        def create_operator_bookmark(index):
            write_export(nbd_uri, os.urandom(4096))
            return send_request(cluster, credentials, "POST", "/v1/groups/group0/bookmarks", {"name": f"job{index}"})

        for first_index in range(0, 480, 40):
            requests = executor.map(create_operator_bookmark, range(first_index, first_index + 40))
            cluster.create_bookmark(f"admin{first_index}")
            list(requests)
    point = cluster.create_bookmark()["point"]
    write_until_trimmed(cluster, point)
    assert all(entry["offered"] for name, entry in list_bookmarks(cluster).items() if name.startswith("admin"))


def test_bookmark_limit_deletes_no_bookmark_that_the_archive_offers(start_cluster, archive_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}", journal_size="4MiB", **SMALL_OPTIONS)
    cluster.run_admin_command("group", "update", "group0", thinned_size="0", yes=True)
    point = cluster.create_bookmark("oldest")["point"]
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    for _ in range(30):
        write_export(nbd_uri, os.urandom(MIB))
        cluster.create_bookmark()
    credentials = issue_certificate(cluster, "admin", "alice")

    def create_bookmark(index):
        return send_request(cluster, credentials, "POST", "/v1/groups/group0/bookmarks", {"name": f"job{index}"})

    cluster.hash_point(point)
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(create_bookmark, range(BOOKMARK_LIMIT)))
    assert "oldest" in list_bookmarks(cluster)


def test_lock_guards_an_excluded_volume_until_its_site_is_lost(start_cluster):
    cluster = start_cluster(standby=True, **SMALL_OPTIONS | {"hosts": 2})
    cluster.run_admin_command("group", "lock", "group0", "--for", "30d", yes=True)
    cluster.fail_over(exclude_host="host1")

    def remove_volume():
        return cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)

    with pytest.raises(CommandError, match="locked"):
        remove_volume()
    cluster.run_admin_command("group", "update", "group0", lag_limit="5s")
    cluster.kill_site("source")
    assert "removal_bookmark" in wait_until(remove_volume, "the removal", timeout_seconds=60)


def test_overwrite_of_a_standby_disk_is_a_destructive_event(start_cluster):
    cluster = start_cluster(standby=True, **SMALL_OPTIONS)
    cluster.run_admin_command("standby", "remove", "group0", yes=True)
    cluster.stop_nodes("standby0")
    disk_path = Path(cluster.get_status()["standby_volumes"][0]["path"])
    for path in disk_path.parent.glob(f"{disk_path.name}*"):
        path.unlink()
    disk_path.write_bytes(os.urandom(4 * MIB))
    cluster.start_nodes("standby0")
    arguments = ("standby", "add", "group0", "host0=standby0")
    wait_until(lambda: cluster.run_admin_command(*arguments, overwrite=True, yes=True), "the standby host")
    wait_until(lambda: "succeeded" in list_outcomes(cluster, "standby.add"), "the event")
    assert "standby.add" in [event["kind"] for event in list_events(cluster, destructive=True)]


def test_successful_image_close_records_no_failure(start_cluster):
    cluster = start_cluster(standby=True, **SMALL_OPTIONS)
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()
    cluster.hash_new_point()

    def list_messages():
        return [event["message"] for event in list_events(cluster) if event["kind"] == "image.close"]

    wait_until(lambda: any("succeeded" in message for message in list_messages()), "the event")
    assert not any("failed" in message for message in list_messages())


def test_command_for_the_other_direction_records_one_outcome(start_cluster):
    cluster = start_cluster(standby=True, **SMALL_OPTIONS | {"appliances": 2})
    cluster.create_bookmark("early")
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()
    cluster.run_admin_command("bookmark", "hold", "group0", "early", "1h")
    cluster.run_admin_command("appliance", "drain", "source1-reverse", site="source")
    kinds = ["bookmark.hold", "appliance.drain"]
    wait_until(lambda: list_outcomes(cluster, *kinds).count("succeeded") == 2, "the events")
    assert list_outcomes(cluster, *kinds) == ["succeeded"] * 2


def test_command_has_a_stored_event_before_its_outcome(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS | {"volumes_per_host": 2})
    with begin_slow_addition(cluster):
        wait_until(lambda: list_outcomes(cluster, "volume.add") == ["started"], "the start", timeout_seconds=30)
    wait_until(lambda: "succeeded" in list_outcomes(cluster, "volume.add"), "the outcome")
    assert list_outcomes(cluster, "volume.add") == ["succeeded"]


def test_event_of_an_unknown_outcome_is_no_failure(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS)
    members = cluster.get_node_names(role="etcd", site="recovery")
    credentials = issue_certificate(cluster, "admin", "alice")
    cluster.suspend_nodes(*members)
    response = send_request(cluster, credentials, "POST", "/v1/groups/group0/pause", {})
    cluster.resume_nodes(*members)
    assert "outcome is unknown" in response.text
    wait_until(lambda: set(list_outcomes(cluster, "group.pause")) - {"started"}, "the outcome")
    assert list_outcomes(cluster, "group.pause") == ["unknown"]


def test_event_limit_of_an_operator_counts_only_its_groups(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS | {"hosts": 2, "groups": 2})
    for group in ["group0"] * 3 + ["group1"] * 3:
        cluster.run_admin_command("group", "update", group, lag_limit="1m")
    wait_until(lambda: [event["kind"] for event in list_events(cluster)].count("group.update") == 6, "the events")
    config_path = write_client_config(cluster, issue_certificate(cluster, "operator", "olga", group="group0"))
    events = run_tidemark("event", "list", limit=2, config=config_path)["events"]
    assert [event["group"] for event in events] == ["group0"] * 2
