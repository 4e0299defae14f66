"""File systems that can fill up, hang or lose power, and reboots. They need the right to mount."""

import os
import shutil
import signal
import subprocess
import time
import uuid
from contextlib import suppress

from .script import CLEANUP, FLEXGATE, TOP, Stuck
from .waiting import expect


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

    def __init__(self, name, options="loop", size="64M"):
        """Moves the folder of the stopped process `name` onto it."""
        self.folder, self.image, self.options = TOP / name, TOP / f"{name}.img", options
        eager = "lazy_itable_init=0,lazy_journal_init=0"
        _run("truncate", "-s", size, self.image)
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

    def hang(self):
        """Every write waits, and reads go on."""
        CLEANUP.callback(self.mend)
        _run("fsfreeze", "--freeze", self.folder)

    def mend(self):
        subprocess.run(["fsfreeze", "--unfreeze", self.folder], capture_output=True)


class Share:
    """A folder on a file server, which `bindfs` plays."""

    def __init__(self, name):
        """Moves the folder of the stopped process `name` onto it."""
        unable = Stuck("a share must be run as root, with bindfs and FUSE")
        if not shutil.which("bindfs"):
            raise unable
        self.folder, files = TOP / name, TOP / f"{name}.served".replace("/", "-")
        self.folder.rename(files)
        self.folder.mkdir()
        self.server = subprocess.Popen(["bindfs", "-f", files, self.folder])
        CLEANUP.callback(self.server.kill)
        CLEANUP.callback(subprocess.run, ["umount", "--lazy", self.folder], capture_output=True)
        expect("the share", lambda: self.folder.is_mount() or self.server.poll() is not None, 60)
        if not self.folder.is_mount():
            raise unable

    def hang(self):
        """Every call waits, even a read or a look at a name."""
        CLEANUP.callback(self.mend)
        self.server.send_signal(signal.SIGSTOP)

    def mend(self):
        self.server.send_signal(signal.SIGCONT)
