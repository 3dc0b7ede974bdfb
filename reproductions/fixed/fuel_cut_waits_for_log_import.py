"""After the replicas lose their journals, a fuel cut with is_new_id waits until the aircraft's whole log is imported.

Steps: Delete the data of all replicas, restart them, and time cut-fuel-valve with is_new_id. Submit 10,000 commands,
and repeat. Got: The latency grows with the length of the log. Expected: The second cut executes, and takes at most 1
s longer than the first. docs/gateway.md states that a command with is_new_id needs no proof that its ID is unused.
"""

import shutil
import time

from deployment import Deployment, post_command, require_executed, require_setup, send_request, submit_command

from fleet import Json, run_main, wait_until

COMMAND_COUNT = 10_000


def time_cut_after_journal_loss(fleet: Deployment, command_id: str) -> tuple[Json, float]:
    """Returns the reply, and the seconds from the restart of the replicas until the reply."""
    for host in fleet.gateway_hosts:
        fleet.stop_hosts(host)
        shutil.rmtree(fleet.root / host)
    gateway, start_s = fleet.gateway_hosts[0], time.monotonic()
    fleet.start_hosts(*fleet.gateway_hosts)
    require_setup(
        wait_until(lambda: send_request(gateway, "GET", "/v1/gateway")[0] == 200, 20, 0.02),
        "GET /v1/gateway did not return 200 within 20 s",
    )
    reply = submit_command(gateway, command_id, "cut-fuel-valve", wait_ms=15000, is_new_id=True)
    return reply, time.monotonic() - start_s


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        reply, baseline_s = time_cut_after_journal_loss(fleet, "cut-0")
        require_executed(reply)
        for index in range(COMMAND_COUNT):
            wait_ms = 9000 if index % 20 == 19 else 0
            status, reply = post_command(fleet.gateway_hosts[0], f"c{index}", "restart-engine", wait_ms, is_new_id=True)
            require_setup(status == 200, f"command {index} got HTTP status {status}, expected 200: {reply}")
        reply, latency_s = time_cut_after_journal_loss(fleet, "cut-1")
    if reply.get("state") != "executed" or latency_s > baseline_s + 1:
        return (
            f"the cut was {reply.get('state')} after {latency_s:.1f} s with {COMMAND_COUNT} commands in the log, "
            f"and executed after {baseline_s:.1f} s with an empty log"
        )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
