"""DUR-1, DUR-4 and DUR-5: the journal and the controllers' logs on disks that fail, fill up or corrupt data."""

import contextlib
import itertools
import os
import shutil
import sqlite3
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from recovery.support import SINGLE_GATEWAY, store_refusals

from launcher import CreateFleet, Fleet, Json, Topology, repeat_in_background, require_setup, wait_until
from launcher.disk import LoopDisk
from launcher.processes import run_program
from launcher.thin_volume import ThinVolume

MountVolume = Callable[[Path], ThinVolume]


@pytest.fixture
def mount_volume(tmp_path: Path) -> Iterator[MountVolume]:
    indexes = itertools.count()
    with contextlib.ExitStack() as exit_stack:

        def mount_volume(directory: Path) -> ThinVolume:
            volume = ThinVolume(tmp_path / f"pool-{next(indexes)}", directory, 200)
            exit_stack.callback(run_program, "umount", "--lazy", directory, volume.pool)
            volume.trim_free_blocks()
            return volume

        yield mount_volume


def execute_releases_after_fault(fleet: Fleet) -> list[Json]:
    def has_executed() -> bool:
        return fleet.api.post_command("after-fault", "set-heading", value=90).body.get("state") == "executed"

    wait_until(has_executed, "a command executes after the fault", 20, 0.5)
    return [fleet.api.execute_command(f"drop-{index}", "release-cargo") for index in range(5)]


def assert_rows_are_unchanged(fleet: Fleet, expected: list[Json]) -> None:
    """A row that is fetched from the aircraft has other stages and another `event_id`."""
    fleet.wait_until_healthy()
    assert [fleet.api.get_command(command["id"]).body for command in expected] == expected


@pytest.mark.parametrize("ground_count", [0, 1, 3])
def test_commands_after_a_failed_fsync_are_durable(
    create_fleet: CreateFleet, mount_volume: MountVolume, ground_count: int
) -> None:
    fleet = create_fleet(Topology(onboard_count=1, ground_count=ground_count, replica_count=max(1, ground_count)))
    volumes = [mount_volume(machine.directory / "data") for machine in fleet.replicas]
    fleet.start_machines()
    fleet.wait_until_healthy()
    for index in range(25):
        fleet.api.execute_command(f"turn-{index}", "set-heading", value=90)
    with contextlib.ExitStack() as exit_stack:
        for volume in volumes:
            volume.trim_free_blocks()
            exit_stack.enter_context(volume.exhaust_pool())
        with repeat_in_background(lambda index: fleet.api.post_command(f"{index}", "restart-engine", wait_ms=0), 0.1):
            wait_until(
                lambda: (
                    2 * sum("cannot write the journal" in machine.read_log() for machine in fleet.replicas)
                    > len(volumes)
                ),
                "a write fails on a majority",
            )
        time.sleep(2)
    expected = execute_releases_after_fault(fleet)
    for machine, volume in zip(fleet.replicas, volumes, strict=True):
        machine.kill()
        volume.drop_page_cache()
    fleet.start_machines()
    assert_rows_are_unchanged(fleet, expected)


def test_write_errors_during_checkpoints_lose_no_row(create_fleet: CreateFleet, mount_volume: MountVolume) -> None:
    fleet = create_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=1))
    (machine,) = fleet.replicas
    volume = mount_volume(machine.get_data_directory("gateway"))
    fleet.start_machines()
    fleet.wait_until_healthy()
    expected: list[Json] = []
    indexes = itertools.count()

    def submit_setpoint(_: int) -> None:
        index = next(indexes)
        body = fleet.api.post_command(f"turn-{index}", "set-heading", aircraft=index % 2, wait_ms=2000, value=90).body
        expected.append(body) if body.get("state") == "executed" else time.sleep(0.05)

    with contextlib.ExitStack() as exit_stack:
        for _ in range(12):
            exit_stack.enter_context(repeat_in_background(submit_setpoint, 0))
        time.sleep(6)
        volume.trim_free_blocks()
        for _ in range(8):
            with volume.exhaust_pool():
                time.sleep(2.1)
            time.sleep(2.5)
        time.sleep(5)
    require_setup(len(expected) > 500, f"only {len(expected)} commands executed")
    machine.stop()
    volume.drop_page_cache()
    machine.start()
    assert_rows_are_unchanged(fleet, expected)
    assert "is damaged" not in machine.read_log()


def test_failed_fsync_leaves_no_hole_in_the_controllers_logs(
    create_fleet: CreateFleet, mount_volume: MountVolume
) -> None:
    fleet = create_fleet(SINGLE_GATEWAY)
    volume = mount_volume(fleet.onboard[0].directory / "data")
    fleet.start_machines()
    fleet.wait_until_healthy()
    fleet.api.execute_command("first", "release-cargo")
    with repeat_in_background(
        lambda index: fleet.api.post_command(f"{index}", "set-heading", wait_ms=0, value=9), 0.03
    ):
        time.sleep(2)
        with volume.exhaust_pool():
            time.sleep(3)
        time.sleep(2)
    expected = execute_releases_after_fault(fleet)
    time.sleep(3)
    require_setup("cannot write" in fleet.onboard[0].read_log(), "no write failed during the fault")
    fleet.stop_machines()
    volume.drop_page_cache()
    shutil.rmtree(fleet.replicas[0].get_data_directory("gateway"))
    fleet.start_machines()
    fleet.wait_until_healthy()
    for command in expected:
        assert fleet.api.get_command(command["id"]).body.get("executed_frame") == command["executed_frame"]


def test_rebuild_needs_no_space_in_the_temporary_directory(
    start_fleet: CreateFleet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    command_count = 40_000
    fleet = start_fleet(Topology(aircraft_count=4, onboard_count=1, ground_count=1))
    (machine,) = fleet.replicas
    store_refusals(fleet, command_count, "set-heading", aircraft_count=4, value=90)
    machine.stop()
    with open(machine.get_data_directory("gateway") / "journal.sqlite", "r+b") as file:
        # The low byte of `user_version`.
        os.pwrite(file.fileno(), b"\xff", 63)
    (directory := tmp_path / "tmp").mkdir()
    disk = LoopDisk(tmp_path / "tmp.img", directory, 32)
    with contextlib.ExitStack() as exit_stack:
        exit_stack.callback(run_program, "umount", "--lazy", directory)
        exit_stack.enter_context(disk.fill_space())
        monkeypatch.setenv("TMPDIR", str(directory))
        machine.start()
        fleet.wait_until_healthy(30)
    assert f"has its {command_count} intact commands" in machine.read_log()


@pytest.mark.parametrize("is_running", [False, True])
def test_damaged_index_hides_no_command(start_fleet: CreateFleet, is_running: bool) -> None:
    fleet = start_fleet(SINGLE_GATEWAY)
    (machine,) = fleet.replicas
    expected_ids = [fleet.api.execute_command(f"drop-{index}", "release-cargo")["id"] for index in range(3)]
    machine.stop()
    path = machine.get_data_directory("gateway") / "journal.sqlite"
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
        (page_number,) = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'by_action'").fetchone()
    if is_running:
        machine.start()
        fleet.wait_until_healthy()
    offset = path.read_bytes().rindex(b"release-cargo", (page_number - 1) * 4096, page_number * 4096)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"p", offset)
    fleet.start_machines()

    def search_releases() -> Json | None:
        status, body = fleet.api.send_request("GET", "/v1/commands?action=release-cargo")
        return body if status == 200 else None

    commands = wait_until(search_releases, "the search succeeds", 30)["commands"]
    assert [command["id"] for command in reversed(commands)] == expected_ids
