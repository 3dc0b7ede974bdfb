"""A scenario's setpoint outside the envelope executes in `gerrow sim`, and causes a false violation in `gerrow run`.

Steps: Run a scenario with set-airspeed 30 in both modes.
Got: `sim` executes the command. In `run` the gateway rejects it with 400, and the report shows P2 VIOLATED.
Expected: Neither mode executes the command or reports a violation.
"""

import subprocess
import tempfile
from pathlib import Path

from fleet import run_main

SCENARIO = 'aircraft = 1\nduration_s = 4\n[[command]]\nat_s = 1\naircraft = 0\naction = "set-airspeed"\nvalue = 30\n'


def reproduce_fault(binary: str) -> str | None:
    failures = []
    with tempfile.TemporaryDirectory(prefix="gerrow-repro-") as directory:
        Path(directory, "scenario.toml").write_text(SCENARIO)
        for mode in ("sim", "run"):
            result = subprocess.run(
                [binary, mode, "scenario.toml", "--output-directory", mode],
                cwd=directory,
                capture_output=True,
                text=True,
            )
            if "1 executed" in result.stdout:
                failures.append(f"gerrow {mode} executed set-airspeed 30")
            if "VIOLATED" in result.stdout:
                failures.append(f"gerrow {mode} reported a violation and exited with {result.returncode}")
    return "; ".join(failures) or None


if __name__ == "__main__":
    run_main(reproduce_fault)
