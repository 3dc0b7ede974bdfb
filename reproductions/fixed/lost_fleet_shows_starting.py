"""With three replicas, a fleet that stops reporting is shown as `starting` with a warning, and raises no alert.

Steps: Kill the only onboard host. Read the aircraft's status 5 s later. Got: Mode `starting`, alert `warning`, and
no unacknowledged alert. Each leader resigns after 1 s without telemetry, before it would report `unreachable`.
Expected: Alert `critical` and an unacknowledged alert, which a single gateway raises after 1.3 s.
"""

import time

from deployment import Deployment, get_aircraft_status, require_setup

from fleet import run_main, wait_until


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary, aircraft_count=2) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        gateway = fleet.gateway_hosts[0]
        require_setup(
            not get_aircraft_status(gateway)["unacknowledged_alert"], "unacknowledged_alert is set before the fault"
        )
        fleet.stop_hosts(fleet.onboard_hosts[0])
        start_s = time.monotonic()
        time.sleep(5)
        status = get_aircraft_status(gateway)
        if status["alert"] != "critical" or not status["unacknowledged_alert"]:
            alert = wait_until(lambda: get_aircraft_status(gateway)["unacknowledged_alert"], 60, 0.05)
            return (
                f"5 s after the host was killed, mode is {status['mode']} and alert is {status['alert']}; "
                f"unacknowledged_alert is {'set' if alert else 'still null'} after {time.monotonic() - start_s:.0f} s"
            )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
