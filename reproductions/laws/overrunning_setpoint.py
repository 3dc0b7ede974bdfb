"""Checks that a setpoint on which the law overruns the frame is refused, and blocks no fuel cut.

Steps: build a law whose step takes 30 ms while the heading setpoint is 210. Start `gerrow up`, submit that heading, and
0.1 s later `cut-fuel-valve` (times to live 12 s and 10 s). With --control, the law hangs on that heading instead.
The first argument is unused; the program is built from GERROW_URL.

Promise: LAW-1. docs/control-law.md lists an overrun among the failures of a law, and says that a new setpoint on whose
first frame the law fails is `refused` within 2 s, and that the aircraft flies on. Also B2, for the fuel cut.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-090-failing-setpoints-block-fuel-cut.md.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_law_source, create_temporary_directory

from fleet import run_main

# The busy loop stands for an iteration that converges slowly for one value.
BODY = """if setpoints.heading_deg == 210.0 {
    let start = std::time::Instant::now();
    while start.elapsed().as_millis() < %d { std::hint::spin_loop(); }
}""" % (3_600_000 if IS_CONTROL else 30)


def test_overrun(_):
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "overrunning-law", {"src/main.rs": create_law_source(BODY)})
        with LocalFleet(program, directory / "fleet") as fleet, ThreadPoolExecutor(1) as executor:

            def submit_timed(*arguments, **fields):
                start_s = time.monotonic()
                return fleet.submit_command(*arguments, **fields), time.monotonic() - start_s

            time.sleep(1)
            missed_before = fleet.get_status()["missed_frame_count"]
            future = executor.submit(submit_timed, "turn", "set-heading", value=210, ttl_ms=12000)
            time.sleep(0.1)
            cut, cut_s = submit_timed("cut", "cut-fuel-valve")
            turn, turn_s = future.result()
            time.sleep(1)
            missed_count = fleet.get_status()["missed_frame_count"] - missed_before
        summary = (
            f"the setpoint was {turn.get('state')} after {turn_s:.1f} s, the fuel cut was {cut.get('state')} after "
            f"{cut_s:.1f} s ({cut.get('reason')}), and {missed_count} frames were missed"
        )
        print(summary)
        return None if turn.get("state") == "refused" and turn_s < 2.2 and cut.get("state") == "executed" else summary


run_main(test_overrun)
