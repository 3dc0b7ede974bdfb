"""Checks that a rebuild of the journal needs no space in the system's temporary directory.

Steps (single gateway, whose aircraft are down): 40,000 commands are stored. The host stops, one bit of the journal's
version is flipped, and the host starts with `TMPDIR` on a full file system. With `--control` that is not full.

Promise: DUR-4, a damaged journal is rebuilt.

Journal: journal/bug-143-full-temporary-directory.md
"""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment, open_connection, require_setup, send_on_connection, send_request
from fault_injection import fill_filesystem, mount_tmpfs
from ground_core_support import IS_CONTROL, enter_isolated_environment

from fleet import run_main, wait_until

AIRCRAFT_COUNT, COMMAND_COUNT, CONNECTION_COUNT = 40, 40_000, 32


def post_commands(host: str, connection_index: int) -> None:
    with contextlib.closing(open_connection(host, 20)) as connection:
        for index in range(connection_index, COMMAND_COUNT, CONNECTION_COUNT):
            body = {"id": f"{index:064}", "action": "set-heading", "value": 90, "is_new_id": True, "ttl_ms": 100}
            path = f"/v1/aircraft/{index % AIRCRAFT_COUNT}/commands"
            status, reply = send_on_connection(connection, "POST", path, body)
            require_setup(status == 200, f"command {index} got status {status}: {reply}")


def test_rebuild(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, aircraft_count=AIRCRAFT_COUNT, gateway_count=1) as fleet:
        host, temporary_directory = fleet.gateway_hosts[0], fleet.root / "tmp"
        mount_tmpfs(fleet, fleet.root / host / "data", 500)
        mount_tmpfs(fleet, temporary_directory, 32)
        fleet.start_hosts(host)
        require_setup(wait_until(lambda: send_request(host, "GET", "/v1/commands")[0] == 200, 20), "no gateway")
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            list(executor.map(lambda index: post_commands(host, index), range(CONNECTION_COUNT)))
        fleet.stop_hosts(host, signal_number=signal.SIGTERM)
        path = fleet.get_gateway_directory(host) / "journal.sqlite"
        require_setup(not path.with_name("journal.sqlite-wal").exists(), "the gateway did not stop cleanly")
        content = bytearray(path.read_bytes())
        content[63] ^= 1
        path.write_bytes(content)
        if not IS_CONTROL:
            fill_filesystem(temporary_directory)
        os.environ["TMPDIR"] = str(temporary_directory)
        fleet.start_hosts(host)
        if not wait_until(lambda: send_request(host, "GET", "/v1/commands")[0] == 200, 30, 0.1):
            return f"the gateway serves nothing 30 s after its start: {fleet.read_log(host).splitlines()[-2:]}"
        require_setup(f"has its {COMMAND_COUNT} intact commands" in fleet.read_log(host), "no rebuild took place")
    return None


run_main(test_rebuild)
