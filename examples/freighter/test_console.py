"""The console of a fleet of freighters, in a real browser."""

import json
import os

import pytest
from playwright.sync_api import expect

from browser.conftest import browser_profile, get_browser, page  # noqa: F401
from browser.operations import expect_dialog_close, open_aircraft
from fleet import Fleet, wait_until

# The fixtures above are parameters here.
# ruff: noqa: F811


@pytest.fixture
def fleet(tmp_path):
    fleet = Fleet(os.environ["GERROW_BINARY"], tmp_path / "data", aircraft_count=2)
    try:
        fleet.start_processes()
        yield fleet
    finally:
        fleet.stop_processes()


def confirm_command(page, typed_number=None):
    """Returns the dialog's text."""
    dialog = page.locator("#confirm-dialog")
    expect(dialog).to_be_visible()
    text = dialog.inner_text()
    if typed_number is not None:
        dialog.get_by_role("textbox").fill(str(typed_number))
    with expect_dialog_close(page):
        page.locator("#confirm-send").click()
    return text


def send_side(page, action, side):
    form = page.locator(f"form[name={action}]")
    form.get_by_label("Side").select_option(side)
    form.get_by_role("button").click()
    return confirm_command(page, 0)


def list_executions(fleet):
    commands = fleet.send_request("commands?state=executed")["commands"]
    return [(command["action"], command["value"]) for command in reversed(commands)]


def send_route(page, fleet):
    """Returns the waypoints as the editor showed them."""
    page.get_by_role("button", name="Edit route").click()
    canvas = page.locator(".map-canvas")
    box = canvas.bounding_box()
    # The aircraft flies east from the center, and a pixel is 26 m.
    for east, north in (35, 5), (55, 15), (130, 90), (60, 170):
        canvas.click(position={"x": box["width"] / 2 + east, "y": box["height"] / 2 - north})
    page.get_by_label("Airport (ICAO or IATA code)").fill("pamr")
    page.get_by_role("button", name="Add").click()
    page.get_by_label("Altitude of waypoint 2").fill("9000")
    page.get_by_role("button", name="Send route").click()
    expect(page.locator(".route [role=alert]")).to_contain_text("Altitude of waypoint 2: 9000 is outside the range")
    assert fleet.send_request("commands")["commands"] == []
    page.get_by_label("Altitude of waypoint 2").fill("900")
    rows = [
        {
            name: float(page.get_by_label(f"{name} of waypoint {index}").input_value())
            for name in ("latitude", "longitude", "altitude")
        }
        for index in range(5)
    ]
    page.get_by_role("button", name="Send route").click()
    confirm_command(page)
    return rows


def test_dispatcher_gives_an_aircraft_a_route_and_sees_it_follow(fleet, page, tmp_path):
    page.goto(f"{fleet.url}/#/map")
    expect(page.locator(".matches p")).to_have_text("2 aircraft")
    page.get_by_label("Find aircraft").fill("1")
    page.keyboard.press("Enter")
    expect(page.locator(".flight h1 a")).to_have_text("Aircraft 1")
    rows = send_route(page, fleet)
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    expect(page.locator(".route-summary")).to_contain_text("5 waypoints")
    assert fleet.send_request("aircraft/1/tables/route")["rows"] == rows

    page.get_by_role("button", name="Route", exact=True).click()
    assert "from Heading to Route" in confirm_command(page)
    expect(page.locator(".flight dl")).to_contain_text("Flown modeRoute")
    wait_until(lambda: fleet.send_request("aircraft/1")["navigation"]["heading_deg"] < 80, "a turn to the left")
    expect(page.locator(".flight dl")).to_contain_text("Active waypoint2")
    page.screenshot(path=tmp_path / "map.png")


def test_route_file_reaches_the_aircraft_and_an_invalid_row_is_named(fleet, page):
    open_aircraft(page, fleet.url)
    form = page.locator("form[name=set-route]")
    rows = [{"latitude": 61.2, "longitude": -150 + index / 1000, "altitude": 900} for index in range(200)]
    for content, expected in ([*rows[:7], rows[7] | {"altitude": 5}], "row 7"), (rows, "executed"):
        file = {"name": "route.json", "mimeType": "application/json", "buffer": json.dumps(content).encode()}
        form.locator("input").set_input_files(file)
        form.get_by_role("button", name="Set route").click()
        assert f"{len(content)} rows" in confirm_command(page)
        expect(page.locator(".submissions li").first).to_contain_text(expected)
    assert fleet.send_request("aircraft/0/tables/route")["rows"] == rows

    page.get_by_role("link", name="Show on map").click()
    expect(page.locator(".route-summary")).to_contain_text("200 waypoints")
    status = fleet.send_request("aircraft/0")
    status["setpoints"]["route"] = f"lost:{status['setpoints']['route']}"
    page.route("**/v1/aircraft/0", lambda route: route.fulfill(json=status))
    expect(page.locator(".flight")).to_contain_text("The aircraft has lost its route")
    expect(page.locator(".route-summary")).to_contain_text("empty")


def test_settings_have_forms_and_telemetry_has_plots(fleet, page, tmp_path):
    open_aircraft(page, fleet.url)
    form = page.locator("form[name=set-parameters]")
    expect(form.get_by_label("Link timeout (s)")).to_have_value("60")
    form.get_by_label("Max roll").fill("41")
    form.get_by_role("button").click()
    expect(form.get_by_role("alert")).to_contain_text('max roll: "41" is not a number from 10 to 40')
    form.get_by_label("Max roll").fill("25")

    # Another operator's change must survive this one.
    parameters = fleet.send_request("aircraft/0")["setpoints"]["parameters"] | {"link_timeout": 90}
    fleet.send_request("aircraft/0/commands", {"id": "other", "action": "set-parameters", "value": parameters})
    expect(form.get_by_label("Link timeout (s)")).to_have_value("90")
    form.get_by_role("button").click()
    text = confirm_command(page, 0)
    assert "Max roll: from 30° to 25°" in text and "Link timeout" not in text
    expected = parameters | {"max_roll": 25}
    wait_until(lambda: fleet.send_request("aircraft/0")["setpoints"]["parameters"] == expected, "the new parameters")

    for mode, outcome in ("Route", "mode Route needs a route"), ("Return", "executed"):
        page.locator("form[name=set-mode] select").select_option(mode)
        page.get_by_role("button", name="Set mode").click()
        confirm_command(page)
        expect(page.locator(".submissions li").first).to_contain_text(outcome)
    for name in "flown_mode", "distance":
        page.locator(f"button[value='telemetry.{name}']").click()
    expect(page.locator(".plot[data-field=flown_mode] strong")).to_have_text("Return")
    expect(page.locator(".plot[data-field=distance] strong")).to_contain_text(" m")
    page.screenshot(path=tmp_path / "forms.png", full_page=True)


def test_cut_of_the_other_valve_is_no_retry_and_a_retry_keeps_its_side(fleet, page):
    open_aircraft(page, fleet.url)
    page.get_by_role("button", name="Cut fuel valve").click()
    expect(page.locator("form[name=cut-fuel-valve] [role=alert]")).to_contain_text("expected one of Left, Right")

    with fleet.pause_processes(0, "gateway"):
        assert "This is a new command" in send_side(page, "cut-fuel-valve", "Left")
        text = send_side(page, "cut-fuel-valve", "Right")
        assert "Cut fuel valve (side: Right)" in text and "This is a new command" in text
        assert "This retries" in send_side(page, "cut-fuel-valve", "Left")
    expect(page.locator(".submissions .badge.executed")).to_have_count(2)
    # The gateway reads its connections in any order. It refuses an overtaken cut, and the console sends a successor.
    assert page.locator(".submissions .badge:not(.executed)").all_text_contents() in ([], ["refused"])
    assert sorted(value["side"] for _, value in list_executions(fleet)) == ["Left", "Right"]

    send_side(page, "restart-engine", "Left")
    expect(page.locator(".effects .chip")).to_have_text(["Restart engine (side: Left)", "Cut fuel valve (side: Right)"])
