"""Moves the calling thread, and the threads and processes that it then starts, into private namespaces."""

import contextlib
import ctypes
import os
from collections.abc import Iterator

from .processes import run_program
from .topology import TEST_ADDRESS

# `os` has these calls and constants only from Python 3.12.
CLONE_FS, CLONE_NEWNS, CLONE_NEWNET = 0x200, 0x20000, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(name: str, *arguments: int) -> None:
    if LIBC[name](*arguments) != 0:
        code = ctypes.get_errno()
        raise OSError(code, f"{name}{arguments}: {os.strerror(code)}; the system tests need root")


@contextlib.contextmanager
def enter_namespaces() -> Iterator[None]:
    """Provides a network with only loopback, and an empty /dev/shm and /run."""
    working_directory = os.getcwd()
    with open("/proc/thread-self/ns/net") as network, open("/proc/thread-self/ns/mnt") as mounts:
        call_libc("unshare", CLONE_NEWNET | CLONE_NEWNS)
        try:
            # Mounts propagate to the machines' namespaces, and never to the original one.
            run_program("mount", "--make-rprivate", "/")
            run_program("mount", "--make-rshared", "/")
            for directory in ("/dev/shm", "/run"):
                run_program("mount", "-t", "tmpfs", "tmpfs", directory)
            run_program("ip", "-batch", "-", input_text=f"link set lo up\naddress add {TEST_ADDRESS}/32 dev lo\n")
            yield
        finally:
            # setns(2) refuses a mount namespace to a thread that shares its working directory with another.
            call_libc("unshare", CLONE_FS)
            call_libc("setns", mounts.fileno(), CLONE_NEWNS)
            call_libc("setns", network.fileno(), CLONE_NEWNET)
            os.chdir(working_directory)
