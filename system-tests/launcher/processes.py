"""Runs programs, waits for conditions, and signals the processes of a fleet."""

import contextlib
import itertools
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")


def require_setup(value: T | None, message: str) -> T:
    """Returns `value` if it is true. The error is no `AssertionError`, so `open_bug` does not take it for the bug."""
    if not value:
        raise RuntimeError(message)
    return value


def wait_until(
    get_value: Callable[[], T | None], description: str, timeout_s: float = 30, interval_s: float = 0.02
) -> T:
    """Returns the first true result of `get_value`, or raises `TimeoutError`."""
    deadline_s = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"expected within {timeout_s} s: {description}")
        time.sleep(interval_s)
    return value


@contextlib.contextmanager
def repeat_in_background(callback: Callable[[int], object], interval_s: float) -> Iterator[None]:
    """Until the context exits, a thread sleeps for `interval_s` and then calls `callback` with the iteration index."""
    stop_event = threading.Event()

    def run_loop() -> None:
        for index in itertools.count():
            if stop_event.wait(interval_s):
                return
            callback(index)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_loop)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def run_program(*command: str | Path, input_text: str = "") -> str:
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    require_setup(result.returncode == 0, f"{command} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def get_release(commit: str) -> Path:
    """Returns the binary of an earlier release, such as "b92710e"."""
    path = Path(os.environ["GERROW_RELEASES"], f"gerrow-{commit}")
    require_setup(path.is_file(), f"{path} does not exist; run system-tests/build-releases")
    return path


def read_start_ticks(pid: int) -> int | None:
    """Returns `starttime` of /proc/PID/stat, or None if no process or thread has `pid`."""
    try:
        return int(Path(f"/proc/{pid}/stat").read_bytes().rsplit(b") ", 1)[1].split()[19])
    except (FileNotFoundError, ProcessLookupError):
        return None


@dataclass(unsafe_hash=True)
class Process:
    """The process that has `pid` at construction. Concurrent tests can reuse a pid within seconds of its exit."""

    pid: int
    start_ticks: int | None = field(init=False)

    def __post_init__(self) -> None:
        self.start_ticks = read_start_ticks(self.pid)

    def has_pid(self) -> bool:
        """False once the parent has reaped the process."""
        return self.start_ticks is not None and read_start_ticks(self.pid) == self.start_ticks

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            if self.has_pid():
                os.kill(self.pid, signal_number)

    def read_thread_files(self, name: str) -> list[str]:
        """Returns /proc/PID/task/TID/`name` of each thread that still exists."""
        texts = []
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread in Path(f"/proc/{self.pid}/task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    texts.append((thread / name).read_text())
        return texts if self.has_pid() else []

    def has_exited(self) -> bool:
        return all(stat.rsplit(") ", 1)[1][0] in "ZX" for stat in self.read_thread_files("stat"))

    def is_stopped(self) -> bool:
        return all(stat.rsplit(") ", 1)[1][0] not in "RS" for stat in self.read_thread_files("stat"))

    def wait_for_exit(self) -> None:
        wait_until(self.has_exited, f"the exit of pid {self.pid}", interval_s=0.002)

    def kill(self) -> None:
        """Returns once the process has exited. Its supervisor restarts it."""
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def wait_for_stop(self) -> None:
        """Returns once no thread can run on. That needs a core for the thread that takes SIGSTOP."""
        wait_until(self.is_stopped, f"pid {self.pid} stops", interval_s=0.001)

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        self.send_signal(signal.SIGSTOP)
        try:
            self.wait_for_stop()
            yield
        finally:
            self.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def inject_into_calls(self, calls: str, injection: str) -> Iterator[None]:
        """Applies strace's `injection`, such as "error=EIO" or "delay_enter=2s", to `calls`, such as "fsync"."""
        options = ["-f", "-qq", "-o", os.devnull, "-e", f"trace={calls}", "-e", f"inject={calls}:{injection}"]
        with subprocess.Popen(["strace", *options, "-p", str(self.pid)]) as tracer:
            try:
                line = f"TracerPid:\t{tracer.pid}\n"
                wait_until(lambda: all(line in text for text in self.read_thread_files("status")), "strace attaches")
                yield
            finally:
                tracer.terminate()
