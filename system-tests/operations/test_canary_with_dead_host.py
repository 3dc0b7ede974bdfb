"""docs/guides/live-changes.md: the other aircraft follow a canary only if its restarted processes stay healthy."""

import contextlib
import signal
import time

from launcher import CreateFleet, Topology, repeat_in_background, require_setup

MARKER = b"next build"


def test_release_whose_cargo_actuator_crashes_fails_although_another_host_dies(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=7, ground_count=1, has_airframe_host=True))
    release = fleet.replicas[0].directory / "releases" / "gerrow-next"
    release.parent.mkdir(exist_ok=True)
    release.write_bytes(fleet.binary.read_bytes() + MARKER)
    release.chmod(0o755)
    machine, fuel_machine = fleet.get_machine("actuator:cargo"), fleet.get_machine("actuator:fuel")
    require_setup(machine is not fuel_machine, "the two actuators share a host")
    killed_pids = set[int]()

    def kill_upgraded_actuator(_: int) -> None:
        process = machine.get_process("actuator:cargo")
        # The process may have exited.
        with contextlib.suppress(OSError), open(f"/proc/{process.pid}/exe", "rb") as executable:
            executable.seek(fleet.binary.stat().st_size)
            if executable.read(len(MARKER)) == MARKER:
                process.send_signal(signal.SIGKILL)
                if not killed_pids:
                    fuel_machine.kill()
                killed_pids.add(process.pid)

    # A host that the gateway has never heard is dead only after 30 s.
    time.sleep(2)
    with repeat_in_background(kill_upgraded_actuator, 1):
        result = fleet.run_gerrow("deploy", release, "--canary=0", "--observation-s=2", "--gateway", fleet.api.url)
    require_setup(len(killed_pids) >= 2 and result.returncode in (0, 1), f"{killed_pids}, {result}")
    assert result.returncode == 1, (len(killed_pids), result.stdout)
