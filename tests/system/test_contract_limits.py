"""The command-line contract with the smallest sizes, counts and rates."""

import time

import pytest

from harness import hash_volumes, wait_until
from harness.contract import SITES, VolumeModel, expect_not_offered, get_checked_status, list_checked_points

MEBIBYTE = 1 << 20


@pytest.mark.parametrize(
    "options",
    [
        {"hosts": 1, "volumes_per_host": 1, "appliances": 1},
        {"appliances": 3, "journal_copies": 1, "mode": "sync"},
    ],
    ids=str,
)
def test_every_workflow_in_a_minimal_layout(start_cluster, options):
    cluster = start_cluster(volume_size="4MiB", splitter_buffer="4MiB", journal_size="64MiB", **options)
    mode = options.get("mode", "async")
    for site in SITES:
        status = get_checked_status(cluster, site)
        assert (status["state"], status["mode"]) == ("replicating", mode)
        assert status["sequencer"] in cluster.get_node_names(site="source")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    point, contents = model.check_replication(cluster), model.contents
    model.write_blocks()
    assert cluster.run_admin_command("rollback", "group0", at=point, yes=True)["point"] == point
    model.contents = contents
    assert hash_volumes(cluster.get_status()) == model.get_hashes()
    assert get_checked_status(cluster)["state"] == "replicating"
    model.write_blocks()
    model.check_replication(cluster)

    cluster.kill_site("source")
    model.volumes = cluster.fail_over()["volumes"]
    assert get_checked_status(cluster)["state"] == "failed_over"
    model.write_blocks()
    cluster.start_cluster()
    assert cluster.run_admin_command("failback", "group0", yes=True)["bytes_transferred"] > 0
    assert hash_volumes(cluster.get_status()) == model.get_hashes()
    for site in SITES:
        status = get_checked_status(cluster, site)
        assert status["state"] == "replicating", status
    model.volumes = cluster.get_volumes()
    model.write_blocks()
    model.check_replication(cluster)
    assert cluster.run_admin_command("verify", "group0")["ok"] is True
    cluster.wait_for_group_status(mode=mode, lagging=False)
    list_checked_points(cluster)


def test_commands_work_over_a_slow_link_with_a_long_round_trip(start_cluster):
    cluster = start_cluster(
        volumes_per_host=1, volume_size="4MiB", rtt="800ms", bandwidth="1MB/s", lag_limit="5s", mode="sync"
    )
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks(1)
    point = model.check_replication(cluster)
    assert cluster.run_admin_command("verify", "group0")["ok"] is True
    for site in SITES:
        cluster.wait_for_group_status(site=site, lagging=False, mode="sync", reasons=[])
    cluster.run_admin_command("rollback", "group0", at=point, yes=True)
    assert hash_volumes(cluster.fail_over()) == model.get_hashes()
    cluster.run_admin_command("failback", "group0", yes=True)
    assert hash_volumes(cluster.get_status()) == model.get_hashes()


@pytest.mark.parametrize("mode", ["async", "sync"])
def test_largest_write_with_the_smallest_buffer_needs_no_resync(start_cluster, mode):
    cluster = start_cluster(
        volumes_per_host=1, volume_size="32MiB", splitter_buffer="4MiB", journal_size="64MiB", mode=mode
    )
    model = VolumeModel(cluster.get_volumes())
    for _ in range(3):
        cluster.wait_for_group_status(site="source", lag_seconds=0)
        model.write_extents("host0-vol0", [(0, 32 * MEBIBYTE)])
        model.check_replication(cluster)
    assert get_checked_status(cluster)["resync_bytes_total"] == 0


@pytest.mark.parametrize("write_bytes", [4096, MEBIBYTE])
def test_small_journal_stays_within_a_quarter_of_its_size(start_cluster, write_bytes):
    cluster = start_cluster(volume_size="4MiB", journal_size="64MiB", splitter_buffer="64MiB")
    cluster.run_admin_command("group", "update", "group0", thinned_size=0)
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    first_bookmark = cluster.create_bookmark()
    journal_sizes = []
    for _ in range(12):
        for name in model.contents:
            model.write_extents(name, [(offset, write_bytes) for offset in range(0, 4 * MEBIBYTE, write_bytes)])
            journal_sizes.append(get_checked_status(cluster, "recovery")["journal_bytes"])
    model.check_replication(cluster)
    assert max(journal_sizes) <= 80 * MEBIBYTE, journal_sizes
    assert min(journal_sizes[-12:]) >= 48 * MEBIBYTE, journal_sizes
    for at in [first_bookmark["name"], first_bookmark["point"], first_bookmark["time"]]:
        expect_not_offered(cluster, at)


def test_lag_flag_and_states_follow_an_overflow_at_both_sites(start_cluster):
    cluster = start_cluster(splitter_buffer="4MiB", lag_limit="5s")
    model = VolumeModel(cluster.get_volumes())
    model.write_blocks()
    point, hashes = model.check_replication(cluster), model.get_hashes()
    resync_bytes_before = get_checked_status(cluster)["resync_bytes_total"]
    cluster.set_link(down=True)
    flag_deadline = time.monotonic() + 5
    model.write_extents("host0-vol0", [(index * 65536, 65536) for index in range(128)] * 3)
    cluster.wait_for_group_status(state="tracking")
    time.sleep(max(0, flag_deadline - time.monotonic()))
    for site in [*SITES, None]:
        assert get_checked_status(cluster, site)["lagging"]
    assert cluster.hash_point(point) == hashes

    cluster.set_link(up=True, bandwidth="1MB/s")

    def has_resync_ended():
        status = get_checked_status(cluster, "source")
        return status["state"] not in ("tracking", "resyncing")

    wait_until(has_resync_ended, "the end of the resync")
    assert get_checked_status(cluster, "recovery")["resync_bytes_total"] - resync_bytes_before >= 4 * MEBIBYTE
    model.check_replication(cluster)
    for site in SITES:
        status = cluster.wait_for_group_status(site=site, state="replicating", lagging=False)
        assert status["resync_bytes_total"] - resync_bytes_before <= 9 * MEBIBYTE


def test_groups_are_independent(start_cluster):
    cluster = start_cluster(hosts=4, groups=3, volume_size="4MiB", lag_limit="5s")
    groups = ["group0", "group1", "group2"]
    assert [volume["group"] for volume in cluster.get_volumes()][::2] == [*groups, "group0"]
    models = {group: VolumeModel(cluster.get_volumes(group=group)) for group in groups}
    for group, model in models.items():
        model.write_blocks()
        model.check_replication(cluster, group)
    assert cluster.run_admin_command("group", "set-mode", "group1", "sync")["mode"] == "sync"
    cluster.kill_nodes("host3")
    models["group2"].volumes = cluster.fail_over("group2")["volumes"]
    for group in ["group1", "group2"]:
        models[group].write_blocks()
        models[group].check_replication(cluster, group)
    cluster.wait_for_group_status(lagging=True)
    statuses = [get_checked_status(cluster, group=group) for group in groups]
    assert [status["mode"] for status in statuses] == ["async", "sync", "async"]
    assert [status["state"] for status in statuses][1:] == ["replicating", "failed_over"]
    assert any("host3" in reason for reason in statuses[0]["reasons"])
    for group in ["group1", "group2"]:
        cluster.wait_for_group_status(group, lagging=False)
