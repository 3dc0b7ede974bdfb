"""Checks that an executed release stays `executed` after the restore of an earlier leader's backup.

Steps (three replicas): a release is `queued` while its actuator is paused. The replicas' links fail 0.15 s before
the leader would refuse it. The leader's machine is powered off, the links return and the actuator resumes. The new
leader executes the release, and shows `executed`. Back up the stopped replica, and restore that backup as
documented, with the other replicas empty. The device and both controllers stay intact. With `--no-restore` there is
no backup: the old leader starts together with one replica on a replaced disk, and the intact third 4 s later.
`--control` cuts the links 0.8 s before the refusal, so that the leader has resigned by then.

Promises: OPS-2 ("no executed command is refused"), API-2 (`executed` is final), OPS-1 (`backup` works on any replica).

Journal: journal/bug-136-uncommitted-refusal.md
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from deployment import BASE_PORT, get_json, require_executed, require_setup
from ground_core_support import drop_matching_packets, wait_for_final_state
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    retry_action,
    run_isolated,
)

IS_RESTORING = "--no-restore" not in sys.argv
REFUSAL_DELAY_S = 1


def list_outgoing_ports(pid: int) -> list[str]:
    lines = subprocess.run(
        ["ss", "-Htnp", "dport", f":{BASE_PORT}"], capture_output=True, text=True, check=True
    ).stdout.splitlines()
    return require_setup(
        [line.split()[3].rsplit(":", 1)[1] for line in lines if f"pid={pid}," in line], "the leader has no connections"
    )


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        hosts = list_addresses(11, 3)
        fleet.write_fleet_file(1, list_addresses(1, 1), [hosts])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        execute_action(hosts[0], 0, "turn", "set-heading", value=45)
        actuator_pid = fleet.get_pid(fleet.onboard_hosts[0], "actuator:cargo")
        os.kill(actuator_pid, signal.SIGSTOP)
        time.sleep(4)
        leader, followers = fleet.get_replica_roles()
        leader_ports = list_outgoing_ports(fleet.get_pid(leader, "gateway"))
        reply = post_action(leader, 0, "drop", "release-cargo", 0)[1]
        require_setup(reply.get("state") == "queued", f"expected the state 'queued', got {reply}")
        refusal_time_s = reply["stages"][0]["time_unix_us"] / 1e6 + REFUSAL_DELAY_S
        time.sleep(max(0, refusal_time_s - (0.8 if IS_CONTROL else 0.15) - time.time()))
        with drop_matching_packets(f"tcp dport {BASE_PORT}", f"tcp sport {BASE_PORT}"):
            time.sleep(max(0, refusal_time_s + 0.3 - time.time()))
            fleet.terminate_hosts(leader)
            # The kernel would retransmit the stopped process's data, which a machine that is powered off does not.
            fleet.exit_stack.enter_context(
                drop_matching_packets(*(f"tcp sport {port} tcp dport {BASE_PORT}" for port in leader_ports))
            )
            os.kill(actuator_pid, signal.SIGCONT)
        require_executed(wait_for_final_state(followers[0], "drop"))
        time.sleep(2)
        if IS_RESTORING:
            print(fleet.require_success("backup", "backup.sqlite", "--data-directory", leader))
        fleet.terminate_hosts(*followers)
        for host in hosts if IS_RESTORING else followers[:1]:
            shutil.rmtree(fleet.root / host)
        if IS_RESTORING:
            print(fleet.require_success("restore", "backup.sqlite", "--data-directory", leader))
        fleet.start_hosts(*(hosts if IS_RESTORING else [leader, followers[0]]))
        fleet.wait_for_flight()
        time.sleep(4)
        if not IS_RESTORING:
            fleet.start_hosts(followers[1])
        time.sleep(8)
        command = retry_action(followers[1], 0, "drop", "release-cargo")[1]
        if command.get("state") != "executed" or fleet.physics.count_releases() != 1:
            return (
                f"the executed release has the state {command.get('state')!r} (reason "
                f"{command.get('reason')!r}); release_count is "
                f"{fleet.physics.count_releases()}, and the alert is "
                f"{get_json(leader, '/v1/aircraft/0').get('alert')!r}"
            )
        return None


run_isolated(test_restore)
