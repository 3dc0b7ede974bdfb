"""After the airframe's disk is lost, a release can be reported with an `executed_frame` before its effect.

Steps, with six onboard machines, a separate airframe and external physics:
1. Datagrams from the airframe to the other machines take 35 ms, so an effect waits about two frames for its replicas.
2. Just after the physics get a release, the airframe's machine dies and loses its data, and its datagrams in flight
   are lost.
3. It restarts. The command is `executed`, once, but in the frame in which its effect was prepared.
With --control it dies 0.5 s after the effect.

See journal/bug-270-executed-frame-of-an-inherited-effect.md.
"""

import json
import os
import shutil
import signal
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet, run_shell

from fleet import run_main, wait_until

DELAY_S = 0.035


def test_executed_frame(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway, (airframe,) = fleet.gateway_hosts[0], fleet.airframe_hosts
        fleet.start_delay_device(DELAY_S, 0, 0)
        rules = [f"iif veth{airframe.split('.')[2]} to {host} table 100" for host in fleet.hosts[:-1]]
        run_shell("; ".join(f"ip rule add {rule}" for rule in rules))
        time.sleep(2)
        pid = fleet.list_children(airframe)[0, "airframe"]
        body = dict(id="release", action="release-cargo", is_new_id=True)
        fleet.send_request(gateway, "POST", "/v1/aircraft/0/commands?wait_ms=0", body)
        effects = wait_until(lambda: [row for row in fleet.list_effects() if row["kind"] == "effect"], 10, 0.001)
        require_setup(effects, "the release had no effect")
        time.sleep(0.5 * ("--control" in sys.argv))
        fleet.helpers[-1].kill()
        os.kill(pid, signal.SIGSTOP)
        # The supervisor writes the flight record meanwhile.
        time.sleep(1.5)
        fleet.stop_hosts(airframe)
        shutil.rmtree(fleet.root / airframe / "data")
        run_shell("; ".join(f"ip rule del {rule}" for rule in rules))
        fleet.start_hosts(airframe)
        path = "/v1/commands/release"
        is_executed = wait_until(lambda: fleet.get_json(gateway, path).get("state") == "executed", 20, 0.1)
        require_setup(is_executed, "the release did not become executed")
        reported_frame = fleet.get_json(gateway, path)["executed_frame"]
        fleet.stop_hosts(*fleet.hosts, signal_number=signal.SIGTERM)
        events = map(json.loads, fleet.run_gerrow("export", *fleet.hosts).stdout.splitlines())
        frames = [event["frame"] for event in events if event["event"] == "executed"]
        require_setup(len(frames) == 1, f"the device recorded executions in the frames {frames}")
        if reported_frame in (None, frames[0]):
            return None
        return f"executed_frame is {reported_frame}, but the device recorded the effect in frame {frames[0]}"


run_main(test_executed_frame)
