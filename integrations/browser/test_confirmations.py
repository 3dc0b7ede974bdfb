"""Another operator's change while a confirmation is open, on the aircraft of tests/support/courier.rs."""

import pytest
from playwright.sync_api import Page, expect

from fleet import Fleet, wait_until

WAYPOINT = {"latitude": 47, "longitude": 8, "altitude": 900}


@pytest.fixture
def stopped_fleet(stopped_courier: Fleet) -> Fleet:
    return stopped_courier


def execute_command(fleet: Fleet, command_id: str, action: str, value: object) -> None:
    request = {"id": command_id, "action": action, "value": value}
    assert fleet.send_request("aircraft/0/commands?wait_ms=10000", request)["state"] == "executed"


def test_parameter_command_changes_only_what_its_dialog_lists(fleet: Fleet, page: Page) -> None:
    """Bug 984."""

    def get_parameters() -> dict[str, float]:
        return dict(fleet.send_request("aircraft/0")["setpoints"]["parameters"])

    page.goto(f"{fleet.url}/#/aircraft/0")
    form, dialog = page.locator("form[name=set-parameters]"), page.get_by_role("dialog")
    expect(form.get_by_label("Mass")).to_have_value("400")
    form.get_by_label("Mass").fill("500")
    form.get_by_role("button").click()
    dialog.get_by_role("textbox").fill("0")
    execute_command(fleet, "other", "set-parameters", get_parameters() | {"mass": 450, "elevation": 1500})
    expect(dialog.locator("#confirm-text")).to_have_text("Mass: from 450 kg to 500 kg.")
    expect(dialog.get_by_role("button", name="Send")).to_be_disabled()
    dialog.get_by_role("textbox").fill("0")
    dialog.get_by_role("button", name="Send").click()
    wait_until(lambda: get_parameters()["mass"] == 500, "the new mass")
    assert get_parameters()["elevation"] == 1500


def test_route_dialog_warns_of_a_change_while_it_is_open(fleet: Fleet, page: Page) -> None:
    """Bug 984."""
    execute_command(fleet, "first", "set-route", [WAYPOINT])
    page.goto(f"{fleet.url}/#/map?aircraft=0")
    expect(page.locator(".route-summary")).to_contain_text("1 waypoint")
    page.get_by_role("button", name="Edit route").click()
    page.get_by_role("button", name="Send route").click()
    expect(page.get_by_role("dialog")).to_contain_text("the current one (1 waypoint")
    execute_command(fleet, "other", "set-route", [WAYPOINT, WAYPOINT | {"latitude": 48}])
    expect(page.get_by_role("dialog")).to_contain_text("Another command has changed the route")
    expect(page.get_by_role("dialog")).to_contain_text("the current one (2 waypoints")
