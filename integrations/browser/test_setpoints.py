"""A setpoint has the value, the aircraft and the order that the operator meant."""

import time

import pytest
from playwright.sync_api import expect

from browser.operations import enter_text, expect_dialog_close, open_aircraft
from fleet import wait_until

in_both_browsers = pytest.mark.parametrize("browser_profile", ["chromium de-DE", "firefox en-US"])

INVALID_TEXTS = {
    "Heading (°)": ["22,5", "27O", "1e2", "0x5A", "9 0", "90.", "--90"],
    "Altitude (m)": ["3.5km", "3,500", "3.500", "3 500", "3'500", "9000 ft", "Infinity"],
    "Airspeed (m/s)": ["250 kt", "1.5.0"],
}


def list_commands(fleet):
    return fleet.send_request("commands")["commands"]


def wait_for_altitude_setpoint(fleet, altitude_m, aircraft=0):
    wait_until(
        lambda: fleet.send_request(f"aircraft/{aircraft}")["setpoints"]["altitude_m"] == altitude_m,
        f"an altitude setpoint of {altitude_m} m",
    )


def select_all_aircraft(fleet, page):
    page.goto(fleet.url)
    page.get_by_text("Send a setpoint to 0 selected aircraft").click()
    expect(page.get_by_label("Select aircraft 0")).to_be_visible()
    page.get_by_role("button", name="Select matches").click()


def test_setpoint_is_sent_under_the_shown_id_and_plotted(fleet, page):
    page.goto(f"{fleet.url}/#/aircraft/0")
    command_id = page.locator("#next-id").inner_text()
    page.get_by_label("Altitude (m)").fill("3250")
    page.get_by_role("button", name="Set altitude").click()
    expect(page.locator("[data-field=altitude_m]")).to_contain_text("setpoint 3250 m")
    assert fleet.send_request(f"commands/{command_id}")["value"] == 3250


@pytest.mark.parametrize("browser_profile", ["chromium en-US", "chromium de-DE", "firefox en-US", "firefox de-DE"])
def test_ambiguous_or_out_of_range_text_gets_a_message_and_sends_nothing(fleet, page):
    open_aircraft(page, fleet.url)
    for label, texts in INVALID_TEXTS.items():
        for text in texts:
            enter_text(page, label, text)
            expect(page.locator("#setpoint-error")).to_contain_text(f'not sent: "{text}"')
            expect(page.get_by_label(label)).to_have_value(text)
    enter_text(page, "Altitude (m)", "35000")
    expect(page.locator("#setpoint-error")).to_contain_text("35000 is outside the range of")

    enter_text(page, "Heading (°)", " 092.5 ")
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert [command["value"] for command in list_commands(fleet)] == [92.5]


@in_both_browsers
def test_large_change_is_confirmed_first(fleet, page):
    open_aircraft(page, fleet.url)
    enter_text(page, "Heading (°)", "27")
    dialog = page.get_by_role("dialog", name="Set the heading of aircraft 0 to 27°?")
    expect(dialog).to_contain_text("−63° from the current setpoint of 90°")
    with expect_dialog_close(page):
        page.keyboard.press("Enter")
    expect(dialog).to_be_hidden()
    expect(page.get_by_label("Heading (°)")).to_have_value("27")

    enter_text(page, "Heading (°)", "350")
    expect(page.get_by_role("dialog")).to_contain_text("−100°")
    page.get_by_role("button", name="Send").click()
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert [command["value"] for command in list_commands(fleet)] == [350]


@in_both_browsers
def test_p3_latest_of_the_setpoints_sent_to_a_stalled_gateway_is_flown(fleet, page):
    open_aircraft(page, fleet.url)
    with fleet.pause_processes(0, "gateway"):
        enter_text(page, "Altitude (m)", "3100")
        time.sleep(1)
        enter_text(page, "Altitude (m)", "3200")
        time.sleep(0.5)
    expect(page.locator(".submissions .badge:is(.executed, .refused, .rejected)")).to_have_count(2)
    expect(page.locator(".submissions li", has_text="3200 m")).to_contain_text("executed")
    wait_for_altitude_setpoint(fleet, 3200)


@in_both_browsers
def test_p3_delayed_setpoint_cannot_undo_a_later_one(fleet, page):
    open_aircraft(page, fleet.url)
    # The first submission times out in the page, and stays in the network until `deliverRequest` is called.
    page.evaluate("""() => {
        const sendRequest = window.fetch;
        window.fetch = (url, options) => {
            if (JSON.parse(options.body ?? "{}").value !== 3100) return sendRequest(url, options);
            window.deliverRequest = () => sendRequest(url, {...options, signal: null}).then(reply => reply.status);
            return Promise.reject(new Error("timeout"));
        };
    }""")
    enter_text(page, "Altitude (m)", "3100")
    expect(page.get_by_role("button", name="Retry")).to_be_visible()
    enter_text(page, "Altitude (m)", "3200")
    expect(page.locator(".submissions .badge")).to_have_text(["executed", "unknown"])
    expect(page.get_by_role("button", name="Retry")).to_have_count(0)

    assert page.evaluate("window.deliverRequest()") == 200
    expect(page.locator(".submissions .badge")).to_have_text(["executed", "refused"])
    wait_for_altitude_setpoint(fleet, 3200)


def test_setpoint_for_several_aircraft_has_an_outcome_for_each(fleet, page):
    page.goto(fleet.url)
    page.get_by_text("Send a setpoint to 0 selected aircraft").click()
    enter_text(page, "Altitude (m)", "3100")
    expect(page.locator("#setpoint-error")).to_contain_text("no aircraft is selected")
    page.get_by_label("Select aircraft 1").check()
    enter_text(page, "Altitude (m)", "3100")
    page.get_by_role("button", name="Send", exact=True).click()
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert [command["aircraft"] for command in list_commands(fleet)] == [1]

    page.get_by_role("button", name="Select matches").click()
    expect(page.get_by_label("Select aircraft 0")).to_be_checked()
    with fleet.pause_processes(1, "channel:0", "channel:1"):
        expect(page.locator("tr[data-aircraft='1']")).to_contain_text("safe state")
        enter_text(page, "Altitude (m)", "3200")
        expect(page.get_by_role("dialog", name="Set the altitude of 2 aircraft to 3200 m?")).to_contain_text("0, 1")
        page.get_by_role("button", name="Send", exact=True).click()
        expect(page.locator(".submissions .badge")).to_have_text(["refused", "executed"])
    expect(page.locator(".outcomes")).to_contain_text("1 executed, 1 refused")
    wait_for_altitude_setpoint(fleet, 3200)
    wait_for_altitude_setpoint(fleet, 3100, aircraft=1)


@in_both_browsers
def test_refusal_in_a_group_stays_until_it_is_dismissed(fleet, page):
    select_all_aircraft(fleet, page)
    fleet.send_request("aircraft/1/commands?wait_ms=20000", {"id": "slow", "action": "set-airspeed", "value": 106})
    enter_text(page, "Altitude (m)", "3900")
    page.get_by_role("button", name="Send", exact=True).click()
    expect(page.locator(".summaries")).to_contain_text("set-altitude 3900 m: 1 executed, 1 refused")
    enter_text(page, "Heading (°)", "95")
    page.get_by_role("button", name="Send", exact=True).click()
    expected = ["set-heading 95°: 2 executed", "set-altitude 3900 m: 1 executed, 1 refused"]
    expect(page.locator(".summaries p")).to_contain_text(expected)

    page.reload()
    page.get_by_text("(1 not confirmed as executed)").click()
    expect(page.locator(".submissions .badge")).to_have_text(["executed", "executed", "refused"])
    page.get_by_role("button", name="Dismiss all").click()
    expect(page.locator(".submissions .badge")).to_have_text(["executed", "executed"])


@in_both_browsers
def test_empty_value_and_large_change_for_a_group_get_a_message(fleet, page):
    select_all_aircraft(fleet, page)
    enter_text(page, "Altitude (m)", " ")
    expect(page.locator("#setpoint-error")).to_contain_text("Altitude not sent: the field is empty")
    enter_text(page, "Altitude (m)", "3500")
    expect(page.get_by_role("dialog")).to_contain_text("Aircraft 0, 1.")
    expect(page.get_by_role("dialog")).not_to_contain_text("large")
    page.get_by_role("button", name="Back").click()
    enter_text(page, "Altitude (m)", "350")
    expect(page.get_by_role("dialog")).to_contain_text("for 2 of 2 aircraft")
    expect(page.get_by_role("dialog")).to_contain_text("−2650 m from the current setpoint of 3000 m")
    assert list_commands(fleet) == []


def test_double_click_sends_one_setpoint_and_shows_no_error(fleet, page):
    open_aircraft(page, fleet.url)
    page.get_by_label("Altitude (m)").fill("3200")
    page.get_by_role("button", name="Set altitude").dblclick()
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert page.locator("#setpoint-error").text_content() == ""
