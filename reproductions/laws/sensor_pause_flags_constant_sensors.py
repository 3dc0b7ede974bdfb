"""One sensor's pause of 0.4 s flags two correct, constant sensors as frozen, and the law then follows the third alone.

Steps: sensor:0 and sensor:1 repeat 3,000 m, as quantized sensors of a parked aircraft do; sensor:2 has noise. Pause
sensor:1 for 0.4 s. Then sensor:2 drifts by 150 m, and finally gives no sample. Control: no pause.
Promises: FLT-2, LAW-3; control-law.md, "Two constant sensors are taken as a constant quantity".
The first argument is unused; the program is built from GERROW_URL.
"""

import os
import signal
import time

from configurable_sensors import start_sensor_fleet
from engineer_tools import IS_CONTROL, require_setup

from fleet import run_main


def test_pause_beside_constant_sensor(_):
    with start_sensor_fleet() as (fleet, configure_sensor):

        def list_frozen_flags():
            return [sensor["frozen"] for sensor in fleet.get_status()["sensors"]]

        for index in (0, 1):
            configure_sensor(index, update_interval=0)
        time.sleep(2)
        require_setup(not any(list_frozen_flags()), "a sensor is flagged before the pause")
        if not IS_CONTROL:
            pid = fleet.find_pid("sensor:1")
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.4)
            os.kill(pid, signal.SIGCONT)
        time.sleep(4)
        frozen_flags = list_frozen_flags()
        for altitude_m in range(3000, 3151):
            configure_sensor(2, altitude_m=altitude_m)
            time.sleep(0.03)
        selected_m = fleet.get_status()["samples"]["altitude_m"]
        configure_sensor(2, dropout_interval=1)
        time.sleep(5)
        mode = fleet.get_status()["mode"]
    summary = f"frozen flags {frozen_flags}; selected altitude {selected_m} m at 3,000 m; without sensor:2: {mode}"
    print(summary)
    return summary if frozen_flags[1] or mode != "flying" else None


run_main(test_pause_beside_constant_sensor)
