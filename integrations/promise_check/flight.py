"""One aircraft's exported events, indexed for the checks, and the faults that it met."""

import bisect
import json
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

Json = dict[str, Any]

MILLISECOND_NS = 1_000_000
SECOND_NS = 1_000_000_000
FRAME_NS = 20 * MILLISECOND_NS
END_OF_TIME_NS = 2**63
RECOVERY_NS = 50 * FRAME_NS

CHANNELS = ("channel:0", "channel:1", "channel:2")
CONTROLLERS = ("controller:0", "controller:1")
SENSORS = ("sensor:0", "sensor:1", "sensor:2")
SURFACES = "actuator:surfaces"
GATEWAY = "gateway"
ACTUATOR_OF_ACTION = {
    "set-altitude": SURFACES,
    "set-heading": SURFACES,
    "set-airspeed": SURFACES,
    "release-cargo": "actuator:cargo",
    "restart-engine": "actuator:engine",
    "cut-fuel-valve": "actuator:fuel",
}
ACTUATORS = tuple(dict.fromkeys(ACTUATOR_OF_ACTION.values()))
PROCESSES = CHANNELS + CONTROLLERS + SENSORS + ACTUATORS


@dataclass(frozen=True)
class Violation:
    """`clause` is a row of docs/promise-check.md. A stall of the host can cause one that `depends_on_timing`."""

    clause: str
    aircraft: int | None
    detail: str
    depends_on_timing: bool = False


@dataclass(frozen=True)
class Fault:
    """`mode` is the disk of a kill, or the mode of a Byzantine fault. Times are on the host's monotonic clock."""

    aircraft: int
    target: str
    kind: str
    mode: str | None
    start_ns: int
    end_ns: int


def list_host_directories(directory: Path) -> list[str]:
    return [str(path) for path in sorted(directory.glob("host-*")) or [directory]]


def export_events(binary: str, directory: Path, aircraft: int) -> list[Json]:
    command = [binary, "export", *list_host_directories(directory), "--aircraft", str(aircraft)]
    return [
        json.loads(line) for line in subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    ]


def pair_fault_events(events: Iterable[Json]) -> list[Fault]:
    faults: list[Fault] = []
    open_indexes: dict[tuple[str, str, int], list[int]] = defaultdict(list)
    for event in events:
        indexes = open_indexes[event["target"], event["kind"], event["entry"]]
        if event["phase"] == "start":
            indexes.append(len(faults))
            identity = (event["aircraft"], event["target"], event["kind"], event["mode"])
            faults.append(Fault(*identity, event["time_ns"], END_OF_TIME_NS))
        elif indexes:
            index = indexes.pop(0)
            faults[index] = replace(faults[index], end_ns=event["time_ns"])
    return faults


class Flight:
    """`has_good_links` says that the links meet the conditions under which the timing clauses are promised."""

    def __init__(self, aircraft: int, events: list[Json], faults: Iterable[Fault], has_good_links: bool) -> None:
        self.aircraft = aircraft
        self.events = events
        self.has_good_links = has_good_links
        self.by_name: dict[str, list[Json]] = defaultdict(list)
        self.by_id: dict[tuple[str, str], list[Json]] = defaultdict(list)
        self.by_frame: dict[tuple[str, int], list[Json]] = defaultdict(list)
        for event in events:
            self.by_name[event["event"]].append(event)
            if "id" in event:
                self.by_id[event["event"], event["id"]].append(event)
            elif "frame" in event:
                self.by_frame[event["event"], event["frame"]].append(event)
        self.faults = [fault for fault in faults if fault.aircraft == aircraft]
        self.faults += pair_fault_events(self.by_name["fault"])
        self.applied = self.by_name["applied"]
        self.applied_frames = [event["frame"] for event in self.applied]

    def report_violation(self, clause: str, detail: str, depends_on_timing: bool = False) -> Violation:
        return Violation(clause, self.aircraft, detail, depends_on_timing)

    def get_frame_start_ns(self, frame: int) -> int:
        """Returns the host's time at the boundary of `frame`, extrapolated from the latest output up to it."""
        applied = self.applied[max(bisect.bisect_right(self.applied_frames, frame) - 1, 0)]
        return int(applied["time_ns"] - applied["offset_us"] * 1000 + (frame - applied["frame"]) * FRAME_NS)

    def list_faults(self, start_ns: int, end_ns: int) -> list[Fault]:
        """Returns the faults that overlap the interval, or that ended less than 50 frames before it."""
        return [fault for fault in self.faults if fault.start_ns <= end_ns and start_ns <= fault.end_ns + RECOVERY_NS]

    def has_fault(self, process: str, kind: str, time_ns: int) -> bool:
        # A fault's events can be recorded up to a frame after it takes effect.
        faults = self.list_faults(time_ns, time_ns + FRAME_NS)
        return any(fault.target == process and fault.kind == kind for fault in faults)

    def is_liveness_promised(self, start_ns: int, end_ns: int, needed_processes: Iterable[str]) -> bool:
        """Returns whether two channels, a controller, two sensors and `needed_processes` had no fault."""
        faults = self.list_faults(start_ns, end_ns)
        targets = {fault.target for fault in faults}
        return (
            self.has_good_links
            and all(len(targets.intersection(group)) <= 1 for group in (CHANNELS, CONTROLLERS, SENSORS))
            and len({fault.target for fault in faults if fault.kind == "byzantine"}) <= 1
            and targets.isdisjoint(needed_processes)
        )

    def has_lost_disks(self, processes: Iterable[str], start_ns: int, end_ns: int) -> bool:
        """Returns whether each of `processes` restarted on a stale or empty disk in the interval."""
        return set(processes) <= {
            fault.target
            for fault in self.faults
            if fault.mode in ("stale", "empty") and fault.start_ns <= end_ns and start_ns <= fault.end_ns
        }

    def list_binding_channels(self, command_id: str, frame: int, until_ns: int) -> set[str]:
        bindings = self.by_id["bound", command_id]
        return {event["process"] for event in bindings if event["frame"] == frame and event["time_ns"] <= until_ns}
