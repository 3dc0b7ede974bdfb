"""A pymavlink client with one sequence counter and one socket for all replicas."""

import hashlib
import socket
import time
from collections.abc import Iterator
from typing import Any

from pymavlink.dialects.v20 import common as mavlink

from launcher import MAVLINK_BASE_PORT, MAVLINK_SIGNING_KEY, Machine, wait_until

ACCEPTED, DENIED = mavlink.MAV_RESULT_ACCEPTED, mavlink.MAV_RESULT_DENIED
REJECTED = mavlink.MAV_RESULT_TEMPORARILY_REJECTED
RELEASE, CUT, RESTART = mavlink.MAV_CMD_DO_GRIPPER, mavlink.MAV_CMD_USER_1, mavlink.MAV_CMD_DO_ENGINE_CONTROL
SET_HEADING = mavlink.MAV_CMD_CONDITION_YAW
TICKET_NAMES = {RELEASE: "TKT_CARGO", CUT: "TKT_FUEL", RESTART: "TKT_ENGINE"}
TIMEOUT_S = 15.0
SILENCE_S = 1.5


class Client:
    def __init__(self, *, aircraft: int = 0, system_id: int = 255, is_signed: bool = False) -> None:
        self.aircraft = aircraft
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.protocol = mavlink.MAVLink(None, system_id, mavlink.MAV_COMP_ID_MISSIONPLANNER)
        self.protocol.robust_parsing = True
        if is_signed:
            self.protocol.signing.secret_key = hashlib.sha256(f"{MAVLINK_SIGNING_KEY}:{aircraft}".encode()).digest()
            self.protocol.signing.sign_outgoing = True

    def __del__(self) -> None:
        self.socket.close()

    def encode_message(self, message: Any) -> bytes:
        signing = self.protocol.signing
        signing.timestamp = max(signing.timestamp, int((time.time() - 1_420_070_400) * 100_000))
        self.protocol.seq = (self.protocol.seq + 1) % 256
        return bytes(message.pack(self.protocol))

    def encode_heartbeat(self) -> bytes:
        return self.encode_message(self.protocol.heartbeat_encode(mavlink.MAV_TYPE_GCS, 0, 0, 0, 0))

    def encode_command(
        self, command: int, param1: float = 1, *, ticket: int = 0, confirmation: int = 0, param2: float = 0
    ) -> bytes:
        parameters = (param1, param2, 0, 0, 0, 0, ticket)
        return self.encode_message(
            self.protocol.command_long_encode(self.aircraft % 250 + 1, 1, command, confirmation, *parameters)
        )

    def send_datagram(self, machine: Machine, datagram: bytes) -> None:
        self.socket.sendto(datagram, (machine.address, MAVLINK_BASE_PORT + self.aircraft))

    def iter_messages(self, message_types: str | tuple[str, ...], timeout_s: float = TIMEOUT_S) -> Iterator[Any]:
        deadline_s = time.monotonic() + timeout_s
        message_types = (message_types,) if isinstance(message_types, str) else message_types
        while (remaining_s := deadline_s - time.monotonic()) > 0:
            self.socket.settimeout(remaining_s)
            try:
                messages = self.protocol.parse_buffer(self.socket.recv(2048)) or []
            except TimeoutError:
                return
            yield from (message for message in messages if message.get_type() in message_types)

    def receive_result(self, timeout_s: float = TIMEOUT_S) -> int | None:
        return next((int(message.result) for message in self.iter_messages("COMMAND_ACK", timeout_s)), None)

    def call_frame(self, machine: Machine, frame: bytes, timeout_s: float = TIMEOUT_S) -> int | None:
        self.send_datagram(machine, frame)
        return self.receive_result(timeout_s)

    def call_command(self, machine: Machine, command: int, param1: float = 1, **options: Any) -> int | None:
        return self.call_frame(machine, self.encode_command(command, param1, **options))

    def fetch_ticket(self, machine: Machine, command: int) -> int:
        """Discards every message that has arrived so far."""
        list(self.iter_messages("NAMED_VALUE_INT", 0.1))

        def receive_ticket() -> int | None:
            self.send_datagram(machine, self.encode_heartbeat())
            messages = self.iter_messages("NAMED_VALUE_INT", SILENCE_S)
            return next((message.value for message in messages if message.name == TICKET_NAMES[command]), None)

        return wait_until(receive_ticket, f"{machine} publishes a ticket")
