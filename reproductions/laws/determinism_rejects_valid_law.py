"""`determinism` fails a pure law, because it commands setpoints outside the law's own ENVELOPE.

Steps: build a law with the ENVELOPE of examples/c-law (100 to 6,000 m), whose gain table has one entry for each
1,000 m of the altitude setpoint. Run `determinism`. With --control, the table covers `Envelope::WIDEST`. The first
argument is unused; the program is built from GERROW_URL.

Promise: LAW-2, "The documented steps build a working law". docs/control-law.md: ENVELOPE is "The setpoints that the
law flies; the gateway refuses the others", so such a setpoint never reaches this law.

The cause and the fix are in journal/bug-095-determinism-verdicts.md.
"""

from engineer_tools import IS_CONTROL, build_user_crate, create_law_source, create_temporary_directory, run_tool

from fleet import run_main

BODY = "gain = [0.05_f32; %d][(setpoints.altitude_m / 1000.0) as usize];" % (16 if IS_CONTROL else 7)
ENVELOPE = """const ENVELOPE: Envelope = Envelope {
    min: Setpoints { altitude_m: 100.0, heading_deg: 0.0, airspeed_m_s: 120.0 },
    max: Setpoints { altitude_m: 6000.0, heading_deg: 360.0, airspeed_m_s: 200.0 },
    min_airspeed_m_s_per_m: 0.0,
};"""


def test_envelope(_):
    with create_temporary_directory() as directory:
        program = build_user_crate(
            directory, "table-law", {"src/main.rs": create_law_source(BODY, trait_items=ENVELOPE)}
        )
        result = run_tool(program, "determinism")
        return f"determinism exited with {result.returncode}: {result.stdout.strip()}" if result.returncode else None


run_main(test_envelope)
