"""A manifest that could not be written at the start is never written again in flight, so a crash leaves an
unreadable record.

Steps: on a tmpfs, fly one aircraft and stop. Fill the disk, start with `--aircraft 2` (which begins a new record),
and free the disk 2 s later. Release cargo, see that `record_failing` is false, kill the supervisor, and run `explain
--command`.
With --control, the disk is not filled. Needs root or user namespaces.

Promise: REC-5 (the tools read a running fleet) and REC-6; the log says "the flight record is being written again".

Fixed: see journal/bug-096-record-without-manifest.md.
"""

import signal
import subprocess
import time

from engineer_tools import IS_CONTROL, LocalFleet, create_temporary_directory, require_setup, run_tool
from fault_injection import enter_private_namespaces, fill_filesystem

from fleet import run_main


def test_full_disk(program):
    with create_temporary_directory() as directory:
        disk, data_directory = directory / "disk", directory / "fleet"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", disk], check=True)
        try:
            (disk / "fleet").mkdir()
            data_directory.symlink_to(disk / "fleet")
            with LocalFleet(program, data_directory):
                time.sleep(1)
            if not IS_CONTROL:
                fill_filesystem(disk)
            fleet = LocalFleet(program, data_directory, aircraft_count=2)
            time.sleep(2)
            (disk / "filler").unlink(missing_ok=True)
            with fleet:
                time.sleep(3)
                reply = fleet.submit_command("drop", "release-cargo")
                require_setup(reply.get("state") == "executed", f"expected the state 'executed', got {reply}")
                time.sleep(10)
                require_setup(not fleet.get_status()["record_failing"], "record_failing is still true")
                fleet.stop_fleet(signal.SIGKILL)
            result = run_tool(program, "explain", data_directory, "--command", "drop")
            return (
                f"explain exited with {result.returncode}: {result.stderr.splitlines()[0]}"
                if result.returncode
                else None
            )
        finally:
            subprocess.run(["umount", "--lazy", disk], check=True)


enter_private_namespaces()
run_main(test_full_disk)
