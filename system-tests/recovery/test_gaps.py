"""A gap delays only the commands whose IDs it may hide; see docs/internals/recovery.md."""

import shutil
import time

from recovery.support import (
    SINGLE_GATEWAY,
    pause_processes,
    restart_without_journal,
    store_refusals,
    submit_open_command,
    wait_for_id_prefix,
)

from launcher import CreateFleet, Fleet, Json, Topology, require_setup, wait_until
from launcher.network import delay_packets, drop_packets

TWO_AIRCRAFT = Topology(aircraft_count=2, onboard_count=1, ground_count=1)


def find_aircraft(fleet: Fleet, aircraft: int) -> Json:
    return fleet.api.send_request("GET", f"/v1/aircraft/{aircraft}").body


def test_cancellation_that_the_journal_has_lost_blocks_no_fuel_cut(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(SINGLE_GATEWAY)
    (machine,) = fleet.replicas
    with pause_processes(fleet, "actuator:cargo"):
        submit_open_command(fleet, "drop", "release-cargo")
        fleet.api.post_command("cancelled", "set-heading", wait_ms=0, value=200, ttl_ms=60_000)
        snapshot = machine.take_snapshot()
        reply = fleet.api.cancel_command("cancelled")
        require_setup(reply.body.get("state") == "sent", f"expected the state 'sent', got {reply}")
    time.sleep(1)
    machine.kill()
    machine.restore_snapshot(snapshot)
    machine.start()
    time.sleep(4)
    assert fleet.api.post_command("cut", "cut-fuel-valve", wait_ms=4000).body.get("state") == "executed"


def test_fuel_cut_outlasts_a_late_mark_although_a_setpoint_waits(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(SINGLE_GATEWAY)
    fleet.get_process("gateway").kill()
    time.sleep(1.6)
    with pause_processes(fleet, "actuator:fuel"):
        id_prefix = wait_for_id_prefix(fleet)
        time.sleep(0.2)
        submit_open_command(fleet, f"{id_prefix}cut", "cut-fuel-valve")
        fleet.api.post_command(f"{id_prefix}turn", "set-heading", wait_ms=0, value=90)
        time.sleep(1.25)
    assert fleet.api.get_command(f"{id_prefix}cut", wait_ms=4500).body["state"] == "executed"


def test_command_for_a_silent_device_delays_a_fuel_cut_by_at_most_2_s(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=6, ground_count=1, has_airframe_host=True))
    with drop_packets([fleet.get_machine("actuator:cargo")], [fleet.get_machine("airframe")]):
        fleet.get_process("gateway").kill()
        time.sleep(2)
        id_prefix = wait_for_id_prefix(fleet)
        submit_open_command(fleet, f"{id_prefix}drop", "release-cargo")
        assert fleet.api.post_command(f"{id_prefix}cut", "cut-fuel-valve", wait_ms=2000).body["state"] == "executed"


def test_old_gap_and_a_dead_controller_block_no_other_aircraft_and_no_generated_id(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_AIRCRAFT)
    fleet.api.execute_command("lost", "set-heading", value=100)
    fleet.stop_machines()
    shutil.rmtree(fleet.replicas[0].get_data_directory("gateway"))
    for index in range(2):
        shutil.rmtree(fleet.onboard[0].get_data_directory(f"controller:{index}"))
    fleet.start_machines()
    wait_until(lambda: any(gap["is_waivable"] for gap in find_aircraft(fleet, 0).get("gaps", [])), "a waivable gap")
    with pause_processes(fleet, "controller:1"):
        fleet.get_process("gateway").kill()
        time.sleep(15)
        for command_id, aircraft in (("chosen", 1), (f"{wait_for_id_prefix(fleet)}turn", 0)):
            reply = fleet.api.post_command(command_id, "set-heading", aircraft=aircraft, value=50, ttl_ms=5000)
            assert reply.body.get("state") == "executed", reply


def test_long_fetch_blocks_no_fuel_cut_of_another_aircraft(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=1, is_routed=True))
    (machine,) = fleet.replicas
    snapshot = machine.take_snapshot()
    store_refusals(fleet, 12_000, "set-heading", value=90)
    machine.kill()
    machine.restore_snapshot(snapshot)
    with delay_packets(fleet.replicas, fleet.onboard, 0.075):
        machine.start()
        time.sleep(6)
        wait_until(lambda: find_aircraft(fleet, 1).get("gaps") == [], "aircraft 1 has no gap")
        assert fleet.api.post_command("cut", "cut-fuel-valve", aircraft=1).body.get("state") == "executed"
        require_setup(find_aircraft(fleet, 0)["gaps"], "the fetch of aircraft 0 ended before the fuel cut")


def test_id_that_a_silent_aircraft_hides_executes_once_on_each_aircraft(start_fleet: CreateFleet) -> None:
    """The gateway can't tell the ID from a new one, and one aircraft's fault must not block another's commands."""
    fleet = start_fleet(TWO_AIRCRAFT)
    first = fleet.api.execute_command("job-1", "release-cargo")
    with pause_processes(fleet, "actuator:cargo", "controller:0", "controller:1"):
        restart_without_journal(fleet)
        second = fleet.api.retry_command("job-1", "release-cargo", aircraft=1).body
    assert (second["aircraft"], second["state"]) == (1, "executed")
    wait_until(lambda: len(fleet.api.list_commands()) == 2, "the gateway has fetched the first use")
    for expected in (first, second):
        retried = fleet.api.retry_command("job-1", "release-cargo", aircraft=expected["aircraft"]).body
        assert (retried["state"], retried["executed_frame"]) == ("executed", expected["executed_frame"])
