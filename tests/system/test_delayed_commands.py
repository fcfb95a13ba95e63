"""A command that waits acts on the moment that was asked for, and reports its true outcome."""

import concurrent.futures
import re
import time
from pathlib import Path

import pytest

from harness import CommandError, parse_time, wait_until
from harness.contract import VolumeModel
from harness.https import issue_certificate, send_request
from harness.restores import roll_back

MIB = 1 << 20
AGE_SECONDS = 2
STALLED_ETCD_NAMES = ["recovery-etcd0", "recovery-etcd1"]
PING_TIMEOUT_SECONDS = 4


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, appliances=3, volume_size="8MiB", rtt="4ms")


def remove_coordinator_from_client(cluster):
    """Returns the recovery coordinator's name. Commands then reach it through another appliance."""
    name = cluster.get_group_status(site="recovery")["recovery_coordinator"]
    endpoint = f'"{cluster.get_node(name)["api_address"]}"'
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace(f"{endpoint}, ", "").replace(f", {endpoint}", ""))
    return name


def list_recorded_times(cluster, operation):
    events = cluster.run_admin_command("event", "list", site="recovery")["events"]
    messages = [event["message"] for event in events if event["kind"] == operation and "succeeded" in event["message"]]
    return [re.search(r'"at":"(.*?)"', message)[1] for message in messages]


def test_relative_time_does_not_move_while_the_coordinator_is_suspended(cluster):
    load = cluster.start_load(rate=200)
    load.wait_for_writes(200 * (AGE_SECONDS + 1))
    coordinator = remove_coordinator_from_client(cluster)
    logs = [Path(node["log"]) for node in cluster.get_nodes(role="appliance", site="recovery")]
    cluster.suspend_nodes(coordinator, *STALLED_ETCD_NAMES)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        failover = executor.submit(cluster.fail_over, at=f"{AGE_SECONDS}s ago")
        wait_until(lambda: any("failover group=group0" in path.read_text() for path in logs), "the command's start")
        latest_start_time = time.time()
        load.wait_for_writes(200)
        cluster.resume_nodes(coordinator, *STALLED_ETCD_NAMES)
        assert parse_time(failover.result()["time"]) <= latest_start_time - AGE_SECONDS


@pytest.mark.parametrize("interface", ["command_line", "api"])
def test_every_group_of_a_batch_gets_the_same_moment(start_cluster, interface):
    cluster = start_cluster(groups=2, volumes_per_host=1, appliances=1, volume_size="4MiB", rtt="4ms")
    groups = ["group0", "group1"]
    for group in groups:
        cluster.create_bookmark(group=group)
    time.sleep(2 * AGE_SECONDS)
    at = f"{AGE_SECONDS}s ago"
    if interface == "api":
        body = {"groups": [{"group": group, "at": at} for group in groups]}
        result = send_request(cluster, issue_certificate(cluster, "admin", "alice"), "POST", "/v1/failovers", body)
        assert result.parse_json()["failed_groups"] == []
    else:
        cluster.run_admin_command("failover", all=True, at=at, yes=True)
    wait_until(lambda: len(list_recorded_times(cluster, "failover")) == len(groups), "the events")
    (moment,) = set(list_recorded_times(cluster, "failover"))
    assert parse_time(moment) <= time.time() - AGE_SECONDS


def test_rollback_that_continues_after_a_stall_is_not_reported_as_failed(cluster):
    model = VolumeModel(cluster.get_volumes())
    point, expected_hashes = cluster.create_bookmark()["point"], cluster.hash_production()
    coordinator = remove_coordinator_from_client(cluster)
    cluster.set_link(bandwidth="1MB/s")
    model.write_extents("host0-vol0", [(0, 8 * MIB)])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(roll_back, cluster, point)
        cluster.wait_for_group_status(site="recovery", state="rolling_back")
        cluster.suspend_nodes(coordinator, *STALLED_ETCD_NAMES)
        time.sleep(2 * PING_TIMEOUT_SECONDS)
        cluster.resume_nodes(coordinator, *STALLED_ETCD_NAMES)
        cluster.set_link(bandwidth="1GB/s")
        try:
            rollback.result()
        except CommandError as error:
            assert error.code == "unavailable" and "the outcome is unknown" in error.message
    cluster.wait_for_group_status(site="recovery", state="replicating")
    assert cluster.hash_production() == expected_hashes
