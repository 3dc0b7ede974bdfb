"""After an acknowledgement, a second actuator failure raises no alert if an unrelated warning has cleared meanwhile.

Steps: Pause channel:0 and one discrete actuator. Acknowledge the alert. Resume channel:0. Pause a second discrete
actuator. Before the fix: `unacknowledged_alert` stays null for 10 s. Expected: A new unacknowledged alert.
docs/events.md: "A new critical condition, a change of mode or a further reason replaces it with an unacknowledged
one."

The cause and the fix are in journal/bug-082-alert-hides-fault.md.
"""

import os
import signal
import time

from deployment import Deployment, get_aircraft_status, require_setup, send_request

from fleet import Json, run_main, wait_until


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        gateway = fleet.gateway_hosts[0]

        def signal_process(process_name: str, signal_number: int) -> None:
            os.kill(fleet.get_pid(fleet.onboard_hosts[0], process_name), signal_number)

        def get_unacknowledged_alert() -> Json | None:
            return get_aircraft_status(gateway)["unacknowledged_alert"]

        process_names = [process["name"] for process in get_aircraft_status(gateway)["processes"]]
        actuators = [name for name in process_names if name.startswith("actuator:") and "surfaces" not in name]
        signal_process("channel:0", signal.SIGSTOP)
        signal_process(actuators[0], signal.SIGSTOP)
        time.sleep(6)
        alert = require_setup(get_unacknowledged_alert(), f"pausing {actuators[0]} raised no alert within 6 s")
        send_request(gateway, "POST", f"/v1/aircraft/0/alerts/{alert['time_unix_us']}/acknowledgement")
        signal_process("channel:0", signal.SIGCONT)
        time.sleep(3)
        require_setup(not get_unacknowledged_alert(), "unacknowledged_alert is set 3 s after the acknowledgement")
        signal_process(actuators[-1], signal.SIGSTOP)
        if not wait_until(get_unacknowledged_alert, 10, 0.05):
            silent_names = [
                process["name"]
                for process in get_aircraft_status(gateway)["processes"]
                if process["health"] == "silent"
            ]
            return f"acknowledged {alert['reasons']}; now {silent_names} are silent, and unacknowledged_alert is null"
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
