"""`gerrow uplink --id` exits with 2 (not accepted) for a stored, executed release whose aircraft was removed.

Steps: a release for aircraft 1 executes. `gerrow up` restarts with one aircraft, and the client repeats the command.
--control: it restarts with both aircraft.

Promises: API-1 and CLI-1.
"""

import signal
import subprocess

from airframe_testbed import IS_CONTROL, enter_testbed_namespaces
from deployment import require_setup

from fleet import HTTP_PORT, Fleet, run_main


def test_retry(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Fleet(binary, aircraft_count=2) as fleet:
        command = [binary, *"uplink 1 release-cargo --id drop --yes --gateway".split(), f"{fleet.ip}:{HTTP_PORT}"]
        fleet.start_all()
        require_setup(subprocess.run(command, capture_output=True).returncode == 0, "the release did not execute")
        fleet.stop_host(0, signal.SIGTERM)
        fleet.aircraft_count = 2 if IS_CONTROL else 1
        fleet.start_all()
        result = subprocess.run(command, capture_output=True, text=True)
        state = fleet.request("GET", "/v1/commands/drop")[1].get("state")
        return f"the state is {state}, and the exit code 2: {result.stderr.strip()}" if result.returncode == 2 else None


run_main(test_retry)
