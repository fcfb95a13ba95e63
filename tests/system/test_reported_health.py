"""What status, `group check` and `--check` report while replication itself shows no error."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import nbd
import pytest

from harness import CommandError, connect_nbd, get_binary_path, run_command, run_tidemark, wait_until
from harness.block_devices import find_missing_kernel_support
from harness.https import get_credentials_directory, send_request


def check_groups(cluster):
    command = [get_binary_path("tidemark"), "group", "check", "--json", "--config", cluster.config_path]
    return json.loads(subprocess.run(command, capture_output=True).stdout)


def wait_for_check(cluster, expected_status, expected_text=""):
    def is_expected():
        result = check_groups(cluster)
        return result["status"] == expected_status and expected_text in str(result.get("problems"))

    wait_until(is_expected, f"status={expected_status} with text={expected_text!r}")


def test_recovery_etcd_without_quorum_is_critical_until_a_failover_works(cluster):
    wait_for_check(cluster, "ok")
    cluster.kill_nodes("recovery-etcd0", "recovery-etcd1")
    wait_for_check(cluster, "critical", "the recovery site's etcd commits no writes")
    for site in ["source", "recovery"]:
        cluster.wait_for_group_status(site=site, health="critical", failover_ready=False, lagging=False)
    cluster.start_nodes("recovery-etcd0")
    wait_for_check(cluster, "ok")
    cluster.fail_over()


def test_source_etcd_without_quorum_is_a_warning(cluster):
    cluster.kill_nodes("source-etcd0", "source-etcd1")
    wait_for_check(cluster, "warning", "the source site's etcd commits no writes")
    cluster.fail_over()


def test_recovery_etcd_over_its_quota_is_critical(start_cluster, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(2 << 20))
    cluster = start_cluster()
    directory = get_credentials_directory(cluster)
    credentials = {"certificate": directory / "recovery0.crt", "key": directory / "recovery0.key"}
    body = {"key": "AAAA", "value": "AAAA" * 100_000}
    wait_until(
        lambda: "space exceeded"
        in send_request(cluster, credentials, "POST", "/v3/kv/put", body, "recovery-etcd0").text,
        "etcd to exceed its quota",
    )
    assert cluster.get_group_status()["health"] != "ok"
    wait_for_check(cluster, "critical", "database space exceeded")


@pytest.mark.parametrize("pattern", ["copies", "copies/*/journal"])
def test_copy_that_is_deleted_while_open_is_rebuilt(cluster, pattern):
    point, expected_hashes = cluster.write_and_bookmark()
    cluster.suspend_nodes("recovery0")
    for directory in Path(cluster.get_node("recovery0")["data_directory"]).glob(pattern):
        shutil.rmtree(directory)
    cluster.resume_nodes("recovery0")
    wait_until(lambda: "its files were deleted" in str(cluster.run_admin_command("event", "list")), "the detection")
    copies_directory = Path(cluster.get_node("recovery0")["data_directory"]) / "copies"
    stream_count = cluster.get_group_status()["copies"][0]["stream_count"]
    # Each copy checks its files separately, so the health can be ok between the detections of two streams.
    wait_until(
        lambda: len(set(re.findall(r"backfill_finished stream=(\w+)", cluster.read_log("recovery0")))) == stream_count,
        "the backfill of every stream",
    )
    wait_until(lambda: len(list(copies_directory.glob("*/journal/manifest"))) == stream_count, "the rebuild")
    wait_for_check(cluster, "ok")
    cluster.kill_nodes("recovery1")
    assert wait_until(lambda: cluster.hash_point(point), "an image from the rebuilt copy") == expected_hashes


def test_deleted_only_copy_is_critical(start_cluster):
    cluster = start_cluster(appliances=1, journal_copies=1)
    shutil.rmtree(Path(cluster.get_node("recovery0")["data_directory"]) / "copies")
    wait_for_check(cluster, "critical", "its files were deleted")


@pytest.mark.skipif(find_missing_kernel_support() is not None, reason="needs loop devices")
def test_hung_disk_of_the_only_copy_is_critical_without_appends(start_cluster, scratch_directory, request):
    cluster = start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB", appliances=1, journal_copies=1)
    cluster.stop_nodes("host0")
    cluster.stop_nodes("recovery0")
    copies_directory = Path(cluster.get_node("recovery0")["data_directory"]) / "copies"
    saved_directory = copies_directory.rename(copies_directory.with_name("saved"))
    copies_directory.mkdir()
    run_command("mkfs.ext4", "-q", scratch_directory / "ext4", "256M")
    run_command("mount", "-o", "loop", scratch_directory / "ext4", copies_directory)
    request.addfinalizer(lambda: run_command("umount", "--lazy", copies_directory))
    run_command("cp", "--archive", "--no-target-directory", saved_directory, copies_directory)
    cluster.start_nodes("recovery0")
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    run_command("fsfreeze", "--freeze", copies_directory)
    try:
        cluster.wait_for_group_status(site="recovery", failover_ready=False)
        wait_for_check(cluster, "critical", "appliance=recovery0 has a primary copy, but its disk has")
    finally:
        run_command("fsfreeze", "--unfreeze", copies_directory)
    cluster.wait_for_group_status(site="recovery", failover_ready=True)
    cluster.fail_over()


def test_writes_that_fail_on_a_full_host_disk_are_reported_until_they_succeed(cluster, scratch_directory, request):
    mount_point = scratch_directory / "small"
    mount_point.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", mount_point]).returncode != 0:
        pytest.skip("mounting a tmpfs is not permitted")
    request.addfinalizer(lambda: run_command("umount", "--lazy", mount_point))
    run_command("truncate", "--size=4M", mount_point / "volume")
    cluster.stop_nodes("host0")
    with open(cluster.get_node("host0")["config"], "a") as config:
        config.write(f'[[volume]]\nname="thin"\npath="{mount_point}/volume"\nstate_path="{scratch_directory}/state"\n')
    cluster.start_nodes("host0")
    wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "host0:thin"), "the new volume")
    (mount_point / "padding").write_bytes(bytes(shutil.disk_usage(mount_point).free))
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"].replace("host0-vol0", "thin")) as handle:
        with pytest.raises(nbd.Error):
            handle.pwrite(os.urandom(4096), 0)
        cluster.create_bookmark()  # The gap of the failed write has ended.
        wait_for_check(cluster, "warning", "No space left on device")
        (mount_point / "padding").unlink()
        handle.pwrite(os.urandom(4096), 0)
    wait_for_check(cluster, "ok")


def test_lag_of_a_dead_splitter_is_not_attributed_to_a_healthy_host(start_cluster):
    cluster = start_cluster(lag_limit="5s")
    cluster.start_load(cluster.get_volumes(host="host0"), rate=100)
    cluster.kill_nodes("host1")

    def has_attributed_lag():
        healthy_host, dead_host = cluster.get_group_status()["hosts"]
        return dead_host["lag_seconds"] > 5 and healthy_host["lag_seconds"] < 2

    wait_until(has_attributed_lag, "lag on host1 only")
    wait_for_check(cluster, "critical", "start its splitter")


def test_check_option_examines_volumes_and_the_certificate(cluster):
    config_path = Path(cluster.get_node("host0")["config"])

    def check_configuration(**values):
        text = config_path.read_text()
        for key, value in values.items():
            text = re.sub(rf"(?m)^{key} = .*$", f'{key} = "{value}"', text, count=1)
        config_path.with_name("changed.toml").write_text(text)
        return run_tidemark("splitter", check=True, config=config_path.with_name("changed.toml"))

    assert check_configuration() == {"ok": True, "warnings": []}
    assert "volume=host0-vol0 will not be served" in check_configuration(path="missing")["warnings"][0]
    with pytest.raises(CommandError, match="not a regular file or a block device"):
        check_configuration(path=cluster.directory)
    with pytest.raises(CommandError, match="not a directory"):
        check_configuration(data_directory=config_path)

    directory = cluster.directory / "other-authority"
    run_tidemark("certificate", "create-authority", authority_dir=directory)
    run_tidemark(
        "certificate", "issue", "splitter", "host0", authority_dir=directory, output_dir=directory, validity="1s"
    )
    files = {"certificate": directory / "host0.crt", "key": directory / "host0.key"}
    with pytest.raises(CommandError, match="peers will refuse"):
        check_configuration(**files)

    def is_refused_as_expired():
        try:
            assert "expires at" in check_configuration(authority=directory / "authority.crt", **files)["warnings"][0]
        except CommandError as error:
            return "certificate has expired" in str(error)

    wait_until(is_refused_as_expired, "the certificate to expire")


def test_outages_are_recorded_as_events(start_cluster):
    cluster = start_cluster(lag_limit="2s")

    def wait_for_events(*expected_kinds):
        def has_events():
            return {event["kind"] for event in cluster.run_admin_command("event", "list")["events"]} >= set(
                expected_kinds
            )

        wait_until(has_events, f"events with kinds={expected_kinds}")

    cluster.kill_nodes("host1", "recovery0")
    wait_for_events("host_silent", "lagging_started", "appliance_down", "copies_degraded")
    cluster.set_link(down=True)
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        for _ in range(8):  # Twice the splitter's buffer.
            handle.pwrite(os.urandom(8 << 20), 0)
    wait_for_events("link_lost")
    cluster.start_nodes("host1", "recovery0")
    cluster.run_admin_command("group", "update", "group0", bandwidth_limit="1MB/s")
    cluster.set_link(up=True)
    wait_for_events("link_restored", "resync_started")
    cluster.run_admin_command("group", "update", "group0", bandwidth_limit="1GB/s")
    wait_for_events("host_silence_ended", "lagging_ended", "appliance_down_ended", "resync_ended", "resync_copied")
