"""OPS-7, PHY-1: the disk of an airframe's host stalls or fails, while the replicas of its checkpoint work."""

import contextlib
import signal
import time

import pytest

from launcher import CreateFleet, Topology, wait_until

TOPOLOGY = Topology(onboard_count=5, ground_count=1, has_airframe_host=True, disk_size_mib=64)
# Longer than the interval of the periodic checkpoints.
PENDING_WRITE_DELAY_S = 1.5
RECOVERY_TIMEOUT_S = 5


@pytest.mark.open_bug(1501)
def test_airframe_restarts_while_its_write_is_stalled(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    machine = fleet.machines[-1]
    process = machine.get_process("airframe")
    with machine.disk.stall_writes():
        time.sleep(PENDING_WRITE_DELAY_S)
        process.send_signal(signal.SIGKILL)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: machine.list_processes().get((0, "airframe")), "a successor", RECOVERY_TIMEOUT_S)
        time.sleep(3)
        mode = fleet.api.get_aircraft()["mode"]
    assert mode == "flying"


@pytest.mark.open_bug(1502)
def test_fuel_cut_is_executed_once_the_replicas_have_synced_it(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    fleet.machines[-1].disk.shut_down()
    fleet.api.post_command("cut", "cut-fuel-valve", wait_ms=0)
    assert fleet.api.wait_for_final_state("cut", RECOVERY_TIMEOUT_S)["state"] == "executed"
