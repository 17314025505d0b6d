"""Damage of files, and file systems that can lose their unsynced writes. Must run in a mount namespace with its own /dev/shm."""
import fcntl
import os
import pathlib
import random
import struct
import subprocess

SHARED_MEMORY = pathlib.Path("/dev/shm")
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
LOOP_DEVICE_MAJOR = 7
IMAGE_SIZE, BLOCK_SIZE = "2G", 4096
# The files of a row store: write-ahead logs, tables, the files of log entries, the manifest, the name of the manifest, and the markers of synced lengths.
ROW_STORE_PATTERNS = ("*.log", "*.log", "*.sst", "entries/*", "MANIFEST-*", "marker.manifest.*", "synced.*")


def damage_file(path: pathlib.Path, generator: random.Random) -> str:
    """Flip a bit, zero a block, truncate or delete the file. Return a description."""
    content = bytearray(path.read_bytes())
    used_length = len(content.rstrip(b"\0"))
    kind = generator.choice(("bit flip", "bit flip", "zeroed block", "truncation", "deletion")) if used_length else "deletion"
    if kind == "deletion":
        path.unlink()
        return f"deletion of {path.name}"
    # Damage near the end of a log resembles a torn write.
    offset = generator.choice((generator.randrange(used_length), used_length - int(used_length ** generator.random())))
    if kind == "bit flip":
        content[offset] ^= 1 << generator.randrange(8)
    elif kind == "zeroed block":
        content[offset:offset + BLOCK_SIZE] = bytes(len(content[offset:offset + BLOCK_SIZE]))
    else:
        del content[offset:]
    path.write_bytes(content)
    return f"{kind} at {offset} of {used_length} bytes in {path.name}"


def damage_row_store(directory: pathlib.Path, generator: random.Random) -> str:
    candidates = [paths for pattern in ROW_STORE_PATTERNS if (paths := sorted(directory.glob(f"*/{pattern}")))]
    paths = generator.choice(candidates)
    return damage_file(generator.choice((paths[-1], generator.choice(paths))), generator)


def delete_shared_memory_files(group_id: int) -> None:
    """Delete the files of one node, as a reboot of its machine does."""
    for path in SHARED_MEMORY.glob("tessel-*/*"):
        if path.is_file() and path.stat().st_gid == group_id:
            path.unlink()


class LoopDisk:
    """An ext4 file system at mount_point, whose image is in memory."""

    def __init__(self, mount_point: pathlib.Path):
        self.mount_point, self.image = mount_point, SHARED_MEMORY / f"{mount_point.name}.image"
        self.is_frozen = False
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-N", "20000", "-J", "size=16", self.image, IMAGE_SIZE], check=True, stdout=subprocess.DEVNULL)
        self.mount_image()

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop,discard,noinit_itable", self.image, self.mount_point], check=True)

    def unmount_image(self) -> None:
        subprocess.run(["umount", self.mount_point], check=True)

    def fill_disk(self, free_bytes: int) -> None:
        """Allocate all but free_bytes to a file, which takes no memory. fallocate fails once nothing is left."""
        status = os.statvfs(self.mount_point)
        subprocess.run(["fallocate", "-l", str(status.f_bfree * status.f_frsize - free_bytes), self.mount_point / "filler"], stderr=subprocess.DEVNULL)

    def free_disk(self) -> None:
        (self.mount_point / "filler").unlink(missing_ok=True)

    def cut_power(self) -> None:
        """Nothing more reaches the image, neither data nor the journal, until the file system is mounted again."""
        self.send_ioctl(EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH)

    def set_frozen(self, is_frozen: bool) -> None:
        """Writes to a frozen file system block."""
        if is_frozen != self.is_frozen:
            self.send_ioctl(FIFREEZE if is_frozen else FITHAW)
            self.is_frozen = is_frozen

    def send_ioctl(self, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.mount_point, os.O_RDONLY | os.O_DIRECTORY)
        try:
            # If the image is not mounted, request would reach the host's file system.
            device = os.fstat(descriptor).st_dev
            backing_file = pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
            if os.major(device) != LOOP_DEVICE_MAJOR or backing_file.read_text().strip() != str(self.image):
                raise RuntimeError(f"{self.mount_point} is not the file system of {self.image}")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)
