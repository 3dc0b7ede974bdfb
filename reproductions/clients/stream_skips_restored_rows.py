"""A stream that resumes after a restore says `ready` and never gives the restored events, although the client has
not seen them.

Steps: a reader disconnects. A channel restarts, which is stored as an event, and a backup is taken. The gateway
loses its disk and starts empty, and the reader resumes on it. The operator restores the backup. One more command
executes, and the reader resumes again.
With --control the reader does not connect to the empty gateway.

Promise: SSE-1, the stream gives every event stored since, after any restart.

This is fixed: see journal/bug-135-stream-after-restore.md.
"""

import json
import os
import shutil
import signal
import socket
import time

from deployment import list_events, require_executed, require_setup, submit_command
from operator_clients import IS_CONTROL, isolate_process, start_fleet, wait_for_commands

from fleet import HTTP_PORT, run_main


def read_until_ready(host: str, last_event_id: str, seen_ids: set[int]) -> str:
    """Adds the ID of each stored event to `seen_ids`, and returns the ID of `ready`."""
    with socket.create_connection((host, HTTP_PORT), timeout=10) as connection:
        connection.sendall(
            f"GET /v1/events HTTP/1.0\r\nHost: localhost\r\nLast-Event-ID: {last_event_id}\r\n\r\n".encode()
        )
        fields = {}
        for line in connection.makefile():
            name, _, value = line.strip().partition(":")
            fields[name] = value.strip()
            if line.strip():
                continue
            if fields.get("event") == "ready":
                return fields["id"]
            if fields.get("event") == "event":
                seen_ids.add(json.loads(fields["data"])["event_id"])
            fields = {}
    raise RuntimeError("the stream ended before ready")


def test_restored_rows(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, onboard_count=5) as fleet:
        host, seen_ids = fleet.gateway_hosts[0], set[int]()
        require_executed(submit_command(host, "first"))
        last_event_id = read_until_ready(host, "0", seen_ids)
        os.kill(next(filter(None, (fleet.find_pid(name, "channel:0") for name in fleet.onboard_hosts))), signal.SIGKILL)
        time.sleep(6)
        require_setup(list_events(host, "kind=restarted"), "no restart is stored")
        require_setup(
            fleet.run_gerrow("backup", "backup.sqlite", "--data-directory", host).returncode == 0, "backup failed"
        )
        fleet.stop_hosts(host)
        shutil.rmtree(fleet.get_gateway_directory(host))
        fleet.start_hosts(host)
        wait_for_commands(fleet)
        time.sleep(4)
        if not IS_CONTROL:
            last_event_id = read_until_ready(host, last_event_id, seen_ids)
        print("on the empty gateway:", [(event["kind"], event["process"]) for event in list_events(host)])
        fleet.stop_hosts(host)
        require_setup(
            fleet.run_gerrow("restore", "backup.sqlite", "--data-directory", host).returncode == 0, "restore failed"
        )
        fleet.start_hosts(host)
        wait_for_commands(fleet)
        require_executed(submit_command(host, "second"))
        events = list_events(host, "limit=500")
        read_until_ready(host, last_event_id, seen_ids)
        missing = [(event["kind"], event["process"]) for event in events if event["event_id"] not in seen_ids]
        return f"the reader never got these stored events: {missing}" if missing else None


run_main(test_restored_rows)
