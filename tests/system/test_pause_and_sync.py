"""A pause and synchronous mode exclude each other, also if each site accepts one of them during a link cut."""

from harness.contract import expect_failure


def test_synchronous_mode_ends_a_pause_from_the_same_link_cut(small_cluster):
    small_cluster.set_link(down=True)
    small_cluster.run_admin_command("group", "pause", "group0")
    set_mode = ("group", "set-mode", "group0", "sync")
    assert "sync_pending" in expect_failure(1, small_cluster.run_admin_command, *set_mode, timeout="1s")
    small_cluster.set_link(up=True)

    small_cluster.wait_for_group_status("group0", None, 30, mode="sync", state="replicating")
    small_cluster.run_admin_command("group", "set-mode", "group0", "async")
    point, expected_hashes = small_cluster.write_and_bookmark(10)
    assert small_cluster.hash_point(point) == expected_hashes
