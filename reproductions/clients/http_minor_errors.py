"""A 405 reply has no `{"error"}` body, and the history's `search` is wrong for an ID with a NUL character.

Steps: send GET /v1/aircraft/0/commands. Store the IDs "a\\0b", "a\\0c" and "a\\0bcd", and search for "a\\0b". With
--control the path does not exist (404), and the IDs have a hyphen instead of the NUL.

Promise: API-8. Errors are `{"error"}`, and `search` is the start of the ID, which is any text of 1 to 64 bytes.

This is fixed: see journal/bug-069-http-minor-errors.md.
"""

import urllib.parse

from deployment import get_json, post_command, send_request
from operator_clients import IS_CONTROL, isolate_process, start_fleet

from fleet import run_main


def test_minor_errors(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        host, separator, problems = fleet.gateway_hosts[0], "-" if IS_CONTROL else "\0", []
        status, reply = send_request(host, "GET", "/v1/absent" if IS_CONTROL else "/v1/aircraft/0/commands")
        if status >= 400 and "error" not in reply:
            problems.append(f"status {status} has the body {reply['text']!r}")
        ids = [f"a{separator}{suffix}" for suffix in ("b", "c", "bcd")]
        stored_ids = [command_id for command_id in ids if post_command(host, command_id)[0] == 200]
        found = {
            command["id"] for command in get_json(host, "/v1/commands?search=" + urllib.parse.quote(ids[0]))["commands"]
        }
        if found != (expected := {command_id for command_id in stored_ids if command_id.startswith(ids[0])}):
            problems.append(f"search returned {sorted(found)}, expected {sorted(expected)}")
        return "API-8 broken: " + "; ".join(problems) if problems else None


run_main(test_minor_errors)
