"""Powered-off machines on the gateway's subnet block the uplink to an aircraft that has no fault.

Steps: 20 aircraft with six machines each, on one Ethernet subnet, and a single gateway. Only aircraft 0 is powered; the
other addresses do not answer ARP. Aircraft 0 gets 60 setpoints with ttl_ms 2000, two a second. `--control`
turns ARP off on the interface, so that the same datagrams are simply lost.

Promise (B2, B3, FLT-2, OPS-9, API-9): an aircraft whose processes are running and connected, without loss, has every
command executed within 5 frames of its binding, and raises no alert. Hosts start in any order.

The cause and the fix are in journal/bug-034-dead-hosts-fill-send-buffer.md.
"""

import collections
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import BASE_PORT, Deployment, get_aircraft_status, require_setup, submit_command
from fault_injection import run_ip
from gateway_fault_tools import IS_CONTROL, count_send_buffer_errors, create_subnet, enter_isolated_namespaces

from fleet import HTTP_PORT, run_main, wait_until

AIRCRAFT_COUNT = int(os.environ.get("AIRCRAFT_COUNT", "20"))
MACHINES_PER_AIRCRAFT, COMMAND_COUNT = 6, 60
GATEWAY_HOST, API_HOST = "10.9.255.1", "127.0.0.1"
MAX_LATENCY_S, TTL_MS = 1, 2000


def measure_command(index: int) -> tuple[str, float, str]:
    start_time = time.monotonic()
    reply = submit_command(
        API_HOST, f"command-{index}", value=90 + index % 2, is_new_id=True, ttl_ms=TTL_MS, wait_ms=15000
    )
    return reply.get("state", "error"), time.monotonic() - start_time, reply.get("reason") or reply.get("error")


def run_test(binary: str) -> str | None:
    hosts = [f"10.9.{index // 200}.{index % 200 + 1}" for index in range(AIRCRAFT_COUNT * MACHINES_PER_AIRCRAFT)]
    powered_hosts = hosts[::AIRCRAFT_COUNT]
    create_subnet([GATEWAY_HOST, *powered_hosts])
    with Deployment(binary, gateway_count=1) as fleet:
        (fleet.root / "fleet.toml").write_text(
            f"version = 2\naircraft = {AIRCRAFT_COUNT}\nbase_port = {BASE_PORT}\nhosts = {json.dumps(hosts)}\n"
            f'gateway_hosts = ["{GATEWAY_HOST}"]\n[[gateway]]\nhost = "{GATEWAY_HOST}"\nlisten = '
            f'"{API_HOST}:{HTTP_PORT}"\n'
        )
        require_setup(fleet.generate_keys().returncode == 0, "gerrow keygen failed")
        fleet.start_hosts(GATEWAY_HOST, *powered_hosts)
        require_setup(
            wait_until(lambda: get_aircraft_status(API_HOST).get("alert") == "none", 30),
            "aircraft 0 did not reach alert 'none'",
        )
        require_setup(measure_command(-1)[0] == "executed", "the first command did not execute")
        if not IS_CONTROL:
            run_ip("link", "set", "lan0", "arp", "on")
        futures, alerts = [], collections.Counter()
        with ThreadPoolExecutor(COMMAND_COUNT) as executor:
            for index in range(COMMAND_COUNT):
                futures.append(executor.submit(measure_command, index))
                time.sleep(0.5)
                alerts[get_aircraft_status(API_HOST).get("alert")] += 1
        results = [future.result() for future in futures]
        states = collections.Counter(state for state, _, _ in results)
        slow_count, max_latency_s = (
            sum(latency_s > MAX_LATENCY_S for _, latency_s, _ in results),
            max(result[1] for result in results),
        )
        print(f"reasons: {collections.Counter(reason for _, _, reason in results if reason)}")
        summary = (
            f"states {dict(states)}; {slow_count} of {COMMAND_COUNT} took over {MAX_LATENCY_S} s (maximum "
            f"{max_latency_s:.2f} s); "
            f"alerts {dict(alerts)}; SndbufErrors {count_send_buffer_errors()}"
        )
        print(f"measured: {summary}")
        return summary if states["executed"] < COMMAND_COUNT or slow_count > 2 else None


enter_isolated_namespaces()
run_main(run_test)
