"""The installed files, from the Debian package and from `cmake --install`."""

import shutil
import subprocess

import pytest

from harness import run_command, run_tidemark, wait_until
from harness.commands import REPOSITORY_DIRECTORY
from harness.package import build_package, install_with_cmake

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "packaging" / "examples"


def extract_package(directory):
    package_path = build_package(directory)
    assert "libssl3" in run_command("dpkg-deb", "--field", package_path, "Depends")
    run_command("dpkg-deb", "--extract", package_path, directory)


def test_installed_program_replicates_and_has_its_manual(scratch_directory, start_cluster):
    # One test, because both methods generate the manual in the build directory.
    for install in [install_with_cmake, extract_package]:
        install(scratch_directory / install.__name__)
        prefix = scratch_directory / install.__name__ / "usr"
        with start_cluster(binary_path=prefix / "bin" / "tidemark") as cluster:
            cluster.run_load(count=200)
            cluster.check_replication()
        for path in ["lib/systemd/system/tidemark-splitter.service", "share/bash-completion/completions/tidemark"]:
            assert (prefix / path).stat().st_size > 0
        page_paths = list((prefix / "share" / "man" / "man1").glob("*.1.gz"))
        assert len(page_paths) > 40
        pages = subprocess.run(["man", "--warnings", "--local-file", *page_paths], capture_output=True, text=True)
        assert pages.stderr == "" and "--exclude-host HOST" in pages.stdout


def test_nodes_restart_one_at_a_time_under_load(start_cluster):
    """The upgrade procedure of docs/deployment.md."""
    cluster = start_cluster()
    first_point = cluster.create_bookmark()["point"]
    load = cluster.start_load(rate=500)
    for name in cluster.get_node_names(role="appliance") + cluster.get_node_names(role="splitter"):
        cluster.stop_nodes(name)
        load.wait_for_writes(50)
        cluster.start_nodes(name)
        wait_until(lambda: cluster.run_admin_command("group", "check"), f"a healthy group after restarting {name}")
    load.stop_load()
    cluster.check_replication()
    cluster.check_point(first_point)
    assert cluster.run_admin_command("verify", "group0")["ok"]


@pytest.mark.parametrize(
    "file_name, role, name",
    [
        ("splitter.toml", "splitter", "db1"),
        ("source-appliance.toml", "appliance", "source0"),
        ("recovery-appliance.toml", "appliance", "recovery0"),
    ],
)
def test_example_configurations_are_valid(scratch_directory, file_name, role, name):
    authority = {"authority_dir": scratch_directory / "authority"}
    run_tidemark("certificate", "create-authority", **authority)
    run_tidemark(
        "certificate", "issue", role, name, host="127.0.0.1", output_dir=scratch_directory / "tls", **authority
    )
    config_path = shutil.copy(EXAMPLE_DIRECTORY / file_name, scratch_directory)
    result = run_tidemark(role, config=config_path, check=True)
    assert result["ok"] and all("does not exist" in warning for warning in result["warnings"])
