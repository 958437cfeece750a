"""An ext4 file system on a loop device, which can lose its unsynced writes. Needs root."""

import fcntl
import os
import struct
import subprocess

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class LoopDisk:
    def __init__(self, image_path, mount_path):
        self._image_path = image_path
        self._mount_path = mount_path
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image_path, "4G"], check=True, capture_output=True)
        self._mount()

    def _mount(self):
        subprocess.run(["mount", "-o", "loop", self._image_path, self._mount_path], check=True)

    def discard_unsynced_writes(self):
        """No process may have a file open."""
        descriptor = os.open(self._mount_path, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self._unmount()
        self._mount()

    def _unmount(self):
        subprocess.run(["umount", self._mount_path], check=True)

    def delete(self):
        self._unmount()
        self._image_path.unlink()
