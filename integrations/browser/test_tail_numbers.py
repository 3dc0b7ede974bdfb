"""The console shows tail numbers, and finds aircraft by them."""

from playwright.sync_api import Page, expect

from browser.operations import enter_text, get_release_button
from fleet import Fleet


def test_console_finds_and_names_an_aircraft_by_its_tail_number(stopped_fleet: Fleet, page: Page) -> None:
    fleet = stopped_fleet
    fleet.start_processes("--tail-numbers", "N412GF,N412")
    fleet.run_subcommand("uplink", "N412", "set-heading", "10", "--id", "turn", "--gateway", fleet.url)
    fleet.run_subcommand("uplink", "N412GF", "set-heading", "10", "--id", "other", "--gateway", fleet.url)
    page.goto(fleet.url)
    links = page.locator("main").get_by_role("link", name="Aircraft")
    expect(links).to_have_text(["Aircraft 0 (N412GF)", "Aircraft 1 (N412)"])
    enter_text(page, "Find aircraft", "n412")
    expect(page.locator("h1")).to_have_text("Aircraft 1 (N412)flying")
    get_release_button(page).click()
    expect(page.get_by_role("dialog", name="Release cargo on aircraft 1 (N412)?")).to_be_visible()
    page.goto(f"{fleet.url}/#/commands?aircraft=n412")
    expect(links).to_have_text(["Aircraft 1 (N412)"])
    page.goto(f"{fleet.url}/#/commands?aircraft=N9")
    expect(page.locator("main")).to_contain_text("no aircraft with the tail number N9")
