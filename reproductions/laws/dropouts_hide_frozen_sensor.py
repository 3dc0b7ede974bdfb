"""A frozen sensor is never flagged beside a slow sensor with dropouts.

Steps: all sensors update at 5 Hz, and sensor:1 gives no sample in each 43rd frame. sensor:0 freezes for 15 s,
in which the others change 75 times. Control: no dropouts.
Promise: LAW-3; control-law.md, `frozen`: "repeated bit for bit while every other sample changed 10 times".
The first argument is unused; the program is built from GERROW_URL.
"""

import time

from configurable_sensors import start_sensor_fleet
from engineer_tools import IS_CONTROL

from fleet import run_main


def test_dropouts_hide_frozen_sensor(_):
    with start_sensor_fleet() as (fleet, configure_sensor):
        configure_sensor(1, update_interval=10, dropout_interval=0 if IS_CONTROL else 43)
        configure_sensor(2, update_interval=10)
        configure_sensor(0, update_interval=0)
        time.sleep(15)
        status = fleet.get_status()
    summary = f"after 15 s sensor:0 has used={status['sensors'][0]['used']}; the alerts are {status['alert_reasons']}"
    return None if status["sensors"][0]["frozen"] else summary


run_main(test_dropouts_hide_frozen_sensor)
