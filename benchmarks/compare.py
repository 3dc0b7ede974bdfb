#!/usr/bin/env python3
"""Measures the figures of docs/performance.md, and prints one line for each run.

Each round runs udp-reference and then each build in each variant, so a change of the machine's speed affects all
alike. Without --binary, it builds the working tree and, unless there is a --variant, `BASELINE_COMMIT`.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
# The last release.
BASELINE_COMMIT = "41f8a46"
CORE_COUNT = len(os.sched_getaffinity(0))
FRAME_NS = 20_000_000
EXPLAINED_AIRCRAFT_COUNT = 4
# Missed frames that are further apart are separate incidents.
INCIDENT_GAP_FRAMES = 10
PRINTED_INCIDENT_COUNT = 3
# The peak memory that wait4 reports includes the parent's at the fork, and GNU time is a much smaller parent.
GNU_TIME = Path("/usr/bin/time")

Report = dict[str, Any]
# An element of a report's `missed_runs`.
MissedRun = dict[str, Any]
# The output of udp-reference.
Reference = dict[str, Any]


@dataclass(frozen=True)
class Case:
    scenario: str = "reference"
    aircraft_per_32_cores: int | None = 400
    busy_process_count: int = 0
    environment: dict[str, str] = field(default_factory=dict)
    settings: tuple[str, ...] = ()
    measures_record_commands: bool = False

    def apply_variant(self, variant: str) -> "Case":
        """Adds the space-separated KEY=VALUE pairs of `variant`. An upper-case KEY is an environment variable."""
        pairs = [assignment.partition("=") for assignment in variant.split()]
        environment = {key: value for key, _, value in pairs if key.isupper()}
        settings = tuple("".join(pair) for pair in pairs if pair[0] not in environment)
        return replace(self, environment=self.environment | environment, settings=self.settings + settings)


CASES = {
    "reference": Case(measures_record_commands=True),
    "delayed-bus": Case("delayed-bus"),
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
    directory = ROOT / f"target/baseline-{BASELINE_COMMIT}"
    directory.mkdir(parents=True, exist_ok=True)
    archive = subprocess.run(["git", "archive", BASELINE_COMMIT], cwd=ROOT, check=True, stdout=subprocess.PIPE).stdout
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


def run_reference(aircraft_count: int) -> Reference:
    binary = build_package(ROOT / "benchmarks/udp-reference", "udp-reference")
    arguments = ["--aircraft", str(aircraft_count), "--duration-s", "10", "--pin-cores", str(CORE_COUNT), "--fifo"]
    reference: Reference = json.loads(subprocess.check_output([binary, *arguments]))
    return reference


def read_report(directory: str) -> Report:
    report: Report = json.loads(Path(directory, "report.json").read_text())
    return report


def measure_record_command(binary: Path, name: str, directory: str) -> str:
    command: list[str | Path] = [GNU_TIME, "--format=%e %M", binary, name, directory]
    result = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, check=False)
    if result.returncode not in (0, 1):
        return f"{name} exit {result.returncode}: {result.stderr[-300:]!r}"
    elapsed_s, peak_rss_kib = result.stderr.split()[-2:]
    return f"{name} {elapsed_s} s, peak RSS {int(peak_rss_kib) / 1024:.1f} MiB"


def select_evidence_frames(report: Report) -> list[tuple[int, int]]:
    """Returns the aircraft and frames to explain: the first missed frame and the first violation of the first
    affected aircraft, and the start of the longest run of missed frames."""
    runs = report["missed_runs"]
    selected = []
    for findings in (runs, report["violations"]):
        first_by_aircraft: dict[int, dict[str, Any]] = {}
        for finding in findings:
            first_by_aircraft.setdefault(finding["aircraft"], finding)
        selected += list(first_by_aircraft.values())[:EXPLAINED_AIRCRAFT_COUNT]
    selected += sorted(runs, key=lambda run: -run["count"])[:1]
    return list(dict.fromkeys((finding["aircraft"], finding["frame"]) for finding in selected))


def explain_frame(binary: Path, directory: str, aircraft: int, frame: int) -> str:
    command: list[str | Path] = [binary, "explain", directory, f"--aircraft={aircraft}", f"--frame={frame}"]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout


def list_stalls_ms(binary: Path, directory: str, run: MissedRun) -> list[int]:
    """Returns the durations of the stalls on the aircraft's core around a run of missed frames."""
    export = subprocess.check_output([binary, "export", directory, f"--aircraft={run['aircraft']}"], text=True)
    events = [json.loads(line) for line in export.splitlines() if re.search(r'"event":"(missed|stall)"', line)]
    # A frame in which `actuator:surfaces` was down has no `missed` event.
    missed_ns = next((event["time_ns"] for event in events if event.get("frame") == run["frame"]), None)
    if missed_ns is None:
        return []
    margin_ns = (run["count"] + INCIDENT_GAP_FRAMES) * FRAME_NS
    stalls = (event for event in events if event["event"] == "stall" and abs(event["time_ns"] - missed_ns) < margin_ns)
    return [stall["duration_us"] // 1000 for stall in stalls]


def describe_incidents(binary: Path, directory: str, report: Report) -> list[str]:
    """Groups the missed frames of all aircraft by time, and describes the largest groups."""
    incidents: list[list[MissedRun]] = []
    end_frame = -sys.maxsize
    for run in sorted(report["missed_runs"], key=lambda run: run["frame"]):
        if run["frame"] > end_frame + INCIDENT_GAP_FRAMES:
            incidents.append([])
        incidents[-1].append(run)
        end_frame = max(end_frame, run["frame"] + run["count"])
    incidents.sort(key=lambda runs: -sum(run["count"] for run in runs))
    lines = []
    for runs in incidents[:PRINTED_INCIDENT_COUNT]:
        counts_by_cause: collections.Counter[str] = collections.Counter()
        for run in runs:
            counts_by_cause[run["cause"]] += run["count"]
        aircraft = sorted({run["aircraft"] for run in runs})
        # On one machine, aircraft are assigned to the cores round-robin.
        core_count = len({number % CORE_COUNT for number in aircraft})
        stalls_ms = list_stalls_ms(binary, directory, runs[0])
        lines.append(
            f"1 of {len(incidents)} incidents, frame {runs[0]['frame']}: {dict(counts_by_cause)},"
            f" {len(aircraft)} aircraft {aircraft[:EXPLAINED_AIRCRAFT_COUNT]} on {core_count} cores,"
            f" stalls {stalls_ms} ms"
        )
    return lines


def save_evidence(binary: Path, directory: str, report: Report, report_directory: Path) -> list[str]:
    """Saves report.json and, after a missed frame or a violation, the output of `explain`. Returns summary lines."""
    report_directory.mkdir(parents=True, exist_ok=True)
    report_path = report_directory / f"{time.time_ns()}.json"
    shutil.copy(Path(directory) / "report.json", report_path)
    if not (frames := select_evidence_frames(report)):
        return []
    evidence_path = report_path.with_suffix(".txt")
    evidence_path.write_text("\n".join(explain_frame(binary, directory, *key) for key in frames))
    return [f"evidence in {evidence_path}", *describe_incidents(binary, directory, report)]


def describe_partial_record(binary: Path, directory: str, timeout_s: int) -> str:
    """Returns how far a killed run got, from `gerrow check` on the record that it left."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        command: list[str | Path] = [binary, "check", directory]
        if subprocess.run(command, capture_output=True, check=False, timeout=timeout_s).returncode in (0, 1):
            frames = read_report(directory)["frames"]
            return f"of {frames['total']} frames, its record has {frames['applied']} applied, {frames['missed']} missed"
    return "its record could not be checked"


def run_case(
    binary: Path, case: Case, arguments: list[str], reference: Reference | None, options: argparse.Namespace
) -> tuple[str, Report | None]:
    """Returns the run's summary, and its report if it finished."""
    timeout_s = options.duration_s + options.timeout_margin_s
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
        run_busy_processes(case.busy_process_count),
    ):
        scenario = ROOT / f"scenarios/{case.scenario}.toml"
        command: list[str | Path] = [binary, "run", scenario, "--output-directory", directory, *arguments]
        command += [f"--set={setting}" for setting in (*options.set, *case.settings)]
        environment = os.environ | case.environment
        try:
            result = subprocess.run(
                command, env=environment, capture_output=True, text=True, check=False, timeout=timeout_s
            )
        except subprocess.TimeoutExpired:
            return (f"did not finish in {timeout_s} s; {describe_partial_record(binary, directory, timeout_s)}", None)
        if result.returncode not in (0, 1):
            return f"exit {result.returncode}: {result.stderr[-300:]}", None
        report = read_report(directory)
        report_directory = options.report_directory
        evidence_lines = save_evidence(binary, directory, report, report_directory) if report_directory else []
        parts = describe_report(report, reference)
        parts += re.findall(r"flying after [\d.]+ s|PSS \d+ KiB|without a fault: \d+", result.stdout)
        if case.measures_record_commands:
            parts += [measure_record_command(binary, name, directory) for name in ("check", "export")]
        return "\n  ".join(["; ".join(parts + result.stderr.splitlines()[:3]), *evidence_lines]), report


def describe_report(report: Report, reference: Reference | None) -> list[str]:
    def format_with_ratio(value: float, reference_key: str) -> str:
        return f"{value:.0f}" + (f" ({value / reference[reference_key]:.2f}x)" if reference else "")

    frames, latency, commands = (report["frames"], report["frame_latency_us"], report["commands"])
    uplink = report["uplink_latency_us"]
    return [
        f"violations {len(report['violations'])}",
        (
            f"missed {frames['missed']}/{frames['total']} (stall {frames['missed_host_stall']},"
            f" fault {frames['missed_during_fault']}, run {frames['longest_missed_run']})"
        ),
        f"cpu {format_with_ratio(report['cpu_us_per_aircraft_frame']['total'], 'cpu_us_total')}",
        f"p50 {format_with_ratio(latency['p50'], 'p50_us')} p99.9 {format_with_ratio(latency['p999'], 'p999_us')}",
        f"executed {commands['executed']}/{commands['submitted']}",
        f"uplink p50 {uplink['p50'] / 1000:.1f} p99 {uplink['p99'] / 1000:.1f} ms",
        f"rejoin {report['rejoin_frames']['max']}",
        *(violation["detail"] for violation in report["violations"][:1]),
    ]


def print_table(reports_by_label: dict[str, list[Report | None]]) -> None:
    """Prints a Markdown table with each round's value in each cell, or `failed` for a run without a report."""
    columns = {
        "CPU per aircraft-frame, µs": ("cpu_us_per_aircraft_frame", "total"),
        "p50, µs": ("frame_latency_us", "p50"),
        "p99.9, µs": ("frame_latency_us", "p999"),
        "Missed frames": ("frames", "missed"),
    }
    print(f"\n| Setting | {' | '.join(columns)} |\n{'|---' * (1 + len(columns))}|")
    for label, reports in reports_by_label.items():
        cells = (
            ", ".join(f"{report[section][key]:,.0f}" if report else "failed" for report in reports)
            for section, key in columns.values()
        )
        print(f"| {label} | {' | '.join(cells)} |")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, help="default: all")
    parser.add_argument("--binary", action="append", type=Path, help="a gerrow binary to measure")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration-s", type=int, default=180)
    parser.add_argument("--timeout-margin-s", type=int, default=120, help="a run's timeout, beyond --duration-s")
    parser.add_argument("--report-directory", type=Path, help="keep each report.json, and `explain` of failed frames")
    parser.add_argument("--first-seed", type=int, default=time.time_ns() % 1_000_000, help="default: a new one")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `gerrow run`")
    parser.add_argument(
        "--variant",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="also run each round with these space-separated settings or GERROW_* variables, and print a table",
    )
    parser.add_argument("--no-reference", action="store_true", help="leave out udp-reference and the ratios")
    options = parser.parse_args()
    for variant in options.variant:
        if not re.fullmatch(r"[\w.]+=\S+( +[\w.]+=\S+)*", variant):
            parser.error(f"--variant is {variant!r}; expected space-separated KEY=VALUE pairs")
    if not GNU_TIME.exists():
        parser.error(f"{GNU_TIME} is missing; install GNU time, which measures the peak memory")
    return options


def main() -> None:
    options = parse_options()
    binaries = options.binary or [*([] if options.variant else [build_baseline()]), build_package(ROOT, "gerrow")]
    for name in options.case or CASES:
        case = CASES[name]
        reports_by_label: dict[str, list[Report | None]] = collections.defaultdict(list)
        for seed in range(options.first_seed, options.first_seed + options.rounds):
            arguments = [f"--seed={seed}", f"--duration-s={options.duration_s}"]
            reference = None
            if case.aircraft_per_32_cores:
                aircraft_count = case.aircraft_per_32_cores * CORE_COUNT // 32
                arguments += [f"--aircraft={aircraft_count}", "--scale-rates"]
                if not options.no_reference:
                    reference = run_reference(aircraft_count)
                    print(name, "udp-reference", json.dumps(reference), flush=True)
            for binary, variant in itertools.product(binaries, ["", *options.variant]):
                build = os.path.relpath(binary, ROOT).removesuffix("/release/gerrow")
                summary, report = run_case(binary, case.apply_variant(variant), arguments, reference, options)
                print(name, f"seed {seed}", f"{build} {variant}".rstrip() + ":", summary, flush=True)
                label = f"`{variant}`" if variant else "defaults"
                reports_by_label[f"{build}, {label}" if len(binaries) > 1 else label].append(report)
        if options.variant:
            print_table(reports_by_label)


if __name__ == "__main__":
    main()
