"""One console for a fleet with two gateways."""

import os
import random
import subprocess

import pytest
from playwright.sync_api import expect

from browser.operations import confirm_release, get_release_button, open_aircraft
from fleet import Fleet, wait_until


@pytest.fixture
def gateways(tmp_path):
    """Two hosts that fly two aircraft, each with one gateway."""
    prefix = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    hosts = {f"{prefix}.{index}": Fleet(os.environ["GERROW_BINARY"], tmp_path / str(index), 1) for index in (1, 2)}
    tables = "".join(f'[[gateway]]\nhosts = ["{name}"]\n' for name in hosts)
    fleet_file = tmp_path / "fleet.toml"
    fleet_file.write_text(
        f'version = 2\naircraft = 2\nhosts = ["{prefix}.1"]\ngateway_hosts = ["{prefix}.2"]\n{tables}'
    )
    hosts[f"{prefix}.1"].run_subcommand("keygen", str(fleet_file), "--output-directory", str(tmp_path / "keys"))
    try:
        for name, host in hosts.items():
            host.url = f"http://{name}:8080"
            command = [host.binary, "host", fleet_file, "--name", name, "--data-directory", host.data_directory]
            host.supervisor = subprocess.Popen([*command, "--key-file", tmp_path / "keys" / f"{name}.keys"])
        for host in hosts.values():
            host.wait_until_flying()
        yield list(hosts.values())
    finally:
        for host in hosts.values():
            host.stop_processes()


def test_console_commands_another_gateways_aircraft_and_names_that_gateway_when_it_stops(gateways, page):
    first, second = gateways
    wait_until(lambda: first.send_request("gateway")["other_gateways"][0]["id_prefix"], "the second gateway's prefix")
    open_aircraft(page, first.url, 1)
    get_release_button(page).click()
    command_id = confirm_release(page, 1)
    expect(page.locator(".submissions .badge")).to_have_text("executed")
    assert command_id.startswith(second.send_request("gateway")["id_prefix"])
    page.goto(f"{first.url}/#/commands")
    expect(page.locator("main")).to_contain_text(command_id)
    page.goto(f"{first.url}/#/")
    links = page.locator("main table").get_by_role("link", name="Aircraft")
    expect(links).to_have_text(["Aircraft 0", "Aircraft 1"])
    second.stop_processes()
    expect(page.locator("#unreachable-gateways")).to_contain_text("Gateway 1 on 127.")
    expect(links).to_have_text(["Aircraft 0"])
