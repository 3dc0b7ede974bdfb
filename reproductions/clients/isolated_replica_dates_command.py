"""A replica that restarts without its peers gives clients its own wrong clock, and the healthy majority refuses the
command.

Steps, with three replicas: a follower is cut off from its peers and restarts. Its clock is 60 s behind (set in the
process's private vDSO, as in clients/restarted_replica_uses_own_clock.py). Run `gerrow uplink 0 cut-fuel-valve` with
that replica's URL; the client learns the others and fails over. With --proxy the clock is 5 s ahead, nginx
distributes the requests over the three replicas, and the run retries an executed release with --id. Control: the
clock is right.
Promises: OPS-9, FLT-2, CLI-1, CLI-3; CHANGELOG.md, "A restarted replica dates no command before it knows its peers'
clocks".
"""

import ctypes
import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

from deployment import require_executed, require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import HTTP_PORT, RoutedFleet

from fleet import run_main, wait_until

HAS_PROXY = "--proxy" in sys.argv
OFFSET_S = 0 if "--control" in sys.argv else 5 if HAS_PROXY else -60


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


def retry_through_proxy(fleet: RoutedFleet, first_host: str) -> subprocess.CompletedProcess[str]:
    hosts = sorted(fleet.gateway_hosts, key=lambda host: host != first_host)
    servers = " ".join(f"server {host}:{HTTP_PORT};" for host in hosts)
    paths = " ".join(f"{name}_temp_path .;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (fleet.root / "nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {paths} "
        f"upstream replicas {{ {servers} }} "
        "server { listen 127.0.0.1:8200; location / { proxy_pass http://replicas; } } }"
    )
    nginx = subprocess.Popen(["nginx", "-p", fleet.root, "-c", "nginx.conf", "-e", "stderr"])
    try:
        time.sleep(1)
        options = ["--yes", "--gateway", "127.0.0.1:8200", "--token", fleet.token]
        return fleet.run_gerrow("uplink", "0", "release-cargo", "--id", "drop-1", *options)
    finally:
        nginx.kill()


def test_uplink_at_isolated_replica(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(2)
        leader = fleet.find_leader()
        host = next(host for host in fleet.gateway_hosts if host != leader)
        require_executed(fleet.post_command(leader, "drop-1", "release-cargo")[1])
        with fleet.drop_packets([host], [other for other in fleet.gateway_hosts if other != host]):
            old_pid = fleet.list_children(host)[0, "gateway"]
            os.kill(old_pid, signal.SIGKILL)
            pid = wait_until(
                lambda: (pid := fleet.list_children(host).get((0, "gateway"))) != old_pid and pid, 5, 0.001
            )
            shift_wall_clock(require_setup(pid, "the replica did not restart"), OFFSET_S)
            time.sleep(4)
            if HAS_PROXY:
                result = retry_through_proxy(fleet, host)
            else:
                options = ["--yes", "--gateway", f"http://{host}:{HTTP_PORT}", "--token", fleet.token]
                result = fleet.run_gerrow("uplink", "0", "cut-fuel-valve", *options)
        summary = f"gerrow uplink exited with {result.returncode}: {result.stdout!r} {result.stderr!r}"
        print(summary)
        return summary if result.returncode else None


run_main(test_uplink_at_isolated_replica)
