"""docs/guides/live-changes.md: the other aircraft follow a canary only if its restarted processes stay healthy."""

import contextlib
import signal

from launcher import CreateFleet, Topology, repeat_in_background, require_setup

MARKER = b"next build"


def test_release_whose_channel_crashes_every_second_fails_on_its_canary(
    start_fleet: CreateFleet,
) -> None:
    fleet = start_fleet(Topology(onboard_count=5, ground_count=1))
    release = fleet.replicas[0].directory / "releases" / "gerrow-next"
    release.parent.mkdir(exist_ok=True)
    release.write_bytes(fleet.binary.read_bytes() + MARKER)
    release.chmod(0o755)
    machine, killed_pids = fleet.get_machine("channel:0"), set[int]()

    def kill_upgraded_channel(_: int) -> None:
        process = machine.get_process("channel:0")
        # The process may have exited.
        with (
            contextlib.suppress(OSError),
            open(f"/proc/{process.pid}/exe", "rb") as executable,
        ):
            executable.seek(fleet.binary.stat().st_size)
            if executable.read(len(MARKER)) == MARKER:
                process.send_signal(signal.SIGKILL)
                killed_pids.add(process.pid)

    with repeat_in_background(kill_upgraded_channel, 1):
        result = fleet.run_gerrow(
            "deploy",
            release,
            "--canary=0",
            "--observation-s=3",
            "--gateway",
            fleet.api.url,
        )
    require_setup(
        len(killed_pids) >= 2 and result.returncode in (0, 1),
        f"{killed_pids}, {result}",
    )
    assert result.returncode == 1, result.stdout
