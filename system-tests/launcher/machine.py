"""One machine: a supervisor with its own address, data directory, /dev/shm, boot ID and monotonic clock."""

import contextlib
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .api import Api
from .disk import LoopDisk
from .processes import Process, require_setup, run_program, wait_until


class Machine:
    def __init__(
        self, address: str, root: Path, disk_size_mib: int | None, build_command: Callable[[str], list[str]]
    ) -> None:
        self.address, self.root, self.build_command = address, root, build_command
        self.api = Api(address)
        self.directory, self.log_path = root / address, root / f"{address}.log"
        # Further arguments for the next start, such as "--clock-offset-ms=3000".
        self.arguments: list[str] = []
        self.supervisor: subprocess.Popen[bytes] | None = None
        # A parent-death signal follows the thread that started the process, so one thread starts every supervisor.
        self.parent_thread = ThreadPoolExecutor(1)
        self.volatile_directory = Path("/run/machines", address)
        self.shared_memory = self.volatile_directory / "shm"
        self.shared_memory.mkdir(parents=True)
        self.shared_memory.chmod(0o1777)
        (self.volatile_directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        self.monotonic_offset_s = 0
        self.directory.mkdir()
        image = self.volatile_directory / "disk.img"
        self.loop_disk = LoopDisk(image, self.directory, disk_size_mib) if disk_size_mib else None

    def __repr__(self) -> str:
        return f"Machine({self.address})"

    def close(self) -> None:
        self.kill()
        self.parent_thread.shutdown()
        if self.loop_disk:
            self.loop_disk.unmount_image()
        shutil.rmtree(self.volatile_directory)

    @property
    def disk(self) -> LoopDisk:
        return require_setup(self.loop_disk, f"{self} has no loop device; set Topology.disk_size_mib")

    def wrap_command(self, command: list[str]) -> list[str]:
        """Returns a command line that runs `command` in this machine's namespaces, under the same pid."""
        network = Path("/run/netns", self.address)
        script = (
            f"mount --bind {self.shared_memory} /dev/shm;"
            f'mount --bind {self.volatile_directory}/boot_id /proc/sys/kernel/random/boot_id; exec "$@"'
        )
        return [
            *(["nsenter", f"--net={network}"] if network.exists() else []),
            *["unshare", "--mount", "--propagation=slave", "--time"],
            *[f"--monotonic={self.monotonic_offset_s}", f"--boottime={self.monotonic_offset_s}"],
            *["sh", "-ec", script, "sh", "setpriv", "--pdeathsig=KILL", *command],
        ]

    def start(self) -> None:
        require_setup(not self.is_running(), f"{self} is already running")
        command = self.wrap_command([*self.build_command(self.address), *self.arguments])
        with open(self.log_path, "ab") as log:
            self.supervisor = self.parent_thread.submit(
                lambda: subprocess.Popen(command, cwd=self.root, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            ).result()

    def is_running(self) -> bool:
        return self.supervisor is not None and self.supervisor.poll() is None

    def wait_for_exit(self, timeout_s: float = 30) -> int:
        """Returns the supervisor's exit code."""
        return require_setup(self.supervisor, f"{self} was never started").wait(timeout_s)

    def stop(self, signal_number: int = signal.SIGTERM) -> None:
        """Signals the supervisor, if it runs, and waits until it and its children have exited."""
        if self.supervisor and self.is_running():
            children = self.list_processes()
            self.supervisor.send_signal(signal_number)
            self.supervisor.send_signal(signal.SIGCONT)
            self.wait_for_exit()
            for child in children.values():
                child.wait_for_exit()

    def kill(self) -> None:
        """Crashes every process. Unsynced writes and /dev/shm survive."""
        self.stop(signal.SIGKILL)

    def cut_power(self) -> None:
        """Crashes every process and resets the volatile state. A loop device also loses its unsynced writes."""
        self.pause_processes()
        if self.loop_disk:
            self.loop_disk.shut_down()
        self.kill()
        if self.loop_disk:
            self.loop_disk.unmount_image()
            self.loop_disk.mount_image()
        self.reset_volatile_state()

    def reset_volatile_state(self) -> None:
        """Reboots a stopped machine: /dev/shm is empty, the boot ID is new, and the monotonic clock reads 20 s."""
        run_program("find", self.shared_memory, "-mindepth", "1", "-delete")
        (self.volatile_directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        self.monotonic_offset_s = 20 - int(time.monotonic())

    def signal_processes(self, signal_number: int) -> None:
        if self.supervisor:
            self.supervisor.send_signal(signal_number)
            for child in self.list_processes().values():
                child.send_signal(signal_number)

    def pause_processes(self) -> None:
        """Returns once every process has stopped. The supervisor stops first, so that it starts no further child."""
        if self.supervisor and self.is_running():
            supervisor = Process(self.supervisor.pid)
            supervisor.send_signal(signal.SIGSTOP)
            supervisor.wait_for_stop()
            children = self.list_processes().values()
            for child in children:
                child.send_signal(signal.SIGSTOP)
            for child in children:
                child.wait_for_stop()

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        try:
            self.pause_processes()
            yield
        finally:
            self.signal_processes(signal.SIGCONT)

    @contextlib.contextmanager
    def keep_process_down(self, name: str, aircraft: int = 0) -> Iterator[None]:
        """Kills a process, and pauses the supervisor, which restarts it once the context exits."""
        process = self.get_process(name, aircraft)
        supervisor = Process(require_setup(self.supervisor, f"{self} was never started").pid)
        with supervisor.pause():
            wait_until(
                lambda: all(") T " in stat for stat in supervisor.read_thread_files("stat")),
                "the supervisor stops",
                interval_s=0.001,
            )
            process.kill()
            yield

    def list_processes(self) -> dict[tuple[int, str], Process]:
        """Maps the aircraft (or gateway) index and the name of each child of the supervisor to its process."""
        processes = {}
        if self.supervisor and self.is_running():
            for pid in " ".join(Process(self.supervisor.pid).read_thread_files("children")).split():
                # A child can exit at any time, and has the supervisor's arguments until its exec.
                with contextlib.suppress(OSError, IndexError, ValueError):
                    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                    processes[int(arguments[2]), arguments[3]] = Process(int(pid))
        return processes

    def get_process(self, name: str, aircraft: int = 0) -> Process:
        return wait_until(lambda: self.list_processes().get((aircraft, name)), f"{name} runs on {self}", 5)

    def get_data_directory(self, name: str, aircraft: int = 0) -> Path:
        """Returns the directory of a process, such as "gateway" or "controller:0"."""
        leaf = f"gateway-{aircraft}" if name == "gateway" else f"aircraft-{aircraft}/{name.replace(':', '-')}"
        return self.directory / "data" / leaf

    def take_snapshot(self) -> Path:
        """Copies `data/` while the machine is paused, for `restore_snapshot`."""
        with self.pause():
            run_program("cp", "--archive", self.directory / "data", snapshot := self.root / f"snapshot-{uuid.uuid4()}")
        return snapshot

    def restore_snapshot(self, snapshot: Path) -> None:
        """Gives a stopped machine a stale `data/`. Its flight record stays."""
        shutil.rmtree(self.directory / "data")
        run_program("cp", "--archive", snapshot, self.directory / "data")
        if self.loop_disk:
            self.loop_disk.sync_writes()

    def erase_disk(self) -> None:
        """Gives a stopped machine an empty data directory. /dev/shm stays, unless its power was cut."""
        run_program("find", self.directory, "-mindepth", "1", "-delete")
        if self.loop_disk:
            self.loop_disk.sync_writes()

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""
