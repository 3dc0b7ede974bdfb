"""The console's one test that needs root. The others are in integrations/browser."""

from playwright.sync_api import expect, sync_playwright

from browser.browsers import launch_chromium
from browser.operations import open_aircraft, send_hazard
from launcher import CreateFleet, Topology, wait_until


def test_page_changes_replica_although_browsers_omit_port_80_from_an_origin(create_fleet: CreateFleet) -> None:
    fleet = create_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3, gateway_settings={"port": 80}))
    fleet.start_machines()
    urls = [f"http://{machine.address}:80" for machine in fleet.replicas]
    wait_until(lambda: all("flying" in fleet.run_gerrow("status", "--gateway", url).stdout for url in urls), "a flight")
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        page = launch_chromium(playwright).new_page()
        open_aircraft(page, urls[0])
        fleet.replicas[0].kill()
        send_hazard(page, "Cut fuel valve")
        expect(page.locator(".submissions .badge")).to_have_text("executed")
