"""The gateway's clock, a TLS proxy, and the change to another replica."""

import os
import random
import subprocess
import time

import pytest
from playwright.sync_api import expect
from proxy import run_proxy

from browser.operations import confirm_release, enter_text, get_release_button, open_aircraft
from fleet import Fleet


@pytest.fixture
def protected_fleet(stopped_fleet):
    stopped_fleet.start_processes(operator=("day", "hazardous"))
    return stopped_fleet


@pytest.fixture
def replicas(tmp_path, request):
    """Three hosts that fly one aircraft, each with a replica of its gateway. The parameter is an operator's name."""
    operator = getattr(request, "param", None)
    prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    hosts = {f"{prefix}.{index}": Fleet(os.environ["GERROW_BINARY"], tmp_path / str(index), 1) for index in (1, 2, 3)}
    fleet_file = tmp_path / "fleet.toml"
    settings = f"version = 2\naircraft = 1\nrequire_tokens = {'true' if operator else 'false'}"
    fleet_file.write_text(f"{settings}\nhosts = {list(hosts)}\n[[gateway]]\nhosts = {list(hosts)}\n")
    hosts[f"{prefix}.1"].run_subcommand("keygen", str(fleet_file), "--output-directory", str(tmp_path / "keys"))
    try:
        for name, host in hosts.items():
            host.url = f"http://{name}:8080"
            command = [host.binary, "host", fleet_file, "--name", name, "--data-directory", host.data_directory]
            host.supervisor = subprocess.Popen([*command, "--key-file", tmp_path / "keys" / f"{name}.keys"])
        token = operator and hosts[f"{prefix}.1"].add_operator(operator, "hazardous")
        for host in hosts.values():
            host.token = token
            host.wait_until_flying()
        yield list(hosts.values())
    finally:
        for host in hosts.values():
            host.stop_processes()


@pytest.mark.parametrize("clock_error_s", [-3600, 3600])
def test_issue_time_is_the_gateways_and_every_attempt_has_the_same_body(fleet, page, clock_error_s):
    bodies = []

    def drop_first_request(route):
        bodies.append(route.request.post_data_json)
        route.abort() if len(bodies) == 1 else route.continue_()

    page.clock.set_system_time(time.time() + clock_error_s)
    page.route("**/v1/aircraft/0/commands", drop_first_request)
    start_ms = time.time() * 1000
    open_aircraft(page, fleet.url)
    enter_text(page, "Heading (°)", "95")
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert start_ms <= bodies[0]["issued_at_ms"] <= time.time() * 1000
    assert bodies == [bodies[0]] * 2


def test_issue_time_ignores_a_replica_without_the_common_clock(fleet, page):
    def reply_with_own_clock(route):
        route.fulfill(json=route.fetch().json() | {"time_unix_ms": 1000, "clock_error": "no majority"})

    open_aircraft(page, fleet.url)
    page.route("**/v1/gateway", reply_with_own_clock)
    for _ in range(3):
        page.wait_for_event("response", lambda response: response.url.endswith("/v1/gateway"))
    enter_text(page, "Heading (°)", "95")
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("browser_profile", ["chromium en-US", "firefox de-DE"])
def test_console_works_under_a_path_of_a_tls_proxy(protected_fleet, page, tmp_path):
    with run_proxy(tmp_path / "proxy", protected_fleet.url, use_tls=True, path_prefix="/gerrow") as proxy:
        page.goto(f"{proxy.url}/#/aircraft/0")
        enter_text(page, "Operator token", protected_fleet.token)
        get_release_button(page).click()
        command_id = confirm_release(page, 0)
        expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert protected_fleet.list_executed_ids("actuator:cargo") == [command_id]


@pytest.mark.parametrize("browser_profile", ["chromium en-US", "firefox de-DE"])
def test_command_executes_whichever_replica_is_paused(replicas, page):
    open_aircraft(page, replicas[0].url)
    command_ids = []
    for replica in replicas:
        replica.wait_until_flying()
        with replica.pause_processes(0, "gateway"):
            get_release_button(page).click()
            command_ids.append(confirm_release(page, 0))
            expect(page.locator(".submissions li", has_text=command_ids[-1]).locator(".badge")).to_have_text("executed")
            expect(page.locator("tbody code")).to_have_text(command_ids[::-1])
            expect(page.locator("#connection-error")).to_be_hidden()


@pytest.mark.parametrize("command_id", ["/f8/drop", "..", "f8/./drop"])
def test_cancellation_behind_a_proxy_names_the_chosen_id(protected_fleet, page, tmp_path, command_id):
    fleet = protected_fleet
    with run_proxy(tmp_path / "proxy", fleet.url, use_tls=False, path_prefix="/gerrow") as proxy:
        page.goto(f"{proxy.url}/#/commands")
        enter_text(page, "Operator token", fleet.token)
        with fleet.pause_processes(0, "actuator:cargo"):
            for submitted_id in ("f8/drop", command_id):
                body = {"id": submitted_id, "action": "release-cargo", "ttl_ms": 120_000}
                fleet.send_request("aircraft/0/commands", body)
            with page.expect_response(lambda response: response.request.method == "DELETE"):
                page.locator(f"button[name=cancel][value='{command_id}']").click()
            commands = fleet.send_request("commands")["commands"]
    assert [command["id"] for command in commands if command["cancel_requested"]] == [command_id]


def test_six_windows_leave_a_connection_for_a_command(fleet, get_browser):
    with get_browser("chromium").new_context() as context:
        pages = [context.new_page() for _ in range(6)]
        for page in pages:
            with page.expect_request("**/v1/events"):
                page.goto(f"{fleet.url}/#/aircraft/0")
        get_release_button(pages[0]).click()
        confirm_release(pages[0], 0)
        expect(pages[0].locator(".submissions .badge")).to_have_text("executed")


@pytest.mark.parametrize("replicas", ["day"], indirect=True)
def test_outcomes_outlast_a_sign_in_while_the_replica_that_served_the_page_is_paused(replicas, page):
    token = replicas[0].token
    page.route("**/v1/aircraft/0/commands", lambda route: route.abort())
    page.goto(f"{replicas[0].url}/#/aircraft/0")
    enter_text(page, "Operator token", token)
    get_release_button(page).click()
    command_id = confirm_release(page, 0)
    with replicas[0].pause_processes(0, "gateway"):
        page.wait_for_event("response", lambda response: response.ok and not response.url.startswith(replicas[0].url))
        page.get_by_role("button", name="Sign out").click()
        enter_text(page, "Operator token", token)
        expect(page.locator(".submissions")).to_contain_text(command_id)
