"""With two gateways, an executed release's ID is accepted for another aircraft and releases cargo again.

Steps (two aircraft, two `[[gateway]]` tables, no fault): `drop` releases cargo on aircraft 0. The same ID and body
are then submitted for aircraft 1. With `--control` one gateway serves both aircraft, and answers 409.

Promise: API-1, "another body or aircraft gets 409". No document limits that to one gateway's aircraft.

Cause: each gateway looks an ID up only in its own journal (gateway/src/driver/requests.rs:76).
"""

import http.client
import json

from deployment import Deployment, require_executed, require_setup, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment

from fleet import HTTP_PORT, run_main, wait_until


def test_reused_id(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, aircraft_count=2, gateway_count=1, has_external_physics=True) as fleet:
        host, port = fleet.gateway_hosts[0], HTTP_PORT + (not IS_CONTROL)
        if not IS_CONTROL:
            with open(fleet.root / "fleet.toml", "a") as file:
                file.write(f'[[gateway]]\nhost = "{host}"\nlisten = "{host}:{port}"\n')
            require_setup(fleet.generate_keys().returncode == 0, "gerrow keygen failed for two gateways")
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(host, "drop", "release-cargo"))
        connection = http.client.HTTPConnection(host, port, timeout=20)
        connection.request(
            "POST", "/v1/aircraft/1/commands?wait_ms=10000", json.dumps(dict(id="drop", action="release-cargo"))
        )
        response = connection.getresponse()
        reply = json.load(response)
        if response.status != 409:
            wait_until(lambda: fleet.physics.count_releases(1), 1)
            release_counts = [fleet.physics.count_releases(aircraft) for aircraft in range(2)]
            return (
                f"status {response.status} and state {reply.get('state')!r}, expected 409; the release counts are "
                f"{release_counts}"
            )
    return None


run_main(test_reused_id)
