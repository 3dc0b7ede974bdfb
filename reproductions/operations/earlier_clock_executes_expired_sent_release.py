"""A sent release executes seconds after `ttl_ms` if the gateway starts on a wall clock that is 60 s behind.

Default: the request arrives 8 s after `issued_at_ms`, and the gateway starts 15 s after it; `ttl_ms` is 10000.
--all-hosts: the request arrives at once, all hosts are killed, and start 25 s later on the earlier clock.
--control: the clock offset is 0.

Promises: API-4 and OPS-9.
"""

import subprocess
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import PHYSICS_PORT, RoutedFleet
from wall_clock import shift_wall_clock

from fleet import run_main, wait_until

OFFSET_S = 0 if "--control" in sys.argv else -60
RESTARTS_ALL_HOSTS = "--all-hosts" in sys.argv


def start_host_with_offset(fleet: RoutedFleet, host: str) -> None:
    command = f"nsenter --net=/run/netns/{host} {fleet.binary} host etc-{host}/fleet.toml --name {host}"
    command += f" --key-file keys/{host}.keys --airframe {host[:-1]}1:{PHYSICS_PORT} --data-directory {host}"
    with open(fleet.root / f"{host}.log", "ab") as log:
        arguments = [*command.split(), f"--clock-offset-ms={OFFSET_S * 1000}"]
        fleet.supervisors[host] = subprocess.Popen(arguments, cwd=fleet.root, stdout=log, stderr=log)


def test_expired_release(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=1, gateway_count=1, has_airframe_host=False) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(10 if not RESTARTS_ALL_HOSTS else 3)
        gateway, issue_time = fleet.gateway_hosts[0], time.time() - (0 if RESTARTS_ALL_HOSTS else 8)
        with fleet.drop_packets([gateway], fleet.onboard_hosts, is_symmetric=False):
            _, reply = fleet.post_command(gateway, "drop", "release-cargo", 50, issued_at_ms=int(issue_time * 1000))
            require_setup(reply.get("state") == "sent", f"expected the state 'sent', got {reply}")
            fleet.stop_hosts(*(fleet.hosts if RESTARTS_ALL_HOSTS else [gateway]))
        time.sleep(issue_time + (25 if RESTARTS_ALL_HOSTS else 15) - time.time())
        if RESTARTS_ALL_HOSTS:
            start_host_with_offset(fleet, fleet.onboard_hosts[0])
        fleet.start_hosts(gateway)
        pid = wait_until(lambda: fleet.list_children(gateway).get((0, "gateway")), 10, 0.0005)
        shift_wall_clock(require_setup(pid, "the gateway did not start"), OFFSET_S)
        releases = wait_until(lambda: [entry for entry in fleet.list_effects() if entry["release_count"]], 8, 0.1)
        time.sleep(0.5)
        print(fleet.get_json(gateway, "/v1/commands/drop").get("state"))
        if releases:
            return f"the release executed {releases[0]['time'] - issue_time:.1f} s after issued_at_ms; ttl_ms is 10000"
    return None


run_main(test_expired_release)
