#!/usr/bin/env python3
"""Prints each flight of compare_hosts.py with the load of its machines, from the hosts' output directories."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

from compare_hosts import format_report


def format_loads(loads: list[dict[str, float]]) -> str:
    """Gives the mean and the maximum over the machines for each counter that is not always 0."""
    columns = {name: [load.get(name, 0) for load in loads] for name in sorted(loads[0])}
    return ", ".join(
        f"{name} {statistics.mean(values):.{digits}f} (max {max(values):.{digits}f})"
        for name, values in columns.items()
        for digits in [2 if name.endswith("_cores") else 0]
        if any(values)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has each host's report.json and machine.json at any depth")
    parser.add_argument("--onboard-hosts", type=int, required=True)
    parser.add_argument("--gateway-hosts", type=int, default=3)
    arguments = parser.parse_args()
    loads: dict[tuple[str, str], list[dict[str, float]]] = defaultdict(list)
    for path in arguments.directory.rglob("round-*/host-*/machine.json"):
        ground_index = int(path.parent.name.removeprefix("host-")) - arguments.onboard_hosts
        role = "onboard" if ground_index < 0 else "gateway" if ground_index < arguments.gateway_hosts else "airframe"
        loads[path.parent.parent.name, role].append(json.loads(path.read_text()))
    reports = {path.parent.parent.name: path for path in arguments.directory.rglob("round-*/host-*/report.json")}
    for flight_name, path in sorted(reports.items()):
        print(f"{flight_name}: {format_report(json.loads(path.read_text()))}")
        for role in ("onboard", "gateway", "airframe"):
            if role_loads := loads[flight_name, role]:
                print(f"  {len(role_loads)} {role} machines: {format_loads(role_loads)}")


if __name__ == "__main__":
    main()
