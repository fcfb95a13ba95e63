"""Listings, status fields and dashboard views that are wrong."""

import os
import time

import pytest

from harness import connect_nbd, parse_point, parse_time, wait_until
from harness.contract import VolumeModel
from harness.https import issue_certificate, send_request
from harness.production_storage import write_export

MIB = 1 << 20
SMALL_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


@pytest.fixture
def paired_cluster(start_cluster):
    cluster = start_cluster(standby=True, **SMALL_OPTIONS)
    cluster.wait_for_switchover_readiness()
    return cluster


def test_write_listing_accounts_for_a_failover(small_cluster):
    model = VolumeModel(small_cluster.get_volumes())
    for name in ["old", "new"]:
        model.write_extents("host0-vol0", [(0, 4096)])
        small_cluster.create_bookmark(name)
    model.volumes = small_cluster.fail_over(at="old")["volumes"]
    model.write_extents("host0-vol0", [(8192, 4096)])
    small_cluster.create_bookmark()
    listing = small_cluster.list_writes("new", 100)
    assert listing.get("warnings") or 0 in [write["offset"] for write in listing["writes"]]


def test_host_without_a_backlog_has_its_own_lag(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS | {"hosts": 2, "volume_size": "16MiB", "splitter_buffer": "256MiB"})
    cluster.set_link(bandwidth="4MB/s")
    with connect_nbd(cluster.get_volumes(host="host1")[0]["nbd_uri"]) as handle:
        for _ in range(1600):
            handle.pwrite(os.urandom(MIB // 16), 0)
    write_export(cluster.get_volumes(host="host0")[0]["nbd_uri"], b"replicated at once")

    def get_lags():
        lags = {host["name"]: host["lag_seconds"] or 0 for host in cluster.get_group_status()["hosts"]}
        return lags if lags["host1"] > 12 else None

    lags = wait_until(get_lags, "the backlog's age")
    assert lags["host0"] < lags["host1"] / 2


def test_outage_tolerance_counts_uncompressed_bytes(start_cluster):
    cluster = start_cluster(splitter_spill="0", **SMALL_OPTIONS)
    nbd_uri = cluster.get_volumes()[0]["nbd_uri"]
    start_time, write_count = time.monotonic(), 120
    for _ in range(write_count):
        write_export(nbd_uri, b"".join(os.urandom(400) + bytes(3696) for _ in range(64)))
        time.sleep(0.1)
    bytes_per_second = write_count * 64 * 4096 / (time.monotonic() - start_time)
    (host,) = cluster.get_group_status(site="source")["hosts"]
    assert host["outage_tolerance_seconds"] < 3 * 32 * MIB / bytes_per_second


@pytest.mark.parametrize("status_site", ["source", "recovery"])
def test_latest_point_does_not_go_back_after_the_loss_of_the_sequencer(start_cluster, status_site):
    """A status of the recovery site stores no point."""
    cluster = start_cluster(**SMALL_OPTIONS | {"hosts": 2, "appliances": 3})
    cluster.start_load(rate=50).wait_for_writes(400)
    before = cluster.get_group_status(site=status_site)
    if status_site == "source":
        cluster.set_link(down=True)
    else:
        time.sleep(1)  # The source site receives that point.
        cluster.set_link(down=True)
        time.sleep(5)  # Its exchange times out.
    cluster.kill_nodes(before["sequencer"])

    def get_successor_point():
        status = cluster.get_group_status(site="source")
        return status["sequencer"] != before["sequencer"] and status["latest_point"]

    assert parse_point(wait_until(get_successor_point, "the next sequencer")) >= parse_point(before["latest_point"])


def test_window_includes_the_history_before_a_switchover(paired_cluster):
    first_time = parse_time(paired_cluster.create_bookmark()["time"])
    time.sleep(3)
    paired_cluster.switch_over()
    paired_cluster.create_bookmark()
    status = paired_cluster.get_group_status()
    assert status["window_seconds"] >= parse_time(status["latest_time"]) - first_time - 1


def test_api_is_not_ready_to_switch_over_while_the_link_is_cut(paired_cluster):
    paired_cluster.switch_over()
    paired_cluster.wait_for_switchover_readiness()
    credentials = issue_certificate(paired_cluster, "viewer", "bob")
    paired_cluster.set_link(down=True)
    paired_cluster.wait_for_group_status(switchover_ready=False)
    status = send_request(paired_cluster, credentials, "GET", "/v1/groups/group0").parse_json()
    assert not status["switchover_ready"]


def test_copies_of_a_lost_site_are_not_in_sync(paired_cluster):
    paired_cluster.kill_site("source")
    paired_cluster.fail_over()
    paired_cluster.switch_over()
    assert not any(copy["in_sync_count"] for copy in paired_cluster.get_group_status().get("copies", []))
