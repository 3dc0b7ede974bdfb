"""A power cut soon after a move empties the controllers' older segments.

Steps, with the onboard hosts' directories on ext4 on loop devices: commands rotate the controllers' logs, and the fleet
stops. It grows from one onboard host to three, by the manual's commands without their `sync`. It flies for 7 s, and
the hosts lose power. With --control the file systems are synced before the start. Promise: DUR-1.

This is fixed: see journal/bug-412-power-cut-after-move-loses-data.md.
"""

import subprocess
import time

import operations_support
from deployment import require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    list_addresses,
    post_expired_commands,
    run_isolated,
)
from power_cut import LoopDisk

[GATEWAY] = list_addresses(101, 1)


def read_segments(fleet: ReconfigurableDeployment) -> list[bytes]:
    return [path.read_bytes() for path in sorted(fleet.root.glob("*/data/*/controller-?/entries.1"))]


def test_segments(binary: str) -> str | None:
    operations_support.MOVE_COMMANDS = operations_support.MOVE_COMMANDS.replace(" && sync -f .", "")
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 1), [[GATEWAY]])
        fleet.run_keygen()
        disks = [LoopDisk(fleet, host) for host in list_addresses(1, 3)]
        fleet.start_hosts()
        fleet.wait_for_flight()
        post_expired_commands(GATEWAY, 1, 12000, "old", 16)
        fleet.terminate_hosts()
        require_setup(operations_support.change_fleet(fleet, 1, list_addresses(1, 3), [[GATEWAY]]), "no data moved")
        for disk in disks if IS_CONTROL else []:
            disk.sync_filesystem()
        expected = read_segments(fleet)
        require_setup(len(expected) == 2, f"expected 2 rotated logs, got {len(expected)}")
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(7)
        fleet.stop_hosts()
        for disk in disks:
            disk.shut_down_filesystem()
            subprocess.run(["umount", disk.directory], check=True)
            disk.mount_image()
        if (actual := read_segments(fleet)) != expected:
            return f"entries.1 has {list(map(len, actual))} bytes; expected {list(map(len, expected))}"
    return None


run_isolated(test_segments)
