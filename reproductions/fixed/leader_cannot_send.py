"""A leader that receives from the aircraft but cannot send to it never transfers leadership.

Steps: Drop the packets from the leader to the onboard host. Submit three commands in sequence, waiting 12 s for
each. Got: The third command does not execute, although both followers have working links. One executes after the
leader is killed. Expected: Another replica becomes the leader, and the third command executes. Needs: unshare, ip,
and root or unprivileged user namespaces.
"""

import time

from deployment import Deployment, get_aircraft_status, get_json, require_executed, submit_command
from fault_injection import drop_packets, enter_private_namespaces

from fleet import run_main


def reproduce_fault(binary: str) -> str | None:
    enter_private_namespaces()
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, followers = fleet.get_replica_roles()
        require_executed(submit_command(leader, "before"))
        drop_packets(f"from {leader} to {fleet.onboard_hosts[0]}")
        replies = [submit_command(leader, f"during-{index}", is_new_id=True) for index in range(3)]
        if replies[-1].get("state") == "executed":
            return None
        status = get_aircraft_status(leader)
        states = [get_json(leader, f"/v1/commands/during-{index}").get("state") for index in range(3)]
        fleet.stop_hosts(leader)
        time.sleep(2)
        require_executed(submit_command(followers[0], "control", is_new_id=True))
        return (
            f"the three commands are {states}, with mode {status['mode']} and alert {status['alert']}; "
            "a command executed after the leader was killed"
        )


if __name__ == "__main__":
    run_main(reproduce_fault)
