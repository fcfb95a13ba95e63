"""The dashboard in headless Chromium: sign-in, status pages, the timeline and the layout."""

import re

import pytest
from selenium import webdriver

from harness import CommandError, wait_until
from harness.dashboard import write_blocks


def test_link_from_cluster_up_signs_in_once(cluster, dashboard):
    link = cluster.start_cluster()["dashboard"]
    dashboard.driver.get(link.partition("login")[0])
    dashboard.wait_for_text("Sign in to Tidemark")
    dashboard.driver.get(link)
    dashboard.wait_for_text("group0", "table")
    dashboard.click_button("Sign out", "header")
    dashboard.wait_for_text("Sign in to Tidemark")
    dashboard.driver.get(link)
    dashboard.wait_for_text("Sign in to Tidemark")


def test_problems_come_first_and_a_lost_appliance_is_not_shown_as_healthy(start_cluster, dashboard):
    cluster = start_cluster(hosts=3, groups=3, lag_limit="5s")
    dashboard.sign_in(cluster)
    cluster.kill_nodes("host2")
    dashboard.wait_for_text("Host host2 has been silent", "tbody tr:first-child")
    dashboard.wait_for_text("lagging", "tbody tr:first-child")
    dashboard.find_element("input[type=search]").send_keys("p1")
    assert dashboard.get_texts("tbody a") == ["group1"]
    cluster.kill_nodes("recovery0", "recovery1")
    dashboard.wait_for_text("does not answer", ".alert")
    assert dashboard.get_texts(".badge.ok") == []


def test_timeline_zooms_explains_gaps_and_steps_by_write(start_cluster, dashboard):
    cluster = start_cluster(mode="sync")
    start = cluster.create_bookmark("start")["point"]
    write_blocks(cluster, 3)
    for _ in range(5):
        cluster.create_bookmark()  # Points without a write, which stepping must skip.
    write_blocks(cluster, 1)
    cluster.create_bookmark("end")
    points = [write["point"] for write in cluster.list_writes(start, 10)["writes"]]
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.go_to_point("start")
    for label, expected_points in [("Next write", points), ("Previous write", reversed(points[:-1]))]:
        for point in expected_points:
            dashboard.click_button(label)
            dashboard.wait_for_text(f"Point {point} at", "#selection")

    cluster.run_admin_command("group", "set-mode", "group0", "async")
    cluster.run_admin_command("group", "pause", "group0")
    write_blocks(cluster, 1)
    dashboard.wait_for_text("paused", ".heading")
    dashboard.wait_for_text("Pause group by admin succeeded", "[aria-label='Recent events']")
    cluster.run_admin_command("group", "resume", "group0")
    cluster.create_bookmark()
    gap = cluster.list_points()["gaps"][-1]
    dashboard.wait_for_text(gap["before"], "[aria-label='Recent gaps']")
    dashboard.click_button(gap["after"])
    dashboard.wait_for_text(f"Point {gap['after']} at", "#selection")
    for _ in range(5):
        dashboard.click_button("Zoom in")
    timeline = dashboard.find_element("#timeline")
    webdriver.ActionChains(dashboard.driver).move_to_element_with_offset(timeline, 600, 0).click().perform()
    dashboard.wait_for_text(gap["reason"], "#selection")
    assert not dashboard.find_button("Open test image").is_enabled()


def test_write_list_follows_new_writes_and_marks_gaps(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.go_to_point(cluster.create_bookmark()["point"])
    dashboard.wait_for_text("No later write", "#writes")
    cluster.run_admin_command("group", "pause", "group0")
    write_blocks(cluster, 1)
    cluster.run_admin_command("group", "resume", "group0")
    dashboard.wait_for_text("writes not listed", "#writes")
    assert "No later write" not in dashboard.get_texts("#writes")[0]

    cluster.run_admin_command("group", "set-mode", "group0", "sync")
    point = cluster.create_bookmark()["point"]
    dashboard.go_to_point(point)
    dashboard.wait_for_text("No later write", "#writes")
    write_blocks(cluster, 1)
    cluster.create_bookmark()
    (write,) = cluster.list_writes(point, 1)["writes"]
    dashboard.wait_for_text(write["time"][11:26], "#writes")
    assert "No later write" not in dashboard.get_texts("#writes")[0]


def test_data_of_a_suspended_appliance_is_marked_as_old(cluster, dashboard):
    dashboard.sign_in(cluster)
    dashboard.wait_for_text("protected", ".badge.ok")
    cluster.suspend_nodes("recovery0", "recovery1")
    dashboard.wait_for_text("data is old", ".alert")
    dashboard.wait_for_text("unknown", ".badge")
    assert dashboard.get_texts(".badge.ok") == []
    cluster.resume_nodes("recovery0", "recovery1")
    dashboard.wait_for_text("protected", ".badge.ok")


def test_filter_survives_failed_polls_and_hides_no_problem(start_cluster, dashboard):
    cluster = start_cluster(groups=2, lag_limit="2s")
    dashboard.sign_in(cluster)
    field = dashboard.find_element("input[type=search]")
    field.send_keys("group0")
    dashboard.driver.set_network_conditions(offline=True, latency=0, throughput=0)
    dashboard.wait_for_text("does not answer", ".alert")
    cluster.kill_nodes("host1", "source1")
    dashboard.driver.delete_network_conditions()
    dashboard.wait_for_text("The filter hides critical groups: group1", ".alert")
    dashboard.wait_for_text("Appliance source1 at the source site is down", ".alert")
    assert dashboard.driver.switch_to.active_element == field and field.get_property("value") == "group0"
    dashboard.follow_link("Nodes")
    wait_until(lambda: dashboard.get_texts("[aria-label='Hosts'] .badge") == ["silent", "attached"], "the host states")


def test_expanded_row_and_focus_stay_with_their_image(cluster, dashboard):
    for _ in range(2):
        cluster.run_admin_command("image", "open", "group0", at="latest")
    first_image, second_image = cluster.run_admin_command("image", "list", "group0")["images"]
    dashboard.sign_in(cluster, "#/groups/group0")
    summary = dashboard.click_element("article + article summary")
    cluster.run_admin_command("image", "close", first_image["image"])
    wait_until(lambda: len(dashboard.get_texts("summary")) == 1, "the first row's removal")
    assert dashboard.driver.switch_to.active_element == summary
    dashboard.driver.set_permissions("clipboard-read", "granted")
    dashboard.click_element("details[open] button.copy")
    expected_uri = second_image["volumes"][0]["nbd_uri"]
    wait_until(
        lambda: dashboard.driver.execute_script("return navigator.clipboard.readText()") == expected_uri, "the URI"
    )


def test_controls_and_reasons_fit_a_laptop_and_a_phone(cluster, dashboard):
    cluster.create_bookmark("b" * 64, hold="1h")
    write_blocks(cluster, 4)
    cluster.run_admin_command("image", "open", "group0", at=cluster.create_bookmark()["point"])
    cluster.kill_nodes("host1")
    for fragment in ["#/", "#/events", "#/groups/group0"]:
        dashboard.sign_in(cluster, fragment)
        dashboard.wait_for_text("b" * 64 if fragment == "#/events" else "has been silent")
        if fragment == "#/groups/group0":
            dashboard.go_to_point("b" * 64)
            dashboard.wait_for_text("Offset", "#writes")
            dashboard.click_element("article summary")
        for width in [375, 390, 1280]:
            dashboard.set_viewport(width, 2400)
            assert dashboard.list_overflowing_texts() == [], f"width={width}"


def test_timeout_of_one_site_is_not_blamed_on_the_appliance(cluster, dashboard):
    dashboard.sign_in(cluster)
    dashboard.wait_for_text("protected", ".badge.ok")
    dashboard.driver.execute_script(
        """
        const sendRequest = fetch;
        const timeout = new DOMException("", "TimeoutError");
        window.fetch = (path, options) =>
          path.includes("site=source") ? Promise.reject(timeout) : sendRequest(path, options);
        """
    )
    dashboard.wait_for_text("The data of the source site cannot be loaded now.", ".alert")
    dashboard.click_element(".alert summary")
    dashboard.wait_for_text("No answer within 15 s", ".alert")
    assert not any("does not answer" in text or "dimmed" in text for text in dashboard.get_texts(".alert"))


def test_selected_point_is_in_the_url_and_is_scrolled_to(cluster, dashboard):
    first_point, second_point = [cluster.create_bookmark(name)["point"] for name in ["first", "second"]]

    def wait_for_selection(point):
        dashboard.wait_for_text(f"Point {point} at", "#selection")
        assert dashboard.driver.current_url.endswith(f"#/groups/group0?at={point}")
        for element in [dashboard.find_element("#selection"), dashboard.find_button("Fail over to this point")]:
            wait_until(lambda: dashboard.is_in_viewport(element), "the scrolling")

    dashboard.set_viewport(390, 600)
    dashboard.sign_in(cluster, "#/groups/group0?at=first")
    wait_for_selection(first_point)
    dashboard.click_button("second", "section[@aria-label='Bookmarks']")
    wait_for_selection(second_point)
    dashboard.driver.refresh()
    wait_for_selection(second_point)
    dashboard.driver.execute_script("location.hash = '#/groups/group0?at=missing'")
    dashboard.wait_for_text("missing", ".picker .alert")
    assert not dashboard.find_button("Roll back to this point").is_enabled()


def test_events_are_sentences_and_keep_the_text_of_users(cluster, dashboard):
    user_text = '"} succeeded: size_bytes=4096 `<b>x</b>`'
    with pytest.raises(CommandError):
        cluster.run_admin_command("image", "open", "group0", at=user_text)
    point = cluster.create_bookmark("good")["point"]
    cluster.run_admin_command("rollback", "group0", at="good", yes=True)
    dashboard.sign_in(cluster, "#/events")
    dashboard.wait_for_text("Rollback by admin succeeded\nat: good", "td")
    dashboard.wait_for_text(f"Production equals point {point}; bookmark before-rollback", "td")
    dashboard.wait_for_text(f"Open image by admin failed\nat: {user_text}\n", "td")
    dashboard.wait_for_text(f'Invalid time "{user_text}"', "td")
    assert dashboard.get_texts("td b") == []
    assert "started" not in dashboard.get_texts(".badge")
    assert [text for text in dashboard.get_texts("td") if re.search("[{=]", text) and user_text not in text] == []
    dashboard.find_element("input[type=search]").send_keys("admin failed")
    assert dashboard.get_texts("td strong") == ["Open image"]


def test_large_site_is_paged_and_filtered_with_the_worst_first(small_cluster, dashboard):
    """The responses are copies of the cluster's summaries."""
    dashboard.sign_in(small_cluster, "#/events")
    script = "return import('/api.js').then((api) => api.getResource(`/v1/summaries/${arguments[0]}`))"
    (status,), (host,) = [dashboard.driver.execute_script(script, name)[name] for name in ["groups", "hosts"]]
    statuses = [
        status | {"group": f"db{index}", "health": "ok", "hosts": [{"name": f"vm{index // 2}", "presence": "attached"}]}
        for index in range(500)
    ]
    statuses[400] |= {"health": "critical", "lagging": True, "hosts": [{"name": "vm200", "presence": "silent"}]}
    statuses[300] |= {"health": "warning", "degraded": True}
    volumes = [{"name": f"disk{index}", "host": "vm", "nbd_uri": f"nbd+unix:///disk{index}"} for index in range(20)]
    dashboard.replace_responses(
        {
            "/v1/summaries/groups": {"groups": statuses, "age_seconds": 0},
            "/v1/summaries/hosts": {"hosts": [host | {"name": f"vm{index}"} for index in range(250)]},
            "/v1/summaries/exports": {"groups": [entry | {"volumes": volumes} for entry in statuses]},
        }
    )
    dashboard.follow_link("Groups")
    dashboard.wait_for_text("1–25 of 500")
    assert dashboard.get_texts("tbody a") == ["db400", "db300", *(f"db{index}" for index in range(23))]
    dashboard.click_button("Next")
    assert dashboard.get_texts("tbody a") == [f"db{index}" for index in range(23, 48)]
    dashboard.find_element("input[type=search]").send_keys("db4 protected")
    dashboard.wait_for_text("1–25 of 110")
    dashboard.click_button("Select matching")
    assert dashboard.find_button("Fail over 110 groups").is_enabled()

    dashboard.follow_link("Nodes")
    dashboard.wait_for_text("1–50 of 250")
    dashboard.wait_for_text("vm200", "[aria-label='Hosts'] tbody tr:first-child")
    dashboard.follow_link("Volumes")
    dashboard.wait_for_text("1–50 of 10,000")
    assert len(dashboard.get_texts("tbody tr")) == 50
    dashboard.find_element("input[type=search]").send_keys("db499 disk19")
    assert dashboard.get_texts("td code") == ["nbd+unix:///disk19"]
