"""The alert bar shows the worst aircraft, and acknowledges only what the operator has seen."""

from collections.abc import Iterator
from typing import Any

import pytest
from playwright.sync_api import Page, expect

from browser.operations import advance_stopped_clock
from fleet import Fleet

Status = dict[str, Any]


def raise_alert(aircraft: Status, mode: str, time_unix_us: int, end_time_unix_us: int | None = None) -> None:
    alert = {"aircraft": aircraft["number"], "mode": mode, "reasons": [f"critical while {mode}"]}
    alert |= {"time_unix_us": time_unix_us, "end_time_unix_us": end_time_unix_us}
    aircraft["unacknowledged_alert"] = alert
    if end_time_unix_us is None:
        aircraft |= {"mode": mode, "alert": "critical"}


@pytest.fixture
def acknowledged_times(page: Page) -> Iterator[list[int]]:
    times: list[int] = []
    page.on("request", lambda request: request.method == "POST" and times.append(int(request.url.split("/")[-2])))
    page.route("**/acknowledgement", lambda route: route.fulfill(json={}))
    yield times
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("button_name", ["Acknowledge aircraft 3", "Acknowledge all"])
def test_press_does_not_acknowledge_an_alert_that_has_just_replaced_another(
    fleet: Fleet, large_fleet: list[Status], page: Page, acknowledged_times: list[int], button_name: str
) -> None:
    raise_alert(large_fleet[3], "flying", 1)
    raise_alert(large_fleet[4], "flying", 2)
    page.goto(fleet.url)
    expect(page.locator("#alerts li")).to_contain_text("Aircraft 3")
    if button_name == "Acknowledge all":
        page.get_by_role("button", name="2 alerts").click()
    advance_stopped_clock(page, 0)
    raise_alert(large_fleet[3], "safe_state", 3)
    expect(page.locator("#alerts")).to_contain_text("while safe_state")
    advance_stopped_clock(page, 650)
    page.get_by_role("button", name=button_name).click()
    expect(page.locator("#alerts")).to_contain_text("was not acknowledged")
    assert 3 not in acknowledged_times
    advance_stopped_clock(page, 650)
    with page.expect_request("**/aircraft/3/alerts/3/acknowledgement"):
        page.get_by_role("button", name=button_name).click()


def test_lesser_or_ended_alert_does_not_hide_the_worst_aircraft(
    fleet: Fleet, large_fleet: list[Status], page: Page
) -> None:
    raise_alert(large_fleet[3], "flying", 1)
    raise_alert(large_fleet[7], "safe_state", 2)
    page.goto(fleet.url)
    expect(page.locator("#alerts li")).to_contain_text("Aircraft 7")
    large_fleet[7]["unacknowledged_alert"] = None
    for end_time_unix_us in (None, 5):
        raise_alert(large_fleet[3], "flying", 1, end_time_unix_us)
        expect(page.locator("#alerts li")).to_contain_text("now ended" if end_time_unix_us else "Aircraft 3")
        expect(page.locator("#alerts").get_by_text("Still critical: aircraft 7")).to_be_in_viewport(ratio=1)


def test_aircraft_without_a_status_is_not_counted_as_free_of_critical_alerts(
    fleet: Fleet, large_fleet: list[Status], page: Page
) -> None:
    large_fleet[5] |= {"mode": "connecting", "alert": "warning", "missed_frame_count": None}
    page.goto(fleet.url)
    expect(page.locator("#alerts li")).to_have_text("No status since the gateway's start: aircraft 5")
    expect(page.locator(".counters")).to_contain_text("1critical or not yet known")
