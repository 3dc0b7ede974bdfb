"""Checks that a cancelled release is not resumed from a stale journal after its actuator's restart.

Steps: `actuator:cargo` is paused, and a release with `ttl_ms` 100,000 is submitted. `gerrow backup` copies the journal.
The release is cancelled (200). The gateway stops, the backup is restored, and the onboard host restarts. With
`--actuator-only` only the actuator restarts. A fuel cut follows. With `--control` the journal is kept.

Promises: API-5 and B2.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-311-cancelled-command-resumes.md.
"""

import signal
import sys
import time

from deployment import Deployment, post_command, require_executed, require_setup, send_request, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, get_command, signal_processes

from fleet import run_main


def test_cancelled_release(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host, onboard_host = fleet.gateway_hosts[0], fleet.onboard_hosts[0]

        def run_tool(*arguments: str) -> None:
            result = fleet.run_gerrow(*arguments, "--data-directory", host)
            require_setup(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}")

        require_executed(submit_command(host, "first", "release-cargo"))
        time.sleep(3)
        signal_processes(fleet, signal.SIGSTOP, "actuator:cargo")
        post_command(host, "release", "release-cargo", 200, ttl_ms=100000)
        run_tool("backup", "backup.sqlite")
        status, reply = send_request(host, "DELETE", "/v1/commands/release")
        require_setup(status == 200, f"the cancellation got {status} {reply}")
        time.sleep(2.5)
        print("after the cancellation:", get_command(host, "release")["reason"])
        fleet.stop_hosts(host)
        if not IS_CONTROL:
            run_tool("restore", "backup.sqlite")
        if "--actuator-only" not in sys.argv:
            fleet.stop_hosts(onboard_host)
            fleet.start_hosts(onboard_host)
        else:
            signal_processes(fleet, signal.SIGKILL, "actuator:cargo")
        time.sleep(2)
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
