"""The procedure of docs/deployment.md, "Changing the fleet", keeps every command and every airframe.

Steps: each aircraft releases cargo, cuts its fuel valve and takes a setpoint. Stop the fleet, change the fleet file,
and run the page's shell commands, with an `ssh` function that works on each host's local directory. Start the fleet,
retry every ID, and send a new one. By default 6 hosts with one gateway become 12 with two replicated gateways.
`--new-hosts` keeps no machine. `--from-up` goes from `gerrow up` to five hosts. `--added-aircraft` moves an aircraft
to the other gateway, where another aircraft has the same IDs. `--removed-aircraft` removes half of the aircraft,
reorders the hosts, and adds them again. `--control` changes nothing.

Promises: B2, API-1 and PHY-1. See journal/bug-039-changed-layout-starts-blank.md.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from deployment import require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import HTTP_PORT, Json

# The aircraft count, the onboard hosts, and each gateway's hosts.
Layout = tuple[int, list[str], list[list[str]]]

SIX_HOSTS, ONE_GATEWAY = list_addresses(1, 6), [list_addresses(101, 1)]
TWO_GATEWAYS = [list_addresses(101, 3), list_addresses(111, 3)]
REORDERED_HOSTS = SIX_HOSTS[2:] + SIX_HOSTS[:2]
VARIANTS: dict[str, list[Layout]] = {
    "": [(4, SIX_HOSTS, ONE_GATEWAY), (4, list_addresses(1, 12), TWO_GATEWAYS)],
    "--new-hosts": [(2, SIX_HOSTS, TWO_GATEWAYS), (2, list_addresses(21, 5), [list_addresses(121, 1)])],
    "--from-up": [(2, SIX_HOSTS[:1], [SIX_HOSTS[:1]]), (2, SIX_HOSTS[:5], [SIX_HOSTS[:3]])],
    "--added-aircraft": [(4, SIX_HOSTS[:1], TWO_GATEWAYS), (5, SIX_HOSTS[:1], TWO_GATEWAYS)],
    "--removed-aircraft": [
        (4, SIX_HOSTS, ONE_GATEWAY),
        (2, REORDERED_HOSTS, ONE_GATEWAY),
        (4, REORDERED_HOSTS, ONE_GATEWAY),
    ],
}
VARIANT = next((argument for argument in sys.argv if argument in VARIANTS), "")
SSH_FUNCTION = (
    'ssh() { local host=$1; shift; bash -ec "$(sed "s|/var/lib/gerrow|$PWD/$host|g; s|gerrow:|$UID|" <<<"$*")"; }'
)


def run_procedure(fleet: ReconfigurableDeployment, layout: Layout) -> None:
    old_hosts = fleet.hosts
    fleet.write_fleet_file(*layout)
    fleet.run_keygen()
    page = (Path(__file__).resolve().parents[2] / "docs/deployment.md").read_text()
    [commands] = [block for block in re.findall(r"```sh\n(.*?)```", page, re.DOTALL) if "gerrow move-data" in block]
    script = f'{SSH_FUNCTION}\ngerrow() {{ "{fleet.binary}" "$@"; }}\n{commands}'
    environment = {**os.environ, "OLD_HOSTS": " ".join(old_hosts)}
    result = subprocess.run(["bash", "-c", script], cwd=fleet.root, env=environment)
    require_setup(result.returncode == 0, f"the documented commands exited with {result.returncode}")


def start_first_flight(fleet: ReconfigurableDeployment) -> None:
    if VARIANT != "--from-up":
        fleet.run_keygen()
        return fleet.start_hosts()
    [host] = fleet.hosts
    fleet.secret_file = f"{host}/fleet.secret"
    options = ["--listen", f"{host}:{HTTP_PORT}", "--data-directory", host, "--airframe", fleet.physics.address]
    fleet.supervisors[host] = subprocess.Popen(
        [fleet.binary, "up", "--aircraft", str(fleet.aircraft_count), *options], cwd=fleet.root
    )
    return None


def read_airframe(fleet: ReconfigurableDeployment, aircraft: int) -> Json:
    return {key: fleet.physics.get_latest(aircraft)[key] for key in ("session", "release_count", "is_fuel_cut")}


def test_change(binary: str) -> str | None:
    first_layout, *layouts = VARIANTS[VARIANT]
    aircraft_numbers, failures = range(first_layout[0]), []
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(*first_layout)
        start_first_flight(fleet)
        fleet.wait_for_flight()
        commands = []
        for aircraft in aircraft_numbers:
            host, suffix = fleet.get_gateway_host(aircraft), aircraft % 2 if VARIANT == "--added-aircraft" else aircraft
            for action, fields in (("release-cargo", {}), ("cut-fuel-valve", {}), ("set-heading", {"value": 45})):
                commands.append((execute_action(host, aircraft, f"{action}-{suffix}", action, **fields), fields))
        time.sleep(2)
        airframes = [read_airframe(fleet, aircraft) for aircraft in aircraft_numbers]
        for layout in layouts:
            fleet.terminate_hosts()
            run_procedure(fleet, first_layout if IS_CONTROL else layout)
            fleet.start_hosts()
            fleet.wait_for_flight(40)
        for expected, fields in commands:
            aircraft = expected["aircraft"]
            host = fleet.get_gateway_host(aircraft)
            status, actual = retry_action(host, aircraft, expected["id"], expected["action"], **fields)
            if any(actual.get(name) != expected[name] for name in ("state", "operator", "position", "stages")):
                failures.append(f"the retry of {expected['id']} on aircraft {aircraft} got {status} {actual}")
        for aircraft in aircraft_numbers:
            execute_action(fleet.get_gateway_host(aircraft), aircraft, f"climb-{aircraft}", "set-altitude", value=3100)
            if (actual := read_airframe(fleet, aircraft)) != airframes[aircraft]:
                failures.append(f"aircraft {aircraft} has {actual}; expected {airframes[aircraft]}")
        return "; ".join(failures) or None


run_isolated(test_change)
