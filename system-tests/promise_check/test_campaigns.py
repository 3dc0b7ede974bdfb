"""The short form of the campaigns."""

import pytest

from promise_check import live


@pytest.mark.parametrize(
    ("name", "fault_kinds"),
    [
        ("five-machines", ["power-cut", "stale-disk", "empty-disk"]),
        ("journal-losses", ["power-cut", "restored-backup", "empty-disk"]),
        ("redundant", ["machine", "lane", "actuator"]),
        ("one-gateway", ["machine", "lane", "actuator"]),
        ("overlapping-single", ["machine", "lane", "actuator"]),
        ("restarts-one-machine", ["machine", "lane", "group"]),
    ],
)
def test_promises_hold_while_processes_and_machines_fail_under_load(binary, tmp_path, name, fault_kinds):
    live.run_campaign(str(binary), tmp_path, live.shorten_plan(live.PLANS[name]), seed=0, indexes=[0])
    violations, counts = live.check_campaign(str(binary), tmp_path)
    assert [violation for violation in violations if not violation.depends_on_timing] == []
    assert all(counts[key] for key in ("effects", "executed", "refused", *(f"{kind} faults" for kind in fault_kinds)))
