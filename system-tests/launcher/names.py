"""Gives a test its own `/etc/hosts` and name server."""

import socket
from pathlib import Path

from .processes import run_program
from .topology import TEST_ADDRESS


def write_host_names(names_by_address: dict[str, str]) -> None:
    """Replaces `/etc/hosts`. Make the first call before a machine starts. Other names then fail at once."""
    texts = {
        "hosts": "".join(f"{address} {name}\n" for address, name in names_by_address.items()),
        "resolv.conf": f"nameserver {TEST_ADDRESS}\noptions timeout:30 attempts:5\n",
    }
    for name, text in texts.items():
        path = Path("/run", name)
        is_mounted = path.exists()
        path.write_text(text)
        if not is_mounted:
            run_program("mount", "--bind", path, f"/etc/{name}")


def open_silent_name_server() -> socket.socket:
    """Until the result is closed, the lookup of a name that `/etc/hosts` lacks blocks for minutes."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((TEST_ADDRESS, 53))
    return server
