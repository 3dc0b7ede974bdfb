"""The aircraft view's list of the non-repeatable commands that are in effect."""

import pytest

from browser.operations import open_aircraft


@pytest.mark.xfail(reason="bug 732", strict=True, raises=AssertionError)
def test_effects_are_complete_after_101_executions_of_an_action_with_arguments(stopped_courier, page):
    stopped_courier.start_processes()
    for index in range(101):
        body = {"id": f"stop-{index}", "action": "stop-motor", "value": {"side": "Left"}}
        command = stopped_courier.send_request("aircraft/0/commands?wait_ms=10000", body)
        if command["state"] != "executed":
            raise RuntimeError(f"expected the state 'executed', got {command}")
    open_aircraft(page, stopped_courier.url)
    page.locator(".effects .chip").wait_for()
    assert "the history is incomplete" not in page.locator(".effects").inner_text()
