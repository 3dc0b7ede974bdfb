"""A law that computes each reset and fails a few frames later gets no rollback.

Steps: build a law that fails from the 10th frame after a reset while it holds a heading for 10 frames: 210 panics, 211
aborts, and 212 computes for 25 ms. For each, submit the heading and an altitude, wait for the initial heading, and
check the record. With --control, the law does not fail. The first argument is unused; the program is built from
GERROW_URL.

Promise: LAW-1. The cause and the fix are in journal/bug-261-law-fails-just-after-each-reset.md.
"""

import time

from engineer_tools import (
    IS_CONTROL,
    LocalFleet,
    build_user_crate,
    create_law_source,
    create_temporary_directory,
    require_setup,
    run_tool,
)

from fleet import run_main, wait_until

BODY = """
state.latch = if setpoints.heading_deg >= 210.0 { state.latch + 1 } else { -25 };
if state.latch >= 10 {
    let read_cpu_time_ns = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    };
    let start_ns = read_cpu_time_ns();
    match setpoints.heading_deg as u32 {
        210 => panic!("planted failure"),
        211 => std::process::abort(),
        _ => while read_cpu_time_ns() - start_ns < 25_000_000 {},
    }
}
"""


def check_heading(fleet: LocalFleet, heading_deg: int) -> str | None:
    for action, value in (("set-heading", heading_deg), ("set-altitude", 3100)):
        require_setup(fleet.submit_command(action, action, value=value).get("state") == "executed", f"{action} failed")
    start_s = time.monotonic()
    expected = {"altitude_m": 3100, "heading_deg": heading_deg if IS_CONTROL else 90, "airspeed_m_s": 150}
    wait_until(lambda: fleet.get_status().get("setpoints") == expected, 30)
    duration_s = time.monotonic() - start_s
    time.sleep(2)
    status = fleet.get_status()
    summary = f"heading {heading_deg}: {status['mode']} with {status['setpoints']} after {duration_s:.1f} s"
    print(summary)
    return None if (status["mode"], status["setpoints"]) == ("flying", expected) else summary


def test_law_fails_after_each_reset(_: str) -> str | None:
    failures = []
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "cycling-law", {"src/main.rs": create_law_source(BODY)})
        for heading_deg in (200,) if IS_CONTROL else (210, 211, 212):
            with LocalFleet(program, directory / str(heading_deg)) as fleet:
                failures.append(check_heading(fleet, heading_deg))
            result = run_tool(program, "check", directory / str(heading_deg))
            failures.append(f"check: {result.stdout[-1500:]}{result.stderr}" if result.returncode else None)
    return "; ".join(filter(None, failures)) or None


run_main(test_law_fails_after_each_reset)
