"""The command line, the API's description and the console's controls all follow the dictionary."""

import json

from playwright.sync_api import Page, expect

from browser.operations import open_aircraft, send_hazard
from fleet import Fleet


def test_command_line_prints_the_dictionary_that_the_gateway_serves(fleet: Fleet) -> None:
    dictionary = fleet.send_request("dictionary")
    assert json.loads(fleet.run_subcommand("dictionary")) == dictionary
    help_text, status = fleet.run_subcommand("uplink", "--help"), fleet.send_request("aircraft/0")
    assert all(action["name"] in help_text for action in dictionary["actions"])
    assert {field["name"] for field in dictionary["sensor_fields"]} == set(status["samples"])
    assert {action["setpoint"]["field"] for action in dictionary["actions"] if action["setpoint"]} == set(
        status["setpoints"]
    )


def test_console_has_the_controls_of_another_dictionary(fleet: Fleet, page: Page) -> None:
    dictionary = fleet.send_request("dictionary")
    altitude, *_, cut = dictionary["actions"]
    parachute = cut | {"name": "deploy-parachute", "label": "Deploy parachute", "supersedes": []}
    page.route("**/v1/dictionary", lambda route: route.fulfill(json=dictionary | {"actions": [altitude, parachute]}))
    open_aircraft(page, fleet.url)
    expect(page.locator(".controls .actions button")).to_have_text(["Set", "Deploy parachute"])
    expect(page.locator(".plot h2")).to_have_text(["Altitude"])
    with page.expect_request(lambda request: "deploy-parachute" in (request.post_data or "")):
        send_hazard(page, "Deploy parachute")
