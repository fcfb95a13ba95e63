"""A change of volumes alters no point that was granted before its command, even one that is still in a backlog."""

import json
import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import CommandError, hash_volumes, wait_until
from harness.production_storage import MEBIBYTE, write_export
from test_application_bookmarks import list_bookmark_states
from test_joining_volumes import NAME, start_initial_copy

BOOKMARK = "before-change"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=2, volumes_per_host=1, volume_size="16MiB", rtt="2ms")


def create_backlog(cluster, *hosts):
    """It lasts at least 30 s, or until drain_backlog."""
    cluster.set_link(bandwidth="400kB/s")
    for host in hosts:
        write_export(cluster.get_volumes(host=host)[0]["nbd_uri"], os.urandom(12 * MEBIBYTE))


def drain_backlog(cluster):
    cluster.set_link(bandwidth="2GB/s")


def create_pending_bookmark(cluster):
    with pytest.raises(CommandError, match="is pending"):
        cluster.create_bookmark(BOOKMARK, hold="1h", timeout="1s")


def wait_for_bookmark_state(cluster):
    wait_until(lambda: list_bookmark_states(cluster)[BOOKMARK] != "pending", "the outcome of the bookmark", 60)
    return list_bookmark_states(cluster)[BOOKMARK]


def run_during_backlog(cluster, *arguments, **options):
    """The backlog lasts until the command has ended, or has waited for 5 s."""
    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run_admin_command, *arguments, **options)
        wait([command], timeout=5)
        drain_backlog(cluster)
        return command.result()


def test_removal_delivers_the_backlog_of_its_volume(cluster):
    create_backlog(cluster, "host1")
    expected_hashes = cluster.hash_production()
    create_pending_bookmark(cluster)
    result = run_during_backlog(cluster, "volume", "remove", "group0", "host1-vol0", yes=True)
    assert wait_for_bookmark_state(cluster) == "created"
    assert cluster.hash_point(BOOKMARK) == expected_hashes
    assert "removal_bookmark" not in result
    assert list(cluster.hash_new_point()) == ["host0-vol0"]


def test_removal_from_a_silent_host_fails_the_bookmark_that_needs_its_volume(cluster):
    cluster.kill_nodes("host1")
    write_export(cluster.get_volumes(host="host0")[0]["nbd_uri"], os.urandom(4096))
    create_pending_bookmark(cluster)
    (pending,) = cluster.run_admin_command("bookmark", "list", "group0")["pending_bookmarks"]
    assert "removal_bookmark" in cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    assert wait_for_bookmark_state(cluster) == "failed"
    expected_hashes = hash_volumes({"volumes": cluster.get_volumes(host="host0")})
    assert cluster.hash_point(pending["point"], exclude_host="host1") == expected_hashes
    assert cluster.hash_new_point() == expected_hashes


def test_removal_is_refused_while_the_link_is_down(cluster):
    cluster.kill_nodes("link")
    with pytest.raises(CommandError, match="needs a point from the sequencer"):
        cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    cluster.start_nodes("link")
    assert "host1-vol0" in cluster.hash_new_point()


def test_removal_discards_a_stalled_backlog_only_in_a_paused_group(cluster):
    # Each batch then takes longer than the removal waits for one.
    cluster.set_bandwidth_limit(64 * 1024)
    for volume in cluster.get_volumes():
        write_export(volume["nbd_uri"], os.urandom(12 * MEBIBYTE))
    with pytest.raises(CommandError, match="has delivered none.*group pause group0"):
        cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)
    cluster.run_admin_command("group", "pause", "group0")
    assert "removal_bookmark" in cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)


def test_growth_keeps_the_size_of_a_pending_bookmark(cluster):
    create_backlog(cluster, "host0", "host1")
    expected_hashes = cluster.hash_production()
    create_pending_bookmark(cluster)
    run_during_backlog(cluster, "volume", "grow", "group0", "host0-vol0", "24MiB")
    assert wait_for_bookmark_state(cluster) == "created"
    assert cluster.hash_point(BOOKMARK) == expected_hashes
    assert cluster.hash_new_point() == cluster.hash_production() != expected_hashes


def reports_initial_copy(cluster):
    return "making its initial copy" in str(cluster.get_group_status(site="source")["reasons"])


def test_bookmark_of_several_groups_needs_a_host_that_may_have_been_admitted(start_cluster, scratch_directory):
    cluster = start_cluster(hosts=3, groups=2, volumes_per_host=1, volume_size="1MiB", rtt="2ms")
    cluster.run_admin_command("volume", "remove", "group0", "host2-vol0", yes=True)
    start_initial_copy(cluster, "host2", scratch_directory / NAME)
    wait_until(lambda: reports_initial_copy(cluster), "the report of the copy")
    # Without its etcd, the recovery site takes the copy but admits nothing. Afterwards, the link is down.
    etcd_names = cluster.get_node_names(role="etcd", site="recovery")
    cluster.kill_nodes(*etcd_names)
    drain_backlog(cluster)
    wait_until(lambda: not reports_initial_copy(cluster), "the end of the copy", 60)
    cluster.kill_nodes("link", "host2")
    cluster.start_nodes(*etcd_names)
    wait_until(lambda: cluster.run_admin_command("bookmark", "list", "group0"), "the recovery site", 60)
    with pytest.raises(CommandError) as error:
        cluster.run_admin_command("bookmark", "create", "group0", "group1", "cut", timeout="1s")
    assert "group0" not in json.loads(error.value.output)["pending_consistent_groups"]
