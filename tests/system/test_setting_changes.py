"""Changes of settings that must neither evade a guard nor be lost."""

import time
import tomllib

import pytest

from harness import CommandError, run_tidemark
from harness.contract import expect_confirmation_request
from harness.generated_deployment import format_appliance, generate_files

SMALL_OPTIONS = {"hosts": 1, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


def export_groups(cluster):
    return cluster.run_admin_command("group", "export")["file"]


def test_lower_lag_limit_does_not_let_a_removal_pass_a_lock(start_cluster):
    cluster = start_cluster(**SMALL_OPTIONS | {"volumes_per_host": 2, "appliances": 3})
    cluster.run_admin_command("group", "lock", "group0", "--for", "30d", yes=True)
    cluster.run_admin_command("group", "update", "group0", lag_limit="100ms")
    for _ in range(20):
        time.sleep(0.17)
        with pytest.raises(CommandError, match="lock"):
            cluster.run_admin_command("volume", "remove", "group0", "host0-vol1", yes=True)


def test_apply_keeps_the_archive_retention_of_its_file(start_cluster, archive_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}", **SMALL_OPTIONS)
    cluster.run_admin_command("group", "update", "group0", retention="90d")
    path = cluster.directory / "groups.toml"
    path.write_text(export_groups(cluster).replace('\nretention = "90d"', '\nretention = "7d"'))
    cluster.run_admin_command("apply", path, yes=True)
    assert tomllib.loads(export_groups(cluster)) == tomllib.loads(path.read_text())


def test_apply_asks_before_it_replaces_an_archive(start_cluster, archive_directory):
    cluster = start_cluster(archive=f"file://{archive_directory}", **SMALL_OPTIONS)
    other_directory = cluster.directory / "other"
    other_directory.mkdir()
    path = cluster.directory / "groups.toml"
    path.write_text(export_groups(cluster).replace(str(archive_directory), str(other_directory)))
    expect_confirmation_request(cluster, "apply", path)


def test_changed_listen_address_reaches_etcd(scratch_directory):
    inventory = 'admins = ["admin"]\n' + format_appliance("s0", "source", "127.0.9.1")
    inventory += '[[appliance]]\nname = "r0"\nsite = "recovery"\naddress = "127.0.9.2"\netcd = true\n'
    generate_files(scratch_directory, inventory)
    generate_files(scratch_directory, inventory + 'listen_address = "127.0.9.2"\n')
    assert "0.0.0.0" not in (scratch_directory / "output/machines/r0/etcd/settings").read_text()


def test_installation_keeps_a_cache_size_that_an_earlier_release_generated(scratch_directory):
    generated, installed, merged = (scratch_directory / name for name in ["generated", "installed", "merged"])
    generated.mkdir()
    installed.mkdir()
    (generated / "appliance.toml").write_text('name = "r0"\n')
    for name in ["appliance.toml", "appliance.toml.generated"]:
        (installed / name).write_text('name = "r0"\ncache_size = "256MiB"\n')
    run_tidemark("deployment", "merge", generated, installed, merged)
    assert tomllib.loads((merged / "appliance.toml").read_text())["cache_size"] == "256MiB"


def test_installation_removes_the_grant_timeout_that_an_earlier_release_generated(scratch_directory):
    generated, installed, merged = (scratch_directory / name for name in ["generated", "installed", "merged"])
    generated.mkdir()
    installed.mkdir()
    (generated / "splitter.toml").write_text('name = "h0"\n')
    (installed / "splitter.toml.generated").write_text('name = "h0"\ngrant_timeout = "70ms"\n')
    for timeout, expected_timeout in [("70ms", None), ("50ms", "50ms")]:
        (installed / "splitter.toml").write_text(f'name = "h0"\ngrant_timeout = "{timeout}"\n')
        run_tidemark("deployment", "merge", generated, installed, merged)
        assert tomllib.loads((merged / "splitter.toml").read_text()).get("grant_timeout") == expected_timeout
