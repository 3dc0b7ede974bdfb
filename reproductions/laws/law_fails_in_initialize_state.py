"""A setpoint on which `initialize_state` panics executes, and the next safe state lasts whatever the operator sends.

Steps: build a law whose `initialize_state` indexes a trim table by the altitude setpoint; the table ends at 4,000 m.
Submit 4,200 m, which executes and flies. Pause two channels for 0.3 s. Wait 5 s, submit 3,000 m, and read the mode.
Restart the fleet, and do that again. Control: the setpoint is 3,800 m. The first argument is unused; the program is
built from GERROW_URL.
Promise: LAW-1; docs/control-law.md, "an operator's new setpoint ends the safe state"; the fix of bug 91.

The cause and the fix are in journal/bug-285-initialization-fails-on-setpoint.md.
"""

import os
import signal
import time

from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_law_source, create_temporary_directory

from fleet import run_main

SOURCE = (
    create_law_source("", "const TRIMS: [f32; 4] = [0.0, 0.001, 0.002, 0.003];")
    .replace("output: &Output, _: &Setpoints", "output: &Output, setpoints: &Setpoints")
    .replace("output.elevator,", "output.elevator + TRIMS[(setpoints.altitude_m / 1000.0) as usize],")
)


def submit_correction(fleet, command_id):
    correction = fleet.submit_command(command_id, "set-altitude", value=3000, is_new_id=True)
    time.sleep(2)
    return correction.get("state"), correction.get("reason"), fleet.get_status().get("mode")


def test_reset(_):
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "trim-table-law", {"src/main.rs": SOURCE})
        with LocalFleet(program, directory / "fleet") as fleet:
            state = fleet.submit_command("climb", "set-altitude", value=3800 if IS_CONTROL else 4200).get("state")
            time.sleep(2)
            print("the setpoint is", state, "and the mode", fleet.get_status()["mode"])
            pids = [fleet.find_pid(f"channel:{index}") for index in (0, 1)]
            for number in (signal.SIGSTOP, signal.SIGCONT):
                for pid in pids:
                    os.kill(pid, number)
                time.sleep(0.3)
            time.sleep(5)
            first = submit_correction(fleet, "back")
            print([(c["id"], c["state"]) for c in fleet.send_request("GET", "/v1/commands")["commands"]])
        fleet = LocalFleet(program, directory / "fleet")
        try:
            time.sleep(6)
            second = submit_correction(fleet, "back-after-restart")
        finally:
            fleet.stop_fleet()
        summary = f"the correction and the mode are {first}; after a restart of the fleet, {second}"
        print(summary)
        return None if first[2] == second[2] == "flying" else summary


run_main(test_reset)
