"""Each check of the fault harness fails when the answers of a real deployment are falsified."""

import contextlib
import os
import signal

import pytest

from harness import CheckError, connect_nbd, wait_until
from tools.faults import audit, healing, old_disks, online_checks, reconnections
from tools.faults.group_client import GroupClient
from tools.faults.history import History
from tools.faults.report import Report, Violation
from tools.faults.working_set import create_working_set
from tools.machines import faults
from tools.machines.deployment import Layout
from tools.machines.machine import Machine
from tools.machines.monitor import MachineMonitor

MEBIBYTE = 1 << 20
RATE = 200
NEVER_SECONDS = 3600


@pytest.fixture
def client(start_cluster, monkeypatch):
    """Its working set has two parts."""
    monkeypatch.setattr("tools.faults.working_set.PART_EXTENT_COUNT", 1)
    cluster = start_cluster(volumes_per_host=1)
    return GroupClient(
        cluster, "group0", Report(), create_working_set(16 * MEBIBYTE, 2 * MEBIBYTE), sample_extent_count=1
    )


def falsify_command(client, command, change_result=lambda result: result, **forced_options):
    """Each later `command` runs with `forced_options`, and returns change_result(result)."""
    run_command, words = client.cluster.run_admin_command, tuple(command.split())

    def run_falsified_command(*arguments, **options):
        if arguments[: len(words)] != words:
            return run_command(*arguments, **options)
        return change_result(run_command(*arguments, **(options | forced_options)))

    client.cluster.run_admin_command = run_falsified_command


def write_history(client, history):
    """Returns a point that holds the writes."""
    history.add_load(client.cluster.get_volumes(), count=200, queue_depth=4).wait_for_summary()
    return client.cluster.create_bookmark()["point"]


def corrupt_first_block(image):
    with connect_nbd(image["volumes"][0]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4096), 0)
    return image


@pytest.fixture
def no_background_checks(monkeypatch):
    monkeypatch.setattr(online_checks, "STATUS_INTERVAL_SECONDS", NEVER_SECONDS)
    monkeypatch.setattr("tools.faults.bursts.Bursts._run_burst", lambda bursts: None)
    monkeypatch.setattr(reconnections, "MAXIMUM_IDLE_SECONDS", 0)
    monkeypatch.setattr(audit, "FAILED_OVER_WRITE_COUNT", 100)


@contextlib.contextmanager
def expect_violation(client, message):
    """Also undoes the falsify_command calls inside the context."""
    run_command = client.cluster.run_admin_command
    with pytest.raises((Violation, CheckError, TimeoutError), match=message):
        yield
    client.cluster.run_admin_command = run_command


@pytest.mark.usefixtures("no_background_checks")
def test_online_checks_detect_wrong_points_and_listings(client):
    history = History(client)
    old_point = history.initial_point = write_history(client, history)
    new_point = write_history(client, history)
    checks = online_checks.OnlineChecks(
        client, history, ["host0"], reconnections.ReconnectionCheck(client), NEVER_SECONDS
    )
    for check in [checks.check_latest, checks.check_excluded_host, checks.check_bookmark, checks.check_writes]:
        check()

    def check_lag_flag():
        falsify_command(client, "group status", lambda status: status | {"lagging": False, "lag_limit_seconds": 0})
        checks.monitor.sample_status("source")
        checks.latest_point = old_point
        checks.check_latest()

    def repeat_bookmark_check():
        """check_bookmark returns without a verdict if its bookmark times out."""
        wait_until(checks.check_bookmark, "a bookmark within its timeout")

    for check, message in [
        (checks.check_latest, "latest went back"),
        (checks.check_excluded_host, "latest without host"),
        (repeat_bookmark_check, "lost_write"),
        (check_lag_flag, "lost_write"),
    ]:
        with expect_violation(client, message):
            falsify_command(client, "image open", at=old_point)
            check()
    with expect_violation(client, "omits the new bookmark"):
        falsify_command(client, "bookmark list", lambda result: {"bookmarks": []})
        repeat_bookmark_check()
    with expect_violation(client, "omits the open image"):
        falsify_command(client, "image list", lambda result: {"images": []})
        checks.check_latest()
    with expect_violation(client, "no listed write covers it"):
        falsify_command(client, "point writes", lambda result: {"writes": []})
        wait_until(checks.check_writes, "two points with a write between them")
    with expect_violation(client, "although it lies in gap"):
        gap = {"after": online_checks.offset_point(old_point, 1), "before": new_point, "reason": "overflow"}
        falsify_command(client, "point list", lambda result: result | {"gaps": [gap]})
        checks.check_gap()
    with expect_violation(client, "neither a recorded write"):
        falsify_command(client, "point list", lambda result: {"ranges": [{"last": new_point, "kept": True}]})
        falsify_command(client, "image open", corrupt_first_block)
        wait_until(checks.check_kept_point, "a sample with the first block")
    checks.stop_checks()


@pytest.mark.usefixtures("no_background_checks")
def test_online_checks_detect_wrong_temporary_gaps(client, monkeypatch):
    history = History(client)
    old_point = history.initial_point = write_history(client, history)
    new_point = write_history(client, history)
    checks = online_checks.OnlineChecks(
        client, history, ["host0"], reconnections.ReconnectionCheck(client), NEVER_SECONDS
    )
    gap = {"after": online_checks.offset_point(old_point, 1), "before": new_point, "reason": "archiving: not uploaded"}
    with expect_violation(client, "without temporary gaps"), monkeypatch.context() as patch:
        falsify_command(client, "point list", lambda result: result | {"gaps": [gap]})
        checks.check_gap()
        patch.setattr(online_checks, "AVAILABILITY_TIMEOUT_SECONDS", 0.1)
        checks.check_temporary_gaps()
    checks.check_temporary_gaps()
    with expect_violation(client, "its gap has become permanent"):
        falsify_command(client, "point list", lambda result: result | {"ranges": []})
        checks.check_temporary_gaps()
    with expect_violation(client, "neither a recorded write"):
        falsify_command(client, "image open", corrupt_first_block)
        wait_until(checks.check_temporary_gaps, "a sample with the first block")
    checks.stop_checks()


def test_changed_point_of_a_test_image_is_detected(client):
    with client.open_image("latest") as image:
        expected_hashes = client.hash_image(image)
        with expect_violation(client, "changed while a test image was written"):
            falsify_command(client, "image open", corrupt_first_block)
            online_checks.compare_with_unwritten_image(client, image, [], expected_hashes)


def test_parts_from_different_instants_are_detected(client, scratch_directory):
    history = History(client)
    write_history(client, history)
    old_image = client.save_image(client.cluster.get_status(), scratch_directory / "old")
    write_history(client, history)
    first_part = GroupClient(client.cluster, client.group, client.report, client.working_set.list_parts()[0])
    first_part.hash_image(client.cluster.get_status(), scratch_directory / "old")
    with expect_violation(client, "another part lacks"):
        history.check_image("mixed", old_image)


def test_wrong_counters_are_detected(client, monkeypatch):
    monkeypatch.setattr("tools.faults.journal_bound.TAKEOVER_SECONDS", 0)
    monitor = online_checks.StatusMonitor(client)
    monitor.journal_bound.start_enforcing()
    monitor.sample_status("recovery")
    for fields in [{"journal_bytes": 1 << 50}, {"resync_bytes_total": -1}]:
        with expect_violation(client, next(iter(fields))):
            falsify_command(client, "group status", lambda status: status | fields)
            monitor.sample_status("recovery")


def test_healing_needs_a_healthy_status_and_the_full_rate(client, monkeypatch):
    load = History(client).start_load(client.cluster.get_volumes(), RATE, seed=1)
    healing.wait_for_healing(client, load, "async", RATE, stable_seconds=0.5)
    monkeypatch.setattr(healing, "AVAILABILITY_TIMEOUT_SECONDS", 0)
    with expect_violation(client, "a healthy group"):
        healing.wait_for_healing(client, load, "async", 1000 * RATE, stable_seconds=0.5)
    for fields in [{"degraded": True}, {"failover_ready": False}, {"mode": "sync_pending"}]:
        with expect_violation(client, "a healthy group"):
            falsify_command(client, "group status", lambda status: status | fields)
            healing.wait_for_healing(client, load, "async", 0, stable_seconds=0.5)


def test_accepted_old_disk_is_detected(client, monkeypatch):
    monkeypatch.setattr(old_disks, "AVAILABILITY_TIMEOUT_SECONDS", 0)
    production = client.cluster.get_status()
    expected_hashes = client.hash_image(production)
    with expect_violation(client, "the refusal of an old disk"):
        old_disks.check_old_disk(client, production, expected_hashes)
    write_history(client, History(client))
    with expect_violation(client, "an old disk has changed the latest point"):
        falsify_command(client, "group status", lambda status: {"reasons": ["volume=host0-vol0 needs volume accept"]})
        old_disks.check_old_disk(client, production, expected_hashes)


def test_late_write_of_a_closed_connection_is_detected(client, monkeypatch):
    @contextlib.contextmanager
    def write_late(uri, offset, backlog_count):
        yield
        with connect_nbd(uri) as handle:
            handle.pwrite(b"late", offset)

    monkeypatch.setattr(reconnections, "abandon_writes", write_late)
    with expect_violation(client, "a write of a closed connection"):
        reconnections.ReconnectionCheck(client).run_trials("production", client.cluster.get_status())


@pytest.fixture
def group_audit(client, no_background_checks):
    """It has passed a healing check, and every write follows the bookmark `empty`."""
    client.cluster.create_bookmark("empty")
    settings = audit.AuditSettings("async", RATE, seed=1, has_mode_changes=False, check_interval_seconds=NEVER_SECONDS)
    group_audit = audit.GroupAudit(client, client.cluster.get_volumes(), settings)
    group_audit.check_healing()
    client.cluster.loads[-1].wait_for_writes(50)
    yield group_audit
    group_audit.stop_threads()


def test_changed_held_bookmark_is_detected(client, group_audit):
    (held_point,) = [
        entry["point"]
        for entry in client.run_command("bookmark", "list", "group0")["bookmarks"]
        if entry["hold_remaining_seconds"]
    ]
    with expect_violation(client, "the content of held bookmark"):
        falsify_command(
            client, "image open", lambda image: corrupt_first_block(image) if image["point"] == held_point else image
        )
        group_audit.check_healing()


def test_rollback_to_another_point_is_detected(client, group_audit):
    with expect_violation(client, "production differs from bookmark"):
        falsify_command(client, "rollback", at="empty")
        group_audit.roll_back()


def test_incomplete_undo_bookmark_is_detected(client, group_audit):
    with expect_violation(client, "the image at point"):
        falsify_command(client, "rollback", lambda result: result | {"undo_bookmark": "empty"})
        group_audit.roll_back()


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_undo_bookmark_of_a_repeated_rollback_is_checked(client, group_audit, is_corrupt):
    run_command = client.cluster.run_admin_command

    def repeat_rollback(first_result):
        result = run_command("rollback", "group0", at=first_result["point"], yes=True)

        def corrupt_undo_image(image):
            return corrupt_first_block(image) if is_corrupt and image["point"] == undo_point else image

        undo_point = run_command("point", "resolve", "group0", at=result["undo_bookmark"])["point"]
        falsify_command(client, "image open", corrupt_undo_image)
        return result

    with expect_violation(client, "the image at point") if is_corrupt else contextlib.nullcontext():
        falsify_command(client, "rollback", repeat_rollback)
        group_audit.roll_back()


def test_write_after_a_rollback_is_detected(client, group_audit):
    with expect_violation(client, "a write took effect after the rollback"):
        falsify_command(client, "bookmark delete", lambda result: corrupt_first_block(client.cluster.get_status()))
        group_audit.roll_back()


def test_lossy_planned_failover_is_detected(client, group_audit):
    point = client.cluster.create_bookmark()["point"]
    client.cluster.loads[-1].wait_for_writes(50)
    with expect_violation(client, "lost_write"):
        falsify_command(client, "failover", planned=False, at=point)
        group_audit.fail_over(is_planned=True)


def test_failback_without_a_salvage_image_is_detected(client, group_audit):
    client.cluster.set_link(down=True)
    client.cluster.loads[-1].wait_for_writes(50)
    group_audit.fail_over()
    client.cluster.set_link(up=True)
    with expect_violation(client, "the failback destroyed writes"):
        falsify_command(client, "failback", discard_unreplicated=True)
        group_audit.fail_back()


def test_check_that_never_ran_is_a_violation():
    report = Report()
    report.add_count("rollbacks")
    report.require_counts(["rollbacks", "failbacks"])
    assert report.violations == ["check=failbacks has never run"]


@pytest.fixture
def recovery_machine(scratch_directory, monkeypatch):
    """Its nodes are processes that only sleep."""
    monkeypatch.setattr("tools.machines.machine.format_node_command", lambda *_: ["sh", "-c", "exec sleep 600"])
    layout = Layout(str(scratch_directory), str(scratch_directory / "data"), [], [], ["localhost"], 1, 1, MEBIBYTE)
    machine = Machine(layout, "localhost", scratch_directory)
    machine.start_nodes()
    yield machine
    for node in machine.nodes:
        machine.end_node(node, signal.SIGKILL)


def test_only_a_disk_that_fills_by_itself_is_a_violation(recovery_machine, mount_small_disk, monkeypatch):
    directory = recovery_machine.layout.data_directory
    mount_small_disk(directory)
    monitor, violations = MachineMonitor(recovery_machine), []
    monkeypatch.setattr(faults, "hold_fault", lambda description: violations.extend(monitor.list_new_violations()))
    faults.fill_disk(recovery_machine)
    assert violations + monitor.list_new_violations() == []
    with open(f"{directory}/journal", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 250 * MEBIBYTE)
    (violation,) = monitor.list_new_violations()
    assert "filled by itself" in violation


def test_only_a_daemon_that_ends_by_itself_is_a_violation(recovery_machine):
    monitor, appliance = MachineMonitor(recovery_machine), recovery_machine.nodes[0]
    assert monitor.list_new_violations() == []
    recovery_machine.end_node(appliance, signal.SIGKILL)
    recovery_machine.start_nodes()
    assert monitor.list_new_violations() == []
    os.kill(recovery_machine.find_process(appliance.name), signal.SIGKILL)
    (violation,) = wait_until(monitor.list_new_violations, "a violation")
    assert "ended without a fault" in violation
