"""`deployment generate`: its files must start a deployment that works, and that can grow."""

import contextlib
import json
import random
import re
import shlex
import shutil
from pathlib import Path

import pytest

from harness import CommandError, run_command, run_tidemark, wait_until
from harness.generated_deployment import (
    format_appliance,
    generate_files,
    relocate_paths,
    start_etcd_member,
    start_machine,
)

EXAMPLE_PATH = Path(__file__).parents[2] / "packaging/examples/inventory.toml"


def test_generated_deployment_replicates_and_admits_another_etcd_member(scratch_directory):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    run_command("truncate", "--size=4M", scratch_directory / "data.raw")
    inventory = 'admins = ["admin"]\n[[host]]\nname = "db1"\nvolume = [{name = "data", path = "data.raw"}]\n'
    inventory += format_appliance("s0", "source", f"{network}.1") + format_appliance("r0", "recovery", f"{network}.2")
    assert generate_files(scratch_directory, inventory)["new"] == ["s0", "r0", "db1", "admin"]
    machines, config = scratch_directory / "output/machines", scratch_directory / "output/people/admin/client.toml"
    with contextlib.ExitStack() as exit_stack:
        for name in ["s0", "r0", "db1"]:
            start_machine(exit_stack, machines / name)
        wait_until(
            lambda: run_tidemark(
                "group", "create", "db", "db1:data", journal_size="64MiB", journal_copies=1, config=config
            ),
            "the group",
        )
        assert run_tidemark("bookmark", "create", "db", "first", config=config)["point"]

        key = (machines / "r0/tls/r0.key").read_text()
        # etcdctl cannot read an authority's file that has a revocation list.
        authority_directory = scratch_directory / "output/authority"
        options = {"authority_dir": authority_directory, "output_dir": scratch_directory}
        revoked_path = run_tidemark("certificate", "issue", "viewer", "bob", **options)["certificate"]
        run_tidemark("certificate", "revoke", revoked_path, authority_dir=authority_directory)
        report = generate_files(scratch_directory, inventory + format_appliance("r1", "recovery", f"{network}.3"))
        assert report["new"] == ["r1"]
        assert (machines / "r0/tls/r0.key").read_text() == key
        (step,) = report["manual_steps"]
        run_command(*shlex.split(relocate_paths(step.removeprefix("On r0, as root: "), machines / "r0")))
        start_machine(exit_stack, machines / "r1")

        def count_appliances():
            return len(run_tidemark("appliance", "list", site="recovery", config=config)["appliances"])

        wait_until(lambda: count_appliances() == 2, "the registration of r1")


def test_appliance_uses_an_etcd_member_that_joins_later(scratch_directory, capfd):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    inventory = 'admins = ["admin"]\n' + format_appliance("s0", "source", f"{network}.1")
    inventory += format_appliance("r0", "recovery", f"{network}.2")
    generate_files(scratch_directory, inventory)
    machines = scratch_directory / "output/machines"
    with contextlib.ExitStack() as exit_stack:
        start_machine(exit_stack, machines / "r0")
        (step,) = generate_files(scratch_directory, inventory + format_appliance("r1", "recovery", f"{network}.3"))[
            "manual_steps"
        ]
        add_command = shlex.split(relocate_paths(step.removeprefix("On r0, as root: "), machines / "r0"))
        wait_until(lambda: run_command(*add_command), "the new member")
        start_machine(exit_stack, machines / "r1").kill()
        connections = ["ss", "--no-header", "--tcp", "--processes", "dst", f"{network}.3:2379"]
        etcdctl = add_command[: add_command.index("member")]
        wait_until(lambda: f"{network}.3:2379" in run_command(*etcdctl, "member", "list"), "the start of the member")
        old_member = next(line for line in run_command(*etcdctl, "member", "list").splitlines() if " r0," in line)
        wait_until(lambda: "etcd_member_discovered" in capfd.readouterr().err, "the discovery", timeout_seconds=60)
        wait_until(lambda: run_command(*etcdctl, "member", "remove", old_member.split(",")[0]), "the removal")
        wait_until(lambda: "tidemark" in run_command(*connections), "a connection to the new member")
        config = scratch_directory / "output/people/admin/client.toml"
        wait_until(lambda: "list_unconfirmed" not in run_tidemark("appliance", "list", config=config), "a current list")


def test_new_etcd_cluster_has_every_member_and_another_identifier(scratch_directory):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    inventory = 'admins = ["admin"]\n' + format_appliance("s0", "source", f"{network}.1")
    for index in range(2):
        inventory += format_appliance(f"r{index}", "recovery", f"{network}.{index + 2}")
        steps = generate_files(scratch_directory, inventory)["manual_steps"]
    machines = scratch_directory / "output/machines"
    assert "STATE=existing" in (machines / "r0/etcd/settings").read_text(), "r0 would start a cluster of one member"
    etcdctl = shlex.split(relocate_paths(steps[0].partition("as root: ")[2].partition(" member ")[0], machines / "r0"))
    cluster_ids = set()
    for _ in range(2):  # The second cluster starts on machines that have the data of the first.
        assert generate_files(scratch_directory, inventory, new_etcd="recovery")["changed"] == ["r0", "r1"]
        assert generate_files(scratch_directory, inventory)["changed"] == []
        with contextlib.ExitStack() as exit_stack:
            for name in ["r0", "r1"]:
                start_machine(exit_stack, machines / name)
            reply = json.loads(wait_until(lambda: run_command(*etcdctl, "get", "key", "-w", "json"), "a quorum"))
            assert "kvs" not in reply and len(run_command(*etcdctl, "member", "list").splitlines()) == 2
            cluster_ids.add(reply["header"]["cluster_id"])
            wait_until(lambda: run_command(*etcdctl, "put", "key", "value"), "a write")
    assert len(cluster_ids) == 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a reinstallation looks like the first one")
def test_etcd_that_is_reinstalled_from_the_earlier_files_has_another_identifier(scratch_directory):
    """With the same identifier, a surviving member could join with its old content."""
    network = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    inventory = 'admins = ["admin"]\n' + format_appliance("s0", "source", f"{network}.1")
    generate_files(scratch_directory, inventory + format_appliance("r0", "recovery", f"{network}.2"))
    machine = scratch_directory / "output/machines/r0"

    def read_new_cluster_id(log_path):
        with contextlib.ExitStack() as exit_stack:
            start_etcd_member(exit_stack, machine, log_path=log_path)
            pattern = r"starting member \w+ in cluster (\w+)"
            match = wait_until(lambda: re.search(pattern, log_path.read_text()), "the start of etcd")
        shutil.rmtree(machine / "data")
        return match[1]

    if read_new_cluster_id(scratch_directory / "first.log") == read_new_cluster_id(scratch_directory / "second.log"):
        pytest.fail("both etcd clusters have the same identifier")


def test_former_member_joins_the_new_etcd_cluster_without_its_old_data(scratch_directory):
    inventory = 'admins = ["admin"]\n' + format_appliance("s0", "source", "192.0.2.1")
    inventory += format_appliance("r0", "recovery", "192.0.2.2")
    full_inventory = inventory + format_appliance("r1", "recovery", "192.0.2.3")
    generate_files(scratch_directory, full_inventory)
    generate_files(scratch_directory, inventory, new_etcd="recovery")
    assert "member add r1" in str(generate_files(scratch_directory, full_inventory)["manual_steps"])
    settings = (scratch_directory / "output/machines/r1/etcd/settings").read_text()
    assert "STATE=existing" in settings and "DATA_DIR=/var/lib/etcd/tidemark\n" not in settings


@pytest.mark.parametrize("has_joined_later", [False, True])
def test_member_keeps_its_etcd_data_after_its_output_directory_is_deleted(scratch_directory, has_joined_later):
    inventory = 'admins = ["admin"]\n' + format_appliance("s0", "source", "192.0.2.1")
    inventory += format_appliance("r0", "recovery", "192.0.2.2")
    full_inventory = inventory + format_appliance("r1", "recovery", "192.0.2.3")
    directory = scratch_directory / "output/machines/r1"
    if has_joined_later:
        generate_files(scratch_directory, inventory)
    generate_files(scratch_directory, full_inventory)
    expected_settings = (directory / "etcd/settings").read_text()
    shutil.rmtree(directory)
    assert generate_files(scratch_directory, full_inventory)["manual_steps"] == []
    assert (directory / "etcd/settings").read_text() == expected_settings

    # A member that has also left the inventory is a new one when it returns.
    shutil.rmtree(directory)
    generate_files(scratch_directory, inventory)
    assert "member add r1" in str(generate_files(scratch_directory, full_inventory)["manual_steps"])


def test_deployment_without_etcd_records_gets_them_and_keeps_its_members(scratch_directory):
    generate_files(scratch_directory, EXAMPLE_PATH.read_text(), new_etcd="recovery")
    shutil.rmtree(scratch_directory / "output/etcd-members")  # Versions before 0.6.0 wrote none.
    assert generate_files(scratch_directory, EXAMPLE_PATH.read_text()) == {"new": [], "changed": [], "manual_steps": []}
    shutil.rmtree(scratch_directory / "output/machines/recovery1")
    assert generate_files(scratch_directory, EXAMPLE_PATH.read_text())["manual_steps"] == []


def test_example_gives_valid_scripts_and_a_second_run_changes_nothing(scratch_directory):
    assert len(generate_files(scratch_directory, EXAMPLE_PATH.read_text())["new"]) == 10
    for name in ["source0", "db1"]:
        run_command("sh", "-n", scratch_directory / "output/machines" / name / "install.sh")
    assert generate_files(scratch_directory, EXAMPLE_PATH.read_text()) == {"new": [], "changed": [], "manual_steps": []}


@pytest.mark.parametrize(
    "old_text, new_text, expected_message",
    [
        ('"source1"', '"source0"', "another machine or person"),
        ("192.0.2.10", "192.0.2.10:7400", "without a port"),
        ("192.0.2.10", "192.0.2.99", "cannot move"),
        (", etcd = true", "", "no appliance with etcd"),
        (', state_path = "/srv/tidemark/wal.tidemark"', "", "needs a state_path"),
    ],
)
def test_invalid_inventory_is_refused_with_its_cause(scratch_directory, old_text, new_text, expected_message):
    generate_files(scratch_directory, EXAMPLE_PATH.read_text())
    with pytest.raises(CommandError, match=expected_message):
        generate_files(scratch_directory, EXAMPLE_PATH.read_text().replace(old_text, new_text))


def test_name_that_resolves_to_loopback_is_refused_as_nbd_address(scratch_directory):
    generate_files(scratch_directory, EXAMPLE_PATH.read_text().split("volume = ")[0])
    config_path = scratch_directory / "output/machines/db1/splitter.toml"
    # The resolver reads this name as 127.0.0.1, without an entry in /etc/hosts.
    text = config_path.read_text().replace("unix:/run/tidemark-splitter/nbd.sock", "127.1:10809")
    config_path.write_text(relocate_paths(text, config_path.parent))
    with pytest.raises(CommandError, match="resolves to the loopback address"):
        run_tidemark("splitter", config=config_path)


def test_host_at_the_recovery_site_adds_the_reverse_direction_to_an_installed_machine(scratch_directory):
    generate_files(scratch_directory, EXAMPLE_PATH.read_text())
    machine, installed, merged = (scratch_directory / name for name in ["output/machines/source0", "etc", "merged"])
    run_tidemark("deployment", "merge", machine, scratch_directory / "none", installed)
    key = (machine / "tls/source0.key").read_text()
    inventory = EXAMPLE_PATH.read_text() + '[[host]]\nname = "db1-dr"\nsite = "recovery"\n'
    assert generate_files(scratch_directory, inventory)["new"] == ["db1-dr"]
    assert generate_files(scratch_directory, inventory)["changed"] == []
    assert (machine / "tls/source0.key").read_text() == key
    run_tidemark("deployment", "merge", machine, installed, merged)
    assert "192.0.2.11:7401" in (merged / "appliance.toml").read_text()
    for suffix in ["", "-reverse"]:
        assert (merged / f"data_directory{suffix}").read_text() == f"/var/lib/tidemark/appliance{suffix}"
        assert f"enable --now tidemark-appliance{suffix}\n" in (machine / "install.sh").read_text()
    run_command("sh", "-n", machine / "install.sh")
    with pytest.raises(CommandError, match="another machine or person is named"):
        generate_files(scratch_directory, inventory.replace("db1-dr", "source0-reverse"))
    with pytest.raises(CommandError, match="overlaps data_directory"):
        generate_files(scratch_directory, inventory.replace("true }", 'true, reverse_data_directory = "/var/lib" }'))
