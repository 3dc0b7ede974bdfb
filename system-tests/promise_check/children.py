"""Lists the supervisors' children with few system calls, since after each one a thread competes for Python's lock."""

import contextlib
import os
import subprocess
from collections import defaultdict
from collections.abc import Container

from launcher import Machine


def read_proc_file(name: str) -> str:
    descriptor = os.open(f"/proc/{name}", os.O_RDONLY)
    try:
        return os.read(descriptor, 4096).decode()
    finally:
        os.close(descriptor)


def list_child_pids(*machines: Machine) -> list[int]:
    paths = " ".join(f"/proc/{machine.supervisor.pid}/task/*/children" for machine in machines if machine.supervisor)
    return list(map(int, subprocess.run(f"cat {paths}", shell=True, capture_output=True).stdout.split()))


class ChildCache:
    def __init__(self) -> None:
        self.keys: dict[Machine, dict[int, tuple[int, str]]] = defaultdict(dict)

    def list_children(self, machine: Machine, killed_pids: Container[int] = ()) -> dict[tuple[int, str], int]:
        """Returns the children's pids by aircraft and name, from `gerrow node AIRCRAFT NAME`.

        Each of `killed_pids` is a zombie, which has no command line, or has been reused for a new child.
        """
        children = {}
        for pid in list_child_pids(machine):
            with contextlib.suppress(OSError, ValueError):
                if pid not in (known := self.keys[machine]) or pid in killed_pids:
                    _, _, aircraft, name, _ = read_proc_file(f"{pid}/cmdline").split("\0")
                    known[pid] = int(aircraft), name
                children[known[pid]] = pid
        self.keys[machine] = {pid: key for key, pid in children.items()}
        return children
