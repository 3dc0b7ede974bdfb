"""The fleet's one list of operators, at several gateways and through faults, restores, moves and upgrades."""

import http.client
import json
import shutil
from dataclasses import replace
from pathlib import Path

import pytest

from launcher import HTTP_PORT, Api, CreateFleet, Fleet, Machine, Topology, get_release, wait_until
from launcher.changes import add_administrator, change_topology

TWO_GATEWAYS = Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2, has_tokens=True)
REPLICAS = Topology(onboard_count=1, ground_count=3, replica_count=3, has_tokens=True)
TWO_REPLICATED_GATEWAYS = replace(TWO_GATEWAYS, ground_count=6, replica_count=3)


def run_token(fleet: Fleet, *arguments: str, machine: Machine | None = None, expected_code: int = 0) -> str:
    """Returns the standard output, or after another exit code than 0 the standard error."""
    result = fleet.run_gerrow("token", *arguments, "--data-directory", (machine or fleet.replicas[0]).address)
    assert result.returncode == expected_code, result.stderr
    return result.stderr if expected_code else result.stdout.strip()


def add_operator(fleet: Fleet, name: str, machine: Machine | None = None) -> str:
    return run_token(fleet, "add", name, "--rights=hazardous", machine=machine)


def add_to_token_file(fleet: Fleet, name: str, machine: Machine) -> str:
    """Needs the binary of an earlier release."""
    options = ["--rights=hazardous", f"--token-file={machine.address}/tokens.json"]
    return fleet.read_output("token", "add", name, *options).strip()


def list_statuses(machines: list[Machine], token: str | None) -> list[int]:
    """Returns each replica's first decision on `token`."""

    def fetch_decision(machine: Machine) -> int:
        def find_status() -> int | None:
            status = Api(machine.address, token).send_request("GET", "/v1/operator").status
            return None if status in (0, 503) else status

        return wait_until(find_status, f"{machine} decides")

    return [fetch_decision(machine) for machine in machines]


def test_change_applies_at_every_replica_of_every_gateway_when_the_command_returns(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_REPLICATED_GATEWAYS)
    for index in range(9):
        token = add_operator(fleet, "visitor", fleet.replicas[index % 3])
        assert list_statuses(fleet.replicas, token) == [200] * 6
        run_token(fleet, "revoke", "visitor", machine=fleet.replicas[index // 3])
        assert list_statuses(fleet.replicas, token) == [401] * 6
    assert "no operator vistor" in run_token(fleet, "revoke", "vistor", expected_code=2)
    assert run_token(fleet, "list", machine=fleet.replicas[5]) == "hazardous  dispatch"


def test_only_an_admin_changes_operators_over_http_and_only_at_the_first_gateway(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_GATEWAYS)
    admin_token, name = (run_token(fleet, "add", "root", "--rights=admin"), "Zoë / night?&")
    first, second = (f"--gateway={machine.api.url}" for machine in fleet.replicas)
    for options, expected in [([first], "needs `admin` rights"), ([second, f"--token={admin_token}"], "first gateway")]:
        for operation in (["add", name, "--rights=view"], ["revoke", "dispatch"]):
            result = fleet.run_gerrow("token", *operation, *options)
            assert (result.returncode, expected in result.stderr) == (2, True), result.stderr
    assert fleet.api.send_request("GET", "/v1/operators").status == 403
    token = fleet.read_output("token", "add", name, "--rights=view", first, f"--token={admin_token}").strip()
    assert Api(fleet.replicas[1].address, token).get_json("/v1/operator") == {"name": name, "rights": "view"}
    fleet.read_output("token", "revoke", name, first, f"--token={admin_token}")
    assert list_statuses(fleet.replicas, token) == [401, 401]


def test_paused_replica_refuses_a_token_that_was_revoked_meanwhile(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(REPLICAS)
    token, (leader, [follower, _]) = (add_operator(fleet, "former"), fleet.get_replica_roles())
    assert list_statuses([follower], token) == [200]
    connection = http.client.HTTPConnection(follower.address, HTTP_PORT, timeout=30)
    with follower.pause():
        run_token(fleet, "revoke", "former", machine=leader)
        body = json.dumps({"id": "drop", "action": "release-cargo"})
        connection.request("POST", "/v1/aircraft/0/commands", body, {"Authorization": f"Bearer {token}"})
    assert connection.getresponse().status in (401, 503)
    connection.close()
    assert leader.api.list_commands() == []
    follower.kill()
    assert "may still accept" in run_token(fleet, "revoke", "dispatch", machine=follower, expected_code=3)


def test_revocation_names_the_gateway_that_lacks_it_and_reaches_it_at_its_start(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_GATEWAYS)
    token, (first, second) = add_operator(fleet, "former"), fleet.replicas
    second.kill()
    assert f"gateway 1 ({second.address}) may still accept" in run_token(fleet, "revoke", "former", expected_code=3)
    second.start()
    assert list_statuses([second], token) == [401]
    run_token(fleet, "revoke", "former")
    first.kill()
    second.kill()
    second.start()
    assert list_statuses([second], token) + list_statuses([second], fleet.token) == [401, 200]


@pytest.mark.parametrize("topology", [TWO_GATEWAYS, TWO_REPLICATED_GATEWAYS], ids=["single", "replicas"])
def test_restore_revives_no_token_and_its_next_revocation_outranks_every_copy(
    start_fleet: CreateFleet, topology: Topology
) -> None:
    fleet, count = start_fleet(topology), topology.replica_count
    first_group, token = fleet.replicas[:count], add_operator(fleet, "former")
    (fleet.root / "exported.json").write_text(run_token(fleet, "export"))
    fleet.read_output("backup", "backup", "--data-directory", first_group[0].address)
    run_token(fleet, "revoke", "former")
    for round_index in range(2):
        later_tokens = [add_operator(fleet, f"later-{round_index}-{index}") for index in range(5)]
        for machine in first_group:
            machine.kill()
            shutil.rmtree(machine.directory / "data")
        fleet.read_output("restore", "backup", "--data-directory", first_group[0].address)
        fleet.start_machines()
        assert list_statuses(fleet.replicas, token) == [401] * 2 * count
        assert list_statuses(fleet.replicas, fleet.token) == [401] * count + [200] * count
        assert "gateway 1 may have" in run_token(fleet, "revoke", "dispatch", expected_code=3)
        run_token(fleet, "import", "exported.json")
        assert "has no operator nobody" in run_token(fleet, "revoke", "nobody", expected_code=2)
        assert list_statuses(fleet.replicas, fleet.token) == [200] * 2 * count
        for refused_token in (token, later_tokens[0]):
            assert list_statuses(fleet.replicas, refused_token) == [401] * 2 * count
    run_token(fleet, "revoke", "dispatch")
    assert list_statuses(fleet.replicas, fleet.token) == [401] * 2 * count


def test_first_gateway_with_a_stale_disk_continues_from_the_copy(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_GATEWAYS)
    first, revoked_token = fleet.replicas[0], add_operator(fleet, "former")
    snapshot = first.take_snapshot()
    run_token(fleet, "revoke", "former")
    later_token = add_operator(fleet, "later")
    first.kill()
    first.restore_snapshot(snapshot)
    first.start()
    assert list_statuses(fleet.replicas, revoked_token) == [401, 401]
    assert list_statuses(fleet.replicas, later_token) == [200, 200]


def test_only_gateway_with_a_stale_journal_revives_no_token(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(has_tokens=True))
    machine, token = fleet.replicas[0], add_operator(fleet, "former")
    snapshot = machine.take_snapshot()
    run_token(fleet, "revoke", "former")
    machine.kill()
    shutil.copytree(snapshot / "gateway-0", machine.get_data_directory("gateway"), dirs_exist_ok=True)
    machine.start()
    assert list_statuses([machine], token) + list_statuses([machine], fleet.token) == [401, 200]


def test_unreadable_file_of_revocations_is_kept_and_read_again(start_fleet: CreateFleet) -> None:
    """Bug 946. A symbolic link to a directory fails each read, also for root."""
    fleet = start_fleet(Topology(has_tokens=True))
    machine, tokens = fleet.replicas[0], [add_operator(fleet, name) for name in ("earlier", "later")]
    snapshot, path = machine.take_snapshot(), machine.get_data_directory("gateway") / "revoked-tokens"
    run_token(fleet, "revoke", "earlier")
    machine.kill()
    shutil.copytree(snapshot / "gateway-0", path.parent, dirs_exist_ok=True)
    original_path, target = path.rename(fleet.root / "original"), fleet.root / "target"
    target.symlink_to(fleet.root)
    path.symlink_to(target)
    machine.start()
    run_token(fleet, "revoke", "later")
    wait_until(lambda: "revoked-tokens: Is a directory" in machine.read_log(), "the gateway names the file", 30)
    (fleet.root / "repaired").symlink_to(original_path)
    (fleet.root / "repaired").replace(target)
    wait_until(lambda: list_statuses([machine], tokens[0]) == [401], "the earlier revocation applies", 30)
    assert list_statuses([machine], tokens[1]) + list_statuses([machine], fleet.token) == [401, 200]


def test_replica_that_two_stale_ones_outvote_restores_its_revocation(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(REPLICAS)
    token = add_operator(fleet, "former")
    assert list_statuses(fleet.replicas, token) == [200] * 3
    snapshots = {machine: machine.take_snapshot() for machine in fleet.replicas[1:]}
    run_token(fleet, "revoke", "former")
    fleet.stop_machines()
    for machine, snapshot in snapshots.items():
        machine.restore_snapshot(snapshot)
        machine.start()
    assert list_statuses(list(snapshots), fleet.token) == [200, 200]
    fleet.start_machines()
    wait_until(lambda: list_statuses(fleet.replicas, token) == [401] * 3, "every replica refuses the token")


@pytest.mark.parametrize("topology", [Topology(has_tokens=True), REPLICAS], ids=["single", "replicas"])
def test_token_file_of_a_joining_machine_grants_nothing(create_fleet: CreateFleet, topology: Topology) -> None:
    fleet = create_fleet(topology)
    fleet.start_machines()
    for token in (fleet.token, None):
        assert set(list_statuses(fleet.replicas, token)) == {401}


def test_gateway_that_admits_anonymous_clients_takes_no_first_token(start_fleet: CreateFleet) -> None:
    """No submission can then race with the first token."""
    fleet = start_fleet(Topology(onboard_count=1))
    assert "requires no token" in run_token(fleet, "add", "day", "--rights", "hazardous", expected_code=2)
    assert list_statuses(fleet.machines, None) == [200]


def test_gateway_on_loopback_stays_closed_after_the_loss_of_its_disk(create_fleet: CreateFleet) -> None:
    fleet = create_fleet(Topology(onboard_count=1, fleet_settings={"require_tokens": True}))
    fleet.start_machines()
    token, [machine] = add_operator(fleet, "day"), fleet.machines
    assert list_statuses([machine], token) == [200]
    machine.kill()
    machine.erase_disk()
    machine.start()
    assert list_statuses([machine], token) + list_statuses([machine], None) == [401, 401]


def test_added_aircraft_and_gateway_keep_the_operators_and_one_revocation_covers_all(start_fleet: CreateFleet) -> None:
    topology = replace(TWO_GATEWAYS, fleet_settings={"require_tokens": True})
    fleet = start_fleet(topology)
    token = add_operator(fleet, "contractor")
    former_token = add_operator(fleet, "former")
    run_token(fleet, "revoke", "former")
    add_administrator(fleet)
    change_topology(fleet, replace(topology, aircraft_count=3, ground_count=3, gateway_count=3))
    assert list_statuses(fleet.replicas, token) + list_statuses(fleet.replicas, former_token) == [200] * 3 + [401] * 3
    run_token(fleet, "revoke", "contractor")
    assert list_statuses(fleet.replicas, token) == [401] * 3


@pytest.mark.parametrize("commit", ["41f8a46", "7151f6f", "829db40", "b92710e"])
def test_upgrade_imports_the_token_file_once(create_fleet: CreateFleet, binary: Path, commit: str) -> None:
    fleet = create_fleet(Topology(has_tokens=True), get_release(commit))
    [machine] = fleet.machines
    fleet.start_machines()
    assert list_statuses([machine], fleet.token) == [200]
    fleet.stop_machines()
    fleet.binary = binary
    fleet.read_output("backup", "backup", "--data-directory", machine.address)
    fleet.start_machines()
    assert list_statuses([machine], fleet.token) + list_statuses([machine], None) == [200, 401]
    run_token(fleet, "revoke", "dispatch")
    fleet.stop_machines()
    shutil.rmtree(machine.get_data_directory("gateway"))
    fleet.read_output("restore", "backup", "--data-directory", machine.address)
    fleet.start_machines()
    assert list_statuses([machine], fleet.token) == [401]


@pytest.mark.parametrize("commit", ["7151f6f", "829db40", "b92710e"])
@pytest.mark.parametrize("topology", [TWO_GATEWAYS, TWO_REPLICATED_GATEWAYS], ids=["single", "replicas"])
def test_upgrade_of_different_lists_gives_nobody_another_gateway(
    create_fleet: CreateFleet, binary: Path, commit: str, topology: Topology
) -> None:
    fleet, count = create_fleet(topology, get_release(commit)), topology.replica_count
    own_tokens = [add_to_token_file(fleet, "local", machine) for machine in fleet.replicas[::count]]
    fleet.start_machines()
    fleet.wait_until_healthy()
    for token in own_tokens:
        wait_until(lambda: list_statuses(fleet.replicas, token).count(200) == count, "the merge")  # noqa: B023
    fleet.stop_machines()
    fleet.binary = binary
    fleet.start_machines()
    assert list_statuses(fleet.replicas, fleet.token) == [200] * 2 * count
    expected_lines = ["dispatch", "local (aircraft 0 to 0)", "local (aircraft 1 to 1)"]
    assert sorted(run_token(fleet, "list").splitlines()) == [f"hazardous  {line}" for line in expected_lines]
    assert list_statuses(fleet.replicas, own_tokens[0]) == [200] * count + [403] * count
    assert list_statuses(fleet.replicas, own_tokens[1]) == [403] * count + [200] * count
    run_token(fleet, "import", f"{fleet.replicas[count].address}/tokens.json")
    assert list_statuses(fleet.replicas, own_tokens[1]) == [200] * 2 * count
    run_token(fleet, "revoke", "local")
    assert {status for token in own_tokens for status in list_statuses(fleet.replicas, token)} == {401}


def test_operators_outlast_a_crash_after_the_migration(start_fleet: CreateFleet, binary: Path) -> None:
    """Bug 910."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, has_tokens=True), get_release("b92710e"))
    [machine] = fleet.replicas
    fleet.stop_machines()
    fleet.binary = binary
    fleet.start_machines()
    directory = machine.get_data_directory("gateway")
    wait_until((directory / "journal.sqlite.version-4").exists, "the journal is migrated", 30, 0.0005)
    machine.kill()
    machine.start()
    assert list_statuses([machine], fleet.token) == [200]
    assert not (directory / "token-import-due").exists()


def test_upgrade_waits_for_a_token_file_that_cannot_be_used(start_fleet: CreateFleet, binary: Path) -> None:
    """Bug 946."""
    fleet = start_fleet(Topology(has_tokens=True), get_release("b92710e"))
    [machine], token_file = fleet.replicas, fleet.replicas[0].directory / "tokens.json"
    fleet.stop_machines()
    token_file.chmod(0o644)
    fleet.binary = binary
    fleet.start_machines()

    def is_import_blocked() -> bool:
        reply = machine.api.send_request("GET", "/v1/operator")
        return reply.status == 503 and "repair or remove" in reply.body["error"]

    wait_until(is_import_blocked, "the gateway reports the token file", 30)
    token_file.chmod(0o600)
    wait_until(lambda: machine.api.send_request("GET", "/v1/operator").status == 200, "the token is valid", 30)
