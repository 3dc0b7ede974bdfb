"""The gateway's stored data across read errors, full disks and orderly stops."""

import contextlib
import re
import shutil
import signal
import subprocess
import time

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until
from launcher.processes import run_program


def test_restore_refuses_another_fleets_backup_after_any_read_error(start_fleet: CreateFleet) -> None:
    """Bug 1004. Each run fails one system call on the backup or the replaced journal."""
    other, fleet = start_fleet(Topology(subnet=78)), start_fleet(Topology())
    other.read_output("backup", fleet.root / "backup", "--data-directory", other.machines[0].address)
    other.stop_machines()
    # The kill leaves a write-ahead log.
    fleet.machines[0].kill()

    def run_restore(*options: str) -> subprocess.CompletedProcess[str]:
        shutil.rmtree(fleet.root / "copy", ignore_errors=True)
        (fleet.root / "copy/data").mkdir(parents=True)
        run_program("cp", "--archive", fleet.machines[0].get_data_directory("gateway"), fleet.root / "copy/data")
        arguments = ["restore", "backup", "--data-directory", "copy"]
        command = ["strace", "-y", "-o", "trace", *options, str(fleet.binary), *arguments]
        return subprocess.run(command, cwd=fleet.root, capture_output=True, text=True)

    require_setup("belongs to fleet" in run_restore().stderr, "expected a refusal without a fault")
    trace = (fleet.root / "trace").read_text()
    injections = [
        f"inject={call}:error=EIO:when={number}"
        for call in ("open", "openat", "pread64", "statx", "newfstatat", "fstat")
        for number, line in enumerate(re.findall(rf"^{call}\(.*", trace, re.MULTILINE), 1)
        if re.search("journal.sqlite|backup", line)
    ]
    # The log's length varies, and all of its frames are read by one loop.
    injections = injections if len(injections) <= 100 else injections[:70] + injections[-30:]
    require_setup(len(injections) > 10, f"the trace has only {len(injections)} calls")
    assert [injection for injection in injections if run_restore("-e", injection).returncode == 0] == []


@pytest.mark.parametrize(
    "topology", [Topology(), Topology(onboard_count=1, ground_count=3, replica_count=3)], ids=["single", "replicated"]
)
def test_orderly_stop_stores_the_events_of_a_recent_safe_state(start_fleet: CreateFleet, topology: Topology) -> None:
    """Bugs 1018 and 942. The former leader starts last."""
    fleet = start_fleet(topology)
    _, followers = fleet.get_replica_roles()
    wait_until(lambda: fleet.api.list_events(kind="started"), "the first events are stored")
    start_ms = int(time.time() * 1000)
    with fleet.get_process("channel:0").pause(), fleet.get_process("channel:1").pause():
        wait_until(lambda: fleet.api.get_aircraft()["mode"] == "safe_state", "the safe state")
    wait_until(lambda: fleet.api.get_aircraft()["mode"] == "flying", "the end of the safe state")
    end_ms = int(time.time() * 1000)
    fleet.stop_machines(signal.SIGINT)
    for machine in followers:
        machine.start()
    fleet.get_leader()
    fleet.start_machines()
    fleet.wait_until_healthy()
    kinds = {event["kind"] for event in fleet.api.list_events(since_ms=start_ms - 1000, until_ms=end_ms + 100)}
    assert {"safe_state_entered", "safe_state_left"} <= kinds


def test_stop_after_that_of_both_followers_reports_its_lost_events(start_fleet: CreateFleet) -> None:
    """Bug 1018. The former leader starts last."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    _, followers = fleet.get_replica_roles()
    wait_until(lambda: len(fleet.api.list_events(kind="started")) >= 12, "the first events are stored")
    for machine in followers:
        machine.stop()
    with fleet.get_process("channel:0").pause(), fleet.get_process("channel:1").pause():
        time.sleep(0.5)
    fleet.stop_machines(signal.SIGINT)
    for machine in followers:
        machine.start()
    fleet.get_leader()
    fleet.start_machines()
    fleet.wait_until_healthy()
    wait_until(lambda: fleet.api.list_events(kind="restarted"), "the events of the start are stored")
    assert {"safe_state_entered", "events_lost"} & {event["kind"] for event in fleet.api.list_events()}


@pytest.mark.open_bug(1040)
@pytest.mark.parametrize("resource", ["blocks", "inodes"])
def test_restored_journal_is_served_on_a_full_disk(create_fleet: CreateFleet, resource: str) -> None:
    """Bug 1040."""
    fleet = create_fleet(Topology(onboard_count=1, ground_count=1))
    [gateway] = fleet.replicas
    run_program("mount", "-t", "tmpfs", "-o", "size=40m,nr_inodes=200", "tmpfs", gateway.directory)
    fleet.start_machines()
    fleet.wait_until_healthy()
    fleet.api.execute_command("drop", "release-cargo")
    fleet.read_output("backup", "backup", "--data-directory", gateway.address)
    gateway.stop()
    fleet.read_output("restore", "backup", "--data-directory", gateway.address)
    with contextlib.suppress(OSError):
        for index in range(200):
            (gateway.directory / f"filler-{index}").write_bytes(bytes(1 << 20 if resource == "blocks" else 0))
        require_setup(False, f"the disk still has free {resource}")
    gateway.start()

    def has_exited() -> bool:
        return "ended (exit status" in gateway.read_log()

    wait_until(lambda: has_exited() or fleet.api.get_command("drop").status == 200, "the gateway serves or exits")
    assert not has_exited()
    for path in gateway.directory.glob("filler-*"):
        path.unlink()
    assert fleet.api.retry_command("turn", "set-heading", value=90).body["state"] == "executed"
