"""Checks the gateway's replies against each other, and turns them into the client's view of each command.

Requests overlap, so one reply counts as earlier than another only if it arrived before the other was requested.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from launcher import FINAL_STATES
from promise_check.client import Exchange
from promise_check.commands import Command, Observation, has_contact, list_device_path
from promise_check.flight import (
    ACTUATOR_OF_ACTION,
    AIRFRAME,
    CONTROLLERS,
    FRAME_NS,
    GATEWAY_HOLD_NS,
    MILLISECOND_NS,
    SURFACES,
    Flight,
    Json,
    Violation,
)
from promise_check.formats import is_valid_command
from promise_check.gaps import GapHistory, check_rejections, has_recent_gateway_fault
from promise_check.routes import compute_checksum

EXPECTED_STATUSES = {"POST": (200, 409, 429), "GET": (200, 404), "DELETE": (200, 404, 409, 429)}
# A binding lapses after 5 frames, and the command is then `sent` again.
PROGRESS = {"queued": 0, "sent": 1, "bound": 1}
# A signed version can execute for this long, if its cancellation does not reach the aircraft.
MAX_VALIDITY_NS = 87 * FRAME_NS
# A rebooted airframe waits this long for its replicas.
MAX_AIRFRAME_START_NS = 75 * FRAME_NS
SUPERSEDING_ACTIONS = {"restart-engine": "cut-fuel-valve"}
OUTCOME_FIELDS = ("action", "value", "state", "executed_frame", "position")
JOURNAL_FIELDS = ("bound_frame", "first_bound_frame", "reason")
ACCEPTANCE_FIELDS = ("position", "operator", "ttl_ms")


def group_by_id(flight: Flight, history: list[Exchange]) -> dict[str, list[Exchange]]:
    exchanges: dict[str, list[Exchange]] = defaultdict(list)
    for exchange in sorted(history, key=lambda exchange: exchange.start_ns):
        if exchange.aircraft == flight.aircraft:
            exchanges[exchange.command_id].append(exchange)
    return exchanges


def has_same_request(reply: Json, body: Json) -> bool:
    """A command shows only the digest of a table's rows."""
    is_table = isinstance(body.get("value"), list)
    return bool(reply["action"] == body["action"] and (is_table or reply["value"] == body.get("value")))


def check_reply(flight: Flight, exchange: Exchange) -> Iterator[Violation]:
    reply = exchange.reply
    if exchange.status not in (None, 200) and reply.keys() - {"id_prefix"} != {"error"}:
        yield flight.report_violation("api.reply", f"not the body of an error: {exchange}")
    if exchange.status in (None, 503) or exchange.has_timed_out():
        if not has_recent_gateway_fault(flight, exchange) and not exchange.is_gap_rejection():
            # A stall of the host also makes replicas lose their leader, which gives 503.
            depends_on_timing = exchange.has_timed_out() or exchange.status == 503
            yield flight.report_violation("api.reply", f"no result without a fault: {exchange}", depends_on_timing)
    elif exchange.status not in EXPECTED_STATUSES[exchange.method]:
        yield flight.report_violation("api.reply", f"unexpected status: {exchange}")
    elif exchange.status == 200:
        if not is_valid_command(reply) or (reply["id"], reply["aircraft"]) != (exchange.command_id, flight.aircraft):
            yield flight.report_violation("api.reply", f"not the requested command: {exchange}")
        elif exchange.body and not has_same_request(reply, exchange.body):
            yield flight.report_violation("api.idempotence", f"200 for a command with another body: {exchange}")
    elif exchange.method == "DELETE" and exchange.status == 409 and not flight.executions_by_id[exchange.command_id]:
        yield flight.report_violation("api.reply", f"409 for cancelling a command that never executed: {exchange}")


def get_compared_fields(body: Json) -> list[object]:
    return [body.get(field) for field in ("action", "value", "ttl_ms")]


def has_intact_copy(flight: Flight, first: Exchange, earlier: Exchange, later: Exchange) -> bool:
    """Returns whether a controller must have stored the final state of `earlier`, kept it, and run at `later`.

    `first` is the command's first request.
    """
    faults = flight.list_faults(first.start_ns, earlier.end_ns)
    faults += flight.list_faults(later.start_ns - GATEWAY_HOLD_NS, later.end_ns)
    impaired = {fault.target for fault in faults} | flight.list_lost_disks(first.start_ns, later.end_ns)
    return not impaired.issuperset(CONTROLLERS)


def find_changed_outcome(
    flight: Flight, gaps: GapHistory, first: Exchange, earlier: Exchange, later: Exchange
) -> tuple[str, str] | None:
    """As `find_contradiction`, across a loss of the journal. The aircraft then has only the final states."""
    action, state = earlier.reply["action"], earlier.reply["state"]
    if state not in FINAL_STATES or later.is_gap_rejection():
        return None
    if later.status == 404 or later.reply.get("state") == "unknown":
        is_behind_gap = gaps.is_overlapping and gaps.is_visible(ACTUATOR_OF_ACTION[action], later)
        is_excused = is_behind_gap and not has_intact_copy(flight, first, earlier, later)
        return None if is_excused else ("api.durability", "the outcome was forgotten")
    if later.status != 200:
        return None
    has_changed = any(earlier.reply[field] != later.reply[field] for field in OUTCOME_FIELDS)
    return ("api.durability", "the outcome changed") if has_changed else None


def find_contradiction(flight: Flight, earlier: Exchange, later: Exchange) -> tuple[str, str] | None:
    """Returns the clause and the reason, for two replies from one journal of which the earlier is a 200."""
    if later.status == 404 or later.is_gap_rejection():
        return "api.durability", "the command was forgotten"
    if earlier.body and later.body:
        is_same = get_compared_fields(earlier.body) == get_compared_fields(later.body)
        # A command imported from the aircraft has no ttl_ms that a body could conflict with.
        if later.status == (409 if is_same else 200) and (is_same or earlier.reply["ttl_ms"] is not None):
            return "api.idempotence", "expected 200 for the same body and 409 for another"
        if later.status == 429 and is_same:
            return "api.idempotence", "429 for a stored command"
    if later.status != 200:
        return None
    if any(earlier.reply[field] != later.reply[field] for field in ("action", "value")):
        return "api.idempotence", "the command's body changed"
    states = earlier.reply["state"], later.reply["state"]
    has_changed = any(earlier.reply[field] != later.reply[field] for field in OUTCOME_FIELDS + JOURNAL_FIELDS)
    if states[0] in FINAL_STATES and has_changed:
        return "api.durability", "a final state changed"
    if all(state in PROGRESS for state in states) and PROGRESS[states[1]] < PROGRESS[states[0]]:
        return "api.durability", "the state went backwards"
    stages = earlier.reply["stages"]
    # Each gateway's journal has its own event IDs.
    has_lower_id = later.reply["event_id"] < earlier.reply["event_id"]
    has_lower_id = has_lower_id and not flight.has_transfer(earlier.start_ns, later.end_ns)
    if has_lower_id or later.reply["stages"][: len(stages)] != stages:
        return "api.durability", "an older version followed a newer one"
    if any(earlier.reply[field] != later.reply[field] for field in ACCEPTANCE_FIELDS):
        return "api.durability", f"one of {ACCEPTANCE_FIELDS} changed"
    if later.method == "DELETE" and states[0] == "executed":
        return "api.cancellation", "expected 409 after the execution"
    if earlier.method == "DELETE" and states[0] in PROGRESS and not later.reply["cancel_requested"]:
        return "api.cancellation", "the cancellation was forgotten"
    return None


def check_replies(flight: Flight, history: list[Exchange], gaps: GapHistory) -> Iterator[Violation]:
    for exchanges in group_by_id(flight, history).values():
        for exchange in exchanges:
            yield from check_reply(flight, exchange)
        yield from check_rejections(flight, exchanges, gaps)
        for earlier, later in itertools.combinations(exchanges, 2):
            if earlier.status != 200 or later.start_ns < earlier.end_ns:
                continue
            contradiction = find_contradiction(flight, earlier, later)
            if contradiction and flight.list_journal_losses(earlier.start_ns, later.end_ns):
                contradiction = find_changed_outcome(flight, gaps, exchanges[0], earlier, later)
            if contradiction:
                yield flight.report_violation(contradiction[0], f"{contradiction[1]}: {earlier}, then {later}")
                break


def check_cancellations(flight: Flight, history: list[Exchange]) -> Iterator[Violation]:
    for command_id, exchanges in group_by_id(flight, history).items():
        cancellations = [exchange for exchange in exchanges if exchange.method == "DELETE"]
        if not cancellations and exchanges[-1].reply.get("reason") == "cancelled":
            yield flight.report_violation("api.cancellation", f"nobody cancelled {exchanges[-1]}")
        confirmed = (exchange for exchange in cancellations if exchange.status == 200)
        for cancellation, execution in itertools.product(confirmed, flight.executions_by_id[command_id]):
            start_ns, end_ns = cancellation.end_ns, execution["time_ns"]
            # A retry of an open command that was lost with the journal is a new command.
            if end_ns - start_ns > MAX_VALIDITY_NS and not flight.list_journal_losses(start_ns, end_ns):
                yield flight.report_violation("api.cancellation", f"{execution} long after {cancellation}")


def check_issue_order(flight: Flight, history: list[Exchange]) -> Iterator[Violation]:
    """A setpoint never executes after one of its action that was issued later."""
    executed = []
    for exchanges in group_by_id(flight, history).values():
        body, reply = exchanges[0].body or {}, exchanges[-1].reply
        if "value" in body and "issued_at_ms" in body and reply.get("state") == "executed":
            executed.append((body["action"], reply["executed_frame"], body["issued_at_ms"], body["id"]))
    for earlier, later in itertools.pairwise(sorted(executed)):
        if earlier[0] == later[0] and earlier[2] > later[2]:
            yield flight.report_violation("P3.issue_order", f"{later[3]} executed after {earlier[3]}")


def check_applied_values(flight: Flight, history: list[Exchange]) -> Iterator[Violation]:
    """A value reaches a record only from a request that the gateway did not reject."""
    accepted = [e for e in history if e.status in (200, 503, None) and not e.is_gap_rejection()]
    values = {(exchange.command_id, exchange.body.get("value")) for exchange in accepted if exchange.body}
    client_ids = {exchange.command_id for exchange in history}
    for vote in flight.by_name["vote"]:
        command = vote["inputs"]["command"]
        if command and command["id"] in client_ids and (command["id"], command["value"]) not in values:
            yield flight.report_violation("P1.inputs", f"no accepted request has the value of {command}")


def has_lost_only_receipt(flight: Flight, command: Command) -> bool:
    """On one host a device's memory has no replica, so an outcome that no controller has seen is lost with it.

    The loss must come before the gateway could ask for the outcome of the execution or of the last signed version.
    """
    signatures, confirmations = flight.by_id["signed", command.id], flight.by_id["confirmed", command.id]
    if not flight.is_on_one_host() or not signatures or confirmations:
        return False
    expiry_ns = flight.get_frame_start_ns(max(event["expiry"] for event in signatures) + 1)
    decided_ns = min([expiry_ns, *(execution["time_ns"] for execution in flight.executions_by_id[command.id])])
    return any(
        loss.target == AIRFRAME
        and signatures[0]["time_ns"] <= loss.end_ns
        and loss.start_ns <= command.accepted_ns + command.ttl_ns
        and not has_contact(flight, list_device_path(flight, command.action), decided_ns, loss.start_ns)
        for loss in flight.disk_losses
    )


def has_unproven_surface(flight: Flight, command: Command) -> bool:
    """Returns whether a setpoint was in flight while the airframe's machine rebooted during another machine's fault.

    Nothing may then prove that the surface's memory is current (docs/reference/airframe.md).
    """
    faults = flight.list_faults(command.first_request_ns - MAX_AIRFRAME_START_NS, command.accepted_ns + command.ttl_ns)
    return ACTUATOR_OF_ACTION[command.action] == SURFACES and any(
        other.start_ns != reboot.start_ns
        for reboot in faults
        if reboot.target == AIRFRAME and reboot.is_reboot
        for other in flight.list_faults(reboot.start_ns, reboot.end_ns + MAX_AIRFRAME_START_NS)
    )


def check_settlement(flight: Flight, commands: list[Command], gaps: GapHistory) -> Iterator[Violation]:
    """For a flight whose faults have ended."""
    for command in commands:
        is_unknown = bool(command.observations) and command.observations[-1].state == "unknown"
        is_behind_gap = gaps.is_overlapping and ACTUATOR_OF_ACTION[command.action] in gaps.final_actuators
        is_unsettled = is_unknown and not (
            has_lost_only_receipt(flight, command) or has_unproven_surface(flight, command)
        )
        if (command.is_locked_out or is_unsettled) and not is_behind_gap:
            result = "is locked out" if command.is_locked_out else f"stays {command.observations[-1]}"
            yield flight.report_violation("P2.settled", f"{command.action} {command.id} {result}")


def find_overtaken_ids(history: list[Exchange]) -> set[str]:
    """Returns the IDs that got no 200 in a batch in which a superseding command of their aircraft followed."""
    later_actions: dict[tuple[int, int, int], set[str]] = defaultdict(set)
    overtaken_ids = set()
    for exchange in reversed(history):
        if exchange.method == "POST" and exchange.body:
            actions = later_actions[exchange.aircraft, exchange.start_ns, exchange.end_ns]
            if exchange.status != 200 and SUPERSEDING_ACTIONS.get(exchange.body["action"]) in actions:
                overtaken_ids.add(exchange.command_id)
            actions.add(exchange.body["action"])
    return overtaken_ids


def has_arrived_expired(request: Exchange, answer: Exchange) -> bool:
    """Returns whether `request` certainly reached the gateway after its time to live.

    `answer` is a 200 about the same command that ended after `request` began. The first stage precedes its end, which
    gives a lower bound for the arrival on the gateway's clock.
    """
    body, stages = request.body or {}, answer.reply["stages"]
    if "issued_at_ms" not in body or not stages:
        return False
    min_arrival_ms = (stages[0]["time_unix_us"] * 1000 - (answer.end_ns - request.start_ns)) // MILLISECOND_NS
    return bool(body["issued_at_ms"] + body["ttl_ms"] < min_arrival_ms)


def may_have_passed(flight: Flight, cut: Exchange, answers: list[Exchange], held: Exchange, position: int) -> bool:
    """Returns whether the request `cut` can have been accepted unexpired while the leader held the request `held`.

    `answers` are the 200s about the cut's ID in the order of their ends, and `position` is the held command's.
    """
    is_same_batch = cut.start_ns == held.start_ns
    is_rejected = cut.status not in (200, 503, None) and not cut.has_timed_out() or cut.is_gap_rejection()
    if is_same_batch or is_rejected or cut.start_ns >= held.end_ns:
        return False
    # A faulty replica can deliver an earlier request later.
    if cut.start_ns <= held.start_ns - FRAME_NS and not (
        held.start_ns < cut.end_ns and has_recent_gateway_fault(flight, cut)
    ):
        return False
    start_ns = max(cut.start_ns, held.start_ns)
    if any(a.end_ns < start_ns and not flight.list_journal_losses(a.start_ns, held.end_ns) for a in answers):
        return False
    answer = next((answer for answer in answers if answer.end_ns >= start_ns), None)
    if answer is None or flight.list_journal_losses(cut.start_ns, answer.end_ns):
        return True
    return answer.reply["position"] < position and not has_arrived_expired(cut, answer)


def find_passed_ids(flight: Flight, history: list[Exchange]) -> set[str]:
    """Returns the IDs refused as replaced that a superseding command can have passed while the leader held them."""
    posts: dict[str, list[Exchange]] = defaultdict(list)
    answers: dict[str, list[Exchange]] = defaultdict(list)
    for exchange in sorted(history, key=lambda exchange: exchange.end_ns):
        if exchange.aircraft == flight.aircraft and exchange.method == "POST" and exchange.body:
            posts[exchange.body["action"]].append(exchange)
        if exchange.aircraft == flight.aircraft and exchange.status == 200:
            answers[exchange.command_id].append(exchange)
    return {
        held.command_id
        for action, superseding_action in SUPERSEDING_ACTIONS.items()
        for held in posts[action]
        if (refusal := next(filter(Exchange.is_refused_as_replaced, answers[held.command_id]), None))
        and any(
            may_have_passed(flight, cut, answers[cut.command_id], held, refusal.reply["position"])
            for cut in posts[superseding_action]
        )
    }


def is_replaced(command: Command, commands: list[Command], overtaken_ids: set[str]) -> bool:
    """Returns whether `command` was refused for one that was issued later, and such a one did race with it."""
    refusal = next((o for o in command.observations if "issued later" in (o.reason or "")), None)
    return (
        refusal is not None
        and (command.has_issue_time or command.id in overtaken_ids)
        and any(
            other.action in (command.action, SUPERSEDING_ACTIONS.get(command.action))
            and other is not command
            and command.first_request_ns - FRAME_NS < other.accepted_ns
            and other.first_request_ns < refusal.time_ns
            for other in commands
        )
    )


def read_commands(flight: Flight, history: list[Exchange]) -> list[Command]:
    commands = []
    for command_id, exchanges in group_by_id(flight, history).items():
        posts = [exchange for exchange in exchanges if exchange.method == "POST"]
        replies = sorted((exchange for exchange in exchanges if exchange.status == 200), key=lambda e: e.end_ns)
        body = posts[0].body or {}
        accepted = replies[0] if replies else posts[-1]
        command = Command(
            id=command_id,
            action=body["action"],
            ttl_ns=body["ttl_ms"] * MILLISECOND_NS,
            first_request_ns=posts[0].start_ns,
            accepted_ns=accepted.end_ns,
            last_request_ns=posts[-1].start_ns,
            order=accepted.reply.get("position"),
            value=replies[-1].reply["value"] if replies else None,
            final_order=replies[-1].reply["position"] if replies else None,
            has_issue_time="issued_at_ms" in body,
            is_cancelled=any(exchange.method == "DELETE" for exchange in exchanges),
            is_locked_out=exchanges[-1].status != 200,
        )
        if command.action == "set-route" and replies:
            command.value = compute_checksum(body["value"])
        for exchange in replies:
            fields = (exchange.reply[field] for field in ("state", "bound_frame", "executed_frame", "reason"))
            command.observations.append(Observation(exchange.end_ns, *fields))
        commands.append(command)
    overtaken_ids = find_overtaken_ids(history) | find_passed_ids(flight, history)
    for command in commands:
        command.is_replaced = is_replaced(command, commands, overtaken_ids)
    return commands
