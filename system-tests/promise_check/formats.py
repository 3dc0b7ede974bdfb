"""The names and types that outside scripts rely on: exported events, commands, the status and report.json."""

import re
from collections.abc import Iterator
from typing import Any

from promise_check.flight import (
    CHANNELS,
    CONTROLLERS,
    DISCRETE_ACTUATORS,
    LANES,
    SENSORS,
    Flight,
    Json,
    Violation,
    get_label,
)

Fields = dict[str, Any]

NUMBER = int | float
STATES = ("queued", "sent", "bound", "executed", "refused", "lost", "failed", "unknown")
PROCESSES_BUT_LANES = CHANNELS + CONTROLLERS + SENSORS + DISCRETE_ACTUATORS
MODES = ("starting", "flying", "safe_state", "unreachable", "connecting")

COMMON_FIELDS: Fields = {"event": str, "aircraft": int, "process": str, "host": int, "time_ns": int}
FRAME: Fields = {"frame": int}
RECORD: Fields = FRAME | {"digest": str, "parent": str, "output": list}
OUTCOME: Fields = {"id": str, "reason": str}
# Each event's writer, as a prefix of `process`, and its further fields.
EVENT_FORMATS: dict[str, tuple[str, Fields]] = {
    "sample": ("sensor:", FRAME | {"values": list}),
    "vote": ("channel:", RECORD | {"round": int, "inputs": dict, "version": int | None}),
    "applied": ("actuator:surfaces", RECORD | {"lane": int, "controller": int, "offset_us": int}),
    "missed": ("actuator:surfaces", FRAME | {"lane": int}),
    "safe_state": ("actuator:surfaces", FRAME | {"entered": bool}),
    "surface_moved": ("airframe", FRAME | {"epoch": int}),
    "epoch_began": ("airframe", FRAME | {"epoch": int, "cause": str}),
    "submitted": ("client", {"id": str, "action": str, "value": NUMBER | None, "order": int}),
    "bound": ("channel:", FRAME | {"id": str}),
    "acknowledged": ("client", FRAME | {"id": str}),
    "executed": ("actuator:", FRAME | {"id": str}),
    "refused": ("client", OUTCOME),
    "lost": ("client", OUTCOME),
    "unknown": ("client", OUTCOME),
    "started": ("", {"pid": int}),
    "clock": ("", {"frame_time_ns": int}),
    "sent": ("controller:", FRAME),
    "confirmed": ("controller:", FRAME),
    "switchover": ("", FRAME | {"subject": str}),
    "excluded": ("", FRAME | {"subject": str}),
    "readmitted": ("", FRAME | {"subject": str}),
    "fault": ("runner", {"kind": str, "mode": str | None, "target": str, "phase": str}),
}
COMMAND_FIELDS: Fields = {
    "id": str,
    "aircraft": int,
    "action": str,
    "state": str,
    "bound_frame": int | None,
    "executed_frame": int | None,
    "reason": str | None,
}
REPORT_NUMBERS = {
    "": "process_count healthy_channels_excluded switchovers faults_injected faults_skipped",
    "frames": "total applied missed missed_unavoidable missed_host_stall unchecked longest_missed_run safe_state",
    "frame_latency_us": "p50 p99 p999 max",
    "commands": "submitted acknowledged executed refused lost unknown executed_twice "
    "first_binding_to_execution_frames_max duplicates_suppressed",
    "uplink_latency_us": "p50 p99 max",
    "rejoin_frames": "max",
    "datagrams": "sent dropped",
    "cpu_us_per_aircraft_frame": "computers total",
}


def list_invalid_fields(value: Json, fields: Fields) -> list[str]:
    return [name for name, kind in fields.items() if name not in value or not isinstance(value[name], kind)]


def check_event_formats(flight: Flight) -> Iterator[Violation]:
    latest_time_ns: dict[tuple[int, str], int] = {}
    for event in flight.events:
        writer, fields = EVENT_FORMATS.get(event["event"], ("", {}))
        if invalid_fields := list_invalid_fields(event, COMMON_FIELDS | fields):
            yield flight.report_violation("format.event", f"{invalid_fields} missing or mistyped in {event}")
        elif not event["process"].startswith(writer) or event["aircraft"] != flight.aircraft:
            yield flight.report_violation("format.event", f"wrong process or aircraft in {event}")
        elif "digest" in fields and not re.fullmatch("[0-9a-f]+", event["digest"] + event["parent"]):
            yield flight.report_violation("format.event", f"digest or parent is not hexadecimal in {event}")
        elif event["time_ns"] < latest_time_ns.get((event["host"], event["label"]), 0):
            yield flight.report_violation("format.event", f"time_ns decreases at {event}")
        else:
            latest_time_ns[event["host"], event["label"]] = event["time_ns"]
    if silent_processes := {*PROCESSES_BUT_LANES, *flight.lanes} - {e["label"] for e in flight.by_name["started"]}:
        yield flight.report_violation("format.event", f"no `started` event from {sorted(silent_processes)}")
    for event in flight.by_name["gap"]:
        yield flight.report_violation("format.event", f"the record is incomplete: {event}")


def is_valid_command(command: Json) -> bool:
    return not list_invalid_fields(command, COMMAND_FIELDS) and command["state"] in STATES


def is_valid_status(aircraft: Json, lane_count: int) -> bool:
    if list_invalid_fields(aircraft, {"number": int, "mode": str, "frame": int | None, "processes": list}):
        return False
    fields: Fields = {"name": str, "pid": int | None, "health": str, "active": bool}
    processes = aircraft["processes"]
    return (
        aircraft["mode"] in MODES
        and not any(list_invalid_fields(process, fields) for process in processes)
        and sorted(get_label(process["name"], process.get("lane")) for process in processes)
        == sorted(PROCESSES_BUT_LANES + LANES[:lane_count])
    )


def check_report_format(report: Json) -> Iterator[Violation]:
    for table, names in REPORT_NUMBERS.items():
        values = report.get(table, {}) if table else report
        for name in list_invalid_fields(values, dict.fromkeys(names.split(), NUMBER)):
            yield Violation("format.report", None, f"{table}.{name} is {values.get(name)!r}, expected a number")
    for violation in report["violations"]:
        if not {"promise", "aircraft", "frame", "detail"} <= violation.keys():
            yield Violation("format.report", None, f"a field is missing from the violation {violation}")
