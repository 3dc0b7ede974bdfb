"""One reply of the external physics with step = 2^64 - 1 ends all control for good, and commands still become
`executed`.

Steps, on one onboard host with external physics:
1. The server sends one extra reply whose `step` is 2^64 - 1, as an unsigned -1. All its other replies are right.
2. The onboard host is restarted. release-cargo is submitted.
With --control the extra reply has the model's step.

Promises PHY-3 (invalid replies are rejected), PHY-2 and API-2 (`executed` follows the execution).

The cause and the fix are in journal/bug-008-invalid-step-freezes-physics.md.
"""

import json
import signal
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import require_setup, submit_command

from fleet import LEVEL_FLIGHT, run_main


def test_invalid_step_is_rejected(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        host, physics = fleet.onboard_hosts[0], fleet.physics
        fleet.start_hosts()
        fleet.wait_for_flight()
        last = physics.requests[-1]
        reply = dict(
            version=1,
            session=last["session"],
            step=last["step"] if IS_CONTROL else 2**64 - 1,
            quantities=LEVEL_FLIGHT,
            clock_s=physics.read_clock_s(),
        )
        physics.socket.sendto(json.dumps(reply).encode(), physics.last_sender)
        time.sleep(2)
        fleet.stop_hosts(host, signal_number=signal.SIGTERM)
        fleet.start_hosts(host)
        time.sleep(3)
        require_setup(fleet.wait_for_commands(), "the aircraft did not fly again within 30 s")
        state = submit_command(fleet.gateway, "release", "release-cargo").get("state")
        time.sleep(2)
        applied_count = sum(request["is_applied"] for request in physics.requests[-50:])
        if applied_count == 0 or (state == "executed") != bool(physics.count_effects("release")):
            return (
                f"after a restart, {applied_count} of the last 50 requests advanced the physics; the command is "
                f"{state!r} with "
                f"{physics.count_effects('release')} releases, and the alert is {fleet.get_status()['alert']!r}"
            )
        return None


run_main(test_invalid_step_is_rejected)
