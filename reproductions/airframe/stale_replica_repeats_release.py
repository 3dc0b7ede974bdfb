"""One release-cargo ID drops two pallets, after the airframe restarts from replicas that missed the effect.

Steps, on five onboard hosts with one lane, one airframe host, one gateway host and external physics:
1. Datagrams from the airframe host to the three channel hosts are dropped. The flight is not affected.
2. release-cargo is submitted once. The physics applies it, and the airframe host is killed before it confirms the
   effect.
3. The airframe host loses its disk and is restarted. The cut ends.
The journal, both controllers and the cargo actuator stay up throughout. With --control there is no cut.

Promises B2 and FLT-1: a command ID reaches its actuator at most once, with any crashes, empty disks and partitions.

The cause and the fix are in journal/bug-001-release-repeats-after-stale-replica.md.
"""

import shutil
import threading
import time

from airframe_testbed import IS_CONTROL, Testbed, clear_link_faults, drop_datagrams, enter_testbed_namespaces
from deployment import get_json, require_executed, require_setup, submit_command

from fleet import run_main


def test_single_release(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=5, extra_settings="surface_lanes = 1\n") as fleet:
        airframe_host, physics = fleet.airframe_hosts[0], fleet.physics
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        require_executed(submit_command(fleet.gateway, "heading", value=100))
        has_stopped = threading.Event()

        def stop_host_after_release(request: dict) -> None:
            if physics.count_effects("release") and not has_stopped.is_set():
                fleet.stop_hosts(airframe_host)
                has_stopped.set()

        physics.before_reply = stop_host_after_release
        if not IS_CONTROL:
            drop_datagrams([airframe_host], fleet.onboard_hosts[:3])
        submit_command(fleet.gateway, "release", "release-cargo", wait_ms=0)
        require_setup(has_stopped.wait(5), "the physics got no release within 5 s")
        shutil.rmtree(fleet.root / airframe_host / "data")
        clear_link_faults()
        fleet.start_hosts(airframe_host)
        time.sleep(14)
        state = get_json(fleet.gateway, "/v1/commands/release").get("state")
        release_count = physics.count_effects("release")
        if release_count > 1 or state in ("refused", "lost", "failed"):
            effects = [(effect["kind"], effect["step"]) for effect in physics.effects]
            return (
                f"one command ID, whose state is {state!r}, caused {release_count} releases at the physics: {effects}"
            )
        return None


run_main(test_single_release)
