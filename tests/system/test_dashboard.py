"""The dashboard in headless Chromium."""

import contextlib
import json
import os
import re

import pytest
from selenium import webdriver
from selenium.common import exceptions

from harness import CommandError, connect_nbd, hash_volumes, run_tidemark, wait_until
from harness.browser import start_browser
from harness.https import issue_certificate, write_client_config

# Cancels the next click unless it reaches arguments[0]. isClickPending stays true until one does.
CLICK_FILTER_SCRIPT = """
    const element = arguments[0];
    removeEventListener("click", window.filterClick, true);
    window.isClickPending = true;
    window.filterClick = (event) => {
      window.isClickPending = !element.contains(event.target);
      if (!isClickPending) return;
      event.preventDefault();
      event.stopImmediatePropagation();
    };
    addEventListener("click", filterClick, { capture: true, once: true });"""


class Dashboard:
    def __init__(self, driver):
        self.driver = driver

    def sign_in(self, cluster, fragment="", **options):
        self.driver.get(cluster.run_admin_command("dashboard", **options)["url"] + fragment)

    def get_texts(self, selector):
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)", selector
        )

    def wait_for_text(self, text, selector="body"):
        try:
            wait_until(lambda: any(text in content for content in self.get_texts(selector)), f"{text!r} in {selector}")
        except TimeoutError as error:
            error.add_note(f"page: {self.get_texts('body')}")
            raise

    def find_element(self, selector):
        return wait_until(lambda: self.driver.find_elements("css selector", selector), selector)[0]

    def find_button(self, label, scope="main"):
        return wait_until(lambda: self.driver.find_elements("xpath", f"//{scope}//button[.='{label}']"), label)[0]

    def click_element(self, selector, strategy="css selector"):
        """Delivers exactly one click, and returns the element. A poll of the page can move, disable or replace it."""

        def attempt_click():
            elements = self.driver.find_elements(strategy, selector)
            with contextlib.suppress(
                exceptions.ElementClickInterceptedException, exceptions.StaleElementReferenceException
            ):
                if elements and elements[0].is_enabled():
                    self.driver.execute_script(CLICK_FILTER_SCRIPT, elements[0])
                    elements[0].click()
                    return None if self.driver.execute_script("return window.isClickPending") else elements[0]

        return wait_until(attempt_click, f"a click on {selector}")

    def click_button(self, label, scope="main"):
        self.click_element(f"//{scope}//button[.='{label}']", "xpath")

    def wait_for_refusal(self, label, reason, scope="main"):
        self.wait_for_text(reason, ".refusal")
        button = self.find_button(label, scope)
        assert not button.is_enabled() and reason in button.get_attribute("title")

    def set_viewport(self, width, height):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def is_in_viewport(self, element):
        script = "const box = arguments[0].getBoundingClientRect(); return box.top > -1 && box.bottom < innerHeight + 1"
        return self.driver.execute_script(script, element)

    def replace_responses(self, bodies_by_path):
        script = """
            const [bodies, sendRequest] = [JSON.parse(arguments[0]), fetch];
            window.fetch = async (path, options) =>
              path in bodies ? Response.json(bodies[path]) : sendRequest(path, options);"""
        self.driver.execute_script(script, json.dumps(bodies_by_path))

    def follow_link(self, text, scope="body"):
        self.click_element(f"//{scope}//a[.='{text}']", "xpath")

    def go_to_point(self, when):
        field = self.find_element("input[name=when]")
        field.clear()
        field.send_keys(when + "\n")

    def confirm_action(self, label, typed_text):
        assert not self.find_button(label, "dialog").is_enabled()
        self.find_element("dialog input[autocomplete]").send_keys(typed_text)
        self.click_button(label, "dialog")

    def delay_requests(self, path_part):
        """The page's matching requests wait for release_requests."""
        script = """
            const [pathPart, sendRequest] = [arguments[0], fetch];
            const released = new Promise((resolve) => (window.releaseRequests = resolve));
            window.fetch = async (path, options) => {
              if (path.includes(pathPart)) await released;
              return sendRequest(path, options);
            };"""
        self.driver.execute_script(script, path_part)

    def release_requests(self):
        self.driver.execute_script("releaseRequests()")

    def list_overflowing_texts(self):
        """The texts of the page and the tables that need horizontal scrolling."""
        return self.driver.execute_script(
            "return [...document.querySelectorAll('html, dialog, .scroll')]"
            ".filter(e => e.scrollWidth > e.clientWidth).map(e => e.innerText)"
        )

    def list_script_errors(self):
        """Includes violations of the content security policy, and so any use of an outside resource."""
        return [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"]


@pytest.fixture
def dashboard(scratch_directory):
    with start_browser(scratch_directory) as driver:
        page = Dashboard(driver)
        yield page
        assert page.list_script_errors() == []


def write_blocks(cluster, block_count):
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        for index in range(block_count):
            handle.pwrite(os.urandom(4096), index * 4096)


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


def test_recovery_operations_need_confirmation_and_use_the_selected_point(cluster, dashboard):
    write_blocks(cluster, 2)
    point = cluster.create_bookmark("good")["point"]
    expected_hashes = hash_volumes(cluster.get_status())
    write_blocks(cluster, 4)
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.go_to_point("good")

    dashboard.click_button("Open test image")
    dashboard.click_button("Open test image", "dialog")
    dashboard.wait_for_text("is open", "dialog")
    volumes = [row.split() for row in dashboard.get_texts("dialog tbody tr")]
    assert hash_volumes({"volumes": [{"name": name, "nbd_uri": uri} for name, uri in volumes]}) == expected_hashes
    dashboard.click_button("Close", "dialog")
    dashboard.click_button("Close image")
    dashboard.click_button("Close image", "dialog")
    wait_until(lambda: dashboard.get_texts("[aria-label='Test images'], dialog[open]") == [], "the image to close")

    for button, action, outcome in [
        ("Roll back to this point", "Roll back", f"Production serves point {point}"),
        ("Fail over to this point", "Fail over", f"The recovery site serves point {point}"),
        ("Fail back", "Fail back", "Production serves again"),
    ]:
        dashboard.click_button(button)
        dashboard.confirm_action(action, "group0")
        dashboard.wait_for_text(outcome, "dialog")
        dashboard.click_button("Close", "dialog")
    assert hash_volumes(cluster.get_status()) == expected_hashes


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


def test_viewer_has_no_operations_and_markup_stays_text(cluster, dashboard):
    markup = "<img src=x onerror=alert(1)>"
    with pytest.raises(CommandError, match="exit_status=2"):
        cluster.run_admin_command("image", "open", "group0", at=markup)
    dashboard.sign_in(cluster, "#/groups/group0", read_only=True)
    dashboard.go_to_point(markup)
    dashboard.wait_for_text(markup, ".picker .alert")
    dashboard.wait_for_text(markup, "[aria-label='Recent events']")
    assert dashboard.get_texts("main img") == []
    dashboard.go_to_point("latest")
    dashboard.wait_for_text("Point", "#selection")
    for label in ["Open test image", "Roll back to this point", "Fail over to this point", "Fail over to latest"]:
        dashboard.wait_for_refusal(label, "The viewer role does not allow this.")
    for label, expected_text in [("Nodes", "source1"), ("Events", markup)]:
        dashboard.follow_link(label)
        dashboard.wait_for_text(expected_text, "table")


def test_rollback_shows_every_result_field_and_offers_its_undo(cluster, dashboard):
    cluster.run_admin_command("volume", "remove", "group0", "host1-vol1", yes=True)
    cluster.create_bookmark("good")
    wait_until(lambda: cluster.run_admin_command("volume", "add", "group0", "host1:host1-vol1"), "the added volume")
    write_blocks(cluster, 4)
    expected_hashes = cluster.hash_production()
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.go_to_point("good")
    dashboard.click_button("Roll back to this point")
    dashboard.confirm_action("Roll back", "group0")
    dashboard.wait_for_text("Production serves", "dialog")
    fields = dict(zip(dashboard.get_texts("dialog dt"), dashboard.get_texts("dialog dd")))
    assert fields["Untouched volumes"] == "host1-vol1"
    assert fields["Undo bookmark"].startswith("before-rollback")
    assert cluster.hash_production() != expected_hashes
    dashboard.click_button("Undo rollback", "dialog")
    dashboard.confirm_action("Undo rollback", "group0")
    dashboard.wait_for_text("Production serves", "dialog")
    assert cluster.hash_production() == expected_hashes


def test_failover_without_the_link_warns_that_production_continues(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    cluster.set_link(down=True)
    dashboard.wait_for_text("unknown", "[aria-label='Hosts']")
    dashboard.click_button("Fail over to latest")
    dashboard.wait_for_text("host0, host1 may keep accepting writes", "dialog .alert")


def test_running_operation_does_not_take_over_a_later_dialog(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.click_button("Fail over to latest")
    dashboard.delay_requests("/failover")
    dashboard.confirm_action("Fail over", "group0")
    dashboard.driver.execute_script("document.querySelector('dialog').close()")  # As a second Escape does.
    dashboard.click_button("Create bookmark")
    dashboard.release_requests()
    dashboard.wait_for_text("The recovery site serves", "dialog[open]")
    assert dashboard.get_texts("dialog[open] h2") == ["Fail over", "Create bookmark"]


def test_operations_wait_for_the_point_that_is_being_selected(cluster, dashboard):
    points = [cluster.create_bookmark()["point"] for _ in range(2)]
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.go_to_point(points[0])
    dashboard.wait_for_text(f"Point {points[0]} at", "#selection")
    dashboard.delay_requests("/resolve")
    dashboard.go_to_point(points[1])
    assert not dashboard.find_button("Roll back to this point").is_enabled()
    dashboard.release_requests()
    dashboard.click_button("Roll back to this point")
    dashboard.wait_for_text(f"point {points[1]} (", "dialog")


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


def test_bookmarks_are_created_held_and_deleted(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.click_button("Create bookmark")
    dashboard.find_element("dialog input[name=name]").send_keys("before-upgrade\n")
    dashboard.click_button("Dismiss", "div[@id='notifications']")
    dashboard.click_button("Hold")
    dashboard.click_button("Hold bookmark", "dialog")
    dashboard.wait_for_text("7 d", "[aria-label='Bookmarks']")
    wait_until(lambda: not dashboard.get_texts("dialog"), "the dialog to close")
    dashboard.click_button("Delete")
    dashboard.confirm_action("Delete bookmark", "group0")
    wait_until(lambda: not cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"], "the deletion")


def test_salvage_image_is_opened_and_deleted(cluster, dashboard):
    point = cluster.create_bookmark()["point"]
    write_blocks(cluster, 2)
    expected_hashes = cluster.hash_production()
    cluster.fail_over(at=point)
    cluster.run_admin_command("failback", "group0", yes=True)
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.click_button("Open")
    dashboard.click_button("Open salvage image", "dialog")
    dashboard.click_button("Close", "dialog")
    (image,) = cluster.run_admin_command("image", "list", "group0")["images"]
    assert hash_volumes(image) == expected_hashes
    dashboard.wait_for_text(image["image"], "[aria-label='Test images']")
    assert "UTC" not in dashboard.get_texts("[aria-label='Test images']")[0]
    dashboard.wait_for_refusal("Delete", f"first close image {image['image']}", "section[@aria-label='Salvage images']")
    cluster.run_admin_command("image", "close", image["image"])
    dashboard.click_button("Delete", "section[@aria-label='Salvage images']")
    dashboard.confirm_action("Delete salvage image", "group0")
    wait_until(lambda: not cluster.run_admin_command("salvage", "list", "group0")["salvages"], "the deletion")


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


def test_delete_dialog_follows_a_hold_and_closes_with_its_page(cluster, dashboard):
    cluster.create_bookmark("nightly")
    dashboard.sign_in(cluster)
    dashboard.click_element("tbody a")
    dashboard.click_button("Delete")
    dashboard.wait_for_text("deletes bookmark nightly of group group0", "dialog")
    cluster.run_admin_command("bookmark", "hold", "group0", "nightly", "1h")
    dashboard.wait_for_text("No other bookmark holds point", "dialog")
    assert not dashboard.find_button("Delete bookmark", "dialog").is_enabled()
    dashboard.driver.back()
    wait_until(lambda: not dashboard.get_texts("dialog"), "the dialog to close")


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


def test_trimmed_selection_has_no_operations_and_a_used_link_is_reported(cluster, dashboard):
    point = cluster.create_bookmark()["point"]
    link = cluster.run_admin_command("dashboard")["url"]
    for _ in range(2):
        dashboard.driver.get(link + "#/groups/group0")
    dashboard.wait_for_text("That link was used", ".alert")
    dashboard.go_to_point(point)
    dashboard.wait_for_text(f"Point {point} at", "#selection")
    cluster.run_admin_command("group", "update", "group0", retention="1s", yes=True)
    dashboard.wait_for_text("is no longer offered", "#selection")
    assert not dashboard.find_button("Roll back to this point").is_enabled()


def test_age_in_the_failover_dialog_ignores_the_clock_of_the_browser(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.driver.execute_script("const getTime = Date.now; Date.now = () => getTime() - 120000;")
    cluster.set_link(down=True)
    wait_until(lambda: (cluster.get_group_status(site="recovery")["lag_seconds"] or 0) > 4, "a lag of 4 s")
    dashboard.click_button("Fail over to latest")
    dashboard.wait_for_text(" old.", "dialog")
    age = re.search(r"which is (.*?) old", dashboard.get_texts("dialog")[0])[1]
    assert not age.endswith("ms") and ("m" in age or float(age.rstrip(" s")) >= 3), age


@pytest.mark.parametrize("title", ["Close image", "Fail over"])
def test_dialog_names_connected_clients_and_needs_force(cluster, dashboard, title):
    is_failover = title == "Fail over"
    image = cluster.run_admin_command("image", "open", "group0", at="latest")
    volume = (cluster.get_volumes() if is_failover else image["volumes"])[0]
    dashboard.sign_in(cluster, "#/groups/group0")
    with connect_nbd(volume["nbd_uri"]):
        dashboard.click_button("Fail over to latest" if is_failover else title)
        if is_failover:
            dashboard.click_element("dialog [data-key^=Planned]")
            dashboard.find_element("dialog input[autocomplete]").send_keys("group0")
        dashboard.wait_for_text(volume["name"], "dialog .alert")
        assert not dashboard.find_button(title, "dialog").is_enabled()
        dashboard.click_element("dialog [data-key^=Force]")
        dashboard.click_button(title, "dialog")
        if is_failover:
            dashboard.wait_for_text("The recovery site serves point", "dialog")
        else:
            wait_until(lambda: not cluster.run_admin_command("image", "list", "group0")["images"], "the closing")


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


def test_waiting_bookmark_does_not_block_the_page(cluster, dashboard):
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.click_button("Create bookmark")
    field = dashboard.find_element("dialog input[name=name]")
    cluster.suspend_nodes("host1")
    field.send_keys("delayed\n")
    dashboard.wait_for_text("Bookmark delayed of group0. Waiting", "#notifications")
    dashboard.follow_link("Nodes")
    dashboard.wait_for_text("source1", "table")
    assert cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"] == []
    with pytest.raises(CommandError, match="pending"):
        cluster.run_admin_command("bookmark", "create", "group0", "scripted", timeout="1s")
    dashboard.driver.back()
    dashboard.wait_for_text("scripted\npending", "[aria-label='Bookmarks']")
    cluster.resume_nodes("host1")
    dashboard.wait_for_text("Created at point", "#notifications")
    bookmarks = cluster.run_admin_command("bookmark", "list", "group0")["bookmarks"]
    (bookmark,) = [entry for entry in bookmarks if entry["name"] == "delayed"]
    dashboard.wait_for_text(f"Created at point {bookmark['point']}.", "#notifications")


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


def test_refused_actions_are_disabled_with_their_reason(cluster, dashboard):
    cluster.create_bookmark("held", hold="1h")
    cluster.run_admin_command("group", "lock", "group0", "--for=1h", yes=True)
    cluster.run_admin_command("group", "pause", "group0")
    dashboard.sign_in(cluster, "#/groups/group0?at=held")
    dashboard.wait_for_refusal("Delete", "The group is locked until")
    dashboard.wait_for_refusal("Create bookmark", "A bookmark needs a new point, and the group is paused")
    dashboard.wait_for_refusal("Roll back to this point", "A paused group cannot be rolled back")
    cluster.run_admin_command("group", "resume", "group0")

    dashboard.click_button("Roll back to this point")
    dashboard.find_element("dialog input[autocomplete]").send_keys("group0")
    cluster.fail_over()
    dashboard.wait_for_text("Group group0 is failed over", "dialog .alert")
    assert not dashboard.find_button("Roll back", "dialog").is_enabled()
    dashboard.click_button("Cancel", "dialog")
    dashboard.wait_for_refusal("Roll back to this point", "A failed-over group cannot be rolled back")
    cluster.set_link(down=True)
    dashboard.wait_for_refusal("Fail back", "A failback needs the source site, which does not answer")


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
    script = "return fetch(`/v1/summaries/${arguments[0]}`).then((response) => response.json())"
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


def test_operator_sees_only_its_groups_and_closes_only_its_images(start_cluster, dashboard):
    cluster = start_cluster(groups=2)
    admin_image = cluster.run_admin_command("image", "open", "group0", at="latest")["image"]
    dashboard.sign_in(cluster)
    dashboard.wait_for_text("group1", "table")
    config_path = write_client_config(cluster, issue_certificate(cluster, "operator", "olga", group="group0"))
    dashboard.driver.get(run_tidemark("dashboard", config=config_path)["url"])
    assert wait_until(lambda: dashboard.get_texts("tbody a"), "the groups") == ["group0"]
    dashboard.follow_link("Nodes")
    dashboard.wait_for_text(cluster.run_admin_command("appliance", "list")["appliances"][0]["version"], "td")
    dashboard.wait_for_text("host0", "[aria-label='Hosts']")
    assert "host1" not in dashboard.get_texts("main")[0] and dashboard.get_texts(".alert") == []

    dashboard.driver.execute_script("location.hash = '#/groups/group0?at=latest'")
    dashboard.wait_for_text("New writes 2 of 2 copies\nWhole history 2 of 2 copies", "[aria-label='Copies']")
    dashboard.wait_for_refusal("Fail over to latest", "The operator role does not allow this.")
    dashboard.wait_for_refusal("Close image", "An operator can close only their own images.")
    dashboard.click_button("Open test image")
    dashboard.find_element("dialog input[name=expires]").send_keys("2h\n")
    dashboard.click_button("Close", "dialog")
    dashboard.wait_for_text("Opened by olga\nExpires in 2 h", "article")
    dashboard.click_button("Close image", "article[contains(., 'olga')]")
    dashboard.click_button("Close image", "dialog")
    wait_until(lambda: dashboard.get_texts("article strong") == [admin_image], "the closing")
