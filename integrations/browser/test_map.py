"""The map, and the plots that follow the dictionary. examples/freighter flies a route from the map."""

import functools
import json
import random
import threading
from collections.abc import Callable, Iterator
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from browser.operations import open_aircraft, reload_page
from fleet import Fleet, wait_until

ReplaceReply = Callable[[str, object], None]


@pytest.fixture
def replace_reply(page: Page, tmp_path: Path) -> Iterator[ReplaceReply]:
    """Serves `/v1/NAME` from a file. With megabytes, `route.fulfill` can exceed the console's request timeout."""
    handler = functools.partial(SimpleHTTPRequestHandler, directory=str(tmp_path))
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()

        def replace_reply(name: str, body: object) -> None:
            (tmp_path / f"{name}.json").write_text(json.dumps(body))
            url = f"http://127.0.0.1:{server.server_port}/{name}.json"
            page.route(f"**/v1/{name}", lambda route: route.continue_(url=url))

        yield replace_reply
        server.shutdown()


@pytest.mark.parametrize("browser_profile", ["chromium en-US", "firefox en-US"])
def test_dispatcher_finds_an_aircraft_with_no_request_beyond_the_gateway(fleet: Fleet, page: Page) -> None:
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    page.goto(f"{fleet.url}/#/map")
    expect(page.locator(".matches p")).to_have_text("2 aircraft")
    page.get_by_label("Find aircraft").fill("1")
    page.keyboard.press("Enter")
    expect(page.locator(".flight h1 a")).to_have_text("Aircraft 1")
    expect(page.locator(".flight dl")).to_contain_text("Heading90°")
    assert page.url.endswith("#/map?search=1&aircraft=1")
    assert all(url.startswith(fleet.url) for url in urls)


def test_click_selects_one_of_4000_aircraft(fleet: Fleet, page: Page, replace_reply: ReplaceReply) -> None:
    generator, status = random.Random(1), fleet.send_request("aircraft")["aircraft"][0]
    template = wait_until(lambda: fleet.send_request("positions")["aircraft"], "a position")[0]
    statuses = [status | {"number": number} for number in range(4000)]
    degrees = [(generator.uniform(-60, 60), generator.uniform(-180, 180)) for _ in statuses]
    degrees[1] = template["latitude_deg"], template["longitude_deg"]
    positions = [
        template | {"number": number, "latitude_deg": latitude, "longitude_deg": longitude}
        for number, (latitude, longitude) in enumerate(degrees)
    ]
    positions[2] = positions[1] | {"number": 2}
    replace_reply("aircraft", {"aircraft": statuses})
    replace_reply("positions", {"aircraft": positions})
    page.goto(f"{fleet.url}/#/map?search=1-2")
    expect(page.locator(".map-canvas")).to_have_attribute("aria-label", "Map of 4000 aircraft")
    expect(page.locator(".matches button").first).to_be_visible()
    page.get_by_label("Find aircraft").press("Enter")
    expect(page.locator(".ol-scale-line")).to_have_text("5 km")
    page.locator(".map-canvas").click()
    expect(page.locator(".flight h1 a")).to_have_text("Aircraft 1")


def test_unreachable_aircraft_keeps_its_last_position_and_its_track(fleet: Fleet) -> None:
    def list_stored_positions() -> list[dict[str, float]]:
        return [point["position"] for point in fleet.send_request("aircraft/1/telemetry")["points"]]

    wait_until(lambda: len(list_stored_positions()) > 2, "three stored points")
    names = [process["name"] for process in fleet.send_request("aircraft/1")["processes"]]
    with fleet.pause_processes(1, *names):
        wait_until(lambda: fleet.send_request("positions")["aircraft"][1]["age_ms"] > 3000, "an old position")
        latest, longitudes = (
            fleet.send_request("positions")["aircraft"][1],
            [p["longitude_deg"] for p in list_stored_positions()],
        )
    assert longitudes == sorted(longitudes)
    assert longitudes[0] < longitudes[-1] <= latest["longitude_deg"] + 1e-4


def test_any_signal_can_be_plotted_and_a_reload_keeps_the_choice(fleet: Fleet, page: Page) -> None:
    open_aircraft(page, fleet.url)
    page.locator('.signals [value="output.throttle"]').click()
    reload_page(page)
    expect(page.locator(".plot h2")).to_have_text(["Altitude", "Heading", "Airspeed", "Throttle"])
    expect(page.locator('.plot[data-field="throttle"] strong')).to_contain_text("0.")
