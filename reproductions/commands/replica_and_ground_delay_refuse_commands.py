"""Checks that commands execute with both round trips near their documented limits.

Steps: three replicas are 400 ms apart (docs/gateway.md allows 400 ms), and the ground round trip is 1.3 s (the limit
is 1.4 s). With no fault, a fuel cut is submitted three times under new IDs.
With --control the replicas are 20 ms apart.

Promises B2 and DUR-6.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-297-commit-uses-up-validity.md.
"""

import fcntl
import itertools
import os
import struct
import sys
from pathlib import Path

from fault_injection import enter_private_namespaces
from routed_fleet import IFF_TUN_NO_PI, TUNSETIFF, RoutedFleet, forward_packets, run_shell

from fleet import run_main

GROUND_ROUND_TRIP_S, REPLICA_ROUND_TRIP_S = 1.3, 0.02 if "--control" in sys.argv else 0.4


def delay_replica_links(fleet: RoutedFleet) -> None:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"replicas", IFF_TUN_NO_PI))
    run_shell("ip link set replicas up txqueuelen 10000; ip route add default dev replicas table 101")
    Path("/proc/sys/net/ipv4/conf/replicas/rp_filter").write_text("0")
    fleet.start_helper(forward_packets, descriptor, REPLICA_ROUND_TRIP_S / 2, 0, 0)
    for source, destination in itertools.permutations(fleet.gateway_hosts, 2):
        run_shell(f"ip rule add iif veth{source.split('.')[2]} to {destination} table 101")


def test_fuel_cut_executes(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.delay_ground_link(GROUND_ROUND_TRIP_S / 2, 0, 0)
        delay_replica_links(fleet)
        fleet.start_hosts()
        fleet.wait_until_healthy(50)
        gateway = fleet.gateway_hosts[0]
        replies = [fleet.post_command(gateway, f"cut-{index}", "cut-fuel-valve", 20000)[1] for index in range(3)]
        if all(reply.get("state") == "executed" for reply in replies):
            return None
        alerts = [status["alert"] for status in fleet.get_json(gateway, "/v1/aircraft").get("aircraft", [])]
        return f"the fuel cuts are {[(reply.get('state'), reply.get('reason')) for reply in replies]}; alert {alerts}"


run_main(test_fuel_cut_executes)
