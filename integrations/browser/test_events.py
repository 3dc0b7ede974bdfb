"""Finding past events, and the flight around them."""

import os
import re
import signal

import pytest
from playwright.sync_api import expect

from browser.operations import reload_page
from fleet import wait_until


@pytest.mark.parametrize(("width", "height"), [(1280, 800), (390, 844)])
def test_past_restart_and_safe_state_are_found_after_a_gateway_restart(fleet, page, tmp_path, width, height):
    page.set_viewport_size({"width": width, "height": height})
    page.goto(fleet.url)
    fleet.send_request("aircraft/1/commands", {"id": "turn", "action": "set-heading", "value": 130})
    os.kill(fleet.get_pid(1, "sensor:2"), signal.SIGKILL)

    def has_stored_setpoint() -> bool:
        points = fleet.send_request("aircraft/1/telemetry")["points"]
        return len(points) >= 5 and points[-2]["setpoints"]["heading_deg"] == 130

    wait_until(has_stored_setpoint, "5 stored points, the last 2 with the new setpoint")
    with fleet.pause_processes(1, "channel:0", "channel:2"):
        expect(page.locator("tr[data-aircraft='1'] .badge")).to_have_text("safe state")
    gateway_pid = fleet.get_gateway_pid()
    os.kill(gateway_pid, signal.SIGKILL)
    wait_until(lambda: fleet.get_gateway_pid() != gateway_pid, "the gateway's restart")
    fleet.wait_until_flying()
    page.evaluate("sessionStorage.clear()")
    page.reload()

    expect(page.locator("#alerts.unacknowledged")).to_contain_text("now ended: safe state")
    page.get_by_role("link", name="Events").click()
    gateway_row = page.locator("tr[data-kind=restarted]", has_text="the gateway started again")
    expect(gateway_row.locator(".aircraft")).to_have_text("Gateway")
    page.get_by_role("textbox", name="Aircraft").fill("0")
    expect(gateway_row).to_have_count(0)
    page.get_by_role("textbox", name="Aircraft").fill("1")
    expect(page.locator("tr[data-kind=restarted]", has_text="the gateway")).to_have_count(0)
    expect(page.locator("tr[data-kind=restarted]")).to_contain_text("sensor:2 started again")
    page.screenshot(path=tmp_path / "events.png")
    page.get_by_role("combobox", name="Event").select_option("safe_state_entered")
    reload_page(page)
    row = page.locator("tbody tr", has_text="fewer than two healthy channels (channel:0, channel:2 silent)")
    expect(row.locator(".cause")).to_be_in_viewport(ratio=1)
    expect(page.locator("tr[data-kind=restarted]")).to_have_count(0)

    time_text = row.locator(".time").inner_text()
    row.get_by_role("link", name=time_text).click()
    reload_page(page)
    expect(page.locator("h1")).to_contain_text(time_text)
    expect(page.locator("h1 .badge")).to_have_text("safe state")
    plot = page.locator("[data-field=heading_deg]")
    expect(plot).to_contain_text("setpoint 130°")
    expect(plot.locator(".measured")).to_have_attribute("d", re.compile("(L.*){3}"))
    expect(page.locator("tr[data-kind=safe_state_left]").first).to_be_visible()
    page.screenshot(path=tmp_path / "flight.png", full_page=True)
