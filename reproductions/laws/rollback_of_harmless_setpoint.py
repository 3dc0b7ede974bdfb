"""A sensor outage makes the gateway take back an acknowledged setpoint on which the law never fails.

Steps: build a law that panics when it has only one sensor, whatever the setpoints. Set the heading to 120. Stop two
sensors, the third 0.4 s later, and resume all three 1.6 s after that. Read the setpoints. Control: all three stop at
once, so the law is never called with one. The first argument is unused; the program is built from GERROW_URL.
Promise: docs/control-law.md, a rollback "executes only if the law fails without it and not with it"; FLT-4.

The cause and the fix are in journal/bug-284-harmless-setpoint-rolled-back.md.
"""

import os
import signal
import time

from engineer_tools import (
    IS_CONTROL,
    LocalFleet,
    build_user_crate,
    create_law_source,
    create_temporary_directory,
    require_setup,
)

from fleet import run_main

SOURCE = create_law_source('assert!(flags.used.count_ones() > 1, "no second sensor to compare");').replace(
    "_: SensorFlags", "flags: SensorFlags"
)


def test_rollback(_):
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "two-sensor-law", {"src/main.rs": SOURCE})
        with LocalFleet(program, directory / "fleet") as fleet:
            pids = [fleet.find_pid(f"sensor:{index}") for index in range(3)]
            results = []
            # A resumed sensor can be alone in its first frame, which refuses the rollback. So there are three trials.
            for heading in (120, 130, 140):
                time.sleep(2)
                reply = fleet.submit_command(f"turn-{heading}", "set-heading", value=heading)
                require_setup(reply.get("state") == "executed", f"expected 'executed', got {reply}")
                time.sleep(2)
                for pid in pids[:2]:
                    os.kill(pid, signal.SIGSTOP)
                time.sleep(0 if IS_CONTROL else 0.4)
                os.kill(pids[2], signal.SIGSTOP)
                time.sleep(1.6)
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
                time.sleep(3)
                status = fleet.get_status()
                results.append((heading, status["setpoints"]["heading_deg"], status["mode"]))
            commands = fleet.send_request("GET", "/v1/commands")["commands"][::-1]
            print([(c["id"], c["value"], c["state"]) for c in commands])
        summary = f"the acknowledged heading, the flown one and the mode are {results}"
        print(summary)
        return summary if any(expected != actual for expected, actual, _ in results) else None


run_main(test_rollback)
