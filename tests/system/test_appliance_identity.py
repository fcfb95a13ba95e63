"""A name or an address alone gives an appliance no authority over data."""

import contextlib
import re
import subprocess
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, get_binary_path, run_tidemark, wait_until

APPLIANCES = ["recovery0", "recovery1"]
EXIT_STATUS_CONFIGURATION_ERROR = 2
ENDPOINTS_PATTERN = re.compile(r"etcd_endpoints = \[[^]]*\]")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")


@pytest.fixture
def start_other_machine(cluster):
    """Starts an appliance that is configured like `old_name`, with a certificate for `name` and empty directories."""
    processes = []

    def start_process(old_name, name, reuses_address=False, reuses_disk=False):
        node = cluster.get_node(old_name)
        directory = cluster.directory / f"machine{len(processes)}"
        directory.mkdir()
        host = node["address"].split(":")[0]
        credentials = cluster.directory / "credentials"
        run_tidemark(
            "certificate", "issue", "appliance", name, host=host, authority_dir=credentials, output_dir=directory
        )
        values = {"name": name, "runtime_directory": directory, "nbd_address": f"unix:{directory}/nbd.sock"}
        if not reuses_disk:
            values["data_directory"] = directory / "data"
        if not reuses_address:
            address = f"{host}:{9000 + 2 * len(processes)}"
            values |= dict.fromkeys(["listen_address", "address", "wan_address"], address)
            values["api_address"] = f"{host}:{9001 + 2 * len(processes)}"
        text = Path(node["config"]).read_text().replace(f"{credentials}/{old_name}.", f"{directory}/{name}.")
        for key, value in values.items():
            text = re.sub(rf"^{key} = .*", f'{key} = "{value}"', text, flags=re.MULTILINE)
        (directory / "appliance.toml").write_text(text)
        with open(directory / "log", "w") as log:
            arguments = [get_binary_path("tidemark"), "appliance", "--config", directory / "appliance.toml"]
            processes.append(subprocess.Popen(arguments, stdout=log, stderr=log))
        return processes[-1], directory / "log"

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


def list_appliances(cluster):
    return {
        entry["name"]: entry for entry in cluster.run_admin_command("appliance", "list", site="recovery")["appliances"]
    }


def test_disk_is_refused_under_another_name_and_usable_under_its_own(cluster, start_other_machine):
    point, hashes = cluster.write_and_bookmark(50)
    cluster.wait_for_group_status(site="recovery", degraded=False)
    wait_until((Path(cluster.get_node("recovery1")["data_directory"]) / "owner").exists, "the owner file")
    cluster.kill_nodes(*APPLIANCES)
    process, log_path = start_other_machine("recovery1", "spare", reuses_disk=True)
    assert process.wait(120) == EXIT_STATUS_CONFIGURATION_ERROR
    assert "belongs to appliance=recovery1" in log_path.read_text()

    start_other_machine("recovery1", "recovery1", reuses_address=True, reuses_disk=True)
    wait_until(
        lambda: cluster.run_admin_command("copy", "declare-lost", "group0", "recovery0", yes=True), "the consent"
    )
    assert wait_until(lambda: cluster.hash_point(point), "the image") == hashes


def test_owner_file_differs_from_the_name_that_releases_without_a_version_check_expect(cluster):
    path = Path(cluster.get_node("recovery1")["data_directory"]) / "owner"
    version = cluster.run_admin_command("upgrade", "status")["cluster_version"]
    expected_text = f"recovery1 with cluster_version={version}".encode()
    wait_until(lambda: path.exists() and path.read_bytes().startswith(expected_text), "the owner file", 30)


def test_new_appliance_does_not_answer_for_the_old_name_of_its_address(cluster, start_other_machine):
    cluster.kill_nodes("recovery1")
    start_other_machine("recovery1", "spare", reuses_address=True)
    wait_until(lambda: list_appliances(cluster).get("spare", {}).get("alive"), "the new appliance")
    assert not list_appliances(cluster)["recovery1"]["alive"]
    wait_until(
        lambda: cluster.run_admin_command("appliance", "remove", "recovery1", site="recovery", yes=True), "the removal"
    )
    status = cluster.wait_for_group_status(site="recovery", degraded=False)
    assert {copy["appliance"] for copy in status["copies"] if copy["in_sync_count"]} == {"recovery0", "spare"}


def test_second_process_with_the_name_of_a_running_appliance_exits(cluster, start_other_machine):
    process, log_path = start_other_machine("recovery1", "recovery1")
    assert process.wait(120) == EXIT_STATUS_CONFIGURATION_ERROR
    assert "another process is registered as appliance=recovery1" in log_path.read_text()
    assert cluster.get_node("recovery1")["running"]


def test_paused_primary_that_was_replaced_under_its_name_exits(cluster, start_other_machine):
    (primary,) = [
        copy["appliance"] for copy in cluster.get_group_status(site="recovery")["copies"] if copy["primary_count"]
    ]
    (backup,) = set(APPLIANCES) - {primary}
    nbd_uri = cluster.fail_over()["volumes"][0]["nbd_uri"].replace(primary, backup)
    cluster.suspend_nodes(primary)
    cluster.wait_for_group_status(site="recovery", degraded=True)
    start_other_machine(primary, primary)
    cluster.wait_for_group_status(site="recovery", degraded=False)
    with connect_nbd(nbd_uri) as handle:
        handle.pwrite(b"N" * 4096, 0)
        cluster.resume_nodes(primary)

        def has_old_process_ended():
            assert handle.pread(4096, 0) == b"N" * 4096
            return not cluster.get_node(primary)["running"]

        wait_until(has_old_process_ended, "the end of the replaced process", interval_seconds=0)
        assert handle.pread(4096, 0) == b"N" * 4096


def test_record_of_a_misconfigured_appliance_in_a_new_etcd_is_ignored(cluster):
    members = cluster.get_node_names(site="source", role="etcd")
    cluster.stop_nodes("source0", "source1", "recovery1")
    cluster.kill_nodes(*members)
    for member in members:
        cluster.replace_data_directory(member)
    cluster.start_nodes(*members)
    config_path = Path(cluster.get_node("recovery1")["config"])
    correct_text = config_path.read_text()
    source_endpoints = ENDPOINTS_PATTERN.search(Path(cluster.get_node("source0")["config"]).read_text()).group()
    config_path.write_text(ENDPOINTS_PATTERN.sub(source_endpoints, correct_text))
    cluster.start_nodes("recovery1")
    wait_until(lambda: "copies_unknown" in cluster.read_log("recovery1"), "the use of the source site's etcd")
    cluster.stop_nodes("recovery1")
    config_path.write_text(correct_text)
    cluster.start_cluster()
    cluster.run_load(count=50)
    cluster.check_replication()
    appliances = cluster.run_admin_command("appliance", "list", site="source")["appliances"]
    assert [entry["name"] for entry in appliances] == ["source0", "source1"]


@pytest.mark.parametrize("name, other_name", [("source1", "recovery0"), ("recovery1", "source0")])
def test_appliance_does_not_join_the_other_sites_etcd(cluster, name, other_name):
    other_node = cluster.get_node(other_name)
    config_path = Path(cluster.get_node(name)["config"])
    cluster.stop_nodes(name)
    other_endpoints = ENDPOINTS_PATTERN.search(Path(other_node["config"]).read_text()).group()
    config_path.write_text(ENDPOINTS_PATTERN.sub(other_endpoints, config_path.read_text()))
    with contextlib.suppress(CommandError):  # It may wait until the appliance reaches its etcd.
        cluster.run_cluster_command("start-node", name, timeout="2s")
    wait_until(lambda: "the other site's etcd" in cluster.read_log(name), "the refusal")
    appliances = cluster.run_admin_command("appliance", "list", site=other_node["site"])["appliances"]
    assert name not in [entry["name"] for entry in appliances]
