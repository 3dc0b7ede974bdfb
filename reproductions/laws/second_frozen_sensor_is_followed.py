"""A flagged frozen sensor keeps a second one from being flagged. The law follows that, and the healthy one is blamed.

Steps: sensor:0 freezes and is flagged. sensor:1 freezes 2 s later, and sensor:2 climbs 150 m. Control: sensor:0 gives
no sample from then on.
Promise: LAW-3. control-law.md excuses two constant sensors of which "neither is flagged"; here one is.
The first argument is unused; the program is built from GERROW_URL.
"""

import time

from configurable_sensors import start_sensor_fleet
from engineer_tools import IS_CONTROL, require_setup

from fleet import run_main


def test_second_frozen_sensor_is_followed(_):
    with start_sensor_fleet() as (fleet, configure_sensor):
        configure_sensor(0, update_interval=0)
        time.sleep(2)
        require_setup(fleet.get_status()["sensors"][0]["frozen"], "sensor:0 is not flagged as frozen")
        configure_sensor(0, update_interval=0, dropout_interval=int(IS_CONTROL))
        configure_sensor(1, update_interval=0)
        for altitude_m in range(3000, 3150):
            configure_sensor(2, altitude_m=altitude_m)
            time.sleep(0.04)
        status = fleet.get_status()
    altitude_m, alerts = status["samples"]["altitude_m"], status["alert_reasons"]
    summary = f"at 3,149 m the selected altitude is {altitude_m}; the alerts are {alerts}"
    return None if status["sensors"][1]["frozen"] else summary


run_main(test_second_frozen_sensor_is_followed)
