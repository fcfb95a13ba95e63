"""A change whose client has disconnected before an appliance reads it has no effect."""

from harness.https import issue_certificate, open_connection, send_request


def test_request_that_waited_for_a_suspended_appliance_is_dropped(start_cluster):
    cluster = start_cluster(hosts=1)
    credentials = issue_certificate(cluster, "admin", "script")
    connection = open_connection(cluster, credentials, "recovery1")
    connection.request("GET", "/v1/session")
    connection.getresponse().read()
    cluster.suspend_nodes("recovery1")
    connection.request("POST", "/v1/groups/group0/bookmarks", '{"name": "abandoned"}')
    connection.close()
    cluster.resume_nodes("recovery1")
    for name in ["first", "second"]:
        body = {"name": name}
        assert (
            send_request(cluster, credentials, "POST", "/v1/groups/group0/bookmarks", body, "recovery1").status == 200
        )
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    assert [bookmark["name"] for bookmark in bookmarks] == ["first", "second"]
