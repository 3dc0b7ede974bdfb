"""The fleet view, the aircraft view and the alert bar."""

import os
import re
import signal
import time

import pytest
from playwright.sync_api import expect

from browser.operations import enter_text, get_release_button, open_aircraft, reload_page

CRITICAL_STATUS = {
    "mode": "safe_state",
    "alert": "critical",
    "alert_reasons": ["safe state: fewer than two healthy channels", "channel:0 is silent", "channel:1 is silent"],
}


def raise_alert(aircraft):
    alert = {"aircraft": aircraft["number"], "mode": "safe_state", "time_unix_us": 0, "end_time_unix_us": None}
    aircraft |= CRITICAL_STATUS | {"unacknowledged_alert": alert | {"reasons": CRITICAL_STATUS["alert_reasons"]}}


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
            page.locator("tbody").get_by_role("link", name="Aircraft 1").click()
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


def test_large_fleet_shows_the_worst_rows_and_the_rest_on_request(fleet, large_fleet, page):
    large_fleet[399]["alert"] = "warning"
    page.goto(fleet.url)
    expect(page.locator("tbody tr")).to_have_count(40)
    expect(page.locator("tbody tr").first).to_contain_text("Aircraft 399")
    page.get_by_role("button", name="Show all 400 aircraft").click()
    expect(page.locator("tbody tr")).to_have_count(400)

    page.reload()
    page.locator("tr[data-aircraft='398']").scroll_into_view_if_needed()
    raise_alert(large_fleet[7])
    expect(page.locator("#alerts").get_by_role("link", name="Aircraft 7")).to_be_in_viewport()


def test_aircraft_search_takes_numbers_ranges_and_words(fleet, large_fleet, page):
    large_fleet[311] |= CRITICAL_STATUS
    page.goto(fleet.url)
    for text, numbers in (
        (" AIRCRAFT 317 ", [317]),
        ("Safe State", [311]),
        ("400", []),
        ("7, 310 - 311", [311, 7, 310]),
    ):
        page.get_by_label("Find aircraft").fill(text)
        expect(page.locator("tbody a")).to_have_text([f"Aircraft {number}" for number in numbers])
    page.reload()
    expect(page.locator("tbody tr")).to_have_count(3)
    enter_text(page, "Find aircraft", "1")
    expect(page.locator("h1")).to_contain_text("Aircraft 1")


@pytest.mark.parametrize("input_method", ["hover", "focus"])
def test_row_keeps_its_position_while_the_operator_is_on_it(fleet, large_fleet, page, input_method):
    page.goto(fleet.url)
    link = page.get_by_role("link", name="Aircraft 5", exact=True)
    getattr(link, input_method)()
    position = link.bounding_box()
    for number in (3, 200):
        large_fleet[number] |= CRITICAL_STATUS
    expect(page.locator("tr[data-aircraft='3'] .badge")).to_have_text("safe state")
    assert link.bounding_box() == position
    expect(page.locator(f"a:{input_method}")).to_have_text("Aircraft 5")
    page.get_by_label("Find aircraft").click()
    expect(page.locator("tbody a").nth(1)).to_have_text("Aircraft 200")


def test_critical_alert_stays_on_every_view_until_it_is_acknowledged(fleet, page):
    open_aircraft(page, fleet.url)
    position = get_release_button(page).bounding_box()
    with fleet.pause_processes(1, "channel:0", "channel:1"):
        expect(page.locator("#alerts li", has_text="Aircraft 1")).to_contain_text("fewer than two healthy channels")
    assert get_release_button(page).bounding_box() == position
    fleet.wait_until_flying()
    page.get_by_role("link", name="Commands").click()
    reload_page(page)
    expect(page.locator("#alerts")).to_contain_text("now ended: safe state")
    expect(page).to_have_title("(1) Gerrow")
    page.get_by_role("button", name="Acknowledge aircraft 1").click()
    expect(page.locator("#alerts li")).to_have_text("No critical alert")


def test_acknowledged_alert_returns_when_the_aircraft_gets_worse(fleet, page):
    page.goto(fleet.url)
    with fleet.pause_processes(0, "actuator:cargo"), fleet.pause_processes(1, "actuator:cargo"):
        page.get_by_role("button", name="2 alerts").click()
        page.get_by_role("button", name="Acknowledge all").click()
        expect(page.locator("#alerts li")).to_have_text(["Still critical: aircraft 0, 1"])
        with fleet.pause_processes(1, "channel:0", "channel:1"):
            expect(page.locator("#alerts.unacknowledged li", has_text="Aircraft 1")).to_contain_text("safe state")


def test_readings_stay_current_in_the_safe_state_and_end_with_the_sensors(fleet, page):
    open_aircraft(page, fleet.url)
    reading = page.locator("[data-field=heading_deg] strong")

    def wait_for_turn():
        start_deg = round(fleet.send_request("aircraft/0")["samples"]["heading_deg"])
        later_readings = (f"^{heading_deg}°" for heading_deg in range(start_deg + 3, 360))
        expect(reading).to_have_text(re.compile("|".join(later_readings)))

    fleet.send_request("aircraft/0/commands", {"id": "turn", "action": "set-heading", "value": 250})
    wait_for_turn()
    with fleet.pause_processes(0, "channel:0", "channel:1"):
        expect(page.locator("h1")).to_contain_text("safe state")
        # The aircraft is still banked.
        wait_for_turn()
        with fleet.pause_processes(0, "sensor:0", "sensor:1", "sensor:2"):
            expect(reading).to_have_text("no data")
            page.reload()
            expect(page.locator("[data-field=heading_deg] .measured")).to_have_attribute("d", re.compile("L.*L"))


def test_lanes_are_told_apart(stopped_fleet, page):
    fleet = stopped_fleet
    fleet.start_processes("--surface-lanes", "3")
    open_aircraft(page, fleet.url)
    with fleet.pause_processes(0, "lane:0"):
        expect(page.locator(".summary .chip.silent")).to_have_text("lane:0")
        expect(page.locator("[data-process='actuator:surfaces'] .chip")).to_have_text("healthy")
        page.get_by_role("link", name="Fleet").click()
        expect(page.locator("[data-aircraft='0'] .actuators")).to_have_text("lane:0")
        expect(page.locator("tbody")).not_to_contain_text("restarted")


def test_every_view_fits_phones_and_tablets(fleet, large_fleet, page):
    for number in (8, 9):
        raise_alert(large_fleet[number])
    fleet.send_request("aircraft/0/commands", {"id": "W" * 64, "action": "set-heading", "value": 95})
    list_overflows = """elements => elements
        .filter(element => element.getBoundingClientRect().right > innerWidth
            || element.scrollWidth > element.clientWidth + 1)
        .map(element => element.textContent)"""
    past_path = time.strftime("aircraft/0?time=%FT%T", time.gmtime())
    views = {"": "td.cause", "aircraft/0": ".aircraft-view td", "commands": ".filters ~ .history td"}
    for path, selector in (views | {"events": ".filters ~ .events td", past_path: ".past td"}).items():
        page.goto(f"{fleet.url}/#/{path}")
        for width in (320, 390, 768, 1024, 1180):
            page.set_viewport_size({"width": width, "height": 800})
            expect(page.locator(selector).first).to_be_visible()
            assert page.locator("html, .panel, tr, td, button").evaluate_all(list_overflows) == [], (path, width)


def test_readings_age_while_no_reply_arrives(fleet, page):
    open_aircraft(page, fleet.url)
    with fleet.pause_processes(0, "gateway"):
        expect(page.locator(".plot strong")).to_have_text(["no data"] * 3)
        expect(page.locator("dl div", has_text="Data age")).to_contain_text(re.compile(r"age[2-9]\.\d s"))
        page.get_by_role("link", name="Fleet").click()
        expect(page.locator("td.age").first).to_have_text(re.compile(r"^([4-9]\.\d|\d\d) s"))


def test_banner_dates_the_page_by_its_oldest_part(fleet, page):
    set_hidden = """value => {
        Object.defineProperty(document, "hidden", {value, configurable: true});
        document.onvisibilitychange();
    }"""
    open_aircraft(page, fleet.url)
    expect(page.locator(".history")).to_contain_text("No commands.")
    page.wait_for_timeout(1000)
    page.evaluate(set_hidden, True)
    hiding_time_s = time.time()
    page.wait_for_timeout(6000)
    with fleet.pause_processes(0, "gateway"):
        expect(page.locator("#connection-error")).to_contain_text("The data shown is from")
        page.evaluate(set_hidden, False)
        banner = page.locator("#connection-error").inner_text()
    earlier_times = [time.strftime("%T", time.gmtime(hiding_time_s + offset_s)) for offset_s in range(-10, 4)]
    assert re.search(r"\d\d:\d\d:\d\d", banner)[0] in earlier_times


def test_alert_of_a_removed_aircraft_disappears(fleet, large_fleet, page):
    raise_alert(large_fleet[399])
    page.goto(fleet.url)
    expect(page.locator("#alerts li")).to_contain_text("Aircraft 399")
    large_fleet.pop()
    expect(page.locator("#alerts li")).to_have_text("No critical alert")


def test_alert_that_has_ended_does_not_hide_a_live_one(fleet, large_fleet, page):
    raise_alert(large_fleet[3])
    large_fleet[3]["unacknowledged_alert"]["end_time_unix_us"] = 1
    page.goto(fleet.url)
    expect(page.locator("#alerts li")).to_contain_text("now ended")
    raise_alert(large_fleet[7])
    expect(page.locator("#alerts li")).to_contain_text("Aircraft 7")


def test_acknowledged_fault_stays_critical_across_a_restart_of_the_gateway(fleet, page):
    page.goto(fleet.url)
    with fleet.pause_processes(1, "actuator:fuel"):
        page.get_by_role("button", name="Acknowledge aircraft 1").click()
        expect(page.locator("#alerts li")).to_have_text("Still critical: aircraft 1")
        os.kill(fleet.get_gateway_pid(), signal.SIGKILL)
        for _ in range(100):
            assert "No critical alert" not in page.locator("#alerts").inner_text()
            assert page.locator(".counters strong").nth(1).inner_text() != "0"
            page.wait_for_timeout(50)


def test_aircraft_view_shows_the_non_repeatable_commands_that_are_in_effect(fleet, page):
    open_aircraft(page, fleet.url)
    expect(page.locator(".effects")).to_contain_text("no non-repeatable command")
    for action, expected_labels in (
        ("cut-fuel-valve", ["Cut fuel valve"]),
        ("release-cargo", ["Release cargo", "Cut fuel valve"]),
        ("restart-engine", ["Release cargo", "Restart engine"]),
    ):
        fleet.send_request("aircraft/0/commands", {"id": action, "action": action})
        expect(page.locator(".effects .chip")).to_have_text(expected_labels)


def test_selection_outlasts_a_visit_to_another_view(fleet, page):
    page.goto(fleet.url)
    page.get_by_label("Select aircraft 1").check()
    page.get_by_role("link", name="Aircraft 0").click()
    expect(page.locator("h1")).to_contain_text("Aircraft 0")
    page.go_back()
    expect(page.get_by_label("Select aircraft 1")).to_be_checked()
