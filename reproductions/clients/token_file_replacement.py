"""Moving one replica's damaged token file away and adding an operator revokes every other operator on all replicas.

Steps: start three replicas with two operators. Truncate one replica's token file, so that it answers 503. Follow the
gateway's advice for that case, "move it away and run `gerrow token add`", in one shell line. With --control there is
1 s between the two steps.

Promise: SEC-2. Replicas merge their token files and restore a deleted one.

This is fixed: see journal/bug-055-token-file-replacement.md.
"""

import os
import time

from deployment import require_setup
from operator_clients import (
    IS_CONTROL,
    add_operator,
    get_token_file,
    isolate_process,
    run_token_command,
    send_authorized,
    start_fleet,
)

from fleet import run_main

ATTEMPT_COUNT = 3


def test_token_file_replacement(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        tokens = [add_operator(fleet, "dispatch", "hazardous"), add_operator(fleet, "prometheus", "view")]
        host = fleet.gateway_hosts[2]
        token_file = get_token_file(fleet, host)
        for index in range(ATTEMPT_COUNT):
            time.sleep(1)
            os.truncate(token_file, 40)
            time.sleep(0.5)
            require_setup(
                send_authorized(host, tokens[0], "GET", "/v1/operator")[0] in (200, 503), "expected 200 or 503"
            )
            token_file.rename(token_file.with_suffix(".damaged"))
            time.sleep(1 if IS_CONTROL else 0)
            run_token_command(fleet, host, "add", f"administrator-{index}", "--rights", "view")
            time.sleep(2)
            statuses = [
                send_authorized(other, token, "GET", "/v1/operator")[0]
                for other in fleet.gateway_hosts
                for token in tokens
            ]
            if set(statuses) != {200}:
                return f"SEC-2 broken: the two operators that nobody revoked get {statuses} from the three replicas"
    return None


run_main(test_token_file_replacement)
