"""With a program's own drivers, an aircraft whose devices are all dead is reported as flying, without an alert.

It builds and flies examples/drivers, since `gerrow` itself has no drivers.

Steps: start the example's firmware and `up --surface-lanes 3`. Kill the firmware, and read the status for 15 s.
With --control the firmware is not killed.

Promises API-9 (`none` means flying) and B4 (a frame without an output is marked missed).

The cause and the fix are in journal/bug-079-silent-surface-shown-flying.md.
"""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

from airframe_testbed import IS_CONTROL, enter_testbed_namespaces
from deployment import get_aircraft_status, require_setup
from engineer_tools import build_user_crate, get_repository

from fleet import HTTP_PORT, run_main, wait_until

HOST = "127.0.0.1"


def test_dead_surface_is_reported(_: str) -> str | None:
    enter_testbed_namespaces()
    with tempfile.TemporaryDirectory(prefix="gerrow-repro-") as directory, contextlib.ExitStack() as exit_stack:
        example = get_repository() / "examples/drivers"
        files = {f"src/{path.relative_to(example)}": path.read_text() for path in example.rglob("*.rs")}
        binary = build_user_crate(Path(directory), "drivers", files)

        def start_process(*arguments: str) -> subprocess.Popen[bytes]:
            process = exit_stack.enter_context(
                subprocess.Popen([binary, *arguments], cwd=directory, stdout=subprocess.DEVNULL)
            )
            exit_stack.callback(process.terminate)
            return process

        def count_movements() -> int:
            return len(Path(directory, "devices/surface.effects").read_text().splitlines())

        firmware = start_process("firmware")
        require_setup(
            wait_until(Path(directory, "devices/surface.device").exists, 5), "the program is not examples/drivers"
        )
        start_process("up", "--surface-lanes", "3", "--listen", f"{HOST}:{HTTP_PORT}")
        require_setup(
            wait_until(lambda: get_aircraft_status(HOST).get("alert") == "none", 20), "the aircraft did not fly"
        )
        if not IS_CONTROL:
            firmware.kill()
        time.sleep(1)
        movement_count = count_movements()
        time.sleep(15)
        status = get_aircraft_status(HOST)
        if count_movements() == movement_count and status["alert"] == "none":
            return (
                f"the surface has not moved for 15 s; the mode is {status['mode']!r}, the alert 'none' and "
                f"missed_frame_count {status['missed_frame_count']}"
            )
        return None


run_main(test_dead_surface_is_reported)
