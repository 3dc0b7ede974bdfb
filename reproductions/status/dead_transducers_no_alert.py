"""Two of three sensors deliver nothing, and the aircraft shows no alert and three healthy sensors.

Steps: build examples/drivers with sensor drivers of which two start to return `None`, the documented value for "no
current measurement". Poll the status from 3 s to 33 s after that. With --control, they return NaN instead. The first
argument is unused; the program is built from GERROW_URL.

Promise: API-9 and LAW-3; docs/gateway.md gives a `warning` if a sensor is silent or faulty.

The cause and the fix are in journal/bug-081-sensor-faults-without-alert.md.
"""

from engineer_tools import IS_CONTROL, poll_under_sensor_fault, require_setup

from fleet import run_main

FAULT = "if self.index < 2 { return %s; }" % ("Some([f32::NAN; 8].into_iter().collect())" if IS_CONTROL else "None")


def test_absent_samples(_):
    statuses = poll_under_sensor_fault("absent-samples", FAULT, 30)
    last = statuses[-1]
    require_setup(
        [sensor["used"] for sensor in last["sensors"]] == [False, False, True], f"unexpected sensors: {last['sensors']}"
    )
    health = [process["health"] for process in last["processes"] if process["name"].startswith("sensor")]
    quiet_count = sum(status["alert"] == "none" for status in statuses)
    return (
        f"on one sensor of three, {quiet_count} of {len(statuses)} polls show no alert; the sensors are {health}"
        if quiet_count
        else None
    )


run_main(test_absent_samples)
