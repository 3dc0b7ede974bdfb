"""After two power cuts of the airframe host, a setpoint stays `unknown`, although all six replicas ran throughout.

Steps: cut the host's power, and submit a setpoint. Start the host while its datagrams over 150 bytes to the lanes'
hosts are dropped, and cut its power 1 s later. Remove the rule and start the host. --control omits the rule, which
widens a race: a power cut during the first write to the replicas.

Promises: B2, "Any command that is lost is reported by ID"; docs/airframe.md, "a read quorum of replicas that have run
since the airframe last wrote to them: Proof".

Needs root, a loop device and mkfs.ext4.
"""

import contextlib
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from power_cut import LoopDisk
from routed_fleet import RoutedFleet

from fleet import run_main


def cut_power(disk: LoopDisk) -> None:
    disk.shut_down_filesystem()
    disk.finish_power_cut()


def test_setpoint_outcome(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet, contextlib.ExitStack() as fleet.exit_stack:
        gateway, disk = fleet.gateway_hosts[0], LoopDisk(fleet, fleet.airframe_hosts[0])
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(3)
        lane_hosts = [host for host, _ in fleet.find_processes("actuator:surfaces")]
        cut_power(disk)
        fields = dict(value=100, ttl_ms=10000, is_new_id=True, issued_at_ms=int(time.time() * 1000))
        status, reply = fleet.post_command(gateway, "heading", "set-heading", wait_ms=0, **fields)
        require_setup(status == 200, f"the submission returned {status}: {reply}")
        if "--control" not in sys.argv:
            selector = f"ip saddr {disk.host} ip daddr {{ {', '.join(lane_hosts)} }}"
            fleet.set_rules("checkpoints", [f"{selector} udp length > 150 drop"])
        fleet.start_hosts(disk.host)
        time.sleep(1)
        cut_power(disk)
        fleet.set_rules("checkpoints", [])
        fleet.start_hosts(disk.host)
        time.sleep(20)
        command = fleet.get_json(gateway, "/v1/commands/heading")
    summary = f"state={command['state']!r}, reason={command['reason']!r}"
    print(summary)
    return f"{summary}; expected a final state" if command["state"] == "unknown" else None


run_main(test_setpoint_outcome)
