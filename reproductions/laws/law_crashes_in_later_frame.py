"""A law that crashes its process in a later frame of a setpoint keeps the aircraft in the safe state.

Steps: build a law that aborts while the heading setpoint is 210 and the aircraft has turned beyond 91 degrees. Submit
that heading, wait 12 s, and read the mode. Then submit the heading 90, and read it again. With --control, the heading
is 200. The first argument is unused; the program is built from GERROW_URL.

Promise: LAW-1, as for law_fails_in_later_frame.py, whose law panics.

The cause and the fix are in journal/bug-091-law-fails-in-later-frame.md.
"""

import time

from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_law_source, create_temporary_directory

from fleet import run_main

BODY = "if setpoints.heading_deg == 210.0 && sensors.heading_deg >= 91.0 { std::process::abort() }"


def test_later_crash(_):
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "later-crashing-law", {"src/main.rs": create_law_source(BODY)})
        with LocalFleet(program, directory / "fleet") as fleet:
            state = fleet.submit_command("turn", "set-heading", value=200 if IS_CONTROL else 210).get("state")
            time.sleep(12)
            status = fleet.get_status()
            correction = fleet.submit_command("back", "set-heading", value=90)
            time.sleep(2)
            summary = (
                f"the setpoint is {state}; 12 s later the mode is {status['mode']} with "
                f"{status['missed_frame_count']} missed "
                f"frames; a corrective setpoint is {correction.get('state')} ({correction.get('reason')}), and the "
                "mode "
                f"is then {fleet.get_status()['mode']}"
            )
        print(summary)
        return None if status["mode"] == "flying" else summary


run_main(test_later_crash)
