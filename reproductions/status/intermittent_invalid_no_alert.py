"""A sensor that sends NaN once a second is stored as `faulty` events, and mostly or never raises an alert.

Steps: build examples/drivers with a sensor driver whose sample is NaN in one frame of 50. Poll the status at 20 Hz
for 10 s.
With --control, every sample is NaN. The first argument is unused; the program is built from GERROW_URL.

Promise: LAW-3; docs/control-law.md: "A flag other than `used` raises an alert."

The cause and the fix are in journal/bug-081-sensor-faults-without-alert.md.
"""

from engineer_tools import IS_CONTROL, poll_under_sensor_fault

from fleet import run_main

FAULT = "if self.index == 0 && (frame.0 + 43) %% %d == 0 { return Some([f32::NAN; 8].into_iter().collect()); }" % (
    1 if IS_CONTROL else 50
)


def test_intermittent_fault(_):
    statuses = poll_under_sensor_fault("intermittent-sensor", FAULT, 10)
    alert_count = sum(status["alert"] != "none" for status in statuses)
    summary = f"{alert_count} of {len(statuses)} polls show an alert, during about 10 invalid samples"
    print(summary)
    return summary if alert_count < len(statuses) / 10 else None


run_main(test_intermittent_fault)
