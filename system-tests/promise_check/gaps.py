"""The promises about a *gap*, during which the gateway can't prove that an actuator's typed ID is new."""

import bisect
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from promise_check.client import Exchange
from promise_check.flight import ACTUATOR_OF_ACTION, GATEWAY_HOLD_NS, SECOND_NS, Flight, Violation

# Covers a follower's delay of 0.4 s, the refresh of the status, and the interval of the readings.
STATUS_DELAY_NS = SECOND_NS
MIN_READING_COUNT = 3


@dataclass(frozen=True)
class GapReading:
    """The actuators of which an aircraft's status showed a gap."""

    aircraft: int
    time_ns: int
    actuators: list[str]
    # What the same replica gave next, if it answered.
    id_prefix: str | None = None


class GapHistory:
    """One aircraft's readings. Only faults that `is_overlapping` may leave a gap. `others` has each other
    aircraft's history, by its number."""

    def __init__(
        self, readings: list[GapReading], is_overlapping: bool, others: dict[int, "GapHistory"] | None = None
    ) -> None:
        self.others = others or {}
        self.readings, self.is_overlapping = readings, is_overlapping
        self.final_actuators = readings[-1].actuators if readings else []

    def is_visible(self, actuator: str, exchange: Exchange) -> bool:
        """Also returns True if the gateway was stopped for so long that too few readings surround `exchange`."""
        bounds_ns = exchange.start_ns - STATUS_DELAY_NS, exchange.end_ns + STATUS_DELAY_NS
        first, last = (bisect.bisect(self.readings, ns, key=lambda reading: reading.time_ns) for ns in bounds_ns)
        return last - first < MIN_READING_COUNT or any(actuator in r.actuators for r in self.readings[first:last])


def has_recent_gateway_fault(flight: Flight, exchange: Exchange) -> bool:
    faults = flight.list_faults(exchange.start_ns - GATEWAY_HOLD_NS, exchange.end_ns)
    return any(fault.target in flight.gateways for fault in faults)


def check_prefixes(flight: Flight, gaps: GapHistory) -> Iterator[Violation]:
    """An ID loses the benefit of its prefix only to a restart that coincides with faults of most of the replicas."""
    for earlier, later in itertools.pairwise(reading for reading in gaps.readings if reading.id_prefix):
        if earlier.id_prefix != later.id_prefix:
            faults = flight.list_faults(earlier.time_ns - SECOND_NS, later.time_ns + 2 * SECOND_NS)
            faults = [fault for fault in faults if fault.target in flight.gateways]
            has_majority = flight.is_replica_majority({fault.target for fault in faults})
            has_restart = has_majority and any(fault.kind == "kill" for fault in faults)
            if not has_restart and not flight.has_transfer(earlier.time_ns, later.time_ns):
                yield flight.report_violation("api.gap", f"`id_prefix` changed without a restart: {earlier}, {later}")


def check_rejections(flight: Flight, exchanges: list[Exchange], gaps: GapHistory) -> Iterator[Violation]:
    """`exchanges` are those of one ID."""
    posts = [(exchange, exchange.body) for exchange in exchanges if exchange.body]
    rejections = [(exchange, body) for exchange, body in posts if exchange.is_gap_rejection()]
    for exchange, body in rejections:
        # The error names the aircraft and the actuator whose gap may hide the ID.
        error = exchange.reply["error"]
        named_gaps = next((other for number, other in gaps.others.items() if f"on aircraft {number} " in error), gaps)
        named = [name for name in set(ACTUATOR_OF_ACTION.values()) if f"history of {name} " in error]
        if not named_gaps.is_visible(named[0] if named else ACTUATOR_OF_ACTION[body["action"]], exchange):
            yield flight.report_violation("api.gap", f"no status shows the gap of {exchange}")
        is_generated = exchange.command_id.startswith(exchange.reply["id_prefix"])
        if is_generated or not (gaps.is_overlapping or has_recent_gateway_fault(flight, exchange)):
            yield flight.report_violation("api.gap", f"a gap locks out {exchange}")
    if rejections:
        others = [exchange for exchange, _ in posts if not exchange.is_gap_rejection()]
        storable_ns = min((exchange.start_ns for exchange in others), default=float("inf"))
        command_id = exchanges[0].command_id
        traces_ns = [exchange.end_ns for exchange in exchanges if exchange.status == 200]
        events = flight.by_id["signed", command_id] + flight.executions_by_id[command_id]
        traces_ns += [event["time_ns"] for event in events if not event.get("is_estimate")]
        if any(time_ns < storable_ns for time_ns in traces_ns):
            yield flight.report_violation("api.gap", f"a rejected command was stored: {rejections[0][0]}")


def check_final_gaps(flight: Flight, gaps: GapHistory) -> Iterator[Violation]:
    if gaps.final_actuators and not gaps.is_overlapping:
        yield flight.report_violation("api.gap", f"the gaps of {gaps.final_actuators} outlast the faults")
