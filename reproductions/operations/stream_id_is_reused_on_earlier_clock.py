"""After a restore on an earlier wall clock, a stream that resumes with an ID of the lost journal omits a command.

Steps, with a single gateway:
1. The journal is backed up. Later a client sees the event of the command `lost`.
2. The backup is restored on a clock that is 10 s behind. `early` executes at once, and `late` 10 s later.
3. The client resumes its stream.
With --control the offset is 0. Promise: docs/gateway.md ("an ID that is not from this journal replays all").
"""

import shutil
import time
import urllib.request

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated
from wall_clock import start_gateway_with_offset

from fleet import HTTP_PORT


def read_catch_up(host: str, event_id: int) -> str:
    """Returns the stream through its `ready` event."""
    request = urllib.request.Request(f"http://{host}:{HTTP_PORT}/v1/events", headers={"Last-Event-ID": str(event_id)})
    text = ""
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as stream:
        while "event: ready" not in text or not text.endswith("\n\n"):
            text += require_setup(stream.readline(), "the stream ended").decode()
    return text


def test_resumed_stream(binary: str) -> str | None:
    [host] = list_addresses(101, 1)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        fleet.require_success("backup", "backup.sqlite", "--data-directory", host)
        execute_action(host, 0, "lost", "set-heading", value=45)
        event_id = int(read_catch_up(host, 0).rsplit("\nid: ", 1)[1].split()[0])
        fleet.terminate_hosts(host)
        shutil.rmtree(fleet.root / host)
        fleet.require_success("restore", "backup.sqlite", "--data-directory", host)
        start_gateway_with_offset(fleet, host, 0 if IS_CONTROL else -10)
        fleet.wait_for_flight()
        execute_action(host, 0, "early", "release-cargo")
        time.sleep(10)
        execute_action(host, 0, "late", "set-heading", value=90)
        text = read_catch_up(host, event_id)
        require_setup('"id":"late"' in text, "the stream omits `late`")
        return None if '"id":"early"' in text else "the resumed stream omits the executed release `early`"


run_isolated(test_resumed_stream)
