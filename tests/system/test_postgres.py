"""Recovery of a real PostgreSQL whose data files and WAL are on ext4 volumes of different hosts."""

import json
import sys
from pathlib import Path

import pytest

from harness import CommandError, get_binary_path, parse_point, run_command
from harness.block_devices import find_missing_kernel_support
from harness.postgres import DATA_VOLUME, WAL_VOLUME, DatabaseError, open_database

MISSING_SUPPORT = find_missing_kernel_support()
SAMPLED_POINT_COUNT = 20
CLUSTER_OPTIONS = {"volumes_per_host": 1, "volume_size": "256MiB", "splitter_buffer": "256MiB"}

pytestmark = [pytest.mark.skipif(MISSING_SUPPORT is not None, reason=str(MISSING_SUPPORT)), pytest.mark.timeout(1800)]


def check_database(directory, volumes):
    """Returns the number of committed transactions."""
    with open_database(directory, volumes) as database:
        transaction_count = database.count_transactions()
        database.check_consistency()
    return transaction_count


def select_volume(image, name):
    return next(volume for volume in image["volumes"] if volume["name"] == name)


def test_database_recovers_at_random_points_but_not_from_mixed_points(start_cluster, scratch_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    with open_database(scratch_directory, cluster.get_volumes(), is_new=True) as database:
        first_point = cluster.create_bookmark()["point"]
        with database.run_pgbench():
            for _ in range(4):
                database.wait_for_transactions(1000)
                database.run_query("CHECKPOINT")
            database.wait_for_transactions(1000)
        last_point = cluster.create_bookmark()["point"]

    points = cluster.sample_points(SAMPLED_POINT_COUNT, after=first_point)
    transaction_counts = []
    for point in points:
        with cluster.open_image(point) as image:
            transaction_counts.append(check_database(scratch_directory, image["volumes"]))
    assert transaction_counts == sorted(transaction_counts)
    assert len(set(transaction_counts)) > SAMPLED_POINT_COUNT // 2

    for data_point, wal_point in [(last_point, first_point), (first_point, last_point)]:
        with cluster.open_image(data_point) as data_image, cluster.open_image(wal_point) as wal_image:
            volumes = [select_volume(data_image, DATA_VOLUME), select_volume(wal_image, WAL_VOLUME)]
            with pytest.raises((DatabaseError, CommandError)):
                check_database(scratch_directory, volumes)


def test_bisect_finds_a_dropped_table_and_rollback_restores_it(start_cluster, scratch_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    with open_database(scratch_directory, cluster.get_volumes(), is_new=True) as database:
        database.run_query("CREATE TABLE shipments AS SELECT generate_series(1, 1000) AS id")
        good_point = cluster.create_bookmark()["point"]
        with database.run_pgbench():
            database.wait_for_transactions(300)
            database.run_query("INSERT INTO shipments VALUES (1001)")
            committed_count = database.count_transactions()
            database.run_query("DROP TABLE shipments")
            database.wait_for_transactions(300)
        bad_point = cluster.create_bookmark()["point"]

    check_command = [sys.executable, Path(__file__).with_name("check_table.py"), scratch_directory, "shipments"]
    check_command += [f"{{{DATA_VOLUME}}}", f"{{{WAL_VOLUME}}}"]
    options = ["--json", "--config", cluster.config_path, "--good", good_point, "--bad", bad_point]
    command = [get_binary_path("tidemark"), "bisect", "group0", *options, "--", *check_command]
    result = json.loads(run_command(*command, timeout_seconds=1200))
    assert result["first_bad_write"]["volume"] == WAL_VOLUME
    assert parse_point(good_point) <= parse_point(result["last_good_point"]) < parse_point(bad_point)

    cluster.run_admin_command("rollback", "group0", at=result["last_good_point"], yes=True)
    with open_database(scratch_directory, cluster.get_volumes()) as database:
        assert database.run_query("SELECT count(*) FROM shipments") == "1001"
        assert database.count_transactions() >= committed_count
        database.check_consistency()


def test_synchronous_failover_and_failback_keep_every_transaction(start_cluster, scratch_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    with open_database(scratch_directory, cluster.get_volumes(), is_new=True) as database:
        cluster.run_admin_command("group", "set-mode", "group0", "sync")
        with database.run_pgbench():
            database.wait_for_transactions(30)
            source_nodes = cluster.get_node_names(site="source")
            committed_count = database.count_transactions()
            cluster.kill_nodes(*source_nodes)

    with open_database(scratch_directory, cluster.fail_over()["volumes"]) as database:
        assert database.count_transactions() >= committed_count
        with database.run_pgbench():
            database.wait_for_transactions(200)
        database.stop_server()
        database.start_server()
        failover_count = database.count_transactions()
        database.check_consistency()

    cluster.start_cluster()
    cluster.run_admin_command("failback", "group0", yes=True)
    assert check_database(scratch_directory, cluster.get_volumes()) == failover_count


def test_reconnecting_device_survives_a_splitter_restart(start_cluster, scratch_directory):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    with open_database(scratch_directory, cluster.get_volumes(), is_new=True, reconnects=True) as database:
        with database.run_pgbench():
            for stop_node in [cluster.stop_nodes, cluster.kill_nodes]:
                database.wait_for_transactions(200)
                stop_node("host1")
                cluster.start_nodes("host1")
            committed_count = database.wait_for_transactions(200)
        database.check_consistency()
    with cluster.open_image(cluster.create_bookmark()["point"]) as image:
        assert check_database(scratch_directory, image["volumes"]) >= committed_count
