"""A law whose step lasts about as long as the supervisor's hang limit blocks the fuel cut and the corrective setpoint.

Steps: build a law whose step blocks for 250 ms while the heading setpoint is above 150 and the heading is above 92.
Submit the heading 200, and wait for the safe state and 6 s more. Submit a fuel cut, an engine restart and a second fuel
cut, and then the heading 90. `--failure=KIND:MS` selects `sleep` or `overrun` (CPU time) and the duration.
Control: the step blocks for 100 ms, which the supervisor never treats as a hang.
The first argument is unused; the program is built from GERROW_URL, unless LAW_PROGRAM names a build of it.
Promises: LAW-1, B2; docs/control-law.md, "an operator's new setpoint ends the safe state"; CHANGELOG.md, "A law that
overruns after a setpoint ... takes a correction and blocks no fuel cut".
"""

import os
import sys
import time

from configurable_law import SOURCE
from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_temporary_directory, require_setup

from fleet import run_main, wait_until

FAILURE = next((word.partition("=")[2] for word in sys.argv if word.startswith("--failure=")), "sleep:250")
MAX_LATENCY_S = 2.5
COMMANDS = [("cut-fuel-valve", {}), ("restart-engine", {}), ("cut-fuel-valve", {}), ("set-heading", {"value": 90})]


def test_commands_in_safe_state(_):
    environment = {"LAW_CONDITION": "heading", "LAW_FAILURE": "sleep:100" if IS_CONTROL else FAILURE}
    with create_temporary_directory() as directory:
        program = os.environ.get("LAW_PROGRAM") or build_user_crate(directory, "slow-law", {"src/main.rs": SOURCE})
        with LocalFleet(program, directory / "fleet", environment=environment) as fleet:
            reply = fleet.submit_command("turn", "set-heading", value=200)
            require_setup(reply.get("state") == "executed", f"expected 'executed', got {reply}")
            require_setup(wait_until(lambda: fleet.get_status()["mode"] == "safe_state", 10, 0.05), "no safe state")
            time.sleep(6)
            results = []
            for index, (action, fields) in enumerate(COMMANDS):
                start_s = time.monotonic()
                reply = fleet.submit_command(f"command-{index}", action, **fields)
                results.append((action, reply.get("state"), round(time.monotonic() - start_s, 1)))
            time.sleep(2)
            mode = fleet.get_status()["mode"]
        hang_count = fleet.log_path.read_text().count("hung")
    summary = f"{environment['LAW_FAILURE']}: {results}; the mode is then {mode}, after {hang_count} hangs"
    if mode != "flying" or any(state != "executed" or latency_s > MAX_LATENCY_S for _, state, latency_s in results):
        return summary
    print("passed:", summary)
    return None


run_main(test_commands_in_safe_state)
