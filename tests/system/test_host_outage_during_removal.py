"""A host outage that begins while `volume remove` waits for the host's backlog discards none of its points."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import CommandError
from test_volume_changes_in_backlog import (
    BOOKMARK,
    create_backlog,
    create_pending_bookmark,
    drain_backlog,
    wait_for_bookmark_state,
)

# It exceeds both the silence limit of a host and the timeout of a removal without a backlog.
OUTAGE_SECONDS = 4


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=2, volumes_per_host=1, volume_size="16MiB", rtt="2ms", splitter_spill="auto")


def remove_volume(cluster):
    return cluster.run_admin_command("volume", "remove", "group0", "host1-vol0", yes=True)


def start_waiting_removal(cluster, executor):
    removal = executor.submit(remove_volume, cluster)
    assert not wait([removal], timeout=5).done, removal.result()
    return removal


@pytest.mark.parametrize("is_restart", [False, True], ids=["suspension", "clean_restart"])
def test_short_host_outage_during_a_removal_keeps_the_backlog(cluster, is_restart):
    create_backlog(cluster, "host1")
    expected_hashes = cluster.hash_production()
    create_pending_bookmark(cluster)
    with ThreadPoolExecutor() as executor:
        removal = start_waiting_removal(cluster, executor)
        (cluster.stop_nodes if is_restart else cluster.suspend_nodes)("host1")
        time.sleep(OUTAGE_SECONDS)
        (cluster.start_nodes if is_restart else cluster.resume_nodes)("host1")
        drain_backlog(cluster)
    # A slow restart can exceed the removal's timeout. That refusal keeps the backlog too.
    assert removal.exception() is None or "has delivered none" in str(removal.exception())
    assert wait_for_bookmark_state(cluster) == "created"
    assert cluster.hash_point(BOOKMARK) == expected_hashes


def test_host_loss_during_a_removal_is_refused_until_the_command_is_repeated(cluster):
    create_backlog(cluster, "host1")
    with ThreadPoolExecutor() as executor:
        removal = start_waiting_removal(cluster, executor)
        cluster.kill_nodes("host1")
        drain_backlog(cluster)
        with pytest.raises(CommandError, match="has delivered none"):
            removal.result()
    assert "removal_bookmark" in remove_volume(cluster)
