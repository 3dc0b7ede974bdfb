"""After a partition has ended, the aircraft stays in the safe state for as long as one machine is down.

Steps, on six onboard hosts (three lanes), one airframe host and one gateway host:
1. The aircraft flies. Hosts 1, 2 and 4 lose power together with their link to the other hosts.
2. They start again, on kept disks and wall clocks that are 50 ms ahead (--clock-offset-ms), 3 s before the link is
   back.
3. Host 4 (controller:0, lane 0) goes down, and the link comes back. Three channels, one controller, three sensors
   and two lanes now run and are connected.
With --control, the wall clocks of step 2 are right.

Promises: FLT-2 (with five or more hosts, one machine costs no command and no frame), OPS-9 (any wall clocks), B5 (a
restarted channel rejoins within 50 frames), and liveness in docs/fault-model.md.

The cause and the fix are in journal/bug-035-clock-tie.md.
"""

import time

from airframe_testbed import IS_CONTROL, Testbed, clear_link_faults, drop_datagrams, enter_testbed_namespaces
from deployment import submit_command

from fleet import run_main

RECOVERY_TIMEOUT_S = 15
ATTEMPT_COUNT = 6


def run_attempt(binary: str) -> str | None:
    with Testbed(binary, has_external_physics=False) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        restarted_hosts = [fleet.onboard_hosts[index] for index in (0, 1, 3)]
        other_hosts = [host for host in fleet.hosts if host not in restarted_hosts]
        fleet.stop_hosts(*restarted_hosts)
        drop_datagrams(restarted_hosts, other_hosts)
        drop_datagrams(other_hosts, restarted_hosts)
        fleet.clock_offsets_ms = dict.fromkeys(restarted_hosts, 0 if IS_CONTROL else 50)
        fleet.start_hosts(*restarted_hosts)
        time.sleep(3)
        fleet.stop_hosts(restarted_hosts[-1])
        clear_link_faults()
        healed_s = time.monotonic()
        if fleet.wait_for_commands(RECOVERY_TIMEOUT_S):
            print(f"the aircraft flies {time.monotonic() - healed_s:.1f} s after the end of the partition")
            return None
        status, reply = fleet.get_status(), submit_command(fleet.gateway, "fuel", "cut-fuel-valve", wait_ms=14000)
        unhealthy = [process["name"] for process in status["processes"] if process["health"] != "healthy"]
        return (
            f"{RECOVERY_TIMEOUT_S} s after the end of the partition the mode is {status['mode']!r}, with "
            f"{status['healthy_channel_count']} healthy channels and only {unhealthy} down; "
            f"cut-fuel-valve is {reply.get('state')!r}: {reply.get('reason')}"
        )


def test_flight_resumes(binary: str) -> str | None:
    """One late clock reply breaks the tie, which happens in about half of the attempts on a busy machine."""
    enter_testbed_namespaces()
    return next(filter(None, (run_attempt(binary) for _ in range(ATTEMPT_COUNT))), None)


run_main(test_flight_resumes)
