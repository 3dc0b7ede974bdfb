#!/usr/bin/env python3
"""Flies several variants of a scenario on a list of hosts, and prints one line for each flight.

Start the same command on every host, each with its own --host-index. Without that option, all hosts run on this
machine, and must be its own addresses.

Variants that fly together meet the same noise, but share their load. So compare a change of CPU time, packets or
placement in alternating turns. A host that is started again with the same command rejoins the turn in progress.

Each host also writes its machine's load during the measured interval to machine.json, for summarize_hosts.py.
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BASE_PORT = 6000
PORTS_PER_VARIANT = 8000

Report = dict[str, Any]


@dataclass(frozen=True)
class Flight:
    round_index: int
    variant_index: int
    aircraft_count: int


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("variants", nargs="+", metavar="VARIANT", help="BINARY [SCENARIO.toml] [--KEY=VALUE...]")
    parser.add_argument("--hosts", required=True, help="A,B,...")
    parser.add_argument("--host-index", type=int)
    parser.add_argument("--start-time", type=float, required=True, help="the Unix time of the first turn's launch")
    parser.add_argument("--secret-file", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--aircraft", type=int, required=True, help="how many fly at once, over all variants")
    parser.add_argument("--mode", choices=["together", "alternating"], default="alternating")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--start-up-s", type=float, default=8, help="from a launch to its measured interval")
    parser.add_argument("--check-s", type=float, default=25, help="from the end of that interval to the next launch")
    return parser.parse_args()


def list_turns(arguments: argparse.Namespace) -> list[list[Flight]]:
    """Each round begins with another variant, so that a trend of the machines favours none."""
    variant_count = len(arguments.variants)
    turns: list[list[Flight]] = []
    for round_index in range(arguments.rounds):
        indexes = [(round_index + offset) % variant_count for offset in range(variant_count)]
        if arguments.mode == "together":
            turns.append([Flight(round_index, index, arguments.aircraft // variant_count) for index in indexes])
        else:
            turns += [[Flight(round_index, index, arguments.aircraft)] for index in indexes]
    return turns


def get_output_directory(arguments: argparse.Namespace, flight: Flight, host_index: int) -> Path:
    name = f"round-{flight.round_index}-variant-{flight.variant_index}"
    return Path(arguments.output_directory, name, f"host-{host_index}")


def start_host(
    arguments: argparse.Namespace, flight: Flight, host_index: int, launch_s: float
) -> subprocess.Popen[bytes]:
    binary, *variant_options = shlex.split(arguments.variants[flight.variant_index])
    options = {
        "--output-directory": get_output_directory(arguments, flight, host_index),
        "--hosts": arguments.hosts,
        "--host-index": host_index,
        "--start-time": launch_s + arguments.start_up_s,
        "--secret-file": arguments.secret_file,
        "--base-port": BASE_PORT + (arguments.mode == "together") * flight.variant_index * PORTS_PER_VARIANT,
        "--seed": arguments.first_seed + flight.round_index,
        "--aircraft": flight.aircraft_count,
        "--duration-s": arguments.duration_s,
    }
    scenario = variant_options.pop(0) if variant_options and variant_options[0].endswith(".toml") else None
    replaced_keys = {option.partition("=")[0] for option in variant_options}
    common_options = [f"{key}={value}" for key, value in options.items() if key not in replaced_keys]
    command = [binary, "run", scenario or arguments.scenario, "--scale-rates", *common_options, *variant_options]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def read_machine_counters() -> dict[str, float]:
    """Returns the core-seconds that were busy and stolen, the context switches, and each interface's sent packets."""
    lines = {line.split()[0]: line.split()[1:] for line in Path("/proc/stat").read_text().splitlines()}
    times_s = [int(tick_count) / os.sysconf("SC_CLK_TCK") for tick_count in lines["cpu"]]
    user, nice, system, _, _, irq, softirq, steal, *_ = times_s
    counters = {"busy_cores": user + nice + system + irq + softirq, "stolen_cores": steal}
    counters["context_switches"] = int(lines["ctxt"][0])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, columns = line.partition(":")
        counters[f"packets_{interface.strip()}"] = int(columns.split()[9])
    return counters


def measure_machine_load(start_s: float, duration_s: float) -> dict[str, float]:
    """Returns each counter's rate per second, from the Unix time `start_s` or from now if that is later."""
    time.sleep(max(0, start_s - time.time()))
    first_s, first = time.time(), read_machine_counters()
    time.sleep(max(0.1, start_s + duration_s - first_s))
    last, elapsed_s = read_machine_counters(), time.time() - first_s
    return {name: (last[name] - first[name]) / elapsed_s for name in first.keys() & last.keys()}


def compute_missed_per_million(report: Report) -> float:
    return float(report["frames"]["missed"] / report["frames"]["total"] * 1e6)


def format_report(report: Report) -> str:
    frames = report["frames"]
    return (
        f"{compute_missed_per_million(report):.0f} missed per million, longest run {frames['longest_missed_run']}, "
        f"safe state {frames['safe_state']}, frame p99 {report['frame_latency_us']['p99']} us, "
        f"uplink p99 {report['uplink_latency_us']['p99']} us, "
        f"CPU {report['cpu_us_per_aircraft_frame']['total']:.0f} us a frame, "
        f"{report['commands']['executed']} of {report['commands']['submitted']} commands executed, "
        f"{report.get('changes', {}).get('moved_processes', 0)} moved, {len(report['violations'])} violations"
    )


def main() -> int:
    arguments = parse_arguments()
    all_indexes = range(len(arguments.hosts.split(",")))
    host_indexes = all_indexes if arguments.host_index is None else [arguments.host_index]
    reports: list[list[Report]] = [[] for _ in arguments.variants]
    for turn_index, flights in enumerate(list_turns(arguments)):
        launch_s = arguments.start_time + turn_index * (arguments.start_up_s + arguments.duration_s + arguments.check_s)
        start_s = launch_s + arguments.start_up_s
        if time.time() > launch_s + arguments.start_up_s / 2:
            print(f"turn {turn_index} is late for its launch; check --start-time and --check-s", flush=True)
        if time.time() > start_s + arguments.duration_s - 1:
            continue
        time.sleep(max(0, launch_s - time.time()))
        processes = [start_host(arguments, flight, index, launch_s) for flight in flights for index in host_indexes]
        machine_load = measure_machine_load(start_s, arguments.duration_s)
        if exit_codes := {process.wait() for process in processes} - {0, 1}:
            sys.exit(f"`gerrow run` ended with the exit codes {sorted(exit_codes)} in turn {turn_index}")
        for flight in flights:
            output_directory = get_output_directory(arguments, flight, host_indexes[0])
            (output_directory / "machine.json").write_text(json.dumps(machine_load))
            report = json.loads((output_directory / "report.json").read_text())
            reports[flight.variant_index].append(report)
            print(f"round {flight.round_index}, variant {flight.variant_index}: {format_report(report)}", flush=True)
    for variant, own_reports in zip(arguments.variants, reports, strict=True):
        rates = [round(compute_missed_per_million(report)) for report in own_reports]
        print(f"{variant}: {rates} missed per million")
    return any(report["violations"] for own_reports in reports for report in own_reports)


if __name__ == "__main__":
    sys.exit(main())
