"""`failover --exclude-host` after a plain failover serves what the first one would have served without those hosts."""

import pytest

from harness import CommandError, connect_nbd, hash_volumes, is_offered, wait_until
from harness.contract import VolumeModel
from harness.restores import fail_back


@pytest.fixture
def start_small_cluster(start_cluster):
    return lambda **options: start_cluster(volumes_per_host=1, volume_size="1MiB", rtt="2ms", **options)


def write_newer_point(cluster, model, host, excluded_hosts):
    """Writes to `host`, and waits until the newest point without `excluded_hosts` has that."""
    model.write_blocks(host=host)
    expected_hashes = model.get_hashes(host)
    wait_until(
        lambda: expected_hashes.items() <= cluster.hash_point("latest", exclude_host=excluded_hosts).items(),
        f"a point without hosts={excluded_hosts}",
    )


def test_newer_point_is_served_although_an_idle_host_stopped_earlier(start_small_cluster):
    cluster = start_small_cluster(hosts=3)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_nodes("host2")
    write_newer_point(cluster, model, "host0", ["host2"])
    expected_hashes = model.get_hashes("host0") | model.get_hashes("host1")
    cluster.kill_nodes("host1")
    write_newer_point(cluster, model, "host0", ["host1", "host2"])
    cluster.kill_site("source")
    cluster.fail_over()
    second = cluster.fail_over(exclude_host="host2")
    assert hash_volumes(second) == expected_hashes
    assert cluster.fail_over(exclude_host="host2")["volumes"] == second["volumes"]
    assert hash_volumes(cluster.fail_over(exclude_host="host1")) == model.get_hashes("host0")


@pytest.mark.parametrize("is_written", [False, True])
def test_host_that_an_earlier_failover_excluded_can_be_excluded_again(start_small_cluster, is_written):
    cluster = start_small_cluster()
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    cluster.fail_over(exclude_host="host1")
    fail_back(cluster)
    write_newer_point(cluster, model, "host0", ["host1"])
    cluster.kill_site("source")
    first = cluster.fail_over()
    if not is_written:
        assert hash_volumes(cluster.fail_over(exclude_host="host1")) == model.get_hashes("host0")
        return
    VolumeModel(first["volumes"]).write_blocks()
    served_hashes = hash_volumes(first)
    second = cluster.fail_over(exclude_host="host1")
    assert second["volumes"] == first["volumes"] and hash_volumes(second) == served_hashes
    (point,) = [warning.split("--at ")[1].split()[0] for warning in second["warnings"]]
    assert hash_volumes(cluster.fail_over(at=point, exclude_host="host1")) == model.get_hashes("host0")


def test_exclusion_without_a_record_of_the_first_failover_names_the_newer_point(start_small_cluster):
    cluster = start_small_cluster()
    model = VolumeModel(cluster.get_volumes())
    first_point = cluster.create_bookmark()["point"]
    cluster.kill_nodes("host1")
    write_newer_point(cluster, model, "host0", ["host1"])
    cluster.fail_over(at=first_point)  # Like version 0.3.0, this records no newer points.
    second = cluster.fail_over(exclude_host="host1")
    (point,) = [warning.split("--at ")[1].split()[0] for warning in second["warnings"]]
    assert hash_volumes(cluster.fail_over(at=point, exclude_host="host1")) == model.get_hashes("host0")


def test_additional_exclusion_does_not_advise_the_served_point(start_small_cluster):
    cluster = start_small_cluster(hosts=3)
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    write_newer_point(cluster, model, "host0", ["host1"])
    point = cluster.run_admin_command("point", "resolve", "group0", at="latest", exclude_host="host1")["point"]
    first = cluster.fail_over(at=point, exclude_host="host1")
    assert model.get_hashes("host0").items() <= hash_volumes(first).items()
    assert not cluster.fail_over(exclude_host=["host1", "host2"]).get("warnings")


def test_every_newer_point_outlasts_trimming(start_small_cluster):
    cluster = start_small_cluster(hosts=7, retention="3s")
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    hosts = [f"host{index}" for index in range(6, 0, -1)]
    expected_hashes = []
    cluster.run_admin_command("group", "update", "group0", retention="1h")
    for count, host in enumerate(hosts, 1):
        cluster.kill_nodes(host)
        for running_host in [*hosts[count : count + 1], "host0"]:
            write_newer_point(cluster, model, running_host, hosts[:count])
        expected_hashes.append({name: value for name, value in model.get_hashes().items() if name[:5] < host})
    cluster.kill_site("source")
    cluster.fail_over()
    cluster.run_admin_command("group", "update", "group0", retention="3s", yes=True)
    point = cluster.create_bookmark()["point"]
    wait_until(lambda: not is_offered(cluster.list_points(), point), f"the trimming of point={point}")
    for count, hashes in enumerate(expected_hashes, 1):
        assert hash_volumes(cluster.fail_over(exclude_host=hosts[:count])) == hashes


def test_reader_of_a_remaining_volume_prevents_the_change_to_a_newer_point(start_small_cluster):
    cluster = start_small_cluster()
    model = VolumeModel(cluster.get_volumes())
    cluster.create_bookmark()
    cluster.kill_nodes("host1")
    write_newer_point(cluster, model, "host0", ["host1"])
    with connect_nbd(cluster.fail_over()["volumes"][0]["nbd_uri"]) as reader:
        with pytest.raises(CommandError, match="group/group0/host0-vol0.*--force"):
            cluster.fail_over(exclude_host="host1")
        assert reader.pread(4096, 0) == bytes(4096)
    with pytest.raises(CommandError, match="change to the newer point.*--yes"):
        cluster.run_admin_command("failover", "group0", exclude_host="host1")
    assert hash_volumes(cluster.fail_over(exclude_host="host1")) == model.get_hashes("host0")
