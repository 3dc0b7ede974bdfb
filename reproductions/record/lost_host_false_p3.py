"""`check --lost-hosts` reports a false violation of P3 for a setpoint that executed while another lane's host was down.

Steps: fly one aircraft on five onboard hosts and a gateway host. Stop a host that has a lane and not the airframe,
execute a setpoint, and start that host again after 1 s. The whole record passes `check`. Check it again without the
directory of the airframe's host, which has another lane, and name that in --lost-hosts. With --control, no host is
stopped.

Promise: REC-1 and REC-2. docs/record.md and `check --help`: what only a lost host recorded "counts as unchecked".

Fixed: see journal/bug-098-false-violations-beside-gaps.md.
"""

import json
import signal
import time

from deployment import Deployment, require_executed, require_setup, submit_command
from engineer_tools import IS_CONTROL

from fleet import run_main


def test_lost_host(program):
    with Deployment(program, onboard_count=5, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(1)

        def list_process_names(host):
            return {name for _, name in fleet.list_children(host)}

        lost_host = next(host for host in fleet.hosts if list_process_names(host) >= {"airframe", "channel:0"})
        stopped_host = next(
            host for host in fleet.hosts if host != lost_host and "actuator:surfaces" in list_process_names(host)
        )
        if not IS_CONTROL:
            fleet.stop_hosts(stopped_host, signal_number=signal.SIGTERM)
        time.sleep(0.5)
        require_executed(submit_command(fleet.gateway_hosts[0], "turn", value=120, is_new_id=True))
        time.sleep(0.5)
        if not IS_CONTROL:
            fleet.start_hosts(stopped_host)
        time.sleep(3)
        fleet.stop_hosts(signal_number=signal.SIGTERM)

        require_setup(fleet.check_promises() is None, "the complete record has a violation")
        lost_index = json.loads((fleet.root / lost_host / "record/manifest.json").read_text())["host_index"]
        result = fleet.run_gerrow(
            "check", *(host for host in fleet.hosts if host != lost_host), "--lost-hosts", str(lost_index)
        )
        require_setup(result.returncode in (0, 1), result.stderr)
        return f"check --lost-hosts exited with 1: {result.stdout.splitlines()[-1]}" if result.returncode else None


run_main(test_lost_host)
