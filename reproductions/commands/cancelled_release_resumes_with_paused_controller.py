"""A cancelled release resumes from a backup if the only controller that has its cancellation is paused at the start.

Steps: actuator:cargo is paused, a release with `ttl_ms` 100,000 is submitted, and the journal is backed up.
controller:0 pauses, and the release is cancelled. The gateway stops, and the backup is restored. controller:0, the
channels and the actuator restart, controller:1 pauses, and the gateway starts. Control: controller:1 does not pause.
Promises: API-5; fault-model.md, only "a cancellation that has reached neither a controller nor the device is lost".
The cause and the fix are in journal/bug-327-cancellation-in-unread-log.md.
"""

import signal
import time

from deployment import Deployment, post_command, require_executed, require_setup, send_request, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, get_command, signal_processes

from fleet import run_main


def test_cancelled_release(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]

        def run_tool(*arguments: str) -> None:
            result = fleet.run_gerrow(*arguments, "--data-directory", host)
            require_setup(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}")

        require_executed(submit_command(host, "first", "release-cargo"))
        time.sleep(3)
        signal_processes(fleet, signal.SIGSTOP, "actuator:cargo")
        post_command(host, "release", "release-cargo", 200, ttl_ms=100000)
        run_tool("backup", "backup.sqlite")
        signal_processes(fleet, signal.SIGSTOP, "controller:0")
        status, reply = send_request(host, "DELETE", "/v1/commands/release")
        require_setup(status == 200, f"the cancellation got {status} {reply}")
        time.sleep(2.5)
        print("after the cancellation:", get_command(host, "release")["reason"])
        fleet.stop_hosts(host)
        run_tool("restore", "backup.sqlite")
        signal_processes(fleet, signal.SIGKILL, "controller:0", "actuator:cargo", "channel:0", "channel:1", "channel:2")
        time.sleep(2)
        if not IS_CONTROL:
            signal_processes(fleet, signal.SIGSTOP, "controller:1")
        fleet.start_hosts(host)
        time.sleep(12)
        print("after the start:", get_command(host, "release")["state"])
        start_time = time.monotonic()
        cut = submit_command(host, "cut", "cut-fuel-valve")
        print(f"the fuel cut is {cut.get('state')!r} after {time.monotonic() - start_time:.1f} s")
        time.sleep(3)
        release, release_count = get_command(host, "release"), fleet.physics.count_releases()
        print(f"the release is {release['state']!r}: {release['reason']}")
        if release_count != 1 or not fleet.physics.get_latest()["is_fuel_cut"]:
            return f"release_count is {release_count}, expected 1; the fuel cut is {cut.get('state')!r}"
    return None


run_main(test_cancelled_release)
