"""MAV-5: a delayed signed setpoint undoes no later one, whoever has sent that."""

import time

import pytest

from launcher import CreateFleet, Topology, require_setup

from .client import ACCEPTED, SET_HEADING, Client


@pytest.mark.open_bug(1528)
def test_delayed_setpoint_does_not_undo_another_senders(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(has_mavlink=True, has_mavlink_signing=True))
    machine, first, second = fleet.replicas[0], Client(is_signed=True), Client(system_id=254, is_signed=True)
    delayed_frame = first.encode_command(SET_HEADING, 10)
    time.sleep(3)
    require_setup(second.call_command(machine, SET_HEADING, 20) == ACCEPTED, "the later setpoint has not executed")
    first.call_frame(machine, delayed_frame, timeout_s=3)
    assert [command["value"] for command in fleet.api.list_commands(state="executed")] == [20]
