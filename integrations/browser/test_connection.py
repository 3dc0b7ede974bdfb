"""The gateway's clock, a TLS proxy, and the change to another replica."""

import os
import signal
import time

import pytest
from playwright.sync_api import expect
from proxy import run_proxy

from browser.operations import add_token, confirm_release, enter_text, get_release_button, open_aircraft


@pytest.fixture
def protected_fleet(stopped_fleet):
    stopped_fleet.token = add_token(stopped_fleet, "day", "hazardous")
    stopped_fleet.start_processes()
    return stopped_fleet


@pytest.mark.parametrize("clock_error_s", [-3600, 3600])
def test_issue_time_is_the_gateways_and_only_the_first_attempt_calls_the_id_new(fleet, page, clock_error_s):
    bodies = []

    def drop_first_request(route):
        bodies.append(route.request.post_data_json)
        route.abort() if len(bodies) == 1 else route.continue_()

    page.clock.set_system_time(time.time() + clock_error_s)
    page.route("**/v1/aircraft/0/commands", drop_first_request)
    start_ms = time.time() * 1000
    open_aircraft(page, fleet.url)
    enter_text(page, "Heading (°)", "95")
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert start_ms <= bodies[0]["issued_at_ms"] <= time.time() * 1000
    assert bodies == [bodies[0] | {"is_new_id": True}, bodies[0] | {"is_new_id": False}]


@pytest.mark.parametrize("browser_profile", ["chromium en-US", "firefox de-DE"])
def test_console_works_under_a_path_of_a_tls_proxy(protected_fleet, page, tmp_path):
    with run_proxy(tmp_path / "proxy", protected_fleet.url, use_tls=True, path_prefix="/gerrow") as proxy:
        page.goto(f"{proxy.url}/#/aircraft/0")
        enter_text(page, "Operator token", protected_fleet.token)
        get_release_button(page).click()
        command_id = confirm_release(page, 0)
        expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert protected_fleet.list_executed_ids("actuator:cargo") == [command_id]


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_p2_command_goes_through_another_replica_once(protected_fleet, page, tmp_path, fault):
    # Two proxies of one gateway act as the replicas.
    fleet = protected_fleet
    directives = "proxy_hide_header Content-Security-Policy; add_header Access-Control-Allow-Origin * always;"
    with (
        run_proxy(tmp_path / "first", fleet.url, use_tls=False, directives=directives) as first,
        run_proxy(tmp_path / "second", fleet.url, use_tls=False, directives=directives) as second,
    ):
        description = fleet.send_request("gateway") | {"replicas": [first.url, second.url]}
        page.route(
            "**/v1/gateway", lambda route: route.fulfill(json=description | {"time_unix_ms": time.time() * 1000})
        )
        page.goto(f"{first.url}/#/aircraft/0")
        enter_text(page, "Operator token", fleet.token)
        get_release_button(page).click()
        os.kill(first.pid, fault)
        command_id = confirm_release(page, 0)
        expect(page.locator(".submissions .badge")).to_have_text("executed")
        expect(page.locator("#connection-error")).to_be_hidden()
        page.get_by_role("button", name="Sign out").click()
        expect(page).to_have_url(f"{second.url}/#/aircraft/0")
    assert fleet.list_executed_ids("actuator:cargo") == [command_id]
