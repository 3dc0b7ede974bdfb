"""REC-3, REC-4: the record's tools take the tail numbers that `gerrow apply` has set."""

import json
import time

from launcher import CreateFleet, Topology, require_setup
from launcher.changes import run_change


def test_export_gives_no_former_holder_of_a_tail_number(create_fleet: CreateFleet) -> None:
    topology = Topology(aircraft_count=2, onboard_count=1, ground_count=1)
    fleet = create_fleet(topology)

    def write_tail_numbers(text: str) -> None:
        (fleet.root / "fleet.toml").write_text(f"{topology.format_fleet_file()}[tail_numbers]\n{text}\n")

    write_tail_numbers('0 = "N412GF"')
    fleet.start_machines()
    fleet.wait_until_healthy()
    for text in ("", '0 = "N413GF"\n1 = "N412GF"'):
        write_tail_numbers(text)
        run_change(fleet, "apply", "fleet.toml")
    output = fleet.read_output("uplink", "N412GF", "set-heading", "10", "--gateway", fleet.api.url)
    require_setup("on aircraft 1" in output, f"expected a command for aircraft 1, got {output}")
    time.sleep(1)
    fleet.stop_machines()
    result = fleet.run_gerrow("export", *topology.addresses, "--aircraft=N412GF")
    # A refusal of the ambiguous name is right too.
    assert {json.loads(line)["aircraft"] for line in result.stdout.splitlines()} <= {1}
    assert "to aircraft 0 and 1" in result.stderr
    onboard_result = fleet.run_gerrow("export", fleet.onboard[0].address, "--aircraft=N412GF")
    assert (onboard_result.returncode, onboard_result.stdout) == (2, "")
    added_output = fleet.read_output("export", *topology.addresses, "--aircraft=N413GF")
    assert {json.loads(line)["aircraft"] for line in added_output.splitlines()} == {0}


def test_restart_with_another_fleet_file_keeps_the_former_holder(create_fleet: CreateFleet) -> None:
    topology = Topology(aircraft_count=2, onboard_count=1)
    fleet = create_fleet(topology)
    for aircraft in (0, 1):
        (fleet.root / "fleet.toml").write_text(f'{topology.format_fleet_file()}[tail_numbers]\n{aircraft} = "N412GF"\n')
        fleet.start_machines()
        fleet.wait_until_healthy()
        fleet.stop_machines()
    assert "to aircraft 0 and 1" in fleet.run_gerrow("export", *topology.addresses, "--aircraft=N412GF").stderr
