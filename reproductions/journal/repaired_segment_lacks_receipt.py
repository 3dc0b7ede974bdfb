"""OPS-7, B7, API-2: the repair of a damaged log segment omits a receipt, so an executed setpoint becomes `unknown`.

Usage: repaired_segment_lacks_receipt.py GERROW [--control]

1. Submit 61 setpoints during a short cut of the uplink, so that they are in flight together. Then submit commands
   until the controllers' logs rotate.
2. Stop controller 1, flip one bit of the first setpoint's receipt in `entries.1`, and start it. --control flips no bit.
3. Wait until it is healthy and its refill has ended.
4. Replace the disks of the gateway and of controller 0. Expected: that setpoint is still `executed`.
"""

import os
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet
from segment_support import get_log_directory, get_status, read_commands, replace_disks, submit_commands

from fleet import wait_until

COMMAND_ID = "first-setpoint"

enter_private_namespaces()
with RoutedFleet(os.path.abspath(sys.argv[1]), 1, 5, 1, 3) as fleet:
    fleet.start_hosts()
    fleet.wait_until_healthy()
    gateway_host = fleet.gateway_hosts[0]
    hosts = [fleet.find_processes(f"controller:{index}")[0][0] for index in (0, 1)]
    with fleet.drop_packets([gateway_host], fleet.onboard_hosts[:3], False):
        for command_id in [COMMAND_ID, *(f"burst-{index}" for index in range(60))]:
            fleet.post_command(gateway_host, command_id, "set-heading", 0, value=10)
    state = fleet.post_command(gateway_host, COMMAND_ID, "set-heading", value=10)[1].get("state")
    require_setup(state == "executed", f"state of {COMMAND_ID} is {state}, expected executed")
    submit_commands(fleet, "filler", 12000)
    time.sleep(2)
    fleet.stop_hosts(hosts[1])
    segment_path = get_log_directory(fleet, hosts[1], 1) / "entries.1"
    require_setup(segment_path.exists(), f"{segment_path} does not exist")
    if "--control" not in sys.argv:
        content = bytearray(segment_path.read_bytes())
        content[content.rindex(COMMAND_ID.encode())] ^= 1
        segment_path.write_bytes(content)
    fleet.start_hosts(hosts[1])
    for _ in range(6):
        time.sleep(5)
        print("size of entries:", segment_path.with_name("entries").stat().st_size, "healthy:", fleet.is_healthy())
    fleet.wait_until_healthy()
    replace_disks(fleet, gateway_host, hosts[0])
    require_setup(wait_until(lambda: get_status(fleet).get("gaps") == [], 40, 0.2), "gaps did not end within 40 s")
    time.sleep(10)
    command = fleet.post_command(gateway_host, COMMAND_ID, "set-heading", value=10)[1]
    print(
        f"{len(read_commands(fleet))} commands; {COMMAND_ID} is "
        f"{command['state']} ({command['reason']}), expected executed"
    )
sys.exit(int(command["state"] != "executed"))
