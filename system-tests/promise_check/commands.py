"""The promises about commands, P2 and P3, judged from what a client saw and what the actuators did.

The client's side is a `Command`. It comes from this package's own requests and replies (history.py), or from the
`client` events of a `gerrow run`. The executions come from external physics (airframe.py), or from the export.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace

from promise_check.flight import (
    ACTUATOR_OF_ACTION,
    AIRFRAME,
    CHANNELS,
    CONTROLLERS,
    DISCRETE_ACTUATORS,
    FRAME_NS,
    GATEWAY,
    SECOND_NS,
    SENSORS,
    SURFACES,
    Flight,
    Json,
    Violation,
)

WINDOW_FRAME_COUNT = 5
OUTCOMES = ("executed", "refused", "lost", "failed", "unknown")
# A starting gateway signs nothing for 1.8 s, and then reads the devices' marks.
GATEWAY_CATCH_UP_NS = 3 * SECOND_NS
# After the fault of one replica, another leads within this time.
FAILOVER_NS = SECOND_NS
# Suffices for a round trip to the aircraft and a sync there.
CONTACT_NS = 10 * FRAME_NS
# An unreachable actuator delays the others' commands by about 2 s, which this time to live outlasts.
INDEPENDENT_TTL_NS = 5 * SECOND_NS


@dataclass(frozen=True)
class Observation:
    time_ns: int
    state: str
    bound_frame: int | None = None
    executed_frame: int | None = None
    reason: str | None = None


@dataclass
class Command:
    """The gateway accepted the command between `first_request_ns` and `accepted_ns`."""

    id: str
    action: str
    ttl_ns: int
    first_request_ns: int
    accepted_ns: int
    last_request_ns: int
    order: int | None
    # As in the last reply. A retry that is accepted anew gets another position.
    value: float | None = None
    final_order: int | None = None
    is_cancelled: bool = False
    has_issue_time: bool = False
    is_replaced: bool = False
    # The last reply about it was not 200.
    is_locked_out: bool = False
    observations: list[Observation] = field(default_factory=list)


def read_client_events(flight: Flight, ttl_ns: int) -> list[Command]:
    commands: dict[str, Command] = {}
    for event in flight.events:
        name, time_ns = event["event"], event["time_ns"]
        if name == "submitted":
            # The event does not say when the gateway accepted the command, only that it did so before signing it.
            signatures = flight.by_id["signed", event["id"]]
            accepted_ns = max(time_ns, signatures[0]["time_ns"]) if signatures else time_ns
            command = Command(event["id"], event["action"], ttl_ns, time_ns, accepted_ns, time_ns, event["order"])
            commands.setdefault(event["id"], command).last_request_ns = time_ns
        elif name == "acknowledged":
            commands[event["id"]].observations.append(Observation(time_ns, "executed", bound_frame=event["frame"]))
        elif name in ("refused", "lost", "unknown"):
            commands[event["id"]].observations.append(Observation(time_ns, name, reason=event["reason"]))
    return list(commands.values())


def can_reach(flight: Flight, groups: Sequence[Sequence[str]], time_ns: int) -> bool:
    """Returns whether the gateway and a majority of each group worked for `CONTACT_NS` from `time_ns`."""
    end_ns = time_ns + CONTACT_NS
    replica_faults = [
        f for f in flight.list_faults(time_ns - GATEWAY_CATCH_UP_NS, end_ns) if f.target in flight.gateways
    ]
    targets = {fault.target for fault in flight.list_faults(time_ns, end_ns)}
    return (
        len({fault.target for fault in replica_faults}) <= len(flight.gateways) // 2
        and all(fault.start_ns + FAILOVER_NS <= time_ns for fault in replica_faults)
        and all(len(targets.intersection(group)) <= len(group) // 2 for group in groups)
    )


def has_contact(flight: Flight, groups: Sequence[Sequence[str]], start_ns: int, end_ns: int) -> bool:
    return any(can_reach(flight, groups, time_ns) for time_ns in range(start_ns, end_ns - CONTACT_NS, FRAME_NS))


def list_device_path(flight: Flight, action: str) -> list[Sequence[str]]:
    actuator = ACTUATOR_OF_ACTION[action]
    return [flight.lanes if actuator == SURFACES else [actuator], [AIRFRAME]]


def get_last_acceptance(flight: Flight, command: Command, until_ns: int) -> Command:
    """An open command that is lost with the journal is accepted anew by its retry, with another position."""
    losses = flight.list_journal_losses(command.first_request_ns, min(until_ns, command.last_request_ns))
    if not losses:
        return command
    loss_ns = max(loss.end_ns for loss in losses)
    accepted_ns = min((o.time_ns for o in command.observations if o.time_ns > loss_ns), default=until_ns)
    return replace(command, accepted_ns=accepted_ns, order=None)


def check_effects(flight: Flight, command: Command) -> Iterator[Violation]:
    executions = flight.executions_by_id[command.id]
    actuator = ACTUATOR_OF_ACTION[command.action]
    for execution in executions:
        time_ns = execution["time_ns"]
        if execution["process"] != actuator:
            yield flight.report_violation("P2.target", f"{command.action} was executed as {execution}")
        if time_ns < command.first_request_ns:
            yield flight.report_violation("P2.target", f"executed before it was submitted: {execution}")
        accepted_ns = get_last_acceptance(flight, command, time_ns).accepted_ns
        late_ns = time_ns - (command.first_request_ns if command.has_issue_time else accepted_ns) - command.ttl_ns
        if late_ns > FRAME_NS:
            yield flight.report_violation("P3.expiry", f"executed {late_ns} ns after its ttl_ms: {execution}")
    if len(executions) > 1:
        yield flight.report_violation("P2.once", f"executed {len(executions)} times: {executions}")
    for observation in command.observations if executions else ():
        is_given_up = (observation.reason or "").startswith(("not sent", "not executed"))
        # Until the aircraft has stored that, a loss of the journal lets a retry execute.
        is_given_up = is_given_up and not flight.list_journal_losses(observation.time_ns, command.last_request_ns)
        if observation.state in ("refused", "lost", "failed") or is_given_up:
            yield flight.report_violation("P2.final", f"{executions[0]} contradicts {observation}")
            break
    if not command.is_locked_out and (not command.observations or command.observations[-1].state not in OUTCOMES):
        yield flight.report_violation("P2.outcome", f"{command.id} has no outcome: {command.observations[-1:]}")


def check_bindings(flight: Flight, command: Command) -> Iterator[Violation]:
    for observation in (o for o in command.observations if o.state in ("bound", "executed")):
        frame = observation.bound_frame
        if frame is None or len(flight.list_binding_channels(command.id, frame, observation.time_ns)) < 2:
            yield flight.report_violation("P3.binding", f"two channels had not bound {command.id}: {observation}")


def check_acknowledgements(flight: Flight, command: Command) -> Iterator[Violation]:
    for observation in command.observations:
        frame, time_ns = observation.bound_frame or 0, observation.time_ns
        if observation.state == "executed" and not any(
            max(execution.get("output_ns", 0), execution["time_ns"]) <= time_ns
            and 0 <= execution["frame"] - frame <= WINDOW_FRAME_COUNT
            and observation.executed_frame in (None, execution["frame"])
            for execution in flight.executions_by_id[command.id]
        ):
            yield flight.report_violation("P3.window", f"no execution of {command.id} matches {observation}")


def has_expired_behind_fuel_cut(command: Command, outcome: Observation, commands: list[Command]) -> bool:
    """A fuel cut keeps its time to live while its valve is down, and later commands wait for it."""
    return "time to live" in (outcome.reason or "") and any(
        cut.action == "cut-fuel-valve"
        and cut.first_request_ns < command.accepted_ns
        and cut.accepted_ns + cut.ttl_ns > command.first_request_ns + command.ttl_ns - 2 * SECOND_NS
        for cut in commands
    )


def is_overtaken_by_fuel_cut(command: Command, outcome: Observation, commands: list[Command]) -> bool:
    """A fuel cut waits at most 100 ms for the rows of an earlier table."""
    return (outcome.reason or "").startswith("its rows were still on their way") and any(
        cut.action == "cut-fuel-valve"
        and (cut.final_order or 0) > (command.final_order or 0)
        and cut.first_request_ns + 5 * FRAME_NS < outcome.time_ns
        for cut in commands
    )


def has_expired_in_burst(flight: Flight, command: Command, outcome: Observation) -> bool:
    """An aircraft must execute 20 commands a second, so a longer queue may outlast the time to live.

    So may the client's wait for its batch at a faulty replica.
    """
    start_ns, end_ns = command.first_request_ns, command.first_request_ns + command.ttl_ns
    count = sum(start_ns <= execution["time_ns"] <= end_ns for execution in flight.executions)
    is_held = command.has_issue_time and command.accepted_ns > end_ns
    is_held = is_held and any(
        fault.target in flight.gateways for fault in flight.list_faults(start_ns, start_ns + SECOND_NS)
    )
    is_late = is_held or count * SECOND_NS >= 20 * command.ttl_ns
    return flight.has_bursts and "time to live" in (outcome.reason or "") and is_late


def check_command_liveness(flight: Flight, command: Command, commands: list[Command]) -> Iterator[Violation]:
    if command.is_cancelled or command.is_replaced or not command.observations or command.ttl_ns < 2 * SECOND_NS:
        return
    outcomes = [observation for observation in command.observations if observation.state in OUTCOMES]
    if not outcomes or any(outcome.state == "executed" for outcome in outcomes):
        return
    if is_overtaken_by_fuel_cut(command, outcomes[0], commands) or has_expired_in_burst(flight, command, outcomes[0]):
        return
    is_independent = command.ttl_ns >= INDEPENDENT_TTL_NS
    actuators = [ACTUATOR_OF_ACTION[command.action]] if is_independent else [SURFACES, *DISCRETE_ACTUATORS]
    actuators += ["actuator:fuel"] * has_expired_behind_fuel_cut(command, outcomes[0], commands)
    end_ns = min(outcomes[0].time_ns, command.accepted_ns + command.ttl_ns)
    if flight.is_liveness_promised(command.first_request_ns - GATEWAY_CATCH_UP_NS, end_ns, [GATEWAY, *actuators]):
        yield flight.report_violation("liveness.commands", f"{command.id} ended as {outcomes[0]}")


def list_stopped_processes(flight: Flight, start_ns: int, end_ns: int) -> set[str]:
    """A fault of several machines lasts until the last is back, so a process can restart before its fault ends."""
    stopped_processes = set()
    for fault in flight.faults:
        if fault.kind in ("pause", "kill") and fault.start_ns < start_ns and end_ns < fault.end_ns:
            since_ns = fault.start_ns if fault.kind == "kill" else start_ns
            starts = (event for event in flight.by_name["started"] if event["label"] == fault.target)
            if not any(since_ns < event["time_ns"] < end_ns for event in starts):
                stopped_processes.add(fault.target)
    return stopped_processes


def check_refusal_without_majority(flight: Flight, command: Command) -> Iterator[Violation]:
    """The gateway gets 2 s to notice the silence, and a command may wait 1 s for a second channel.

    An aircraft whose processes are all stopped is unreachable, and its commands wait for their `ttl_ms`.
    """
    start_ns, end_ns = command.first_request_ns - 2 * SECOND_NS, command.accepted_ns + 2 * SECOND_NS
    stopped_processes = list_stopped_processes(flight, start_ns, end_ns)
    onboard_processes = {*CHANNELS, *CONTROLLERS, *SENSORS, *flight.lanes, *DISCRETE_ACTUATORS}
    if onboard_processes <= list_stopped_processes(flight, command.first_request_ns, command.accepted_ns):
        return
    has_gateway_fault = any(fault.target in flight.gateways for fault in flight.list_faults(start_ns, end_ns))
    if len(stopped_processes.intersection(CHANNELS)) >= 2 and flight.has_good_links and not has_gateway_fault:
        states = [observation.state for observation in command.observations]
        # A refusal is `unknown` until the aircraft has stored it, and a gap rejects a typed ID.
        reasons = [observation.reason or "" for observation in command.observations]
        is_announced = any(reason.startswith(("not sent", "refusal pending")) for reason in reasons)
        is_unsent = (is_announced or not states) and not flight.by_id["signed", command.id]
        if "refused" not in states and not is_unsent:
            yield flight.report_violation("P5.refusal", f"{command.id} went through {states} with two channels stopped")


def check_order(flight: Flight, commands: list[Command], key: str = "time_ns") -> Iterator[Violation]:
    """Sorts the executions by their field `key`. Equal values say nothing about the order."""
    executed = [
        (executions[0][key], get_last_acceptance(flight, command, executions[0]["time_ns"]))
        for command in commands
        if (executions := flight.executions_by_id[command.id])
    ]
    executed.sort(key=lambda pair: (pair[0], pair[1].final_order or 0))
    latest_requested = None
    for _, command in executed:
        if latest_requested and command.accepted_ns < latest_requested.first_request_ns:
            detail = f"{command.id} was accepted before {latest_requested.id} was submitted, but executed after it"
            yield flight.report_violation("P3.order", detail)
        if not latest_requested or command.first_request_ns > latest_requested.first_request_ns:
            latest_requested = command
    for (_, earlier), (_, later) in itertools.pairwise(executed):
        if earlier.order is not None and later.order is not None and earlier.order >= later.order:
            times_ns = (earlier.first_request_ns, later.first_request_ns, earlier.accepted_ns, later.accepted_ns)
            if not flight.list_journal_losses(min(times_ns), max(times_ns)):
                detail = f"{earlier.id} (order {earlier.order}) executed before {later.id} (order {later.order})"
                yield flight.report_violation("P3.order", detail)


def find_first_bound_frame(flight: Flight, execution: Json) -> int | None:
    channels_by_frame: dict[int, set[str]] = defaultdict(set)
    for binding in flight.by_id["bound", execution["id"]]:
        if not flight.has_fault(binding["process"], "byzantine", binding["time_ns"]):
            channels_by_frame[binding["frame"]].add(binding["process"])
    return min((frame for frame, channels in channels_by_frame.items() if len(channels) >= 2), default=None)


def check_submitters(flight: Flight, client_ids: set[str]) -> Iterator[Violation]:
    """The gateway's own commands restore setpoints."""
    for execution in flight.executions:
        command_id = execution["id"]
        if command_id not in client_ids and not (
            any(event["action"].startswith("set-") for event in flight.by_id["signed", command_id])
            and len(flight.executions_by_id[command_id]) == 1
        ):
            yield flight.report_violation("P2.target", f"no client submitted {execution}")


def check_executions(flight: Flight) -> Iterator[Violation]:
    """Covers unacknowledged executions too, and the gateway's own commands."""
    for execution in flight.executions:
        command_id, frame, time_ns = execution["id"], execution["frame"], execution["time_ns"]
        window = range(frame - WINDOW_FRAME_COUNT, frame + 1)
        if not any(len(flight.list_binding_channels(command_id, bound, time_ns)) >= 2 for bound in window):
            yield flight.report_violation("P3.window", f"not bound in the 5 frames before {execution}")
        first_frame = find_first_bound_frame(flight, execution)
        if first_frame is not None and frame - first_frame > WINDOW_FRAME_COUNT:
            start_ns = flight.get_frame_start_ns(first_frame)
            if flight.is_liveness_promised(start_ns, time_ns, [execution["process"]]):
                detail = f"first bound in frame {first_frame}: {execution}"
                yield flight.report_violation("P3.first_binding", detail, depends_on_timing=True)


def check_controllers(flight: Flight) -> Iterator[Violation]:
    confirmed: dict[str, set[object]] = defaultdict(set)
    for event in flight.events:
        process, subject = event["process"], event.get("id", event.get("frame", ""))
        if event["event"] == "started":
            confirmed[process].clear()
        elif event["event"] == "confirmed":
            confirmed[process].add(subject)
        elif event["event"] == "sent" and subject in confirmed[process]:
            if not flight.has_fault(process, "byzantine", event["time_ns"]):
                yield flight.report_violation("P2.resend", f"sent after its confirmation: {event}")


def check_idle_standby(flight: Flight) -> Iterator[Violation]:
    """For a flight with no fault and no loss."""
    for execution in flight.executions:
        if len({event["process"] for event in flight.by_id["sent", execution["id"]]}) > 1:
            detail = f"both controllers sent {execution['id']}"
            yield flight.report_violation("P2.standby", detail, depends_on_timing=True)


def check_outcomes(flight: Flight, commands: list[Command]) -> Iterator[Violation]:
    """These clauses need no flight record."""
    for command in commands:
        yield from check_effects(flight, command)
        yield from check_acknowledgements(flight, command)
        yield from check_command_liveness(flight, command, commands)
    yield from check_submitters(flight, {command.id for command in commands})


def check_recorded_commands(flight: Flight, commands: list[Command]) -> Iterator[Violation]:
    for command in commands:
        yield from check_bindings(flight, command)
        yield from check_refusal_without_majority(flight, command)
    yield from check_order(flight, commands)
    yield from check_executions(flight)
    yield from check_controllers(flight)
