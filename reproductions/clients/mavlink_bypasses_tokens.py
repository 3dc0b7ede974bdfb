"""Once tokens are required, a local process without one still releases cargo over unsigned MAVLink.

Steps: start a gateway with MAVLink and no signing key, and add an operator with `view` rights. An HTTP release
without a token gets 401. Send the release over MAVLink, unsigned. With --control the gateway has a signing key.

Promise: SEC-1, non-repeatable actions need `hazardous` rights once the token file exists.

This is fixed: see journal/bug-054-mavlink-bypasses-tokens.md.
"""

from deployment import post_command, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, add_operator, isolate_process, start_fleet

from fleet import run_main


def test_unsigned_release(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, is_signed=IS_CONTROL, has_external_physics=True) as fleet:
        host = fleet.gateway_hosts[0]
        add_operator(fleet, "viewer", "view")
        status, _ = post_command(host, "drop", "release-cargo")
        require_setup(status == 401, f"the HTTP release without a token got {status}, expected 401")
        result = MavlinkClient(host).call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0, timeout_s=5)
        if fleet.physics.count_releases():
            return f"HTTP requires a token, but an unsigned MAVLink release got {result}, and the physics got it"
    return None


run_main(test_unsigned_release)
