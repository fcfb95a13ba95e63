"""Cases in which a restore can succeed with wrong data."""

import pytest

from harness import hash_volumes
from harness.restores import fail_back
from test_archive_after_site_loss import CLUSTER_OPTIONS


def test_prepared_failback_undoes_a_foreign_write(start_cluster):
    cluster = start_cluster(rtt="2ms", **CLUSTER_OPTIONS)
    (volume,) = cluster.get_volumes()
    cluster.create_bookmark()
    expected_hashes = hash_volumes(cluster.fail_over(planned=True))
    assert fail_back(cluster, prepare=True)["prepared"]
    with open(volume["path"], "r+b") as file:
        file.write(b"foreign")
    fail_back(cluster)
    if cluster.hash_production() != expected_hashes:
        pytest.fail(f"the failback has kept a foreign write to volume={volume['name']}")
