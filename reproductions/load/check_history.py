"""Checks a record of run_load.py against the promises. It makes no exception for faults, so read each result with
the fault list.

Usage: check_history.py OUTPUT_DIRECTORY [EXAMPLE_COUNT [CLAUSE...]]. Exits with 1 if any clause has a violation. If
clauses are named, it exits with 1 if one of those has a violation or was never judged.
"""

from __future__ import annotations

import bisect
import collections
import itertools
import json
import struct
import sys
from pathlib import Path
from typing import Any

Json = dict[str, Any]
FINAL_STATES = {"executed", "refused", "lost", "failed"}
SETPOINT_FIELDS = {"set-altitude": "altitude_m", "set-heading": "heading_deg", "set-airspeed": "airspeed_m_s"}
INITIAL_SETPOINTS = dict(altitude_m=3000.0, heading_deg=90.0, airspeed_m_s=150.0)
FRAME_S = 0.02
# `pause_process` and `slow_disk_process` can end with SIGKILL.
STOPPING_FAULT_KINDS = {
    "kill_process", "pause_process", "slow_disk_process", "kill_host", "stop_host", "cut_and_kill_host",
    "restart_group",
}  # fmt: skip


def to_float32(value: float | None) -> float | None:
    return None if value is None else struct.unpack("f", struct.pack("f", value))[0]


def get_earliest_frame(command: Json) -> int:
    """An executed command without `executed_frame` has executed in the window of its binding."""
    return int(command["executed_frame"] or command["bound_frame"])


def get_latest_frame(command: Json) -> int:
    return int(command["executed_frame"] or command["bound_frame"] + 5)


class Checker:
    def __init__(self, directory: Path) -> None:
        self.entries: dict[str, list[Json]] = collections.defaultdict(list)
        for line in open(directory / "history.jsonl"):
            entry = json.loads(line)
            self.entries[entry["type"]].append(entry)
        self.effects = [json.loads(line) for line in open(directory / "physics.jsonl")]
        self.options = self.entries["options"][0]
        self.origin = self.options["time"]
        self.violations: dict[str, list[str]] = collections.defaultdict(list)
        self.counts: collections.Counter[str] = collections.Counter()
        self.finals = [
            entry for entry in self.entries["final"] if entry["phase"] == "end" and entry["commands"] is not None
        ]
        self.commands = {command["id"]: command for command in self.finals[0]["commands"]}
        self.requests: dict[str, list[Json]] = collections.defaultdict(list)
        # Each observation is (start time, end time, source, command).
        self.observations: dict[str, list[tuple[float, float, str, Json]]] = collections.defaultdict(list)
        for request in self.entries["request"]:
            if "id" in request:
                self.requests[request["id"]].append(request)
            if request["status"] == 200 and request["kind"] != "acknowledge":
                for command in request["reply"].get("commands", [request["reply"]]):
                    self.observations[command["id"]].append(
                        (request["start_time"], request["time"], f"{request['kind']}@{request['host']}", command)
                    )
        for entry in self.entries["stream"]:
            if entry["event"] == "command":
                self.observations[entry["data"]["id"]].append(
                    (0, entry["time"], f"stream@{entry['host']}", entry["data"])
                )
        for entry in self.entries["final"]:
            for command in entry["commands"] or []:
                self.observations[command["id"]].append(
                    (entry["time"] - 1, entry["time"], f"final@{entry['host']}", command)
                )
        for observations in self.observations.values():
            observations.sort(key=lambda observation: observation[1])

    def format_time(self, time_s: float) -> str:
        return f"{time_s - self.origin:.3f}"

    def judge(self, clause: str, holds: Any, message: Any) -> None:
        self.counts[clause] += 1
        if not holds:
            self.violations[clause].append(message() if callable(message) else message)

    def describe(self, command: Json) -> str:
        stages = " ".join(
            f"{stage['state']}@{self.format_time(stage['time_unix_us'] / 1e6)}" for stage in command["stages"]
        )
        frame = command["executed_frame"]
        return (
            f"[{command['id']} a{command['aircraft']} p{command['position']} {command['action']} {command['value']} "
            f"ttl={command['ttl_ms']} "
            f"{command['state']} frame@{frame and self.format_time(frame * FRAME_S)} reason={command['reason']!r} "
            f"{stages}]"
        )

    def get_body(self, command_id: str) -> Json:
        return next((request["body"] for request in self.requests[command_id] if request["kind"] == "submit"), {})

    def check_replies(self) -> None:
        for command_id, requests in list(self.requests.items()):
            observations, final = self.observations.get(command_id, []), self.commands.get(command_id)
            first_seen = observations[0][1] if observations else float("inf")
            submissions = [request for request in requests if request["kind"] == "submit"]
            for request in requests:
                status, kind, reply = request["status"], request["kind"], request["reply"]

                def text():
                    return (
                        f"{command_id} {kind}@{request['host']} "
                        f"{self.format_time(request['start_time'])}..{self.format_time(request['time'])}: {status} "
                        f"{reply}"  # noqa: E501
                    )

                self.judge(
                    "API-8 documented status",
                    status in (0, 200, 404, 409, 429, 503) and (status in (0, 200) or set(reply) == {"error"}),
                    text,
                )
                if request["start_time"] > first_seen:
                    self.judge("API-3/DUR-1 a shown command never gives 404", status != 404, text)
                if kind == "submit":
                    self.judge("API-1 the same body gets no 409", status != 409, text)
                    if status == 200:
                        body = request["body"]
                        self.judge(
                            "API-1 the reply is the submitted command",
                            (reply["aircraft"], reply["action"], to_float32(reply["value"]))
                            == (request["aircraft"], body["action"], to_float32(body.get("value"))),
                            text,
                        )
                    if request["body"].get("is_new_id"):
                        self.judge(
                            "DUR-3 is_new_id is accepted during a gap",
                            "may have been used" not in reply.get("error", ""),
                            text,
                        )
                    if status == 429:
                        self.judge(
                            "API-1 a retry of a stored command gets no 429", request["start_time"] < first_seen, text
                        )
                if kind == "conflict":
                    self.judge("API-1 another body gets 409", status != 200, text)
                if kind == "cancel" and final:
                    executed_time = min(
                        (end for _, end, _, command in observations if command["state"] == "executed"),
                        default=float("inf"),
                    )
                    if request["start_time"] > executed_time:
                        self.judge("API-5 a cancellation after the execution gets 409", status != 200, text)
                    if status == 409:
                        self.judge("API-5 409 means executed", final["state"] == "executed", text)
                    if status == 200 and reply["state"] not in FINAL_STATES:
                        self.judge(
                            "API-5 a confirmed cancellation stays stored",
                            final["cancel_requested"],
                            lambda: text() + self.describe(final),
                        )
                        if final["state"] == "executed":
                            delay_s = get_earliest_frame(final) * FRAME_S - request["time"]
                            self.judge(
                                "API-5 nothing executes after its cancellation",
                                delay_s < (1.74 if final["value"] is not None else 0.04),
                                lambda: (
                                    f"{delay_s:.3f} s after the reply at {self.format_time(request['time'])} "
                                    f"{self.describe(final)}"
                                ),
                            )
            if submissions and all(
                request["status"] == 429 or "nothing was stored" in request["reply"].get("error", "")
                for request in submissions
            ):
                self.judge(
                    "API-3/DUR-3 a 429 or a gap's 503 stores nothing",
                    not observations,
                    lambda: self.describe(observations[0][3]),
                )

    def check_observations(self) -> None:
        for command_id, observations in self.observations.items():
            self.judge(
                "API-3/DUR-4 a shown command is in the final history",
                command_id in self.commands,
                lambda: self.describe(observations[-1][3]),
            )
            end_times = [observation[1] for observation in observations]
            latest = list(
                itertools.accumulate(
                    observations, lambda first, second: max(first, second, key=lambda item: item[3]["event_id"])
                )
            )
            first_final, failed_clauses = None, set()
            for observation in observations:
                start_time, end_time, source, command = observation

                def judge_pair(clause: str, holds: bool, earlier: tuple[float, float, str, Json]) -> None:
                    self.judge(
                        clause,
                        holds or clause in failed_clauses,
                        lambda: (
                            f"{earlier[2]} {self.format_time(earlier[1])} {self.describe(earlier[3])}"
                            f"\n        then {source} {self.format_time(end_time)} {self.describe(command)}"
                        ),
                    )
                    failed_clauses.update([] if holds else [clause])

                if index := bisect.bisect_left(end_times, start_time):
                    earlier = latest[index - 1]
                    judge_pair(
                        "DUR-1 no older state after a newer one", command["event_id"] >= earlier[3]["event_id"], earlier
                    )
                    judge_pair(
                        "DUR-1 stages only grow",
                        command["stages"][: len(earlier[3]["stages"])] == earlier[3]["stages"],
                        earlier,
                    )
                    judge_pair(
                        "API-1 position, operator and ttl_ms stay",
                        all(command[key] == earlier[3][key] for key in ("position", "operator", "ttl_ms")),
                        earlier,
                    )
                if first_final and (command["state"] in FINAL_STATES or start_time > first_final[1]):
                    judge_pair("API-2 a final state stays", command["state"] == first_final[3]["state"], first_final)
                    judge_pair(
                        "API-2 a final outcome's frame and reason stay",
                        command["state"] != first_final[3]["state"]
                        or all(
                            command[key] == first_final[3][key] for key in ("executed_frame", "reason", "bound_frame")
                        ),
                        first_final,
                    )
                elif command["state"] in FINAL_STATES:
                    first_final = observation
                    if command["state"] == "executed":
                        self.judge(
                            "API-2 executed follows the execution",
                            get_earliest_frame(command) * FRAME_S < end_time + 0.025,
                            lambda: self.describe(command),
                        )

    def check_outcomes(self) -> None:
        for command in self.commands.values():
            text, body = lambda: self.describe(command), self.get_body(command["id"])
            self.judge("B2 every command gets a final state", command["state"] in FINAL_STATES, text)
            self.judge("B2 only submitted commands exist", body or command["id"].startswith("restore-"), text)
            if command["state"] == "executed":
                self.judge("B3 a setpoint has its frame", command["executed_frame"] or command["value"] is None, text)
                self.judge(
                    "B3 only a stop of the airframe loses a frame",
                    command["executed_frame"] or self.has_airframe_stop(command),
                    text,
                )
                self.judge(
                    "B3 execution within 5 frames of the binding",
                    0 <= get_earliest_frame(command) - command["bound_frame"] <= 5,
                    text,
                )
                self.judge(
                    "B3 execution within 5 frames of the first binding (timing)",
                    get_earliest_frame(command) - command["first_bound_frame"] <= 5,
                    text,
                )
                start_s = body.get("issued_at_ms", command["stages"][0]["time_unix_us"] / 1000) / 1000
                self.judge(
                    "API-4 no execution after ttl_ms",
                    get_earliest_frame(command) * FRAME_S < start_s + body.get("ttl_ms", 10000) / 1000 + FRAME_S,
                    text,
                )
            if body and command["reason"] == "cancelled":
                self.judge(
                    "API-5 only cancelled commands end as cancelled",
                    any(request["kind"] == "cancel" for request in self.requests[command["id"]]),
                    text,
                )
            if (
                body
                and self.options["overlap"] <= 1
                and command["state"] != "executed"
                and body.get("ttl_ms", 10000) >= 10000
            ):
                is_expected = command["cancel_requested"] or any(
                    word in (command["reason"] or "")
                    for word in ("issued later", "is outside", "before the gateway could send")
                )
                self.judge(
                    "FLT-2 one fault costs no command",
                    is_expected or "value" not in body and self.has_actuator_fault(command),
                    text,
                )
        for aircraft in range(self.options["aircraft"]):
            commands = sorted(
                (
                    command
                    for command in self.commands.values()
                    if command["aircraft"] == aircraft and command["position"]
                ),
                key=lambda command: command["position"],
            )
            self.judge(
                "API-4 positions count from 1",
                [command["position"] for command in commands] == list(range(1, len(commands) + 1)),
                f"aircraft {aircraft}",
            )
            for first, second in itertools.pairwise(command for command in commands if command["state"] == "executed"):
                self.judge(
                    "API-4 execution in position order",
                    get_earliest_frame(first) <= get_latest_frame(second),
                    lambda: self.describe(first) + self.describe(second),
                )
            self.check_acceptance_order(aircraft)
            self.check_issue_order(commands)

    def has_actuator_fault(self, command: Json) -> bool:
        """Returns whether a fault near the command's lifetime may have hit a discrete actuator or the airframe."""
        start_s, end_s = (command["stages"][index]["time_unix_us"] / 1e6 for index in (0, -1))
        return any(
            fault["start_time"] < end_s
            and fault["time"] + 2 > start_s
            and (
                fault["name"].startswith(("actuator", "airframe"))
                if "name" in fault
                else fault["host"] not in self.options["gateway_hosts"] or "peers" in fault
            )
            for fault in self.entries["fault"]
        )

    def has_airframe_stop(self, command: Json) -> bool:
        """Returns whether a fault has ended an airframe's process between the command's acceptance and its outcome."""
        start_s, end_s = (command["stages"][index]["time_unix_us"] / 1e6 for index in (0, -1))
        return any(
            fault["start_time"] < end_s
            and fault["time"] > start_s
            and fault["kind"] in STOPPING_FAULT_KINDS
            and (
                fault["name"] == "airframe"
                if "name" in fault
                else set(fault.get("hosts", [fault["host"]])) & set(self.options["airframe_hosts"])
            )
            for fault in self.entries["fault"]
        )

    def check_acceptance_order(self, aircraft: int) -> None:
        """A command that was shown before another was first sent executes first. This needs no `position`."""
        executed = [
            command
            for command in self.commands.values()
            if command["aircraft"] == aircraft and command["state"] == "executed" and self.requests[command["id"]]
        ]
        shown = sorted(executed, key=lambda command: self.observations[command["id"]][0][1])
        times = [self.observations[command["id"]][0][1] for command in shown]
        latest = list(
            itertools.accumulate(
                shown, lambda first, second: max(first, second, key=lambda command: get_earliest_frame(command))
            )
        )
        for command in executed:
            if index := bisect.bisect_left(
                times, min(request["start_time"] for request in self.requests[command["id"]])
            ):
                self.judge(
                    "B3 execution in the order of the replies",
                    get_earliest_frame(latest[index - 1]) <= get_latest_frame(command),
                    lambda: self.describe(latest[index - 1]) + self.describe(command),
                )

    def check_issue_order(self, commands: list[Json]) -> None:
        for action in SETPOINT_FIELDS:
            newest: dict[str, tuple[int, Json]] = {}
            for command in (command for command in commands if command["action"] == action):
                issued_ms = self.get_body(command["id"]).get("issued_at_ms")
                if issued_ms is None:
                    continue
                for kind, (newest_ms, other) in newest.items():
                    if issued_ms < newest_ms:
                        self.judge(
                            f"API-6 a setpoint is refused after a later one was {kind}",
                            command["state"] != "executed",
                            lambda: self.describe(other) + self.describe(command),
                        )
                was_sent = any(stage["state"] == "sent" for stage in command["stages"])
                for kind in ["sent"] * was_sent + ["executed"] * (command["state"] == "executed"):
                    if issued_ms > newest.get(kind, (0,))[0]:
                        newest[kind] = issued_ms, command

    def check_effects(self) -> None:
        """Matches the effects at the physics, in order, with the executed non-repeatable commands."""
        for aircraft in range(self.options["aircraft"]):
            entries = [entry for entry in self.effects if entry["aircraft"] == aircraft]
            self.judge(
                "PHY-1 the session stays",
                sum(entry["kind"] == "session" for entry in entries) == 1,
                f"aircraft {aircraft}",
            )
            effects = []
            for entry in (entry for entry in entries if entry["kind"] == "effect"):
                release_count = entry["release_count"] - entry["previous"]["release_count"]
                self.judge(
                    "PHY-1/PHY-2 each change is one effect",
                    entry["effect_count"] == entry["previous"]["effect_count"] + 1 and release_count in (0, 1),
                    f"{self.format_time(entry['time'])} {entry}",
                )
                effects.append(
                    (
                        entry["time"],
                        "release-cargo"
                        if release_count
                        else "cut-fuel-valve"
                        if entry["is_fuel_cut"]
                        else "restart-engine",
                    )
                )
            commands = sorted(
                (
                    command
                    for command in self.commands.values()
                    if command["aircraft"] == aircraft and command["value"] is None and command["state"] == "executed"
                ),
                key=lambda command: (get_earliest_frame(command), command["position"] or 0),
            )
            matches = []
            for command in commands:
                frame_s = get_earliest_frame(command) * FRAME_S
                effect = next(
                    (
                        effect
                        for effect in effects
                        if effect[1] == command["action"] and -0.03 < effect[0] - frame_s < 0.15
                    ),
                    None,
                )
                self.judge(
                    "B2/PHY-2 an executed command has its effect, in its window", effect, lambda: self.describe(command)
                )
                if effect:
                    effects.remove(effect)
                    matches.append((effect[0], command))
                    acknowledged_s = min(
                        end for _, end, _, shown in self.observations[command["id"]] if shown["state"] == "executed"
                    )
                    self.judge(
                        "API-2 the effect precedes the acknowledgement",
                        effect[0] < acknowledged_s,
                        lambda: self.describe(command),
                    )
            for first, second in itertools.pairwise(match for match in matches if match[1]["position"]):
                self.judge(
                    "API-4 effects are in position order",
                    first[0] < second[0],
                    lambda: self.describe(first[1]) + self.describe(second[1]),
                )
            self.counts["B2/DUR-2 every effect has one executed command"] += len(matches)
            for time_s, action in effects:
                self.judge(
                    "B2/DUR-2 every effect has one executed command",
                    False,
                    f"aircraft {aircraft} {action} at {self.format_time(time_s)}",
                )

    def check_statuses(self) -> None:
        executed = collections.defaultdict(list)
        for command in sorted(
            (command for command in self.commands.values() if command["state"] == "executed"),
            key=lambda command: get_earliest_frame(command),
        ):
            executed[command["aircraft"], SETPOINT_FIELDS.get(command["action"])].append(command)
        frame_times = {
            key: [get_earliest_frame(command) * FRAME_S for command in commands] for key, commands in executed.items()
        }
        previous: dict[tuple[str, int], Json] = {}
        acknowledgements = [request for request in self.entries["request"] if request["kind"] == "acknowledge"]
        for entry in self.entries["status"]:
            for status in entry["reply"].get("aircraft", []):
                aircraft, prefix = (
                    status["number"],
                    f"{entry['host']} {self.format_time(entry['time'])} aircraft {status['number']}",
                )
                last = previous.setdefault((entry["host"], aircraft), {})
                for key in ("missed_frame_count", "frame"):
                    if status[key] is not None:
                        self.judge(
                            f"API-9 {key} never decreases",
                            status[key] >= last.get(key, 0) - 2 * (key == "frame"),
                            f"{prefix}: {last.get(key)} then {status[key]}",
                        )
                        last[key] = status[key]
                alert_time = (status["unacknowledged_alert"] or {}).get("time_unix_us")
                own = [request for request in acknowledgements if request["aircraft"] == aircraft]
                if last.get("alert_time") and not alert_time:
                    self.judge(
                        "DUR-8 an alert stays until it is acknowledged",
                        any(
                            request["alert_time"] >= last["alert_time"] and request["start_time"] < entry["time"]
                            for request in own
                        ),
                        f"{prefix}: alert of {self.format_time(last['alert_time'] / 1e6)}",
                    )
                if alert_time:
                    self.judge(
                        "DUR-8 an acknowledged alert stays acknowledged",
                        not any(
                            request["alert_time"] == alert_time
                            and request["status"] in (200, 204)
                            and request["time"] < entry["start_time"] - 0.5
                            for request in own
                        ),
                        f"{prefix}: alert of {self.format_time(alert_time / 1e6)}",
                    )
                last["alert_time"] = alert_time
                if not (setpoints := status["setpoints"]):
                    continue
                self.judge(
                    "LIM-1 the setpoints stay in the envelope",
                    setpoints["airspeed_m_s"] >= 90 + setpoints["altitude_m"] / 200 - 0.01,
                    f"{prefix}: {setpoints}",
                )
                data_time = entry["start_time"] - (status["data_age_ms"] or 0) / 1000
                for field, value in setpoints.items():
                    commands, times = executed[aircraft, field], frame_times.get((aircraft, field), [])
                    first_index, end_index = (
                        bisect.bisect_left(times, data_time - 0.5),
                        bisect.bisect_left(times, entry["time"] + 0.03),
                    )
                    allowed = [
                        to_float32(command["value"]) for command in commands[max(first_index - 1, 0) : end_index]
                    ] + [INITIAL_SETPOINTS[field]] * (first_index == 0)
                    is_lasting = (
                        to_float32(value) not in allowed and entry["time"] - last.setdefault(field, entry["time"]) > 3
                    )
                    self.judge(
                        "FLT-4 no older setpoint is shown for 3 s",
                        not is_lasting,
                        f"{prefix} {status['mode']}: {field} {value}",
                    )
                    if to_float32(value) in allowed:
                        last.pop(field, None)
                    self.judge(
                        "FLT-3/FLT-4 the status shows the last executed setpoint",
                        to_float32(value) in allowed,
                        lambda: (
                            f"{prefix} {status['mode']} age {status['data_age_ms']}: {field} {value}, expected one "
                            f"of {allowed[:5]}"
                        ),
                    )
        for status in self.finals[0]["status"]["aircraft"]:
            for field, value in (status["setpoints"] or {}).items():
                for command in executed[status["number"], field][-1:]:
                    self.judge(
                        "FLT-4 the last executed setpoint is in force at the end",
                        to_float32(value) == to_float32(command["value"]),
                        lambda: f"{value} {self.describe(command)}",
                    )
        last_values: dict[tuple[str, str], float] = {}
        for entry in self.entries["metrics"]:
            for name, value in entry["values"].items():
                if "_total" in name:
                    self.judge(
                        "API-9 counters never decrease",
                        value >= last_values.get((entry["host"], name), 0),
                        f"{entry['host']} {self.format_time(entry['time'])} {name}: "
                        f"{last_values.get((entry['host'], name))} then {value}",
                    )
                    last_values[entry["host"], name] = value
        for entry in self.entries["recovery"]:
            self.judge(
                "FLT-2/OPS-7 the fleet recovers within 25 s", entry["is_healthy"], self.format_time(entry["start_time"])
            )
        if self.options["overlap"] <= 1:
            for status in self.finals[0]["status"]["aircraft"]:
                self.judge(
                    "FLT-2 one fault costs no frame (timing)",
                    not status["missed_frame_count"],
                    f"aircraft {status['number']}: {status['missed_frame_count']}",
                )

    def check_modes(self) -> None:
        """Compares each status with the controls that the physics got."""
        for aircraft in range(self.options["aircraft"]):
            changes = [entry for entry in self.effects if entry["aircraft"] == aircraft and entry["kind"] == "controls"]
            times = [entry["time"] for entry in changes]
            for entry in (entry for entry in self.entries["status"] if entry["status"] == 200):
                status, index = entry["reply"]["aircraft"][aircraft], bisect.bisect_left(times, entry["time"]) - 1
                if index >= 0 and changes[index]["is_centered"] and times[index] < entry["start_time"] - 2.5:
                    self.judge(
                        "API-9 a critical alert after 2.5 s of the safe output",
                        status["mode"] != "flying" or status["alert"] == "critical",
                        f"{entry['host']} {self.format_time(entry['time'])} aircraft {aircraft}, safe since "
                        f"{self.format_time(times[index])}",
                    )

    def check_fault_reactions(self) -> None:
        statuses = self.entries["status"]
        if self.options.get("fault_s") and self.options["fault_s"] <= 0.03 or not self.options["overlap"]:
            for entry in statuses:
                self.judge(
                    "API-9 a 30 ms pause or 1% loss raises no alert",
                    all(status["alert"] == "none" for status in entry["reply"].get("aircraft", [])),
                    lambda: (
                        f"{self.format_time(entry['time'])} "
                        f"{[status['alert_reasons'] for status in entry['reply']['aircraft']]}"
                    ),
                )
        for event in self.finals[0]["events"]:
            self.judge("FLT-5 no channel is excluded", event["kind"] != "excluded", str(event))
        gateway_hosts = self.options["gateway_hosts"]
        accepted = sorted(
            (request["time"], request["start_time"], request["host"])
            for request in self.entries["request"]
            if request["kind"] == "submit" and request["status"] == 200
        )
        for fault in self.entries["fault"]:
            if fault["kind"] == "restore_backup":
                self.judge(
                    "OPS-1 backup and restore exit with 0",
                    fault["backup_exit_code"] == fault["restore_exit_code"] == 0,
                    str(fault),
                )
            if (
                fault["host"] not in gateway_hosts
                or len(gateway_hosts) == 1
                or fault["time"] - fault["start_time"] < 2.5
            ):
                continue
            text, others = f"{self.format_time(fault['start_time'])} {fault}", set(gateway_hosts) - {fault["host"]}
            if fault["kind"] == "cut" and others <= set(fault["peers"]):
                for entry in statuses:
                    if (
                        entry["host"] == fault["host"]
                        and fault["start_time"] + 3 < entry["start_time"]
                        and entry["time"] < fault["time"] - 0.1
                    ):
                        self.judge("DUR-7 an isolated replica answers 503", entry["status"] != 200, text)
            if self.options["overlap"] == 1 and fault["kind"] in (
                "cut",
                "cut_inbound",
                "cut_outbound",
                "kill_host",
                "stop_host",
                "pause_host",
                "pause_process",
            ):
                self.judge(
                    "DUR-6 another replica accepts commands within 1.5 s",
                    any(
                        fault["start_time"] + 0.05 < start and end < fault["start_time"] + 1.5 and host in others
                        for end, start, host in accepted
                    ),
                    text,
                )

    def check_safe_state_events(self) -> None:
        for aircraft in range(self.options["aircraft"]):
            events = sorted(
                (
                    event
                    for event in self.finals[0]["events"]
                    if event["aircraft"] == aircraft and event["kind"].startswith("safe_state")
                ),
                key=lambda event: event["event_id"],
            )
            for first, second in itertools.pairwise(events):
                self.judge(
                    "DUR-8 safe state events alternate",
                    first["kind"] != second["kind"],
                    f"aircraft {aircraft} {self.format_time(second['time_unix_us'] / 1e6)} {second['kind']}",
                )
            changes = [
                entry for entry in self.effects if entry["aircraft"] == aircraft and entry["kind"] == "controls"
            ][1:]
            for first, second in itertools.pairwise(changes):
                if first["is_centered"] and second["time"] - first["time"] > 0.3:
                    self.judge(
                        "DUR-8 each safe state at the physics has an event",
                        any(
                            first["time"] - 3 < event["time_unix_us"] / 1e6 < second["time"] + 0.3
                            for event in events
                            if event["kind"] == "safe_state_entered"
                        ),
                        f"aircraft {aircraft} {self.format_time(first['time'])} to {self.format_time(second['time'])}",
                    )

    def check_pages(self) -> None:
        scans = collections.defaultdict(list)
        for request in self.entries["request"]:
            if request["kind"] == "history" and request["status"] == 200:
                scans[request["scan_id"]].append(request)
        ranks = {command_id: rank for rank, command_id in enumerate(self.commands)}
        ordered = list(self.commands.values())
        for requests in scans.values():
            query, commands = (
                requests[0]["query"],
                [command for request in requests for command in request["reply"]["commands"]],
            )
            text = f"{query} at {self.format_time(requests[0]['start_time'])}"

            def is_match(command: Json) -> bool:
                return all(
                    command[key] == query[key] for key in ("aircraft", "action", "state") if key in query
                ) and command["id"].startswith(query.get("search", "").lower())

            shown = [ranks[command["id"]] for command in commands if command["id"] in ranks]
            self.judge("API-8 pages match the filter", all(map(is_match, commands)), text)
            self.judge(
                "API-8 pages are newest first, without duplicates",
                all(first < second for first, second in itertools.pairwise(shown)),
                text,
            )
            end_rank = len(ordered) if requests[-1]["reply"]["next"] is None else max(shown, default=0)
            shown_ranks = set(shown)
            missing = [
                command["id"]
                for command in ordered[:end_rank]
                if is_match(command)
                and ranks[command["id"]] not in shown_ranks
                and any(
                    end < requests[0]["start_time"]
                    and ("state" not in query or other["state"] == query["state"] in FINAL_STATES)
                    for _, end, _, other in self.observations[command["id"]]
                )
            ]
            self.judge("API-8 pages omit no command", not missing, f"{text}: {missing[:5]}")

    def check_streams(self) -> None:
        final = self.finals[0]
        for subscriber in {entry["subscriber"] for entry in self.entries["stream"]}:
            entries = sorted(
                (
                    entry
                    for entry in self.entries["stream"] + self.entries["connect"]
                    if entry["subscriber"] == subscriber
                ),
                key=lambda entry: entry["time"],
            )
            commands, event_ids, last_id, connect_time = {}, collections.Counter(), 0, 0
            for entry in entries:
                if entry["type"] == "connect":
                    connect_time = entry["start_time"]
                elif entry["event"] in ("command", "event"):
                    self.judge(
                        "SSE-1 IDs increase",
                        int(entry["event_id"]) > last_id,
                        f"subscriber {subscriber} {self.format_time(entry['time'])} {entry['host']}",
                    )
                    last_id = int(entry["event_id"])
                    if entry["event"] == "command":
                        commands[entry["data"]["id"]] = entry["data"]
                    else:
                        event_ids[last_id] += 1
                elif entry["event"] == "ready":
                    missing = [
                        command_id
                        for command_id, observations in self.observations.items()
                        if observations[0][1] < connect_time
                        and command_id in self.commands
                        and command_id not in commands
                    ]
                    self.judge(
                        "SSE-1 ready follows every earlier command",
                        not missing,
                        f"subscriber {subscriber} {self.format_time(entry['time'])} {missing[:4]}",
                    )
            for command in final["commands"]:
                self.judge(
                    "SSE-1 the stream ends with each command's last state",
                    commands.get(command["id"], {}).get("event_id", 0) >= command["event_id"],
                    lambda: self.describe(command),
                )
            for event in final["events"]:
                self.judge("SSE-1 the stream has each event", event_ids[event["event_id"]] >= 1, str(event))
            stored_ids = {event["event_id"] for event in final["events"]}
            for event_id in event_ids:
                self.judge(
                    "DUR-1/DUR-8 a streamed event stays stored",
                    event_id in stored_ids or event_id > max(stored_ids),
                    self.format_time(event_id / 1e6),
                )

    def check_events(self) -> None:
        events = sorted(self.finals[0]["events"], key=lambda event: event["time_unix_us"])
        groups = collections.defaultdict(list)
        for event in events:
            groups[event["aircraft"], event["kind"], event["process"], event["lane"], event["cause"]].append(event)
        for group in groups.values():
            for first, second in itertools.pairwise(group):
                self.judge(
                    "DUR-8 events are stored once",
                    second["time_unix_us"] - first["time_unix_us"] > 5000
                    or abs(second["event_id"] - first["event_id"]) < 200,
                    f"{self.format_time(first['time_unix_us'] / 1e6)} stored "
                    f"{self.format_time(first['event_id'] / 1e6)} and {self.format_time(second['event_id'] / 1e6)}: "
                    f"{second}",
                )
        for fault in self.entries["fault"]:
            if fault["kind"] == "kill_process" and fault["name"] not in ("gateway", "airframe"):
                count = sum(
                    event["aircraft"] == fault["aircraft"]
                    and event["process"] == fault["name"]
                    and event["kind"] == "restarted"
                    and -0.1 < event["time_unix_us"] / 1e6 - fault["start_time"] < 1.3
                    for event in events
                )
                self.judge(
                    "DUR-8 a restart has an event",
                    count >= 1,
                    f"{self.format_time(fault['start_time'])} {fault['aircraft']} {fault['name']}",
                )
        for other in self.finals[1:]:
            self.judge(
                "DUR-1 the replicas end with equal commands",
                other["commands"] == self.finals[0]["commands"],
                other["host"],
            )
            self.judge(
                "DUR-1 the replicas end with equal events",
                {json.dumps(event) for event in self.finals[0]["events"]}
                <= {json.dumps(event) for event in other["events"]},
                other["host"],
            )
        for final in self.finals:
            for state in FINAL_STATES:
                count = sum(command["state"] == state for command in final["commands"])
                line = next(
                    line
                    for line in final["metrics"].splitlines()
                    if line.startswith(f'gerrow_commands_total{{state="{state}"}}')
                )
                self.judge(
                    "API-9 commands_total equals the history",
                    float(line.split()[1]) == count,
                    f"{final['host']} {line}, history {count}",
                )
            self.judge(
                "API-9 commands_in_flight ends at 0", "gerrow_commands_in_flight 0" in final["metrics"], final["host"]
            )
        for entry in self.entries["check"]:
            self.judge(
                "REC-1 gerrow check exits with 0",
                entry["exit_code"] == 0,
                "\n        ".join(
                    line
                    for line in entry["output"].splitlines()
                    if line[:3] in ("P1:", "P2:", "P3:", "P4:", "P5:", "rec", "err")
                )[:1500],
            )


def main() -> None:
    checker, example_count = Checker(Path(sys.argv[1])), int(sys.argv[2]) if len(sys.argv) > 2 else 3
    for check in (
        checker.check_replies,
        checker.check_observations,
        checker.check_outcomes,
        checker.check_effects,
        checker.check_statuses,
        checker.check_modes,
        checker.check_fault_reactions,
        checker.check_safe_state_events,
        checker.check_pages,
        checker.check_streams,
        checker.check_events,
    ):
        check()
    print(
        f"{len(checker.entries['request'])} requests, {len(checker.entries['fault'])} faults, "
        f"{sum(entry['kind'] == 'effect' for entry in checker.effects)} effects, "
        f"{len(checker.finals[0]['events'])} events, commands "
        f"{dict(collections.Counter(command['state'] for command in checker.commands.values()))}"
    )
    for clause, messages in sorted(checker.violations.items()):
        print(f"VIOLATED {len(messages)} of {checker.counts[clause]}: {clause}")
        for message in messages[:: max(1, len(messages) // max(example_count, 1))][:example_count]:
            print(f"    {message}")
    Path(sys.argv[1], "counts.json").write_text(
        json.dumps(
            {clause: [count, len(checker.violations.get(clause, []))] for clause, count in checker.counts.items()}
        )
    )
    print(f"{len(checker.counts) - len(checker.violations)} clauses held")
    required_clauses = sys.argv[3:] or checker.violations
    sys.exit(int(any(clause in checker.violations or not checker.counts[clause] for clause in required_clauses)))


if __name__ == "__main__":
    main()
