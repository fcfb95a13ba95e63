"""What the dashboard shows of a group with standby hosts while a part is down, in headless Chromium."""

import pytest

from harness import CommandError, wait_until

CLUSTER_OPTIONS = {"standby": True, "volumes_per_host": 1, "appliances": 1, "volume_size": "4MiB", "rtt": "2ms"}


@pytest.fixture
def paired_cluster(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS, hosts=1)
    cluster.wait_for_switchover_readiness()
    return cluster


def test_standby_hosts_have_their_state(paired_cluster, dashboard):
    dashboard.sign_in(paired_cluster)
    dashboard.follow_link("Nodes")
    dashboard.wait_for_text("attached", "[aria-label='Hosts'] [data-key=standby0]")
    paired_cluster.kill_nodes("standby0")
    dashboard.wait_for_text("silent", "[aria-label='Hosts'] [data-key=standby0]")


def test_silent_journal_site_is_unknown_and_refuses_a_failover(paired_cluster, dashboard):
    paired_cluster.switch_over()
    paired_cluster.wait_for_switchover_readiness()
    dashboard.sign_in(paired_cluster, "#/groups/group0")
    dashboard.wait_for_text("1 of 1 in sync", "[aria-label='Copies']")
    paired_cluster.kill_site("source")
    dashboard.wait_for_text("switchover readiness unknown", ".tiles")
    (copies,) = dashboard.get_texts("[aria-label='Copies']")
    assert "unknown" in copies and "in sync" not in copies and "Whole history" not in copies
    dashboard.follow_link("Groups")
    dashboard.click_button("Select all")
    dashboard.click_button("Fail over 1 group")
    dashboard.wait_for_text("are at the recovery site already", "dialog")


def test_history_of_a_lost_site_is_reported_as_missing(paired_cluster, dashboard):
    for name in ["at-recovery", "at-source"]:
        paired_cluster.switch_over()
        paired_cluster.create_bookmark(name)
        paired_cluster.wait_for_switchover_readiness()
    dashboard.sign_in(paired_cluster, "#/groups/group0")
    dashboard.wait_for_text("at-recovery", "[aria-label='Bookmarks']")
    paired_cluster.kill_site("source")
    wait_until(lambda: "at-recovery" not in dashboard.get_texts("[aria-label='Bookmarks']")[0], "the shorter list")
    dashboard.wait_for_text("lacks the entries of the reverse direction", ".alert")
    dashboard.wait_for_text("the other direction may have points in between", "[aria-label='Recent gaps']")


def test_switchover_without_the_source_site_shows_the_history_as_unknown(paired_cluster, dashboard):
    paired_cluster.kill_site("source")
    paired_cluster.fail_over()
    paired_cluster.switch_over()
    assert paired_cluster.get_group_status()["window_seconds"] is None
    dashboard.sign_in(paired_cluster, "#/groups/group0")
    dashboard.wait_for_text("switchover readiness unknown", ".tiles")


def test_switchover_without_the_source_site_lists_the_surviving_history(paired_cluster, dashboard):
    point = paired_cluster.create_bookmark("kept", hold="1d")["point"]
    paired_cluster.kill_site("source")
    paired_cluster.fail_over()
    paired_cluster.switch_over()
    assert paired_cluster.run_admin_command("bookmark", "list", "group0")["list_unconfirmed"]
    dashboard.sign_in(paired_cluster, "#/groups/group0")
    dashboard.wait_for_text("lacks the entries of the reverse direction", ".alert")
    dashboard.click_button("kept")
    dashboard.wait_for_text(f"Point {point} at", "#selection")


def test_failed_bookmark_cannot_delete_a_valid_one_of_its_name(start_cluster, dashboard):
    cluster = start_cluster(**CLUSTER_OPTIONS | {"hosts": 2})
    cluster.wait_for_switchover_readiness()
    cluster.kill_nodes("host1")
    with pytest.raises(CommandError):
        cluster.run_admin_command("bookmark", "create", "group0", "nightly", timeout="2s", pre="true")
    cluster.fail_over()
    cluster.start_nodes("host1")
    cluster.switch_over()
    cluster.create_bookmark("nightly")
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.wait_for_text("A newer bookmark has this name", "tr[data-key$=failed]")
    assert dashboard.get_texts("tr[data-key$=failed] button:enabled") == []
    assert "Delete" in dashboard.get_texts("tr[data-key^=nightly] button:enabled")
