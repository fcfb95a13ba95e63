"""An attacher's certificate opens its own groups' exports at the recovery site, and nothing else."""

import nbd
import pytest

from harness import CommandError, run_tidemark
from harness.https import connect_nbd_with_tls, issue_certificate, send_request


def test_attacher_opens_and_lists_only_the_exports_of_its_groups(start_cluster):
    cluster = start_cluster(groups=2)
    credentials = issue_certificate(cluster, "attacher", "standby", group=["group0", "absent"])
    with pytest.raises(nbd.Error, match="policy"):
        connect_nbd_with_tls(cluster.get_volumes(group="group0")[0]["nbd_uri"], credentials)
    own_volumes, foreign_volumes = (
        cluster.run_admin_command("image", "open", group, at="latest")["volumes"] + cluster.fail_over(group)["volumes"]
        for group in ["group0", "group1"]
    )
    for volume in own_volumes:
        connect_nbd_with_tls(volume["nbd_uri"], credentials).pwrite(b"data", 0)
    for volume in foreign_volumes:
        with pytest.raises(nbd.Error, match="policy"):
            connect_nbd_with_tls(volume["nbd_uri"], credentials)
    handle = connect_nbd_with_tls(own_volumes[0]["nbd_uri"], credentials, stops_at_options=True)
    assert handle.opt_list(lambda name, description: 0) == len(own_volumes)


def test_attacher_reads_only_the_location_of_its_exports_from_the_api(start_cluster):
    cluster = start_cluster(groups=2)
    credentials = issue_certificate(cluster, "attacher", "standby", group="group0")
    for target in ["/v1/groups/group0", "/v1/groups/group0/images", "/v1/appliances"]:
        assert send_request(cluster, credentials, "GET", target).status == 200
    for request in [
        "GET /",
        "GET /metrics",
        "GET /v1/groups",
        "GET /v1/groups/group1",
        "GET /v1/groups/group1/images?group=group0",
        "GET /v1/groups/group0?group=group1",
        "GET /v1/events?group=group0",
        "POST /v1/login-links",
        "POST /v1/groups/group0/failover",
        "DELETE /v1/groups/group0",
    ]:
        assert send_request(cluster, credentials, *request.split()).status in (403, 404), request


@pytest.mark.parametrize("role, group", [("attacher", None), ("admin", "group0"), ("attacher", "a/b")])
def test_only_an_attacher_certificate_names_groups(scratch_directory, role, group):
    directories = {"authority_dir": scratch_directory, "output_dir": scratch_directory}
    run_tidemark("certificate", "create-authority", authority_dir=scratch_directory)
    with pytest.raises(CommandError, match="group"):
        run_tidemark("certificate", "issue", role, "standby", group=group, **directories)
    assert not (scratch_directory / "standby.crt").exists()
