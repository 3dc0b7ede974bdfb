"""Checks that a flipped bit in the journal's header loses no row.

Steps: a single gateway stores 20 releases and an event, and stops cleanly. Flip one bit of byte 0 of
`journal.sqlite`, and start. Bytes 16, 17, 19, 21, 22, 23, 47 and 100 do the same. `--control` flips byte 63, the
version, whose rebuild keeps every row.

Promise: DUR-4, the gateway "starts from its intact rows" (docs/gateway.md, Journal).

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-122-damaged-header.md.
"""

import os
import signal
import time

from deployment import get_json, list_events, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_damaged_header(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        commands = [execute_action(host, 0, f"drop-{index}", "release-cargo") for index in range(20)]
        os.kill(fleet.get_pid(fleet.onboard_hosts[0], "channel:1"), signal.SIGKILL)
        events = require_setup(wait_until(lambda: list_events(host), 10, 0.2), "no event was stored within 10 s")
        fleet.terminate_hosts()
        path = fleet.get_gateway_directory(host) / "journal.sqlite"
        content = bytearray(path.read_bytes())
        content[63 if IS_CONTROL else 0] ^= 1
        path.write_bytes(content)
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(5)
        print(*(line for line in fleet.read_log(host).splitlines() if "damaged" in line), sep="\n")
        changed_count = sum(get_json(host, f"/v1/commands/{command['id']}") != command for command in commands)
        lost_event_count = len(
            {event["event_id"] for event in events} - {event["event_id"] for event in list_events(host)}
        )
        if changed_count or lost_event_count:
            return (
                f"{changed_count} of 20 commands lost their stored fields, and {lost_event_count} of {len(events)} "
                "events are gone; expected 0"
            )
        return None


run_isolated(test_damaged_header)
