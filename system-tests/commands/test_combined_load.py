"""No reader, stream, backlog, recording, state transfer or other aircraft delays a healthy aircraft's fuel cut or
cancellation by more than 0.25 s, or costs it a frame. LIM-2, LIM-3: past a limit, the load's source is refused quickly.
"""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import resource
import socket
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

import pytest

from launcher import HTTP_PORT, Api, CreateFleet, Fleet, Json, Topology, repeat_in_background, require_setup

pytestmark = pytest.mark.saturating

MAX_DELAY_S = 0.25
LOAD_DURATION_S = 7
# Of new connections a second, until the load is complete.
CONNECTION_RATE = 1000
HEALTHY_AIRCRAFT, BLOCKED_AIRCRAFT, FLOODED_AIRCRAFT = range(3)
# The limits of docs/reference/commands.md.
MAX_CONNECTION_COUNT, MAX_BATCH_SIZE, MAX_SUBMISSION_RATE, MAX_SLOT_WAIT_RATE = 4096, 8192, 500, 25
READ_PATHS = (
    "/v1/commands?limit=500",
    "/v1/commands/cut-0",
    "/v1/history/events",
    "/v1/aircraft",
    f"/v1/aircraft/{FLOODED_AIRCRAFT}/telemetry?duration_ms=3600000",
    "/metrics",
)
TOPOLOGY = Topology(
    aircraft_count=3, onboard_count=1, ground_count=3, replica_count=3, arguments=("--max-record-mib=1",)
)


@dataclass(frozen=True)
class Load:
    """The numbers of connections of each kind. With the flood and the backlog, each load has 4,083."""

    stream_count: int
    reader_count: int
    replay_count: int = 8
    batch_count: int = 2


STREAM_LOAD, READER_LOAD = Load(stream_count=3900, reader_count=32), Load(stream_count=32, reader_count=3900)


@pytest.fixture(autouse=True)
def descriptor_limit() -> Iterator[None]:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    require_setup(hard_limit >= 2 * MAX_CONNECTION_COUNT, f"`ulimit -Hn` is {hard_limit}; expected at least 8192")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


@dataclass
class LoadClient:
    """Runs in a process of its own, so that it does not hold the interpreter's lock during a measurement."""

    address: str
    load: Load
    # By the kind of load and the status, which is 0 after a transport error, the duration of each request.
    durations_s: defaultdict[tuple[str, int], list[float]] = field(default_factory=lambda: defaultdict(list))
    ids: Iterator[int] = field(default_factory=itertools.count)

    async def repeat_request(self, kind: str, create_request: Callable[[], bytes], interval_s: float = 0) -> None:
        """Keeps one connection busy. After a refusal of the connection, or the end of a stream, it waits for 1 s."""
        while True:
            start_s = time.monotonic()
            try:
                reader, writer = await asyncio.open_connection(self.address, HTTP_PORT)
                with contextlib.closing(writer):
                    while True:
                        writer.write(create_request())
                        head = await reader.readuntil(b"\r\n\r\n")
                        self.durations_s[kind, int(head[9:12])].append(time.monotonic() - start_s)
                        if b"connection: close" in head:
                            break
                        await reader.readexactly(int(head.split(b"content-length: ")[1].split()[0]))
                        await asyncio.sleep(start_s + interval_s - time.monotonic())
                        start_s = time.monotonic()
                    while chunk := await reader.read(1 << 20):
                        if kind == "replay" and b"event: ready" in chunk:
                            break
            except (OSError, asyncio.IncompleteReadError):
                self.durations_s[kind, 0].append(time.monotonic() - start_s)
            await asyncio.sleep(0 if kind == "replay" else 1)

    def format_request(self, path: str, body: Json | None = None, header: str = "") -> bytes:
        method, text = ("GET", "") if body is None else ("POST", json.dumps(body))
        headers = f"Host: {self.address}:{HTTP_PORT}\r\n{header}Content-Length: {len(text)}"
        return f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n{text}".encode()

    def format_setpoint(self) -> bytes:
        body = {"id": f"load-{next(self.ids)}", "action": "set-heading", "value": 90}
        return self.format_request(f"/v1/aircraft/{FLOODED_AIRCRAFT}/commands", body, "Prefer: wait=0\r\n")

    def format_restart(self) -> bytes:
        body = {"id": f"load-{next(self.ids)}", "action": "restart-engine", "ttl_ms": 120_000}
        return self.format_request(f"/v1/aircraft/{BLOCKED_AIRCRAFT}/commands", body)

    def format_batch(self) -> bytes:
        command = {"aircraft": FLOODED_AIRCRAFT, "action": "release-cargo"}
        commands = [command | {"id": f"load-{next(self.ids)}"} for _ in range(MAX_BATCH_SIZE)]
        return self.format_request("/v1/commands", {"commands": commands}, "Prefer: wait=0\r\n")

    async def apply_load(self, pipe: Connection) -> None:
        """Sends a message once every connection is started, and its durations after it has received one."""
        load, stream = self.load, self.format_request("/v1/events")
        replay = self.format_request("/v1/events", header="Last-Event-ID: 0\r\n")
        reads = itertools.cycle([self.format_request(path) for path in READ_PATHS])
        # Each of the backlog's connections is held for 5 s.
        sources: list[tuple[str, Callable[[], bytes], float]] = [
            *[("flood", self.format_setpoint, 16 / MAX_SUBMISSION_RATE)] * 16,
            *[("backlog", self.format_restart, 0)] * (5 * MAX_SLOT_WAIT_RATE),
            *[("batch", self.format_batch, 0)] * load.batch_count,
            *[("replay", lambda: replay, 0)] * load.replay_count,
            *[("reader", lambda: next(reads), 0)] * load.reader_count,
            *[("stream", lambda: stream, 0)] * load.stream_count,
        ]
        tasks = []
        for index, source in enumerate(sources):
            tasks.append(asyncio.create_task(self.repeat_request(*source)))
            if index % 100 == 99:
                await asyncio.sleep(100 / CONNECTION_RATE)
        pipe.send(None)
        while not pipe.poll():
            await asyncio.sleep(0.1)
        for task in filter(asyncio.Task.done, tasks):
            task.result()
        pipe.send(dict(self.durations_s))


@contextlib.contextmanager
def run_load_client(api: Api, load: Load) -> Iterator[dict[tuple[str, int], list[float]]]:
    """The yielded dictionary gets `LoadClient.durations_s` when the context exits."""

    def run_client(pipe: Connection) -> None:
        asyncio.run(LoadClient(api.address, load).apply_load(pipe))

    context = multiprocessing.get_context("fork")
    pipe, child_pipe = context.Pipe()
    process = context.Process(target=run_client, args=(child_pipe,))
    durations_s: dict[tuple[str, int], list[float]] = {}
    process.start()
    try:
        require_setup(pipe.poll(20), "the load client has not started within 20 s")
        pipe.recv()
        yield durations_s
        pipe.send(None)
        require_setup(pipe.poll(20), "the load client has not reported within 20 s")
        durations_s.update(pipe.recv())
    finally:
        process.kill()
        process.join()


@dataclass(frozen=True)
class Probe:
    """One fuel cut until its outcome, and one cancellation until its reply."""

    cut_result: str | int
    cut_s: float
    cancellation_status: int
    cancellation_s: float


def send_probe(api: Api, index: int) -> Probe:
    start_s = time.monotonic()
    cut = api.post_command(f"cut-{index}", "cut-fuel-valve", aircraft=HEALTHY_AIRCRAFT)
    cut_s = time.monotonic() - start_s
    api.retry_command(f"drop-{index}", "release-cargo", aircraft=HEALTHY_AIRCRAFT, wait_ms=0)
    start_s = time.monotonic()
    cancellation = api.cancel_command(f"drop-{index}")
    cancellation_s = time.monotonic() - start_s
    # The next fuel cut must not wait for this release.
    api.retry_command(f"drop-{index}", "release-cargo", aircraft=HEALTHY_AIRCRAFT)
    return Probe(cut.body.get("state", cut.status), cut_s, cancellation.status, cancellation_s)


@dataclass(frozen=True)
class Measurement:
    idle_probes: list[Probe]
    probes: list[Probe]
    durations_s: dict[tuple[str, int], list[float]]
    missed_frame_count: int

    def list_delays_s(self) -> tuple[list[float], list[float]]:
        """Returns what the load adds to each fuel cut, and to each cancellation."""
        idle_cut_s = statistics.median(probe.cut_s for probe in self.idle_probes)
        idle_cancellation_s = statistics.median(probe.cancellation_s for probe in self.idle_probes)
        return (
            [probe.cut_s - idle_cut_s for probe in self.probes],
            [probe.cancellation_s - idle_cancellation_s for probe in self.probes],
        )

    def assert_results(self) -> None:
        """A cancellation gets 409 if the release has already executed."""
        assert {probe.cut_result for probe in self.probes} == {"executed"}
        assert {probe.cancellation_status for probe in self.probes} <= {200, 409}

    def assert_usual_delay(self) -> None:
        """A stall of the machine delays one probe, so the slowest tenth are left to the `quiet_cores` test."""
        for delays_s in self.list_delays_s():
            assert sorted(delays_s)[len(delays_s) * 9 // 10] <= MAX_DELAY_S, delays_s


def measure_under_load(fleet: Fleet, load: Load) -> Measurement:
    """Besides `load`, one aircraft has a dead actuator and a backlog, and another a flood and rejoining channels."""
    api, indexes = fleet.get_leader().api, itertools.count()
    idle_probes, probes = [send_probe(api, next(indexes)) for _ in range(9)], []
    missed_frame_count = api.get_aircraft(HEALTHY_AIRCRAFT)["missed_frame_count"]

    def restart_channel(index: int) -> None:
        fleet.get_process(f"channel:{index % 3}", FLOODED_AIRCRAFT).kill()

    with (
        fleet.get_process("actuator:engine", BLOCKED_AIRCRAFT).pause(),
        run_load_client(api, load) as durations_s,
        repeat_in_background(restart_channel, 2),
    ):
        deadline_s = time.monotonic() + LOAD_DURATION_S
        while time.monotonic() < deadline_s:
            probes.append(send_probe(api, next(indexes)))
    for key, values in sorted(durations_s.items()):
        print(*key, len(values), f"median {statistics.median(values):.3f} s, maximum {max(values):.3f} s")
    # The count is that of the aircraft's next report.
    time.sleep(1)
    missed_frame_count = api.get_aircraft(HEALTHY_AIRCRAFT)["missed_frame_count"] - missed_frame_count
    return Measurement(idle_probes, probes, durations_s, missed_frame_count)


def test_combined_load_delays_no_fuel_cut_or_cancellation(start_fleet: CreateFleet) -> None:
    measurement = measure_under_load(start_fleet(TOPOLOGY), STREAM_LOAD)
    durations_s = measurement.durations_s
    for kind in ("flood", "backlog", "replay", "reader", "stream"):
        require_setup((kind, 200) in durations_s, f"no request of the load {kind!r} has succeeded")
    measurement.assert_results()
    measurement.assert_usual_delay()
    # The flood does not wait for a slot, and the backlog waits for 5 s. The batches' refusals are slow (bug 1523).
    assert {status for kind, status in durations_s if kind in ("flood", "backlog")} == {200, 429}
    assert statistics.median(durations_s["flood", 429]) <= MAX_DELAY_S
    assert statistics.median(durations_s["backlog", 429]) <= 6


@pytest.mark.quiet_cores
@pytest.mark.parametrize("load", [STREAM_LOAD, READER_LOAD], ids=["streams", "readers"])
def test_combined_load_costs_no_frame(start_fleet: CreateFleet, load: Load) -> None:
    assert measure_under_load(start_fleet(TOPOLOGY), load).missed_frame_count == 0


@pytest.mark.quiet_cores
def test_combined_load_does_not_delay_the_slowest_probe(start_fleet: CreateFleet) -> None:
    delays_s = measure_under_load(start_fleet(TOPOLOGY), STREAM_LOAD).list_delays_s()
    assert max(itertools.chain(*delays_s)) <= MAX_DELAY_S


def test_readers_at_the_connection_limit_delay_no_fuel_cut_or_cancellation(start_fleet: CreateFleet) -> None:
    measurement = measure_under_load(start_fleet(TOPOLOGY), READER_LOAD)
    measurement.assert_usual_delay()
    measurement.assert_results()


def test_connections_past_the_limit_get_503_and_displace_no_fuel_cut(start_fleet: CreateFleet) -> None:
    """The pause makes the gateway accept a fuel cut and 100 later connections in one burst."""
    fleet = start_fleet(Topology())
    client = LoadClient(fleet.api.address, Load(stream_count=0, reader_count=0))
    with contextlib.ExitStack() as connections:

        def send_request(request: bytes) -> socket.socket:
            connection = connections.enter_context(socket.create_connection((fleet.api.address, HTTP_PORT), 10))
            connection.sendall(request)
            return connection

        def read_status(connection: socket.socket) -> bytes:
            with contextlib.suppress(ConnectionError):
                return connection.recv(12)[9:]
            return b""

        def send_cut(command_id: str) -> socket.socket:
            body = {"id": command_id, "action": "cut-fuel-valve"}
            return send_request(client.format_request("/v1/aircraft/0/commands", body))

        for _ in range(MAX_CONNECTION_COUNT):
            send_request(client.format_request("/v1/events"))
        read = client.format_request("/v1/aircraft")
        require_setup(read_status(send_request(read)) == b"503", "the gateway is not at its limit of connections")
        require_setup(read_status(send_cut("alone")) == b"200", "a fuel cut gets no reserved connection")
        for index in range(5):
            with fleet.get_process("gateway").pause():
                cut, readers = send_cut(str(index)), [send_request(read) for _ in range(100)]
            assert read_status(cut) == b"200"
            assert set(map(read_status, readers)) == {b"503"}
