"""Headless Chromium, which resolves no name."""

import os
import shutil
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

BROWSER_ARGUMENTS = [
    "--headless",
    "--window-size=1400,1100",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
]


def start_browser(directory: Path) -> Any:
    """Returns the WebDriver, which is a context manager. The profile is in `directory`."""
    options: Any = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True  # The cluster has its own authority.
    for argument in [*BROWSER_ARGUMENTS, f"--user-data-dir={directory / 'browser'}"]:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service(shutil.which("chromedriver") or "chromedriver"), options=options)
