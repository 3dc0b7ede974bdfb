"""A replica with a wrong wall clock serves on that clock just after its start, although both peers are up.

Steps, with three replicas, of which one follower's clock is 60 s behind:
1. That follower is killed, and restarts. Linux has no namespace for CLOCK_REALTIME, so the script redirects
   `clock_gettime` in the new process's private copy of the vDSO (x86-64), as
   mavlink_denied_on_replica_with_fast_clock.py does.
2. A client submits a fuel cut to it, and retries after a failed connection or a 503. Up to ten rounds.
With --control the client first waits 1 s.

Promises OPS-9 (any wall clocks), API-4 and FLT-2 (one replica costs no command).
See journal/bug-298-restarted-replica-uses-own-clock.md.
"""

import ctypes
import os
import platform
import signal
import struct
import sys
import time
from pathlib import Path

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until

IS_CONTROL, OFFSET_S = "--control" in sys.argv, -60


def find_vdso_range(pid: int | str) -> tuple[int, int]:
    line = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if line.endswith("[vdso]"))
    start, end = line.split()[0].split("-")
    return int(start, 16), int(end, 16)


def shift_wall_clock(pid: int, offset_s: int) -> None:
    """Makes `clock_gettime` of `pid` a system call that adds `offset_s` to CLOCK_REALTIME."""
    function = ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"]
    start, end = find_vdso_range(pid)
    entry = start + ctypes.cast(function, ctypes.c_void_p).value - find_vdso_range("self")[0]
    stub = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_s) + b"\xc3"
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(end - 32)
        memory.write(stub)
        memory.seek(entry)
        memory.write(b"\xe9" + struct.pack("<i", end - 32 - entry - 5))


def test_fuel_cut_after_restart(binary: str) -> str | None:
    require_setup(platform.machine() == "x86_64", "this script needs x86-64")
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        for round_index in range(10):
            fleet.wait_until_healthy()
            time.sleep(2)
            leader = fleet.find_leader()
            host = next(host for host in fleet.gateway_hosts if host != leader)
            old_pid = fleet.list_children(host)[0, "gateway"]
            os.kill(old_pid, signal.SIGKILL)
            pid = wait_until(
                lambda: (pid := fleet.list_children(host).get((0, "gateway"))) != old_pid and pid, 5, 0.001
            )
            shift_wall_clock(require_setup(pid, "the replica did not restart"), OFFSET_S)
            time.sleep(1 if IS_CONTROL else 0)
            for _ in range(300):
                status, reply = fleet.post_command(host, f"cut-{round_index}", "cut-fuel-valve")
                if status not in (0, 503):
                    break
                time.sleep(0.02)
            if reply.get("state") != "executed":
                return f"in round {round_index} the fuel cut is {reply.get('state')!r}: {reply.get('reason') or reply}"
    return None


run_main(test_fuel_cut_after_restart)
