"""After all hosts are killed and the gateways start last, `check` reports a false violation of P3.

Steps: fly one aircraft with three onboard hosts and three gateway replicas, while clients release cargo and set
headings. Kill all supervisors. Start the onboard hosts, and the gateway hosts 3 s later. Stop everything, and run
`check`. Up to four rounds.
With --control, the clients stop 2 s before the kill.

Promise: REC-1 and REC-2: what a gap hides is unchecked, and is no violation.

Fixed: see journal/bug-098-false-violations-beside-gaps.md.
"""

import contextlib
import signal
import time

from deployment import Deployment, post_command, repeat_in_background
from engineer_tools import IS_CONTROL

from fleet import run_main


def test_power_loss(program):
    with Deployment(program, onboard_count=3, gateway_count=3) as fleet:
        fleet.start_hosts()
        for round_index in range(4):
            fleet.wait_for_flight()
            time.sleep(1)

            def create_client(client_index):
                def submit_next(index):
                    post_command(
                        fleet.gateway_hosts[client_index],
                        f"command-{round_index}-{client_index}-{index}",
                        "release-cargo" if client_index else "set-heading",
                        wait_ms=200,
                        is_new_id=True,
                        ttl_ms=2000,
                    )

                return repeat_in_background(submit_next, 0.01)

            with contextlib.ExitStack() as clients:
                for client_index in range(3):
                    clients.enter_context(create_client(client_index))
                time.sleep(1.5)
                if IS_CONTROL:
                    clients.close()
                    time.sleep(2)
                fleet.stop_hosts()
            fleet.start_hosts(*fleet.onboard_hosts)
            time.sleep(3)
            fleet.start_hosts(*fleet.gateway_hosts)
            time.sleep(5)
            result = fleet.run_gerrow("check", *fleet.hosts)
            if result.returncode == 1:
                return f"in round {round_index}, check exited with 1: {result.stdout.splitlines()[-1]}"
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        return fleet.check_promises()


run_main(test_power_loss)
