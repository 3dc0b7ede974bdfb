"""CLI-1: a command for several aircraft reaches each of them while the fleet changes."""

import dataclasses
import json
import shutil
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from launcher import CreateFleet, Topology, wait_until
from launcher.changes import add_administrator, apply_fleet_file, run_change

FUEL_CUT = ("cut-fuel-valve", "--yes", "--json", "--ttl-ms=30000")


def list_executed_aircraft(result: subprocess.CompletedProcess[str]) -> list[int]:
    assert result.returncode == 0, result.stdout + result.stderr
    return [command["aircraft"] for command in json.loads(result.stdout)["commands"]]


def test_all_includes_an_aircraft_that_an_isolated_replica_lacks(start_fleet: CreateFleet) -> None:
    """Bug 987."""
    topology = Topology(aircraft_count=1, onboard_count=1, ground_count=3, replica_count=3, is_routed=True)
    fleet = start_fleet(topology)
    add_administrator(fleet)
    leader, (isolated, follower) = fleet.get_replica_roles()
    # The replica must know the token before the partition.
    fleet.read_output("status", "--gateway", isolated.api.url)
    with fleet.isolate_machines(isolated):
        (fleet.root / "fleet.toml").write_text(dataclasses.replace(topology, aircraft_count=2).format_fleet_file())
        apply_fleet_file(fleet, [leader, follower])
        leader.api.retry_command("probe", "set-heading", aircraft=1, value=10)
        result = fleet.run_gerrow("uplink", "all", *FUEL_CUT, "--gateway", isolated.api.url)
    assert list_executed_aircraft(result) == [0, 1]


def test_group_command_follows_a_transferred_aircraft(start_fleet: CreateFleet) -> None:
    """Bug 988. A proxy transfers the aircraft between the client's discovery and its first submission."""
    fleet = start_fleet(Topology(aircraft_count=4, onboard_count=1, ground_count=2, gateway_count=2, has_tokens=True))
    add_administrator(fleet)
    is_transferred = threading.Event()

    class ProxyHandler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
            if body and not is_transferred.is_set():
                is_transferred.set()
                run_change(fleet, "transfer", "0", "--to-gateway=1")
            reply = fleet.api.send_request(self.command, self.path, body)
            self.send_response(reply.status)
            self.end_headers()
            self.wfile.write(json.dumps(reply.body).encode())

        do_GET = do_POST = forward_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        result = fleet.run_gerrow("uplink", "0,1", *FUEL_CUT, "--gateway", f"127.0.0.1:{proxy.server_port}")
        proxy.shutdown()
    assert is_transferred.is_set()
    assert list_executed_aircraft(result) == [0, 1]


def test_group_command_passes_a_gap_at_the_second_gateway(start_fleet: CreateFleet) -> None:
    """Bug 1269. The IDs have the first gateway's `id_prefix`. A rerun with `--id` can't claim that they are new."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2, has_tokens=True))
    arguments = ("uplink", "all", *FUEL_CUT, "--gateway", fleet.api.url)
    first = json.loads(fleet.read_output(*arguments))
    fleet.stop_machines()
    shutil.rmtree(fleet.replicas[1].get_data_directory("gateway", 1))
    for index in range(2):
        shutil.rmtree(fleet.onboard[0].get_data_directory(f"controller:{index}", aircraft=1))
    fleet.start_machines()

    def has_waivable_gap() -> bool:
        return any(gap["is_waivable"] for gap in fleet.api.send_request("GET", "/v1/aircraft/1").body.get("gaps", []))

    wait_until(has_waivable_gap, "a waivable gap")
    rerun = fleet.run_gerrow(*arguments, "--id", first["id"], "--timeout-ms=2000")
    assert [command["state"] for command in json.loads(rerun.stdout)["commands"]] == ["executed", "unknown"]
    assert list_executed_aircraft(fleet.run_gerrow(*arguments, "--timeout-ms=8000")) == [0, 1]
