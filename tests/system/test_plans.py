"""`tidemark plan run` and `plan test`."""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import parse_time
from harness.block_devices import find_missing_kernel_support
from harness.commands import get_binary_path
from harness.postgres import DATA_VOLUME, WAL_VOLUME, open_database
from harness.volumes import hash_volumes
from harness.waiting import wait_until

MISSING_SUPPORT = find_missing_kernel_support()


def write_plan(directory, *tiers, **settings):
    lines = [f'{key} = "{value}"' for key, value in ({"action": "failover"} | settings).items()]
    for index, tier in enumerate(tiers):
        fields = {"name": f"tier{index}", "groups": [f"group{index}"]} | tier
        lines += ["[[tier]]", *(f"{key} = {json.dumps(value)}" for key, value in fields.items())]
    (directory / "plan.toml").write_text("\n".join(lines))


def start_plan(cluster, directory, command, *options, binary_name="tidemark"):
    arguments = ["plan", command, "plan.toml", "--config", cluster.config_path, "--report=report", "--yes", "--json"]
    return subprocess.Popen([get_binary_path(binary_name), *arguments, *options], cwd=directory, stdout=subprocess.PIPE)


def run_plan(cluster, directory, command, *options, exit_status=0, binary_name="tidemark"):
    with start_plan(cluster, directory, command, *options, binary_name=binary_name) as process:
        report = json.load(process.stdout)
    assert process.returncode == exit_status, report
    return report


def list_steps(report):
    return [(step["tier"], step["step"], step["ok"]) for step in report["steps"]]


def count_images(cluster):
    return sum(len(cluster.run_admin_command("image", "list", group)["images"]) for group in ["group0", "group1"])


@pytest.mark.skipif(MISSING_SUPPORT is not None, reason=str(MISSING_SUPPORT))
def test_two_tiers_of_postgres_pass_a_test_and_a_failover(start_cluster, scratch_directory):
    cluster = start_cluster(groups=2, volume_size="128MiB", splitter_buffer="256MiB")
    tiers = []
    for index in range(2):
        volumes = [
            entry | {"name": name}
            for entry, name in zip(cluster.get_volumes(group=f"group{index}"), [DATA_VOLUME, WAL_VOLUME])
        ]
        with open_database(scratch_directory, volumes, is_new=True) as database:
            database.run_query(f"CREATE TABLE table{index} (id int)")
        cluster.create_bookmark(group=f"group{index}")
        uris = " ".join(f'"$TIDEMARK_URI_GROUP{index}_HOST{index}_VOL{number}"' for number in range(2))
        script = Path(__file__).with_name("check_table.py")
        tiers.append({"check": f"{sys.executable} {script} {scratch_directory} table{index} {uris}", "stop": "true"})
    write_plan(scratch_directory, *tiers)

    report = run_plan(cluster, scratch_directory, "test")
    assert [step["step"] for step in report["steps"]] == ["open", "check", "open", "check", "close", "close"]
    assert count_images(cluster) == 0 and cluster.get_group_status()["state"] == "replicating"
    assert json.loads((scratch_directory / "report.json").read_text()) == report
    assert report["steps"][0]["result"]["point"] in (scratch_directory / "report.html").read_text()

    cluster.kill_site("source")
    steps = list_steps(run_plan(cluster, scratch_directory, "run"))
    assert steps[:2] == [("tier1", "stop", True), ("tier0", "stop", True)]
    assert steps[2:] == [(tier, step, True) for tier in ["tier0", "tier1"] for step in ["failover", "check"]]


def test_failed_test_cleans_up_and_failed_run_resumes(start_cluster, scratch_directory):
    cluster = start_cluster(groups=2)
    write_plan(scratch_directory, {"chek": "true"})
    assert "plan.toml:5" in run_plan(cluster, scratch_directory, "run", exit_status=2)["error"]["message"]
    write_plan(scratch_directory, {"stop": "touch stopped"}, {"groups": ["missing"]})
    assert "group=missing" in run_plan(cluster, scratch_directory, "run", exit_status=1)["error"]["message"]
    write_plan(scratch_directory, {"stop": "touch stopped"})
    run_plan(cluster, scratch_directory, "run", "--at=missing", exit_status=1)
    assert not (scratch_directory / "stopped").exists()

    write_plan(scratch_directory, {"cleanup": "false"}, {"check": r"printf '<b>\377'; sleep 600", "timeout": "1s"})
    report = run_plan(cluster, scratch_directory, "test", exit_status=1)
    assert "timeout=1s" in report["failure"] and count_images(cluster) == 0
    assert "<b>" not in (scratch_directory / "report.html").read_text(errors="replace")

    write_plan(scratch_directory, {}, maximum_data_loss="1ms")
    report = run_plan(cluster, scratch_directory, "test", exit_status=1)
    assert "exceeds maximum_data_loss=1ms" in report["failure"] and count_images(cluster) == 0
    assert f"Run by {report['run_by']}" in (scratch_directory / "report.html").read_text()

    write_plan(scratch_directory, {"after": "touch started; sleep 600", "cleanup": "rm started"})
    with start_plan(cluster, scratch_directory, "test") as process:
        wait_until((scratch_directory / "started").exists, "the hook")
        process.send_signal(signal.SIGTERM)
        assert "interrupted" in json.load(process.stdout)["failure"]
    assert not (scratch_directory / "started").exists() and count_images(cluster) == 0

    write_plan(scratch_directory, {"after": "kill -KILL $PPID", "timeout": "1m"})
    with start_plan(cluster, scratch_directory, "test") as process:
        assert process.wait() == -signal.SIGKILL
    (abandoned_image,) = cluster.run_admin_command("image", "list", "group0")["images"]
    assert 60 < abandoned_image["expires_in_seconds"] <= 360
    cluster.run_admin_command("image", "open", "group0", "group1", at="latest", expires="1s")
    wait_until(lambda: count_images(cluster) == 1, "the expiry of two images")
    cluster.run_admin_command("image", "close", abandoned_image["image"])

    for group in ["group0", "group1"]:
        cluster.create_bookmark("good", group)
    kill_once = "if mkdir killed; then kill -KILL $PPID; fi"
    write_plan(scratch_directory, {"before": "mkdir once", "check": "test -e repaired"}, {"after": kill_once})
    run_plan(cluster, scratch_directory, "run", "--at=good", exit_status=1)
    assert cluster.get_group_status("group1")["state"] == "replicating"
    cluster.run_load(cluster.get_group_status()["volumes"], count=20)
    served_hashes = hash_volumes(cluster.get_group_status())
    (scratch_directory / "repaired").touch()
    assert "--restart" in run_plan(cluster, scratch_directory, "run", exit_status=1)["error"]["message"]
    with start_plan(cluster, scratch_directory, "run", "--at=good") as process:
        assert process.wait() == -signal.SIGKILL
    steps = list_steps(run_plan(cluster, scratch_directory, "run", "--at=good"))
    assert steps[-1] == ("tier1", "after", True)
    assert steps[2:-1] == [("tier0", "check", False), ("tier0", "check", True), ("tier1", "failover", True)]
    assert hash_volumes(cluster.get_group_status()) == served_hashes
    assert not (scratch_directory / "plan.toml.progress").exists()


@pytest.mark.parametrize("edit", ["renamed_tier", "moved_group"])
def test_edited_plan_repeats_no_failover_when_it_resumes(start_cluster, scratch_directory, edit):
    cluster = start_cluster(groups=2)
    for group in ["group0", "group1"]:
        cluster.create_bookmark("good", group)
    write_plan(scratch_directory, {"before": "mkdir once", "check": "false"}, {})
    run_plan(cluster, scratch_directory, "run", "--at=good", exit_status=1)
    cluster.run_load(cluster.get_group_status()["volumes"], count=20)
    served_hashes = hash_volumes(cluster.get_group_status())

    if edit == "renamed_tier":
        write_plan(scratch_directory, {"name": "databases", "before": "mkdir once"}, {})
    else:
        write_plan(scratch_directory, {"name": "tier1", "groups": ["group0", "group1"]})
    report = run_plan(cluster, scratch_directory, "run", "--at=good")
    assert hash_volumes(cluster.get_group_status()) == served_hashes
    assert [step["group"] for step in report["steps"] if step["step"] == "failover"] == ["group0", "group1"]


def test_plans_ignore_the_clock_of_the_command_line(start_cluster, scratch_directory, monkeypatch):
    cluster = start_cluster(hosts=1)
    (scratch_directory / "offset").write_text("-3600")
    monkeypatch.setenv("TIDEMARK_CLOCK_OFFSET_PATH", str(scratch_directory / "offset"))
    write_plan(scratch_directory, {}, maximum_data_loss="1ms")
    report = run_plan(cluster, scratch_directory, "test", exit_status=1, binary_name="tidemark-skewed-clock")
    assert "exceeds maximum_data_loss=1ms" in report["failure"]

    _, expected_hashes = cluster.write_and_bookmark(20)
    time.sleep(3)
    run_plan(cluster, scratch_directory, "run", "--at=1s ago", binary_name="tidemark-skewed-clock")
    assert hash_volumes(cluster.get_group_status()) == expected_hashes


def test_restarted_switchover_plan_does_not_switch_back(start_cluster, scratch_directory):
    cluster = start_cluster(standby=True)
    tier = {"after": 'test -e repaired && test -n "$TIDEMARK_URI_GROUP0_HOST0_VOL0"'}
    write_plan(scratch_directory, tier, action="switchover", to="recovery")
    run_plan(cluster, scratch_directory, "run", exit_status=1)
    (scratch_directory / "repaired").touch()
    run_plan(cluster, scratch_directory, "run", "--restart")
    assert cluster.get_group_status()["production_site"] == "recovery"


def test_run_with_a_relative_time_resumes_after_a_disaster(start_cluster, scratch_directory):
    cluster = start_cluster(groups=2)

    def create_bookmarks():
        return max(parse_time(cluster.create_bookmark(group=group)["time"]) for group in ["group0", "group1"])

    point_time = create_bookmarks()
    time.sleep(8)
    create_bookmarks()
    cluster.kill_site("source")
    write_plan(scratch_directory, {"check": "test -e repaired"}, {})
    age_seconds = int(time.time() - point_time)
    option = f"--at={age_seconds}s ago"
    report = run_plan(cluster, scratch_directory, "run", option, exit_status=1)
    assert list_steps(report) == [("tier0", "failover", True), ("tier0", "check", False)]
    (scratch_directory / "repaired").touch()
    time.sleep(age_seconds + 3)  # The option now names a time after the disaster.
    assert run_plan(cluster, scratch_directory, "run", option)["at"] == report["at"]


def test_point_of_the_production_site_is_refused_before_any_hook(start_cluster, scratch_directory):
    cluster = start_cluster(standby=True)
    cluster.create_bookmark("earlier")
    cluster.switch_over()
    write_plan(scratch_directory, {"stop": "touch stopped"})
    report = run_plan(cluster, scratch_directory, "run", "--at=earlier", exit_status=1)
    assert not (scratch_directory / "stopped").exists()
    assert "the other site cannot serve it" in report["error"]["message"]


def test_killed_plan_leaves_no_command_running(small_cluster, scratch_directory):
    write_plan(scratch_directory, {"before": "exec flock hook.lock sh -c 'touch started; sleep 600'"})
    with start_plan(small_cluster, scratch_directory, "test") as process:
        wait_until((scratch_directory / "started").exists, "the hook")
        children_path = Path(f"/proc/{process.pid}/task/{process.pid}/children")
        wait_until(lambda: len(children_path.read_text().split()) == 2, "the hook's watchdog")
        process.kill()
    subprocess.run(["flock", "--timeout", "30", scratch_directory / "hook.lock", "true"], check=True)
