"""Between the loss of the recovery site's etcd and `site recover`, nothing takes a group for deleted."""

import json
import re

import nbd
import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until
from harness.contract import VolumeModel, expect_failure
from harness.restores import fail_back
from harness.site_restores import (
    APPLIANCES,
    MEMBERS,
    RECOVERY_COMMAND,
    fail_over_when_ready,
    list_event_kinds,
    list_in_sync_appliances,
    recover_site,
    restore_directories,
    restore_stopped_site,
    save_directories,
    wait_for_exports,
    wait_for_recovered_specification,
    write_last_blocks,
)

CLUSTER_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "volume_size": "4MiB", "rtt": "2ms"}
BLOCK_BYTES = 4096


def replace_etcd(cluster):
    """Returns once a running appliance has loaded the empty etcd."""
    restore_directories(cluster, dict.fromkeys(MEMBERS))
    wait_until(lambda: "copies_unknown" in list_event_kinds(cluster), "the empty etcd")


def wait_for_error(cluster, text, *arguments, **options):
    """Repeats a command, which must never succeed, until its error contains `text`."""

    def has_expected_error():
        with pytest.raises(CommandError) as error:
            cluster.run_admin_command(*arguments, **options)
        return text in str(error.value)

    wait_until(has_expected_error, f"an error with text={text!r}")


def fail_over_and_write(cluster):
    """Returns the hashes of the held bookmark, and those of the failed-over volumes."""
    cluster.create_bookmark("held", hold="7d")
    bookmark_hashes = cluster.hash_production()
    served_hashes = write_last_blocks(cluster.fail_over(planned=True))
    wait_until(lambda: list_in_sync_appliances(cluster) == APPLIANCES, "two copies")
    return bookmark_hashes, served_hashes


def start_empty_appliance_alone(cluster):
    cluster.stop_nodes(*APPLIANCES)
    erased_names = [*MEMBERS, "recovery0"]
    restore_stopped_site(cluster, dict.fromkeys(erased_names))
    cluster.start_nodes(*erased_names)


def test_apply_and_group_create_do_not_replace_a_lost_group(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    group_file = cluster.directory / "groups.toml"
    group_file.write_text(cluster.run_admin_command("group", "export")["file"])
    bookmark_hashes, served_hashes = fail_over_and_write(cluster)
    replace_etcd(cluster)
    for command in [("apply", group_file), ("group", "create", "group0", "host0"), ("group", "export")]:
        wait_for_error(cluster, RECOVERY_COMMAND, *command)

    recover_site(cluster)
    assert hash_volumes(wait_for_exports(cluster)) == served_hashes
    assert cluster.hash_point("held") == bookmark_hashes


@pytest.mark.parametrize("erases_disk", [False, True])
def test_command_for_all_groups_fails_for_a_lost_group(start_cluster, erases_disk):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.create_bookmark()
    restore_stopped_site(cluster, dict.fromkeys(MEMBERS + (APPLIANCES[:1] if erases_disk else [])))
    cluster.start_stopped_nodes()

    def count_alive_appliances():
        appliances = cluster.run_admin_command("appliance", "list", site="recovery")["appliances"]
        return sum(appliance["alive"] for appliance in appliances)

    wait_until(lambda: count_alive_appliances() == len(APPLIANCES), "the appliances")
    for command in [("failover", "--yes"), ("bookmark", "create", "nightly")]:
        with pytest.raises(CommandError) as error:
            cluster.run_admin_command(*command, all=True)
        assert json.loads(error.value.output)["failed_groups"] == ["group0"]
    (status,) = cluster.run_admin_command("group", "list", site="recovery")["groups"]
    assert RECOVERY_COMMAND in status["reasons"][0]


@pytest.mark.parametrize("has_standby_hosts", [False, True])
def test_empty_appliance_that_starts_first_does_not_replace_the_group(start_cluster, has_standby_hosts):
    cluster = start_cluster(**CLUSTER_OPTIONS, standby=has_standby_hosts, appliances=2)
    bookmark_hashes, served_hashes = fail_over_and_write(cluster)
    start_empty_appliance_alone(cluster)
    if has_standby_hosts:
        wait_until(
            lambda: any("appliances=recovery1 had its" in cluster.read_log(name) for name in ["source0", "source1"]),
            "the refused creation",
        )
    else:
        wait_for_error(cluster, "appliances=recovery1 had its copies", "group", "create", "group0", "host0")
    assert "appliances=recovery1 did not answer" in expect_failure(1, recover_site, cluster)

    cluster.start_stopped_nodes()
    wait_until(lambda: recover_site(cluster, without_appliance="recovery0"), "the recovery of the site")
    assert wait_until(lambda: hash_volumes(wait_for_exports(cluster)), "a read") == served_hashes
    assert cluster.hash_point("held") == bookmark_hashes


def test_group_is_created_again_once_its_lost_appliance_is_omitted(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    start_empty_appliance_alone(cluster)
    wait_for_error(cluster, "appliances=recovery1 had its copies", "group", "create", "group0", "host0")
    recover_site(cluster, without_appliance="recovery1")
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    assert wait_until(cluster.hash_new_point, "a point of the new group") == model.get_hashes()


@pytest.mark.parametrize("is_image", [False, True])
def test_export_of_a_lost_group_waits_for_the_recovery(start_cluster, is_image):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.create_bookmark()
    opened = cluster.run_admin_command("image", "open", "group0", at="latest") if is_image else cluster.fail_over()
    nbd_uri = opened["volumes"][0]["nbd_uri"]
    with connect_nbd(nbd_uri) as handle:
        handle.pwrite(b"A" * BLOCK_BYTES, 0)
        replace_etcd(cluster)
        wait_until(lambda: all("etcd_replaced" in cluster.read_log(name) for name in APPLIANCES), "both mirrors")
        handle.flush()
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"B" * BLOCK_BYTES)), BLOCK_BYTES)
        with pytest.raises(nbd.Error) as error:
            nbd.NBD().connect_uri(nbd_uri)
        assert error.value.errno == "ESHUTDOWN"
        recover_site(cluster)
        try:
            while not handle.aio_command_completed(cookie):
                handle.poll(100)
        except nbd.Error as write_error:
            # The restart of all copies revokes the connection, so a client reconnects and repeats the write.
            assert write_error.errno == "ENOTCONN"
    with connect_nbd(nbd_uri) as handle:
        handle.pwrite(b"B" * BLOCK_BYTES, BLOCK_BYTES)
        assert handle.pread(2 * BLOCK_BYTES, 0) == b"A" * BLOCK_BYTES + b"B" * BLOCK_BYTES


@pytest.mark.parametrize("is_stale_before_loss", [False, True])
def test_client_without_a_generation_stays_known_after_the_recovery(small_cluster, is_stale_before_loss):
    cluster = small_cluster
    cluster.create_bookmark("good")
    (volume,) = cluster.fail_over()["volumes"]
    unversioned_uri = re.sub(r"@generation=\d+", "", volume["nbd_uri"])
    client = nbd.NBD()  # It never detaches.
    client.connect_uri(unversioned_uri)
    client.pwrite(b"A" * BLOCK_BYTES, 0)

    def replace_content():
        cluster.stop_nodes("recovery0")
        cluster.start_nodes("recovery0")
        wait_until(lambda: cluster.fail_over(at="good", force=True), "the second failover")

    def recover_etcd():
        replace_etcd(cluster)
        recover_site(cluster)
        cluster.wait_for_group_status(site="recovery", failover_ready=True)

    for step in [replace_content, recover_etcd] if is_stale_before_loss else [recover_etcd, replace_content]:
        step()
    with connect_nbd(unversioned_uri) as handle:
        with pytest.raises(nbd.Error, match="not permitted"):
            handle.pwrite(b"A" * BLOCK_BYTES, 0)
        assert handle.pread(BLOCK_BYTES, 0) == bytes(BLOCK_BYTES)


LIKE_POWER_LOSS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like a power loss")


@pytest.mark.parametrize(
    ("has_source_site", "is_backup_failed_over"),
    [(True, False), (False, False), pytest.param(False, True, marks=LIKE_POWER_LOSS)],
)
def test_client_of_a_failover_that_a_restore_has_lost_is_stale(start_cluster, has_source_site, is_backup_failed_over):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.create_bookmark()
    if is_backup_failed_over:
        cluster.fail_over()
    backup = save_directories(cluster, APPLIANCES + MEMBERS)
    if not has_source_site:
        cluster.kill_site("source")
    failover = wait_until(cluster.fail_over, "the failover") if is_backup_failed_over else cluster.fail_over()
    (volume,) = failover["volumes"]
    client = nbd.NBD()  # It never detaches.
    client.connect_uri(re.sub(r"@generation=\d+", "", volume["nbd_uri"]))
    client.pwrite(b"A" * BLOCK_BYTES, 0)
    if has_source_site:
        cluster.wait_for_group_status(site="source", state="failed_over")
    restore_stopped_site(cluster, backup)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: recover_site(cluster), "the recovery of the site")
    if has_source_site:
        wait_until(lambda: "specification_recovered" in list_event_kinds(cluster), "the lost failover")

    (volume,) = fail_over_when_ready(cluster)["volumes"]
    with connect_nbd(volume["nbd_uri"]) as handle:
        handle.pwrite(b"B" * BLOCK_BYTES, 0)
    with connect_nbd(re.sub(r"@generation=\d+", "", volume["nbd_uri"])) as handle:
        with pytest.raises(nbd.Error, match="not permitted"):
            handle.pwrite(b"A" * BLOCK_BYTES, 0)


def test_client_of_a_lost_failover_is_stale_after_a_lost_failback(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    cluster.create_bookmark()
    backup = save_directories(cluster, APPLIANCES + MEMBERS)
    (volume,) = cluster.fail_over()["volumes"]
    client = nbd.NBD()
    client.connect_uri(re.sub(r"@generation=\d+", "", volume["nbd_uri"]))
    client.pwrite(b"A" * BLOCK_BYTES, 0)
    del client  # Closes the connection without NBD_CMD_DISC.
    fail_back(cluster)
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        handle.pwrite(b"P" * BLOCK_BYTES, 0)
    cluster.create_bookmark()
    restore_stopped_site(cluster, backup)
    cluster.start_nodes(*MEMBERS, *APPLIANCES)
    wait_until(lambda: recover_site(cluster), "the recovery of the site")
    wait_for_recovered_specification(cluster)
    wait_until(cluster.create_bookmark, "a point")

    (volume,) = fail_over_when_ready(cluster)["volumes"]
    with connect_nbd(re.sub(r"@generation=\d+", "", volume["nbd_uri"])) as handle:
        with pytest.raises(nbd.Error, match="not permitted"):
            handle.pwrite(b"A" * BLOCK_BYTES, 0)
        assert handle.pread(BLOCK_BYTES, 0) == b"P" * BLOCK_BYTES
