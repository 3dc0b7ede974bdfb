"""Non-repeatable commands, and who may send them."""

import time

import pytest
from playwright.sync_api import expect

from browser.operations import confirm_release, enter_text, get_release_button, open_aircraft
from fleet import wait_until

in_both_browsers = pytest.mark.parametrize("browser_profile", ["chromium en-US", "firefox de-DE"])


def test_release_needs_a_confirmation_that_names_the_aircraft(fleet, page):
    page.goto(fleet.url)
    page.locator("tbody").get_by_role("link", name="Aircraft 1").click()
    release_button = get_release_button(page)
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


def test_p2_gap_is_shown_and_does_not_block_a_release(fleet, page):
    fleet.send_request("aircraft/1/commands?wait_ms=9000", {"id": "drop", "action": "release-cargo"})
    fleet.lose_command_history(1)
    open_aircraft(page, fleet.url, 1)
    expect(page.locator("p.alert.critical[role=status]")).to_contain_text(
        "the command history of actuator:cargo is incomplete"
    )
    get_release_button(page).click()
    command_id = confirm_release(page, 1)
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert fleet.list_executed_ids("actuator:cargo") == ["drop", command_id]


def test_p2_timeout_is_unknown_and_the_retry_reuses_the_id_after_a_reload(fleet, page):
    def drop_reply(route):
        route.fetch()
        route.abort()

    page.route("**/v1/aircraft/0/commands*", drop_reply)
    for pattern in ("**/v1/command?*", "**/v1/events"):
        page.route(pattern, lambda route: route.abort())
    page.goto(f"{fleet.url}/#/aircraft/0")
    release_button = get_release_button(page)
    release_button.click()
    command_id = confirm_release(page, 0)
    expect(page.locator(".submissions .badge")).to_have_text("unknown")
    wait_until(lambda: fleet.send_request(f"commands/{command_id}")["state"] == "executed", "the execution")

    page.reload()
    expect(page.locator(".submissions .badge")).to_have_text("unknown")
    release_button.click()
    assert confirm_release(page, 0) == command_id
    page.unroute("**/v1/aircraft/0/commands*")
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert fleet.list_executed_ids("actuator:cargo") == [command_id]


def test_paused_gateway_marks_the_data_stale_and_the_command_unknown(fleet, page):
    page.goto(f"{fleet.url}/#/aircraft/0")
    expect(page.locator("h1")).to_contain_text("flying")
    with fleet.pause_processes(0, "gateway"):
        get_release_button(page).click()
        confirm_release(page, 0)
        expect(page.locator(".submissions .badge")).to_have_text("unknown")
        expect(page.locator("#connection-error")).to_contain_text("no reply from the gateway. The data shown is from")
    expect(page.locator("#connection-error")).to_be_hidden()


def test_token_is_requested_and_its_rights_apply(stopped_fleet, page):
    fleet = stopped_fleet
    fleet.start_processes(operator=("ada", "command"))
    page.goto(f"{fleet.url}/#/aircraft/0")
    page.get_by_label("Operator token").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_role("dialog")).to_contain_text("unknown or revoked")
    page.get_by_label("Operator token").fill(fleet.token)
    page.keyboard.press("Enter")

    expect(get_release_button(page)).to_be_disabled()
    page.get_by_label("Heading (°)").fill("100")
    page.keyboard.press("Enter")
    expect(page.locator("tbody tr", has_text="executed")).to_contain_text("ada")
    fleet.run_subcommand("token", "revoke", "ada", "--data-directory", str(fleet.data_directory))
    expect(page.get_by_role("dialog")).to_contain_text("unknown or revoked")


@in_both_browsers
def test_double_click_on_the_confirmation_shows_the_result_and_the_next_dialog_names_it(fleet, page):
    open_aircraft(page, fleet.url)
    get_release_button(page).click()
    # Whether the second click hits the button depends on the window's size, unless the button fills the window.
    get_release_button(page).evaluate(
        "button => button.style.cssText = 'position: fixed; inset: 0; width: 100%; height: 100%'"
    )
    command_id = confirm_release(page, 0, click_count=2)
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    expect(page.locator(".submissions .badge")).to_be_in_viewport()
    expect(page.get_by_role("dialog")).to_be_hidden()
    page.keyboard.press("Enter")
    expect(page.get_by_role("dialog")).to_be_hidden()

    get_release_button(page).press("Enter")
    expect(page.get_by_role("dialog").get_by_text("This action already executed")).to_contain_text(command_id)
    assert fleet.list_executed_ids("actuator:cargo") == [command_id]


def test_confirmation_names_an_execution_by_another_client(fleet, page):
    fleet.send_request("aircraft/0/commands?wait_ms=20000", {"id": "elsewhere", "action": "release-cargo"})
    open_aircraft(page, fleet.url)
    get_release_button(page).click()
    expect(page.get_by_role("dialog")).to_contain_text("s ago (elsewhere, by loopback)")


def test_confirmation_names_an_execution_behind_a_page_of_refusals(fleet, page):
    """Bug 1043."""
    fleet.send_request("aircraft/0/commands?wait_ms=20000", {"id": "elsewhere", "action": "release-cargo"})
    for index in range(50):
        body = {"id": f"expired-{index}", "action": "release-cargo", "issued_at_ms": 1}
        assert fleet.send_request("aircraft/0/commands?wait_ms=20000", body)["state"] == "refused"
    open_aircraft(page, fleet.url)
    get_release_button(page).click()
    expect(page.get_by_role("dialog")).to_contain_text("s ago (elsewhere, by loopback)")


@in_both_browsers
def test_pending_command_is_offered_only_to_the_operator_who_sent_it(stopped_fleet, page):
    fleet = stopped_fleet
    fleet.start_processes(operator=("day", "hazardous"))
    night_token = fleet.add_operator("night", "hazardous")
    page.route("**/v1/aircraft/0/commands", lambda route: route.abort())
    page.goto(f"{fleet.url}/#/aircraft/0")
    enter_text(page, "Operator token", fleet.token)
    get_release_button(page).click()
    command_id = confirm_release(page, 0)
    expect(page.get_by_role("button", name="Retry")).to_be_visible()

    page.get_by_role("button", name="Sign out").click()
    enter_text(page, "Operator token", night_token)
    get_release_button(page).click()
    expect(page.get_by_role("dialog")).to_contain_text("This is a new command")
    expect(page.locator("body")).not_to_contain_text(command_id)
    page.keyboard.press("Escape")

    page.get_by_role("button", name="Sign out").click()
    enter_text(page, "Operator token", fleet.token)
    expect(page.locator(".submissions")).to_contain_text(command_id)


@in_both_browsers
def test_aircraft_that_does_not_exist_has_no_controls(fleet, page):
    for number in ("2", "-1", "1e0", "99999999999999999999999"):
        page.goto(f"{fleet.url}/#/aircraft/{number}")
        expect(page.locator(".panel", has_text="Not found")).to_contain_text(f"{number}.")
        expect(page.locator("main button, main input")).to_have_count(0)
    expect(page.locator("#connection-error")).to_be_hidden()


@in_both_browsers
def test_release_by_another_operator_voids_the_typed_confirmation(fleet, page):
    open_aircraft(page, fleet.url)
    get_release_button(page).click()
    dialog = page.get_by_role("dialog")
    dialog.get_by_role("textbox").fill("0")
    fleet.send_request("aircraft/0/commands?wait_ms=20000", {"id": "elsewhere", "action": "release-cargo"})
    expect(dialog.get_by_text("This action already executed")).to_contain_text("elsewhere")
    expect(dialog.get_by_role("button", name="Release cargo")).to_be_disabled()
    expect(dialog.get_by_role("textbox")).to_have_value("")

    command_id = confirm_release(page, 0)
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert fleet.list_executed_ids("actuator:cargo") == ["elsewhere", command_id]


@in_both_browsers
@pytest.mark.parametrize("has_executed", [False, True])
def test_p2_one_confirmation_replaces_an_expired_command_unless_it_executed(fleet, page, has_executed):
    open_aircraft(page, fleet.url)
    # The page learns nothing about commands until `isConnected` is set, and then only from its own submissions.
    page.evaluate(
        """(isDelivered) => {
        const sendRequest = window.fetch;
        window.fetch = async (url, options) => {
            const isSubmission = options.method === "POST";
            if (!url.includes("command") || (isSubmission && window.isConnected)) return sendRequest(url, options);
            if (isSubmission && isDelivered) await sendRequest(url, options);
            throw new Error("timeout");
        };
        // Only the event stream is read with `JSON.parse`.
        JSON.parse = ((parse) => (text) => ({...parse(text), id: undefined}))(JSON.parse);
    }""",
        has_executed,
    )
    get_release_button(page).click()
    first_id = confirm_release(page, 0)
    time.sleep(10.5)
    expect(page.locator(".submissions .badge")).to_have_text("unknown")

    page.evaluate("window.isConnected = true")
    get_release_button(page).click()
    assert confirm_release(page, 0) == first_id
    expect(page.locator(".submissions .badge")).to_have_count(1 if has_executed else 2)
    expect(page.locator(".submissions .badge").last).to_have_text("executed" if has_executed else "refused")
    wait_until(lambda: fleet.send_request("commands?state=executed")["commands"], "an execution")
    [executed_id] = fleet.list_executed_ids("actuator:cargo")
    assert (executed_id == first_id) == has_executed
