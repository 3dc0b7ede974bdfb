"""Starts fleets of real processes and injects faults into them; see ../README.md."""

from .api import FINAL_STATES, Api, Json, Reply
from .fleet import CreateFleet, Fleet
from .machine import Machine
from .physics import RecordingPhysics
from .processes import Process, get_release, repeat_in_background, require_setup, wait_until
from .topology import HTTP_PORT, MAVLINK_BASE_PORT, MAVLINK_SIGNING_KEY, PHYSICS_ADDRESS, Topology

__all__ = [
    "FINAL_STATES",
    "HTTP_PORT",
    "MAVLINK_BASE_PORT",
    "MAVLINK_SIGNING_KEY",
    "PHYSICS_ADDRESS",
    "Api",
    "CreateFleet",
    "Fleet",
    "Json",
    "Machine",
    "Process",
    "RecordingPhysics",
    "Reply",
    "Topology",
    "get_release",
    "repeat_in_background",
    "require_setup",
    "wait_until",
]
