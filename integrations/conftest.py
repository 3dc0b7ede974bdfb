import os
from pathlib import Path

import pytest

from fleet import Fleet

# pymavlink reads this when it is imported. It cannot sign without it.
os.environ["MAVLINK20"] = "1"


@pytest.fixture
def stopped_fleet(tmp_path):
    """Two aircraft, for a test that configures them before `start_processes`."""
    fleet = Fleet(os.environ["GERROW_BINARY"], tmp_path / "data", aircraft_count=2)
    yield fleet
    fleet.stop_processes()


@pytest.fixture
def fleet(stopped_fleet):
    stopped_fleet.start_processes()
    return stopped_fleet


@pytest.fixture
def stopped_courier(tmp_path):
    """One aircraft of tests/support/courier.rs, which `cargo build --example courier` builds."""
    fleet = Fleet(str(Path(os.environ["GERROW_BINARY"]).parent / "examples/courier"), tmp_path / "data", 1)
    yield fleet
    fleet.stop_processes()
