import os
import signal
import time

import pytest
from playwright.sync_api import expect

from browser.chromium import launch_chromium
from fleet import TIMEOUT_S, wait_until

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture(scope="module")
def browser():
    with launch_chromium() as browser:
        yield browser


@pytest.fixture
def page(browser):
    """A page that fails its test on an uncaught exception or a violation of the Content-Security-Policy."""
    errors = []
    page = browser.new_page()
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: "Content Security Policy" in message.text and errors.append(message.text))
    yield page
    page.close()
    assert errors == []


def confirm_release(page, aircraft):
    """Returns the command ID that the confirmation shows."""
    dialog = page.get_by_role("dialog", name=f"Release cargo on aircraft {aircraft}?")
    dialog.get_by_role("textbox").fill(str(aircraft))
    command_id = dialog.locator("code").inner_text()
    dialog.get_by_role("button", name="Release cargo").click()
    return command_id


def test_release_needs_a_confirmation_that_names_the_aircraft(fleet, page):
    page.goto(fleet.url)
    page.get_by_role("link", name="Aircraft 1").click()
    release_button = page.locator("main").get_by_role("button", name="Release cargo")
    release_button.click()
    dialog = page.get_by_role("dialog", name="Release cargo on aircraft 1?")
    dialog.get_by_role("textbox").fill("0")
    dialog.get_by_role("textbox").press("Enter")
    expect(dialog.get_by_role("button", name="Release cargo")).to_be_disabled()
    dialog.get_by_role("textbox").fill("1")
    dialog.get_by_role("button", name="Back").click()
    expect(dialog).to_be_hidden()
    assert fleet.send_request("commands")["commands"] == []

    release_button.click()
    command_id = confirm_release(page, 1)
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    expect(page.locator(f"tr[data-id='{command_id}'] .stage").last).to_contain_text("executed +")
    assert fleet.send_request(f"commands/{command_id}")["aircraft"] == 1

    # A dismissed dialog must not inherit the previous confirmation.
    release_button.click()
    page.keyboard.press("Escape")
    expect(dialog).to_be_hidden()
    assert fleet.list_executed_ids("actuator:cargo") == [command_id]


def test_setpoint_is_sent_under_the_shown_id_and_plotted(fleet, page):
    page.goto(f"{fleet.url}/#/aircraft/0")
    command_id = page.locator("#next-id").inner_text()
    page.get_by_label("Altitude (m)").fill("3250")
    page.get_by_role("button", name="Set altitude").click()
    expect(page.locator("[data-field=altitude_m]")).to_contain_text("setpoint 3250 m")
    assert fleet.send_request(f"commands/{command_id}")["value"] == 3250


def test_p2_timeout_is_unknown_and_the_retry_reuses_the_id_after_a_reload(fleet, page):
    def drop_reply(route):
        route.fetch()
        route.abort()

    page.route("**/v1/aircraft/0/commands", drop_reply)
    page.route("**/v1/commands/*", lambda route: route.abort())
    page.goto(f"{fleet.url}/#/aircraft/0")
    release_button = page.locator("main").get_by_role("button", name="Release cargo")
    release_button.click()
    command_id = confirm_release(page, 0)
    expect(page.locator(".submissions .badge")).to_have_text("unknown")
    wait_until(lambda: fleet.send_request(f"commands/{command_id}")["state"] == "executed", "the execution")

    page.unroute("**/v1/aircraft/0/commands")
    page.reload()
    expect(page.locator(".submissions .badge")).to_have_text("unknown")
    release_button.click()
    assert confirm_release(page, 0) == command_id
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert fleet.list_executed_ids("actuator:cargo") == [command_id]


def test_paused_gateway_marks_the_data_stale_and_the_command_unknown(fleet, page):
    page.goto(f"{fleet.url}/#/aircraft/0")
    expect(page.locator("h1")).to_contain_text("flying")
    with fleet.pause_processes(0, "gateway"):
        page.locator("main").get_by_role("button", name="Release cargo").click()
        confirm_release(page, 0)
        expect(page.locator(".submissions .badge")).to_have_text("unknown")
        expect(page.locator("#connection-error")).to_contain_text("no reply from the gateway. The data below is from")
    expect(page.locator("#connection-error")).to_be_hidden()


def test_killed_channel_is_shown_first(fleet, page):
    page.goto(fleet.url)
    first_row = page.locator("tbody tr").first
    expect(first_row).to_contain_text("Aircraft 0")
    os.kill(fleet.get_pid(1, "channel:2"), signal.SIGKILL)
    expect(first_row).to_contain_text("channel:2 restarted")
    expect(first_row).to_contain_text("Aircraft 1")


def test_p5_lost_channels_raise_a_warning_and_then_show_the_safe_state(fleet, page):
    page.goto(fleet.url)
    with fleet.pause_processes(1, "channel:0"):
        expect(page.locator("tbody tr:first-child.warning[data-aircraft='1']")).to_contain_text("2/3")
        with fleet.pause_processes(1, "channel:1"):
            expect(page.locator("tbody tr:first-child.critical[data-aircraft='1']")).to_contain_text("safe state")
            page.get_by_role("link", name="Aircraft 1").click()
            expect(page.locator("[data-process='channel:0'] rect.unreported")).to_have_count(64)
            expect(page.locator("[data-process='actuator:surfaces'] rect.absent")).to_have_count(63)
    expect(page.locator("h1")).to_contain_text("flying")
    expect(page.locator("[data-process='channel:0'] rect.present").first).to_be_visible()


def test_f1_short_pause_raises_no_alert(fleet, page):
    page.goto(fleet.url)
    expect(page.locator("tbody tr.none")).to_have_count(2)
    with fleet.pause_processes(1, "channel:0"):
        time.sleep(0.03)
    for _ in range(30):
        assert page.locator("tbody tr.none").count() == 2
        page.wait_for_timeout(50)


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
    page.get_by_role("button", name="Newer").click()
    expect(page.locator("tbody code")).to_have_count(50)


def test_cancelled_command_never_executes(fleet, page):
    page.goto(f"{fleet.url}/#/commands")
    with fleet.pause_processes(0, "controller:0", "controller:1"):
        fleet.send_request("aircraft/0/commands", {"id": "a/b?c#%", "action": "release-cargo", "ttl_ms": 120_000})
        page.get_by_role("button", name="Cancel").click()
        expect(page.locator("tbody .badge.refused, tbody .badge.lost")).to_be_visible()
    expect(page.locator("tbody tr")).to_contain_text("cancellation requested by loopback")
    fleet.wait_until_flying()
    assert fleet.list_executed_ids("actuator:cargo") == []


def test_token_is_requested_and_its_rights_apply(stopped_fleet, page):
    fleet = stopped_fleet
    token_file = str(fleet.data_directory / "tokens.json")
    fleet.token = fleet.run_subcommand("token", "add", "ada", "--rights", "command", "--token-file", token_file).strip()
    fleet.start_processes()
    page.goto(f"{fleet.url}/#/aircraft/0")
    page.get_by_label("Operator token").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_role("dialog")).to_contain_text("unknown or revoked")
    page.get_by_label("Operator token").fill(fleet.token)
    page.keyboard.press("Enter")

    expect(page.locator("main").get_by_role("button", name="Release cargo")).to_be_disabled()
    page.get_by_label("Heading (°)").fill("100")
    page.keyboard.press("Enter")
    expect(page.locator("tbody tr", has_text="executed")).to_contain_text("ada")
    fleet.run_subcommand("token", "revoke", "ada", "--token-file", token_file)
    expect(page.get_by_role("dialog")).to_contain_text("unknown or revoked")


def test_large_fleet_shows_the_worst_rows_and_the_rest_on_request(fleet, page):
    template = fleet.send_request("aircraft")["aircraft"][0]
    aircraft = [template | {"number": number, "alert": "warning" if number == 399 else "none"} for number in range(400)]
    page.route("**/v1/aircraft", lambda route: route.fulfill(json={"aircraft": aircraft}))
    page.goto(fleet.url)
    expect(page.locator("tbody tr")).to_have_count(40)
    expect(page.locator("tbody tr").first).to_contain_text("Aircraft 399")
    page.get_by_role("button", name="Show all 400 aircraft").click()
    expect(page.locator("tbody tr")).to_have_count(400)
