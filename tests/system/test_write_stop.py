"""A link cut while the hosts drain for a planned failover or a rollback does not leave production blocked."""

import concurrent.futures
import os
import time

import pytest

from harness import CommandError, connect_nbd, wait_until

MEBIBYTE = 1 << 20


def list_source_event_kinds(cluster):
    return [event["kind"] for event in cluster.run_admin_command("event", "list", site="source")["events"]]


def find_blocking_reason(cluster):
    reasons = cluster.get_group_status(site="source")["reasons"]
    return next((reason for reason in reasons if "block clients" in reason), None)


@pytest.mark.parametrize("command", ["failover", "rollback"])
def test_source_site_resumes_production_while_the_link_is_down(start_cluster, command):
    cluster = start_cluster(hosts=1, volumes_per_host=1)
    uri = cluster.get_volumes()[0]["nbd_uri"]
    options = {"planned": True} if command == "failover" else {"at": cluster.create_bookmark()["point"]}
    cluster.set_link(bandwidth="256kB/s")
    with connect_nbd(uri) as handle:
        handle.pwrite(os.urandom(16 * MEBIBYTE), 0)

    def is_draining():
        status = cluster.get_group_status(site="source")
        return status["state"] == "rolling_back" or "planned failover" in str(status)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        workflow = executor.submit(cluster.run_admin_command, command, "group0", yes=True, **options)
        wait_until(is_draining, "the write stop")
        cluster.set_link(down=True)
        with pytest.raises(CommandError, match="was cancelled.*hosts=host0 have not confirmed the cancellation"):
            workflow.result()
    wait_until(lambda: "production_resumed" in list_source_event_kinds(cluster), "the source site's decision")
    with connect_nbd(uri) as handle:
        handle.pwrite(os.urandom(MEBIBYTE), 0)

    cluster.set_link(up=True, bandwidth="2GB/s")
    production_hashes = cluster.hash_production()
    assert cluster.hash_new_point() == production_hashes
    result = cluster.run_admin_command(command, "group0", yes=True, **options)
    assert cluster.hash_point(result.get("undo_bookmark", "latest")) == production_hashes


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="see journal/bugs/lost_write_stop_decision.md")
def test_source_site_resumes_production_if_the_link_is_cut_after_its_vote(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="4ms")
    point = cluster.create_bookmark()["point"]
    etcd_names = cluster.get_node_names(site="recovery", role="etcd")
    cluster.suspend_nodes("host0")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_admin_command, "rollback", "group0", at=point, yes=True)
        wait_until(lambda: cluster.get_group_status(site="source")["state"] == "rolling_back", "the write stop")
        # The vote needs only the source site's etcd, and no status shows it while the link is up.
        cluster.suspend_nodes(*etcd_names)
        cluster.resume_nodes("host0")
        time.sleep(2)
        cluster.set_link(down=True)
        cluster.resume_nodes(*etcd_names)
        try:
            reason = wait_until(lambda: find_blocking_reason(cluster), "the source site's reason")
        finally:
            cluster.set_link(up=True)
    assert "resume after" in reason
