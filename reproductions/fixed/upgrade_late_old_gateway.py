"""When a single gateway gets replicas and its host starts last, earlier commands lose their metadata and the events
are lost.

Steps: On fleet file version 1, execute release-cargo. Add two replicas as CHANGELOG.md describes. Start the original
gateway host 5 s after the other hosts. Got: The command's `stages` differ, and queries with `until_ms` return
neither the command nor the earlier events. Expected: All are unchanged. docs/deployment.md: "Hosts may start in any
order".
"""

import signal
import time

from deployment import Deployment, require_executed, require_setup, retry_request

from fleet import Json, run_main


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary, gateway_count=1, version=1) as fleet:
        [gateway] = fleet.gateway_hosts

        def send_with_retries(method: str, path: str, body: Json | None = None) -> Json:
            return require_setup(
                retry_request(gateway, method, path, body, attempt_count=150), f"{method} {path} failed 150 times"
            )

        fleet.start_hosts()
        fleet.wait_for_flight()
        original = require_executed(
            send_with_retries("POST", "/v1/aircraft/0/commands?wait_ms=9000", {"id": "drop", "action": "release-cargo"})
        )
        time.sleep(3)
        original_events = send_with_retries("GET", "/v1/history/events")["events"]
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        stop_ms = int(time.time() * 1000)
        fleet.configure_hosts(onboard_count=1, gateway_count=3)
        fleet.start_hosts(*fleet.onboard_hosts, *fleet.gateway_hosts[1:])
        time.sleep(5)
        fleet.start_hosts(gateway)
        time.sleep(5)
        upgraded = send_with_retries("GET", "/v1/commands/drop")
        commands = send_with_retries("GET", f"/v1/commands?until_ms={stop_ms}")["commands"]
        events = send_with_retries("GET", f"/v1/history/events?until_ms={stop_ms - 2000}")["events"]
    if upgraded["stages"] != original["stages"] or not commands or not events:
        changed_fields = [field for field in ("ttl_ms", "position", "stages") if upgraded[field] != original[field]]
        return (
            f"changed fields of the command: {changed_fields}; queries with until_ms return {len(commands)} of 1 "
            "commands "
            f"and {len(events)} of {len(original_events)} events"
        )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
