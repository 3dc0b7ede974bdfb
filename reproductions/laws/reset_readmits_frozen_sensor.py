"""A sensor that is flagged as frozen flies the aircraft, as healthy, once the other two give no sample.

Steps: sensor:0 freezes at 2,500 m and is flagged. The other two then give no measurement. The safe state lasts one
frame, because its reset forgets the flag. Control: sensor:0 gives no measurement either.
Promise: LAW-3; control-law.md, a frozen sample "is left out until it changes", and with 0 usable samples "the law isn't
called".
The first argument is unused; the program is built from GERROW_URL.
"""

import time

from configurable_sensors import start_sensor_fleet
from engineer_tools import IS_CONTROL, require_setup

from fleet import run_main


def test_reset_readmits_frozen_sensor(_):
    with start_sensor_fleet() as (fleet, configure_sensor):
        configure_sensor(0, update_interval=0, altitude_m=2500)
        time.sleep(2)
        require_setup(fleet.get_status()["sensors"][0]["frozen"], "sensor:0 is not flagged as frozen")
        for index in [0, 1, 2] if IS_CONTROL else [1, 2]:
            configure_sensor(index, dropout_interval=1)
        time.sleep(8)
        status = fleet.get_status()
    summary = f"the mode is {status['mode']}, the output {status['output']}, the alerts {status['alert_reasons']}"
    return None if status["mode"] == "safe_state" else summary


run_main(test_reset_readmits_frozen_sensor)
