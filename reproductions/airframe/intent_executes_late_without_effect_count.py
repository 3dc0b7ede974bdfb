"""A release that the physics did not get before a power cut must not take effect after its ttl_ms.

Steps, with one onboard host on ext4 on a loop device, one gateway host, and external physics that stay up and ignore
`effect_count`, which docs/airframe.md calls optional (lib/fleet.py's Physics, so it has no `failed_effect`):
1. release-cargo is submitted with ttl_ms = 2000. The airframe's fsync returns 15 ms late.
2. The onboard host loses power when the checkpoint with the intent is synced, before the physics get a request.
3. The command is cancelled, and the host starts again 6 s later.
With --control the physics implement `effect_count` and `effect_deadline_s`.

Promises API-4 and API-5.
The cause and the fix are in journal/bug-312-intent-executes-late.md.
"""

import os
import signal
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, require_executed, require_setup, send_request, submit_command
from fault_injection import delay_fsync
from power_cut import LoopDisk

from fleet import Physics, run_main, wait_until


def test_release_is_not_late(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        if not IS_CONTROL:
            fleet.physics = Physics("127.77.1.1")
        physics, host = fleet.physics, fleet.onboard_hosts[0]

        def count_releases() -> int:
            return physics.count_effects("release") if IS_CONTROL else physics.count_releases()

        disk = LoopDisk(fleet, host)
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(fleet.gateway, "first", "release-cargo"))
        time.sleep(2)
        disk.sync_filesystem()
        pid, path = fleet.get_pid(host, "airframe"), disk.directory / "data/aircraft-0/airframe/checkpoint"
        with delay_fsync(pid, 0.015, "exit"):
            synced_slots, submitted_s = path.read_bytes()[:8192], time.monotonic()
            submit_command(fleet.gateway, "release", "release-cargo", wait_ms=0, ttl_ms=2000)
            require_setup(wait_until(lambda: path.read_bytes()[:8192] != synced_slots, 2, 0.0003), "no synced write")
            time.sleep(0.007)
            os.kill(pid, signal.SIGSTOP)
            disk.shut_down_filesystem()
            disk.finish_power_cut()
        count_before = count_releases()
        cancel_status = send_request(fleet.gateway, "DELETE", "/v1/commands/release?wait_ms=0")[0]
        time.sleep(6)
        fleet.start_hosts(host)
        is_late = wait_until(lambda: count_releases() > count_before, 8)
        delay_s = time.monotonic() - submitted_s
        time.sleep(4 if is_late else 0)
        command = get_json(fleet.gateway, "/v1/commands/release")
        print(f"releases before the restart: {count_before - 1}; cancellation: {cancel_status}; {command}")
        if is_late:
            return f"cargo was released {delay_s:.1f} s after a submission with ttl_ms 2000; it is {command['state']!r}"
        return None


run_main(test_release_is_not_late)
