"""Faults of relays, sequencers and etcd. None of them may cause a resync, an error reply or a wrong image."""

import pytest

from harness import CommandError, parse_point, wait_until

WRITES_PER_SECOND = 1000
PHASE_WRITE_COUNT = 1000


def check_history(cluster, load):
    """Checks the newest point and a sample of older ones, and that replication needed no resync."""
    load.wait_for_writes(PHASE_WRITE_COUNT)
    cluster.check_replication()
    summary = load.stop_load()
    assert (summary["error_replies"], summary["disconnections"]) == (0, 0)
    cluster.check_replication()
    for point in cluster.sample_points(8):
        cluster.check_point(point)
    assert cluster.wait_for_group_status(state="replicating", lagging=False)["resync_bytes_total"] == 0


def start_loaded_cluster(start_cluster, **options):
    cluster = start_cluster(**({"hosts": 3, "appliances": 3, "splitter_buffer": "256MiB"} | options))
    load = cluster.start_load(rate=WRITES_PER_SECOND)
    load.wait_for_writes(PHASE_WRITE_COUNT)
    return cluster, load


@pytest.mark.parametrize("mode", ["async", "sync"])
@pytest.mark.parametrize("fault", ["kill", "suspend"])
@pytest.mark.parametrize("role", ["relay", "sequencer"])
def test_replication_continues_without_an_appliance(start_cluster, role, fault, mode):
    cluster, load = start_loaded_cluster(start_cluster, mode=mode)
    sequencer = cluster.get_group_status()["sequencer"]
    names = cluster.get_node_names(site="source", role="appliance")
    name = next(name for name in names if (name == sequencer) == (role == "sequencer"))
    first_term = parse_point(cluster.create_bookmark()["point"])[0]

    (cluster.kill_nodes if fault == "kill" else cluster.suspend_nodes)(name)
    load.wait_for_writes(PHASE_WRITE_COUNT)
    cluster.check_replication()
    assert cluster.get_group_status()["sequencer"] != name
    if role == "sequencer":
        assert parse_point(cluster.create_bookmark()["point"])[0] > first_term

    (cluster.start_nodes if fault == "kill" else cluster.resume_nodes)(name)
    check_history(cluster, load)


@pytest.mark.parametrize("site", ["source", "recovery"])
@pytest.mark.parametrize("role", ["appliance", "etcd"])
def test_hosts_keep_writing_through_an_outage(start_cluster, site, role):
    cluster, load = start_loaded_cluster(start_cluster)
    names = cluster.get_node_names(site=site, role=role)
    cluster.kill_nodes(*names)
    load.wait_for_writes(3 * PHASE_WRITE_COUNT)
    cluster.start_cluster()
    check_history(cluster, load)


@pytest.mark.parametrize("site", ["source", "recovery"])
def test_etcd_member_with_an_empty_disk_rejoins(start_cluster, site):
    cluster, load = start_loaded_cluster(start_cluster)
    replaced_member, other_member, _ = cluster.get_node_names(site=site, role="etcd")
    cluster.kill_nodes(replaced_member)
    cluster.replace_data_directory(replaced_member)
    cluster.start_nodes(replaced_member)
    cluster.kill_nodes(other_member)
    wait_until(cluster.create_bookmark, "a bookmark with the replaced member in the quorum")
    check_history(cluster, load)


def test_both_sites_flag_a_silent_link_and_recover(start_cluster):
    cluster = start_cluster(lag_limit="5s")
    cluster.set_link(down=True)
    for site in ["source", "recovery"]:
        status = cluster.wait_for_group_status(site=site, lagging=True)
        assert any("link" in reason for reason in status["reasons"])
    with pytest.raises(CommandError):
        cluster.create_bookmark(timeout="1s")
    cluster.set_link(up=True)
    for site in ["source", "recovery"]:
        cluster.wait_for_group_status(site=site, lagging=False)
