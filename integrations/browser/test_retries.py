"""Retries and successors, against scripted replies in place of the gateway's."""

from urllib.parse import parse_qs, urlsplit

import pytest
from playwright.sync_api import expect

from browser.operations import advance_stopped_clock, confirm_hazard, enter_text, open_aircraft, send_hazard
from fleet import wait_until

RELEASE, CUT, RESTART = "Release cargo", "Cut fuel valve", "Restart engine"


class ScriptedGateway:
    """Accepts submissions, in the state that `states` has for their ID or else their action; by default `executed`."""

    def __init__(self, page, url):
        self.page, self.url, self.states, self.commands, self.unanswered_actions = page, url, {}, {}, set()
        self.clock_lead_ms = 0
        self.attach_page(page)

    def attach_page(self, page):
        page.route("**/v1/aircraft/0/commands*", self.handle_submission)
        page.route("**/v1/command?*", self.handle_lookup)
        page.route("**/v1/commands/*", self.handle_lookup)
        page.route("**/v1/gateway", self.handle_description)
        open_aircraft(page, self.url)

    def handle_description(self, route):
        description = route.fetch().json()
        route.fulfill(json=description | {"time_unix_ms": description["time_unix_ms"] + self.clock_lead_ms})

    def send_command(self, route, command_id):
        command = self.commands[command_id]
        state = self.states.get(command_id) or self.states.get(command["action"], "executed")
        route.fulfill(json={"stages": []} | command | {"state": state, "reason": None})

    def handle_submission(self, route):
        body = route.request.post_data_json
        if body["action"] in self.unanswered_actions:
            return route.abort()
        self.commands.setdefault(body["id"], body)
        self.send_command(route, body["id"])

    def handle_lookup(self, route):
        url = urlsplit(route.request.url)
        [command_id] = parse_qs(url.query).get("id", [url.path.split("/")[-1]])
        self.send_command(route, command_id) if command_id in self.commands else route.abort()

    def advance_clock(self, duration_ms):
        self.clock_lead_ms += duration_ms
        # The second reply was requested after the change, and the page has handled it when it asks for a third.
        for _ in range(3):
            self.page.wait_for_event("request", lambda request: request.url.endswith("/v1/gateway"))

    def stop_clock(self):
        """No confirmation expires from now on."""
        held_routes = []
        self.page.route("**/v1/gateway", lambda route: held_routes.append(route))
        # A reply sets the page's clock. The page sends its next request only after it has handled the last reply.
        wait_until(lambda: self.page.wait_for_timeout(20) or held_routes, "a held request for the gateway's clock")
        self.page.evaluate("performance.now = (timeMs => () => timeMs)(performance.now())")

    def list_actions(self):
        return [command["action"] for command in self.commands.values()]

    def wait_for_commands(self, count):
        wait_until(lambda: self.page.wait_for_timeout(20) or len(self.commands) >= count, f"{count} commands")


@pytest.fixture
def gateway(fleet, page):
    yield ScriptedGateway(page, fleet.url)
    page.unroute_all(behavior="ignoreErrors")


def get_badges(page):
    return page.locator(".submissions .badge")


def test_p2_retry_of_an_unknown_release_repeats_only_its_id(gateway, page):
    gateway.states["release-cargo"] = "unknown"
    first_id = send_hazard(page, RELEASE)
    gateway.advance_clock(11_000)
    page.get_by_role("button", name="Retry").click()
    assert confirm_hazard(page, RELEASE, 0) == first_id
    enter_text(page, "Heading (°)", "95")
    expect(page.locator(".submissions li", has_text="set-heading")).to_contain_text("executed")
    assert gateway.list_actions() == ["release-cargo", "set-heading"]

    page.get_by_role("button", name="New command").click()
    expect(page.get_by_role("dialog")).to_contain_text("can both execute")
    second_id = confirm_hazard(page, RELEASE, 0)
    gateway.wait_for_commands(3)
    assert list(gateway.commands)[::2] == [first_id, second_id]


def test_p2_duplicated_tabs_replace_a_refused_release_by_one_command(gateway, page):
    first_id = page.locator("#next-id").inner_text()
    gateway.states[first_id] = "unknown"
    send_hazard(page, RELEASE)
    gateway.advance_clock(11_000)
    stored_values = page.evaluate("({...sessionStorage})")
    for _ in range(2):
        gateway.states[first_id] = "unknown"
        page.evaluate("values => Object.assign(sessionStorage, values)", stored_values)
        page.reload()
        page.get_by_role("button", name="Retry").click()
        gateway.states[first_id] = "refused"
        confirm_hazard(page, RELEASE, 0)
        expect(get_badges(page)).to_have_text(["executed", "refused"])
    assert gateway.list_actions() == ["release-cargo"] * 2


def test_p3_press_after_the_inverse_action_is_a_new_command(gateway, page):
    gateway.states |= {"cut-fuel-valve": "sent", "restart-engine": "sent"}
    command_ids = [send_hazard(page, label) for label in (CUT, RESTART, CUT)]
    assert len(set(command_ids)) == 3
    gateway.wait_for_commands(3)
    assert list(gateway.commands) == command_ids


@pytest.mark.parametrize("is_cancelled_first", [True, False])
def test_cancellation_withdraws_only_the_confirmations_before_it(gateway, page, is_cancelled_first):
    first_id = page.locator("#next-id").inner_text()
    gateway.states[first_id] = "sent"
    send_hazard(page, CUT)
    gateway.wait_for_commands(1)
    if is_cancelled_first:
        gateway.commands[first_id]["cancel_requested"] = True
        expect(page.locator(".submissions li")).to_contain_text("is in progress")
    assert send_hazard(page, CUT) == first_id
    gateway.commands[first_id]["cancel_requested"] = True
    gateway.states[first_id] = "refused"
    expect(get_badges(page).last).to_have_text("cancelled")
    if is_cancelled_first:
        gateway.wait_for_commands(2)
    gateway.advance_clock(11_000)
    assert len(gateway.commands) == 1 + is_cancelled_first


@pytest.mark.parametrize("is_answered", [True, False])
def test_retried_release_does_not_hold_a_fuel_cut(gateway, page, is_answered):
    gateway.states["release-cargo"] = "sent"
    send_hazard(page, RELEASE)
    expect(get_badges(page)).to_have_text("sent")
    if not is_answered:
        gateway.unanswered_actions.add("release-cargo")
    gateway.stop_clock()
    send_hazard(page, RELEASE)
    send_hazard(page, CUT)
    gateway.wait_for_commands(2)
    assert gateway.list_actions() == ["release-cargo", "cut-fuel-valve"]


def test_retry_that_expires_without_a_reply_does_not_stay_sending(gateway, page):
    gateway.unanswered_actions |= {"cut-fuel-valve", "set-heading"}
    send_hazard(page, CUT)
    gateway.advance_clock(11_000)
    enter_text(page, "Heading (°)", "95")
    send_hazard(page, CUT)
    gateway.advance_clock(11_000)
    expect(get_badges(page)).to_have_text(["unknown", "unknown"])


def test_change_from_an_open_setpoint_is_confirmed(gateway, page):
    gateway.states["set-altitude"] = "sent"
    enter_text(page, "Altitude (m)", "3900")
    enter_text(page, "Altitude (m)", "2100")
    expect(page.get_by_role("dialog")).to_contain_text("−1800 m from your earlier setpoint of 3900 m")


def test_fuel_cut_does_not_wait_for_a_setpoint_to_the_whole_fleet(fleet, page):
    template = fleet.send_request("aircraft")["aircraft"][0]
    statuses, held_routes = [template | {"number": number} for number in range(40)], []
    page.route("**/v1/aircraft", lambda route: route.fulfill(json={"aircraft": statuses}))
    page.route("**/v1/aircraft/*/commands", lambda route: held_routes.append(route))
    page.goto(f"{fleet.url}/#/?search=1-39")
    page.evaluate("AbortSignal.timeout = () => undefined")
    page.get_by_text("Send a setpoint to 0 selected aircraft").click()
    statuses.insert(20, statuses.pop(1))
    page.wait_for_event("response", lambda response: response.url.endswith("/v1/aircraft"))
    expect(page.get_by_label("Select aircraft 39")).to_be_attached()
    page.get_by_role("button", name="Select matches").click()
    enter_text(page, "Heading (°)", "95")
    page.get_by_role("button", name="Send", exact=True).click()
    open_aircraft(page, fleet.url, 1)
    page.locator("main").get_by_role("button", name=CUT).click()
    confirm_hazard(page, CUT, 1)

    def list_actions():
        page.wait_for_timeout(20)
        return [route.request.post_data_json["action"] for route in held_routes if "/1/" in route.request.url]

    wait_until(lambda: "cut-fuel-valve" in list_actions(), "the fuel cut, before any reply")
    assert list_actions() == ["set-heading", "cut-fuel-valve"]
    page.unroute_all(behavior="ignoreErrors")


def test_fuel_cut_does_not_wait_for_unanswered_requests_of_other_aircraft(fleet, page):
    template = fleet.send_request("aircraft")["aircraft"][0]
    statuses, held_routes = [template | {"number": number} for number in range(4)], []
    page.route("**/v1/aircraft", lambda route: route.fulfill(json={"aircraft": statuses}))
    page.route("**/v1/aircraft/{1,2,3}/commands", lambda route: held_routes.append(route))
    page.goto(f"{fleet.url}/#/?search=1-3")
    page.evaluate("AbortSignal.timeout = () => undefined")
    page.get_by_text("Send a setpoint to 0 selected aircraft").click()
    expect(page.get_by_label("Select aircraft 3")).to_be_attached()
    page.get_by_role("button", name="Select matches").click()
    enter_text(page, "Heading (°)", "95")
    page.get_by_role("button", name="Send", exact=True).click()
    wait_until(lambda: page.wait_for_timeout(20) or len(held_routes) == 3, "3 requests")
    open_aircraft(page, fleet.url)
    send_hazard(page, CUT)
    expect(get_badges(page)).to_have_text(["executed"])
    assert len(held_routes) == 3
    page.unroute_all(behavior="ignoreErrors")


def test_later_setpoint_does_not_drop_the_successor_of_a_retried_fuel_cut(gateway, page):
    first_id = page.locator("#next-id").inner_text()
    gateway.states[first_id] = "queued"
    send_hazard(page, CUT)
    send_hazard(page, CUT)
    enter_text(page, "Heading (°)", "95")
    page.wait_for_event("response", lambda response: "/v1/command?" in response.url)
    gateway.states[first_id] = "refused"
    gateway.wait_for_commands(3)
    assert gateway.list_actions() == ["cut-fuel-valve", "set-heading", "cut-fuel-valve"]


def test_retried_fuel_cut_holds_no_command(gateway, page):
    gateway.states["cut-fuel-valve"] = "sent"
    send_hazard(page, CUT)
    expect(get_badges(page)).to_have_text("sent")
    gateway.stop_clock()
    send_hazard(page, CUT)
    send_hazard(page, RELEASE)
    gateway.wait_for_commands(2)
    assert gateway.list_actions() == ["cut-fuel-valve", "release-cargo"]


def test_confirmation_follows_a_successor_that_was_refused_while_its_dialog_was_open(gateway, page):
    first_id = page.locator("#next-id").inner_text()
    gateway.states |= {first_id: "queued", "cut-fuel-valve": "refused"}
    send_hazard(page, CUT)
    send_hazard(page, CUT)
    page.locator("main").get_by_role("button", name=CUT).click()
    gateway.states[first_id] = "refused"
    expect(get_badges(page)).to_have_text(["refused", "refused"])
    gateway.states = dict.fromkeys(gateway.commands, "refused")
    confirm_hazard(page, CUT, 0)
    expect(get_badges(page)).to_have_text(["executed", "refused", "refused"])


def test_p3_copy_of_a_tab_sends_no_successor_by_itself(gateway, page):
    first_id = page.locator("#next-id").inner_text()
    gateway.states[first_id] = "queued"
    send_hazard(page, CUT)
    send_hazard(page, CUT)
    page.reload()
    gateway.states[first_id] = "refused"
    expect(get_badges(page).last).to_have_text("refused")
    gateway.advance_clock(11_000)
    assert list(gateway.commands) == [first_id]


def test_setpoint_without_a_free_slot_does_not_hold_a_fuel_cut(fleet, page):
    open_aircraft(page, fleet.url)
    with fleet.pause_processes(0, "actuator:surfaces"):
        for index in range(64):
            body = {"id": f"route-{index}", "action": "set-heading", "value": index, "ttl_ms": 120_000}
            fleet.send_request("aircraft/0/commands", body | {"is_new_id": True})
        enter_text(page, "Altitude (m)", "3100")
        expect(get_badges(page)).to_have_text("rejected")
        send_hazard(page, CUT)
        expect(get_badges(page)).to_have_text(["executed", "rejected"])


def test_request_without_a_reply_holds_no_command_after_its_expiry(gateway, page):
    page.evaluate("AbortSignal.timeout = () => undefined")
    page.route("**/v1/aircraft/0/commands", lambda route: "value" in route.request.post_data_json or route.fallback())
    enter_text(page, "Heading (°)", "95")
    send_hazard(page, CUT)
    gateway.advance_clock(11_000)
    gateway.wait_for_commands(1)
    assert gateway.list_actions() == ["cut-fuel-valve"]


def test_full_storage_blocks_no_command_and_keeps_the_open_ones(gateway, page):
    gateway.states |= {"set-heading": "refused", "cut-fuel-valve": "sent"}
    for count in range(1, 5):
        enter_text(page, "Heading (°)", str(90 + count))
        expect(get_badges(page)).to_have_text(["refused"] * count)
    page.evaluate("""() => {
        for (let size = 1 << 23; size; size >>= 1) {
            try { sessionStorage.filler = (sessionStorage.filler ?? "") + "x".repeat(size); } catch {}
        }
    }""")
    command_id = send_hazard(page, CUT)
    gateway.wait_for_commands(5)
    expect(get_badges(page)).to_have_text(["sent"] + ["refused"] * 4)
    expect(page.locator(".outcomes").first).to_contain_text("storage is full")
    page.reload()
    expect(page.locator(".submissions li").first).to_contain_text(command_id)


@pytest.mark.parametrize("is_confirmed_first", [True, False])
def test_p2_retry_of_a_rejected_attempt_shows_its_execution(gateway, page, is_confirmed_first):
    held_routes = []
    page.evaluate("AbortSignal.timeout = () => undefined")
    page.route("**/v1/aircraft/0/commands", lambda route: held_routes.append(route), times=1)
    send_hazard(page, RELEASE)
    page.locator("main").get_by_role("button", name=RELEASE).click()
    if is_confirmed_first:
        confirm_hazard(page, RELEASE, 0)
    held_routes[0].fulfill(status=400, json={"error": "the body did not arrive within 2s"})
    if not is_confirmed_first:
        expect(get_badges(page)).to_have_text("rejected")
        confirm_hazard(page, RELEASE, 0)
    expect(get_badges(page)).to_have_text("executed")
    assert gateway.list_actions() == ["release-cargo"]


def test_p2_rejected_command_shows_its_execution_by_a_duplicate_of_the_tab(gateway, page):
    page.route("**/v1/aircraft/0/commands", lambda route: route.fulfill(status=429, json={"error": "full"}), times=1)
    command_id = send_hazard(page, RELEASE)
    expect(get_badges(page)).to_have_text("rejected")
    gateway.advance_clock(11_000)
    page.reload()
    expect(get_badges(page)).to_have_text("rejected")
    gateway.commands[command_id] = {"id": command_id, "action": "release-cargo"}
    expect(get_badges(page)).to_have_text("executed")


def test_retry_has_a_successor_if_only_the_gateway_cancelled_the_command(gateway, page):
    gateway.states["cut-fuel-valve"] = "unknown"
    command_id = send_hazard(page, CUT)
    expect(get_badges(page)).to_have_text("unknown")
    send_hazard(page, CUT)
    gateway.commands[command_id] |= {"cancel_requested": True, "cancelled_by": None}
    gateway.states = {command_id: "refused"}
    expect(get_badges(page)).to_have_text(["executed", "cancelled"])


def test_setpoint_to_many_aircraft_is_not_stored_for_each_reply(fleet, page):
    template, bodies = fleet.send_request("aircraft")["aircraft"][0], []

    def execute_command(route):
        bodies.append(route.request.post_data_json)
        route.fulfill(json=bodies[-1] | {"state": "executed", "reason": None})

    statuses = [template | {"number": number} for number in range(100)]
    page.route("**/v1/aircraft", lambda route: route.fulfill(json={"aircraft": statuses}))
    page.route("**/v1/aircraft/*/commands", execute_command)
    page.goto(fleet.url)
    expect(page.get_by_label("Select aircraft 1", exact=True)).to_be_attached()
    page.get_by_role("button", name="Select matches").click()
    page.get_by_text("Send a setpoint to 100 selected aircraft").click()
    page.evaluate("""() => {
        const setItem = Storage.prototype.setItem;
        window.writeCount = 0;
        Storage.prototype.setItem = function (...values) { writeCount += 1; setItem.apply(this, values); };
    }""")
    enter_text(page, "Heading (°)", "95")
    page.get_by_role("button", name="Send", exact=True).click()
    expect(page.locator(".summaries")).to_contain_text("100 executed")
    assert len(bodies) == 100 and page.evaluate("writeCount") < 100
    page.reload()
    expect(page.locator(".summaries")).to_contain_text("100 executed")
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize(("reply_delay_ms", "expected_unexpired_count"), [(4000, 15), (11_000, 3)])
def test_group_setpoint_expires_in_the_tab_only_without_replies(
    fleet, gateway, page, reply_delay_ms, expected_unexpired_count
):
    template, routes = fleet.send_request("aircraft")["aircraft"][0], []
    statuses = [template | {"number": number} for number in range(15)]
    page.route("**/v1/aircraft", lambda route: route.fulfill(json={"aircraft": statuses}))
    page.route("**/v1/aircraft/*/commands", lambda route: routes.append(route))
    page.evaluate("AbortSignal.timeout = () => undefined; location.hash = '#/'")
    expect(page.get_by_label("Select aircraft 14")).to_be_attached()
    gateway.stop_clock()
    page.get_by_role("button", name="Select matches").click()
    page.get_by_text("Send a setpoint to 15 selected aircraft").click()
    enter_text(page, "Heading (°)", "95")
    page.get_by_role("button", name="Send", exact=True).click()
    remaining_times_ms = []
    for round_index in range(5):
        wait_until(lambda: page.wait_for_timeout(20) or len(routes) == 3, "3 requests")
        advance_stopped_clock(page, reply_delay_ms)
        for route in [routes.pop() for _ in range(3)]:
            body = route.request.post_data_json
            remaining_times_ms.append(body["ttl_ms"] - round_index * reply_delay_ms)
            route.fulfill(json=body | {"state": "executed", "reason": None})
    assert sum(time_ms > 0 for time_ms in remaining_times_ms) == expected_unexpired_count
    assert max(remaining_times_ms) == 10_000


@pytest.mark.parametrize("is_duplicate", [False, True])
def test_reload_extends_only_setpoints_without_an_attempt(fleet, gateway, page, is_duplicate):
    template, routes = fleet.send_request("aircraft")["aircraft"][0], []
    statuses = [template | {"number": number} for number in range(15)]
    page.route("**/v1/aircraft", lambda route: route.fulfill(json={"aircraft": statuses}))
    page.route("**/v1/aircraft/*/commands", lambda route: routes.append(route))
    page.add_init_script("AbortSignal.timeout = () => undefined")
    page.evaluate("AbortSignal.timeout = () => undefined; location.hash = '#/'")
    expect(page.get_by_label("Select aircraft 14")).to_be_attached()
    page.get_by_role("button", name="Select matches").click()
    page.get_by_text("Send a setpoint to 15 selected aircraft").click()
    enter_text(page, "Heading (°)", "95")
    page.get_by_role("button", name="Send", exact=True).click()
    wait_until(lambda: page.wait_for_timeout(20) or len(routes) == 3, "3 requests")
    sent_ids = {routes.pop().request.post_data_json["id"] for _ in range(3)}
    if is_duplicate:
        stored_values = page.evaluate("JSON.stringify({...sessionStorage})")
        page.add_init_script(f"Object.assign(sessionStorage, {stored_values})")
    page.reload()
    extended_ids = set()
    for round_index in range(5):
        wait_until(lambda: page.wait_for_timeout(20) or len(routes) == 3, "3 requests")
        if round_index == 0:
            gateway.stop_clock()
            now_ms = page.evaluate("import('/console/connection.js').then((module) => module.getGatewayTimeMs())")
            advance_stopped_clock(page, routes[0].request.post_data_json["issued_at_ms"] + 7000 - now_ms)
        for route in [routes.pop() for _ in range(3)]:
            body = route.request.post_data_json
            if body["ttl_ms"] > 10_000:
                extended_ids.add(body["id"])
            route.fulfill(json=body | {"state": "executed", "reason": None})
    assert not extended_ids & sent_ids
    assert len(extended_ids) == (0 if is_duplicate else 9)


def test_command_that_the_gateway_has_given_up_is_not_said_to_have_perhaps_executed(fleet, page):
    outcome = {"state": "unknown", "reason": "not executed: its time to live ended", "stages": []}
    for pattern in ("**/v1/aircraft/0/commands", "**/v1/command?*"):
        page.route(pattern, lambda route: route.fulfill(json=outcome))
    open_aircraft(page, fleet.url)
    send_hazard(page, RELEASE)
    expect(page.locator(".submissions p")).to_have_text(f"Awaiting the aircraft's confirmation: {outcome['reason']}.")
