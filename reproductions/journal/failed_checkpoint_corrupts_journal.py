"""Checks that write errors during checkpoints lose no row.

Steps: a single gateway's directory is ext4 on a thin-provisioned device. Twelve clients submit setpoints. The pool is
exhausted for 2 s at a time, eight times, and is free for the last 7 s. The host stops cleanly (SIGTERM), and the file
system is unmounted and mounted again. `--control` never exhausts the pool.

Promise (API-3, DUR-1, DUR-4, DUR-5): an answered command is durable and never deleted, and writes go on after a
write error.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-014-commits-after-failed-fsync.md.
"""

import collections
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment, get_json, require_executed, require_setup, send_request, submit_command
from gateway_fault_tools import IS_CONTROL, ThinVolume, enter_isolated_namespaces

from fleet import Json, run_main

AIRCRAFT_COUNT, CLIENT_COUNT, FAULT_COUNT = 2, 12, 8


def submit_commands(host: str, client_index: int, stop_event: threading.Event) -> list[Json]:
    """Returns the commands that were acknowledged as executed."""
    executed = []
    for index in itertools.takewhile(lambda _: not stop_event.is_set(), range(100_000)):
        body = dict(id=f"command-{client_index}-{index}", action="set-heading", value=90, is_new_id=True)
        _, reply = send_request(
            host, "POST", f"/v1/aircraft/{client_index % AIRCRAFT_COUNT}/commands?wait_ms=2000", body, 5
        )
        if reply.get("state") == "executed":
            executed.append(reply)
        else:
            time.sleep(0.05)
    return executed


def run_test(binary: str) -> str | None:
    with Deployment(binary, aircraft_count=AIRCRAFT_COUNT, gateway_count=1) as fleet:
        host, stop_event = fleet.gateway_hosts[0], threading.Event()
        volume = ThinVolume(fleet, fleet.get_gateway_directory(host))
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(host, "warm-up"))
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(submit_commands, host, index, stop_event) for index in range(CLIENT_COUNT)]
            try:
                time.sleep(6)
                volume.trim_free_blocks()
                for _ in range(FAULT_COUNT):
                    if not IS_CONTROL:
                        volume.exhaust_pool()
                    time.sleep(2.1)
                    volume.free_pool()
                    time.sleep(2.5)
                time.sleep(5)
            finally:
                stop_event.set()
        expected = [command for future in futures for command in future.result()]
        require_setup(len(expected) > 500, f"only {len(expected)} commands executed")
        fleet.stop_hosts(host, signal_number=signal.SIGTERM)
        volume.remount_volume()
        fleet.start_hosts(host)
        fleet.wait_for_flight()
        time.sleep(4)
        actual = [get_json(host, f"/v1/commands/{command['id']}") for command in expected]
        print(*(line[:260] for line in fleet.read_log(host).splitlines() if "damaged" in line), sep="\n")
        if changed := [after for before, after in zip(expected, actual, strict=False) if before != after]:
            states = collections.Counter(
                (command.get("state"), command.get("operator"), command.get("position")) for command in changed
            )
            return (
                f"{len(changed)} of {len(expected)} acknowledged commands lost their rows; (state, operator, "
                f"position): {states.most_common(3)}"
            )
        return None


enter_isolated_namespaces()
run_main(run_test)
