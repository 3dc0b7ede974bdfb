"""`determinism` gives no verdict for a law that prints, or that crashes.

Steps: build a pure law that, by an environment variable, prints one line every 500 frames or aborts in frame 100.
Run `determinism` in both modes. With --control, it prints to standard error and panics instead. The first argument
is unused; the program is built from GERROW_URL.

Promise: LAW-2; docs/control-law.md: "It exits with 1 at the first frame in which the runs differ or the law fails",
and a crash is a listed failure. The printing law flies under `up`.

The cause and the fix are in journal/bug-095-determinism-verdicts.md.
"""

from engineer_tools import IS_CONTROL, build_user_crate, create_law_source, create_temporary_directory, run_tool

from fleet import run_main

BODY = """let mode = std::env::var("LAW_MODE").unwrap_or_default();
if mode == "print" && state.frame_count %% 500 == 0 { %s("altitude_m {}", sensors.altitude_m); }
if mode == "crash" && state.frame_count == 100 { %s; }""" % (
    ("eprintln!", "panic!()") if IS_CONTROL else ("println!", "std::process::abort()")
)


def test_exit_codes(_):
    failures = []
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "printing-law", {"src/main.rs": create_law_source(BODY)})
        for mode, expected in ("print", 0), ("crash", 1):
            result = run_tool(program, "determinism", environment={"LAW_MODE": mode})
            if result.returncode != expected:
                failures.append(f"{mode}: exit code {result.returncode}, expected {expected} ({result.stderr.strip()})")
    return "; ".join(failures) or None


run_main(test_exit_codes)
