"""Each topology flies, and each of the launcher's faults has its effect."""

import errno
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from launcher import MAVLINK_BASE_PORT, CreateFleet, RecordingPhysics, Topology, get_release, wait_until
from launcher.network import delay_packets


@pytest.mark.parametrize(
    "topology",
    [
        Topology(has_external_physics=True),
        Topology(has_external_physics=True, has_tokens=True, lane_count=3),
        Topology(has_external_physics=True, onboard_count=1, ground_count=3, replica_count=3),
        Topology(has_external_physics=True, onboard_count=5, replica_count=3, has_airframe_host=True, is_routed=True),
    ],
    ids=["up", "tokens", "replicas", "routed"],
)
def test_retried_commands_have_one_effect(
    physics: RecordingPhysics, start_fleet: CreateFleet, topology: Topology
) -> None:
    fleet = start_fleet(topology)
    actions = ["release-cargo", "cut-fuel-valve", "restart-engine"]
    for action in actions * 2:
        fleet.api.execute_command(action, action)
    assert physics.list_actions() == actions


def test_isolated_leader_is_replaced(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3, is_routed=True))
    leader, followers = fleet.get_replica_roles()
    with fleet.isolate_machines(leader):
        wait_until(lambda: any(follower.api.read_metric("replica_is_leader") for follower in followers), "a new leader")
    fleet.wait_until_healthy()


def test_power_cut_discards_only_unsynced_writes(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(disk_size_mib=128))
    (machine,) = fleet.machines
    command = fleet.api.execute_command("release", "release-cargo")
    for directory in (machine.directory, machine.shared_memory):
        (directory / "unsynced").write_text("text")
    machine.cut_power()
    assert not any(path.read_text() for path in machine.directory.glob("unsynced"))
    assert not list(machine.shared_memory.iterdir())
    machine.start()
    fleet.wait_until_healthy()
    assert fleet.api.get_command("release").body == command


def test_full_disk_refuses_writes(create_fleet: CreateFleet) -> None:
    (machine,) = create_fleet(Topology(disk_size_mib=32)).machines
    with machine.disk.fill_space(), pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        (machine.directory / "file").write_bytes(bytes(8192))
    (machine.directory / "file").write_bytes(bytes(8192))


@pytest.mark.parametrize("disk", ["stale", "empty"])
def test_replica_catches_up_after_disk_loss(start_fleet: CreateFleet, disk: str) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    leader, (follower, _) = fleet.get_replica_roles()
    snapshot = follower.take_snapshot()
    command = leader.api.execute_command("release", "release-cargo")
    follower.cut_power()
    if disk == "stale":
        follower.restore_snapshot(snapshot)
    else:
        follower.erase_disk()
    follower.start()
    fleet.wait_until_healthy()
    assert follower.api.list_commands() == [command]


def test_process_restarts_only_after_the_context(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology())
    machine, process = fleet.get_machine("actuator:fuel"), fleet.get_process("actuator:fuel")
    with machine.keep_process_down("actuator:fuel"):
        wait_until(lambda: fleet.api.get_aircraft()["alert"] != "none", "an alert")
        assert (0, "actuator:fuel") not in machine.list_processes()
    assert fleet.get_process("actuator:fuel") != process


def test_process_is_not_confused_with_a_successor_that_reuses_its_pid() -> None:
    # In a private pid namespace, `ns_last_pid` selects the next pid. The sleep exceeds the resolution of `starttime`.
    script = """
import pathlib, signal, subprocess, time
from launcher.processes import Process
first = subprocess.Popen(["sleep", "60"])
process = Process(first.pid)
first.kill()
first.wait()
time.sleep(0.05)
pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text(str(first.pid - 1))
second = subprocess.Popen(["sleep", "60"])
has_exited = process.has_exited()
process.send_signal(signal.SIGKILL)
second.terminate()
print(second.pid == first.pid, has_exited, signal.Signals(-second.wait()).name)
"""
    command = ["unshare", "--pid", "--fork", "--mount-proc", sys.executable, "-c", script]
    output = subprocess.check_output(command, cwd=Path(__file__).parent, text=True, timeout=60)
    assert output.split() == ["True", "True", "SIGTERM"]


def test_delays_add_to_the_command_latency(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, is_routed=True))
    faults = {
        "link": delay_packets(fleet.replicas, fleet.onboard, 0.15),
        "disk": fleet.get_process("gateway").inject_into_calls("fsync,fdatasync", "delay_enter=300ms"),
    }
    for name, fault in faults.items():
        with fault:
            start_s = time.monotonic()
            fleet.api.execute_command(name, "set-heading", value=100)
            assert time.monotonic() - start_s >= 0.3


def test_mavlink_port_is_bound(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(has_mavlink=True, has_mavlink_signing=True))
    with socket.socket(type=socket.SOCK_DGRAM) as probe, pytest.raises(OSError, match=os.strerror(errno.EADDRINUSE)):
        probe.bind((fleet.api.address, MAVLINK_BASE_PORT))


def test_upgrade_keeps_a_command(start_fleet: CreateFleet, binary: Path) -> None:
    fleet = start_fleet(Topology(), get_release("b92710e"))
    command = fleet.api.execute_command("release", "release-cargo")
    fleet.stop_machines()
    fleet.binary = binary
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.api.execute_command("release", "release-cargo")["executed_frame"] == command["executed_frame"]
