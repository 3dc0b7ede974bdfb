"""Starts the installed Chromium or Firefox, headless and without background traffic."""

import os
import shutil

from playwright.sync_api import Browser, Playwright

OFFLINE_FLAGS = ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic"]


def find_executable(variable: str, *names: str) -> str:
    path = os.environ.get(variable) or next(filter(None, map(shutil.which, names)), None)
    if not path:
        raise FileNotFoundError(f"{names[0]} is not on PATH; install it or set {variable} to its path")
    return path


def launch_chromium(playwright: Playwright) -> Browser:
    return playwright.chromium.launch(
        executable_path=find_executable("CHROMIUM", "chromium", "chromium-browser"),
        args=[*OFFLINE_FLAGS, "--disable-gpu"],
        # Chromium refuses to start its sandbox as root.
        chromium_sandbox=os.geteuid() != 0,
    )


def launch_firefox(playwright: Playwright) -> Browser:
    # This channel drives an unpatched Firefox through WebDriver BiDi.
    return playwright.firefox.launch(
        channel="moz-firefox",
        executable_path=find_executable("FIREFOX", "firefox-esr", "firefox"),
        firefox_user_prefs={"network.dns.disabled": True},
    )
