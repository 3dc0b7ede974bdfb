"""A failed rebuild of the journal keeps all free space, and an interrupted `restore` leaves a hidden copy for good.

Steps: a host has a journal of 3 MB, and is stopped. Its header is damaged, 1.2 MB are left free, and the host starts.
With --restore, `gerrow restore` instead gets SIGINT while it copies, and is repeated.
With --control the header is intact, or no signal is sent.

Promise: DUR-4, OPS-1. The record, the controllers' logs and the checkpoint share that disk.

This is fixed: see journal/bug-417-failed-tools-leave-large-files.md.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from deployment import require_setup
from fault_injection import fill_filesystem, mount_tmpfs
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    list_addresses,
    post_expired_commands,
    run_isolated,
)

from fleet import wait_until

[HOST] = list_addresses(1, 1)


def check_interrupted_restore(fleet: ReconfigurableDeployment) -> str | None:
    directory, arguments = fleet.get_gateway_directory(HOST), ["backup", "--data-directory", HOST]
    fleet.require_success("backup", *arguments)
    if not IS_CONTROL:
        process = subprocess.Popen([fleet.binary, "restore", *arguments], cwd=fleet.root)
        wait_until(lambda: any(path.stat().st_size for path in directory.glob(".tmp??????")), 5, 0.0005)
        process.send_signal(signal.SIGINT)
        require_setup(process.wait() != 0, "restore finished before SIGINT")
    fleet.require_success("restore", *arguments)
    fleet.start_hosts()
    fleet.wait_for_flight()
    sizes = {path.name: path.stat().st_size for path in directory.glob(".tmp*")}
    return f"temporary files remain after a repetition and a start: {sizes}" if sizes else None


def check_failed_rebuild(fleet: ReconfigurableDeployment) -> str | None:
    if not IS_CONTROL:
        with open(fleet.get_gateway_directory(HOST) / "journal.sqlite", "r+b") as file:
            file.write(bytes(4))
    fill_filesystem(fleet.root / HOST)
    filler = fleet.root / HOST / "filler"
    os.truncate(filler, filler.stat().st_size - 1_200_000)
    fleet.start_hosts()
    time.sleep(4.5)
    fleet.terminate_hosts()
    if (fleet.get_gateway_directory(HOST) / "journal.sqlite.partial").exists():
        free_bytes = shutil.disk_usage(fleet.root / HOST).free
        return f"journal.sqlite.partial remains, and {free_bytes} bytes are free; {fleet.check_promises()}"
    return None


def test_remaining_files(binary: str) -> str | None:
    # A shell's background job inherits SIG_IGN, which the tool would inherit too.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, [HOST], [[HOST]])
        fleet.run_keygen()
        mount_tmpfs(fleet, fleet.root / HOST, 200)
        fleet.start_hosts()
        fleet.wait_for_flight()
        post_expired_commands(HOST, 1, 4000, "old", 16)
        fleet.terminate_hosts()
        return check_interrupted_restore(fleet) if "--restore" in sys.argv else check_failed_rebuild(fleet)


run_isolated(test_remaining_files)
