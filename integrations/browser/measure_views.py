"""Times the first load of each view of a running gateway, with an empty cache. Exits 1 if one exceeds 1 s."""

import argparse
import statistics
import sys
import time

from playwright.sync_api import Browser, ViewportSize, sync_playwright

from browser.browsers import launch_chromium

LIMIT_MS = 1000
VIEWPORTS: dict[str, ViewportSize] = {"desktop": {"width": 1440, "height": 900}, "phone": {"width": 390, "height": 844}}

# Resolves after the frame that first shows the selector's element, to the time since the navigation's start.
PAINT_SCRIPT = """window.paintTime = new Promise(resolve => new MutationObserver((_, observer) => {
    if (!document.querySelector("SELECTOR")) return;
    observer.disconnect();
    requestAnimationFrame(() => setTimeout(() => resolve(performance.now())));
}).observe(document, {childList: true, subtree: true}))"""


def measure_load_ms(browser: Browser, viewport: ViewportSize, url: str, selector: str) -> float:
    page = browser.new_page(viewport=viewport)
    page.add_init_script(PAINT_SCRIPT.replace("SELECTOR", selector))
    # A new browser context is still starting its own processes.
    page.wait_for_timeout(1000)
    page.goto(url, wait_until="commit")
    time_ms = float(page.wait_for_function("window.paintTime").json_value())
    page.close()
    return time_ms


def run_measurement() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="the gateway, such as http://127.0.0.1:8080")
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    selectors = {
        "": "tbody tr",
        "aircraft/0": ".events tbody tr",
        "commands": "[name=page]",
        "events": "tbody tr",
        "events?aircraft=0&kind=events_lost": "[name=page]",
        time.strftime("aircraft/0?time=%FT%T", time.gmtime()): ".past .plot",
    }
    worst_ms = 0.0
    with sync_playwright() as playwright:
        browser = launch_chromium(playwright)
        for path, selector in selectors.items():
            for name, viewport in VIEWPORTS.items():
                url = f"{arguments.url}/#/{path}"
                times_ms = [measure_load_ms(browser, viewport, url, selector) for _ in range(arguments.repeats)]
                print(f"#/{path} ({name}): median {statistics.median(times_ms):.0f} ms, max {max(times_ms):.0f} ms")
                worst_ms = max(worst_ms, *times_ms)
    return int(worst_ms > LIMIT_MS)


if __name__ == "__main__":
    sys.exit(run_measurement())
