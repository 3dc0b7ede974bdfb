"""REC-2: what a machine's fault removes from the flight record is unchecked, and is no violation of P1 to P5."""

import json
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from operator import methodcaller

import pytest

from launcher import CreateFleet, Fleet, Topology, repeat_in_background, wait_until
from launcher.network import drop_packets

CLOCK_OFFSETS_MS = [0, 0, 40, -40, 700, -700, 5000, -60_000, 3_600_000, -3_600_000]
ACTIONS = [("set-heading", {"value": 100}), ("release-cargo", {}), ("cut-fuel-valve", {}), ("restart-engine", {})]


def list_violations(fleet: Fleet) -> list[tuple[str, str]]:
    result = fleet.check_records()
    assert result.returncode in (0, 1), result.stderr
    # The loop devices end with the test.
    for machine in fleet.machines:
        shutil.copytree(machine.directory / "record", fleet.root / "records" / machine.address / "record")
    report = json.loads((fleet.machines[0].directory / "report.json").read_text())
    assert "suspended_processes" not in report["counters"]
    return [(violation["promise"], violation["detail"]) for violation in report["violations"]]


def post_next_command(fleet: Fleet, index: int) -> None:
    action, fields = ACTIONS[index % len(ACTIONS)]
    body = {"id": f"command-{index}", "action": action, **fields}
    path = f"/v1/aircraft/{index % fleet.topology.aircraft_count}/commands"
    fleet.replicas[index % len(fleet.replicas)].api.send_request("POST", path, body, timeout_s=0.5)


@pytest.mark.parametrize("process", ["channel:0", "controller:0", "airframe"])
def test_stalled_disk_violates_only_the_record(start_fleet: CreateFleet, process: str) -> None:
    """Bug 606. The stall outlasts the rings."""
    fleet = start_fleet(
        Topology(aircraft_count=5, onboard_count=5, replica_count=3, has_airframe_host=True, disk_size_mib=128)
    )
    machine = fleet.machines[-1] if process == "airframe" else fleet.get_machine(process)
    with repeat_in_background(lambda index: post_next_command(fleet, index), 0.2):
        time.sleep(2)
        with machine.disk.stall_writes():
            # The device process's ring has room for 8 more aircraft.
            time.sleep(65 if process == "airframe" else 25)
        time.sleep(4)
    violations = list_violations(fleet)
    assert {promise for promise, _ in violations} == {"record"}, violations


def test_power_cuts_of_three_machines_in_turn_violate_nothing(start_fleet: CreateFleet) -> None:
    """Bug 606. The cuts discard the records of all three lanes of some aircraft, for longer than 5 s."""
    fleet = start_fleet(Topology(aircraft_count=5, onboard_count=5, replica_count=3, disk_size_mib=128))
    with repeat_in_background(lambda index: post_next_command(fleet, index), 0.2):
        time.sleep(2)
        for machine in fleet.machines:
            machine.disk.sync_writes()
        time.sleep(14)
        for machine in fleet.machines[:3]:
            machine.cut_power()
            machine.start()
            time.sleep(1)
            fleet.wait_until_healthy()
    assert list_violations(fleet) == []


def test_restarts_on_other_wall_clocks_violate_nothing(start_fleet: CreateFleet) -> None:
    """Bug 193. Groups of machines restart, some of them across a partition."""
    fleet = start_fleet(Topology(onboard_count=4, lane_count=3, ground_count=3, replica_count=3, is_routed=True))
    generator, onboard, end_s = random.Random(3), fleet.onboard, time.monotonic() + 75
    with (
        drop_packets(fleet.machines, fleet.machines, share=0.01),
        repeat_in_background(lambda index: post_next_command(fleet, index), 0.1),
    ):
        while time.monotonic() < end_s:
            pair, partition = generator.sample(onboard, 2), generator.sample(onboard, 2)
            signal_number = generator.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGTERM])
            machines = generator.choice([onboard, fleet.machines, pair, pair])
            with ThreadPoolExecutor(len(machines)) as executor:
                list(executor.map(methodcaller("stop", signal_number), machines))
            for machine in machines:
                machine.arguments = [f"--clock-offset-ms={generator.choice(CLOCK_OFFSETS_MS)}"]
            is_partitioned = generator.random() < 0.6
            with drop_packets(partition, set(onboard) - set(partition), share=is_partitioned):
                fleet.start_machines()
                time.sleep(2 if is_partitioned else 0.3)
            fleet.wait_until_healthy()
    time.sleep(3)
    assert list_violations(fleet) == []


def test_power_cut_after_the_first_archiving_keeps_one_directory(create_fleet: CreateFleet) -> None:
    """Bug 1284."""
    fleet = create_fleet(Topology(disk_size_mib=128))
    machine, archive_directory = fleet.machines[0], fleet.root / "archive"
    machine.arguments += ["--archive-directory", str(archive_directory)]
    machine.start()
    fleet.wait_until_healthy()
    wait_until(lambda: any(archive_directory.glob("host-*")), "the archive has the record's directory")
    machine.cut_power()
    machine.start()
    fleet.wait_until_healthy()
    machine.stop()
    assert len(list(archive_directory.iterdir())) == 1
