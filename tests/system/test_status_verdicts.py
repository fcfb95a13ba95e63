"""Every form of status gives the same verdict, and events and metrics state only what is known."""

import json
import re
import shutil

import pytest

from harness import CommandError, parse_time, wait_until
from harness.https import issue_certificate, send_request


def read_metrics(cluster, node="recovery0"):
    text = send_request(cluster, issue_certificate(cluster, "viewer", "monitor"), "GET", "/metrics", node=node).text
    return {name: float(value) for name, value in re.findall(r"^(tidemark_group_\w+)\{.*\} (\S+)", text, re.M)}


def test_group_with_a_warning_is_not_ok_anywhere(start_cluster):
    cluster = start_cluster(hosts=1)
    cluster.run_admin_command("group", "update", "group0", journal_copies=3)
    cluster.wait_for_group_status(health="warning", reasons=[])
    wait_until(lambda: read_metrics(cluster)["tidemark_group_health"] == 1, "the metric")
    listing = cluster.run_admin_command("group", "list")
    assert listing["groups"][0]["health"] == "warning" and "journal_copies=3" in str(listing["warnings"])
    for arguments in [[], ["group0"]]:
        with pytest.raises(CommandError, match="journal_copies=3 is limited") as failure:
            cluster.run_admin_command("group", "check", *arguments)
        assert failure.value.exit_status == 1


def test_group_is_never_ok_after_the_loss_of_the_recovery_etcd(start_cluster):
    cluster = start_cluster(hosts=1)
    cluster.wait_for_group_status(health="ok")
    cluster.kill_nodes(*cluster.get_node_names(site="recovery", role="etcd"))

    def is_critical():
        health = cluster.get_group_status()["health"]
        assert "ok" not in (health, cluster.run_admin_command("group", "list")["groups"][0]["health"])
        return health == "critical"

    wait_until(is_critical, "the expiry of the heartbeat")


@pytest.mark.parametrize("options", [{}, {"site": "source"}], ids=["both_sites", "source_site"])
def test_group_is_never_ok_after_the_loss_of_its_only_copy(start_cluster, options):
    cluster = start_cluster(hosts=1, appliances=1, journal_copies=1)
    cluster.wait_for_group_status(health="ok")
    shutil.rmtree(cluster.get_node("recovery0")["data_directory"], ignore_errors=True)
    assert cluster.get_group_status(**options)["health"] != "ok"


@pytest.mark.xfail(strict=False, reason="a test write counts as failed only after it has waited for 1 s")
def test_source_site_is_never_ok_with_a_silent_recovery_etcd(start_cluster):
    cluster = start_cluster(hosts=1)
    cluster.wait_for_group_status(health="ok")
    cluster.suspend_nodes(*cluster.get_node_names(site="recovery", role="etcd"))
    assert cluster.get_group_status(site="source")["health"] != "ok"


def test_source_site_shows_a_silent_recovery_etcd(start_cluster):
    cluster = start_cluster(hosts=1)
    cluster.wait_for_group_status(health="ok")
    cluster.suspend_nodes(*cluster.get_node_names(site="recovery", role="etcd"))
    wait_until(lambda: "etcd does not answer" in str(cluster.get_group_status(site="source")["warnings"]), "a warning")


def test_event_of_a_long_command_has_its_outcome(start_cluster):
    cluster = start_cluster(hosts=1)
    with pytest.raises(CommandError):
        cluster.run_admin_command("group", "create", "large", *[f"host0:missing-volume-{index}" for index in range(80)])

    def list_messages():
        return [event["message"] for event in cluster.run_admin_command("event", "list", group="large")["events"]]

    wait_until(lambda: any("failed: " in message for message in list_messages()), "the outcome")
    assert len(list_messages()) == 1


def test_counters_have_no_sample_while_a_stream_has_no_copy(start_cluster):
    cluster = start_cluster(journal_copies=1)
    cluster.write_and_bookmark(50)
    coordinator = cluster.get_group_status()["recovery_coordinator"]
    write_count = read_metrics(cluster)["tidemark_group_writes_total"]
    (survivor,) = {"recovery0", "recovery1"} - {coordinator}
    cluster.kill_nodes(coordinator)
    cluster.wait_for_group_status(site="recovery", recovery_coordinator=survivor, failover_ready=False)
    assert read_metrics(cluster, survivor).get("tidemark_group_writes_total", write_count) == write_count


def test_counters_keep_the_writes_of_a_removed_and_trimmed_volume(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, retention="5s")
    cluster.run_load(count=100)
    cluster.create_bookmark()
    expected = cluster.get_group_status(site="recovery")
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)

    def find_status_without_stream():
        status = cluster.get_group_status(site="recovery")
        return status if all(copy["stream_count"] == 1 for copy in status["copies"]) else None

    status = wait_until(find_status_without_stream, "the deletion of the stream")
    for field in ["write_count_total", "written_bytes_total", "replicated_bytes_total"]:
        assert status[field] == expected[field]


def test_counters_keep_the_writes_of_a_stream_that_is_deleted_without_a_copy(start_cluster):
    cluster = start_cluster(hosts=2, volumes_per_host=1, retention="5s", journal_copies=1)
    cluster.run_load(count=100)
    cluster.create_bookmark("held", hold="1h")
    status = cluster.get_group_status(site="recovery")
    coordinator = status["recovery_coordinator"]
    stream_id = re.search(r"view_started stream=0*(\w+)", cluster.read_log(coordinator))[1]
    (host,) = [name for name in ["host0", "host1"] if stream_id in cluster.read_log(name)]
    cluster.run_admin_command("volume", "remove", "group0", f"{host}-vol0", yes=True)
    removal_time = parse_time(cluster.create_bookmark()["time"])
    wait_until(lambda: parse_time(cluster.list_points()["ranges"][-1]["first_time"]) > removal_time, "trimming")

    (survivor,) = {"recovery0", "recovery1"} - {coordinator}
    cluster.kill_nodes(coordinator)
    cluster.wait_for_group_status(site="recovery", recovery_coordinator=survivor)
    cluster.run_admin_command("bookmark", "delete", "group0", "held", yes=True)
    metric_name = "tidemark_group_writes_total"
    write_count = wait_until(lambda: read_metrics(cluster, survivor).get(metric_name), "the deletion of the stream")
    assert write_count == status["write_count_total"] >= 100


def test_group_with_a_bad_target_does_not_stop_the_question_for_the_others(start_cluster):
    cluster = start_cluster(groups=2, volumes_per_host=1)
    cluster.create_bookmark("drill", group="group1")
    with pytest.raises(CommandError, match="group0 will be left unchanged.*Group group1 will be served"):
        cluster.run_admin_command("failover", all=True, at="drill")
    with pytest.raises(CommandError) as failure:
        cluster.run_admin_command("failover", all=True, at="missing")
    assert json.loads(failure.value.output)["failed_groups"] == ["group0", "group1"]


def test_new_coordinator_names_the_host_that_stopped_before_the_source_site(cluster):
    cluster.kill_nodes("host1")

    def get_latest_seconds(**options):
        return parse_time(cluster.run_admin_command("point", "list", "group0", **options)["ranges"][-1]["last_time"])

    wait_until(lambda: get_latest_seconds(exclude_host="host1") > get_latest_seconds() + 3, "newer points of host0")
    cluster.kill_site("source")
    cluster.stop_nodes("recovery0", "recovery1")
    cluster.start_nodes("recovery0", "recovery1")
    wait_until(lambda: "host1 has been silent" in str(cluster.get_group_status(site="recovery")), "the reason", 60)
    hosts = cluster.get_group_status(site="recovery")["hosts"]
    assert [host["presence"] for host in hosts] == ["unknown", "silent"]


def test_failover_question_states_the_age_and_what_a_silent_host_holds_back(cluster):
    cluster.kill_nodes("host1")
    wait_until(lambda: "silent" in str(cluster.get_group_status(site="recovery")["reasons"]), "the silence")
    with pytest.raises(CommandError, match="latest point is .* old.*--exclude-host host1 serves them"):
        cluster.run_admin_command("failover", "group0")
    first_result = cluster.fail_over()
    assert first_result["point_age_seconds"] >= 1
    repeated_result = cluster.fail_over()
    assert repeated_result["already_failed_over"] and repeated_result["time"] == first_result["time"]
