"""`gerrow status` says "cannot reach the gateway" for a running gateway of 5,000 aircraft.

Steps: start only the gateway of a fleet of 5,000 aircraft, and run `gerrow status`. With --control the fleet has 4,000.
Promise: docs/gateway.md, Command line; docs/deployment.md allows 100,000 aircraft.
Cause: `read_json` in `send_to_replica` (client/mod.rs) has ureq's default body limit of 10 MiB.

This is fixed: see journal/bug-554-status-fails-for-large-fleet.md.
"""

import json

from deployment import BASE_PORT, Deployment, get_json, require_setup
from operator_procedures import IS_CONTROL, run_isolated

from fleet import HTTP_PORT, wait_until


def test_large_status(binary: str) -> str | None:
    hosts = [f"127.9.9.{1 + index}" for index in range(200)]
    with Deployment(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        (fleet.root / "fleet.toml").write_text(
            f"version = 2\naircraft = {4000 if IS_CONTROL else 5000}\nbase_port = {BASE_PORT}\n"
            f'hosts = {json.dumps(hosts)}\ngateway_hosts = ["{host}"]\n'
            f'[[gateway]]\nhost = "{host}"\nlisten = "{host}:{HTTP_PORT}"\n'
        )
        require_setup(fleet.generate_keys().returncode == 0, "gerrow keygen failed")
        fleet.start_hosts(host)
        require_setup(wait_until(lambda: get_json(host, "/v1/aircraft").get("aircraft"), 30, 1), "no status in 30 s")
        result = fleet.run_gerrow("status", "--gateway", f"{host}:{HTTP_PORT}")
        return f"status exited with {result.returncode}: {result.stderr.strip()}" if result.returncode else None


run_isolated(test_large_status)
