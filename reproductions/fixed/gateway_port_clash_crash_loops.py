"""A fleet file with a port conflict on one host is accepted, and a replica then restarts indefinitely.

Steps: Start a host with two default [[gateway]] tables, and with one whose `port` equals the default `base_port`.
Got: After 4 s the host is still running, and its gateway has repeatedly logged that the port "is in use".
Expected: Exit code 2, which docs/deployment.md states for an invalid file and for a port in use.
"""

import json
import time

from deployment import Deployment

from fleet import run_main

GATEWAY_TABLES = {
    "two default [[gateway]] tables": "[[gateway]]\n[[gateway]]\n",
    "port = base_port": "[[gateway]]\nport = 6000\n",
}


def reproduce_fault(binary: str) -> str | None:
    failures = []
    for case_name, tables in GATEWAY_TABLES.items():
        with Deployment(binary, onboard_count=5) as fleet:
            (fleet.root / "fleet.toml").write_text(
                f"version = 2\naircraft = 2\nhosts = {json.dumps(fleet.onboard_hosts)}\n{tables}"
            )
            if fleet.generate_keys().returncode == 2:
                continue
            host = fleet.onboard_hosts[0]
            fleet.start_hosts(host)
            time.sleep(4)
            if fleet.supervisors[host].poll() is None and (error_count := fleet.read_log(host).count("is in use")):
                failures.append(
                    f"{case_name}: the host is still running, and its gateway failed {error_count} times in 4 s"
                )
    return "; ".join(failures) or None


if __name__ == "__main__":
    run_main(reproduce_fault)
