import functools

import pytest
from playwright.sync_api import expect, sync_playwright

from browser.browsers import launch_chromium, launch_firefox
from fleet import TIMEOUT_S

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture(scope="package")
def get_browser():
    launchers = {"chromium": launch_chromium, "firefox": launch_firefox}
    with sync_playwright() as playwright:
        yield functools.cache(lambda name: launchers[name](playwright))


@pytest.fixture
def browser_profile():
    """The browser and its language. A test parametrizes this name to run in others."""
    return "chromium en-US"


@pytest.fixture
def page(get_browser, browser_profile):
    """A page that fails its test on an uncaught exception or a violation of the Content-Security-Policy."""
    name, locale = browser_profile.split()
    errors = []
    # The TLS proxy's certificate is self-signed.
    page = get_browser(name).new_page(locale=locale, viewport={"width": 1280, "height": 800}, ignore_https_errors=True)
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: "Content Security Policy" in message.text and errors.append(message.text))
    yield page
    page.close()
    assert errors == []


@pytest.fixture
def large_fleet(fleet, page):
    """The 400 statuses that the page gets in place of the fleet's, for the test to change."""
    template = fleet.send_request("aircraft")["aircraft"][0]
    aircraft = [template | {"number": number} for number in range(400)]
    page.route("**/v1/aircraft", lambda route: route.fulfill(json={"aircraft": aircraft}))
    return aircraft
