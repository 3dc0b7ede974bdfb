"""Flies two JSBSim transports through the same climb and turn on real processes, one of them under faults.

Exits with 0 if no promise is violated, both aircraft fly the maneuver, and the faulty flight stays within
DEVIATION_BOUNDS of the fault-free one.
"""

import argparse
import csv
import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FRAME_S = 0.02
FAULT_FREE_AIRCRAFT = 0
FAULTY_AIRCRAFT = 1
TURN_AT_S = 2.0
CLIMB_AT_S = 6.0
FIRST_FAULT_AT_S = 3.5
FAULT_CYCLE_S = 12.0
BYZANTINE_MODES = ["wrong_output", "corrupt_state", "equivocate"]

# The two aircraft have different sensor noise, so their flights are not identical.
DEVIATION_BOUNDS = {"altitude_m": 2.0, "heading_deg": 0.5, "airspeed_m_s": 0.5}
FINAL_ERROR_BOUNDS = {"altitude_m": 15.0, "heading_deg": 3.0, "airspeed_m_s": 3.0}
AXIS_LABELS = {"altitude_m": "altitude (m)", "heading_deg": "heading (°)", "airspeed_m_s": "airspeed (m/s)"}

Flight = list[dict[str, float]]


@dataclass(frozen=True)
class Maneuver:
    duration_s: float
    setpoints: dict[str, float]


FULL_MANEUVER = Maneuver(120, {"altitude_m": 3500, "heading_deg": 180, "airspeed_m_s": 150})
SHORT_MANEUVER = Maneuver(28, {"altitude_m": 3060, "heading_deg": 105, "airspeed_m_s": 150})


def plan_faults(duration_s: float) -> list[dict[str, Any]]:
    """Each cycle kills two channels in turn, and then the active controller twice while channel:2 lies."""
    faults: list[dict[str, Any]] = []
    kill = {"kind": "kill", "disk": "empty", "duration_ms": 500}
    for cycle_index in range(int((duration_s - FIRST_FAULT_AT_S) // FAULT_CYCLE_S)):
        start_s = FIRST_FAULT_AT_S + cycle_index * FAULT_CYCLE_S
        mode = BYZANTINE_MODES[cycle_index % len(BYZANTINE_MODES)]
        faults += [
            {**kill, "target": "channel:0", "at_s": start_s},
            {**kill, "target": "channel:1", "at_s": start_s + 2.3},
            {"kind": "byzantine", "mode": mode, "target": "channel:2", "at_s": start_s + 4, "duration_ms": 5000},
            {**kill, "target": "controller:active", "at_s": start_s + 5},
            {**kill, "target": "controller:active", "at_s": start_s + 7.5},
        ]
    return [{**fault, "aircraft": [FAULTY_AIRCRAFT], "overlap": True} for fault in faults]


def format_scenario(maneuver: Maneuver, bridge_address: str) -> str:
    def format_table(header: str, fields: dict[str, Any]) -> str:
        return "\n".join([header, *(f"{key} = {json.dumps(value)}" for key, value in fields.items())])

    tables = [
        format_table("", {"seed": 1, "aircraft": 2, "duration_s": maneuver.duration_s}),
        format_table("[airframe]", {"external": bridge_address}),
    ]
    commands = [(TURN_AT_S, "set-heading", "heading_deg"), (CLIMB_AT_S, "set-altitude", "altitude_m")]
    for at_s, action, name in commands:
        for aircraft in (FAULT_FREE_AIRCRAFT, FAULTY_AIRCRAFT):
            command = {"at_s": at_s, "aircraft": aircraft, "action": action, "value": maneuver.setpoints[name]}
            tables.append(format_table("[[command]]", command))
    tables += [format_table("[[fault]]", fault) for fault in plan_faults(maneuver.duration_s)]
    return "\n\n".join(tables) + "\n"


def fly_scenario(gerrow: Path, model_name: str, maneuver: Maneuver, directory: Path) -> int:
    """Writes `physics.csv` and `run/` into `directory`, and returns the exit code of `gerrow run`."""
    bridge_command = [sys.executable, str(Path(__file__).with_name("bridge.py")), "--listen", "127.0.0.1:0"]
    bridge_command += ["--model", model_name, "--log", str(directory / "physics.csv")]
    with subprocess.Popen(bridge_command, stdout=subprocess.PIPE, text=True) as bridge:
        try:
            announcement = bridge.stdout.readline() if bridge.stdout else ""
            if not announcement.startswith("listening on "):
                raise OSError("the bridge did not start")
            scenario_path = directory / "scenario.toml"
            scenario_path.write_text(format_scenario(maneuver, announcement.split()[-1]))
            return subprocess.call([gerrow, "run", scenario_path, "--output-directory", directory / "run"])
        finally:
            bridge.terminate()


def read_flight(log_path: Path, aircraft: int) -> dict[int, dict[str, float]]:
    """Returns the rows by frame of the scenario.

    The aircraft start flying at different times, so the frames count from the first large aileron deflection: the
    response to the turn command, which precedes every fault.
    """
    with log_path.open(newline="") as log_file:
        all_rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(log_file)]
    rows = [row for row in all_rows if row["aircraft"] == aircraft]
    turn_step = next((row["step"] for row in rows if row["aileron"] > 0.3), None)
    if turn_step is None:
        sys.exit(f"FAILED: aircraft {aircraft} never began the turn")
    return {int(row["step"] - turn_step + TURN_AT_S / FRAME_S): row for row in rows}


def check_bound(label: str, value: float, bound: float) -> bool:
    is_within_bound = value <= bound
    print(f"{label:<44}{value:8.3f}  at most {bound:<6}{'ok' if is_within_bound else 'FAILED'}")
    return is_within_bound


def check_flights(maneuver: Maneuver, fault_free: Flight, faulty: Flight, report: dict[str, Any]) -> bool:
    results = [
        check_bound("faults not injected", len(plan_faults(maneuver.duration_s)) - report["faults_injected"], 0),
        check_bound("share of frames not compared", 1 - len(faulty) * FRAME_S / maneuver.duration_s, 0.1),
    ]
    for name, setpoint in maneuver.setpoints.items():
        deviation = max(abs(first[name] - second[name]) for first, second in zip(fault_free, faulty, strict=True))
        final_error = max(abs(flight[-1][name] - setpoint) for flight in (fault_free, faulty))
        results.append(check_bound(f"{name}: deviation from fault-free flight", deviation, DEVIATION_BOUNDS[name]))
        results.append(check_bound(f"{name}: final error", final_error, FINAL_ERROR_BOUNDS[name]))
    return all(results)


def draw_plot(path: Path, title: str, maneuver: Maneuver, frames: list[int], flights: list[Flight]) -> None:
    from matplotlib.figure import Figure

    times_s = [frame * FRAME_S for frame in frames]
    figure = Figure(figsize=(11, 7), layout="constrained")
    figure.suptitle(title)
    rows = figure.subplots(4, 2, sharex=True, height_ratios=[3, 3, 3, 1.6], squeeze=False)
    for (value_axes, deviation_axes), (name, label) in zip(rows, AXIS_LABELS.items(), strict=False):
        fault_free, faulty = ([row[name] for row in flight] for flight in flights)
        value_axes.plot(times_s, fault_free, color="0.75", linewidth=5, label="fault-free")
        value_axes.plot(times_s, faulty, color="tab:blue", linewidth=1.2, label="under faults")
        value_axes.set_ylabel(label)
        deviations = [second - first for first, second in zip(fault_free, faulty, strict=True)]
        deviation_axes.plot(times_s, deviations, color="tab:blue", linewidth=1.2)
        for sign in (-1, 1):
            deviation_axes.axhline(sign * DEVIATION_BOUNDS[name], color="0.4", linestyle="--", linewidth=1)
    rows[0][0].legend(loc="lower right")
    rows[0][0].set_title("flight", fontsize="medium")
    rows[0][1].set_title("difference, and its bound", fontsize="medium")
    for axes in rows[-1]:
        for fault in plan_faults(maneuver.duration_s):
            is_kill = fault["kind"] == "kill"
            label = f"{fault['target'].split(':')[0]} {'killed' if is_kill else 'lies'}"
            axes.barh(label, fault["duration_ms"] / 1000, left=fault["at_s"], color="tab:red" if is_kill else "orange")
        axes.set_xlabel("time (s)")
    rows[-1][1].tick_params(labelleft=False)
    figure.savefig(path, dpi=100)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gerrow", type=Path, default="target/release/gerrow", help="the program to run")
    parser.add_argument("--model", default="B747", help="B747 or MD11")
    parser.add_argument("--short", action="store_true", help="a smaller maneuver, of 28 s in place of 120 s")
    parser.add_argument("--plot", type=Path, help="image file to write; needs matplotlib")
    arguments = parser.parse_args()
    maneuver = SHORT_MANEUVER if arguments.short else FULL_MANEUVER

    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        try:
            exit_code = fly_scenario(arguments.gerrow, arguments.model, maneuver, directory)
        except OSError as error:
            parser.error(str(error))
        if exit_code != 0:
            return exit_code
        report = json.loads((directory / "run" / "report.json").read_text())
        logs = [read_flight(directory / "physics.csv", number) for number in (FAULT_FREE_AIRCRAFT, FAULTY_AIRCRAFT)]

    frames = [frame for frame in range(int(maneuver.duration_s / FRAME_S)) if all(frame in log for log in logs)]
    fault_free, faulty = ([log[frame] for frame in frames] for log in logs)
    if arguments.plot:
        title = (
            f"JSBSim {arguments.model}: {report['faults_injected']} faults, {report['frames']['missed']} missed frames"
        )
        draw_plot(arguments.plot, title, maneuver, frames, [fault_free, faulty])
    return 0 if check_flights(maneuver, fault_free, faulty, report) else 1


if __name__ == "__main__":
    sys.exit(main())
