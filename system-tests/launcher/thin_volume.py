"""A thin-provisioned disk, whose write errors pass."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from .disk import LoopDisk
from .processes import run_program


class ThinVolume(LoopDisk):
    """Its image is a sparse file in a tmpfs, the pool. The metadata stays allocated, so only data writes fail."""

    def __init__(self, pool: Path, directory: Path, size_mib: int) -> None:
        self.pool, self.image, self.directory = pool, pool / "image", directory
        for path in (pool, directory):
            path.mkdir(parents=True)
        run_program("mount", "-t", "tmpfs", "-o", f"size={size_mib + 20}M", "pool", pool)
        run_program("fallocate", "-l", f"{size_mib}M", self.image)
        run_program("mkfs.ext4", "-q", "-b4096", "-Enodiscard,lazy_itable_init=0,lazy_journal_init=0", self.image)
        run_program("fallocate", "-l", f"{size_mib}M", self.image)
        self.mount_image()

    def trim_free_blocks(self) -> None:
        self.sync_writes()
        run_program("fstrim", self.get_mount_point())

    @contextlib.contextmanager
    def exhaust_pool(self) -> Iterator[None]:
        """The writeback of a trimmed block fails, and the next fsync of its file reports that once."""
        path = self.pool / "filler"
        with open(path, "wb", buffering=0) as filler, contextlib.suppress(OSError):
            while True:
                filler.write(bytes(1 << 20))
        try:
            yield
        finally:
            path.unlink()

    def drop_page_cache(self) -> None:
        self.unmount_image()
        self.mount_image()
