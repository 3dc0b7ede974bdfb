"""Checks that a replica with another fleet configuration never leads.

Steps: restart one of three replicas with a fleet file whose `tuning.hop_delay_us` differs, as after an edit that
reached only that machine. Restart the leader's machine, as in a rolling restart, at most 8 times or until that
replica leads. Then submit a fuel cut and a setpoint to a replica that has the right file. `--control` gives the
replica the fleet's own file.

Promises: SEC-5, a peer with another build, law or configuration is ignored; FLT-2, one faulty replica costs no command.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-020-replica-with-other-configuration.md.
"""

import time

from deployment import get_json, read_metric, require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import wait_until


def test_mixed_configuration(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 5), [list_addresses(11, 3)])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        _, [changed_host, _] = fleet.get_replica_roles()
        unchanged_host = next(host for host in fleet.gateway_hosts if host != changed_host)
        execute_action(unchanged_host, 0, "drop-1", "release-cargo")
        fleet_path = fleet.root / "fleet.toml"
        fleet_text = fleet_path.read_text()
        fleet.terminate_hosts(changed_host)
        fleet_path.write_text(fleet_text + ("" if IS_CONTROL else "[tuning]\nhop_delay_us = 3000\n"))
        fleet.start_hosts(changed_host)
        time.sleep(4)
        fleet_path.write_text(fleet_text)
        print("replica states:", get_json(unchanged_host, "/v1/gateway").get("replica_states"))
        for _ in range(8):
            leader = require_setup(wait_until(fleet.find_leader, 10, 0.1), "no replica became the leader within 10 s")
            if leader == changed_host:
                break
            fleet.terminate_hosts(leader)
            time.sleep(1)
            fleet.start_hosts(leader)
            time.sleep(3)
        time.sleep(15)
        states = [
            retry_action(unchanged_host, 0, command_id, action, **fields)[1]
            for command_id, action, fields in (
                ("cut-1", "cut-fuel-valve", {}),
                ("turn-1", "set-heading", {"value": 100}),
            )
        ]
        if all(reply.get("state") == "executed" for reply in states):
            return None
        print([(reply.get("state"), reply.get("reason") or reply.get("error")) for reply in states])
        print(get_json(unchanged_host, "/v1/aircraft/0").get("alert_reasons"))
        return (
            "the replica with another configuration has replica_is_leader = "
            f"{read_metric(changed_host, 'replica_is_leader')}, "
            f"healthy_replicas is {read_metric(unchanged_host, 'healthy_replicas')}, and the commands ended as "
            f"{[reply.get('state') for reply in states]}; expected 'executed'"
        )


run_isolated(test_mixed_configuration)
