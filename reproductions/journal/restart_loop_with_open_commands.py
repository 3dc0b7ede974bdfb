"""Checks that a gateway with 80,000 open commands restarts.

Steps (single gateway, 400 aircraft, whose hosts are down): operators submit 80,000 commands, which is under three
hours at the brief's 30,000 an hour. Each expires unsent, and stays `unknown` as documented. The gateway is killed
once. From then on its supervisor kills it after 3 s of CPU time on each start, so it accepts no command and can't
resolve the open ones. With `--control` there are 400 commands.

Promises: B2 and API-1 ("also after a restart"), OPS-7; with three replicas the same code delays a takeover (DUR-6).

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-017-restart-loop.md.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment, open_connection, post_command, require_setup, send_on_connection, send_request
from fault_injection import mount_tmpfs
from ground_core_support import IS_CONTROL, enter_isolated_environment, restart_gateway

from fleet import run_main, wait_until

AIRCRAFT_COUNT = 400
COMMAND_COUNT = 400 if IS_CONTROL else 80_000
CONNECTION_COUNT = 32
RESTART_TIMEOUT_S = 30


def post_commands(host: str, connection_index: int) -> None:
    with contextlib.closing(open_connection(host, 20)) as connection:
        for index in range(connection_index, COMMAND_COUNT, CONNECTION_COUNT):
            body = {"id": f"turn-{index}", "action": "set-heading", "value": 90, "is_new_id": True, "ttl_ms": 100}
            status, reply = send_on_connection(
                connection, "POST", f"/v1/aircraft/{index % AIRCRAFT_COUNT}/commands", body
            )
            require_setup(status == 200, f"command {index} got status {status}: {reply}")


def test_restart(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, aircraft_count=AIRCRAFT_COUNT, onboard_count=10, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        mount_tmpfs(fleet, fleet.root / host / "data", 900)
        fleet.start_hosts(host)
        require_setup(
            wait_until(lambda: send_request(host, "GET", "/v1/commands")[0] == 200, 20), "the gateway did not start"
        )
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            list(executor.map(lambda index: post_commands(host, index), range(CONNECTION_COUNT)))
        time.sleep(4)
        restart_gateway(fleet, host)
        if not wait_until(
            lambda: post_command(host, "cut", "cut-fuel-valve", 0, is_new_id=True)[0] == 200, RESTART_TIMEOUT_S, 0.1
        ):
            return (
                f"the gateway accepted no command for {RESTART_TIMEOUT_S} s after one restart with {COMMAND_COUNT} "
                "open "
                f"commands; its supervisor killed it {fleet.read_log(host).count('is hung')} times as hung"
            )
    return None


run_main(test_restart)
