"""Gives each test its own namespaces and each worker its own cores, and provides the launcher's fixtures."""

import contextlib
import gc
import itertools
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from launcher import CreateFleet, Fleet, RecordingPhysics, Topology
from launcher.isolation import enter_namespaces

# pymavlink reads this when it is imported. It cannot sign without it.
os.environ["MAVLINK20"] = "1"


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--cores-per-test", type=int, default=2, help="the cores of each worker of `-n auto`")
    parser.addoption("--shard", default="0/1", metavar="I/N", help="run only every Nth test, from index I on")


def pytest_xdist_auto_num_workers(config: pytest.Config) -> int:
    return max(1, len(os.sched_getaffinity(0)) // config.getoption("cores_per_test"))


def pytest_configure(config: pytest.Config) -> None:
    if worker := getattr(config, "workerinput", None):
        cores = sorted(os.sched_getaffinity(0))
        index, count = int(worker["workerid"].removeprefix("gw")), min(worker["workercount"], len(cores))
        os.sched_setaffinity(0, cores[index % count :: count])


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    shard_index, shard_count = map(int, config.getoption("shard").split("/"))
    items[:] = items[shard_index::shard_count]
    for item in items:
        if bug := item.get_closest_marker("open_bug"):
            is_strict = item.get_closest_marker("intermittent") is None
            item.add_marker(pytest.mark.xfail(reason=f"bug {bug.args[0]}", raises=AssertionError, strict=is_strict))


def pytest_collection_finish() -> None:
    """A full garbage collection of the imported modules would stall `RecordingPhysics` for most of a 100 ms window."""
    gc.collect()
    gc.freeze()


@pytest.fixture(autouse=True)
def namespaces() -> Iterator[None]:
    with enter_namespaces():
        yield


@pytest.fixture
def binary() -> Path:
    return Path(os.environ["GERROW_BINARY"])


@pytest.fixture
def physics() -> Iterator[RecordingPhysics]:
    """The server for a fleet with `has_external_physics`."""
    with contextlib.closing(RecordingPhysics()) as server:
        yield server


@pytest.fixture
def create_fleet(binary: Path, tmp_path: Path) -> Iterator[CreateFleet]:
    """Configures a fleet without starting it. Its processes end with the test, and a failure shows their logs."""
    default_binary, indexes = binary, itertools.count()
    with contextlib.ExitStack() as exit_stack:

        def create_fleet(topology: Topology, binary: Path | None = None) -> Fleet:
            fleet = Fleet(binary or default_binary, tmp_path / f"fleet-{next(indexes)}", topology)
            exit_stack.callback(fleet.print_logs)
            return exit_stack.enter_context(contextlib.closing(fleet))

        yield create_fleet


@pytest.fixture
def start_fleet(create_fleet: CreateFleet) -> CreateFleet:
    """Like `create_fleet`, but returns once the fleet is healthy."""

    def start_fleet(topology: Topology, binary: Path | None = None) -> Fleet:
        fleet = create_fleet(topology, binary)
        fleet.start_machines()
        fleet.wait_until_healthy()
        return fleet

    return start_fleet
