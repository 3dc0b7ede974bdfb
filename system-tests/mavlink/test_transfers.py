"""MAV-1 and MAV-6 for an aircraft that returns to its first gateway."""

from launcher import CreateFleet, RecordingPhysics, Topology, require_setup
from launcher.changes import add_administrator, run_change

from .client import ACCEPTED, DENIED, RELEASE, RESTART, Client


def test_commands_at_another_gateway_supersede_requests(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    """Bug 980."""
    topology = Topology(
        aircraft_count=2,
        onboard_count=1,
        ground_count=2,
        gateway_count=2,
        has_tokens=True,
        has_mavlink=True,
        has_mavlink_signing=True,
        has_external_physics=True,
    )
    fleet, client = start_fleet(topology), Client(is_signed=True)
    first, second = fleet.replicas
    add_administrator(fleet)
    engine_ticket = client.fetch_ticket(first, RESTART)
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    cargo_ticket = client.fetch_ticket(second, RELEASE)
    require_setup(client.call_command(second, RELEASE, ticket=cargo_ticket) == ACCEPTED, "the release has failed")
    require_setup(fleet.api.retry_command("cut", "cut-fuel-valve").body["state"] == "executed", "the cut has failed")
    run_change(fleet, "transfer", "0", "--to-gateway=0")
    assert client.fetch_ticket(first, RESTART) != engine_ticket
    assert [client.call_command(first, command) for command in (RESTART, RELEASE)] == [DENIED, DENIED]
    assert client.call_command(first, RELEASE, ticket=cargo_ticket) == ACCEPTED
    assert physics.list_actions() == ["release-cargo", "cut-fuel-valve"]
