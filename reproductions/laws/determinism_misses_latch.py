"""`determinism` passes a C law whose `static` mode latch is not in `State`; in `run`, a restarted channel then never
rejoins.

Steps: build a law whose C code selects a gain by a latch with hysteresis (set above 3,100 m, cleared below 2,900 m),
kept in a `static` local. Run `determinism`. With --control, the latch toggles at each call instead, which it must
detect. The first argument is unused; the program is built from GERROW_URL.

Promise: LAW-2, "`determinism` exits with 1 for an impure law or undeclared global state".

The cause and the fix are in journal/bug-094-determinism-misses-latch.md.
"""

from engineer_tools import IS_CONTROL, build_user_crate, create_law_source, create_temporary_directory, run_tool

from fleet import run_main

C_SOURCE = """
float select_gain(float altitude_m) {
    static int is_cruise;
    if (altitude_m > 3100.0f) is_cruise = 1;
    if (altitude_m < 2900.0f) is_cruise = 0;
    %s
    return is_cruise ? 0.04f : 0.05f;
}
""" % ("is_cruise = !is_cruise;" if IS_CONTROL else "")
BUILD_SCRIPT = """fn main() {
    cc::Build::new().file("src/gain.c").flag("-ffp-contract=off").compile("gain");
    gerrow_link::configure_linker();
}
"""
# The aircraft sets the latch, returns into its band, and then a channel restarts.
SCENARIO = """aircraft = 1
duration_s = 45
command = [{ at_s = 0.1, aircraft = 0, action = "set-altitude", value = 3200 },
           { at_s = 26, aircraft = 0, action = "set-altitude", value = 3000 }]
fault = [{ kind = "kill", target = "channel:0", aircraft = "all", at_s = 40, duration_ms = 200 }]
"""


def test_latch(_):
    with create_temporary_directory() as directory:
        source = create_law_source(
            "gain = select_gain(sensors.altitude_m);",
            'unsafe extern "C" { safe fn select_gain(altitude_m: f32) -> f32; }',
            "const HAS_GLOBAL_STATE: bool = true;",
        )
        program = build_user_crate(
            directory, "latch-law", {"src/main.rs": source, "src/gain.c": C_SOURCE, "build.rs": BUILD_SCRIPT}
        )
        result = run_tool(program, "determinism")
        print(result.stdout, end="")
        if result.returncode == 1:
            return None
        (directory / "flight.toml").write_text(SCENARIO)
        flight = run_tool(program, "run", directory / "flight.toml", "--output-directory", directory / "flown")
        print(flight.stdout, end="")
        return (
            f"determinism exited with {result.returncode}; expected 1. `run` of the same law exited with "
            f"{flight.returncode}"
        )


run_main(test_latch)
