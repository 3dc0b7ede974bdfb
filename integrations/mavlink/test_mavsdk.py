import math

import pytest
from mavsdk import ComponentType, Configuration, Mavsdk
from mavsdk.plugins.action import Action
from mavsdk.plugins.action.action import ActionError
from mavsdk.plugins.gripper import Gripper
from mavsdk.plugins.gripper.gripper import GripperError, GripperResult
from mavsdk.plugins.telemetry import Telemetry

from fleet import TIMEOUT_S, wait_until


@pytest.fixture
def connect_system():
    with Mavsdk(Configuration.create_with_component_type(ComponentType.GROUND_STATION)) as client:

        def connect_system(port):
            client.add_any_connection(f"udpout://127.0.0.1:{port}")
            return client.first_autopilot(TIMEOUT_S)

        yield connect_system


def test_changes_altitude_and_releases_cargo(fleet, connect_system):
    system = connect_system(fleet.mavlink_base_port + 1)
    telemetry = Telemetry(system)
    start = wait_until(lambda: (position := telemetry.position()).absolute_altitude_m > 0 and position, "a position")
    with pytest.raises(ActionError):
        Action(system).goto_location(start.latitude_deg, start.longitude_deg, 3500, math.nan)
    Action(system).goto_location(math.nan, math.nan, 3400, math.nan)
    wait_until(lambda: telemetry.position().absolute_altitude_m > start.absolute_altitude_m + 15, "a climb of 15 m")
    assert [fleet.send_request(f"aircraft/{number}")["setpoints"]["altitude_m"] for number in (0, 1)] == [3000, 3400]

    with pytest.raises(GripperError):
        Gripper(system).release(0)
    assert fleet.send_request("commands?action=release-cargo")["commands"] == []
    Gripper(system).release(1)
    assert fleet.list_executed_ids("actuator:cargo") == ["mavlink-1-release-cargo-1"]


def test_p2_cargo_is_released_once_when_acknowledgements_are_dropped(fleet, relay, connect_system):
    gripper = Gripper(connect_system(relay.port))
    with pytest.raises(GripperError) as error:
        gripper.release(1)
    assert error.value.result == GripperResult.TIMEOUT
    assert relay.request_count == 4
    assert relay.dropped_count > 0

    relay.drops_acknowledgements = False
    gripper.release(1)
    assert fleet.list_executed_ids("actuator:cargo") == ["mavlink-0-release-cargo-1"]


def test_sees_each_aircraft_as_a_vehicle_and_commands_only_the_addressed_one(fleet):
    with Mavsdk(Configuration.create_with_component_type(ComponentType.GROUND_STATION)) as client:
        for number in (0, 1):
            client.add_any_connection(f"udpout://127.0.0.1:{fleet.mavlink_base_port + number}")
        wait_until(lambda: client.system_count() == 2, "two systems")
        systems = {system.get_system_id(): system for system in client.get_systems()}
        assert sorted(systems) == [1, 2]
        Gripper(systems[2]).release(1)
    assert fleet.list_executed_ids("actuator:cargo") == ["mavlink-1-release-cargo-1"]
