"""A rollback that coincides with a short outage is never submitted again, so a healthy aircraft stays in the safe
state.

Steps: build a law that panics while the heading setpoint is above 150 and the heading is above 92. Submit the heading
200. 0.7 s into the safe state, pause two channels for 4 s. With --sensors or --controllers, pause those for 5 s from
its start. Read the mode for 12 s. Control: no pause. The first argument is unused; the program is built from
GERROW_URL, unless LAW_PROGRAM names a build of it.
Promises: LAW-1; CHANGELOG.md, a law that fails after a setpoint "no longer keeps the safe state".
"""

import os
import signal
import sys
import time

from configurable_law import SOURCE
from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_temporary_directory, require_setup

from fleet import run_main, wait_until

if "--sensors" in sys.argv:
    PROCESS_NAMES, DELAY_S, PAUSE_S = ["sensor:0", "sensor:1", "sensor:2"], 0, 5
elif "--controllers" in sys.argv:
    PROCESS_NAMES, DELAY_S, PAUSE_S = ["controller:0", "controller:1"], 0, 5
else:
    PROCESS_NAMES, DELAY_S, PAUSE_S = ["channel:0", "channel:1"], 0.7, 4


def test_rollback(_):
    environment = {"LAW_CONDITION": "heading", "LAW_FAILURE": "panic"}
    with create_temporary_directory() as directory:
        program = os.environ.get("LAW_PROGRAM") or build_user_crate(directory, "failing-law", {"src/main.rs": SOURCE})
        with LocalFleet(program, directory / "fleet", environment=environment) as fleet:
            pids = [] if IS_CONTROL else [fleet.find_pid(name) for name in PROCESS_NAMES]
            reply = fleet.submit_command("turn", "set-heading", value=200)
            require_setup(reply.get("state") == "executed", f"expected 'executed', got {reply}")
            require_setup(wait_until(lambda: fleet.get_status()["mode"] == "safe_state", 10, 0.05), "no safe state")
            for interval_s, signal_number in [(DELAY_S, signal.SIGSTOP), (PAUSE_S, signal.SIGCONT)]:
                time.sleep(interval_s)
                for pid in pids:
                    os.kill(pid, signal_number)
            if wait_until(lambda: fleet.get_status()["mode"] == "flying", 12, 0.05):
                return None
            commands = fleet.send_request("GET", "/v1/commands")["commands"][::-1]
            outcomes = [(command["id"], command["state"], command["reason"]) for command in commands]
            return f"the mode is {fleet.get_status()['mode']} 12 s after the pause; the commands are {outcomes}"


run_main(test_rollback)
