"""An appliance that is cut off from etcd, or lost name servers, must affect nothing else."""

import contextlib
import os
import re
import socket
import subprocess
import threading
import time

import pytest

from harness import connect_nbd, get_binary_path, run_command, wait_until
from harness.appliance_proxy import ApplianceProxies
from harness.etcd_proxy import close_sockets, route_etcd_through_proxies

MEBIBYTE = 1 << 20


def fill_appliance_disk(cluster, mount_small_disk, name):
    """Moves the appliance to a small disk, and leaves 2 MiB of it available."""
    cluster.stop_nodes(name)
    saved_directory = cluster.save_data_directory(name)
    data_directory = cluster.get_node(name)["data_directory"]
    mount_small_disk(data_directory)
    run_command("cp", "-a", f"{saved_directory}/.", data_directory)
    cluster.start_nodes(name)
    wait_until(lambda: cluster.read_log(name).count("appliance_started") == 2, "the restart")
    time.sleep(1)
    filler_bytes = os.statvfs(data_directory).f_bavail * 4096 - 2 * MEBIBYTE
    run_command("fallocate", "--length", filler_bytes, f"{data_directory}/filler")


def list_copy_holders(cluster, group="group0"):
    return [copy["appliance"] for copy in cluster.get_group_status(group)["copies"]]


def test_backup_that_returns_to_etcd_is_not_replaced_by_a_full_disk(mount_small_disk, start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=3, rtt="2ms")
    fill_appliance_disk(cluster, mount_small_disk, "recovery2")
    config_path = cluster.directory / "config/recovery1.toml"
    original_config = config_path.read_text()
    with route_etcd_through_proxies(cluster, "recovery1"):
        wait_until(lambda: cluster.read_log("recovery1").count("appliance_started") == 2, "the restart")
        time.sleep(0.5)
    wait_until(lambda: "recovery2" in list_copy_holders(cluster), "a replacement")
    cluster.stop_nodes("recovery1")
    config_path.write_text(original_config)
    cluster.start_nodes("recovery1")
    cluster.wait_for_group_status(health="ok", timeout_seconds=60)


def test_coordinator_without_etcd_records_no_false_link_loss(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, rtt="2ms")
    with route_etcd_through_proxies(cluster, "recovery1"):
        cluster.run_admin_command("appliance", "drain", "recovery0")
        cluster.wait_for_group_status(recovery_coordinator="recovery1", health="ok")
    cluster.wait_for_group_status(recovery_coordinator="recovery0")
    time.sleep(10)
    assert cluster.get_group_status()["state"] == "replicating"
    # The logged event is added to `event list` when the appliance reaches etcd again.
    assert " link_lost " not in cluster.read_log("recovery1")


def test_backup_without_etcd_stays_within_the_journal_size(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, journal_size="8MiB", rtt="2ms")
    with contextlib.ExitStack() as proxies:
        proxies.enter_context(route_etcd_through_proxies(cluster, "recovery1"))
        cluster.wait_for_group_status(health="ok")
        time.sleep(2)
        proxies.close()
        cluster.wait_for_group_status(degraded=True, failover_ready=True)
        with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
            for index in range(1024):
                handle.pwrite(os.urandom(1 << 16), index % 256 << 16)
                time.sleep(0.005)
        cluster.create_bookmark()
        time.sleep(3)
        assert max(copy["journal_bytes"] for copy in cluster.get_group_status()["copies"]) <= 10 * MEBIBYTE


def test_appliance_leaves_an_etcd_member_that_lags_by_less_than_the_hedge_delay(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=1, rtt="2ms", mode="sync")
    with route_etcd_through_proxies(cluster, "recovery0") as proxies:

        def find_checkpoint_member():
            for proxy in proxies:
                proxy.request_bytes = 0
            with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
                for _ in range(20):
                    handle.pwrite(os.urandom(4096), 0)
            return max(proxies, key=lambda proxy: proxy.request_bytes)

        cluster.wait_for_group_status(health="ok")

        def leave_slow_member():
            """Returns false if a stall beyond the hedge delay has caused the change."""
            event_count = cluster.read_log("recovery0").count("etcd_member_slow")
            slow_member = find_checkpoint_member()
            slow_member.delay_seconds = 0.06
            wait_until(lambda: find_checkpoint_member() is not slow_member, "checkpoints through another member")
            slow_member.delay_seconds = 0
            return cluster.read_log("recovery0").count("etcd_member_slow") > event_count

        wait_until(leave_slow_member, "a change of the member because of its lag")


def test_status_has_the_recovery_view_if_the_first_appliance_is_cut_off_from_its_site(start_cluster):
    cluster = start_cluster(hosts=1, volumes_per_host=1, appliances=3, rtt="2ms")
    with ApplianceProxies(cluster) as proxies:
        with route_etcd_through_proxies(cluster, "recovery0"):
            cluster.run_admin_command("appliance", "drain", "recovery0")
            wait_until(lambda: cluster.get_group_status()["recovery_coordinator"] != "recovery0", "a coordinator")
            cluster.wait_for_group_status(health="ok")
        proxies.cut_pairs(("recovery0", "recovery1"), ("recovery0", "recovery2"))
        wait_until(lambda: "did not answer" not in str(cluster.get_group_status()), "the recovery site's view", 60)


def answer_queries(server, address):
    """Answers every query of type A with `address`, and every other one with no record."""
    with contextlib.suppress(OSError):
        while True:
            query, client = server.recvfrom(512)
            if not query:
                return
            question = query[12 : query.index(0, 12) + 5]
            has_answer = question.endswith(b"\0\1\0\1")
            answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(address) if has_answer else b""
            server.sendto(query[:2] + bytes([0x81, 0x80, 0, 1, 0, has_answer, 0, 0, 0, 0]) + question + answer, client)


def test_status_works_with_only_the_third_name_server(small_cluster, scratch_directory):
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("mount namespaces are not permitted")
    address = small_cluster.get_node("recovery0")["api_address"].split(":")[0]
    server_addresses = [f"{address.rpartition('.')[0]}.{index}" for index in (251, 252, 253)]
    (scratch_directory / "resolv.conf").write_text("".join(f"nameserver {each}\n" for each in server_addresses))
    (scratch_directory / "hosts").write_text("")
    config_path = small_cluster.directory / "names.toml"
    config_path.write_text(re.sub(r"127[.\d]+:", "localhost:", small_cluster.config_path.read_text()))
    script = 'for name in resolv.conf hosts; do mount --bind "$0/$name" "/etc/$name"; done; exec "$@"'
    command = ["unshare", "--mount", "sh", "-ec", script, scratch_directory, get_binary_path("tidemark")]
    with contextlib.ExitStack() as exit_stack:
        for server_address in server_addresses:
            server = exit_stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            server.bind((server_address, 53))
        threading.Thread(target=answer_queries, args=(server, address), daemon=True).start()
        exit_stack.callback(close_sockets, [server])  # close() alone does not end recvfrom().
        result = subprocess.run([*command, "--config", config_path, "group", "status", "group0"], capture_output=True)
    assert result.returncode == 0, result.stderr
