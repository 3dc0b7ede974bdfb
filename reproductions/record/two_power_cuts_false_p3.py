"""After power cuts of two machines, one at a time, `check` reports false violations of P3.

Steps, with six onboard hosts on ext4 on loop devices:
1. Three setpoints execute. The machine of lane 0 loses power, and starts again.
2. Once the fleet is healthy, three more execute. The machine of lane 2 and the airframe loses power, and starts again.
   Each power cut loses the unsynced end of that machine's record.
3. Everything is stopped, and `check` runs.
With --control each file system is synced before its power cut.

Promises REC-1 and REC-2: what a gap hides is unchecked, and is no violation.

Fixed: see journal/bug-300-setpoints-before-the-first-recorded-output.md.
"""

import fcntl
import os
import signal
import struct
import subprocess
import sys
import time

from deployment import require_executed, require_program
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet, run_shell

from fleet import run_main

IS_CONTROL = "--control" in sys.argv
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def cut_power(fleet: RoutedFleet, host: str) -> None:
    directory = fleet.root / host
    if IS_CONTROL:
        run_shell(f"sync --file-system {directory}")
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    fleet.stop_hosts(host)
    run_shell(f"umount {directory}; mount -o loop {directory}.img {directory}")
    fleet.start_hosts(host)
    time.sleep(2)
    fleet.wait_until_healthy()


def test_check_after_power_cuts(binary: str) -> str | None:
    enter_private_namespaces()
    require_program("mkfs.ext4")
    with RoutedFleet(binary, has_airframe_host=False) as fleet:
        hosts = [fleet.onboard_hosts[3], fleet.onboard_hosts[5]]
        try:
            for path in (fleet.root / host for host in hosts):
                run_shell(f"mkdir {path}; mkfs.ext4 -q {path}.img 128M >/dev/null; mount -o loop {path}.img {path}")
            fleet.start_hosts()
            fleet.wait_until_healthy()
            for host_index, host in enumerate(hosts):
                for value in range(3 * host_index, 3 * host_index + 3):
                    require_executed(
                        fleet.post_command(fleet.gateway_hosts[0], f"turn-{value}", "set-heading", value=value)[1]
                    )
                time.sleep(1.5)
                cut_power(fleet, host)
                time.sleep(1)
            fleet.stop_hosts(*fleet.hosts, signal_number=signal.SIGTERM)
            result = fleet.run_gerrow("check", *fleet.hosts)
        finally:
            fleet.stop_hosts(*fleet.supervisors)
            for host in hosts:
                subprocess.run(["umount", "--lazy", fleet.root / host])
        violations = [
            line for line in result.stdout.splitlines() if line.startswith(("P1:", "P2:", "P3:", "P4:", "P5:"))
        ]
        return f"check exited with {result.returncode}: {violations[0]}" if violations else None


run_main(test_check_after_power_cuts)
