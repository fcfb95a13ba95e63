"""`bookmark create --pre --post`, and bookmarks that stay pending."""

import json
import signal
import socket
import subprocess
import tomllib

import pytest

from harness import CommandError
from harness.commands import get_binary_path, run_tidemark
from harness.contract import VolumeModel, expect_confirmation_request, expect_failure
from harness.waiting import wait_until

SMALL_LAYOUT = {"volumes_per_host": 1, "volume_size": "4MiB", "rtt": "2ms"}


def format_write_hook(volume, byte_value):
    script = f"h.pwrite(bytes([{byte_value}]) * 512, 0); h.shutdown()"
    return f"/usr/bin/python3 -m nbd -u '{volume['nbd_uri']}' -c '{script}'"


def create_writing_hooks(model, byte_value):
    """Returns hooks that write `byte_value` and then its successor. `model` gets only the first write."""
    volume = model.volumes[0]
    model.contents[volume["name"]] = bytes([byte_value]) * 512 + model.contents[volume["name"]][512:]
    return {"pre": format_write_hook(volume, byte_value), "post": format_write_hook(volume, byte_value + 1)}


def list_bookmark_states(cluster, group="group0"):
    result = cluster.run_admin_command("bookmark", "list", group)
    return {entry["name"]: entry.get("state", "created") for entry in result["bookmarks"] + result["pending_bookmarks"]}


def test_post_command_runs_once_after_every_outcome(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=1, **SMALL_LAYOUT)
    log_path = scratch_directory / "hooks.log"
    pre, post = (f"echo {name} $TIDEMARK_BOOKMARK $TIDEMARK_GROUPS >>{log_path}" for name in ["pre", "post"])

    def check_log():
        assert log_path.read_text() == "pre cut group0\npost cut group0\n"
        log_path.unlink()

    message = expect_failure(1, cluster.create_bookmark, "cut", pre=f"{pre}; exit 7", post=post)
    assert "--pre failed" in message and "status 7" in message
    check_log()
    message = expect_failure(1, cluster.create_bookmark, "cut", pre=f"{pre}; sleep 600", post=post, hook_timeout="2s")
    assert "timeout=2s" in message
    check_log()
    command = [get_binary_path("tidemark"), "bookmark", "create", "group0", "cut", "--config", cluster.config_path]
    for signal_number, exit_status in [(signal.SIGINT, 1), (signal.SIGKILL, -signal.SIGKILL)]:
        with subprocess.Popen([*command, "--pre", f"{pre}; sleep 600", "--post", post]) as process:
            wait_until(lambda: log_path.exists() and log_path.read_text(), "the pre command")
            process.send_signal(signal_number)
        assert process.returncode == exit_status
        if signal_number == signal.SIGKILL:
            wait_until(lambda: "post" in log_path.read_text(), "the post command")
        check_log()
    assert "does not exist" in expect_failure(1, cluster.create_bookmark, "cut", "missing", pre=pre, post=post)
    expect_failure(2, cluster.create_bookmark, "cut", pre=pre, post=post, hold="1ms")
    expect_failure(2, cluster.create_bookmark, "latest", pre=pre, post=post)
    assert not log_path.exists() and list_bookmark_states(cluster) == {}

    with pytest.raises(CommandError, match="may still be frozen"):
        cluster.create_bookmark("cut", post="false")
    assert list_bookmark_states(cluster) == {"cut": "created"}


def test_point_lies_between_the_hooks_at_every_serving_site(start_cluster):
    cluster = start_cluster(hosts=1, standby=True, **SMALL_LAYOUT)
    model = VolumeModel(cluster.get_volumes())
    for byte_value, move_group in [(10, None), (20, cluster.switch_over), (30, cluster.fail_over)]:
        if move_group:
            model.volumes = move_group()["volumes"]
        bookmark = cluster.create_bookmark(**create_writing_hooks(model, byte_value))
        assert cluster.hash_point(bookmark["name"]) == model.get_hashes()


def test_pending_bookmarks_outlast_a_link_cut_and_restarts(start_cluster):
    cluster = start_cluster(groups=2, **SMALL_LAYOUT)
    model = VolumeModel(cluster.get_volumes(group="group0"))
    cluster.set_link(down=True)
    expected_hashes = {}

    with pytest.raises(CommandError) as failure:
        cluster.run_admin_command(
            "bookmark", "create", "both", all=True, timeout="100ms", **create_writing_hooks(model, 10)
        )
    result = json.loads(failure.value.output)
    assert result["failed_groups"] == ["group0", "group1"] and result["consistent_groups"] == []
    # A process that is not scheduled for 200 ms leaves its group out of the cut.
    assert len(result["pending_consistent_groups"]) + len(result.get("warnings", [])) == 2
    expected_hashes["both"] = model.get_hashes()

    # A client at the source site, which does not reach the recovery site either.
    config_text = cluster.config_path.read_text()
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        for address in tomllib.loads(config_text)["recovery_endpoints"]:
            config_text = config_text.replace(address, f"127.0.0.1:{refusing_socket.getsockname()[1]}")
        config_path = cluster.config_path.with_name("source-client.toml")
        config_path.write_text(config_text)
        hooks = create_writing_hooks(model, 20)
        for arguments, options in [(["create", "group0", "queued"], hooks), (["list", "group0"], {})]:
            message = expect_failure(1, run_tidemark, "bookmark", *arguments, config=config_path, **options)
            assert "bookmark=queued is pending" in message
    expected_hashes["queued"] = model.get_hashes()

    model.write_extents("host0-vol0", [(0, 512)])
    expected_hashes["plain"] = model.get_hashes()
    for name in ["plain", "deleted"]:
        assert "is pending" in expect_failure(1, cluster.create_bookmark, name, timeout="100ms", hold="1h")
    model.write_blocks()
    assert "choose another name" in expect_failure(1, cluster.create_bookmark, "plain")
    assert "is pending" in expect_failure(3, cluster.run_admin_command, "image", "open", "group0", at="plain")
    expect_confirmation_request(cluster, "bookmark", "delete", "group0", "deleted")
    cluster.run_admin_command("bookmark", "delete", "group0", "deleted", yes=True)

    appliances = cluster.get_node_names(role="appliance")
    cluster.kill_nodes(*appliances)
    cluster.start_nodes(*appliances)
    wait_until(lambda: list_bookmark_states(cluster) == dict.fromkeys(expected_hashes, "pending"), "both sites' lists")
    cluster.set_link(up=True)
    wait_until(lambda: list_bookmark_states(cluster) == dict.fromkeys(expected_hashes, "created"), "the bookmarks")
    assert {name: cluster.hash_point(name) for name in expected_hashes} == expected_hashes
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    assert [entry["name"] for entry in bookmarks if entry["hold_remaining_seconds"] > 0] == ["plain"]

    cluster.run_admin_command("group", "pause", "group0")
    model.write_blocks()
    expect_failure(1, cluster.create_bookmark, "lost", timeout="100ms")
    cluster.run_admin_command("group", "resume", "group0")
    wait_until(lambda: list_bookmark_states(cluster)["lost"] == "failed", "the failure")
    assert "in a gap" in expect_failure(3, cluster.run_admin_command, "image", "open", "group0", at="lost")
    wait_until(lambda: "bookmark_failed" in str(cluster.run_admin_command("event", "list")), "the event")
    cluster.create_bookmark("lost")
    assert list_bookmark_states(cluster)["lost"] == "created"


def test_hooks_do_not_run_for_a_name_that_exists(small_cluster, scratch_directory):
    small_cluster.create_bookmark("nightly")
    marker_path = scratch_directory / "frozen"
    message = expect_failure(1, small_cluster.create_bookmark, "nightly", pre=f"touch {marker_path}")
    assert "bookmark=nightly exists" in message
    assert not marker_path.exists()
