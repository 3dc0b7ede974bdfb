"""REC-3, REC-4: the record's tools take the tail numbers that `gerrow apply` has set."""

import json
import time

import pytest

from launcher import CreateFleet, Topology, require_setup
from launcher.changes import run_change


@pytest.mark.open_bug(1548)
def test_export_gives_no_former_holder_of_a_tail_number(create_fleet: CreateFleet) -> None:
    topology = Topology(aircraft_count=2, onboard_count=1, ground_count=1)
    fleet = create_fleet(topology)

    def write_tail_numbers(text: str) -> None:
        (fleet.root / "fleet.toml").write_text(f"{topology.format_fleet_file()}[tail_numbers]\n{text}\n")

    write_tail_numbers('0 = "N412GF"')
    fleet.start_machines()
    fleet.wait_until_healthy()
    for text in ("", '1 = "N412GF"'):
        write_tail_numbers(text)
        run_change(fleet, "apply", "fleet.toml")
    output = fleet.read_output("uplink", "N412GF", "set-heading", "10", "--gateway", fleet.api.url)
    require_setup("on aircraft 1" in output, f"expected a command for aircraft 1, got {output}")
    time.sleep(1)
    fleet.stop_machines()
    result = fleet.run_gerrow("export", *topology.addresses, "--aircraft=N412GF")
    # A refusal of the ambiguous name is right too.
    assert {json.loads(line)["aircraft"] for line in result.stdout.splitlines()} <= {1}
