"""The command history."""

import datetime
import time

import pytest
from playwright.sync_api import expect

from browser.operations import reload_page

in_both_browsers = pytest.mark.parametrize("browser_profile", ["chromium de-DE", "firefox de-DE"])


def send_heading(fleet, command_id, aircraft=0):
    body = {"id": command_id, "action": "set-heading", "value": 95}
    return fleet.send_request(f"aircraft/{aircraft}/commands?wait_ms=20000", body)


def test_id_with_html_is_shown_as_text_and_can_be_searched(fleet, page):
    html_id = '<img src=x onerror=alert(1)><b>"a&b"</b>/?#%'
    for command_id in (html_id, "plain"):
        fleet.send_request("aircraft/0/commands", {"id": command_id, "action": "set-heading", "value": 95})
    page.goto(f"{fleet.url}/#/commands")
    expect(page.locator("tbody code")).to_have_text(["plain", html_id])
    assert page.locator("tbody img, tbody b").count() == 0
    page.get_by_label("ID starts with").fill(html_id[:36])
    expect(page.locator("tbody code")).to_have_text([html_id])


def test_history_pages_through_older_commands(fleet, page):
    for index in range(52):
        fleet.send_request("aircraft/0/commands", {"id": f"page-{index}", "action": "set-heading", "value": 95})
    page.goto(f"{fleet.url}/#/commands")
    page.get_by_role("button", name="Older").click()
    expect(page.locator("tbody code")).to_have_text(["page-1", "page-0"])
    page.reload()
    expect(page.locator("tbody code")).to_have_text(["page-1", "page-0"])
    page.get_by_role("button", name="Newer").click()
    expect(page.locator("tbody code")).to_have_count(50)


def test_cancelled_command_never_executes(fleet, page):
    page.goto(f"{fleet.url}/#/commands")
    with fleet.pause_processes(0, "controller:0", "controller:1"):
        fleet.send_request("aircraft/0/commands", {"id": "a/b?c#%", "action": "release-cargo", "ttl_ms": 120_000})
        page.get_by_role("button", name="Cancel").click()
        expect(page.locator("tbody tr")).to_contain_text("its device has closed it")
    expect(page.locator("tbody .badge")).to_have_text("cancelled")
    expect(page.locator("tbody tr")).to_contain_text("Cancelled by loopback before it executed")
    fleet.wait_until_flying()
    assert fleet.list_executed_ids("actuator:cargo") == []


def test_cancellation_without_an_operator_is_not_attributed_to_the_gateway(fleet, page):
    send_heading(fleet, "fetched")
    history = fleet.send_request("commands")
    history["commands"][0] |= {"state": "refused", "cancel_requested": True, "cancelled_by": None}
    page.route("**/v1/commands?*", lambda route: route.fulfill(json=history))
    page.goto(f"{fleet.url}/#/commands")
    expect(page.locator("tbody tr")).to_contain_text("Cancelled before it executed")


def test_history_of_a_recovering_gateway_is_shown_at_once_with_a_notice(fleet, page):
    fleet.send_request("aircraft/0/commands?wait_ms=20000", {"id": "drop", "action": "release-cargo"})
    history = fleet.send_request("commands") | {"incomplete_aircraft": [0]}

    def answer_without_wait(route):
        route.fulfill(json=history) if route.request.headers.get("prefer") == "wait=0" else route.abort()

    page.route("**/v1/commands?*", answer_without_wait)
    page.goto(f"{fleet.url}/#/aircraft/0")
    expect(page.locator("main")).to_contain_text("commands may be missing")
    page.locator("button[name=hazard][value=release-cargo]").click()
    for text in ("already executed", "an earlier execution may be missing"):
        expect(page.locator("#confirm-dialog")).to_contain_text(text)


def test_filters_ignore_spaces_and_letter_case_and_survive_a_reload(fleet, page):
    for command_id, aircraft in (("Turn-a", 0), ("Turn-b", 1), ("other", 1)):
        send_heading(fleet, command_id, aircraft)
    page.goto(f"{fleet.url}/#/commands")
    for label, text in (("ID starts with", " tURN "), ("Aircraft", " 1 "), ("Operator", "LoopBack ")):
        page.locator("main").get_by_label(label).fill(text)
    page.get_by_label("State").select_option("executed")
    expect(page.locator("tbody code")).to_have_text(["Turn-b"])
    page.reload()
    expect(page.get_by_label("State")).to_have_value("executed")
    expect(page.locator("tbody code")).to_have_text(["Turn-b"])


def test_time_filter_includes_both_limits_and_names_invalid_text(fleet, page):
    time_s = send_heading(fleet, "turn")["stages"][0]["time_unix_us"] // 1_000_000
    page.goto(f"{fleet.url}/#/commands")
    for since_s, until_s, expected_ids in ((0, 0, ["turn"]), (1, 9, []), (-9, 9, ["turn"]), (-9, -1, [])):
        for label, offset_s in (("From (UTC)", since_s), ("To (UTC)", until_s)):
            page.get_by_label(label).fill(f"{datetime.datetime.fromtimestamp(time_s + offset_s, datetime.UTC):%F %T}")
        expect(page.locator("tbody code")).to_have_text(expected_ids)
    page.get_by_label("From (UTC)").fill("2027-02-30")
    expect(page.locator("main")).to_contain_text('Invalid filter: "2027-02-30" is not a time')
    expect(page.locator("#connection-error")).to_be_hidden()


def test_device_failure_and_a_later_binding_are_explained(fleet, page):
    template = send_heading(fleet, "turn")
    failed = template | {"id": "failed", "state": "failed", "reason": None}
    delayed = template | {"id": "delayed", "first_bound_frame": 1000, "bound_frame": 1151}
    page.route("**/v1/commands*", lambda route: route.fulfill(json={"commands": [failed, delayed], "next": None}))
    page.goto(f"{fleet.url}/#/commands")
    expect(page.locator("tr[data-id=failed]")).to_contain_text("The device reported a failure")
    expect(page.locator("tr[data-id=delayed]")).to_contain_text("Delayed by 151 frames: first bound to frame 1000")
    expect(page.get_by_role("button", name="Cancel")).to_have_count(0)


def test_new_command_does_not_move_the_row_under_the_pointer(fleet, page):
    send_heading(fleet, "first")
    page.goto(f"{fleet.url}/#/commands")
    page.locator("tr[data-id=first]").hover()
    send_heading(fleet, "second")
    expect(page.locator(".order-notice")).to_contain_text("Leave the table")
    expect(page.locator("tbody code")).to_have_text(["first"])
    page.mouse.move(0, 0)
    expect(page.locator("tbody code")).to_have_text(["second", "first"])


@in_both_browsers
def test_cancellation_is_repeated_until_the_gateway_replies(fleet, page):
    page.goto(f"{fleet.url}/#/commands")
    with fleet.pause_processes(0, "controller:0", "controller:1"):
        fleet.send_request("aircraft/0/commands", {"id": "drop", "action": "release-cargo", "ttl_ms": 120_000})
        expect(page.get_by_role("button", name="Cancel")).to_be_visible()
        with fleet.pause_processes(0, "gateway"):
            page.get_by_role("button", name="Cancel").click()
            expect(page.locator(".history > .alert")).to_contain_text("no reply from the gateway. Retrying.")
            time.sleep(1)
        expect(page.locator("tbody tr")).to_contain_text("its device has closed it")
    expect(page.locator("tbody .badge")).to_have_text("cancelled")
    expect(page.locator(".history > .alert")).to_be_hidden()
    fleet.wait_until_flying()
    assert fleet.list_executed_ids("actuator:cargo") == []


@in_both_browsers
def test_invalid_filter_in_the_url_names_the_expected_values(fleet, page):
    for route, expected in {
        "commands?state=cancelled": "lost, unknown (a cancelled command is refused or lost)",
        "commands?action=drop": 'action is "drop"; expected one of set-altitude,',
        "events?kind=crash": 'kind is "crash"; expected one of safe_state_entered,',
        "commands?before=x": '"x" is not a page position',
    }.items():
        page.goto(f"{fleet.url}/#/{route}")
        expect(page.locator("main .alert.warning")).to_contain_text(expected)


def test_search_finds_an_id_that_starts_with_a_space(fleet, page):
    for command_id in (" indented", "other"):
        send_heading(fleet, command_id, 0)
    page.goto(f"{fleet.url}/#/commands")
    page.get_by_label("ID starts with").fill(" indented")
    reload_page(page)
    expect(page.locator("tbody tr")).to_have_attribute("data-id", " indented")
