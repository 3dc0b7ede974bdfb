"""`gerrow token add` blocks a gateway's requests for as long as the fsync of tokens.json.used takes.

Steps: each fsync of a single gateway takes 6 s. An operator is added on its machine, while another one polls it.
With --control no operator is added. Nearest promise: DUR-5 (reads continue during a disk fault).
"""

import time

from deployment import repeat_in_background
from fault_injection import delay_fsync
from operations_support import send_with_token
from operator_procedures import IS_CONTROL, list_addresses, run_isolated
from token_support import TokenDeployment


def test_request_latency(binary: str) -> str | None:
    hosts = list_addresses(101, 1)
    with TokenDeployment(binary, False) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 1), [hosts])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = hosts[0]
        token, results = fleet.add_operator(host, "first"), []
        fleet.wait_for_commands(hosts, token)
        time.sleep(2)

        def measure_request(_: int) -> None:
            start_s = time.monotonic()
            status, _ = send_with_token(host, token, path="/v1/aircraft/0")
            results.append((time.monotonic() - start_s, status))

        with delay_fsync(fleet.get_pid(host, "gateway"), 6), repeat_in_background(measure_request, 0.1):
            time.sleep(1)
            if not IS_CONTROL:
                token_path = f"{host}/tokens.json"
                print(fleet.run_gerrow("token", "add", "second", "--rights", "view", "--token-file", token_path).stderr)
            time.sleep(7)
        summary = f"maximum latency {max(results)[0]:.2f} s; statuses {sorted({status for _, status in results})}"
        print(summary, fleet.read_log(host)[-300:])
        return summary if max(results)[0] > 3 else None


run_isolated(test_request_latency)
