"""The gateway keeps a tab's commands in the operator's order, so that none waits in the tab."""

import os
import signal

import pytest
from playwright.sync_api import Page, Route, expect

from browser.operations import enter_text, open_aircraft, send_hazard
from fleet import Fleet, wait_until

RELEASE, CUT, RESTART = "Release cargo", "Cut fuel valve", "Restart engine"


@pytest.fixture
def dropped_actions(fleet: Fleet, page: Page) -> set[str]:
    """Opens aircraft 0. The submissions of the actions in the set don't reach the gateway."""
    actions: set[str] = set()

    def filter_submission(route: Route) -> None:
        route.abort() if route.request.post_data_json["action"] in actions else route.fallback()

    page.route("**/v1/aircraft/0/commands", filter_submission)
    open_aircraft(page, fleet.url)
    return actions


def expect_states(page: Page, *states: str) -> None:
    """`states` are those of the tab's commands, newest first."""
    expect(page.locator(".submissions .badge")).to_have_text(list(states))


def test_unanswered_release_holds_no_setpoint(fleet: Fleet, page: Page, dropped_actions: set[str]) -> None:
    dropped_actions.add("release-cargo")
    send_hazard(page, RELEASE)
    with page.expect_request(lambda request: "set-heading" in (request.post_data or ""), timeout=2000):
        enter_text(page, "Heading (°)", "95")
    expect_states(page, "executed", "unknown")
    dropped_actions.clear()
    expect_states(page, "executed", "refused")
    assert fleet.list_executed_ids("actuator:cargo") == []


@pytest.mark.parametrize("interruption", ["none", "reload", "dismissal"])
@pytest.mark.parametrize(("first_label", "second_label"), [(CUT, RESTART), (RESTART, CUT)])
def test_p3_delayed_command_never_undoes_its_inverse(
    fleet: Fleet, page: Page, dropped_actions: set[str], interruption: str, first_label: str, second_label: str
) -> None:
    dropped_actions.add(first_label.lower().replace(" ", "-"))
    with page.expect_request("**/v1/aircraft/0/commands") as first_attempt:
        send_hazard(page, first_label)
    if interruption == "reload":
        page.reload()
    if interruption == "dismissal":
        page.get_by_role("button", name="Dismiss").click()
    second_id = send_hazard(page, second_label)
    expect(page.locator(".submissions .badge").first).to_have_text("executed")
    dropped_actions.clear()
    delayed = fleet.send_request("aircraft/0/commands?wait_ms=10000", first_attempt.value.post_data_json)
    assert "issued later" in delayed["reason"]
    page.wait_for_timeout(1500)
    assert [command["id"] for command in fleet.send_request("commands?state=executed")["commands"]] == [second_id]


def test_p3_commands_from_an_outage_all_execute_in_order(fleet: Fleet, page: Page, dropped_actions: set[str]) -> None:
    dropped_actions |= {"set-altitude", "release-cargo"}
    enter_text(page, "Altitude (m)", "2500")
    send_hazard(page, RELEASE)
    expect_states(page, "unknown", "unknown")
    # The outage ends after an attempt of each, and not between the two.
    page.wait_for_event("requestfailed", lambda request: "release-cargo" in (request.post_data or ""))
    dropped_actions.clear()
    enter_text(page, "Altitude (m)", "3200")
    expect(page.locator("[data-field=altitude_m]")).to_contain_text("setpoint 3200 m")
    wait_until(lambda: len(fleet.send_request("commands?state=executed")["commands"]) >= 3, "3 executions")
    executed = fleet.send_request("commands?state=executed")["commands"]
    assert [command["value"] for command in executed] == [3200, None, 2500]


def test_fuel_cut_that_a_setpoint_has_overtaken_is_sent_again(
    fleet: Fleet, page: Page, dropped_actions: set[str]
) -> None:
    dropped_actions.add("cut-fuel-valve")
    first_id = send_hazard(page, CUT)
    enter_text(page, "Heading (°)", "95")
    expect_states(page, "executed", "unknown")
    dropped_actions.clear()
    expect_states(page, "executed", "executed", "refused")
    [executed_id] = fleet.list_executed_ids("actuator:fuel")
    assert executed_id != first_id


def test_only_a_fuel_cut_is_sent_again_after_a_restart_of_the_gateway(
    fleet: Fleet, page: Page, dropped_actions: set[str]
) -> None:
    dropped_actions |= {"release-cargo", "cut-fuel-valve"}
    command_ids = [send_hazard(page, label) for label in (RELEASE, CUT)]
    old_prefix = fleet.send_request("gateway")["id_prefix"]
    assert all(command_id.startswith(old_prefix) for command_id in command_ids)
    os.kill(fleet.get_gateway_pid(), signal.SIGKILL)
    wait_until(lambda: fleet.send_request("gateway")["id_prefix"] not in (None, old_prefix), "a new id_prefix")
    dropped_actions.clear()
    expect_states(page, "executed", "refused", "refused")
    assert [len(fleet.list_executed_ids(f"actuator:{name}")) for name in ("cargo", "fuel")] == [0, 1]


def test_fuel_cut_whose_id_cannot_be_proven_new_is_sent_under_a_new_one(fleet: Fleet, page: Page) -> None:
    error = {"error": "the ID is unproven", "id_prefix": fleet.send_request("gateway")["id_prefix"]}
    page.route("**/v1/aircraft/0/commands", lambda route: route.fulfill(status=503, json=error), times=1)
    open_aircraft(page, fleet.url)
    send_hazard(page, CUT)
    expect_states(page, "executed", "unknown")
