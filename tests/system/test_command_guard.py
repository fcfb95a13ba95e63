"""A command destroys a point only with --yes, and breaks a connected client only with --force."""

import json
import os

import nbd
import pytest

from harness import CommandError, connect_nbd, wait_until
from harness.cluster import is_offered
from harness.contract import expect_confirmation_request
from harness.https import issue_certificate, send_request

BLOCK = b"\x5a" * 4096


def open_test_image(cluster):
    image = cluster.run_admin_command("image", "open", "group0", at="latest")
    return image["image"], image["volumes"][0]["nbd_uri"]


def check_client_works(handle):
    handle.pwrite(BLOCK, 0)
    assert handle.pread(len(BLOCK), 0) == BLOCK


def test_last_hold_of_a_trimmed_point_is_deleted_only_after_confirmation(small_cluster):
    run = small_cluster.run_admin_command
    point = small_cluster.create_bookmark("held", hold="1h")["point"]
    small_cluster.run_load(count=20)
    later_point = small_cluster.create_bookmark("plain")["point"]
    run("group", "update", "group0", retention="1s", yes=True)
    wait_until(lambda: not is_offered(small_cluster.list_points(), later_point), "the trim")
    run("bookmark", "delete", "group0", "plain")

    with pytest.raises(CommandError, match=f"point {point} .*Trimming has passed.*--yes"):
        run("bookmark", "delete", "group0", "held")
    credentials = issue_certificate(small_cluster, "admin", "script")
    response = send_request(small_cluster, credentials, "DELETE", "/v1/groups/group0/bookmarks/held")
    assert (response.status, response.parse_json()["error"]["code"]) == (409, "unsaved_content")
    assert run("bookmark", "delete", "group0", "held", dry_run=True, yes=True)["needs_confirmation"]
    assert is_offered(small_cluster.list_points(), point)

    run("bookmark", "delete", "group0", "held", yes=True)
    assert not is_offered(small_cluster.list_points(), point)


def test_api_shrinks_the_history_only_after_confirmation(small_cluster):
    credentials = issue_certificate(small_cluster, "admin", "script")
    wait_until(lambda: small_cluster.get_group_status()["window_seconds"] > 0.2, "history to delete")
    for flags, expected_status in [({}, 409), ({"keep_history": True, "yes": True}, 409), ({"yes": True}, 200)]:
        body = {"retention": "100ms"} | flags
        assert send_request(small_cluster, credentials, "PATCH", "/v1/groups/group0", body).status == expected_status


def test_planned_failover_names_the_production_clients(cluster):
    with connect_nbd(cluster.get_volumes(host="host1")[0]["nbd_uri"]) as handle:
        for is_confirmed in [False, True]:
            with pytest.raises(CommandError, match=f"pid={os.getpid()}.* on host1-vol0 at host1.*--force"):
                cluster.run_admin_command("failover", "group0", planned=True, yes=is_confirmed)
        with pytest.raises(CommandError, match="host1-vol0 at host1.*--yes"):
            cluster.run_admin_command("failover", "group0", planned=True, force=True)
        check_client_works(handle)
        cluster.fail_over(planned=True, force=True)
        with pytest.raises(nbd.Error):
            handle.pwrite(BLOCK, 0)


def test_first_unplanned_failover_ignores_clients_and_a_repeated_one_refuses_to_break_them(cluster):
    point = cluster.create_bookmark()["point"]
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]):
        uris = {volume["name"]: volume["nbd_uri"] for volume in cluster.fail_over(at=point)["volumes"]}
    with connect_nbd(uris["host0-vol0"]) as handle:
        for options in [{"at": point}, {"exclude_host": "host0"}]:
            with pytest.raises(CommandError, match="group/group0/host0-vol0 at recovery.*--force"):
                cluster.fail_over(**options)
        check_client_works(handle)
        cluster.fail_over()
        cluster.fail_over(exclude_host="host1")
        check_client_works(handle)
        cluster.fail_over(at=point, force=True)
        with pytest.raises(nbd.Error):
            handle.pwrite(BLOCK, 0)


@pytest.mark.parametrize("noun", ["image", "group"])
def test_client_of_a_test_image_prevents_its_deletion(small_cluster, noun):
    image_id, uri = open_test_image(small_cluster)
    command = ["image", "close", image_id] if noun == "image" else ["group", "delete", "group0"]
    with connect_nbd(uri) as handle:
        with pytest.raises(CommandError, match=f"image/{image_id}/host0-vol0 at recovery0.*--force"):
            small_cluster.run_admin_command(*command, yes=True)
        small_cluster.run_admin_command("image", "close", open_test_image(small_cluster)[0])
        check_client_works(handle)
        small_cluster.run_admin_command(*command, yes=True, force=True)
    with pytest.raises(nbd.Error), connect_nbd(uri):
        pass


def test_client_that_has_just_dropped_its_connection_prevents_nothing(small_cluster):
    def drop_connection(uri):
        handle = nbd.NBD()
        handle.connect_uri(uri)
        check_client_works(handle)

    for _ in range(10):
        image_id, uri = open_test_image(small_cluster)
        drop_connection(uri)
        small_cluster.run_admin_command("image", "close", image_id)
    drop_connection(small_cluster.get_volumes()[0]["nbd_uri"])
    failover = small_cluster.fail_over(planned=True)
    drop_connection(failover["volumes"][0]["nbd_uri"])
    assert small_cluster.fail_over(at=failover["point"])["point"] == failover["point"]


@pytest.mark.parametrize("fault", ["kill_nodes", "suspend_nodes"])
def test_lost_appliances_and_a_stopped_host_prevent_nothing(cluster, fault):
    image_id, _ = open_test_image(cluster)
    cluster.stop_nodes("host1")
    getattr(cluster, fault)("recovery1", cluster.get_group_status()["sequencer"])
    cluster.run_admin_command("image", "close", image_id)
    point = cluster.fail_over(planned=True)["point"]
    assert cluster.fail_over(at=point)["point"] == point


def test_batch_leaves_only_the_group_with_a_client_unchanged(start_cluster):
    cluster = start_cluster(groups=2, volumes_per_host=1)
    with connect_nbd(cluster.get_volumes(group="group1")[0]["nbd_uri"]) as handle:
        plans = cluster.run_admin_command("failover", all=True, planned=True, dry_run=True)["groups"]
        assert [[client["export"] for client in plan["clients"]] for plan in plans] == [[], ["host1-vol0"]]
        with pytest.raises(CommandError, match="group1 will be left unchanged.*host1-vol0.*--yes"):
            cluster.run_admin_command("failover", all=True, planned=True)
        assert cluster.get_group_status("group0")["generation"] == 0
        with pytest.raises(CommandError) as failure:
            cluster.run_admin_command("failover", all=True, planned=True, yes=True)
        assert json.loads(failure.value.output)["failed_groups"] == ["group1"]
        check_client_works(handle)


def test_appliance_with_an_only_copy_is_removed_only_after_its_loss_is_declared(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, journal_copies=1)
    (name,) = [copy["appliance"] for copy in cluster.get_group_status()["copies"]]
    cluster.kill_nodes(name)
    cluster.wait_for_group_status(site="recovery", failover_ready=False)
    wait_until(
        lambda: not all(entry["alive"] for entry in cluster.run_admin_command("appliance", "list")["appliances"]),
        "the detection",
    )
    for is_confirmed in [False, True]:
        with pytest.raises(CommandError, match="only copy of volumes of groups=group0.*declare-lost"):
            cluster.run_admin_command("appliance", "remove", name, yes=is_confirmed)
    expect_confirmation_request(cluster, "copy", "declare-lost", "group0", name)
    cluster.run_admin_command("copy", "declare-lost", "group0", name, yes=True)
    expect_confirmation_request(cluster, "appliance", "remove", name)
    cluster.run_admin_command("appliance", "remove", name, yes=True)


def test_questions_name_a_volume_that_the_point_lacks(cluster):
    point = cluster.create_bookmark()["point"]
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol1", yes=True)
    wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "host1:host1-vol1"), "the added volume")
    for command, consequence in [("rollback", "stay unchanged"), ("failover", "will not be served")]:
        with pytest.raises(CommandError, match=f"lacks the volumes host1-vol1, so they {consequence}.*--yes"):
            cluster.run_admin_command(command, "group0", at=point)


def test_rollback_and_failback_name_their_clients(small_cluster):
    with connect_nbd(small_cluster.get_volumes()[0]["nbd_uri"]):
        plan = small_cluster.run_admin_command("rollback", "group0", at="latest", volume="host0-vol0", dry_run=True)
        assert f"pid={os.getpid()}" in str(plan["warnings"])
        with pytest.raises(CommandError, match=f"connected clients: process .* pid={os.getpid()}"):
            small_cluster.run_admin_command("rollback", "group0", at="latest", yes=True)
    with connect_nbd(small_cluster.fail_over()["volumes"][0]["nbd_uri"]):
        with pytest.raises(CommandError, match=f"pid={os.getpid()}.* on group/group0/host0-vol0"):
            small_cluster.run_admin_command("failback", "group0", yes=True)


def test_dry_run_has_the_refusals_of_its_command(small_cluster):
    def check_refusal(message, *words, **options):
        for mode in [{"dry_run": True}, {"yes": True}]:
            with pytest.raises(CommandError, match=message):
                small_cluster.run_admin_command(*words, **options, **mode)

    point = small_cluster.create_bookmark()["point"]
    check_refusal("is not failed over", "failback", "group0")
    check_refusal("does not apply", "failover", "group0", planned=True, at=point)
    check_refusal("is not in group", "rollback", "group0", at=point, volume="absent")
    check_refusal("absent", "volume", "remove", "group0", "absent")
    check_refusal("has no volume", "volume", "accept", "group0", "absent", keep="recovery")
    check_refusal("absent", "salvage", "delete", "group0", "absent")
    check_refusal("is waiting for", "copy", "declare-lost", "group0", "recovery0")
    check_refusal("is running", "appliance", "remove", "recovery0")
    check_refusal("blocks the hosts", "group", "unblock", "group0")
    small_cluster.fail_over()
    check_refusal("is failed over", "rollback", "group0", at=point)
    check_refusal("without draining", "failover", "group0", planned=True)
