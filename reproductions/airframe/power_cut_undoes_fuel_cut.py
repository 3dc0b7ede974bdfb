"""A power cut, seconds after a fuel cut was acknowledged, opens the valve again.

Steps, on one onboard host with external physics on the same machine, and one gateway host:
1. The onboard host's data directory is an ext4 file system on a loop device. cut-fuel-valve is acknowledged as
   executed.
2. 3 s later the machine loses power: its processes are killed, the block device's contents are copied without a
   sync, and /dev/shm and the physics' model are erased.
3. The host starts on that copy. The new model advances from step 0, as docs/airframe.md specifies.
With --control the file system is synced just before the power cut.

Promises PHY-1 (the airframe keeps the valve across restarts), DRV-1 (across a power cut) and B2. The disk is not stale:
every synced write is there.

The cause and the fix are in journal/bug-005-power-cut-undoes-fuel-cut.md.
"""

import shutil
import subprocess
import time
from pathlib import Path

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, require_executed, require_program, require_setup, submit_command

from fleet import run_main


def test_valve_survives(binary: str) -> str | None:
    enter_testbed_namespaces()
    require_program("mkfs.ext4")
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        host, physics = fleet.onboard_hosts[0], fleet.physics
        physics.starts_at_step_zero = True
        image, image_copy, mount_point = fleet.root / "disk.img", fleet.root / "after-power-cut.img", fleet.root / host
        mount_point.mkdir()
        subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
        fleet.exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(4)
        subprocess.run(["sync", "--file-system", mount_point], check=True)
        require_executed(submit_command(fleet.gateway, "cut", "cut-fuel-valve"))
        time.sleep(3)
        require_setup(physics.models[0].is_fuel_cut, "the physics did not get the fuel cut")

        if IS_CONTROL:
            subprocess.run(["sync", "--file-system", mount_point], check=True)
        fleet.stop_hosts(host)
        shutil.copyfile(image, image_copy)
        subprocess.run(["umount", mount_point], check=True)
        subprocess.run(["mount", "-o", "loop", image_copy, mount_point], check=True)
        for replica_file in Path("/dev/shm").glob("gerrow-*"):
            replica_file.unlink()
        time.sleep(2)
        physics.models = {}

        fleet.start_hosts(host)
        time.sleep(2)
        require_setup(fleet.wait_for_commands(), "the aircraft did not fly again within 30 s")
        time.sleep(3)
        if physics.requests[-1]["is_fuel_cut"] and physics.models[0].is_fuel_cut:
            return None
        state, session_count = (
            get_json(fleet.gateway, "/v1/commands/cut")["state"],
            len({r["session"] for r in physics.requests}),
        )
        return (
            f"after the power cut the physics gets is_fuel_cut = {physics.requests[-1]['is_fuel_cut']} in "
            f"{session_count} "
            f"session; the command is {state!r} and the alert {fleet.get_status()['alert']!r}"
        )


run_main(test_valve_survives)
