"""File systems that can fill up or lose power, and reboots. They need the right to mount."""

import os
import shutil
import subprocess
import time
import uuid
from contextlib import suppress

from .script import CLEANUP, FLEXGATE, TOP, Stuck


def _run(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        raise Stuck(f"{words[0]} said: {done.stderr.strip()}")


def _mount(folder, *words):
    folder.mkdir(exist_ok=True)
    _run("mount", *words, folder)
    CLEANUP.callback(subprocess.run, ["umount", "--lazy", folder], capture_output=True)


def small_disk(folder, size):
    _mount(folder, "-t", "tmpfs", "-o", f"size={size}", "tmpfs")


def fill(folder):
    """Fills a small disk, and returns the file that does."""
    assert folder.is_mount()
    with suppress(OSError), open(folder / "filler", "wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))
    return folder / "filler"


def reboot(processes, who):
    """Starts it again with a new boot ID, a boot clock near zero, and nothing in /dev/shm."""
    processes.stop(who)
    (boot := TOP / f"boot-{uuid.uuid4()}").write_text(f"{uuid.uuid4()}\n")
    uptime = int(time.clock_gettime(time.CLOCK_BOOTTIME))
    steps = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && mount -t tmpfs tmpfs /dev/shm'
    machine = ["unshare", "--mount", "--time", f"--boottime=-{uptime}", "--kill-child"]
    machine += ["sh", "-c", f'{steps} && exec "$@"', boot]
    if subprocess.run([*machine, "true"], capture_output=True).returncode:
        raise Stuck("a reboot must be run as root, with mount and time namespaces")
    processes.launch(who, [*machine, FLEXGATE])


class Disk:
    """An ext4 on a loop device. A power cut keeps the blocks that have reached the device, and nothing else."""

    def __init__(self, name, options="loop"):
        """Moves the folder of the stopped process `name` onto it."""
        self.folder, self.image, self.options = TOP / name, TOP / f"{name}.img", options
        eager = "lazy_itable_init=0,lazy_journal_init=0"
        _run("truncate", "-s", "64M", self.image)
        _run("mkfs.ext4", "-q", "-b", 4096, "-E", eager, "-d", self.folder, self.image)
        shutil.rmtree(self.folder)
        _mount(self.folder, "-o", options, self.image)

    def settle(self):
        """As after a quiet minute, everything is on the device."""
        _run("sync", "-f", self.folder)

    def cut_power(self):
        """Call it once the process is dead."""
        copy = self.image.with_suffix(".cut")
        _run("cp", "--sparse=always", self.image, copy)
        _run("umount", self.folder)
        os.replace(copy, self.image)
        _run("mount", "-o", self.options, self.image, self.folder)
