"""A link cut while the hosts drain for a planned failover or a rollback does not leave production blocked."""

import concurrent.futures
import os

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.contract import expect_confirmation_request
from harness.production_storage import wait_for_export
from harness.restores import fail_back, hash_salvage

MEBIBYTE = 1 << 20


def list_source_event_kinds(cluster):
    return [event["kind"] for event in cluster.run_admin_command("event", "list", site="source")["events"]]


def has_write_stop(cluster):
    status = cluster.get_group_status(site="source")
    return status["state"] == "rolling_back" or "planned failover" in str(status)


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

    with concurrent.futures.ThreadPoolExecutor() as executor:
        workflow = executor.submit(cluster.run_admin_command, command, "group0", yes=True, **options)
        wait_until(lambda: has_write_stop(cluster), "the write stop")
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


def cut_link_after_vote(cluster, executor, command, **options):
    """Returns the command's future. The recovery site cannot commit its decision before the link is down."""
    etcd_names = cluster.get_node_names(site="recovery", role="etcd")
    appliances = cluster.get_node_names(site="source", role="appliance")
    cluster.suspend_nodes("host0")
    workflow = executor.submit(cluster.run_admin_command, command, "group0", yes=True, **options)
    wait_until(lambda: has_write_stop(cluster), "the write stop")
    cluster.suspend_nodes(*etcd_names)
    cluster.resume_nodes("host0")
    wait_until(lambda: any("write_stop_confirmed" in cluster.read_log(name) for name in appliances), "the vote")
    cluster.set_link(down=True)
    cluster.resume_nodes(*etcd_names)
    return workflow


def write_production(cluster):
    """Returns the hashes of production afterwards."""
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(MEBIBYTE), 0)
    return cluster.hash_production()


def test_rollback_is_cancelled_if_the_link_is_cut_after_the_vote(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="4ms")
    point = cluster.create_bookmark()["point"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = cut_link_after_vote(cluster, executor, "rollback", at=point)
        try:
            assert "resume after" in wait_until(lambda: find_blocking_reason(cluster), "the source site's reason")
            wait_until(lambda: "production_resumed" in list_source_event_kinds(cluster), "the source site's decision")
            production_hashes = wait_until(lambda: write_production(cluster), "the resumption of the host")
        finally:
            cluster.set_link(up=True)
        with pytest.raises(CommandError, match="was cancelled"):
            rollback.result()
    assert cluster.hash_new_point() == cluster.hash_production() == production_hashes


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the source site cannot learn the decision")
def test_link_cut_after_the_vote_of_a_planned_failover_needs_no_command(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="4ms")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        cut_link_after_vote(cluster, executor, "failover", planned=True, force=True)
        reason = wait_until(lambda: find_blocking_reason(cluster), "the source site's reason")
    if "group unblock" in reason:
        pytest.fail(reason)


def test_unblock_resumes_production_and_loses_nothing_if_the_group_has_failed_over(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="4ms")
    with pytest.raises(CommandError, match="no planned failover blocks"):
        cluster.run_admin_command("group", "unblock", "group0", yes=True)
    drained_hashes = write_production(cluster)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        cut_link_after_vote(cluster, executor, "failover", planned=True, force=True)
        assert "group unblock group0" in wait_until(lambda: find_blocking_reason(cluster), "the source site's reason")
        expect_confirmation_request(cluster, "group", "unblock", "group0")
        cluster.run_admin_command("group", "unblock", "group0", yes=True)
        production_hashes = write_production(cluster)
    assert hash_volumes(cluster.fail_over()) == drained_hashes
    cluster.set_link(up=True)
    (salvage,) = fail_back(cluster)["salvages"]
    assert hash_salvage(cluster, salvage) == production_hashes


@pytest.mark.parametrize("fails_over", [False, True])
def test_synchronous_rollback_of_one_volume_is_cancelled_after_the_vote_in_async_mode(start_cluster, fails_over):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="4ms", mode="sync")
    point = cluster.create_bookmark()["point"]
    synchronous_hashes = write_production(cluster)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = cut_link_after_vote(cluster, executor, "rollback", at=point, volume="host0-vol0")
        try:
            assert "resume after" in wait_until(lambda: find_blocking_reason(cluster), "the reason")
            cluster.run_admin_command("group", "set-mode", "group0", "async")
            wait_until(lambda: "production_resumed" in list_source_event_kinds(cluster), "the source site's decision")
            wait_for_export(cluster.get_volumes()[0]["nbd_uri"])
            production_hashes = write_production(cluster)
            with pytest.raises(CommandError, match="a rollback of some volumes is in progress"):
                cluster.run_admin_command("group", "set-mode", "group0", "sync")
            if fails_over:
                assert hash_volumes(cluster.fail_over()) == synchronous_hashes
        finally:
            cluster.set_link(up=True)
        with pytest.raises(CommandError, match="replaced this operation" if fails_over else "was cancelled"):
            rollback.result()
    if fails_over:
        (salvage,) = fail_back(cluster)["salvages"]
        assert hash_salvage(cluster, salvage) == production_hashes
    else:
        assert cluster.hash_new_point() == production_hashes
        assert hash_volumes(cluster.fail_over()) == production_hashes


@pytest.mark.parametrize("fails_over_without_link", [False, True])
def test_synchronous_rollback_of_one_volume_is_cancelled_if_the_link_is_cut_after_the_vote(
    start_cluster, fails_over_without_link
):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="1MiB", rtt="4ms", mode="sync")
    point = cluster.create_bookmark()["point"]
    expected_hashes = write_production(cluster)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = cut_link_after_vote(cluster, executor, "rollback", at=point, volume="host0-vol0")
        try:
            reason = wait_until(lambda: find_blocking_reason(cluster), "the source site's reason")
            assert "hosts block clients for a rollback, and resume after" in reason
            wait_until(lambda: "production_resumed" in list_source_event_kinds(cluster), "the source site's decision")
            wait_for_export(cluster.get_volumes()[0]["nbd_uri"])
            assert cluster.hash_production() == expected_hashes
            if fails_over_without_link:
                assert hash_volumes(cluster.fail_over()) == expected_hashes
                return
            write = executor.submit(write_production, cluster)
        finally:
            cluster.set_link(up=True)
        expected_hashes = write.result()
        with pytest.raises(CommandError, match="was cancelled"):
            rollback.result()
    cluster.kill_site("source")
    assert hash_volumes(cluster.fail_over()) == expected_hashes
