"""A law that overruns some frames after a setpoint blocks a fuel cut.

Steps: build a law that computes for 22 ms in each step once it has turned 1 degree towards the heading 210.
With --abort it aborts instead. Submit that heading, wait for the safe state, and submit five fuel cuts
in turn. Control: the law panics instead. The first argument is unused; the program is built from GERROW_URL.
Promise: B2, LAW-1; the fix of bug 90, "setpoints on which the law fails or overruns ... no longer block a fuel cut".

The cause and the fix are in journal/bug-287-later-overrun-is-not-corrected.md.
"""

import sys
import time

from engineer_tools import (
    IS_CONTROL,
    LocalFleet,
    build_user_crate,
    create_law_source,
    create_temporary_directory,
    require_setup,
)

from fleet import run_main, wait_until

OVERRUN = "let start = std::time::Instant::now(); while start.elapsed().as_millis() < 22 {}"
FAILURE = "std::process::abort()" if "--abort" in sys.argv else OVERRUN
BODY = "if setpoints.heading_deg == 210.0 && (sensors.heading_deg > 91.0 || state.frame_count == 0) { %s }" % (
    "panic!()" if IS_CONTROL else FAILURE
)


def test_fuel_cut(_):
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "later-overrunning-law", {"src/main.rs": create_law_source(BODY)})
        with LocalFleet(program, directory / "fleet") as fleet:
            fleet.submit_command("turn", "set-heading", value=210)
            require_setup(wait_until(lambda: fleet.get_status()["mode"] == "safe_state", 15), "no safe state in 15 s")
            time.sleep(0 if IS_CONTROL else 2)
            results = []
            for index in range(5):
                start_time = time.monotonic()
                reply = fleet.submit_command(f"cut-{index}", "cut-fuel-valve", is_new_id=True)
                results.append((reply.get("state"), reply.get("reason"), round(time.monotonic() - start_time, 1)))
        print(*[line for line in fleet.log_path.read_text().splitlines() if "channel" in line][-3:], sep="\n")
        summary = f"the fuel cuts and their delays in seconds are {results}"
        print(summary)
        return summary if any(state != "executed" for state, *_ in results) else None


run_main(test_fuel_cut)
