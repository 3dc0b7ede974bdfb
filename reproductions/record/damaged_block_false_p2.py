"""One damaged block makes `check` report a false violation of P2 for a command that the client resubmitted later.

Steps: record a flight with no fault and `uplinks.resubmit = 1` with `gerrow run`. In a copy, flip one bit of the
segment, and run `check`; repeat at ten offsets. Only `record` may be violated. With --control, nothing is
resubmitted.

Promise: REC-2, "A damaged block costs one second of one aircraft", and a verdict is then `partly checked`.

Fixed: see journal/bug-098-false-violations-beside-gaps.md.
"""

import re
import shutil

from engineer_tools import IS_CONTROL, create_temporary_directory, require_setup, run_tool

from fleet import run_main

SCENARIO = f"aircraft = 1\nduration_s = 10\n[uplinks]\nper_hour = 50000\nresubmit = {0 if IS_CONTROL else 1}\n"


def test_damage(program):
    with create_temporary_directory() as directory:
        (directory / "flight.toml").write_text(SCENARIO)
        result = run_tool(program, "run", directory / "flight.toml", "--output-directory", directory / "flown")
        require_setup(
            result.returncode == 0, f"the run exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
        violations = []
        for index in range(10):
            copy = directory / f"copy-{index}"
            shutil.copytree(directory / "flown/record", copy / "record")
            path = next(copy.glob("record/aircraft-0/*.segment"))
            contents = bytearray(path.read_bytes())
            contents[len(contents) * (2 * index + 1) // 20] ^= 1
            path.write_bytes(contents)
            violations += re.findall(r"^P\d: .*", run_tool(program, "check", copy).stdout, re.MULTILINE)[:1]
        return (
            f"{len(violations)} of 10 flipped bits gave a false violation, such as {violations[0]}"
            if violations
            else None
        )


run_main(test_damage)
