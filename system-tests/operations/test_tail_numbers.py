"""A tail number names its aircraft in every request, and never another aircraft."""

import json
from dataclasses import replace

from launcher import CreateFleet, Fleet, Machine, RecordingPhysics, Topology, wait_until

TAIL_NUMBERS = {"tail_numbers.0": "N412GF", "tail_numbers.1": "9v-ska"}
REPLICAS = Topology(
    aircraft_count=2,
    onboard_count=1,
    ground_count=3,
    replica_count=3,
    has_external_physics=True,
    fleet_settings=TAIL_NUMBERS,
)


def run_client(fleet: Fleet, arguments: str, machines: list[Machine], expected_code: int = 0) -> str:
    result = fleet.run_gerrow(*arguments.split(), "--gateway", ",".join(machine.api.url for machine in machines))
    assert result.returncode == expected_code, result.stdout + result.stderr
    return result.stdout + result.stderr


def test_api_and_tools_take_a_tail_number(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(aircraft_count=3, arguments=("--tail-numbers", "N412GF,9v-ska")))
    api, [machine] = fleet.api, fleet.machines
    assert [row["tail_number"] for row in api.get_json("/v1/aircraft")["aircraft"]] == ["N412GF", "9V-SKA", None]
    assert api.get_json("/v1/aircraft/9v-Ska")["number"] == 1
    release = {"id": "single", "action": "release-cargo"}
    reply = api.send_request("POST", "/v1/aircraft/9V-SKA/commands?wait_ms=9000", release)
    assert (reply.body["aircraft"], reply.body["state"]) == (1, "executed")
    batch = [release | {"aircraft": name} for name in (1, "9V-SKA", "N412GF", "N9")]
    results = api.send_request("POST", "/v1/commands", {"commands": batch}).body["results"]
    assert [result["status"] for result in results] == [200, 200, 409, 400]
    assert [len(api.list_commands(aircraft=name)) for name in ("N412GF", "9V-SKA")] == [0, 1]
    for method, path, expected_status in [
        ("GET", "/v1/aircraft/9V-SKA/telemetry", 200),
        ("POST", "/v1/aircraft/9V-SKA/gaps/cargo/waiver", 204),
        ("GET", "/v1/aircraft/N9", 404),
        ("GET", "/v1/commands?aircraft=N9", 400),
        ("GET", "/v1/aircraft/N%209", 400),
    ]:
        assert api.send_request(method, path).status == expected_status, path
    with machine.keep_process_down("actuator:fuel", aircraft=1):
        alert = wait_until(lambda: api.get_aircraft(1).get("unacknowledged_alert"), "a critical alert")
    reply = api.send_request("POST", f"/v1/aircraft/9V-SKA/alerts/{alert['time_unix_us']}/acknowledgement")
    assert (reply.status, reply.body["tail_number"]) == (200, "9V-SKA")

    assert "aircraft 1 (9V-SKA): " in run_client(fleet, "status", [machine])
    assert "of aircraft 1 takes every ID" in run_client(fleet, "waive 9V-SKA cargo --yes", [machine])
    events = json.loads(run_client(fleet, "events --aircraft 9V-SKA --json", [machine]))["events"]
    assert {event["aircraft"] for event in events} == {1}
    assert "on aircraft 1" in run_client(fleet, "uplink 9v-ska set-heading 10", [machine])
    assert "tail number N9" in run_client(fleet, "uplink N9 set-heading 10", [machine], 2)
    # Bug 1280: an earlier run may have executed before the tail number was removed, or its aircraft retired.
    assert "tail number N9" in run_client(fleet, "uplink N9 set-heading 10 --id retry", [machine], 3)
    fleet.stop_machines()
    assert "nothing was sent" in run_client(fleet, "uplink 9V-SKA set-heading 10", [machine], 2)
    assert "unknown" in run_client(fleet, "uplink 9V-SKA release-cargo --yes --id single", [machine], 3)
    exports = [fleet.read_output("export", machine.address, "--aircraft", name) for name in ("9V-SKA", "1", "0")]
    assert exports[0] == exports[1] != exports[2]
    assert "no tail number N9" in fleet.run_gerrow("explain", machine.address, "--aircraft=N9", "--frame=1").stderr


def test_list_finds_each_tail_number_at_its_gateway(start_fleet: CreateFleet) -> None:
    settings = TAIL_NUMBERS | {"tail_numbers.3": "D-ABCD"}
    fleet = start_fleet(
        Topology(aircraft_count=4, onboard_count=1, ground_count=2, gateway_count=2, fleet_settings=settings)
    )
    assert "aircraft N9" in run_client(fleet, "uplink D-ABCD,N9 set-heading 10", fleet.replicas, 2)
    assert "2 executed" in run_client(
        fleet, "uplink d-abcd,1,9V-SKA set-heading 10 --id turn-{aircraft}", fleet.replicas
    )
    assert [
        [row["id"] for row in fleet.api.list_rows(f"/gateways/{index}/v1/commands", "commands", {})] for index in (0, 1)
    ] == [
        ["turn-1"],
        ["turn-3"],
    ]


def test_replica_with_swapped_tail_numbers_uses_the_stored_ones_until_they_are_applied(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(REPLICAS)
    onboard_pids = {process.pid for process in fleet.onboard[0].list_processes().values()}
    assert "on aircraft 0" in run_client(fleet, "uplink N412GF release-cargo --yes --id old", fleet.replicas)
    path = fleet.root / "fleet.toml"
    path.write_text(path.read_text().replace('.0 = "N412GF"', '.1 = "N412GF"').replace('.1 = "9v', '.0 = "9v'))
    for restarted in fleet.replicas:
        restarted.stop()
        restarted.start()
        fleet.wait_until_healthy()
        assert [machine.api.get_json("/v1/aircraft/N412GF")["number"] for machine in fleet.replicas] == [0, 0, 0]
    assert "can't pass from aircraft" in run_client(fleet, "apply fleet.toml", fleet.replicas, 2)
    (fleet.root / "unnamed.toml").write_text(replace(REPLICAS, fleet_settings={}).format_fleet_file())
    for name in ("unnamed.toml", "fleet.toml"):
        run_client(fleet, f"apply {name}", fleet.replicas)
    assert [machine.api.get_json("/v1/aircraft/N412GF")["number"] for machine in fleet.replicas] == [1, 1, 1]
    assert "HTTP 409" in run_client(fleet, "uplink N412GF release-cargo --yes --id old", fleet.replicas, 2)
    assert "on aircraft 1" in run_client(fleet, "uplink N412GF release-cargo --yes", fleet.replicas)
    assert len(physics.effects) == 2
    assert {process.pid for process in fleet.onboard[0].list_processes().values()} == onboard_pids
