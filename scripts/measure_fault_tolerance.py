#!/usr/bin/env python3
"""Measures the missed frames in simulation for each way in which one computer or sensor can fail.

Each seed of a single fault is 100,000 aircraft-frames. Exit 1: a promise was violated, or the single faults together
missed 1 frame in a million or more, or one of them missed two frames in a row. The other cases are only reported.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SCENARIO_DIRECTORY = ROOT / "scenarios/simulated"
BENIGN_FAULTS = {
    "kill": 'kind = "kill"',
    "pause": 'kind = "pause"',
    "partition": 'kind = "partition"',
    "one-way partition": 'kind = "partition", one_way = true',
    "clock step": 'kind = "clock", step_ms = 3600000',
    "clock drift": 'kind = "clock", drift_ppm = 50000',
}
COMPUTER_MODES = ["wrong_output", "corrupt_state", "equivocate", "forge", "replay", "late", "babble", "omit", "random"]
SENSOR_MODES = [*COMPUTER_MODES, "stuck", "bias", "nan"]
OTHER_SCENARIOS = ["channel-and-controller-down", "burst-loss", "overlapping-faults", "machine-down"]


@dataclass(frozen=True)
class Case:
    name: str
    scenario_name: str
    assignments: tuple[str, ...] = ()

    @property
    def is_single_fault(self) -> bool:
        return self.scenario_name not in OTHER_SCENARIOS


def iter_cases() -> Iterator[Case]:
    for target, modes in [("channel", COMPUTER_MODES), ("controller", COMPUTER_MODES), ("sensor", SENSOR_MODES)]:
        faults = BENIGN_FAULTS | {mode: f'kind = "byzantine", mode = "{mode}"' for mode in modes}
        for name, keys in faults.items():
            assignment = f'fault = [{{ {keys}, target = "{target}", aircraft = "all", at_s = 0 }}]'
            yield Case(f"{target}: {name}", "one-faulty", (assignment,))
    for name in OTHER_SCENARIOS:
        yield Case(name, name)


def simulate_case(case: Case, binary: Path, seeds: str, assignments: list[str]) -> dict[str, int]:
    """Returns the report's `frames`, with the numbers of violations and of unacknowledged commands."""
    with tempfile.TemporaryDirectory(prefix="gerrow-tolerance-") as directory:
        command = [str(binary), "sim", str(SCENARIO_DIRECTORY / f"{case.scenario_name}.toml")]
        command += ["--seeds", seeds, "--output-directory", directory]
        command += [f"--set={assignment}" for assignment in (*case.assignments, *assignments)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            print(result.stdout, result.stderr, file=sys.stderr)
        if result.returncode not in (0, 1):
            sys.exit(2)
        report = json.loads(Path(directory, "report.json").read_text())
    return {
        **report["frames"],
        "violations": sum(verdict["violation_count"] for verdict in report["verdicts"].values()),
        "unacknowledged": report["commands"]["submitted"] - report["commands"]["acknowledged"],
    }


def combine_counts(rows: list[dict[str, int]]) -> dict[str, int]:
    totals = {key: sum(row[key] for row in rows) for key in rows[0]}
    return totals | {"longest_missed_run": max(row["longest_missed_run"] for row in rows)}


def print_row(name: str, counts: dict[str, int]) -> None:
    cells = [counts[key] for key in ("total", "missed", "missed_unavoidable", "longest_missed_run", "unacknowledged")]
    per_million = counts["missed"] * 1e6 / max(1, counts["total"])
    print(f"| {name} | {per_million:.2f} | {' | '.join(f'{cell:,}' for cell in cells)} |", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/gerrow")
    parser.add_argument("--seeds", default="0..30", metavar="A..B", help="the seeds of each case")
    parser.add_argument("--filter", default="", help="run only the cases whose name contains this text")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to gerrow sim")
    arguments = parser.parse_args()
    cases = [case for case in iter_cases() if arguments.filter in case.name]
    if not arguments.binary.is_file():
        parser.error(f"{arguments.binary} does not exist; run `cargo build --release`")
    if not cases:
        parser.error(f"no case's name contains {arguments.filter!r}")

    print("| Case | Missed per million | Frames | Missed | Unavoidable | Longest run | Unacknowledged commands |")
    print("|---|---|---|---|---|---|---|")
    single_fault_counts = []
    violation_count = 0
    for case in cases:
        counts = simulate_case(case, arguments.binary, arguments.seeds, arguments.set)
        print_row(case.name, counts)
        violation_count += counts["violations"]
        if case.is_single_fault:
            single_fault_counts.append(counts)
    if not single_fault_counts:
        return int(violation_count > 0)
    totals = combine_counts(single_fault_counts)
    print_row("all single faults", totals)
    is_over_limit = totals["missed"] * 1e6 >= totals["total"] or totals["longest_missed_run"] > 1
    return int(violation_count > 0 or is_over_limit)


if __name__ == "__main__":
    sys.exit(main())
