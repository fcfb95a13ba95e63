"""Failovers and switchovers from the dashboard, in headless Chromium."""

import re

from harness import connect_nbd, hash_volumes, wait_until
from harness.dashboard import write_blocks


def fail_over_with_option(dashboard, option_text):
    dashboard.click_button("Fail over to latest")
    dashboard.wait_for_text("will be served at the recovery site", "dialog")  # The plan moves the options.
    label = dashboard.click_element(f"//dialog//label[contains(., '{option_text}')]", "xpath")
    assert label.find_element("tag name", "input").is_selected()
    dashboard.confirm_action("Fail over", "group0")
    dashboard.wait_for_text("The recovery site serves point", "dialog")


def test_planned_failover_keeps_the_writes_in_flight(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    cluster.set_link(bandwidth="1MB/s")
    write_blocks(cluster, 1000)
    expected_hashes = cluster.hash_production()
    fail_over_with_option(dashboard, "Planned")
    assert hash_volumes(cluster.get_group_status()) == expected_hashes


def test_failover_can_omit_a_silent_host(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    cluster.kill_nodes("host1")
    dashboard.wait_for_text("silent", "[aria-label='Hosts']")
    fail_over_with_option(dashboard, "silent host host1")
    assert [volume["name"] for volume in cluster.get_group_status()["volumes"]] == ["host0-vol0", "host0-vol1"]


def test_failover_without_the_link_warns_that_production_continues(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    cluster.set_link(down=True)
    dashboard.wait_for_text("unknown", "[aria-label='Hosts']")
    dashboard.click_button("Fail over to latest")
    dashboard.wait_for_text("host0, host1 may keep accepting writes", "dialog .alert")


def test_failover_dialog_states_the_age_and_what_a_silent_host_holds_back(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.click_button("Fail over to latest")
    dashboard.wait_for_text("The latest point is", "dialog")
    assert dashboard.get_texts("dialog .alert") == []
    cluster.kill_nodes("host1")
    dashboard.wait_for_text("the other hosts' newer writes are left out", "dialog .alert")
    dashboard.wait_for_text("s old", "dialog")
    cluster.set_link(down=True)
    dashboard.wait_for_text("host0, host1 may keep accepting writes", "dialog .alert")
    dashboard.wait_for_text("State\nunknown", ".tile")


def test_failover_from_an_old_dialog_does_not_follow_a_failback(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.click_button("Fail over to latest")
    dashboard.delay_requests("/failover")
    dashboard.confirm_action("Fail over", "group0")
    cluster.fail_over()
    cluster.run_admin_command("failback", "group0", yes=True)
    dashboard.release_requests()
    dashboard.wait_for_text("Nothing was changed", "dialog .alert")
    assert cluster.get_group_status()["state"] != "failed_over"


def test_failover_that_is_repeated_after_a_lost_reply_reports_the_first_point(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.driver.execute_script(
        """
        const sendRequest = fetch;
        window.fetch = async (path, options) => {
          const response = await sendRequest(path, options);
          if (!path.endsWith("/failover") || window.lostReply) return response;
          window.lostReply = await response.json();
          throw new TypeError("the reply is lost");
        };"""
    )
    dashboard.click_button("Fail over to latest")
    dashboard.confirm_action("Fail over", "group0")
    dashboard.wait_for_text("The outcome is unknown", "dialog .alert")
    dashboard.click_button("Fail over", "dialog")
    point = dashboard.driver.execute_script("return lostReply.point")
    dashboard.wait_for_text(f"The recovery site serves point {point} (", "dialog")


def test_age_in_the_failover_dialog_ignores_the_clock_of_the_browser(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.driver.execute_script("const getTime = Date.now; Date.now = () => getTime() - 120000;")
    cluster.set_link(down=True)
    wait_until(lambda: (cluster.get_group_status(site="recovery")["lag_seconds"] or 0) > 4, "a lag of 4 s")
    dashboard.click_button("Fail over to latest")
    dashboard.wait_for_text(" old.", "dialog")
    age = re.search(r"which is (.*?) old", dashboard.get_texts("dialog")[0])[1]
    assert not age.endswith("ms") and ("m" in age or float(age.rstrip(" s")) >= 3), age


def test_switchover_and_back_from_one_page(start_cluster, dashboard):
    cluster = start_cluster(standby=True, hosts=1, appliances=1, rtt="2ms")
    dashboard.sign_in(cluster)
    dashboard.wait_for_text("source → recovery", "td")
    dashboard.click_element("td a")
    for site, direction, standby_host in [
        ("recovery", "recovery → source", "host0"),
        ("source", "source → recovery", "standby0"),
    ]:
        dashboard.click_button("Switch over")
        dashboard.confirm_action("Switch over", "group0")
        dashboard.wait_for_text(f"The hosts of the {site} site serve production", "dialog")
        dashboard.click_button("Close", "dialog")
        dashboard.wait_for_text(direction, ".tiles")
        assert cluster.wait_for_switchover_readiness()["standby"]["hosts"][0]["standby_host"] == standby_host


def test_several_groups_fail_over_in_one_dialog_and_share_a_page_of_uris(start_cluster, dashboard, scratch_directory):
    cluster = start_cluster(hosts=4, groups=4, volumes_per_host=1)
    write_blocks(cluster, 2)
    cluster.run_admin_command("bookmark", "create", "group0", "group1", "group3", "good")
    expected_hash = cluster.hash_production()["host0-vol0"]
    write_blocks(cluster, 2)
    cluster.create_bookmark()
    dashboard.sign_in(cluster)
    dashboard.set_viewport(390, 844)
    cluster.set_link(down=True)
    dashboard.wait_for_text("The source site sends no reports for 4 groups", ".alert")
    dashboard.click_button("Select all")
    dashboard.click_element("[aria-label='Select group3']")
    dashboard.click_button("Fail over 3 groups")
    dashboard.wait_for_text("host2 may keep accepting writes", "dialog")
    dashboard.find_element("dialog input[name=at]").send_keys("good")
    dashboard.wait_for_text("1 group will be left unchanged: group2", "dialog")
    assert dashboard.list_overflowing_texts() == []
    dashboard.confirm_action("Fail over 3 groups", "3 groups")
    dashboard.wait_for_text("2 of 3 groups failed over", "dialog")

    statuses = cluster.run_admin_command("group", "list", site="recovery")["groups"]
    assert [status["group"] for status in statuses if status["state"] == "failed_over"] == ["group0", "group1"]
    assert hash_volumes(statuses[0]) == {"host0-vol0": expected_hash}
    expected_uris = [volume["nbd_uri"] for status in statuses[:2] for volume in status["volumes"]]
    dashboard.follow_link("Show the NBD URIs", "dialog")
    wait_until(lambda: dashboard.get_texts("dialog, td code") == expected_uris, "the URIs")
    assert dashboard.list_overflowing_texts() == []
    download_behavior = {"behavior": "allow", "downloadPath": str(scratch_directory)}
    dashboard.driver.execute_cdp_cmd("Browser.setDownloadBehavior", download_behavior)
    dashboard.click_button("Download list")
    path = scratch_directory / "volumes.tsv"
    lines = wait_until(lambda: path.exists() and path.read_text().splitlines(), "the download")
    assert lines == [f"group{index}\thost{index}\thost{index}-vol0\t{uri}" for index, uri in enumerate(expected_uris)]


def test_batch_failover_covers_both_directions_and_needs_force_for_a_client(start_cluster, dashboard):
    cluster = start_cluster(standby=True, hosts=2, groups=2, volumes_per_host=1, appliances=1, rtt="2ms")
    (volume,) = cluster.run_admin_command("switchover", "group1", yes=True)["volumes"]
    dashboard.sign_in(cluster)
    dashboard.wait_for_text("recovery → source", "td")
    dashboard.click_button("Select all")
    dashboard.click_button("Fail over 2 groups")
    dashboard.wait_for_text("2 groups will fail over", "dialog")
    with connect_nbd(volume["nbd_uri"]):
        dashboard.click_element("dialog [data-key^=Planned]")
        dashboard.find_element("dialog input[autocomplete]").send_keys("2 groups")
        dashboard.wait_for_text(volume["name"], "dialog .alert")
        assert not dashboard.find_button("Fail over 2 groups", "dialog").is_enabled()
        dashboard.click_element("dialog [data-key^=Force]")
        dashboard.click_button("Fail over 2 groups", "dialog")
        dashboard.wait_for_text("2 of 2 groups failed over", "dialog")


def test_batch_failover_keeps_the_moment_of_a_relative_time(cluster, dashboard):
    dashboard.sign_in(cluster)
    dashboard.click_button("Select all")
    dashboard.click_button("Fail over 1 group")
    dashboard.find_element("dialog input[name=at]").send_keys("0s ago")
    dashboard.wait_for_text("Every write after", "dialog .plan")
    expected_hashes = cluster.hash_production()
    write_blocks(cluster, 10)
    cluster.create_bookmark()
    count_plans = (
        "return performance.getEntriesByType('resource').filter((entry) => entry.name.includes('/failovers')).length"
    )
    dashboard.driver.execute_script("performance.clearResourceTimings()")
    wait_until(lambda: dashboard.driver.execute_script(count_plans) >= 2, "a plan that follows the writes")
    dashboard.confirm_action("Fail over 1 group", "group0")
    dashboard.wait_for_text("1 of 1 group failed over", "dialog")
    assert hash_volumes(cluster.get_group_status()) == expected_hashes


def test_final_cut_of_a_synchronous_failover_can_be_selected(start_cluster, dashboard):
    cluster = start_cluster(mode="sync")
    cluster.create_bookmark("old")
    cluster.kill_nodes("host1")
    cluster.run_load(cluster.get_volumes(host="host0"), count=5)
    undo_bookmark = cluster.fail_over(at="old")["undo_bookmark"]
    assert undo_bookmark.endswith(".0")
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.click_button(undo_bookmark)
    wait_until(lambda: dashboard.find_button("Open test image").is_enabled(), "an enabled button")


def test_batch_failover_refuses_a_point_number(start_cluster, dashboard):
    dashboard.sign_in(start_cluster(groups=2))
    dashboard.click_button("Select all")
    dashboard.click_button("Fail over 2 groups")
    dashboard.find_element("dialog input[name=at]").send_keys("1.10")
    dashboard.wait_for_text("belongs to one group", "dialog .alert")
