"""The dashboard's dialogs and permissions for images, bookmarks and rollbacks, in headless Chromium."""

import pytest

from harness import CommandError, connect_nbd, hash_volumes, run_tidemark, wait_until
from harness.dashboard import write_blocks
from harness.https import issue_certificate, write_client_config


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


def test_operations_use_only_the_point_that_the_text_field_shows(cluster, dashboard):
    first_point, second_point = [cluster.create_bookmark(name)["point"] for name in ["first", "second"]]
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.click_button("first", "section[@aria-label='Bookmarks']")
    dashboard.wait_for_text(f"Point {first_point} at", "#selection")
    field = dashboard.find_element("input[name=when]")
    field.send_keys("second")
    for label in ["Open test image", "Roll back to this point", "Fail over to this point"]:
        assert not dashboard.find_button(label).is_enabled()
    dashboard.click_button("Go")
    dashboard.wait_for_text(f"Point {second_point} at", "#selection")

    dashboard.click_button("first", "section[@aria-label='Bookmarks']")
    dashboard.wait_for_text(f"Point {first_point} at", "#selection")
    assert field.get_property("value") == ""
    dashboard.click_button("Roll back to this point")
    dashboard.wait_for_text(f'"first" is point {first_point}', "dialog")


def test_bookmark_that_a_newer_one_hides_has_no_operations(cluster, dashboard):
    for name in ["nightly", "second"]:
        cluster.create_bookmark(name)
    listing = cluster.run_admin_command("bookmark", "list", "group0")
    listing["bookmarks"][0]["name"] = "second"  # As from the other direction.
    dashboard.sign_in(cluster, "#/groups/group0")
    dashboard.wait_for_text("nightly", "section[aria-label='Bookmarks']")
    dashboard.replace_responses({"/v1/groups/group0/bookmarks": listing})
    wait_until(lambda: "nightly" not in str(dashboard.get_texts("section[aria-label='Bookmarks']")), "the new list")
    for label in ["Hold", "Delete"]:
        buttons = dashboard.list_elements("xpath", f"//section[@aria-label='Bookmarks']//button[.='{label}']")
        assert [button.is_enabled() for button in buttons] == [True, False]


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


def test_edited_request_after_an_unknown_outcome_is_another_change(small_cluster, dashboard):
    dashboard.sign_in(small_cluster, "#/groups/group0?at=latest")
    dashboard.click_button("Open test image")
    script = """
        const sendRequest = fetch;
        window.operationIds = [];
        window.fetch = async (path, options) => {
          if (options.method !== "POST") return sendRequest(path, options);
          operationIds.push(JSON.parse(options.body).operation_id);
          return new Response('{"error": {"code": "unavailable", "message": "an injected error"}}', { status: 503 });
        };"""
    dashboard.driver.execute_script(script)
    for attempt_count, typed_text in enumerate(["1h", "", "30m"], 1):
        dashboard.find_element("dialog input[name=expires]").send_keys(typed_text)
        dashboard.click_button("Open test image", "dialog")
        wait_until(
            lambda: dashboard.driver.execute_script("return operationIds.length") == attempt_count, "the attempt"
        )
        dashboard.wait_for_text("injected error", "dialog")
    first_id, repeated_id, edited_id = dashboard.driver.execute_script("return operationIds")
    assert first_id == repeated_id != edited_id


def test_sign_in_in_another_tab_updates_the_role(small_cluster, dashboard):
    dashboard.sign_in(small_cluster)
    dashboard.wait_for_text("(admin)")
    first_tab = dashboard.driver.current_window_handle
    dashboard.driver.switch_to.new_window("tab")
    dashboard.sign_in(small_cluster, read_only=True)
    dashboard.wait_for_text("(viewer)")
    dashboard.driver.close()
    dashboard.driver.switch_to.window(first_tab)
    dashboard.wait_for_text("(viewer)")
