"""`explain --frame` omits an exclusion and a fault that are in force, if they began over five minutes earlier.

Steps: record 320 s in which channel:1 computes wrong outputs from 5 s on, and explain the frame 310 s after its
exclusion.
With --control, the frame is 200 s after it. The record comes from `sim`, to save time; --real uses `run`.

Promise: REC-3; docs/record.md: it prints a frame's "faults and stalls, and why any channel was excluded".

Fixed: see journal/bug-100-explain-omits-old-exclusion.md.
"""

import json
import sys

from engineer_tools import IS_CONTROL, create_temporary_directory, require_setup, run_tool

from fleet import run_main

SCENARIO = """aircraft = 1
duration_s = 320
fault = [{ kind = "byzantine", target = "channel:1", mode = "wrong_output", aircraft = "all", at_s = 5 }]
"""


def test_exclusion(program):
    with create_temporary_directory() as directory:
        (directory / "flight.toml").write_text(SCENARIO)
        run_tool(
            program,
            "run" if "--real" in sys.argv else "sim",
            directory / "flight.toml",
            "--output-directory",
            directory,
            timeout_s=400,
        )
        lines = run_tool(program, "export", directory).stdout.splitlines()
        events = [
            json.loads(line) for line in lines if line.startswith(('{"event":"excluded"', '{"event":"readmitted"'))
        ]
        require_setup(events, "no channel was excluded")
        frame = events[0]["frame"] + 50 * (200 if IS_CONTROL else 310)
        is_in_force = not any(event["event"] == "readmitted" and event["frame"] <= frame for event in events)
        require_setup(is_in_force, f"the exclusion ended before frame {frame}")
        text = run_tool(program, "explain", directory, "--aircraft", 0, "--frame", frame).stdout
        return (
            None if "excluded channel:1" in text else f"explain does not mention the exclusion: {text.splitlines()[0]}"
        )


run_main(test_exclusion)
