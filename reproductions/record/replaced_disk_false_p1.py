"""After one host restarts on an empty disk, `check` reports P1 as violated in every earlier frame, and names no gap.

Steps: fly one aircraft on five onboard hosts and a gateway host. Kill the host of channel:1, delete its data
directory, and start it again. Stop all hosts, and run `check` on all directories. With --control, the directory is
kept.

Promise: REC-1 and REC-2. An empty disk is a tolerated fault (FLT-1, FLT-2), and what a host did not record is
`partly checked`.

Fixed: see journal/bug-098-false-violations-beside-gaps.md.
"""

import shutil
import signal
import time

from deployment import Deployment, require_setup
from engineer_tools import IS_CONTROL

from fleet import run_main


def test_replaced_disk(program):
    with Deployment(program, onboard_count=5, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        host = next(host for host in fleet.onboard_hosts if fleet.find_pid(host, "channel:1"))
        fleet.stop_hosts(host)
        if not IS_CONTROL:
            shutil.rmtree(fleet.root / host)
        fleet.start_hosts(host)
        time.sleep(3)
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        result = fleet.run_gerrow("check", *fleet.hosts)
        require_setup(result.returncode in (0, 1), result.stderr)
        print(*(line[:200] for line in result.stdout.splitlines()), sep="\n")
        return fleet.check_promises()


run_main(test_replaced_disk)
