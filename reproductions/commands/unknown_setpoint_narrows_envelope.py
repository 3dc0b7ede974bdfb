"""Checks that an `unknown` airspeed limits no altitude once a later airspeed has executed.

Steps (one host with its gateway): airspeed 106 is in flight, with both controllers paused, when the host loses
power: its processes are killed and /dev/shm is emptied. After the start that command is `unknown`, as fault-model.md
allows. Airspeed 200 then executes. Altitude 5000 needs only 115 m/s. It is submitted, again after the cancellation
of the unknown command, and again after a restart of the gateway. With `--control` the airspeed in flight is 160.

Promises: LIM-1, only "a conflict with the other setpoint" is `refused`; B2. The status offers altitudes up to 10,000 m.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-117-unknown-setpoint-narrows-envelope.md.
"""

import signal
import time
from pathlib import Path

from deployment import Deployment, get_aircraft_status, require_executed, require_setup, send_request, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, get_command, restart_gateway, signal_processes

from fleet import run_main, wait_until


def test_altitude_after_unknown_airspeed(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=0) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        gateway = fleet.gateway_hosts[0]
        signal_processes(fleet, signal.SIGSTOP, "controller:0", "controller:1")
        submit_command(gateway, "in-flight", "set-airspeed", wait_ms=0, value=160 if IS_CONTROL else 106)
        require_setup(
            wait_until(lambda: get_command(gateway, "in-flight").get("state") in ("sent", "bound"), 1),
            "the airspeed was not sent",
        )
        fleet.stop_hosts()
        for path in Path("/dev/shm").glob("gerrow-*"):
            path.unlink()
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        print("the airspeed in flight is", get_command(gateway, "in-flight", 5000).get("state"))
        require_executed(submit_command(gateway, "later", "set-airspeed", value=200))
        time.sleep(1)
        altitudes = [submit_command(gateway, "climb-1", "set-altitude", value=5000)]
        send_request(gateway, "DELETE", "/v1/commands/in-flight")
        time.sleep(20)
        altitudes.append(submit_command(gateway, "climb-2", "set-altitude", value=5000))
        restart_gateway(fleet, gateway)
        fleet.wait_for_steady_state()
        altitudes.append(submit_command(gateway, "climb-3", "set-altitude", value=5000))
        status, states = get_aircraft_status(gateway), [altitude.get("state") for altitude in altitudes]
        if states != ["executed"] * 3:
            return (
                f"altitude 5000 has the states {states}, expected 'executed'; the last reason is "
                f"{altitudes[-1].get('reason')!r}; the status has "
                f"setpoints {status['setpoints']}, range {status['setpoint_ranges']['set-altitude']} and alert "
                f"{status['alert']!r}"
            )
    return None


run_main(test_altitude_after_unknown_airspeed)
