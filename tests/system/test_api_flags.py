"""The API refuses a flag whose value is neither true nor false."""

from harness.https import issue_certificate, send_request


def test_unknown_flag_values_are_refused_and_change_nothing(start_cluster):
    cluster = start_cluster(hosts=1)
    credentials = issue_certificate(cluster, "admin", "script")
    for value in ["True", 1, "yes", ""]:
        for method, target, body in [
            ("POST", "/v1/groups/group0/failover", {"planned": value}),
            ("POST", "/v1/groups/group0/rollback", {"at": "latest", "discard_unreplicated": value}),
            ("POST", "/v1/appliances/recovery0/drain", {"undo": value}),
            ("DELETE", f"/v1/groups/group0?force={value}", None),
        ]:
            response = send_request(cluster, credentials, method, target, body)
            assert response.status == 400 and "must be true or false" in response.text
    assert cluster.get_group_status()["state"] == "replicating"
    for value, is_draining in [(False, True), ("true", False)]:
        response = send_request(cluster, credentials, "POST", "/v1/appliances/recovery0/drain", {"undo": value})
        assert response.parse_json()["draining"] == is_draining
