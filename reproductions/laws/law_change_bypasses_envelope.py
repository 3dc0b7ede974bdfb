"""After a change of the law, the gateway executes a setpoint outside the envelope. There is no fault.

By default the new law differs only in `VERSION` and `INITIAL_SETPOINTS` (500 m, 100 m/s):
1. The reference autopilot flies its initial 3,000 m and 150 m/s. All hosts stop, and start with the new law.
2. The aircraft keeps those setpoints, but the gateway checks against the new law's initial ones. So it refuses
   `set-altitude 3100`, and executes `set-airspeed 93`, although its own `setpoint_ranges` has a minimum of 105.
With --control the first flight has an executed command for each of the two initial values.

With --open-command the new law has a lower maximum airspeed (200 m/s) and a higher minimum altitude (1,000 m):
1. The onboard host stops. `set-airspeed 245` and `set-altitude 150` are `queued`, and the gateway's host stops.
2. Both hosts start with the new law, and both commands execute.
With --control the commands are submitted after that start, and get 400.

Promise LIM-1, and docs/control-law.md: "The setpoints that the law flies; the gateway refuses the others."

This is fixed: see journal/bug-551-envelope-check-uses-initial-setpoints.md and
journal/bug-552-open-setpoint-bypasses-new-envelope.md.
"""

import os
import sys
import time

from deployment import get_aircraft_status, require_setup
from engineer_tools import build_user_crate
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    retry_action,
    run_isolated,
)

HAS_OPEN_COMMAND = "--open-command" in sys.argv
[ONBOARD_HOST], [GATEWAY_HOST] = list_addresses(1, 1), list_addresses(101, 1)
SOURCE = """
use gerrow::*;
macro_rules! define_variant {
    ($name:ident, $version:expr, $initial:expr, $envelope:expr) => {
        struct $name;
        impl ControlLaw for $name {
            const NAME: &'static str = Autopilot::NAME;
            const VERSION: u32 = $version;
            const SAFE_OUTPUT: Self::Output = Autopilot::SAFE_OUTPUT;
            const INITIAL_SETPOINTS: Setpoints = $initial;
            const ENVELOPE: Envelope = $envelope;
            type State = <Autopilot as ControlLaw>::State;
            type Sensors = <Autopilot as ControlLaw>::Sensors;
            type Output = <Autopilot as ControlLaw>::Output;
            fn initialize_state(&self, output: &Self::Output, setpoints: &Setpoints) -> Self::State {
                Autopilot.initialize_state(output, setpoints)
            }
            fn compute_output(
                &self, state: &mut Self::State, sensors: &Self::Sensors, flags: SensorFlags, setpoints: &Setpoints,
            ) -> Self::Output {
                Autopilot.compute_output(state, sensors, flags, setpoints)
            }
        }
    };
}
define_variant!(NarrowEnvelope, 3, Autopilot::INITIAL_SETPOINTS, Envelope {
    min: Setpoints { altitude_m: 1000.0, ..Autopilot::ENVELOPE.min },
    max: Setpoints { airspeed_m_s: 200.0, ..Autopilot::ENVELOPE.max },
    ..Autopilot::ENVELOPE
});
define_variant!(
    OtherInitial, 4, Setpoints { altitude_m: 500.0, heading_deg: 90.0, airspeed_m_s: 100.0 }, Autopilot::ENVELOPE
);

fn main() -> std::process::ExitCode {
    match std::env::var("LAW_VARIANT").unwrap_or_default().as_str() {
        "envelope" => run_command_line(NarrowEnvelope),
        "initial" => run_command_line(OtherInitial),
        _ => run_command_line(Autopilot),
    }
}
"""


def submit_outside_narrow_envelope() -> list[int]:
    setpoints = (("set-airspeed", 245), ("set-altitude", 150))
    return [post_action(GATEWAY_HOST, 0, action, action, 0, value=value)[0] for action, value in setpoints]


def test_law_change(binary: str) -> str | None:
    os.environ["LAW_VARIANT"] = "envelope" if HAS_OPEN_COMMAND else "initial"
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        new_binary = build_user_crate(fleet.root, "changed-law", {"src/main.rs": SOURCE})
        fleet.write_fleet_file(1, [ONBOARD_HOST], [[GATEWAY_HOST]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(GATEWAY_HOST, 0, "turn", "set-heading", value=91)
        if HAS_OPEN_COMMAND and not IS_CONTROL:
            fleet.terminate_hosts(ONBOARD_HOST)
            time.sleep(0.5)
            statuses = submit_outside_narrow_envelope()
            require_setup(statuses == [200, 200], f"expected status 200 for both setpoints, got {statuses}")
        elif IS_CONTROL and not HAS_OPEN_COMMAND:
            execute_action(GATEWAY_HOST, 0, "initial-altitude", "set-altitude", value=3000)
            execute_action(GATEWAY_HOST, 0, "initial-airspeed", "set-airspeed", value=150)
        fleet.terminate_hosts()
        fleet.binary = new_binary
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(4)
        failures = []
        if not HAS_OPEN_COMMAND:
            _, reply = retry_action(GATEWAY_HOST, 0, "climb", "set-altitude", value=3100)
            if reply.get("state") != "executed":
                failures.append(f"set-altitude 3100 is {reply.get('state')}: {reply.get('reason')}")
            retry_action(GATEWAY_HOST, 0, "slow", "set-airspeed", value=93)
        elif IS_CONTROL:
            submit_outside_narrow_envelope()
        time.sleep(2)
        status = get_aircraft_status(GATEWAY_HOST)
        if any("outside the law's" in reason for reason in status["alert_reasons"]):
            failures.append(f"the aircraft flies {status['setpoints']}, outside the envelope, with {status['output']}")
        return "; ".join(failures) or None


run_isolated(test_law_change)
