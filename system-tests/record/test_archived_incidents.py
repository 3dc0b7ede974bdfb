"""REC-6: `--max-archive-mib` deletes no incident."""

import re
import time
from pathlib import Path

import pytest

from launcher import CreateFleet, Fleet, Topology, require_setup, wait_until

ARGUMENTS = ("--max-record-mib=1", "--archive-directory=archive", "--max-archive-mib=1")
CHANNELS = {"channel:0", "channel:1", "channel:2"}


def find_last_number(directory: Path, extension: str, host_pattern: str = ".") -> int:
    paths = directory.glob(f"{host_pattern}/record/aircraft-0/*.{extension}")
    return max((int(path.stem) for path in paths), default=-1)


def list_binding_channels(fleet: Fleet, *directories: str | Path) -> set[str]:
    timeline = fleet.run_gerrow("explain", *directories, "--command=drop").stdout
    return set(re.findall(r"(channel:\d) +bound ", timeline))


@pytest.mark.parametrize("onboard_count", [0, 5])
def test_archive_keeps_the_timeline_of_a_lost_command(start_fleet: CreateFleet, onboard_count: int) -> None:
    topology = Topology(
        aircraft_count=10,
        onboard_count=onboard_count,
        ground_count=min(1, onboard_count),
        arguments=ARGUMENTS,
    )
    fleet = start_fleet(topology)
    # The reset at the start is an incident too.
    time.sleep(3)
    with fleet.get_machine("actuator:cargo").keep_process_down("actuator:cargo"):
        fleet.api.post_command("drop", "release-cargo", ttl_ms=500, wait_ms=1000)
    require_setup(
        fleet.api.wait_for_final_state("drop", 10)["state"] == "lost",
        "the command is lost",
    )
    wait_until(
        lambda: list_binding_channels(fleet, *topology.addresses) == CHANNELS,
        "the record has the bindings",
    )
    index = fleet.onboard.index(fleet.get_machine("channel:0"))
    last_number = find_last_number(fleet.onboard[index].directory, "segment")
    wait_until(
        lambda: find_last_number(fleet.root / "archive", "expired", f"host-{index}-*") >= last_number,
        f"host {index} deletes segment {last_number} or a later one from the archive",
        90,
    )
    fleet.stop_machines()
    assert list_binding_channels(fleet, *(fleet.root / "archive").iterdir()) == CHANNELS
