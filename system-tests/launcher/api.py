"""A client of one gateway replica's HTTP API. Only `retry_command` retries."""

import contextlib
import http.client
import json
import time
import urllib.parse
from dataclasses import dataclass
from typing import Any, NamedTuple

from .processes import require_setup, wait_until
from .topology import HTTP_PORT

Json = dict[str, Any]
FINAL_STATES = frozenset({"executed", "refused", "lost", "failed"})


class Reply(NamedTuple):
    """After a transport error, `status` is 0 and `body` has "error". A body that is not JSON is under "text"."""

    status: int
    body: Json


def format_command_path(command_id: str) -> str:
    return f"/v1/commands/{urllib.parse.quote(command_id, safe='')}"


@dataclass(frozen=True)
class Api:
    address: str
    token: str | None = None

    @property
    def url(self) -> str:
        return f"http://{self.address}:{HTTP_PORT}"

    def get_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.token}"} if self.token else {}

    def send_request(self, method: str, path: str, body: Json | None = None, timeout_s: float = 15) -> Reply:
        with contextlib.closing(http.client.HTTPConnection(self.address, HTTP_PORT, timeout=timeout_s)) as connection:
            try:
                connection.request(method, path, None if body is None else json.dumps(body), self.get_headers())
                response = connection.getresponse()
                text = response.read().decode()
            except (OSError, http.client.HTTPException) as error:
                return Reply(0, {"error": repr(error)})
        is_json = response.headers.get_content_type() == "application/json"
        return Reply(response.status, json.loads(text) if is_json else {"text": text})

    def get_json(self, path: str, timeout_s: float = 15) -> Json:
        """Raises `RuntimeError` unless the status is 200."""
        reply = self.send_request("GET", path, timeout_s=timeout_s)
        require_setup(reply.status == 200, f"GET {self.url}{path}: {reply}")
        return reply.body

    def post_command(
        self, command_id: str, action: str, *, aircraft: int = 0, wait_ms: int = 12_000, **fields: Any
    ) -> Reply:
        """Waits for the final state for up to `wait_ms`. `fields`, such as `value` and `ttl_ms`, join the body."""
        body = {"id": command_id, "action": action, **fields}
        path = f"/v1/aircraft/{aircraft}/commands?wait_ms={wait_ms}"
        return self.send_request("POST", path, body, wait_ms / 1000 + 15)

    def retry_command(self, command_id: str, action: str, **options: Any) -> Reply:
        """Repeats `post_command` after a transport error, a 429 or a 503."""

        def post_command() -> Reply | None:
            reply = self.post_command(command_id, action, **options)
            return None if reply.status in (0, 429, 503) else reply

        return wait_until(post_command, f"{self.url} answers {command_id}")

    def execute_command(self, command_id: str, action: str, **options: Any) -> Json:
        """Like `post_command`, but raises `RuntimeError` unless the command executes."""
        reply = self.post_command(command_id, action, **options)
        require_setup(reply.body.get("state") == "executed", f"expected the state 'executed', got {reply}")
        return reply.body

    def get_command(self, command_id: str, wait_ms: int = 0) -> Reply:
        return self.send_request(
            "GET", f"{format_command_path(command_id)}?wait_ms={wait_ms}", None, wait_ms / 1000 + 15
        )

    def wait_for_final_state(self, command_id: str, timeout_s: float) -> Json:
        """Unlike `wait_ms`, also waits through the state "unknown". Returns the last body after the timeout."""
        deadline_s = time.monotonic() + timeout_s
        while (body := self.get_command(command_id).body).get("state") not in FINAL_STATES:
            if time.monotonic() > deadline_s:
                break
            time.sleep(0.05)
        return body

    def cancel_command(self, command_id: str) -> Reply:
        return self.send_request("DELETE", format_command_path(command_id))

    def get_aircraft(self, aircraft: int = 0) -> Json:
        return self.get_json(f"/v1/aircraft/{aircraft}")

    def list_rows(self, path: str, key: str, query: Json) -> list[Json]:
        """Returns the rows of every page, newest first."""
        rows, query = [], {"limit": 500} | query
        while True:
            page = self.get_json(f"{path}?{urllib.parse.urlencode(query)}")
            rows += page[key]
            if page["next"] is None:
                return rows
            query["before"] = page["next"]

    def list_commands(self, **query: Any) -> list[Json]:
        return self.list_rows("/v1/commands", "commands", query)

    def list_events(self, **query: Any) -> list[Json]:
        return self.list_rows("/v1/history/events", "events", query)

    def read_metric(self, name: str, timeout_s: float = 1) -> float | None:
        """Returns the sample `gerrow_NAME`, or None if it is absent or the replica does not answer."""
        lines = self.send_request("GET", "/metrics", timeout_s=timeout_s).body.get("text", "").splitlines()
        return next((float(line.split()[-1]) for line in lines if line.startswith(f"gerrow_{name} ")), None)

    def is_healthy(self) -> bool:
        """Whether every replica is healthy, and every aircraft flies and accepts commands with no alert or gap."""
        status, body = self.send_request("GET", "/v1/aircraft", timeout_s=3)
        return (
            status == 200
            and all(replica["health"] == "healthy" for replica in body.get("replica_states", []))
            and all(
                aircraft["mode"] == "flying"
                and aircraft["alert"] == "none"
                and aircraft["accepts_commands"]
                and not aircraft.get("gaps")
                for aircraft in body["aircraft"]
            )
        )
