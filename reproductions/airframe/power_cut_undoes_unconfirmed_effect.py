"""A power cut just after a fuel cut has reached the physics opens the valve again, with no command.

Steps, with one onboard host on ext4 on a loop device, one gateway host, and external physics that stay up:
1. The airframe's fsync takes 15 ms, which is within the promises' 20 ms.
2. cut-fuel-valve is submitted. When the physics have applied it, the onboard host loses power: its file system is shut
   down without a flush, its processes are killed, and /dev/shm is erased.
3. The host starts again on that disk.
With --control the power is cut 1 s later. With --applied-effects the physics' replies have that optional key.

Promises PHY-1 (the airframe keeps the valve across restarts) and DRV-1 (a device remembers its executions across a
power cut). docs/airframe.md allows the command to stay `unknown`, and not that its effect is reversed.

The cause is in journal/bug-293-power-cut-reverses-effect.md.
"""

import fcntl
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

from deployment import require_program, require_setup
from fault_injection import delay_fsync, enter_private_namespaces
from routed_fleet import RoutedFleet, run_shell

from fleet import run_main, wait_until

IS_CONTROL = "--control" in sys.argv
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def test_valve_stays_cut(binary: str) -> str | None:
    enter_private_namespaces()
    require_program("mkfs.ext4")
    with RoutedFleet(
        binary,
        onboard_count=1,
        gateway_count=1,
        lane_count=1,
        has_airframe_host=False,
        has_applied_effects="--applied-effects" in sys.argv,
    ) as fleet:
        host, gateway = fleet.onboard_hosts[0], fleet.gateway_hosts[0]
        directory, image = fleet.root / host, fleet.root / "disk.img"
        run_shell(f"mkdir {directory}; mkfs.ext4 -q {image} 64M >/dev/null; mount -o loop {image} {directory}")
        try:
            fleet.start_hosts()
            fleet.wait_until_healthy()
            time.sleep(2)
            run_shell(f"sync --file-system {directory}")
            pid = next(pid for (_, name), pid in fleet.list_children(host).items() if name == "airframe")
            descriptor = os.open(directory, os.O_RDONLY)
            with delay_fsync(pid, 0.015):
                fleet.post_command(gateway, "cut", "cut-fuel-valve", wait_ms=0)
                is_cut = wait_until(lambda: any(entry["is_fuel_cut"] for entry in fleet.list_effects()), 5, 0.0005)
                time.sleep(1 if IS_CONTROL else 0)
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(descriptor)
            require_setup(is_cut, "the physics did not get the fuel cut")
            fleet.stop_hosts(host)
            for replica_file in Path("/dev/shm").glob("gerrow-*"):
                replica_file.unlink()
            run_shell(f"umount {directory}; mount -o loop {image} {directory}")
            fleet.start_hosts(host)
            time.sleep(2)
            fleet.wait_until_healthy()
            time.sleep(5)
            command = fleet.post_command(gateway, "cut", "cut-fuel-valve")[1]
            valve_states = [entry["is_fuel_cut"] for entry in fleet.list_effects() if entry["kind"] == "effect"]
        finally:
            fleet.stop_hosts(*fleet.supervisors)
            subprocess.run(["umount", "--lazy", directory])
        if valve_states == [True]:
            return None
        return f"is_fuel_cut at the physics went through {valve_states}; the command is {command.get('state')!r}"


run_main(test_valve_stays_cut)
