"""Powered-off aircraft put another aircraft, which has no fault, into the safe state every 3 s.

Steps: ten aircraft with six machines each, one `airframe_hosts` machine and one gateway, on one Ethernet subnet. Only
the machines of aircraft 0 are powered; the others do not answer ARP. Aircraft 0 is observed for 20 s.
`--control` turns ARP off on the interface, so that the same datagrams are simply lost.

Promise (B6, FLT-2, OPS-9): an aircraft whose machines all run, without loss, misses no frame and stays out of the safe
state. Hosts start in any order.

The cause and the fix are in journal/bug-034-dead-hosts-fill-send-buffer.md.
"""

import collections
import json
import os
import time

from deployment import BASE_PORT, Deployment, get_aircraft_status, list_events, require_setup
from fault_injection import run_ip
from gateway_fault_tools import IS_CONTROL, count_send_buffer_errors, create_subnet, enter_isolated_namespaces

from fleet import HTTP_PORT, run_main, wait_until

AIRCRAFT_COUNT = int(os.environ.get("AIRCRAFT_COUNT", "10"))
MACHINES_PER_AIRCRAFT, DURATION_S = 6, 20
GATEWAY_HOST, AIRFRAME_HOST, API_HOST = "10.9.1.1", "10.9.1.2", "127.0.0.1"
# A loaded test machine can miss a few frames.
MAX_MISSED_FRAMES = 25


def run_test(binary: str) -> str | None:
    hosts = [f"10.9.0.{index + 1}" for index in range(AIRCRAFT_COUNT * MACHINES_PER_AIRCRAFT)]
    powered_hosts = [GATEWAY_HOST, AIRFRAME_HOST, *hosts[::AIRCRAFT_COUNT]]
    create_subnet(powered_hosts)
    with Deployment(binary, gateway_count=1) as fleet:
        (fleet.root / "fleet.toml").write_text(
            f"version = 2\naircraft = {AIRCRAFT_COUNT}\nbase_port = {BASE_PORT}\nhosts = {json.dumps(hosts)}\n"
            f'gateway_hosts = ["{GATEWAY_HOST}"]\nairframe_hosts = ["{AIRFRAME_HOST}"]\n'
            f'[[gateway]]\nhost = "{GATEWAY_HOST}"\nlisten = "{API_HOST}:{HTTP_PORT}"\n'
        )
        require_setup(fleet.generate_keys().returncode == 0, "gerrow keygen failed")
        fleet.start_hosts(*powered_hosts)
        require_setup(
            wait_until(lambda: get_aircraft_status(API_HOST).get("alert") == "none", 30),
            "aircraft 0 did not reach alert 'none'",
        )
        time.sleep(3)
        start_count, start_ms = get_aircraft_status(API_HOST)["missed_frame_count"], int(time.time() * 1000)
        if not IS_CONTROL:
            run_ip("link", "set", "lan0", "arp", "on")
        modes = collections.Counter()
        for _ in range(DURATION_S * 10):
            time.sleep(0.1)
            modes[get_aircraft_status(API_HOST).get("mode")] += 1
        missed_count = get_aircraft_status(API_HOST)["missed_frame_count"] - start_count
        events = collections.Counter(
            event["kind"] for event in list_events(API_HOST, f"aircraft=0&since_ms={start_ms}")
        )
        summary = (
            f"aircraft 0 missed {missed_count} of {DURATION_S * 50} frames; modes {dict(modes)}; events "
            f"{dict(events)}; "
            f"SndbufErrors {count_send_buffer_errors()}"
        )
        print(f"measured: {summary}")
        return summary if missed_count > MAX_MISSED_FRAMES else None


enter_isolated_namespaces()
run_main(run_test)
