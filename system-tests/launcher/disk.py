"""An ext4 file system on a loop device, and its faults."""

import contextlib
import errno
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .processes import require_setup, run_program, wait_until

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


class LoopDisk:
    def __init__(self, image: Path, directory: Path, size_mib: int) -> None:
        self.image, self.directory = image, directory
        run_program("mkfs.ext4", "-q", "-b", "4096", image, f"{size_mib}M")
        self.mount_image()
        (directory / "lost+found").rmdir()
        self.sync_writes()

    def get_mount_point(self) -> Path:
        """Keeps a fault from reaching the file system around an unmounted directory."""
        require_setup(self.directory.is_mount(), f"{self.directory} is not a mount point")
        return self.directory

    def mount_image(self) -> None:
        run_program("mount", "-o", "loop", self.image, self.directory)

    def unmount_image(self) -> None:
        # The kernel closes a process's files shortly after its exit.
        command = ["umount", str(self.get_mount_point())]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, f"{command} succeeds")
        # An exited machine's mount namespace holds the file system a little longer, and a new mount would share it.
        wait_until(lambda: not run_program("losetup", "--associated", self.image), f"{self.image} is detached")

    def sync_writes(self) -> None:
        run_program("sync", "--file-system", self.get_mount_point())

    def shut_down(self) -> None:
        """Discards every unsynced write. Each later access fails with EIO, until the machine's power is cut."""
        descriptor = os.open(self.get_mount_point(), os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def stall_writes(self) -> Iterator[None]:
        run_program("fsfreeze", "--freeze", self.get_mount_point())
        try:
            yield
        finally:
            run_program("fsfreeze", "--unfreeze", self.get_mount_point())

    @contextlib.contextmanager
    def fill_space(self) -> Iterator[None]:
        path = self.get_mount_point() / "filler"
        with open(path, "wb") as filler:
            offset, size = 0, 1 << 29
            while size >= 1024:
                try:
                    os.posix_fallocate(filler.fileno(), offset, size)
                    offset += size
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    size //= 2
        try:
            yield
        finally:
            path.unlink(missing_ok=True)
