"""A test of a recovery plan passes only if the real run would work, and that stops nothing before a known refusal."""

import concurrent.futures
import contextlib
import json
import os

import pytest

from harness import CommandError, connect_nbd, hash_volumes, run_tidemark, wait_until
from harness.https import issue_certificate, write_client_config
from harness.joining_volumes import begin_slow_addition
from harness.small_disks import fill_disks, move_to_small_disks

SMALL_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


def run_plan(cluster, command, settings="", tier_settings="", **options):
    """Returns whether the command has succeeded."""
    path = cluster.directory / "plan.toml"
    path.write_text(f'{settings}\n[[tier]]\nname = "databases"\ngroups = ["group0"]\n{tier_settings}\n')
    with contextlib.suppress(CommandError):
        return cluster.run_admin_command("plan", command, path, yes=True, **options)["ok"]
    return False


def test_drill_fails_if_a_volume_has_no_available_copy(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS | {"appliances": 3, "hosts": 3})
    cluster.create_bookmark()
    coordinator = cluster.get_group_status()["recovery_coordinator"]
    cluster.kill_nodes(*set(cluster.get_node_names(role="appliance", site="recovery")) - {coordinator})
    cluster.wait_for_group_status(failover_ready=False)
    assert not run_plan(cluster, "test")


def test_drill_fails_at_a_point_that_the_failover_refuses(start_cluster):
    cluster = start_cluster(standby=True, **SMALL_OPTIONS)
    cluster.create_bookmark("nightly", hold="1h")
    cluster.wait_for_switchover_readiness()
    cluster.switch_over()
    assert not run_plan(cluster, "test", at="nightly")
    assert not run_plan(cluster, "run", at="nightly")
    assert run_plan(cluster, "test")


@pytest.mark.parametrize("cause", ["stopped_standby", "pause", "failover"])
def test_switchover_plan_that_will_be_refused_stops_nothing(start_cluster, cause):
    cluster = start_cluster(standby=True, **SMALL_OPTIONS)
    if cause == "stopped_standby":
        cluster.stop_nodes("standby0")
    elif cause == "pause":
        cluster.run_admin_command("group", "pause", "group0")
    else:
        cluster.fail_over(planned=True)
    cluster.wait_for_group_status(switchover_ready=cause == "failover")
    settings = f'action = "switchover"\nto = "{"source" if cause == "failover" else "recovery"}"'
    marker_path = cluster.directory / "stopped"
    assert not run_plan(cluster, "run", settings, f'stop = "touch {marker_path}"')
    assert not marker_path.exists()
    assert not run_plan(cluster, "test", settings)


def test_drill_at_a_bookmark_applies_maximum_data_loss(small_cluster):
    small_cluster.create_bookmark("nightly")
    assert not run_plan(small_cluster, "test", 'maximum_data_loss = "1ms"', at="nightly")
    assert run_plan(small_cluster, "test", 'maximum_data_loss = "1h"', at="nightly")


def test_operator_runs_a_drill_at_a_bookmark_but_no_failover(small_cluster):
    small_cluster.create_bookmark("nightly")
    config_path = write_client_config(small_cluster, issue_certificate(small_cluster, "operator", "drill"))
    plan_path = small_cluster.directory / "plan.toml"
    plan_path.write_text('[[tier]]\nname = "databases"\ngroups = ["group0"]\n')
    assert run_tidemark("plan", "test", plan_path, config=config_path, at="nightly")["ok"]
    with pytest.raises(CommandError, match="needs the admin role"):
        run_tidemark("failover", "group0", config=config_path, yes=True)
    assert small_cluster.get_group_status()["state"] == "replicating"


def test_run_that_fails_before_its_first_step_is_not_resumed(small_cluster):
    assert not run_plan(small_cluster, "run", report=small_cluster.directory / "missing" / "report")
    assert not (small_cluster.directory / "plan.toml.progress").exists()


def test_drill_fails_if_its_image_is_revoked(mount_small_disk, small_cluster):
    cluster = small_cluster
    directories = move_to_small_disks(cluster, mount_small_disk, "recovery0")
    cluster.create_bookmark()
    waiting_path = cluster.directory / "waiting"
    write_command = 'qemu-io -f raw -c "write 0 1M" "$TIDEMARK_URI_GROUP0_HOST0_VOL0"'
    check = f"check = '{write_command} && touch {waiting_path} && while [ -e {waiting_path} ]; do sleep 0.1; done'"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        has_passed = executor.submit(run_plan, cluster, "test", tier_settings=check)
        try:
            wait_until(waiting_path.exists, "the check")
            fill_disks(directories, 5 << 20)
            wait_until(
                lambda: cluster.run_admin_command("image", "list", "group0")["images"][0]["revoked"], "the revocation"
            )
        finally:
            waiting_path.unlink(missing_ok=True)
        assert not has_passed.result()


def test_drill_fails_while_a_volume_is_in_its_initial_copy(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS | {"volumes_per_host": 2})
    with begin_slow_addition(cluster):
        assert cluster.run_admin_command("image", "open", "group0", at="latest")["omitted_volumes"] == ["host0-vol1"]
        assert not run_plan(cluster, "test")
    assert run_plan(cluster, "test")


def test_failover_plan_without_a_point_stops_nothing(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS)
    cluster.run_admin_command("group", "delete", "group0", yes=True)
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        handle.pwrite(os.urandom(4 << 20), 0)
    wait_until(
        lambda: cluster.run_admin_command("group", "create", "group0", "host0", bandwidth_limit="64KiB/s"), "the group"
    )
    marker_path = cluster.directory / "stopped"
    assert not run_plan(cluster, "run", tier_settings=f'stop = "touch {marker_path}"')
    assert not marker_path.exists()


def test_resumed_plan_keeps_a_failover_that_another_command_has_followed(small_cluster):
    small_cluster.create_bookmark("good")
    options = {"at": "good", "tier_settings": f'check = "test -e {small_cluster.directory}/is_ready"'}
    assert not run_plan(small_cluster, "run", **options)
    # The state of a plan that was killed before the failover's reply.
    progress_path = small_cluster.directory / "plan.toml.progress"
    report = json.loads(progress_path.read_text())
    step = report["steps"][0]
    report["steps"] = [{key: value for key, value in step.items() if key != "result"} | {"ok": False}]
    progress_path.write_text(json.dumps(report))

    served = small_cluster.fail_over()
    small_cluster.run_load(served["volumes"], count=20)
    expected_hashes = hash_volumes(served)
    (small_cluster.directory / "is_ready").touch()
    assert run_plan(small_cluster, "run", **options)
    assert hash_volumes(small_cluster.get_group_status()) == expected_hashes


def test_plan_of_several_groups_refuses_a_point_number(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS | {"hosts": 2, "groups": 2})
    point = cluster.create_bookmark()["point"]
    path = cluster.directory / "plan.toml"
    path.write_text('[[tier]]\nname = "databases"\ngroups = ["group0", "group1"]\n')
    with pytest.raises(CommandError, match="belongs to one group"):
        cluster.run_admin_command("plan", "run", path, at=point, yes=True)


def test_question_of_a_plan_has_the_warnings_of_its_failover(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS)
    cluster.create_bookmark()
    cluster.kill_nodes("host0")
    wait_until(lambda: cluster.get_group_status(site="recovery")["hosts"][0]["presence"] == "silent", "the silence")
    path = cluster.directory / "plan.toml"
    path.write_text('[[tier]]\nname = "databases"\ngroups = ["group0"]\n')
    with pytest.raises(CommandError, match="Group group0: Not reachable from the recovery site: host0") as failure:
        cluster.run_admin_command("plan", "run", path)
    # The only host cannot be excluded.
    assert "--exclude-host" not in failure.value.message + str(cluster.get_group_status()["reasons"])
