"""Cases in which a restore can succeed with wrong data."""

import pytest

from harness import hash_volumes
from harness.archive import hash_export
from harness.restores import fail_back
from test_archive_after_site_loss import CLUSTER_OPTIONS
from test_archived_point_reuse import reuse_archived_point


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only `site recover` raises the site_epoch")
def test_restore_without_site_recover_exports_no_lost_history(start_cluster, archive_directory):
    cluster, archive, point, new_hashes = reuse_archived_point(start_cluster, archive_directory)
    assert cluster.hash_point(point) == new_hashes
    if hash_export(archive, point) != new_hashes:
        pytest.fail(f"the archive and the journal have different data at point={point}")
