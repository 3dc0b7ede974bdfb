"""A machine's stale token file gives a gateway the operator `former` of another, around `gerrow move-data`.

Default: two single gateways on loopback exchange their machines. Only gateway 0 has a token file, so `move-data` writes
none for gateway 1, whose new machine keeps its own (bug 470).
--idle: a replica leaves gateway 0 and flies as an onboard host. It joins gateway 1 while it is down, and a move
follows (bug 471).
With --control the machine's token files are deleted when it leaves. Promises: SEC-1 and docs/gateway.md ("A machine
that has left its gateways brings no operator into the next one").

These are fixed: see journal/bug-470-move-leaves-stale-token-file.md.
"""

import sys

from operations_support import change_fleet, require_setup, send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

IS_IDLE = "--idle" in sys.argv


def test_stale_file(binary):
    replica_count = 3 if IS_IDLE else 1
    first_hosts, second_hosts = (list_addresses(octet, replica_count) for octet in (101, 111))
    reused_host, [spare_host] = first_hosts[0], list_addresses(121, 1)
    onboard_hosts = [reused_host] if IS_IDLE else list_addresses(1, 1)
    with ReconfigurableDeployment(binary) as fleet:

        def add_operator(name, host):
            token_path = f"{host}/tokens.json"
            return fleet.require_success("token", "add", name, "--rights", "hazardous", "--token-file", token_path)

        def start_fleet(stopped_host=None):
            fleet.start_hosts(*(host for host in fleet.hosts if host != stopped_host))
            hosts = set(first_hosts + second_hosts) - {stopped_host}
            is_ready = wait_until(lambda: all(send_with_token(host, token)[0] in (200, 401) for host in hosts), 30, 0.2)
            require_setup(is_ready, "a gateway answers neither 200 nor 401 within 30 s")

        fleet.write_fleet_file(2, onboard_hosts, [first_hosts, second_hosts])
        fleet.run_keygen()
        token = add_operator("former", reused_host)
        start_fleet()
        fleet.terminate_hosts()
        for path in list((fleet.root / reused_host).glob("tokens.json*")) * IS_CONTROL:
            path.unlink()
        first_hosts[0] = spare_host if IS_IDLE else second_hosts[0]
        gateways = [first_hosts, second_hosts]
        if IS_IDLE:
            change_fleet(fleet, 2, onboard_hosts, gateways)
            start_fleet()
            fleet.terminate_hosts()
        second_hosts[0] = reused_host
        change_fleet(fleet, 2, onboard_hosts, gateways)
        if IS_IDLE:
            start_fleet(reused_host)
            fleet.terminate_hosts()
            change_fleet(fleet, 2, onboard_hosts, gateways, is_move_forced=True)
        start_fleet()
        add_operator("current", reused_host)
        body = {"id": "drop", "action": "release-cargo"}
        path = "/v1/aircraft/1/commands?wait_ms=8000"
        wait_until(lambda: send_with_token(second_hosts[-1], token, "POST", path, body)[0] in (200, 401), 30, 0.2)
        status, reply = send_with_token(second_hosts[-1], token, "POST", path, body)
        require_setup(status in (200, 401), f"expected 200 or 401, got {status} {reply}")
        return f"the release of operator {reply['operator']} is {reply['state']}" if status == 200 else None


run_isolated(test_stale_file)
