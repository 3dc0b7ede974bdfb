"""One aircraft's exported events, indexed for the checks, and the faults that it met."""

import bisect
import json
import subprocess
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

Json = dict[str, Any]

MILLISECOND_NS = 1_000_000
SECOND_NS = 1_000_000_000
FRAME_NS = 20 * MILLISECOND_NS
END_OF_TIME_NS = 2**63
RECOVERY_NS = 50 * FRAME_NS
# After its start, a gateway whose journal may be stale holds requests for this long.
GATEWAY_HOLD_NS = 5 * SECOND_NS

CHANNELS = ("channel:0", "channel:1", "channel:2")
CONTROLLERS = ("controller:0", "controller:1")
SENSORS = ("sensor:0", "sensor:1", "sensor:2")
SURFACES = "actuator:surfaces"
GATEWAY = "gateway"
AIRFRAME = "airframe"
# Labels tell apart the processes that share a name. As in `fault` events, the first of each keeps the name.
LANES = (SURFACES, "lane:1", "lane:2")
GATEWAYS = (GATEWAY, *(f"gateway:{index}" for index in range(1, 6)))
MAX_REPLICA_COUNT = 3
ACTUATOR_OF_ACTION = {
    "set-altitude": SURFACES,
    "set-heading": SURFACES,
    "set-airspeed": SURFACES,
    "set-route": SURFACES,
    "release-cargo": "actuator:cargo",
    "restart-engine": "actuator:engine",
    "cut-fuel-valve": "actuator:fuel",
}
DISCRETE_ACTUATORS = ("actuator:cargo", "actuator:engine", "actuator:fuel")


@dataclass(frozen=True)
class Violation:
    """`clause` is a row of docs/promise-check.md. A stall of the host can cause one that `depends_on_timing`.

    The `timeline` is printed. The longer `excerpt` of the evidence goes only to a file.
    """

    clause: str
    aircraft: int | None
    detail: str
    depends_on_timing: bool = False
    timeline: str = ""
    excerpt: str = ""


@dataclass(frozen=True)
class Fault:
    """`mode` is the disk of a kill, or the mode of a Byzantine fault. Times are on the host's monotonic clock."""

    aircraft: int
    target: str
    kind: str
    mode: str | None
    start_ns: int
    end_ns: int
    # Its machine also lost /dev/shm.
    is_reboot: bool = False


def get_time_ns(event: Json) -> int:
    return int(event["time_ns"])


def get_label(name: str, lane: int | None) -> str:
    return LANES[lane or 0] if name == SURFACES else name


def list_host_directories(directory: Path) -> list[str]:
    return [str(path) for path in sorted(path.parent for path in directory.glob("*/record")) or [directory]]


def export_events(binary: str, directory: Path, aircraft: int) -> list[Json]:
    command = [binary, "export", *list_host_directories(directory), "--aircraft", str(aircraft)]
    return [json.loads(line) for line in subprocess.run(command, check=True, capture_output=True).stdout.splitlines()]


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


def find_quorum_events(events: list[Json], quorum: int) -> Iterator[Json]:
    """Yields each event with which `quorum` distinct processes have named one record."""
    labels: dict[tuple[object, ...], set[str]] = defaultdict(set)
    for event in events:
        named = labels[event["frame"], event["digest"], event["parent"], *event["output"]]
        if event["label"] not in named:
            named.add(event["label"])
            if len(named) == quorum:
                yield event


class Flight:
    """`has_good_links` says that the links meet the conditions under which the timing clauses are promised.

    An *output* is the `applied` event that gives its record a majority of the lanes' devices, and moves the surface.
    """

    def __init__(
        self,
        aircraft: int,
        events: list[Json],
        faults: Iterable[Fault],
        gateway_count: int = 1,
        has_good_links: bool = True,
        has_reached_physics: Callable[[Json], bool] | None = None,
    ) -> None:
        self.aircraft = aircraft
        self.events = events
        self.has_good_links = has_good_links
        self.has_reached_physics = has_reached_physics
        # Whether clients send more commands at once than their time to live permits.
        self.has_bursts = False
        self.by_name: dict[str, list[Json]] = defaultdict(list)
        self.by_id: dict[tuple[str, str], list[Json]] = defaultdict(list)
        self.by_frame: dict[tuple[str, int], list[Json]] = defaultdict(list)
        # The export aligns hosts by frame time, but here they all share one clock.
        for event in sorted(events, key=get_time_ns):
            event["label"] = get_label(event["process"], event.get("lane"))
            self.by_name[event["event"]].append(event)
            if "id" in event:
                self.by_id[event["event"], event["id"]].append(event)
            elif "frame" in event:
                self.by_frame[event["event"], event["frame"]].append(event)
        self.faults = [fault for fault in faults if fault.aircraft == aircraft]
        self.faults += pair_fault_events(self.by_name["fault"])
        self.disk_losses = [fault for fault in self.faults if fault.mode in ("stale", "empty", "damaged")]
        self.gateways = GATEWAYS[:gateway_count]
        self.replica_groups = [
            self.gateways[index : index + MAX_REPLICA_COUNT] for index in range(0, gateway_count, MAX_REPLICA_COUNT)
        ]
        self.lanes = LANES if any(event.get("lane") for event in self.by_name["started"]) else LANES[:1]
        self.majority_outputs = self.find_majority_outputs()
        self.outputs = list(filter(self.has_moved_surface, self.majority_outputs))
        self.output_frames = [event["frame"] for event in self.outputs]
        for output in self.outputs:
            self.by_frame["output", output["frame"]].append(output)
        self.records = self.find_certified_records()
        discrete_executions = [event for event in self.by_name["executed"] if event["process"] != SURFACES]
        self.set_executions(discrete_executions + self.find_setpoint_executions())

    def find_majority_outputs(self) -> list[Json]:
        """Gives each `applied` event its `arrival_ns` at the device."""
        arrivals = {
            (e["lane"], e["frame"]): e for e in self.by_name["output_accepted"] + self.by_name["output_discarded"]
        }
        accepted = []
        for event in self.by_name["applied"]:
            arrival = arrivals.get((event["lane"], event["frame"]))
            if arrival["event"] == "output_accepted" if arrival else self.has_arrived_unrecorded(event):
                accepted.append(event)
                event["arrival_ns"] = (arrival or event)["time_ns"]
        accepted.sort(key=lambda event: event["arrival_ns"])
        return list(find_quorum_events(accepted, len(self.lanes) // 2 + 1))

    def has_moved_surface(self, output: Json) -> bool:
        """A kill of the airframe can destroy the event of a move, which the physics or the next epoch then shows."""
        if self.has_move_event(output) or not self.by_name["epoch_began"]:
            return True
        time_ns = output["time_ns"]
        kills = [fault for fault in self.faults if (fault.target, fault.kind) == (AIRFRAME, "kill")]
        if not any(kill.start_ns - RECOVERY_NS < time_ns < kill.end_ns for kill in kills):
            return False
        is_remembered = any(
            event["digest"] == output["digest"] for event in self.by_frame["epoch_began", output["frame"]]
        )
        return is_remembered or bool(self.has_reached_physics and self.has_reached_physics(output))

    def has_move_event(self, applied: Json) -> bool:
        return any(move["digest"] == applied["digest"] for move in self.by_frame["surface_moved", applied["frame"]])

    def has_arrived_unrecorded(self, applied: Json) -> bool:
        """A lane records an output before it drives its device, so a kill can come between the two."""
        kills = [fault for fault in self.faults if (fault.target, fault.kind) == (applied["label"], "kill")]
        is_killed = any(kill.start_ns - FRAME_NS < applied["time_ns"] < kill.end_ns for kill in kills)
        return not is_killed or self.has_move_event(applied)

    def find_certified_records(self) -> dict[str, Json]:
        """Returns the second channel's vote by digest."""
        return {vote["digest"]: vote for vote in find_quorum_events(self.by_name["vote"], 2)}

    def iterate_ancestry(self, digest: str) -> Iterator[Json]:
        """Yields the record and its ancestors, newest first."""
        frame = None
        while (record := self.records.get(digest)) and (frame is None or record["frame"] < frame):
            yield record
            digest, frame = record["parent"], record["frame"]

    def find_setpoint_executions(self) -> list[Json]:
        """A setpoint executes if its record or a descendant is an output, whatever the lanes report."""
        executions, visited = [], set()
        for output in self.outputs:
            for record in self.iterate_ancestry(output["digest"]):
                if record["digest"] in visited:
                    break
                visited.add(record["digest"])
                if command := record["inputs"]["command"]:
                    times = {"time_ns": record["time_ns"], "output_ns": output["time_ns"]}
                    executions.append({"id": command["id"], "process": SURFACES, "frame": record["frame"], **times})
        return executions

    def set_executions(self, executions: list[Json]) -> None:
        self.executions = sorted(executions, key=get_time_ns)
        self.executions_by_id: dict[str, list[Json]] = defaultdict(list)
        for execution in self.executions:
            self.executions_by_id[execution["id"]].append(execution)

    def report_violation(self, clause: str, detail: str, depends_on_timing: bool = False) -> Violation:
        return Violation(clause, self.aircraft, detail, depends_on_timing)

    def get_frame_start_ns(self, frame: int) -> int:
        """Returns the host's time at the boundary of `frame`, extrapolated from the latest output up to it."""
        applied = self.outputs[max(bisect.bisect_right(self.output_frames, frame) - 1, 0)]
        return int(applied["time_ns"] - applied["offset_us"] * 1000 + (frame - applied["frame"]) * FRAME_NS)

    def is_on_one_host(self) -> bool:
        return len({event["host"] for event in self.by_name["started"]}) == 1

    def list_faults(self, start_ns: int, end_ns: int) -> list[Fault]:
        """Returns the faults that overlap the interval, or that ended less than 50 frames before it."""
        return [fault for fault in self.faults if fault.start_ns <= end_ns and start_ns <= fault.end_ns + RECOVERY_NS]

    def has_fault(self, process: str, kind: str, time_ns: int) -> bool:
        # A fault's events can be recorded up to a frame after it takes effect.
        faults = self.list_faults(time_ns, time_ns + FRAME_NS)
        return any(fault.target == process and fault.kind == kind for fault in faults)

    def is_liveness_promised(self, start_ns: int, end_ns: int, needed_processes: Iterable[str]) -> bool:
        """Returns whether two channels, a controller, two sensors and `needed_processes` had no fault.

        The lanes and the gateway need a majority.
        """
        faults = self.list_faults(start_ns, end_ns)
        targets = {fault.target for fault in faults}
        groups_by_name: dict[str, list[tuple[str, ...]]] = {SURFACES: [self.lanes], GATEWAY: self.replica_groups}
        groups = [group for name in needed_processes for group in groups_by_name.get(name, [(name,)])]
        return (
            self.has_good_links
            and all(len(targets.intersection(group)) <= 1 for group in (CHANNELS, CONTROLLERS, SENSORS))
            and len({fault.target for fault in faults if fault.kind == "byzantine"}) <= 1
            and all(len(targets.intersection(group)) <= len(group) // 2 for group in (*groups, (AIRFRAME,)))
        )

    def list_lost_disks(self, start_ns: int, end_ns: int) -> set[str]:
        """Returns the processes that restarted on a stale, empty or damaged disk in the interval."""
        return {fault.target for fault in self.disk_losses if fault.start_ns <= end_ns and start_ns <= fault.end_ns}

    def list_journal_losses(self, start_ns: int, end_ns: int) -> list[Fault]:
        """Returns the faults in the interval in which a majority of the gateway's replicas lost their disks."""
        return [
            fault
            for fault in self.disk_losses
            if fault.target in self.gateways and fault.start_ns <= end_ns and start_ns <= fault.end_ns
            if self.is_replica_majority(self.list_lost_disks(fault.start_ns - RECOVERY_NS, fault.end_ns))
        ]

    def is_replica_majority(self, labels: set[str]) -> bool:
        return any(len(labels.intersection(group)) > len(group) // 2 for group in self.replica_groups)

    def has_transfer(self, start_ns: int, end_ns: int) -> bool:
        return any(fault.kind == "transfer" for fault in self.list_faults(start_ns, end_ns))

    def list_binding_channels(self, command_id: str, frame: int, until_ns: int) -> set[str]:
        bindings = self.by_id["bound", command_id]
        return {event["process"] for event in bindings if event["frame"] == frame and event["time_ns"] <= until_ns}
