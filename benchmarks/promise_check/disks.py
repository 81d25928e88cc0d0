"""Size-limited file systems in the run's mount namespace, and their faults."""

import errno
import os
import shutil
import subprocess
from contextlib import contextmanager, suppress

import psutil

from benchmarks.promise_check.background import repeat_in_background

CAPACITY_BYTES = 16 * 2**30
BLOCK_BYTES = 4096
CORRUPTION_INTERVAL_BYTES = 20_000


def mount_disk(directory):
    if not directory.is_mount():
        options = ["--mkdir", "--types", "tmpfs", "--options", f"size={CAPACITY_BYTES}"]
        subprocess.run(["mount", *options, "tmpfs", directory], check=True)


def mount_freezable_disk(directory):
    """A tmpfs cannot be frozen, so this disk is a file system in a sparse file."""
    if not directory.is_mount():
        image_path = directory.with_suffix(".img")
        subprocess.run(["mkfs.ext4", "-q", image_path, f"{CAPACITY_BYTES >> 10}k"], check=True, capture_output=True)
        subprocess.run(["mount", "--mkdir", "--options", "loop", image_path, directory], check=True)
        image_path.unlink()


def is_freezable(directory):
    return any(each.mountpoint == str(directory) and each.fstype == "ext4" for each in psutil.disk_partitions(all=True))


@contextmanager
def freeze_disk(directory):
    """Block every write. The shell thaws the disk when its input closes, so also if this process is killed."""
    # On a directory that is no mount point, fsfreeze would freeze the file system around it.
    script = 'mountpoint -q "$0" && fsfreeze --freeze "$0" && { read -r _; fsfreeze --unfreeze "$0"; }'
    with subprocess.Popen(["sh", "-c", script, directory], stdin=subprocess.PIPE, start_new_session=True):
        yield


def resize_disk(directory, size_bytes):
    """Return False if the disk holds more than size_bytes."""
    command = ["mount", "--options", f"remount,size={size_bytes}", directory]
    return subprocess.run(command, stderr=subprocess.DEVNULL).returncode == 0


@contextmanager
def fill_disk(directory):
    """Keep shrinking the disk to its used size, as if another program took all space that is freed."""

    def remove_free_space():
        if (usage := shutil.disk_usage(directory)).free:
            resize_disk(directory, max(usage.used, BLOCK_BYTES))

    with repeat_in_background(remove_free_space, 0.1):
        yield
    if not resize_disk(directory, CAPACITY_BYTES):
        raise OSError(errno.EINVAL, f"cannot resize {directory} to {CAPACITY_BYTES} bytes")


def corrupt_files(directory, generator):
    """Flip one bit in every CORRUPTION_INTERVAL_BYTES of each file, in place."""
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError), open(os.path.join(parent, name), "r+b", buffering=0) as file:
                size_bytes = file.seek(0, os.SEEK_END)
                for start in range(0, size_bytes, CORRUPTION_INTERVAL_BYTES):
                    offset = generator.randrange(start, min(size_bytes, start + CORRUPTION_INTERVAL_BYTES))
                    for value in os.pread(file.fileno(), 1, offset):
                        os.pwrite(file.fileno(), bytes([value ^ 1 << generator.randrange(8)]), offset)
