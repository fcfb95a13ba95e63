"""The recovery site's etcd, or the whole site, returns with older data or with none."""

import contextlib
from pathlib import Path

import pytest

from harness import CommandError, connect_nbd, hash_volumes, wait_until

APPLIANCES = ["recovery0", "recovery1"]
MEMBERS = [f"recovery-etcd{index}" for index in range(3)]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=1, volumes_per_host=1, volume_size="4MiB")


def save_directories(cluster, names):
    cluster.suspend_nodes(*names)
    saved_directories = {name: cluster.save_data_directory(name) for name in names}
    cluster.resume_nodes(*names)
    return saved_directories


def restore_directories(cluster, saved_directories):
    cluster.kill_nodes(*saved_directories)
    for name, directory in saved_directories.items():
        cluster.replace_data_directory(name, directory)
    with contextlib.suppress(CommandError):  # It waits for healthy groups.
        cluster.start_cluster(timeout="2s")


def accept_old_etcd(cluster):
    cluster.stop_nodes(*APPLIANCES)
    for name in APPLIANCES:
        (Path(cluster.get_node(name)["data_directory"]) / "etcd-progress").unlink()
    cluster.start_nodes(*APPLIANCES)


def test_old_etcd_is_refused_until_the_operator_accepts_it(cluster):
    point, hashes = cluster.write_and_bookmark(50)
    saved_directories = save_directories(cluster, MEMBERS)
    cluster.create_bookmark(hold="1h")
    cluster.run_admin_command("group", "update", "group0", lag_limit="20s")
    cluster.create_bookmark()
    restore_directories(cluster, saved_directories)
    for name in APPLIANCES:
        wait_until(lambda: "An old recovery etcd" in cluster.read_log(name), f"the refusal by appliance={name}")

    accept_old_etcd(cluster)
    cluster.start_cluster()
    assert cluster.hash_point(point) == hashes
    cluster.run_load(count=50)
    cluster.check_replication()


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="nothing rebuilds a failover that etcd has lost")
def test_accepted_etcd_from_before_a_failover_offers_points(cluster):
    saved_directories = save_directories(cluster, MEMBERS)
    cluster.fail_over()
    restore_directories(cluster, saved_directories)
    accept_old_etcd(cluster)
    cluster.wait_for_group_status(site="recovery", degraded=False, timeout_seconds=10)


def test_group_is_created_again_on_an_empty_etcd_beside_its_old_copies(cluster):
    cluster.write_and_bookmark(50)
    old_directories = list(Path(cluster.get_node("recovery0")["data_directory"]).glob("copies/*-*"))
    restore_directories(cluster, dict.fromkeys(MEMBERS))
    wait_until(lambda: cluster.run_admin_command("group", "create", "group0", "host0"), "the new group")
    assert wait_until(cluster.hash_new_point, "a point of the new group") == cluster.hash_production()
    assert old_directories and all((directory / "state").exists() for directory in old_directories)
    events = cluster.run_admin_command("event", "list", site="recovery")["events"]
    assert "copies_unknown" in [event["kind"] for event in events]


@pytest.mark.parametrize("change", ["growth", "failback"])
def test_restored_site_adopts_the_changes_that_the_source_site_knows(cluster, change):
    cluster.write_and_bookmark(50)
    saved_directories = save_directories(cluster, APPLIANCES + MEMBERS)
    if change == "growth":
        cluster.run_admin_command("volume", "grow", "group0", "host0-vol0", "8MiB")
    else:
        cluster.fail_over(planned=True)
        cluster.run_admin_command("failback", "group0", yes=True)
    cluster.create_bookmark()
    restore_directories(cluster, saved_directories)
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        handle.pwrite(b"N" * 4096, handle.get_size() - 4096)
    expected_hashes = cluster.hash_production()
    wait_until(lambda: cluster.hash_new_point() == expected_hashes, "a point with the whole volume", 60)
    assert hash_volumes(cluster.fail_over()) == expected_hashes


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a corrupt batch header cannot be sent to another copy")
def test_corrupt_batch_header_of_the_only_copy_does_not_prevent_a_second_copy(cluster):
    cluster.kill_nodes("recovery1")
    cluster.replace_data_directory("recovery1")
    cluster.write_and_bookmark(50)
    path = min(Path(cluster.get_node("recovery0")["data_directory"]).glob("copies/*/journal/segment-*"))
    with open(path, "r+b") as segment:
        segment.seek(segment.read().rindex(b"TMB1"))
        segment.write(b"U")
    cluster.start_nodes("recovery1")
    cluster.wait_for_group_status(site="recovery", degraded=False, timeout_seconds=10)
