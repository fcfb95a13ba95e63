"""The page object and the steps that the dashboard's tests share."""

import contextlib
import json
import os
from typing import Any

from selenium.common import exceptions

from .cluster import Cluster
from .commands import Json
from .volumes import connect_nbd
from .waiting import wait_until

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
    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def sign_in(self, cluster: Cluster, fragment: str = "", **options: object) -> None:
        self.driver.get(cluster.run_admin_command("dashboard", **options)["url"] + fragment)

    def get_texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)"
        return list(self.driver.execute_script(script, selector))

    def wait_for_text(self, text: str, selector: str = "body") -> None:
        try:
            wait_until(lambda: any(text in content for content in self.get_texts(selector)), f"{text!r} in {selector}")
        except TimeoutError as error:
            error.add_note(f"page: {self.get_texts('body')}")
            raise

    def list_elements(self, strategy: str, selector: str) -> list[Any]:
        return list(self.driver.find_elements(strategy, selector))

    def find_element(self, selector: str) -> Any:
        return wait_until(lambda: self.list_elements("css selector", selector), selector)[0]

    def find_button(self, label: str, scope: str = "main") -> Any:
        return wait_until(lambda: self.list_elements("xpath", f"//{scope}//button[.='{label}']"), label)[0]

    def click_element(self, selector: str, strategy: str = "css selector") -> Any:
        """Delivers exactly one click, and returns the element. A poll of the page can move, disable or replace it."""

        def attempt_click() -> Any:
            elements = self.driver.find_elements(strategy, selector)
            with contextlib.suppress(
                exceptions.ElementClickInterceptedException, exceptions.StaleElementReferenceException
            ):
                if elements and elements[0].is_enabled():
                    self.driver.execute_script(CLICK_FILTER_SCRIPT, elements[0])
                    elements[0].click()
                    return None if self.driver.execute_script("return window.isClickPending") else elements[0]

        return wait_until(attempt_click, f"a click on {selector}")

    def click_button(self, label: str, scope: str = "main") -> None:
        self.click_element(f"//{scope}//button[.='{label}']", "xpath")

    def wait_for_refusal(self, label: str, reason: str, scope: str = "main") -> None:
        self.wait_for_text(reason, ".refusal")
        button = self.find_button(label, scope)
        assert not button.is_enabled(), f"button label={label!r} is enabled"
        title = button.get_attribute("title")
        assert reason in title, f"title={title!r} of button label={label!r} lacks reason={reason!r}"

    def set_viewport(self, width: int, height: int) -> None:
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def is_in_viewport(self, element: Any) -> bool:
        script = "const box = arguments[0].getBoundingClientRect(); return box.top > -1 && box.bottom < innerHeight + 1"
        return bool(self.driver.execute_script(script, element))

    def replace_responses(self, bodies_by_path: Json) -> None:
        script = """
            const [bodies, sendRequest] = [JSON.parse(arguments[0]), fetch];
            window.fetch = async (path, options) =>
              path in bodies ? Response.json(bodies[path]) : sendRequest(path, options);"""
        self.driver.execute_script(script, json.dumps(bodies_by_path))

    def follow_link(self, text: str, scope: str = "body") -> None:
        self.click_element(f"//{scope}//a[.='{text}']", "xpath")

    def go_to_point(self, when: str) -> None:
        field = self.find_element("input[name=when]")
        field.clear()
        field.send_keys(when + "\n")

    def confirm_action(self, label: str, typed_text: str) -> None:
        assert not self.find_button(label, "dialog").is_enabled(), f"button label={label!r} needs no confirmation"
        self.find_element("dialog input[autocomplete]").send_keys(typed_text)
        self.click_button(label, "dialog")

    def delay_requests(self, path_part: str) -> None:
        """The page's matching requests wait for release_requests."""
        script = """
            const [pathPart, sendRequest] = [arguments[0], fetch];
            const released = new Promise((resolve) => (window.releaseRequests = resolve));
            window.fetch = async (path, options) => {
              if (path.includes(pathPart)) await released;
              return sendRequest(path, options);
            };"""
        self.driver.execute_script(script, path_part)

    def release_requests(self) -> None:
        self.driver.execute_script("releaseRequests()")

    def list_overflowing_texts(self) -> list[str]:
        """The texts of the page and the tables that need horizontal scrolling."""
        script = (
            "return [...document.querySelectorAll('html, dialog, .scroll')]"
            ".filter(e => e.scrollWidth > e.clientWidth).map(e => e.innerText)"
        )
        return list(self.driver.execute_script(script))

    def list_script_errors(self) -> list[Json]:
        """Includes violations of the content security policy, and so any use of an outside resource."""
        return [entry for entry in self.driver.get_log("browser") if entry["source"] != "network"]


def write_blocks(cluster: Cluster, block_count: int) -> None:
    with connect_nbd(cluster.get_volumes()[0]["nbd_uri"]) as handle:
        for index in range(block_count):
            handle.pwrite(os.urandom(4096), index * 4096)
