"""A reused machine accepts the operator of a new token file, and retires it at its second start.

Steps: a gateway's machine joins another fleet with a new tokens.json. Its disk is full at the first start, and gets
space during the flight. The operator's release executes, and the hosts restart.
With --control the disk is never full. Promise: CHANGELOG.md ("A new token file keeps its operators").
"""

import time

from deployment import require_setup
from fault_injection import fill_filesystem, mount_tmpfs
from operations_support import send_with_token
from operator_procedures import IS_CONTROL, list_addresses, run_isolated
from token_support import TokenDeployment, submit_release

from fleet import wait_until


def test_second_start(binary: str) -> str | None:
    [host] = list_addresses(101, 1)
    with TokenDeployment(binary, False) as fleet:
        mount_tmpfs(fleet, fleet.root / host, 64)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        token = fleet.add_operator(host, "former")
        fleet.start_hosts()
        fleet.wait_for_commands([host], token)
        fleet.terminate_hosts()
        fleet.delete_fleet()
        fleet.run_keygen(has_new_secret=True)
        (fleet.root / host / "tokens.json").unlink()
        token = fleet.add_operator(host, "current")
        if not IS_CONTROL:
            fill_filesystem(fleet.root / host)
        fleet.start_hosts()
        time.sleep(3)
        (fleet.root / host / "filler").unlink(missing_ok=True)
        fleet.wait_for_commands([host], token)
        require_setup(submit_release(host, token) == "executed", "the release did not execute")
        time.sleep(3)
        fleet.terminate_hosts()
        fleet.start_hosts()
        require_setup(wait_until(lambda: send_with_token(host, token)[0] in (200, 401), 30), "no reply in 30 s")
        print(fleet.read_log(host)[-1500:])
        return "the operator gets 401 after the second start" if send_with_token(host, token)[0] == 401 else None


run_isolated(test_second_start)
