"""Explicit-state model of how a gateway with a stale or empty journal executes each command ID at most once.

The records of each actuator form a hash chain, whose forks are merged. Its device keeps a mark: the highest record that
it has executed or closed. The journal is complete for that actuator when it holds the mark, the controllers' heads, and
all their ancestors.

A controller may offer any record that was ever signed, or none, which covers stale disks, empty disks and lies. Only
where the journal and a device are lost together does one controller's log count as intact.

It exits with 1 if the design has a violation, or if it has none without one of its rules. See
journal/decisions/journal-model.md.
"""

import argparse
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from enum import Enum
from typing import Literal, NamedTuple, TypeVar

# `machine` is the journal and a mark at once, and any loss before another is repaired.
Loss = Literal["journal", "mark", "machine"]
# `offer`: a controller offers an old record. `replicas`: a refusal is shown before its closure. `first mark`: a chain
# starts with a record that has no parent. `unheard`: the intact controller may not answer, as if it were dead.
Feature = Literal["offer", "replicas", "waiver", "first mark", "unheard"]
T = TypeVar("T")
GENERATED_ID = "g"


class Rule(Enum):
    COMMANDS_EXPIRE = "the mark is read after earlier commands have expired"
    CLOSURES_EXPIRE = "the mark is read after earlier closures have expired"
    WAIT_FOR_MARK = "a generated ID also waits for the mark"
    WAIT_FOR_CONTROLLERS = "a complete journal has the heads of every running controller"
    UNPROVEN_NEEDS_BOTH = "a mark that is blank or may be stale needs the heads of both controllers"
    CLOSE_IF_READ = "such a mark gets no closure, which would prove it, until both controllers are read"
    MERGE_KEEPS_HEAD = "a merge descends from the journal's head too"
    MERGE_ABANDONS = "a merge abandons the inherited commands"
    WHOLE_CHAIN = "the journal needs every ancestor of a record"
    ACCEPT_IF_COMPLETE = "a typed ID is accepted only by a complete journal"
    OWN_MARK_ONLY = "a typed ID needs no other actuator's mark"
    FETCH = "a missing record is fetched from the controllers"
    CLOSE_BEFORE_REFUSING = "a single gateway shows a refusal once it has raised the mark"
    CLOSE_HEAD = "a closure names the head"
    REFUSE_IF_COMPLETE = "an inherited command is refused only by a complete journal"
    RESUME_ABOVE_MARKS = "a record is resumed only above every device's mark"
    RESUME_IF_ALL_COMPLETE = "resuming needs a journal that is complete for every actuator"
    RESUME_IF_REMEMBERED = "resuming needs the devices to remember every later record"
    RESUME_UNLESS_REFUSED = "an ID with a refusal on any fork is not resumed"
    ABANDON_OVERTAKEN = "a send first abandons the earlier commands that were not resumed"
    WAIVER_KEEPS_UNKNOWN = "a waiver leaves its actuator's inherited commands unknown"
    DEVICE_FORGETS = "a device that may have lost its memory neither starts nor closes an earlier record"
    FLAG_ONCE = "assumption: is_new_id arrives only with the first attempt"
    ONE_LOSS = "assumption: without an intact controller, one loss is repaired before the other"


class Config(NamedTuple):
    devices: dict[str, int]  # The device of each ID.
    max_restarts: int
    losses: tuple[Loss, ...]
    features: tuple[Feature, ...] = ()
    dropped_rule: Rule | None = None


class Mark(NamedTuple):
    """Names a record. Marks are ordered by their sequence numbers, which different forks reuse."""

    sequence: int
    digest: int  # An index into `RECORDS`.


class Record(NamedTuple):
    device: int
    parents: frozenset[Mark]
    id: str = ""  # Empty in a merge.
    is_command: bool = False


# Every record of the search so far, and the digest of each signing: its record, its sequence number and its boot.
RECORDS: list[Record] = []
DIGESTS: dict[tuple[Record, int, int], int] = {}


def get_record(mark: Mark) -> Record:
    return RECORDS[mark.digest]


def format_mark(mark: Mark) -> str:
    return f"{get_record(mark).id or 'merge'}@{mark.sequence}"


def select_marks(marks: Iterable[Mark], device: int) -> list[Mark]:
    return sorted(mark for mark in marks if get_record(mark).device == device)


def list_ancestors(marks: Iterable[Mark]) -> set[Mark]:
    """The result includes `marks`."""
    return {other for mark in marks for other in (mark, *list_ancestors(get_record(mark).parents))}


class Row(NamedTuple):
    id: str
    status: Literal["open", "abandoned", "unknown", "final"] = "open"


class Journal(NamedTuple):
    rows: tuple[Row, ...] = ()  # In the order of acceptance or import.
    held: frozenset[Mark] = frozenset()
    missing: frozenset[Mark] = frozenset()


class Boot(NamedTuple):
    """The gateway's volatile state."""

    first_marks: tuple[Mark | None, ...] = (None, None)  # None until the mark is read.
    has_heads: tuple[bool, ...] = (False, False)
    is_first_mark_proven: tuple[bool, ...] = (False, False)
    queue: tuple[str, ...] = ()  # The IDs that may be sent.
    own_ids: frozenset[str] = frozenset()  # Accepted or resumed by this boot.


BLANK = Mark(0, -1)


class State(NamedTuple):
    signed: frozenset[Mark] = frozenset()
    marks: tuple[Mark, ...] = (BLANK, BLANK)
    proven: frozenset[int] = frozenset()  # The devices that have had a closure since they last went back.
    logged: frozenset[Mark] = frozenset()  # The least that an intact controller holds.
    executed: frozenset[Mark] = frozenset()
    forgotten: frozenset[Mark] = frozenset()  # Signed before their device lost its memory.
    in_flight: tuple[Mark, ...] = ()  # Unexpired commands. Only the first can execute.
    journal: Journal = Journal()
    backup: Journal = Journal()
    boot: Boot = Boot()
    restart_count: int = 0
    used_faults: frozenset[str] = frozenset()  # An old record is offered once, and a device goes back once.
    # The rest is history, for the checks.
    accepted: frozenset[str] = frozenset()
    precedes: frozenset[tuple[str, str]] = frozenset()  # Every acceptance of one came before any of the other.
    refused: frozenset[str] = frozenset()
    unclosed: frozenset[str] = frozenset()  # Refusals that only the journal holds.
    exempt: frozenset[str] = frozenset()  # Their records were waived, or their refusal was lost with the journal.
    unrepaired: Loss | None = None
    violation: str = ""

    def get_head(self, device: int) -> Mark:
        return max(select_marks(self.journal.held, device), default=BLANK)

    def list_executed_ids(self) -> set[str]:
        return {get_record(mark).id for mark in self.executed}

    def is_idle(self, command_id: str) -> bool:
        return command_id not in (*self.boot.queue, *(get_record(mark).id for mark in self.in_flight))


class Step(NamedTuple):
    label: str
    state: State
    device: int | None = None  # The device that must be reachable.
    is_fair: bool = True  # Whether it eventually happens. No cycle consists of fair steps.


def put_item(items: tuple[T, ...], index: int, item: T) -> tuple[T, ...]:
    return (*items[:index], item, *items[index + 1 :])


def put_row(state: State, row: Row) -> State:
    """Journals the row, and takes its ID out of the queue."""
    rows = tuple(({old.id: old for old in state.journal.rows} | {row.id: row}).values())
    queue = tuple(other for other in state.boot.queue if other != row.id)
    return state._replace(journal=state.journal._replace(rows=rows), boot=state.boot._replace(queue=queue))


def abandon_idle_rows(state: State, rows: Iterable[Row]) -> State:
    for row in rows:
        if row.status == "open" and state.is_idle(row.id):
            state = put_row(state, Row(row.id, "abandoned"))
    return state


def enqueue_id(state: State, command_id: str) -> State:
    boot = state.boot
    return state._replace(boot=boot._replace(queue=(*boot.queue, command_id), own_ids=boot.own_ids | {command_id}))


def sign_record(state: State, record: Record) -> tuple[State, Mark]:
    sequence = max(state.journal.held | record.parents, default=BLANK).sequence + 1
    record = record._replace(parents=record.parents - {BLANK})
    mark = Mark(sequence, DIGESTS.setdefault((record, sequence, state.restart_count), len(RECORDS)))
    RECORDS[mark.digest : mark.digest + 1] = [record]
    journal = state.journal._replace(held=state.journal.held | {mark})
    return state._replace(signed=state.signed | {mark}, journal=journal), mark


def report_violation(state: State, command_id: str, violation: str) -> State:
    return state if command_id in state.exempt else state._replace(violation=violation)


def accept_id(state: State, command_id: str) -> State:
    if command_id in state.accepted:
        precedes = frozenset(pair for pair in state.precedes if pair[0] != command_id)
    else:
        precedes = state.precedes | {(other, command_id) for other in state.accepted}
    state = enqueue_id(put_row(state, Row(command_id)), command_id)
    return state._replace(accepted=state.accepted | {command_id}, precedes=precedes)


def show_refusal(state: State, command_id: str) -> State:
    if command_id in state.list_executed_ids():
        state = report_violation(state, command_id, "refused after executing")
    return put_row(state, Row(command_id, "final"))._replace(refused=state.refused | {command_id})


class Model:
    def __init__(self, config: Config) -> None:
        self.config, self.devices = config, config.devices
        self.device_indexes = sorted(set(config.devices.values()))
        self.has_intact_controller = "machine" in config.losses

    def has(self, rule: Rule) -> bool:
        return rule is not self.config.dropped_rule

    def can_lose(self, state: State, loss: Loss) -> bool:
        is_tolerated = state.unrepaired in (None, loss) or not self.has(Rule.ONE_LOSS)
        return self.has_intact_controller or loss in self.config.losses and is_tolerated

    def is_complete(self, state: State, device: int) -> bool:
        needs_heads = self.has_intact_controller and self.has(Rule.WAIT_FOR_CONTROLLERS)
        is_read = state.boot.first_marks[device] is not None and (state.boot.has_heads[device] or not needs_heads)
        return is_read and not select_marks(state.journal.missing, device)

    def is_forgotten(self, state: State, mark: Mark) -> bool:
        return mark in state.forgotten and self.has(Rule.DEVICE_FORGETS)

    def merge_marks(self, state: State, device: int, marks: Iterable[Mark]) -> State:
        foreign = frozenset(marks) - state.journal.held - state.journal.missing - {BLANK}
        if not foreign:
            return state
        own = {state.get_head(device)} if self.has(Rule.MERGE_KEEPS_HEAD) else set()
        state, _ = sign_record(state, Record(device, foreign | own))
        state = state._replace(journal=state.journal._replace(missing=state.journal.missing | foreign))
        return abandon_idle_rows(state, state.journal.rows if self.has(Rule.MERGE_ABANDONS) else ())

    def fetch_record(self, state: State, mark: Mark) -> State:
        record, (rows, held, missing) = get_record(mark), state.journal
        parents = record.parents if self.has(Rule.WHOLE_CHAIN) else frozenset()
        if record.id and all(row.id != record.id for row in rows):
            rows += (Row(record.id, "abandoned"),)
        return state._replace(journal=Journal(rows, held | {mark}, (missing | parents) - held - {mark}))

    def raise_mark(self, state: State, device: int, mark: Mark) -> State:
        state = state._replace(marks=put_item(state.marks, device, max(state.marks[device], mark)))
        if self.has_intact_controller and mark != BLANK:
            state = state._replace(logged=state.logged - list_ancestors([mark]) | {mark})
        return state

    def may_close(self, state: State, device: int) -> bool:
        is_read = state.boot.has_heads[device] or state.boot.is_first_mark_proven[device]
        return is_read or "unheard" not in self.config.features or not self.has(Rule.CLOSE_IF_READ)

    def close_mark(self, state: State, device: int, mark: Mark) -> State:
        if "unheard" in self.config.features and mark >= state.marks[device]:
            state = state._replace(proven=state.proven | {device})
        return self.raise_mark(state, device, mark)

    def execute_record(self, state: State, mark: Mark) -> State:
        (device, _, command_id, _), executed_ids = get_record(mark), state.list_executed_ids()
        if command_id in executed_ids:
            state = report_violation(state, command_id, "executed twice")
        elif command_id in state.refused:
            state = report_violation(state, command_id, "executed after refused")
        elif any((command_id, other) in state.precedes for other in executed_ids):
            state = report_violation(state, command_id, "out of order")
        state = self.raise_mark(state, device, mark)
        return state._replace(executed=state.executed | {mark}, in_flight=state.in_flight[1:])

    def waive_gap(self, state: State, device: int) -> State:
        rows, held, missing = state.journal
        waived = select_marks(missing, device)
        absent_ids = {get_record(mark).id for mark in list_ancestors(waived)} - {row.id for row in rows}
        for command_id, status in rows if self.has(Rule.WAIVER_KEEPS_UNKNOWN) else ():
            if self.devices[command_id] == device and status != "final" and command_id not in state.boot.own_ids:
                state = put_row(state, Row(command_id, "unknown"))
        journal = Journal(state.journal.rows, held, missing.difference(waived))
        return state._replace(journal=journal, exempt=state.exempt | absent_ids - {""})

    def may_resume(self, state: State, command_id: str, marks: list[Mark]) -> bool:
        devices = self.device_indexes if self.has(Rule.RESUME_IF_ALL_COMPLETE) else [self.devices[command_id]]
        highest_mark = max(mark or BLANK for mark in state.boot.first_marks)
        later_ids = [row.id for row in state.journal.rows]
        later_ids = later_ids[later_ids.index(command_id) + 1 :]
        later_marks = {mark for mark in state.journal.held if get_record(mark).id in later_ids}
        return (
            all(self.is_complete(state, device) for device in devices)
            and state.boot.own_ids.isdisjoint([command_id, *later_ids])
            and not (later_marks & state.forgotten and self.has(Rule.RESUME_IF_REMEMBERED))
            and (all(get_record(mark).is_command for mark in marks) or not self.has(Rule.RESUME_UNLESS_REFUSED))
            and all(
                mark > highest_mark if self.has(Rule.RESUME_ABOVE_MARKS) else mark not in state.executed
                for mark in marks
            )
        )

    def iter_outcomes(self, state: State, command_id: str, marks: list[Mark], commands: list[Mark]) -> Iterator[Step]:
        device = self.devices[command_id]
        has_mark = state.boot.first_marks[device] is not None
        is_proven = command_id in state.boot.own_ids or self.is_complete(state, device)
        if has_mark and state.executed.intersection(commands) - state.forgotten:
            yield Step(f"acknowledge {command_id}", put_row(state, Row(command_id, "final")), device)
        elif not marks:
            after, _ = sign_record(state, Record(device, frozenset([state.get_head(device)]), command_id))
            yield Step(f"sign refusal {command_id}", put_row(after, Row(command_id, "abandoned")))
        elif not is_proven and self.has(Rule.REFUSE_IF_COMPLETE):
            return
        elif not commands and "replicas" in self.config.features:
            after = show_refusal(state, command_id)._replace(unclosed=state.unclosed | {command_id})
            yield Step(f"refuse {command_id} without a closure", after)
        elif has_mark and self.may_close(state, device) and not any(self.is_forgotten(state, m) for m in commands):
            closure = state.get_head(device) if self.has(Rule.CLOSE_HEAD) else marks[-1]
            after = self.close_mark(state, device, closure) if self.has(Rule.CLOSE_BEFORE_REFUSING) else state
            yield Step(f"close and refuse {command_id}", show_refusal(after, command_id), device)

    def iter_row_steps(self, state: State, index: int) -> Iterator[Step]:
        command_id, status = state.journal.rows[index]
        device = self.devices[command_id]
        marks = sorted(mark for mark in state.journal.held if get_record(mark).id == command_id)
        commands = [mark for mark in marks if get_record(mark).is_command]
        if state.is_idle(command_id):
            yield from self.iter_outcomes(state, command_id, marks, commands)
            if status == "open" and self.may_resume(state, command_id, marks):
                yield Step(f"resume {command_id}", enqueue_id(state, command_id), is_fair=False)
            return
        in_flight = tuple(mark for mark in state.in_flight if mark not in commands)
        yield Step(f"abandon {command_id}", put_row(state._replace(in_flight=in_flight), Row(command_id, "abandoned")))
        has_mark = state.boot.first_marks[device] is not None or not self.has(Rule.WAIT_FOR_MARK)
        if state.boot.queue[:1] == (command_id,) and has_mark:
            record = Record(device, frozenset([state.get_head(device)]), command_id, True)
            after, sent = (state, commands[-1]) if commands else sign_record(state, record)
            after = abandon_idle_rows(after, state.journal.rows[:index] if self.has(Rule.ABANDON_OVERTAKEN) else ())
            after = put_row(after._replace(in_flight=(*state.in_flight, sent)), Row(command_id))
            yield Step(f"send {command_id}", after)

    def iter_chain_steps(self, state: State, device: int) -> Iterator[Step]:
        boot, mark, head = state.boot, state.marks[device], state.get_head(device)
        is_closure_due = mark < head and bool({"replicas", "first mark"}.intersection(self.config.features))
        if "unheard" in self.config.features and head != BLANK:
            is_closure_due = mark < head or mark == head and device not in state.proven
        if boot.first_marks[device] is None:
            first_marks = put_item(boot.first_marks, device, mark)
            is_proven = put_item(boot.is_first_mark_proven, device, device in state.proven)
            after = state._replace(boot=boot._replace(first_marks=first_marks, is_first_mark_proven=is_proven))
            yield Step(f"read mark {device}", self.merge_marks(after, device, [mark]), device)
        elif head == BLANK and "first mark" in self.config.features:
            yield Step(f"sign first mark {device}", sign_record(state, Record(device, frozenset()))[0])
        elif is_closure_due and self.may_close(state, device):
            after = self.close_mark(state, device, head)
            closed_ids = {get_record(mark).id for mark in list_ancestors([head])}
            yield Step(f"close head {device}", after._replace(unclosed=state.unclosed - closed_ids), device)
        if self.has_intact_controller and not boot.has_heads[device]:
            after = state._replace(boot=boot._replace(has_heads=put_item(boot.has_heads, device, True)))
            yield Step(f"read heads {device}", self.merge_marks(after, device, select_marks(state.logged, device)))
            may_time_out = boot.is_first_mark_proven[device] or not self.has(Rule.UNPROVEN_NEEDS_BOTH)
            if "unheard" in self.config.features and may_time_out:
                yield Step(f"time out {device}", after, is_fair=False)
        missing = select_marks(state.journal.missing, device)
        if missing and self.has(Rule.FETCH):
            yield Step(f"fetch {format_mark(missing[-1])}", self.fetch_record(state, missing[-1]))
        if missing and "waiver" in self.config.features and not state.exempt:
            yield Step(f"waive {device}", self.waive_gap(state, device), is_fair=False)

    def iter_rollbacks(self, state: State, device: int) -> Iterator[State]:
        """Yields the state after the device has gone back to each earlier mark."""
        mark = state.marks[device]
        forgotten = state.forgotten.union(select_marks(state.signed, device))
        state = state._replace(proven=state.proven - {device})
        for earlier in sorted({BLANK, *list_ancestors([mark])} - {mark}) if mark != BLANK else ():
            yield state._replace(marks=put_item(state.marks, device, earlier), forgotten=forgotten)

    def discard_history(self, state: State) -> State:
        """Discards the records that no later step can read, so that equivalent states are equal."""
        if not self.has(Rule.CLOSURES_EXPIRE) or "offer" in set(self.config.features) - state.used_faults:
            return state
        roots = {*state.marks, *state.logged, *state.in_flight, *state.journal.held, *state.backup.held} - {BLANK}
        live = list_ancestors(roots)
        return state._replace(signed=state.signed & live, forgotten=state.forgotten & live)

    def iter_restarts(self, state: State) -> Iterator[tuple[str, State]]:
        count = state.restart_count + 1
        is_last = count == self.config.max_restarts
        in_flight = () if self.has(Rule.COMMANDS_EXPIRE) else state.in_flight
        backup = Journal() if is_last else state.backup
        started = state._replace(in_flight=in_flight, backup=backup, boot=Boot(), restart_count=count)
        yield "restart kept", self.discard_history(started)
        if self.config.losses != ("mark",):
            yield "back up", state._replace(backup=state.journal)
        started = started._replace(exempt=state.exempt | state.unclosed, unclosed=frozenset(), unrepaired="journal")
        for name, journal in (("empty", Journal()), ("stale", state.backup)) if self.can_lose(state, "journal") else ():
            for kept in (backup, Journal() if is_last else state.journal):
                yield f"restart {name}", self.discard_history(started._replace(journal=journal, backup=kept))

    def iter_faults(self, state: State) -> Iterator[tuple[str, State]]:
        # With the journal, a device is lost just after the restart.
        may_roll_back = self.can_lose(state, "mark") and (not self.has_intact_controller or state.boot == Boot())
        for device in self.device_indexes if may_roll_back and "rollback" not in state.used_faults else ():
            for after in self.iter_rollbacks(state._replace(used_faults=state.used_faults | {"rollback"}), device):
                yield f"roll back {device}", after._replace(unrepaired="mark")
        for mark in sorted(state.signed - state.journal.held - state.journal.missing):
            if "offer" in self.config.features and "offer" not in state.used_faults:
                after = self.merge_marks(state, get_record(mark).device, [mark])
                yield f"offer {format_mark(mark)}", after._replace(used_faults=state.used_faults | {"offer"})
            if not self.has(Rule.CLOSURES_EXPIRE):
                yield f"late closure of {format_mark(mark)}", self.raise_mark(state, get_record(mark).device, mark)
        if state.restart_count < self.config.max_restarts:
            yield from self.iter_restarts(state)

    def iter_steps(self, state: State) -> Iterator[Step]:
        is_complete = {device: self.is_complete(state, device) for device in self.device_indexes}
        for device in self.device_indexes:
            yield from self.iter_chain_steps(state, device)
        for command_id, device in self.devices.items():
            is_first = command_id not in state.accepted or not self.has(Rule.FLAG_ONCE)
            is_proven = is_complete[device] if self.has(Rule.OWN_MARK_ONLY) else all(is_complete.values())
            is_new = command_id == GENERATED_ID and is_first or is_proven or not self.has(Rule.ACCEPT_IF_COMPLETE)
            if is_new and all(row.id != command_id for row in state.journal.rows):
                yield Step(f"accept {command_id}", accept_id(state, command_id))
        for index, row in enumerate(state.journal.rows):
            yield from self.iter_row_steps(state, index) if row.status in ("open", "abandoned") else ()
        if self.config.losses == ("journal", "mark") and all(is_complete.values()):
            after = state._replace(unrepaired=None)
            for device in self.device_indexes:
                after = self.raise_mark(after, device, state.get_head(device))
            yield Step("repair", after, is_fair=False)
        for mark in state.in_flight[:1]:
            if not self.is_forgotten(state, mark):
                device, _, command_id, _ = get_record(mark)
                yield Step(f"execute {command_id}", self.execute_record(state, mark), device)
        yield from (Step(label, after, is_fair=False) for label, after in self.iter_faults(state))

    def is_locked_out(self, state: State, steps: list[Step]) -> bool:
        """Returns whether an ID without an outcome can make no progress while the other device is dead."""
        needed_devices = {step.device for step in steps if step.is_fair}
        ended_ids = {row.id for row in state.journal.rows if row.status in ("final", "unknown")}
        ended_ids |= {get_record(mark).id for mark in state.forgotten & state.journal.held}
        waiting_devices = {device for command_id, device in self.devices.items() if command_id not in ended_ids}
        return None not in needed_devices and not waiting_devices <= needed_devices


def check_config(config: Config) -> tuple[int, str]:
    """Searches breadth first. Returns the number of states, and the first violation with its trace."""
    RECORDS.clear()
    DIGESTS.clear()
    model, frontier = Model(config), deque([State()])
    parents: dict[State, tuple[State, str] | None] = {State(): None}
    while frontier:
        state = frontier.popleft()
        steps = list(model.iter_steps(state))
        if violation := state.violation or model.is_locked_out(state, steps) and "lockout":
            labels = []
            while parent := parents[state]:
                state, label = parent
                labels.append(label)
            return len(parents), f"{violation}: {', '.join(reversed(labels))}"
        for step in steps:
            if step.state not in parents:
                parents[step.state] = state, step.label
                frontier.append(step.state)
    return len(parents), ""


def list_configs(is_quick: bool) -> list[Config]:
    one_id, one_device, two_devices = {"a": 0}, {"a": 0, "g": 0}, {"a": 0, "b": 1}
    journal: tuple[Loss, ...] = ("journal",)
    mark: tuple[Loss, ...] = ("mark",)
    both: tuple[Loss, ...] = ("journal", "mark")
    machine: tuple[Loss, ...] = ("machine",)
    configs = [
        Config(one_id, 1, machine, ("offer", "replicas", "waiver", "first mark")),
        Config(one_id, 2, machine, ("offer",)),
        Config(one_id, 2, machine, ("unheard",)),
        Config(one_id, 2, both),
        Config(one_device, 1, machine),
        Config(one_device, 1, journal, ("waiver",)),
        Config(two_devices, 1, journal),
    ]
    if not is_quick:
        configs += [
            Config(one_id, 3, machine),
            Config(one_device, 1, machine, ("unheard",)),
            Config(one_id, 2, machine, ("replicas", "waiver")),
            Config(one_device, 2, journal),
            Config(one_device, 1, both, ("offer",)),
            Config(one_device, 1, journal, ("replicas", "waiver")),
            Config(two_devices, 1, machine),
            Config(two_devices, 1, journal, ("offer", "waiver")),
        ]
    smallest_configs = {
        Rule.COMMANDS_EXPIRE: Config(one_id, 1, journal),
        Rule.CLOSURES_EXPIRE: Config(one_device, 2, journal),
        Rule.WAIT_FOR_MARK: Config(one_device, 2, journal),
        Rule.WAIT_FOR_CONTROLLERS: Config(one_id, 1, machine),
        Rule.UNPROVEN_NEEDS_BOTH: Config(one_id, 1, machine, ("unheard",)),
        Rule.CLOSE_IF_READ: Config(one_id, 2, machine, ("unheard",)),
        Rule.MERGE_KEEPS_HEAD: Config(one_device, 2, journal),
        Rule.OWN_MARK_ONLY: Config(two_devices, 1, journal),
        Rule.CLOSE_HEAD: Config(one_device, 2, journal),
        Rule.RESUME_IF_ALL_COMPLETE: Config(two_devices, 1, journal),
        Rule.RESUME_IF_REMEMBERED: Config(two_devices, 1, machine),
        Rule.RESUME_UNLESS_REFUSED: Config(one_id, 2, machine, ("offer",)),
        Rule.ABANDON_OVERTAKEN: Config(one_device, 2, mark),
        Rule.WAIVER_KEEPS_UNKNOWN: Config(one_id, 1, journal, ("waiver",)),
        Rule.DEVICE_FORGETS: Config(one_id, 1, mark),
        Rule.ONE_LOSS: Config(one_id, 1, both),
    }
    default = Config(one_device, 1, journal)
    return configs + [smallest_configs.get(rule, default)._replace(dropped_rule=rule) for rule in Rule]


def main() -> int:
    parser = argparse.ArgumentParser(description="Checks the design of the gateway's journal exhaustively.")
    parser.add_argument("--quick", action="store_true", help="leave out the largest bounds")
    configs, failure_count = list_configs(parser.parse_args().quick), 0
    with ProcessPoolExecutor(4) as pool:
        for config, (state_count, violation) in zip(configs, pool.map(check_config, configs), strict=True):
            is_expected = bool(violation) == bool(config.dropped_rule)
            failure_count += not is_expected
            name = f"without '{config.dropped_rule.value}'" if config.dropped_rule else config
            print(f"{'ok' if is_expected else 'FAILED'}: {name}")
            print(f"    {state_count:,} states, {violation or 'no violation'}", flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
