"""A release executes long after its `ttl_ms` if its gateway is restored or restarted on an earlier wall clock.

Steps, with a single gateway on a host of its own. The aircraft flies throughout, on a correct clock.
1. The ground link fails. A release with `issued_at_ms` and the default `ttl_ms` of 10,000 is accepted.
2. `gerrow backup` runs, and the gateway's host stops. The link returns.
3. The backup is restored into an empty data directory. `--restart` keeps the directory instead.
4. 25 s after the issue, the gateway starts on a wall clock that is 60 s behind.
--small-step: the clock is 22 s behind, and so after the issue. --unsigned: the same, and the aircraft has been
silent for 1 s when the release is accepted, so it is never signed. Only that case is open (bug 474).
With --control the vDSO is redirected too, with an offset of 0.

Promises API-4 (never after `ttl_ms`) and OPS-9 (any wall clocks).
"""

import shutil
import sys
import time

from deployment import require_setup
from fault_injection import DROP_RULE_PRIORITY, drop_packets, run_ip
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    run_isolated,
)
from wall_clock import start_gateway_with_offset

from fleet import wait_until

IS_UNSIGNED = "--unsigned" in sys.argv
OFFSET_S = 0 if IS_CONTROL else -22 if IS_UNSIGNED or "--small-step" in sys.argv else -60
OUTAGE_S = 25


def test_expired_release(binary: str) -> str | None:
    [onboard_host], [gateway_host] = list_addresses(1, 1), list_addresses(101, 1)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, [onboard_host], [[gateway_host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway_host, 0, "turn", "set-heading", value=45)
        time.sleep(3)
        source_host, target_host = (onboard_host, gateway_host) if IS_UNSIGNED else (gateway_host, onboard_host)
        drop_packets(f"from {source_host} to {target_host}")
        time.sleep(1 if IS_UNSIGNED else 0)
        issue_time_s = time.time()
        status, reply = post_action(gateway_host, 0, "drop", "release-cargo", 0, issued_at_ms=int(issue_time_s * 1000))
        require_setup(reply.get("state") in ("queued", "sent"), f"expected an open command, got {status} {reply}")
        fleet.require_success("backup", "backup.sqlite", "--data-directory", gateway_host)
        fleet.terminate_hosts(gateway_host)
        run_ip("rule", "del", "pref", DROP_RULE_PRIORITY)
        if "--restart" not in sys.argv:
            shutil.rmtree(fleet.root / gateway_host)
            fleet.require_success("restore", "backup.sqlite", "--data-directory", gateway_host)
        time.sleep(issue_time_s + OUTAGE_S - time.time())
        require_setup(fleet.physics.count_releases() == 0, "the release executed before the gateway's start")
        start_gateway_with_offset(fleet, gateway_host, OFFSET_S)
        fleet.wait_for_flight()
        if wait_until(fleet.physics.count_releases, 8):
            return f"the physics got the release {time.time() - issue_time_s:.1f} s after issued_at_ms; ttl_ms is 10000"
    return None


run_isolated(test_expired_release)
