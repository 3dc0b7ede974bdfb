"""`gerrow check` reports false violations of P1, P2 and P3 after hosts restart on other wall clocks.

Steps, with four onboard machines, three lanes, three replicas, 1% loss and ten commands a second:
1. For 75 s, groups of hosts are killed or stopped, and restart with random --clock-offset-ms, some across a partition.
2. All hosts stop cleanly, and `gerrow check` reads all their directories. No process has lied.
With --control every offset is 0. The script showed the bug in most runs, not in all.

Promises REC-1 and REC-2 (a gap gives `partly checked`, not a violation), and OPS-9 (any wall clocks).

Fixed: see journal/bug-193-false-violations-on-shifted-clocks.md.
"""

import itertools
import random
import signal
import subprocess
import sys
import threading
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet, format_drop_rules

from fleet import run_main

OFFSETS_MS = [0, 0, 40, -40, 700, -700, 5000, -60_000, 3_600_000, -3_600_000]
DURATION_S = 75


class ShiftedFleet(RoutedFleet):
    def start_hosts(self, *hosts: str) -> None:
        for host in hosts or self.hosts:
            offset_ms = random.choice(OFFSETS_MS) * ("--control" not in sys.argv)
            command = [
                "nsenter",
                f"--net=/run/netns/{host}",
                self.binary,
                "host",
                f"etc-{host}/fleet.toml",
                "--name",
                host,
                "--key-file",
                f"keys/{host}.keys",
                f"--clock-offset-ms={offset_ms}",
                "--data-directory",
                host,
            ]
            with open(self.root / f"{host}.log", "ab") as log:
                self.supervisors[host] = subprocess.Popen(command, cwd=self.root, stdout=log, stderr=log)


def submit_commands(fleet: RoutedFleet, stop: threading.Event) -> None:
    generator = random.Random(1)
    for index in itertools.count():
        if stop.wait(0.1):
            return
        action = generator.choice(["release-cargo", "cut-fuel-valve", "set-heading", "set-heading"])
        body = dict(id=f"command-{index}", action=action, is_new_id=True)
        body |= dict(value=index % 360) if action == "set-heading" else {}
        fleet.send_request(generator.choice(fleet.gateway_hosts), "POST", "/v1/aircraft/0/commands?wait_ms=0", body, 1)


def test_check_passes(binary: str) -> str | None:
    enter_private_namespaces()
    random.seed(3)
    with ShiftedFleet(binary, onboard_count=4, has_airframe_host=False) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        fleet.set_rules("loss", format_drop_rules(fleet.hosts, fleet.hosts, False, 0.01))
        onboard, stop, end_time = fleet.onboard_hosts, threading.Event(), time.time() + DURATION_S
        threading.Thread(target=submit_commands, args=(fleet, stop), daemon=True).start()
        while time.time() < end_time:
            hosts = random.choice([onboard, fleet.hosts, random.sample(onboard, 2), random.sample(onboard, 2)])
            signal_number = random.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGTERM])
            partition, is_cut = random.sample(onboard, 2), random.random() < 0.6
            fleet.stop_hosts(*hosts, signal_number=signal_number)
            if is_cut:
                others = [host for host in onboard if host not in partition]
                fleet.set_rules("cut", format_drop_rules(partition, others))
            fleet.start_hosts(*hosts)
            time.sleep(2 if is_cut else 0.3)
            fleet.set_rules("cut", [])
            fleet.wait_until_healthy()
            fleet.post_command(fleet.gateway_hosts[0], f"probe-{time.time()}", "set-heading", 6000, value=5)
        stop.set()
        time.sleep(3)
        fleet.stop_hosts(*fleet.hosts, signal_number=signal.SIGTERM)
        result = fleet.run_gerrow("check", *fleet.hosts)
        require_setup(result.returncode in (0, 1), f"gerrow check exited with {result.returncode}: {result.stderr}")
        lines = [line for line in result.stdout.splitlines() if "VIOLATED" in line or ": aircraft 0, frame" in line]
        return "\n".join(lines[:6]) if result.returncode else None


run_main(test_check_passes)
