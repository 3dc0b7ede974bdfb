"""Checks the gateway's replies against each other, and turns them into the client's view of each command.

Requests overlap, so one reply counts as earlier than another only if it arrived before the other was requested. A
gateway that lost its disk in between may have forgotten the command, which excuses most differences between them.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from promise_check.client import FINAL_STATES, Exchange
from promise_check.commands import Command, Observation
from promise_check.flight import GATEWAY, MILLISECOND_NS, Flight, Violation
from promise_check.formats import is_valid_command

EXPECTED_STATUSES = {"POST": (200, 409, 429), "GET": (200, 404), "DELETE": (200, 404, 409, 429)}
PROGRESS = {"queued": 0, "sent": 1, "bound": 2}
FINAL_FIELDS = ("state", "bound_frame", "executed_frame", "position")


def group_by_id(flight: Flight, history: list[Exchange]) -> dict[str, list[Exchange]]:
    exchanges: dict[str, list[Exchange]] = defaultdict(list)
    for exchange in sorted(history, key=lambda exchange: exchange.start_ns):
        if exchange.aircraft == flight.aircraft:
            exchanges[exchange.command_id].append(exchange)
    return exchanges


def check_reply(flight: Flight, exchange: Exchange) -> Iterator[Violation]:
    reply = exchange.reply
    if exchange.status is None:
        if not any(fault.target == GATEWAY for fault in flight.list_faults(exchange.start_ns, exchange.end_ns)):
            yield flight.report_violation("api.reply", f"no reply from a healthy gateway: {exchange}")
    elif exchange.status not in EXPECTED_STATUSES[exchange.method]:
        yield flight.report_violation("api.reply", f"unexpected status: {exchange}")
    elif exchange.status == 200:
        if not is_valid_command(reply) or (reply["id"], reply["aircraft"]) != (exchange.command_id, flight.aircraft):
            yield flight.report_violation("api.reply", f"not the requested command: {exchange}")
        elif exchange.body and any(reply[field] != exchange.body.get(field) for field in ("action", "value")):
            yield flight.report_violation("api.idempotence", f"200 for a command with another body: {exchange}")
    elif exchange.method == "DELETE" and exchange.status == 409 and not flight.by_id["executed", exchange.command_id]:
        yield flight.report_violation("api.reply", f"409 for cancelling a command that never executed: {exchange}")


def find_contradiction(earlier: Exchange, later: Exchange) -> tuple[str, str] | None:
    """Returns the clause and the reason, for two replies from one journal of which the earlier is a 200."""
    if later.status == 404:
        return "api.durability", "the command was forgotten"
    if earlier.body and later.body and later.status == (409 if earlier.body == later.body else 200):
        # A command imported from the aircraft has no ttl_ms that a body could conflict with.
        if earlier.reply["ttl_ms"] is not None or later.status == 409:
            return "api.idempotence", "expected 200 for the same body and 409 for another"
    if later.status != 200:
        return None
    if any(earlier.reply[field] != later.reply[field] for field in ("action", "value")):
        return "api.idempotence", "the command's body changed"
    states = earlier.reply["state"], later.reply["state"]
    if states[0] in FINAL_STATES and any(earlier.reply[field] != later.reply[field] for field in FINAL_FIELDS):
        return "api.durability", "a final state changed"
    if all(state in PROGRESS for state in states) and PROGRESS[states[1]] < PROGRESS[states[0]]:
        return "api.durability", "the state went backwards"
    return None


def check_replies(flight: Flight, history: list[Exchange]) -> Iterator[Violation]:
    for exchanges in group_by_id(flight, history).values():
        for exchange in exchanges:
            yield from check_reply(flight, exchange)
        for earlier, later in itertools.combinations(exchanges, 2):
            if earlier.status != 200 or later.start_ns < earlier.end_ns:
                continue
            contradiction = find_contradiction(earlier, later)
            if contradiction and not flight.has_lost_disks([GATEWAY], earlier.start_ns, later.end_ns):
                yield flight.report_violation(contradiction[0], f"{contradiction[1]}: {earlier}, then {later}")
                break


def check_applied_values(flight: Flight, history: list[Exchange]) -> Iterator[Violation]:
    """A value reaches a record only from a request that the gateway did not reject."""
    values = {(e.command_id, e.body.get("value")) for e in history if e.body and e.status in (200, None)}
    client_ids = {exchange.command_id for exchange in history}
    for vote in flight.by_name["vote"]:
        command = vote["inputs"]["command"]
        if command and command["id"] in client_ids and (command["id"], command["value"]) not in values:
            yield flight.report_violation("P1.inputs", f"no accepted request has the value of {command}")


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
            is_cancelled=any(exchange.method == "DELETE" for exchange in exchanges),
        )
        for exchange in replies:
            fields = (exchange.reply[field] for field in ("state", "bound_frame", "executed_frame", "reason"))
            command.observations.append(Observation(exchange.end_ns, *fields))
        commands.append(command)
    return commands
