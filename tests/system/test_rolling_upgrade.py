"""Upgrades to tidemark-next-release, which writes batches of a new version once the upgrade is finalized."""

import re
from pathlib import Path

import pytest

from harness import Cluster, CommandError, get_binary_path, run_tidemark, wait_until
from harness.releases import (
    CURRENT_RELEASE,
    NEXT_RELEASE,
    finalize_upgrade,
    install_release,
    list_daemons,
    start_release,
)

BATCH_HEADER_PATTERN = re.compile(rb"TMB1.{12}(.)\0", re.DOTALL)
SMALL_CLUSTER_OPTIONS = {"volumes_per_host": 1, "volume_size": "4MiB", "rtt": "2ms"}


def read_batch_versions(cluster):
    paths = Path(cluster.get_node("recovery0")["data_directory"]).glob("copies/**/segment-*")
    return {ord(version) for path in paths for version in BATCH_HEADER_PATTERN.findall(path.read_bytes())}


def get_upgrade_status(cluster):
    return cluster.run_admin_command("upgrade", "status")


def wait_for_upgraded_nodes(cluster, expected_names):
    def list_upgraded_names():
        return {node["name"] for node in get_upgrade_status(cluster)["nodes"] if node["version"].endswith("+next")}

    wait_until(lambda: list_upgraded_names() == set(expected_names), f"the release of nodes={expected_names}")


def check_finalization_is_refused(cluster, pattern, **options):
    with pytest.raises(CommandError, match=pattern):
        cluster.run_admin_command("upgrade", "finalize", yes=True, **options)


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_nodes_are_upgraded_one_at_a_time_under_load(start_cluster, mode):
    cluster = start_cluster(mode=mode, **SMALL_CLUSTER_OPTIONS)
    initial_version = get_upgrade_status(cluster)["cluster_version"]
    load = cluster.start_load(rate=300)
    first_names = ["source0", "recovery0", "host0"]
    install_release(cluster, NEXT_RELEASE, *first_names)
    wait_for_upgraded_nodes(cluster, first_names)
    assert get_upgrade_status(cluster)["state"] == "in_progress"
    for kind in ["host", "appliance"]:
        entries = cluster.run_admin_command(kind, "list")[kind + "s"]
        assert [entry["version"].endswith("+next") for entry in entries] == [True, False]
    check_finalization_is_refused(cluster, "appliances=recovery1,source1 do not support.*hosts=host1 do not support")

    install_release(cluster, NEXT_RELEASE, *list_daemons(cluster))
    wait_until(lambda: get_upgrade_status(cluster)["state"] == "ready", "the end of the restarts")
    load.wait_for_writes(100)
    install_release(cluster, CURRENT_RELEASE, *first_names)
    cluster.check_replication()
    (old_batch_version,) = read_batch_versions(cluster)

    install_release(cluster, NEXT_RELEASE, *first_names)
    status = finalize_upgrade(cluster)
    assert (status["state"], status["cluster_version"]) == ("finalized", initial_version + 1)
    wait_until(lambda: read_batch_versions(cluster) == {old_batch_version, old_batch_version + 1}, "the new format")
    for name in first_names:
        cluster.stop_nodes(name)
        with pytest.raises(CommandError, match=f"has cluster_version={initial_version + 1}.*install the newer release"):
            start_release(cluster, CURRENT_RELEASE, name)
        start_release(cluster, NEXT_RELEASE, name)
        cluster.create_bookmark()
    load.stop_load()
    cluster.check_replication()
    for point in cluster.sample_points(5):
        cluster.check_point(point)
    assert cluster.run_admin_command("verify", "group0")["ok"]


def test_finalization_covers_both_directions_the_archive_and_stopped_hosts(start_cluster, archive_directory):
    url = f"file://{archive_directory}"
    cluster = start_cluster(standby=True, appliances=1, archive=url, **SMALL_CLUSTER_OPTIONS)
    late_names = {"host1", "recovery0-reverse"}
    upgraded_names = [name for name in list_daemons(cluster) if name not in late_names]
    install_release(cluster, NEXT_RELEASE, *upgraded_names)
    wait_for_upgraded_nodes(cluster, upgraded_names)
    locations = {node["name"]: node["site"] for node in cluster.get_nodes() if node["name"] in list_daemons(cluster)}
    for direction in ["forward", "reverse"]:
        nodes = cluster.run_admin_command("upgrade", "status", direction=direction)["nodes"]
        assert {node["name"]: node["site"] for node in nodes} == locations
    check_finalization_is_refused(cluster, "appliances=recovery0-reverse do not support", without_host="host1")
    install_release(cluster, NEXT_RELEASE, "recovery0-reverse")
    wait_for_upgraded_nodes(cluster, [*upgraded_names, "recovery0-reverse"])
    check_finalization_is_refused(cluster, "host=host1 is running", without_host="host1")

    cluster.stop_nodes("host1")
    check_finalization_is_refused(cluster, "hosts=host1 do not support")
    version = finalize_upgrade(cluster, without_host="host1")["cluster_version"]
    start_release(cluster, CURRENT_RELEASE, "host1")
    wait_until(lambda: "upgrade the older one" in cluster.read_log("host1"), "the refusal of the old host")
    install_release(cluster, NEXT_RELEASE, "host1")
    wait_until(lambda: {node["cluster_version"] for node in get_upgrade_status(cluster)["nodes"]} == {version}, "host1")

    point, expected_hashes = cluster.write_and_bookmark()
    key_file = cluster.directory / "credentials/archive.key"
    options = {"key_file": key_file, "group": "group0", "at": point, "output_directory": cluster.directory / "export"}
    next_binary_path = get_binary_path(NEXT_RELEASE)
    result = wait_until(lambda: run_tidemark("archive", "export", url, binary_path=next_binary_path, **options), point)
    for volume, exported in zip(cluster.get_volumes(), result["volumes"], strict=True):
        assert Path(exported["path"]).read_bytes() == Path(volume["path"]).read_bytes()
    with pytest.raises(CommandError, match=f"the archive of group=group0 has cluster_version={version}"):
        run_tidemark("archive", "list", url, key_file=key_file)
    upgraded_cluster = Cluster(cluster.directory, next_binary_path)
    upgraded_cluster.wait_for_switchover_readiness()
    upgraded_cluster.switch_over()
    assert upgraded_cluster.hash_production() == expected_hashes
