#!/usr/bin/env python3
"""Adds up the report.json files of disjoint seed ranges, and writes the sum to standard output.

Counts add up, maxima keep the largest value and violations are concatenated. Percentiles can't be combined, so they
are left out. `failures` has the first violation of every failing seed, from the failures.json beside each report.
Exit 0: no violation. 1: a violation. 2: bad input.
"""

import argparse
import json
import sys
from pathlib import Path
from typing import Any

REPORT_VERSION = 2
PERCENTILE_KEYS = {"p50", "p99", "p999"}
SINGLE_FLIGHT_KEYS = {"flight", "faults", "fault_occurrences", "timeline", "missed_runs", "first_difference"}
OMITTED_KEYS = {"version"} | PERCENTILE_KEYS | SINGLE_FLIGHT_KEYS


def add_values(key: str, total: Any, value: Any) -> Any:
    """Returns the sum of `total`, which is None at first, and `value`. Both are the values of `key`."""
    if isinstance(value, dict):
        total = total or {}
        added = {
            name: add_values(name, total.get(name), item) for name, item in value.items() if name not in OMITTED_KEYS
        }
        return total | added
    if total is None:
        return value
    if isinstance(value, str):
        return value if value == total else "mixed"
    if isinstance(value, bool):
        return total and value
    return max(total, value) if key.endswith("max") or key.startswith("longest") else total + value


def read_report(path: Path) -> dict[str, Any]:
    report: dict[str, Any] = json.loads(path.read_text(encoding="utf-8-sig"))
    if not isinstance(report, dict) or report.get("version") != REPORT_VERSION:
        raise ValueError(f"expected a report of version {REPORT_VERSION}")
    return report | {"failures": json.loads(path.with_name("failures.json").read_text(encoding="utf-8-sig"))}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="PATH", help="a report.json, or its directory")
    total: dict[str, Any] = {}
    reports: list[dict[str, Any]] = []
    for path in parser.parse_args().paths:
        try:
            report = read_report(path / "report.json" if path.is_dir() else path)
        except (OSError, ValueError) as error:
            parser.error(f"{path}: {error}")
        if report in reports:
            parser.error(f"{path} equals an earlier report, so it has the same seeds")
        reports.append(report)
        total = add_values("", total, report)
    print(json.dumps({"version": REPORT_VERSION} | total, indent=2))
    return int(bool(total["violations"]))


if __name__ == "__main__":
    sys.exit(main())
