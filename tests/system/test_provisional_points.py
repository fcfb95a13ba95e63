"""Bookmarks and test images show that a comparison of a restarted host's disk can still withdraw their point."""

from harness import wait_until


def test_points_are_provisional_until_the_comparison_ends(start_cluster):
    cluster = start_cluster(volumes_per_host=1, volume_size="256MiB", rtt="2ms")
    cluster.run_load(cluster.get_volumes(host="host0"), fill=True)
    confirmed = cluster.create_bookmark()
    cluster.kill_nodes("host0")
    # The hashes of the volume take over half a minute.
    cluster.set_link(bandwidth="20kB/s")
    cluster.start_nodes("host0")
    bookmark = cluster.create_bookmark()
    assert bookmark["provisional"]

    def list_provisional_points(kind):
        entries = cluster.run_admin_command(kind, "list", "group0")[f"{kind}s"]
        return [entry["point"] for entry in entries if entry.get("provisional")]

    with (
        cluster.open_image(bookmark["name"]) as image,
        cluster.open_image(bookmark["name"], exclude_host="host0"),
        cluster.open_image(confirmed["name"]),
    ):
        assert image["provisional"]
        assert list_provisional_points("bookmark") == list_provisional_points("image") == [bookmark["point"]]
        cluster.set_link(bandwidth="2GB/s")
        wait_until(lambda: not list_provisional_points("bookmark"), "the end of the comparison")
        assert not list_provisional_points("image")
