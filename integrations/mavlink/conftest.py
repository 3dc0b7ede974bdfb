import select
import socket
import threading

import pytest

COMMAND_LONG_ID = 76
COMMAND_ACK_ID = 77
GRIPPER_COMMAND = (211).to_bytes(2, "little")


class LossyRelay:
    """Forwards one client's datagrams to `server_port`, and drops the acknowledgements of gripper commands."""

    def __init__(self, server_port):
        self.client_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.client_socket.bind(("127.0.0.1", 0))
        self.port = self.client_socket.getsockname()[1]
        self.server_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.server_address = ("127.0.0.1", server_port)
        self.drops_acknowledgements = True
        self.request_count = 0
        self.dropped_count = 0
        self.stop_requested = threading.Event()
        self.thread = threading.Thread(target=self.forward_datagrams)
        self.thread.start()

    def forward_datagrams(self):
        with self.client_socket, self.server_socket:
            while not self.stop_requested.is_set():
                readable = select.select([self.client_socket, self.server_socket], [], [], 0.1)[0]
                if self.client_socket in readable:
                    datagram, client_address = self.client_socket.recvfrom(2048)
                    self.request_count += datagram[7] == COMMAND_LONG_ID and datagram[38:40] == GRIPPER_COMMAND
                    self.server_socket.sendto(datagram, self.server_address)
                if self.server_socket in readable:
                    datagram = self.server_socket.recv(2048)
                    is_gripper_acknowledgement = datagram[7] == COMMAND_ACK_ID and datagram[10:12] == GRIPPER_COMMAND
                    if is_gripper_acknowledgement and self.drops_acknowledgements:
                        self.dropped_count += 1
                    else:
                        self.client_socket.sendto(datagram, client_address)


@pytest.fixture
def fleet(stopped_fleet):
    stopped_fleet.start_processes("--mavlink-unsigned-setpoints")
    return stopped_fleet


@pytest.fixture
def relay(fleet):
    """A relay to aircraft 0."""
    relay = LossyRelay(fleet.mavlink_base_port)
    yield relay
    relay.stop_requested.set()
    relay.thread.join()
