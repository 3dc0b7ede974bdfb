"""Checks the directory of a `gerrow run`, and compares its report.json with counts taken from the export."""

import json
import re
import subprocess
import tomllib
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from promise_check.commands import (
    Command,
    check_idle_standby,
    check_outcomes,
    check_recorded_commands,
    read_client_events,
)
from promise_check.flight import MILLISECOND_NS, Flight, Json, Violation, export_events, list_host_directories
from promise_check.formats import check_event_formats, check_report_format
from promise_check.frames import check_frames

MAXIMUM_FIELDS = ("frames.longest_missed_run", "frame_latency_us.max")
MAX_EXPLAINED_COUNT = 12


def has_good_links(conditions: Json) -> bool:
    bus, ground_link = conditions["bus"], conditions["ground_link"]
    return bus["delay_ms"] + bus["jitter_ms"] <= 4 and all(
        link["loss"] + link["corrupt"] <= 0.01 and link["loss_burst_ms"] == 0 for link in (bus, ground_link)
    )


def get_latency_us(output: Json) -> int:
    return int(output["offset_us"] + (output["arrival_ns"] - output["time_ns"]) // 1000)


def count_report_fields(flight: Flight, commands: list[Command]) -> Counter[str]:
    counts: Counter[str] = Counter()
    (window,) = flight.by_name["window"]
    missed_run = 0
    for frame in range(window["first_frame"], window["first_frame"] + window["frame_count"]):
        outputs = flight.by_frame["output", frame]
        missed_run = 0 if outputs else missed_run + 1
        counts["frames.total"] += 1
        counts["frames.applied"] += len(outputs)
        counts["frames.missed"] += not outputs
        counts["frames.lane_missed"] += len(flight.lanes) - sum(
            "arrival_ns" in e for e in flight.by_frame["applied", frame]
        )
        counts["frames.longest_missed_run"] = max(counts["frames.longest_missed_run"], missed_run)
        counts["frame_latency_us.max"] = max([counts["frame_latency_us.max"], *map(get_latency_us, outputs)])
    for command in commands:
        last_state = command.observations[-1].state if command.observations else None
        counts["commands.submitted"] += 1
        counts["commands.executed"] += bool(flight.executions_by_id[command.id])
        counts["commands.acknowledged"] += bool(flight.by_id["acknowledged", command.id])
        for state in ("refused", "lost", "unknown"):
            counts[f"commands.{state}"] += last_state == state
    lies = [fault for fault in flight.faults if fault.kind == "byzantine"]
    counts["switchovers"] = sum(
        not any(lie.target == event["process"] and lie.start_ns <= event["time_ns"] <= lie.end_ns for lie in lies)
        for event in flight.by_name["switchover"]
    )
    return counts


def check_report(report: Json, counts: Counter[str], lost_ids: set[str]) -> Iterator[Violation]:
    yield from check_report_format(report)
    for name, count in counts.items():
        table, _, key = name.rpartition(".")
        if (value := (report[table] if table else report)[key]) != count:
            yield Violation("report.counts", None, f"{name} is {value}, but the export gives {count}")
    if set(report["commands"]["lost_ids"]) != lost_ids:
        yield Violation("report.counts", None, f"commands.lost_ids differs from the export's {sorted(lost_ids)}")


def check_product_verdicts(binary: str, directory: Path, has_disk_faults: bool = False) -> Iterator[Violation]:
    """`replay` is the only public way to recompute the law. `check` is a second opinion on everything else."""
    for subcommand, clause in (("replay", "P1.law"), ("check", "report.verdict")):
        result = subprocess.run([binary, subcommand, *list_host_directories(directory)], capture_output=True, text=True)
        is_record_only = re.findall(r"^(\w+) +VIOLATED", result.stdout, re.MULTILINE) == ["record"]
        if result.returncode != 0 and not (has_disk_faults and is_record_only):
            findings = re.findall(r"^(?:P[1-5]|record): .*", result.stdout, re.MULTILINE)
            detail = (
                f"`gerrow {subcommand}` exited with {result.returncode}: {findings or result.stdout}{result.stderr}"
            )
            yield Violation(clause, None, detail)


def list_product_violations(binary: str, directory: Path, has_disk_faults: bool) -> list[Violation]:
    """Returns the violations in the report of `gerrow check`, with the output of `gerrow explain` as each excerpt."""
    hosts = list_host_directories(directory)
    if not (path := Path(hosts[0]) / "report.json").exists():
        return []
    violations = []
    entries = json.loads(path.read_text())["violations"]
    for entry in [entry for entry in entries if not (has_disk_faults and entry["promise"] == "record")][
        :MAX_EXPLAINED_COUNT
    ]:
        selections = [[f"--aircraft={entry['aircraft']}", f"--frame={entry['frame']}"]]
        selections += [[f"--command={command_id}"] for command_id in re.findall("command `(.*?)`", entry["detail"])]
        commands = [[binary, "explain", *hosts, *selection] for selection in reversed(selections)]
        excerpt = "".join(subprocess.run(command, capture_output=True, text=True).stdout for command in commands)
        detail = f"{entry['promise']} in frame {entry['frame']}: {entry['detail']}"
        violations.append(Violation(f"report.verdict.{entry['promise']}", entry["aircraft"], detail, excerpt=excerpt))
    return violations


def check_run_directory(binary: str, directory: Path) -> Iterator[Violation]:
    manifest = json.loads((directory / "record" / "manifest.json").read_text())
    report = json.loads((directory / "report.json").read_text())
    conditions = manifest["conditions"]
    ttl_ns = conditions["ttl_ms"] * MILLISECOND_NS
    totals: Counter[str] = Counter()
    lost_ids: set[str] = set()
    for aircraft in range(manifest["aircraft_count"]):
        flight = Flight(aircraft, export_events(binary, directory, aircraft), [], 1, has_good_links(conditions))
        commands = read_client_events(flight, ttl_ns)
        yield from check_event_formats(flight)
        yield from check_frames(flight)
        yield from check_outcomes(flight, commands)
        yield from check_recorded_commands(flight, commands)
        if not flight.faults and not any(conditions["bus"].values()):
            yield from check_idle_standby(flight)
        for name, count in count_report_fields(flight, commands).items():
            totals[name] = max(totals[name], count) if name in MAXIMUM_FIELDS else totals[name] + count
        lost_ids |= {c.id for c in commands if c.observations and c.observations[-1].state == "lost"}
    yield from check_report(report, totals, lost_ids)
    yield from check_product_verdicts(binary, directory)


def run_scenario(binary: str, scenario: Path, directory: Path, max_aircraft_count: int) -> Iterator[Violation]:
    values = tomllib.loads(scenario.read_text())
    aircraft_count = min(values["aircraft"], max_aircraft_count)
    command = [binary, "run", str(scenario), "--output-directory", str(directory)]
    command += ["--aircraft", str(aircraft_count), "--scale-rates"]
    exit_code = subprocess.run(command, stdout=subprocess.DEVNULL).returncode
    if exit_code not in (0, 1):
        yield Violation("report.verdict", None, f"`gerrow run` exited with {exit_code}")
        return
    report = json.loads((directory / "report.json").read_text())
    if exit_code != bool(report["violations"]):
        yield Violation("report.verdict", None, f"exit code {exit_code} with {len(report['violations'])} violations")
    frame_count = aircraft_count * values["duration_s"] * 50
    if abs(report["frames"]["total"] - frame_count) > aircraft_count:
        yield Violation("report.counts", None, f"frames.total is {report['frames']['total']}, expected {frame_count}")
    yield from check_run_directory(binary, directory)


def simulate_scenario(binary: str, scenario: Path, directory: Path) -> Iterator[Violation]:
    """Virtual time has no stalls, so one missed frame is a violation here, and not a timing overrun."""
    command = [binary, "sim", str(scenario), "--output-directory", str(directory)]
    if (exit_code := subprocess.run(command, stdout=subprocess.DEVNULL).returncode) != 0:
        yield Violation("report.verdict", None, f"`gerrow sim` exited with {exit_code}")
    if exit_code in (0, 1):
        for violation in check_run_directory(binary, directory):
            yield replace(violation, depends_on_timing=False)
