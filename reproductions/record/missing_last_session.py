"""`check`, `replay`, `export` and `explain` call a record complete although the last run's segment is missing.

Steps: run `gerrow up` twice on one data directory, each time stopped with SIGTERM. The second run releases cargo.
Remove the segment that the second run wrote, as an incomplete copy does, and run the four tools.
With --control, the segment of the first run is removed instead.

Promise: REC-1 (`check` exits with 1 for damage; "no block is corrupt or missing") and REC-2 (all four tools name gaps).

Fixed: see journal/bug-097-missing-last-run-is-no-gap.md.
"""

import time

from engineer_tools import IS_CONTROL, LocalFleet, create_temporary_directory, require_setup, run_tool

from fleet import run_main


def test_missing_session(program):
    with create_temporary_directory() as directory:
        data_directory = directory / "fleet"
        with LocalFleet(program, data_directory):
            time.sleep(1)
        first_segments = set(data_directory.glob("record/aircraft-0/*.segment"))
        with LocalFleet(program, data_directory) as fleet:
            reply = fleet.submit_command("drop-1", "release-cargo")
            require_setup(reply.get("state") == "executed", f"expected the state 'executed', got {reply}")
            time.sleep(1)
        last_segments = set(data_directory.glob("record/aircraft-0/*.segment")) - first_segments
        require_setup(first_segments and last_segments, "expected at least one segment from each run")
        require_setup(run_tool(program, "check", data_directory).returncode == 0, "the intact record fails `check`")
        for path in first_segments if IS_CONTROL else last_segments:
            path.unlink()

        check = run_tool(program, "check", data_directory)
        replay = run_tool(program, "replay", data_directory)
        export = run_tool(program, "export", data_directory)
        explain = run_tool(program, "explain", data_directory, "--command", "drop-1")
        print(check.stdout, replay.stdout, export.stderr, explain.stderr, sep="")
        if check.returncode == 0 or replay.returncode == 0 or not export.stderr:
            return (
                f"a segment is missing, and check exited with {check.returncode}, replay with {replay.returncode}, "
                f"export warned {export.stderr.strip()!r}, explain said {explain.stderr.strip()!r}"
            )
        return None


run_main(test_missing_session)
