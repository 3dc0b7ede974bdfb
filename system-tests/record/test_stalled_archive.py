"""Bug 1630: a frozen archive disk delays a host's exit, and not its restart after a kill."""

import json
import signal
from pathlib import Path

from launcher import CreateFleet, Process, Topology, require_setup, wait_until
from launcher.disk import LoopDisk


def list_thread_states(pid: int) -> list[str]:
    return [stat.rpartition(") ")[2][0] for stat in Process(pid).read_thread_files("stat")]


def test_killed_host_restarts_while_its_archive_is_frozen(create_fleet: CreateFleet, tmp_path: Path) -> None:
    (archive := tmp_path / "archive").mkdir()
    disk = LoopDisk(tmp_path / "archive.img", archive, 64)
    fleet = create_fleet(Topology(arguments=(f"--archive-directory={archive}",)))
    [machine] = fleet.machines
    try:
        fleet.start_machines()
        fleet.wait_until_healthy()
        wait_until(lambda: list(archive.rglob("manifest.json")), "the archive has a manifest")
        supervisor = require_setup(machine.supervisor, "the supervisor runs")
        with disk.stall_writes():
            fleet.api.execute_command("drop", "release-cargo")
            supervisor.send_signal(signal.SIGTERM)
            manifest_path = machine.directory / "record/manifest.json"
            wait_until(
                lambda: json.loads(manifest_path.read_text())["dropped_block_count"] is not None, "the record ends"
            )
            wait_until(lambda: "D" in list_thread_states(supervisor.pid), "the archiver waits for its disk")
            supervisor.kill()
            wait_until(lambda: set(list_thread_states(supervisor.pid)) <= {"D", "Z"}, "the other threads exit")
            # The kernel reports the exit only after the thaw.
            machine.supervisor = None
            machine.start()
            wait_until(lambda: machine.api.is_healthy() or not machine.is_running(), "the next supervisor has started")
            assert machine.is_running(), machine.read_log()
        supervisor.wait(30)
        assert fleet.check_records().returncode == 0
        assert fleet.run_gerrow("check", *archive.iterdir(), "--report-directory=report").returncode == 0
        assert "acknowledged" in fleet.read_output("explain", *archive.iterdir(), "--command=drop")
    finally:
        machine.kill()
        disk.unmount_image()
