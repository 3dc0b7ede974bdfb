"""Checks that several setpoints on which the law panics are each refused within 2 s, and block no fuel cut.

Steps: build a law that panics for headings of 200 to 210. Start `gerrow up`, submit the headings 201 to 207, 0.1 s
apart, as an operator who turns a knob does, and then `cut-fuel-valve`. With --control, only one such heading is
submitted. The first argument is unused; the program is built from GERROW_URL.

Promise: LAW-1, "A setpoint on which the law fails is `refused` within 2 s". Also B2, for the fuel cut.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-090-failing-setpoints-block-fuel-cut.md.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_law_source, create_temporary_directory

from fleet import run_main

BODY = 'assert!(!(200.0..=210.0).contains(&setpoints.heading_deg), "no gain for this heading");'
HEADINGS_DEG = [201] if IS_CONTROL else list(range(201, 208))


def test_queue(_):
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "panicking-law", {"src/main.rs": create_law_source(BODY)})
        with LocalFleet(program, directory / "fleet") as fleet, ThreadPoolExecutor(8) as executor:

            def submit_timed(*arguments, **fields):
                start_s = time.monotonic()
                return fleet.submit_command(*arguments, **fields).get("state"), round(time.monotonic() - start_s, 1)

            time.sleep(1)
            futures = []
            for heading_deg in HEADINGS_DEG:
                futures.append(executor.submit(submit_timed, f"turn-{heading_deg}", "set-heading", value=heading_deg))
                time.sleep(0.1)
            cut = submit_timed("cut", "cut-fuel-valve")
            turns = [future.result() for future in futures]
        summary = f"states and seconds: setpoints {turns}, fuel cut {cut}"
        print(summary)
        is_kept = all(state == "refused" and elapsed_s <= 2.2 for state, elapsed_s in turns) and cut[0] == "executed"
        return None if is_kept else summary


run_main(test_queue)
