"""Two more cases of bug 91 keep the safe state.

Steps: build a law that fails once it has climbed 8 m towards a setpoint of 3,500 m. Submit that altitude.
Default: the law then takes 25 ms for each step. After 8 s, submit the altitude 3,000 m.
With --airspeed: the law panics, and an airspeed setpoint directly follows the altitude. Nobody corrects it.
Control: the law panics, and no airspeed follows. The first argument is unused; the program is built from GERROW_URL.
Promise: LAW-1; docs/control-law.md, "After 1 s without one, the gateway submits each setpoint's previous value".

The cause and the fix are in journal/bug-287-later-overrun-is-not-corrected.md.
"""

import sys
import time

from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_law_source, create_temporary_directory

from fleet import run_main, wait_until

HAS_AIRSPEED = "--airspeed" in sys.argv and not IS_CONTROL
IS_OVERRUN = not HAS_AIRSPEED and not IS_CONTROL
FAILURE = "let t = std::time::Instant::now(); while t.elapsed().as_millis() < 25 {}" if IS_OVERRUN else "panic!();"
BODY = "if setpoints.altitude_m == 3500.0 && (sensors.altitude_m > 3008.0 || state.frame_count == 0) { %s }" % FAILURE


def test_later_failure(_):
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "later-law", {"src/main.rs": create_law_source(BODY)})
        with LocalFleet(program, directory / "fleet") as fleet:
            time.sleep(2)
            fleet.submit_command("climb", "set-altitude", value=3500)
            if HAS_AIRSPEED:
                time.sleep(0.5)
                fleet.submit_command("faster", "set-airspeed", value=155)
            wait_until(lambda: fleet.get_status()["mode"] != "flying", 20, 0.05)
            time.sleep(8)
            if IS_OVERRUN:
                fleet.submit_command("back", "set-altitude", value=3000)
                time.sleep(2)
            status = fleet.get_status()
            commands = fleet.send_request("GET", "/v1/commands")["commands"][::-1]
        outcomes = [(c["id"], c["state"], c["reason"]) for c in commands]
        summary = f"the mode is {status['mode']} {status['alert_reasons']}; the commands are {outcomes}"
        print(summary)
        return None if status["mode"] == "flying" else summary


run_main(test_later_failure)
