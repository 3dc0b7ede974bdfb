"""A command that is open at an orderly stop stays `unknown` after a new secret and a restore.

Steps, with one onboard host and a single gateway on another:
1. `gerrow backup` runs. The three channels are paused, and a release is `sent`, so both controllers log it.
2. The gateway's host stops with SIGTERM. After the signed version's expiry, the channels resume, and their host stops.
3. `gerrow keygen` creates a new secret, the backup is restored, and both hosts start.
The device and both controllers' logs are intact, and nothing has executed. With --control the secret stays.

With --one-controller, controller:1 is down from step 1 until the stop, so only controller:0 logs the release. The
gateway then never finishes reading that log, and every typed ID gets 503, also a fuel cut's.

Promises B2 (exactly once unless both controllers are down; a lost command is reported by ID) and DUR-3.
"""

import os
import signal
import sys
import time

from deployment import get_json, require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    run_isolated,
)

from fleet import wait_until

HAS_ONE_CONTROLLER = "--one-controller" in sys.argv
[ONBOARD_HOST], [GATEWAY_HOST] = list_addresses(1, 1), list_addresses(101, 1)


def test_open_command(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, [ONBOARD_HOST], [[GATEWAY_HOST]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(GATEWAY_HOST, 0, "first", "release-cargo")
        time.sleep(3)
        fleet.require_success("backup", "backup.sqlite", "--data-directory", GATEWAY_HOST)
        channel_pids = [fleet.get_pid(ONBOARD_HOST, f"channel:{index}") for index in range(3)]
        controller_pid = fleet.get_pid(ONBOARD_HOST, "controller:1")
        for pid in channel_pids + ([controller_pid] if HAS_ONE_CONTROLLER else []):
            os.kill(pid, signal.SIGSTOP)
        _, reply = post_action(GATEWAY_HOST, 0, "drop", "release-cargo", 300)
        require_setup(reply.get("state") == "sent", f"expected state 'sent', got {reply}")
        fleet.terminate_hosts(GATEWAY_HOST)
        time.sleep(2.5)
        for pid in channel_pids:
            os.kill(pid, signal.SIGCONT)
        time.sleep(1)
        if HAS_ONE_CONTROLLER:
            fleet.supervisors[ONBOARD_HOST].terminate()
            os.kill(controller_pid, signal.SIGKILL)
        fleet.terminate_hosts()
        fleet.run_keygen(has_new_secret=not IS_CONTROL)
        fleet.require_success("restore", "backup.sqlite", "--data-directory", GATEWAY_HOST)
        fleet.start_hosts()
        if HAS_ONE_CONTROLLER:
            time.sleep(25)
            status, reply = post_action(GATEWAY_HOST, 0, "cut", "cut-fuel-valve")
            if reply.get("state") == "executed":
                return None
            is_fuel_cut = fleet.physics.get_latest()["is_fuel_cut"]
            return f"is_fuel_cut is {is_fuel_cut}; 25 s after the start, the fuel cut got {status} {reply}"
        fleet.wait_for_flight()
        path = "/v1/commands/drop"
        if not wait_until(lambda: get_json(GATEWAY_HOST, path).get("state") in ("refused", "lost"), 20, 0.2):
            reply = get_json(GATEWAY_HOST, path)
            effect_count = fleet.physics.count_releases() - 1
            return f"with {effect_count} effects, the release is {reply.get('state')} after 20 s: {reply.get('reason')}"
    return None


run_isolated(test_open_command)
