"""A client that sends bursts to all aircraft in batches, and the promise about their order."""

import itertools
import random
import threading
import time
from collections import defaultdict
from collections.abc import Iterator

from launcher import FINAL_STATES
from promise_check.client import LOAD_ACTIONS, Client, Exchange, Operator
from promise_check.clock import wait_until
from promise_check.flight import Flight, Json, Violation

Entry = tuple[int, Json]

COMMAND_COUNTS_PER_AIRCRAFT = (1, 1, 1, 4, 4, 12)
# For one aircraft, whose limit of 64 open commands it exceeds.
BURST_COUNT, BURST_SHARE = 70, 0.15
MEAN_INTERVAL_S = 4.0
RETRY_COUNT = 20
# With BATCH_INTERVAL_S, it stays below an actuator's limit of 500 requests a second.
MAX_RETRY_BATCH_SIZE = 400
BATCH_INTERVAL_S = 0.25
PRELOAD_COUNT_PER_AIRCRAFT = 48


class BatchOperator:
    def __init__(self, client: Client, numbers: range, seed: str) -> None:
        self.client, self.random = client, random.Random(f"{seed} batches")
        self.operators = {number: Operator(client, number, "operator99", seed) for number in numbers}
        self.entries: list[Entry] = []

    def list_open_entries(self, entries: list[Entry], wait_ms: int = 0) -> list[Entry]:
        """Submits `entries` as one batch, and returns those without a definite outcome."""
        exchanges = self.client.record_batch(entries, wait_ms)
        return [
            entry
            for entry, exchange in zip(entries, exchanges, strict=True)
            if exchange.reply.get("state") not in FINAL_STATES and not exchange.is_retirement_rejection()
        ]

    def create_entries(self, numbers: list[int], count: int, actions: tuple[str, ...], **fields: int) -> list[Entry]:
        entries = [
            (number, self.operators[number].create_body(self.random.choice(actions), **fields))
            for _ in range(count)
            for number in numbers
        ]
        self.entries += entries
        return entries

    def preload_history(self, id_count: int) -> None:
        while len(self.entries) < id_count:
            entries = self.create_entries(
                sorted(self.client.active_aircraft), PRELOAD_COUNT_PER_AIRCRAFT, ("set-altitude",), ttl_ms=6000
            )
            self.list_open_entries(entries, wait_ms=800)

    def run_load(self, stop_event: threading.Event) -> None:
        open_entries: list[Entry] = []
        while not stop_event.wait(self.random.expovariate(1 / MEAN_INTERVAL_S)):
            retries = self.random.sample(self.entries, min(RETRY_COUNT, len(self.entries)))
            numbers, count = sorted(self.client.active_aircraft), self.random.choice(COMMAND_COUNTS_PER_AIRCRAFT)
            if self.random.random() < BURST_SHARE:
                numbers, count = [self.random.choice(numbers)], BURST_COUNT
            entries = self.create_entries(numbers, count, LOAD_ACTIONS)
            open_entries = self.list_open_entries(open_entries + retries + entries, self.random.choice((0, 500)))

    def collect_outcomes(self) -> None:
        open_entries = list(self.entries)

        def is_settled() -> bool:
            batch = open_entries[:MAX_RETRY_BATCH_SIZE]
            open_entries[:] = open_entries[len(batch) :] + (self.list_open_entries(batch) if batch else [])
            return not open_entries

        for _ in range(len(open_entries) // MAX_RETRY_BATCH_SIZE):
            is_settled()
            time.sleep(BATCH_INTERVAL_S)
        wait_until(is_settled, "each command of a batch has a final state", BATCH_INTERVAL_S)


def check_batches(flight: Flight, history: list[Exchange]) -> Iterator[Violation]:
    """The new commands of one aircraft are accepted in their order in the batch, which is their order in `history`."""
    batches: dict[tuple[int, int], list[Exchange]] = defaultdict(list)
    seen_ids: set[str] = set()
    for exchange in history:
        if exchange.command_id not in seen_ids and exchange.status == 200:
            batches[exchange.start_ns, exchange.end_ns].append(exchange)
        seen_ids.add(exchange.command_id)
    for batch in batches.values():
        for earlier, later in itertools.pairwise(batch):
            if earlier.reply["position"] >= later.reply["position"]:
                yield flight.report_violation("api.batch", f"{later.command_id} was accepted before {earlier}")
