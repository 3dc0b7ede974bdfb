#!/usr/bin/env python3
"""Measures the figures of docs/performance.md, and prints one line for each run.

Each round runs udp-reference and then each build, so a change of the machine's speed affects all alike. Without
--binary, it builds the tag `baseline` and the working tree.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
CORE_COUNT = len(os.sched_getaffinity(0))


@dataclass(frozen=True)
class Case:
    scenario: str = "reference"
    aircraft_per_32_cores: int | None = 400
    busy_process_count: int = 0
    environment: dict[str, str] = field(default_factory=dict)
    times_record_commands: bool = False


CASES = {
    "reference": Case(times_record_commands=True),
    "channel-dead": Case("channel-dead"),
    "sensor-dead": Case("sensor-dead"),
    "fleet-800": Case(aircraft_per_32_cores=800),
    "fleet-1000": Case(aircraft_per_32_cores=1000),
    "fleet-1200": Case(aircraft_per_32_cores=1200),
    "busy": Case(busy_process_count=2 * CORE_COUNT),
    "busy-no-realtime": Case(busy_process_count=2 * CORE_COUNT, environment={"GERROW_REALTIME": "false"}),
    "uplinks-one-aircraft": Case("uplinks-one-aircraft", aircraft_per_32_cores=None),
    "uplinks-one-gateway": Case("uplinks-one-gateway"),
}


def build_package(directory: Path, name: str) -> Path:
    subprocess.run(["cargo", "build", "--release", "--quiet", "--target-dir", "target"], cwd=directory, check=True)
    return directory / "target/release" / name


def build_baseline() -> Path:
    directory = ROOT / "target/baseline"
    directory.mkdir(parents=True, exist_ok=True)
    archive = subprocess.run(["git", "archive", "baseline"], cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["tar", "--extract"], cwd=directory, check=True, input=archive)
    return build_package(directory, "gerrow")


@contextlib.contextmanager
def run_busy_processes(count: int) -> Iterator[None]:
    processes = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(count)]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def run_reference(aircraft: int) -> dict[str, Any]:
    binary = build_package(ROOT / "benchmarks/udp-reference", "udp-reference")
    arguments = ["--aircraft", str(aircraft), "--duration-s", "10", "--pin-cores", str(CORE_COUNT), "--fifo"]
    figures: dict[str, Any] = json.loads(subprocess.check_output([binary, *arguments]))
    return figures


def time_command(command: list[str | Path]) -> float:
    start = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    return time.monotonic() - start


def run_case(
    binary: Path, case: Case, arguments: list[str], reference: dict[str, Any] | None, options: argparse.Namespace
) -> str:
    timeout_s = options.duration_s + options.timeout_margin_s
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
        run_busy_processes(case.busy_process_count),
    ):
        scenario = ROOT / f"scenarios/{case.scenario}.toml"
        command: list[str | Path] = [binary, "run", scenario, "--output-directory", directory, *arguments]
        environment = os.environ | case.environment
        try:
            result = subprocess.run(
                command, env=environment, capture_output=True, text=True, check=False, timeout=timeout_s
            )
        except subprocess.TimeoutExpired:
            return f"did not finish in {timeout_s} s"
        if result.returncode not in (0, 1):
            return f"exit {result.returncode}: {result.stderr[-300:]}"
        report = json.loads((Path(directory) / "report.json").read_text())
        if options.report_directory:
            options.report_directory.mkdir(parents=True, exist_ok=True)
            shutil.copy(Path(directory) / "report.json", options.report_directory / f"{time.time_ns()}.json")
        parts = describe_report(report, reference)
        parts += re.findall(r"flying after [\d.]+ s|PSS \d+ KiB", result.stdout)
        if case.times_record_commands:
            parts += [f"{name} {time_command([binary, name, directory]):.1f} s" for name in ("check", "export")]
        return "; ".join(parts + result.stderr.splitlines()[:3])


def describe_report(report: dict[str, Any], reference: dict[str, Any] | None) -> list[str]:
    def compare_value(value: float, reference_key: str) -> str:
        return f"{value:.0f}" + (f" ({value / reference[reference_key]:.2f}x)" if reference else "")

    frames, latency, commands = report["frames"], report["frame_latency_us"], report["commands"]
    uplink = report["uplink_latency_us"]
    return [
        f"violations {len(report['violations'])}",
        f"missed {frames['missed']}/{frames['total']} (stall {frames['missed_host_stall']},"
        f" fault {frames['missed_during_fault']}, run {frames['longest_missed_run']})",
        f"cpu {compare_value(report['cpu_us_per_aircraft_frame']['total'], 'cpu_us_total')}",
        f"p50 {compare_value(latency['p50'], 'p50_us')} p99.9 {compare_value(latency['p999'], 'p999_us')}",
        f"executed {commands['executed']}/{commands['submitted']}",
        f"uplink p50 {uplink['p50'] / 1000:.1f} p99 {uplink['p99'] / 1000:.1f} ms",
        f"rejoin {report['rejoin_frames']['max']}",
        *(violation["detail"] for violation in report["violations"][:1]),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, help="default: all")
    parser.add_argument("--binary", action="append", type=Path, help="a gerrow binary to measure")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration-s", type=int, default=180)
    parser.add_argument("--timeout-margin-s", type=int, default=120, help="a run's timeout, beyond --duration-s")
    parser.add_argument("--report-directory", type=Path, help="keep each run's report.json there")
    parser.add_argument("--first-seed", type=int, default=time.time_ns() % 1_000_000, help="default: a new one")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `gerrow run`")
    parser.add_argument("--no-reference", action="store_true", help="leave out udp-reference and the ratios")
    options = parser.parse_args()
    binaries = options.binary or [build_baseline(), build_package(ROOT, "gerrow")]
    for name in options.case or CASES:
        case = CASES[name]
        for seed in range(options.first_seed, options.first_seed + options.rounds):
            arguments = [f"--seed={seed}", f"--duration-s={options.duration_s}"]
            arguments += [f"--set={setting}" for setting in options.set]
            reference = None
            if case.aircraft_per_32_cores:
                aircraft = case.aircraft_per_32_cores * CORE_COUNT // 32
                arguments += [f"--aircraft={aircraft}", "--scale-rates"]
                if not options.no_reference:
                    reference = run_reference(aircraft)
                    print(name, "udp-reference", json.dumps(reference), flush=True)
            for binary in binaries:
                label = os.path.relpath(binary, ROOT).removesuffix("/release/gerrow")
                summary = run_case(binary, case, arguments, reference, options)
                print(name, f"seed {seed}", f"{label}:", summary, flush=True)


if __name__ == "__main__":
    main()
