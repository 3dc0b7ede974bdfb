"""The controllers of a one-lane aircraft get stuck switching over in every frame, and stored events are lost.

Steps: start six aircraft with one lane on one onboard host, and a gateway host. Every 3.5 s, kill one process of
each aircraft, until an aircraft goes on storing `switchover` events. Then inject no fault for 60 s, and count the
events. On a busy machine an ordinary scheduling delay starts it too, so --control keeps the kills and has three
lanes.

Promises: DUR-8 (events are stored once; none is lost without an outage), and docs/protocol.md: "With one lane, a
faulty active controller costs one repair."

The cause and the fix are in journal/bug-036-switchover-oscillation.md.
"""

import collections
import os
import signal
import time

from deployment import Deployment, get_json, require_setup
from operator_clients import IS_CONTROL, isolate_process

from fleet import run_main

AIRCRAFT_COUNT = 6
KILLED_NAMES = ["sensor:1", "controller:0", "sensor:2", "controller:1"]
MAX_ROUND_COUNT = 8 if IS_CONTROL else 24
QUIET_S = 60
# One in six frames. Scheduling delays alone cause far fewer.
MAX_SWITCHOVER_COUNT = 500


def count_kinds(host: str, aircraft: int, since_s: float) -> collections.Counter[str]:
    counts, cursor = collections.Counter(), ""
    while True:
        page = get_json(host, f"/v1/history/events?aircraft={aircraft}&since_ms={int(since_s * 1000)}{cursor}")
        counts.update(event["kind"] for event in page["events"])
        if page["next"] is None:
            return counts
        cursor = f"&before={page['next']}"


def test_oscillation(binary: str) -> str | None:
    isolate_process()
    with Deployment(binary, aircraft_count=AIRCRAFT_COUNT, gateway_count=1) as fleet:
        fleet_file, host = fleet.root / "fleet.toml", fleet.gateway_hosts[0]
        fleet_file.write_text(f"surface_lanes = {3 if IS_CONTROL else 1}\n" + fleet_file.read_text())
        require_setup(fleet.generate_keys().returncode == 0, "gerrow keygen failed")
        fleet.start_hosts()
        fleet.wait_for_flight()
        for round_index in range(MAX_ROUND_COUNT):
            fault_time = time.time()
            for (_, name), pid in fleet.list_children(fleet.onboard_hosts[0]).items():
                if name == KILLED_NAMES[round_index % len(KILLED_NAMES)]:
                    os.kill(pid, signal.SIGKILL)
            time.sleep(3.5)
            if any(
                count_kinds(host, aircraft, fault_time + 0.7)["switchover"] > 20 for aircraft in range(AIRCRAFT_COUNT)
            ):
                break
        quiet_time = time.time()
        time.sleep(QUIET_S)
        counts = [count_kinds(host, aircraft, quiet_time) for aircraft in range(AIRCRAFT_COUNT)]
        switchover_counts, loss_count = (
            [count["switchover"] for count in counts],
            sum(count["events_lost"] for count in counts),
        )
        print(f"after {round_index + 1} rounds of kills, switchovers by aircraft in {QUIET_S} s: {switchover_counts}")
        if max(switchover_counts) > MAX_SWITCHOVER_COUNT or loss_count:
            return (
                f"DUR-8 broken: in {QUIET_S} s without a fault, one aircraft stored {max(switchover_counts)} "
                "switchovers, "
                f"and there are {loss_count} events_lost events"
            )
    return None


run_main(test_oscillation)
