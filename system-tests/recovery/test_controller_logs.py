"""DUR-2: a controller with a long history stays small, repairs its log, and gives all of it back."""

import re
import time

import pytest
from recovery.support import SINGLE_GATEWAY, store_refusals, wait_for_final_command

from launcher import CreateFleet, Machine, Process, Topology, require_setup, wait_until

TOPOLOGY = Topology(onboard_count=5, ground_count=1, has_airframe_host=True)
REFUSAL_COUNT = 12_000


def replace_disks(*machines: Machine) -> None:
    for machine in machines:
        machine.cut_power()
    for machine in machines:
        machine.erase_disk()
        machine.start()


def read_memory_kib(process: Process) -> int:
    return int(re.findall(r"RssAnon:\s*(\d+)", process.read_thread_files("status")[0])[0])


@pytest.mark.open_bug(954)
@pytest.mark.intermittent
def test_memory_does_not_grow_with_the_commands(create_fleet: CreateFleet) -> None:
    fleet = create_fleet(SINGLE_GATEWAY)
    # Entries wait in memory during an fsync, so the log is on a tmpfs, which other tests' writes can't delay.
    (data_directory := fleet.onboard[0].volatile_directory / "data").mkdir()
    (fleet.onboard[0].directory / "data").symlink_to(data_directory)
    fleet.start_machines()
    fleet.wait_until_healthy()
    controller, sizes_kib = fleet.get_process("controller:0"), []
    # The heap grows until the cache of 512 records has filled and has been replaced twice.
    for indexes in (range(1600), range(1600, 3600)):
        for index in indexes:
            fleet.api.execute_command(f"restart-{index}", "restart-engine")
        sizes_kib.append(read_memory_kib(controller))
    assert sizes_kib[1] - sizes_kib[0] <= 100


def test_controller_is_healthy_only_with_every_record(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    machines = [fleet.get_machine(f"controller:{index}") for index in range(2)]
    fleet.api.execute_command("drop", "release-cargo")
    store_refusals(fleet, REFUSAL_COUNT, "release-cargo")
    expected_states = {command["id"]: command["state"] for command in fleet.api.list_commands()}
    for machine in machines:
        replace_disks(*fleet.replicas, machine)
        fleet.wait_until_healthy(90)
    assert {command["id"]: command["state"] for command in fleet.api.list_commands()} == expected_states


def test_repaired_segment_has_every_receipt(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    machines = [fleet.get_machine(f"controller:{index}") for index in range(2)]
    # Many records lie between the first one and its receipt.
    with fleet.isolate_machines(*fleet.replicas):
        for command_id in ["first-setpoint", *(f"burst-{index}" for index in range(60))]:
            fleet.api.post_command(command_id, "set-heading", wait_ms=0, value=10)
    fleet.api.execute_command("first-setpoint", "set-heading", value=10)
    store_refusals(fleet, REFUSAL_COUNT, "set-heading", value=10)
    machines[1].kill()
    segment_path = machines[1].get_data_directory("controller:1") / "entries.1"
    require_setup(segment_path.exists(), f"{segment_path} does not exist")
    content = bytearray(segment_path.read_bytes())
    content[content.rindex(b"first-setpoint")] ^= 1
    segment_path.write_bytes(content)
    machines[1].start()
    # Its scrub reads the old segments in the background.
    time.sleep(30)
    fleet.wait_until_healthy()
    replace_disks(*fleet.replicas, machines[0])
    wait_until(lambda: fleet.api.send_request("GET", "/v1/aircraft/0").body.get("gaps") == [], "no gap is left", 40)
    assert wait_for_final_command(fleet, "first-setpoint")["state"] == "executed"


@pytest.mark.open_bug(799)
@pytest.mark.intermittent
def test_controller_with_old_segments_is_healthy_soon_after_a_restart(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(SINGLE_GATEWAY)
    store_refusals(fleet, REFUSAL_COUNT, "release-cargo")
    fleet.get_process("controller:1").kill()
    wait_until(lambda: not fleet.is_healthy(), "the restart is reported")
    start_s = time.monotonic()
    fleet.wait_until_healthy(120)
    assert time.monotonic() - start_s < 5
