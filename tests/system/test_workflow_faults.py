"""Recovery commands while the link, etcd, an appliance or history is unavailable."""

import concurrent.futures

import pytest

from harness import CommandError, check_image, hash_volumes, wait_until

EXIT_STATUS_POINT_NOT_OFFERED = 3


def test_failover_replaces_a_suspended_coordinator_that_later_changes_nothing(cluster):
    cluster.write_and_bookmark()
    coordinator = cluster.get_group_status(site="recovery")["recovery_coordinator"]
    cluster.kill_site("source")
    cluster.suspend_nodes(coordinator)
    cluster.run_load(cluster.fail_over()["volumes"], count=300)
    cluster.resume_nodes(coordinator)
    status = cluster.wait_for_group_status(site="recovery", state="failed_over", degraded=False)
    cluster.run_load(status["volumes"], count=300)
    cluster.check_replication()


def test_rollback_is_cancelled_while_the_link_is_down(cluster):
    point, _ = cluster.write_and_bookmark()
    cluster.run_load(count=300)
    cluster.set_link(down=True)
    with pytest.raises(CommandError, match="unreachable"):
        cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    cluster.run_load(count=300)
    cluster.set_link(up=True)
    cluster.check_replication()


def test_rollback_overwrites_blocks_that_were_never_replicated(start_cluster):
    cluster = start_cluster(splitter_buffer="4MiB", hosts=1, rtt="200ms")
    point, point_hashes = cluster.write_and_bookmark()
    cluster.set_link(down=True)
    cluster.run_load(fill=True, write_size="256KiB", compressible_percent=0)
    cluster.set_link(up=True, bandwidth="1MB/s")
    cluster.wait_for_group_status(site="recovery", state="resyncing")
    rollback = cluster.run_admin_command("rollback", "group0", at=point, discard_unreplicated=True, yes=True)
    assert not rollback["undo_is_complete"]
    assert cluster.hash_production() == point_hashes
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        assert hash_volumes(image) == point_hashes


def test_failover_replaces_a_rollback_that_lost_a_host(start_cluster):
    cluster = start_cluster(mode="sync")
    cluster.run_load(fill=True, write_size="1MiB")
    point = cluster.create_bookmark()["point"]
    cluster.run_load(cluster.get_volumes(host="host1"), fill=True, write_size="1MiB")
    cluster.run_load(count=100)
    cluster.set_link(bandwidth="2MB/s")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rollback = executor.submit(cluster.run_admin_command, "rollback", "group0", at=point, yes=True)
        wait_until(
            lambda: cluster.get_group_status(site="recovery").get("restore", {}).get("transferred_bytes", 0) > 4 << 20,
            "a partly overwritten host",
        )
        cluster.kill_nodes("host1")
        failover = cluster.fail_over()
        assert "replaced" in rollback.exception().message
    check_image(failover, cluster.loads, all_acknowledged=True)
    cluster.set_link(bandwidth="2GB/s")
    cluster.start_nodes("host1")
    cluster.run_admin_command("failback", "group0", yes=True)
    check_image(cluster.get_status(), cluster.loads, all_acknowledged=True)
    cluster.check_replication()


def test_failback_without_the_source_site_is_cancelled_and_the_volumes_stay_served(cluster):
    cluster.write_and_bookmark()
    cluster.kill_site("source")
    failover = cluster.fail_over()
    with pytest.raises(CommandError, match="source site is unreachable"):
        cluster.run_admin_command("failback", "group0", yes=True)
    cluster.run_load(failover["volumes"], count=100)
    check_image(failover, cluster.loads, all_acknowledged=True)


def test_points_continue_without_the_recovery_sites_etcd(cluster):
    members = cluster.get_node_names(role="etcd", site="recovery")
    cluster.kill_nodes(*members)
    initial_point = cluster.get_group_status(site="recovery")["latest_point"]
    cluster.run_load(count=300)
    wait_until(lambda: cluster.list_points()["ranges"][-1]["last"] != initial_point, "a new point")
    with pytest.raises(CommandError, match="etcd"):
        cluster.check_point()
    cluster.start_cluster()
    cluster.check_replication()


def test_loss_of_one_hosts_only_copy_keeps_the_other_hosts_history(start_cluster):
    cluster = start_cluster(journal_copies=1, retention="2s")
    cluster.run_load(count=300)
    point = cluster.create_bookmark("held", hold="1h")["point"]
    image = cluster.run_admin_command("image", "open", "group0", at=point)
    image_hashes = hash_volumes(image)
    (lost_host,) = {volume["host"] for volume in image["volumes"] if volume["appliance"] == "recovery0"}
    cluster.run_load(count=300)
    wait_until(lambda: len(cluster.list_points()["ranges"]) > 1, "trimming past the pin")
    cluster.kill_nodes("recovery0")
    cluster.replace_data_directory("recovery0")
    cluster.start_nodes("recovery0")
    wait_until(lambda: "are empty" in str(cluster.get_group_status(site="recovery")["reasons"]), "the empty copy")
    cluster.run_admin_command("copy", "declare-lost", "group0", "recovery0", yes=True)
    cluster.check_replication(hold="1h")

    with pytest.raises(CommandError) as refusal:
        cluster.check_point("held")
    assert refusal.value.exit_status == EXIT_STATUS_POINT_NOT_OFFERED
    assert [entry["revoked"] for entry in cluster.run_admin_command("image", "list", "group0")["images"]] == [True]
    with cluster.open_image("held", exclude_host=lost_host) as partial_image:
        assert len(partial_image["volumes"]) == 2
        assert hash_volumes(partial_image).items() <= image_hashes.items()
