"""The command line: exit statuses, confirmation, and reaching the cluster while appliances are lost."""

import concurrent.futures
import contextlib
import json
import os
import pty
import subprocess

import pytest

from harness import CommandError, get_binary_path, run_command, wait_until


def start_command(cluster, *arguments, stdin=subprocess.DEVNULL):
    environment = os.environ | {"TIDEMARK_CONFIG": str(cluster.config_path)}
    command = [get_binary_path("tidemark"), *arguments]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, env=environment, stdin=stdin, stdout=pipe, stderr=pipe, text=True)


def run_to_completion(cluster, *arguments, **options):
    """Returns the exit status, the standard output and the standard error."""
    with start_command(cluster, *arguments, **options) as process:
        output, errors = process.communicate()
    return process.returncode, output, errors


@contextlib.contextmanager
def open_terminal(typed_text):
    controller, terminal = pty.openpty()
    try:
        os.write(controller, typed_text.encode())
        yield terminal
    finally:
        os.close(controller)
        os.close(terminal)


def list_event_kinds(cluster):
    return [event["kind"] for event in cluster.run_admin_command("event", "list")["events"]]


def test_failures_have_their_exit_status_and_one_json_error(cluster):
    for arguments, expected_status, expected_code in [
        (["group", "status", "missing"], 1, "not_found"),
        (["group", "status", "group0", "--config", "/nonexistent.toml"], 1, "not_found"),
        (["image", "close", "../groups/group0"], 1, "not_found"),
        (["group", "status", "group0", "--watch"], 2, "invalid_argument"),
        (["bookmark", "create", "group0", "<b>"], 2, "invalid_argument"),
        (["image", "open", "group0", "--at", "2027-01-01T00:00:00"], 2, "invalid_argument"),
        (["image", "open", "group0", "--at", b"\xff\n"], 2, "invalid_argument"),
        (["image", "open", "group0", "--at", "999999.1"], 3, "point_not_offered"),
    ]:
        status, output, errors = run_to_completion(cluster, "--json", *arguments)
        assert (status, json.loads(output)["error"]["code"]) == (expected_status, expected_code), errors


def test_destructive_commands_refuse_without_a_terminal(cluster):
    wait_until(
        lambda: cluster.get_group_status()["window_seconds"] > 0.1, "history that a short retention would delete"
    )
    for command in [
        "failover group0",
        "rollback group0 --at latest",
        "group delete group0",
        "group update group0 --retention 100ms",
        "volume remove group0 host0-vol0",
        "group discard-backlog group0",
    ]:
        status, output, errors = run_to_completion(cluster, *command.split())
        assert (status, output) == (1, "") and "--yes" in errors, command
    # The group's state refuses these before their question.
    for command, refusal in [
        ("failback group0", "is not failed over"),
        ("salvage delete group0 9b04e1d27c5a3f68", "9b04e1d27c5a3f68"),
        ("volume accept group0 host0-vol0 --keep recovery", "is not refused"),
        ("group unblock group0", "blocks the hosts"),
        ("copy declare-lost group0 recovery0", "is waiting for"),
        ("appliance remove recovery0", "is running"),
    ]:
        status, output, errors = run_to_completion(cluster, *command.split())
        assert (status, output) == (1, "") and refusal in errors, command
    assert [kind for kind in list_event_kinds(cluster) if kind != "group.create" and "." in kind] == []
    assert cluster.get_group_status()["generation"] == 0


def test_confirmation_names_the_point_and_is_recorded(cluster):
    point = cluster.create_bookmark("before")["point"]
    for answer, expected_status in [("\n", 1), ("no\n", 1), ("y\n", 0)]:
        with open_terminal(answer) as terminal:
            status, _, errors = run_to_completion(cluster, "rollback", "group0", "--at", "before", stdin=terminal)
        assert status == expected_status and f"removing every write after point {point}" in errors
    cluster.run_admin_command("verify", "group0")
    wait_until(lambda: {"rollback", "verify"} <= set(list_event_kinds(cluster)), "the events of both sites")
    events = cluster.run_admin_command("event", "list")["events"]
    outcomes = [(event["principal"], event["message"].split()[-1]) for event in events if event["kind"] == "rollback"]
    assert sorted(outcomes) == [("admin", "started"), ("admin", "succeeded")]


def test_watch_shows_changes(cluster):
    with start_command(cluster, "group", "list", "--watch") as process:
        assert any("replicating" in line for line in process.stdout)
        cluster.run_admin_command("group", "pause", "group0")
        assert any("paused" in line for line in process.stdout)
        process.terminate()


def test_check_has_monitoring_exit_statuses(start_cluster):
    cluster = start_cluster(lag_limit="5s")

    def wait_for_check(expected_status, expected_text):
        def is_expected():
            status, output, _ = run_to_completion(cluster, "group", "check")
            return status == expected_status and expected_text in output

        wait_until(is_expected, f"exit_status={expected_status}")

    wait_for_check(0, "OK")
    cluster.kill_nodes("recovery1")
    wait_for_check(1, "recovery1")
    cluster.set_link(down=True)
    wait_for_check(2, "CRITICAL")
    cluster.stop_cluster()
    wait_for_check(3, "UNKNOWN")


def test_commands_skip_suspended_and_dead_appliances(cluster):
    cluster.run_load(count=100)
    cluster.suspend_nodes("source0")
    cluster.kill_nodes("recovery0")
    wait_until(lambda: cluster.get_group_status(site="source")["degraded"], "a status from source1")
    cluster.check_replication()
    cluster.suspend_nodes("source1")
    status = cluster.get_group_status()
    assert status["site"] == "recovery" and "source site did not answer" in " ".join(status["warnings"])


def test_outcome_is_reported_as_unknown_after_every_appliance_is_lost(cluster):
    cluster.set_link(down=True)
    with start_command(cluster, "bookmark", "create", "group0", "lost", "--json") as process:
        assert "bookmark" in process.stderr.readline()  # Progress: the request is running.
        cluster.kill_nodes("recovery0", "recovery1")
        assert "outcome is unknown" in json.loads(process.stdout.read())["error"]["message"]


def test_status_is_the_recovery_sites_after_a_failover_behind_a_cut_link(cluster):
    cluster.set_link(down=True)
    volumes = cluster.fail_over()["volumes"]
    assert cluster.get_group_status(site="source")["state"] != "failed_over"
    assert cluster.get_group_status()["volumes"] == volumes
    assert cluster.run_admin_command("group", "list")["groups"][0]["state"] == "failed_over"


def test_concurrent_commands_all_succeed(cluster):
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        names = [result["name"] for result in executor.map(lambda _: cluster.create_bookmark(), range(32))]
    listed = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    assert sorted(names) == sorted(bookmark["name"] for bookmark in listed)


@pytest.mark.parametrize(
    "line, expected_words",
    [
        ("gro", "group"),
        ("group s", "set-mode status"),
        ("failover db --pl", "--planned"),
        ("event list --site r", "recovery"),
    ],
)
@pytest.mark.parametrize("shell", ["bash", "zsh"])
def test_completion(scratch_directory, shell, line, expected_words):
    script = run_command(get_binary_path("tidemark"), "completion", shell)
    if shell == "zsh":
        script += "emulate -L sh; setopt kshglob noshglob braceexpand\n"  # As bashcompinit does before its call.
    script += f'COMP_WORDS=(tidemark {line}); COMP_CWORD={len(line.split())}; _tidemark; echo "${{COMPREPLY[@]}}"'
    words = run_command("env", f"HOME={scratch_directory}", shell, "-c", script).split()
    if shell == "zsh":  # It leaves the filtering by prefix to its completion system.
        words = [word for word in words if word.startswith(line.split()[-1])]
    assert words == expected_words.split()


def test_failure_to_write_the_result_is_an_error():
    with pytest.raises(CommandError, match="cannot write"):
        run_command("sh", "-c", f"{get_binary_path('tidemark')} --version > /dev/full")
