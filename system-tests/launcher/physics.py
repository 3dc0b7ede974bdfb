"""External physics (docs/reference/physics-protocol.md) that flies level, and records each step and effect."""

import contextlib
import json
import socket
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .api import Json
from .processes import wait_until
from .topology import PHYSICS_ADDRESS

sys.path.append(str(Path(__file__).parents[2] / "integrations"))

from level_flight import LevelFlightServer


@dataclass(frozen=True)
class Effect:
    # On the clock of `time.monotonic`.
    time_s: float
    aircraft: int
    action: str


class RecordingPhysics:
    def __init__(self) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(PHYSICS_ADDRESS)
        self.socket.settimeout(0.1)
        self.server = LevelFlightServer(lambda *effect: self.effects.append(Effect(time.monotonic(), *effect)))
        # A test can wrap it. None sends no reply.
        self.answer_request: Callable[[Json], Json | None] = self.server.answer_request
        # See `LevelFlightServer.describe_step`.
        self.requests: list[Json] = []
        self.effects: list[Effect] = []
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.serve_requests)
        self.thread.start()

    def close(self) -> None:
        self.stop_event.set()
        self.thread.join()
        self.socket.close()

    def list_actions(self, aircraft: int = 0) -> list[str]:
        """Returns the action of each effect, in order."""
        return [effect.action for effect in self.effects if effect.aircraft == aircraft]

    def wait_for_levels(self, aircraft: int = 0) -> tuple[int, bool]:
        """Returns the number of releases and whether the fuel is cut, once the aircraft's model has flown a step."""
        wait_until(lambda: (model := self.server.models.get(aircraft)) and model.step, "a step of the physics")
        return self.server.models[aircraft].release_count, self.server.models[aircraft].is_fuel_cut

    def serve_requests(self) -> None:
        while not self.stop_event.is_set():
            # A send fails while the airframe's link is down.
            with contextlib.suppress(OSError):
                datagram, sender = self.socket.recvfrom(65536)
                request, time_s = json.loads(datagram), time.monotonic()
                if reply := self.answer_request(request):
                    if step := self.server.describe_step(request):
                        self.requests.append(step | {"time_s": time_s})
                    self.socket.sendto(json.dumps(reply).encode(), sender)
