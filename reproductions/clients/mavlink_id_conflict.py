"""An HTTP setpoint from an operator without `hazardous` rights disables an aircraft's MAVLink fuel cut for good.

Steps: an operator with `command` rights posts `set-heading` under the ID `mavlink-0-cut-fuel-valve-2`. A MAVLink
client then sends its first fuel cut, and tries the re-arms 2 and 3. With --control the ID is `turn-2`.

Promises: MAV-1 ("Commands from the HTTP API have their own IDs and don't count as attempts"), and SEC-1, by which
stopping a non-repeatable action needs `hazardous` rights.

This is fixed: see journal/bug-061-mavlink-id-conflict.md.
"""

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, add_operator, isolate_process, send_authorized, start_fleet

from fleet import run_main


def test_id_conflict(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, is_signed=True) as fleet:
        host, token = fleet.gateway_hosts[0], add_operator(fleet, "dispatch", "command")
        body = {"id": "turn-2" if IS_CONTROL else "mavlink-0-cut-fuel-valve-2", "action": "set-heading", "value": 100}
        status, reply = send_authorized(host, token, "POST", "/v1/aircraft/0/commands?wait_ms=5000", body)
        require_setup(status in (200, 400, 403, 409), f"the setpoint got {status}: {reply}")
        client = MavlinkClient(host, is_signed=True)
        if (result := client.call_command(MAV.MAV_CMD_USER_1, 1)) != "ACCEPTED":
            rearm_results = [client.call_command(MAV.MAV_CMD_USER_2, 3, number) for number in (2, 3)]
            return (
                f"MAV-1 broken: the first fuel cut got {result} ({client.texts[0]}), and the re-arms got "
                f"{rearm_results}"
            )
    return None


run_main(test_id_conflict)
