"""A replica whose clock is 3 s ahead of its peers' denies every MAVLink command, also a fuel cut.

Steps, with three replicas and MAVLink:
1. The wall clock of the second and third replica is set back by 3 s, so the first one's is ahead of the median.
   Linux has no namespace for CLOCK_REALTIME and the program is static, so the script redirects `clock_gettime` in
   those two processes' private copy of the vDSO (x86-64). The program itself is unchanged.
2. A MAVLink client sends an altitude and a fuel cut to the first replica.
With --control the vDSO is redirected too, with an offset of 0.

Promises OPS-9 (any wall clocks) and B2. 829db40 executes both commands.

This is fixed: see journal/bug-192-mavlink-machine-clock.md.
"""

import ctypes
import math
import platform
import struct
import time
from pathlib import Path

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main

OFFSET_S = 0 if IS_CONTROL else -3


def find_vdso_range(pid: int | str) -> tuple[int, int]:
    line = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if line.endswith("[vdso]"))
    start, end = line.split()[0].split("-")
    return int(start, 16), int(end, 16)


def shift_wall_clock(pid: int, offset_s: int) -> None:
    """Makes `clock_gettime` of `pid` a system call that adds `offset_s` to CLOCK_REALTIME."""
    function = ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"]
    start, end = find_vdso_range(pid)
    entry = start + ctypes.cast(function, ctypes.c_void_p).value - find_vdso_range("self")[0]
    stub_address = end - 32
    # mov eax, 228; syscall; test edi, edi; jnz +7; add qword [rsi], offset_s; ret
    stub = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_s) + b"\xc3"
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(stub_address)
        memory.write(stub)
        memory.seek(entry)
        memory.write(b"\xe9" + struct.pack("<i", stub_address - entry - 5))


def test_commands_execute(binary: str) -> str | None:
    require_setup(platform.machine() == "x86_64", "this script needs x86-64")
    isolate_process()
    with start_fleet(binary) as fleet:
        host, *peers = fleet.gateway_hosts
        pids = [fleet.get_pid(peer, "gateway") for peer in peers]
        for pid in pids:
            shift_wall_clock(pid, OFFSET_S)
        time.sleep(5)
        require_setup(pids == [fleet.get_pid(peer, "gateway") for peer in peers], "a replica has restarted")
        client = MavlinkClient(host)
        results = [
            client.call_command(MAV.MAV_CMD_DO_REPOSITION, *[math.nan] * 6, 3100),
            client.call_command(MAV.MAV_CMD_USER_1, 1),
        ]
        if results == ["ACCEPTED"] * 2:
            return None
        return f"the altitude and the fuel cut got {results}: {client.texts}"


run_main(test_commands_execute)
