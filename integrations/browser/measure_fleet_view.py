"""Times the fleet view: its first load, and the delay until it shows a lost channel. Exits 1 if either exceeds 1 s."""

import argparse
import os
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

from playwright.sync_api import Browser, sync_playwright

from browser.browsers import launch_chromium
from fleet import Fleet

LIMIT_MS = 1000


def measure_view(browser: Browser, fleet: Fleet, aircraft: int) -> tuple[float, float]:
    """Returns both times in ms, for a page with an empty cache. Each ends after the frame that shows the change."""
    page = browser.new_page(viewport={"width": 1440, "height": 900})

    def measure_until_painted(start_s: float, selector: str) -> float:
        page.wait_for_function("selector => document.querySelector(selector)", arg=selector)
        page.evaluate("new Promise(resolve => requestAnimationFrame(() => setTimeout(resolve)))")
        return (time.monotonic() - start_s) * 1000

    start_s = time.monotonic()
    page.goto(fleet.url)
    load_ms = measure_until_painted(start_s, "tbody tr")
    # The delay depends on the phases of the heartbeats and of the page's polling.
    page.wait_for_timeout(random.uniform(500, 1500))
    # A killed channel would be restarted at once; a stopped one stays lost.
    with fleet.pause_processes(aircraft, "channel:1"):
        selector = f"tr[data-aircraft='{aircraft}'] .silent[title^='channel:1']"
        loss_ms = measure_until_painted(time.monotonic(), selector)
    page.close()
    return load_ms, loss_ms


def run_measurement() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath, help="path of gerrow")
    parser.add_argument("--aircraft", type=int, default=400)
    parser.add_argument("--repeats", type=int, default=10)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as data_directory, sync_playwright() as playwright:
        browser = launch_chromium(playwright)
        fleet = Fleet(arguments.binary, Path(data_directory), arguments.aircraft)
        try:
            fleet.start_processes()
            numbers = random.choices(range(arguments.aircraft), k=arguments.repeats)
            samples = [measure_view(browser, fleet, aircraft) for aircraft in numbers]
        finally:
            fleet.stop_processes()
    for name, times_ms in zip(("load", "lost channel"), zip(*samples, strict=True), strict=True):
        print(f"{name}: median {statistics.median(times_ms):.0f} ms, max {max(times_ms):.0f} ms")
    return int(max(map(max, samples)) > LIMIT_MS)


if __name__ == "__main__":
    sys.exit(run_measurement())
