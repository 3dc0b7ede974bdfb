"""`determinism` passes a C law that stores its first input in a `static`; a restarted channel then never rejoins.

Steps: build a law whose C code takes a reference altitude at its first call, in `static` locals that `State` lacks.
Run `determinism`. Fly the law, kill channel:0, wait 4 s, and kill channel:1. Control: the reference is a constant,
so the law is pure, and the aircraft must fly on. The first argument is unused; the program is built from GERROW_URL.
Promise: LAW-2, "`determinism` exits with 1 for an impure law or undeclared global state"; the fix of bug 94.
See journal/bug-286-determinism-misses-first-call.md.
"""

import os
import signal
import time

from engineer_tools import (
    IS_CONTROL,
    LocalFleet,
    build_user_crate,
    create_law_source,
    create_temporary_directory,
    run_tool,
)

from fleet import run_main

C_SOURCE = """
float select_gain(float altitude_m) {
    static int is_initialized;
    static float reference_m;
    if (!is_initialized) { is_initialized = 1; reference_m = %s; }
    return 0.05f + 0.000002f * (altitude_m - reference_m);
}
""" % ("3000.0f" if IS_CONTROL else "altitude_m")
BUILD_SCRIPT = """fn main() {
    cc::Build::new().file("src/gain.c").flag("-ffp-contract=off").compile("gain");
    gerrow_link::configure_linker();
}
"""


def test_first_call(_):
    with create_temporary_directory() as directory:
        source = create_law_source(
            "gain = select_gain(sensors.altitude_m);",
            'unsafe extern "C" { safe fn select_gain(altitude_m: f32) -> f32; }',
            "const HAS_GLOBAL_STATE: bool = true;",
        )
        files = {"src/main.rs": source, "src/gain.c": C_SOURCE, "build.rs": BUILD_SCRIPT}
        program = build_user_crate(directory, "first-call-law", files)
        result = run_tool(program, "determinism")
        print(result.stdout, end="")
        if result.returncode == 1 and not IS_CONTROL:
            return None
        with LocalFleet(program, directory / "fleet") as fleet:
            fleet.submit_command("climb", "set-altitude", value=3500)
            for index in (0, 1):
                time.sleep(4)
                os.kill(fleet.find_pid(f"channel:{index}"), signal.SIGKILL)
            time.sleep(5)
            status = fleet.get_status()
        summary = (
            f"determinism exited with {result.returncode}; after two restarts of a channel the mode is "
            f"{status['mode']} with {status['missed_frame_count']} missed frames: {status['alert_reasons']}"
        )
        print(summary)
        return None if IS_CONTROL and result.returncode == 0 and status["mode"] == "flying" else summary


run_main(test_first_call)
