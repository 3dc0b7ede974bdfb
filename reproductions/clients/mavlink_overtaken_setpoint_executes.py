"""An unsigned setpoint executes after a later one from its address, and undoes it.

Steps: one pymavlink socket encodes frames in order, and the link delivers some of them 0.6 s late. Variants:
  --two-delayed     (default) two consecutive setpoints are delayed past a third
  --first-frame     the delayed setpoint has sequence number 0
  --wrap            the sequence number wraps between the later setpoint and the delayed one
  --loss            40 heartbeats are lost before the two setpoints
  --new-link        the first frame that the port receives has sequence number 100, as after a change of replica
  --equal-setpoint  the later setpoint equals the one before the delayed setpoint
  --other-command   the delayed altitude is a DO_CHANGE_ALTITUDE, and the later one a DO_REPOSITION
  --single          one delayed setpoint with none of these conditions, which passes
--replicas uses three replicas, and --signed signs the frames. With --control no frame is delayed.

Promise: mavlink.md, "A setpoint that a later one from its address has overtaken doesn't execute."
See journal/bug-406-mavlink-overtaken-setpoint-executes.md for --loss, which still fails.
"""

import math
import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

HEARTBEAT_COUNTS = {
    "--two-delayed": 5, "--first-frame": 0, "--wrap": 254, "--loss": 5, "--new-link": 1, "--equal-setpoint": 5,
    "--other-command": 5, "--single": 5,
}  # fmt: skip
VARIANTS = [name for name in HEARTBEAT_COUNTS if name in sys.argv or "--all" in sys.argv] or ["--two-delayed"]
IS_SIGNED, DELAY_S, EXPECTED_ALTITUDE_M = "--signed" in sys.argv, 0.6, 3300


def send_heartbeats(client: MavlinkClient, heartbeat_count: int) -> None:
    for _ in range(heartbeat_count):
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        time.sleep(0.001)


def run_variant(host: str, aircraft: int, variant: str) -> str | None:
    client, delayed_frames, results = MavlinkClient(host, aircraft, is_signed=IS_SIGNED), [], []
    client.link.mav.seq = 100 if variant == "--new-link" else 0
    send_heartbeats(client, HEARTBEAT_COUNTS[variant])
    client.link.mav.seq += 40 if variant == "--loss" else 0
    if variant == "--equal-setpoint":
        results.append(client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, EXPECTED_ALTITUDE_M))
        time.sleep(0.6)
    write_frame = client.link.write
    client.link.write = write_frame if IS_CONTROL else delayed_frames.append
    for altitude_m in [3100, 3200] if variant == "--two-delayed" else [3200]:
        client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, altitude_m)
        if IS_CONTROL:
            results.append(client.receive_result(3))
    client.link.write = write_frame
    if variant == "--other-command":
        client.send_command(MAV.MAV_CMD_DO_REPOSITION, -1, 0, 0, 0, math.nan, math.nan, EXPECTED_ALTITUDE_M)
    else:
        client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, EXPECTED_ALTITUDE_M)
    results.append(client.receive_result(3))
    require_setup(results[-1] == "ACCEPTED", f"{variant}: the last setpoint got {results[-1]}; expected ACCEPTED")
    time.sleep(DELAY_S)
    for frame in delayed_frames:
        write_frame(frame)
    results += [client.receive_result(0.7) for _ in delayed_frames]
    time.sleep(1.2)
    altitude_m = get_json(host, f"/v1/aircraft/{aircraft}")["setpoints"]["altitude_m"]
    rows = reversed(get_json(host, "/v1/commands")["commands"])
    executions = [row["value"] for row in rows if row["state"] == "executed" and row["aircraft"] == aircraft]
    print(f"{variant}: results {results}; executed {executions}; altitude_m {altitude_m}")
    return f"{variant}: altitude_m is {altitude_m}" if altitude_m != EXPECTED_ALTITUDE_M else None


def test_overtaken_setpoint(binary: str) -> str | None:
    isolate_process()
    gateway_count = 3 if "--replicas" in sys.argv else 1
    with start_fleet(binary, gateway_count, IS_SIGNED, aircraft_count=len(VARIANTS)) as fleet:
        failures = []
        for aircraft, variant in enumerate(VARIANTS):
            wait_for_commands(fleet, aircraft)
            failures += filter(None, [run_variant(fleet.gateway_hosts[0], aircraft, variant)])
        return f"expected altitude_m {EXPECTED_ALTITUDE_M}: {failures}" if failures else None


run_main(test_overtaken_setpoint)
