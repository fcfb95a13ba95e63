"""Rollback, failover and failback."""

import concurrent.futures
import pathlib

import nbd
import pytest

from harness import CommandError, check_image, connect_nbd, hash_volumes, parse_point, wait_until

BLOCK_BYTES = 4096


def roll_back(cluster, when):
    return cluster.run_admin_command("rollback", "group0", at=when, yes=True)


def fail_back(cluster):
    return cluster.run_admin_command("failback", "group0", yes=True)


def get_recovery_status(cluster):
    return cluster.get_group_status(site="recovery")


def kill_coordinator(cluster):
    name = get_recovery_status(cluster)["recovery_coordinator"]
    cluster.kill_nodes(name)
    return name


def is_write_refused(volume):
    try:
        with connect_nbd(volume["nbd_uri"]) as handle:
            handle.pwrite(handle.pread(BLOCK_BYTES, 0), 0)
    except nbd.Error:
        return True
    return False


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_rollback_moves_only_differences_and_can_be_undone(start_cluster, mode):
    cluster = start_cluster(mode=mode)
    cluster.run_load(fill=True, write_size="256KiB")
    point, point_hashes = cluster.write_and_bookmark()
    cluster.run_load(count=100)
    newest_hashes = cluster.hash_production()

    rollback = roll_back(cluster, point)
    assert rollback["point"] == point
    assert 0 < rollback["bytes_transferred"] < 16 << 20
    assert cluster.hash_production() == point_hashes
    assert cluster.hash_point("latest") == point_hashes
    assert any("rollback" in gap["reason"] for gap in cluster.list_points()["gaps"])

    roll_back(cluster, rollback["undo_bookmark"])
    assert cluster.hash_production() == newest_hashes
    assert cluster.hash_point(point) == point_hashes
    cluster.run_load(count=100)
    assert cluster.hash_new_point() == cluster.hash_production()
    cluster.wait_for_group_status(state="replicating", mode=mode)


def test_rollback_is_cancelled_by_a_client_or_an_absent_host(cluster):
    point, _ = cluster.write_and_bookmark()
    _, newest_hashes = cluster.write_and_bookmark()
    with connect_nbd(cluster.get_volumes(host="host1")[0]["nbd_uri"]):
        with pytest.raises(CommandError, match="host1"):
            roll_back(cluster, point)
    assert cluster.hash_production() == newest_hashes

    cluster.kill_nodes("host0")
    with pytest.raises(CommandError, match="host0"):
        roll_back(cluster, point)
    cluster.start_nodes("host0")
    cluster.create_bookmark()
    assert cluster.hash_production() == newest_hashes


@pytest.mark.parametrize("killed_node", ["coordinator", "host0", "source0"])
def test_rollback_resumes_after_a_kill(cluster, killed_node):
    cluster.run_load(fill=True, write_size="256KiB")
    point, point_hashes = cluster.write_and_bookmark()
    cluster.run_load(fill=True, write_size="256KiB")
    cluster.create_bookmark()
    cluster.set_link(bandwidth="4MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(roll_back, cluster, point)
        wait_until(lambda: get_recovery_status(cluster).get("restore", {}).get("transferred_bytes"), "progress")
        name = get_recovery_status(cluster)["recovery_coordinator"] if killed_node == "coordinator" else killed_node
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
        cluster.set_link(bandwidth="2GB/s")
        cluster.wait_for_group_status(site="recovery", state="replicating")
    assert cluster.hash_new_point() == point_hashes
    assert cluster.hash_production() == point_hashes


def test_rollback_command_outlives_its_coordinator(cluster):
    point, _ = cluster.write_and_bookmark()
    cluster.run_load(fill=True, write_size="256KiB")
    newest_point, newest_hashes = cluster.write_and_bookmark()
    roll_back(cluster, point)
    cluster.set_link(bandwidth="4MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(roll_back, cluster, newest_point)
        wait_until(lambda: get_recovery_status(cluster).get("restore", {}).get("transferred_bytes"), "progress")
        coordinator = get_recovery_status(cluster)["recovery_coordinator"]
        cluster.run_admin_command("appliance", "drain", coordinator, site="recovery")
        wait_until(lambda: get_recovery_status(cluster)["recovery_coordinator"] != coordinator, "a new coordinator")
        cluster.set_link(bandwidth="2GB/s")
        assert rollback.result()["point"] == newest_point
    assert cluster.hash_production() == newest_hashes


def test_rollback_to_a_point_that_trimming_passes_stays_exact(start_cluster):
    cluster = start_cluster(retention="5s")
    cluster.run_load(fill=True, write_size="256KiB")
    point = cluster.create_bookmark("target", hold="1h")["point"]
    point_hashes = cluster.hash_production()
    cluster.run_load(fill=True, write_size="256KiB")
    wait_until(lambda: parse_point(get_recovery_status(cluster)["oldest_point"]) > parse_point(point), "trimming")
    roll_back(cluster, point)
    cluster.run_admin_command("bookmark", "delete", "group0", "target", yes=True)
    restored_point = cluster.create_bookmark()["point"]
    assert cluster.hash_point("latest") == point_hashes
    wait_until(lambda: parse_point(get_recovery_status(cluster)["oldest_point"]) > parse_point(restored_point), "trim")
    assert cluster.hash_point("latest") == cluster.hash_production() == point_hashes


def test_failover_is_repeatable_and_keeps_the_history(cluster):
    first_point, first_hashes = cluster.write_and_bookmark()
    second_point, second_hashes = cluster.write_and_bookmark()
    cluster.kill_site("source")
    failover = cluster.fail_over(at=first_point)
    assert hash_volumes(failover) == first_hashes
    cluster.run_load(failover["volumes"], count=300)
    served_point, served_hashes = cluster.create_bookmark()["point"], hash_volumes(failover)
    assert parse_point(served_point) > parse_point(second_point)
    assert hash_volumes(cluster.fail_over()) == served_hashes
    with pytest.raises(CommandError, match="failover group0 --at"):
        roll_back(cluster, first_point)

    assert hash_volumes(cluster.fail_over(at=second_point)) == second_hashes
    assert hash_volumes(cluster.fail_over(at=served_point)) == served_hashes
    assert cluster.hash_point(first_point) == first_hashes


@pytest.mark.parametrize("operation", ["rollback", "failover"])
def test_oldest_point_of_a_trimmed_journal_is_restored_exactly(start_cluster, operation):
    cluster = start_cluster(journal_size="16MiB")
    cluster.run_load(count=600, write_size="64KiB", compressible_percent=0, log_fraction=0)
    cluster.create_bookmark()
    cluster.wait_for_group_status(site="recovery", retention_shortfall=True)

    def restore_oldest_point():
        """Trimming may pass the point before the command has pinned it."""
        point = get_recovery_status(cluster)["oldest_point"]
        try:
            expected_hashes = cluster.hash_point(point)
            result = roll_back(cluster, point) if operation == "rollback" else cluster.fail_over(at=point)
        except CommandError as error:
            assert "not offered" in str(error)
            return False
        assert hash_volumes(cluster.get_status() if operation == "rollback" else result) == expected_hashes
        return True

    wait_until(restore_oldest_point, f"a {operation} to the oldest point")


@pytest.mark.parametrize("is_killed_first", [True, False])
def test_failed_over_volumes_tolerate_the_loss_of_the_coordinator(cluster, is_killed_first):
    cluster.write_and_bookmark()
    cluster.kill_site("source")
    if is_killed_first:
        kill_coordinator(cluster)
    cluster.run_load(cluster.fail_over()["volumes"], count=500)
    if not is_killed_first:
        kill_coordinator(cluster)
    cluster.check_replication()
    status = cluster.wait_for_group_status(site="recovery", state="failed_over", degraded=True)
    cluster.run_load(status["volumes"], count=100)
    check_image(status, cluster.loads, all_acknowledged=True)


def test_failover_resumes_after_the_recovery_site_restarts(cluster):
    point, point_hashes = cluster.write_and_bookmark()
    cluster.write_and_bookmark()
    coordinator = get_recovery_status(cluster)["recovery_coordinator"]
    (other_appliance,) = set(cluster.get_node_names(role="appliance", site="recovery")) - {coordinator}
    cluster.kill_site("source")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.suspend_nodes(other_appliance)
        executor.submit(cluster.fail_over, at=point)
        cluster.wait_for_group_status(site="recovery", state="failed_over")
        cluster.kill_nodes(coordinator, other_appliance)
    cluster.start_nodes(coordinator, other_appliance)
    wait_until(lambda: get_recovery_status(cluster).get("volumes"), "served volumes")
    cluster.create_bookmark()
    assert hash_volumes(get_recovery_status(cluster)) == point_hashes


def test_planned_failover_loses_nothing_and_fences_production(cluster):
    load = cluster.start_load(rate=2000, drain_timeout=1)
    load.wait_for_writes(1000)
    failover = cluster.fail_over(planned=True, force=True)
    load.stop_load()
    check_image(failover, cluster.loads, all_acknowledged=True)
    assert all(is_write_refused(volume) for volume in cluster.get_volumes())


def test_planned_failover_is_cancelled_by_a_silent_host(cluster):
    cluster.kill_nodes("host1")
    with pytest.raises(CommandError, match="host1"):
        cluster.fail_over(planned=True)
    wait_until(lambda: not is_write_refused(cluster.get_volumes(host="host0")[0]), "production writes")


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_round_trips_copy_only_differences(start_cluster, mode):
    cluster = start_cluster(mode=mode)
    cluster.run_load(fill=True, write_size="256KiB")
    first_point, first_hashes = cluster.write_and_bookmark()
    for write_count in [100, 0, 100]:
        failover = cluster.fail_over()
        if write_count:
            cluster.run_load(failover["volumes"], count=write_count)
        initial_resync_bytes = get_recovery_status(cluster)["resync_bytes_total"]
        assert fail_back(cluster)["bytes_transferred"] <= write_count * (128 << 10)
        check_image(cluster.get_status(), cluster.loads, all_acknowledged=True)
        assert all(is_write_refused(volume) for volume in failover["volumes"])
        cluster.run_load(count=100)
        cluster.check_replication()
        status = cluster.wait_for_group_status(site="recovery", state="replicating", mode=mode)
        assert status["resync_bytes_total"] - initial_resync_bytes < 8 << 20
    assert cluster.hash_point(first_point) == first_hashes


def test_failback_saves_unreplicated_writes_and_waits_for_clients(cluster):
    cluster.write_and_bookmark()
    cluster.set_link(down=True)
    unreplicated_data = b"unreplicated...." * (BLOCK_BYTES // 16)
    with connect_nbd(cluster.get_volumes(host="host0")[0]["nbd_uri"]) as handle:
        handle.pwrite(unreplicated_data, BLOCK_BYTES, nbd.CMD_FLAG_FUA)
    production_hashes = cluster.hash_production()
    failover = cluster.fail_over()
    cluster.set_link(up=True)
    wait_until(lambda: is_write_refused(cluster.get_volumes(host="host1")[0]), "the fencing of the old source")

    load = cluster.start_load(failover["volumes"], rate=500)
    load.wait_for_writes(100)
    with pytest.raises(CommandError, match="connected"):
        fail_back(cluster)
    load.wait_for_writes(100)
    assert load.stop_load()["error_replies"] == 0
    failback = fail_back(cluster)
    check_image(cluster.get_status(), cluster.loads, all_acknowledged=True)
    (salvage,) = failback["salvages"]
    assert hash_volumes(cluster.run_admin_command("salvage", "open", "group0", salvage)) == production_hashes


def test_failback_to_a_rebuilt_source_site(cluster):
    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    cluster.write_and_bookmark()
    source_nodes = cluster.get_node_names(site="source")
    cluster.kill_site("source")
    cluster.run_load(cluster.fail_over()["volumes"], count=300)
    for name in source_nodes:
        cluster.replace_data_directory(name)
    for volume in cluster.get_volumes():
        path = pathlib.Path(volume["path"])
        for state_path in path.parent.glob(path.name + ".*"):
            state_path.unlink()
        with path.open("wb") as file:
            file.truncate(volume["size_bytes"])
    cluster.start_cluster()
    fail_back(cluster)
    check_image(cluster.get_status(), cluster.loads, all_acknowledged=True)
    cluster.wait_for_group_status(state="replicating", mode="sync")
    cluster.run_load(count=100)
    cluster.check_replication()


def test_host_excluded_at_failover_is_untouched_by_failback(cluster):
    cluster.write_and_bookmark()
    excluded_hashes = hash_volumes({"volumes": cluster.get_volumes(host="host1")})
    cluster.kill_nodes("host1")
    cluster.run_load(cluster.get_volumes(host="host0"), count=300)
    expected_hashes = hash_volumes({"volumes": cluster.get_volumes(host="host0")})

    def is_replicated():
        with cluster.open_image(exclude_host="host1") as image:
            return hash_volumes(image) == expected_hashes

    wait_until(is_replicated, "the writes of host0")
    failover = cluster.fail_over(exclude_host="host1")
    assert hash_volumes(failover) == expected_hashes
    assert failover["excluded_volumes"] == list(excluded_hashes)
    cluster.run_load(failover["volumes"], count=100)
    served_point, served_hashes = cluster.create_bookmark()["point"], hash_volumes(failover)

    assert fail_back(cluster)["untouched_volumes"] == list(excluded_hashes)
    cluster.start_nodes("host1")
    assert cluster.hash_new_point() == cluster.hash_production()
    assert cluster.hash_production() == served_hashes | excluded_hashes
    assert cluster.hash_point(served_point) == served_hashes
