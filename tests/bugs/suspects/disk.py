"""A small ext4 file system with default options, on a loop device, whose power can be cut. It needs the right to mount.

A power cut keeps the blocks that have reached the device, and nothing else: the image is copied, and the copy is mounted.
"""

import os
import shutil
import subprocess

from lib import CLEANUP, TOP, Stuck


def run(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        raise Stuck(f"{words[0]} said: {done.stderr.strip()}")


class Disk:
    def __init__(self, name, megabytes=64, options="loop"):
        """Moves the folder of the stopped process `name` onto it."""
        self.folder, self.image, self.options = TOP / name, TOP / f"{name}.img", options
        run("truncate", "-s", f"{megabytes}M", self.image)
        run(
            "mkfs.ext4",
            "-q",
            "-b",
            4096,
            "-E",
            "lazy_itable_init=0,lazy_journal_init=0",
            "-d",
            self.folder,
            self.image,
        )
        shutil.rmtree(self.folder)
        self.folder.mkdir()
        run("mount", "-o", self.options, self.image, self.folder)
        CLEANUP.callback(subprocess.run, ["umount", "--lazy", self.folder], capture_output=True)

    def settle(self):
        """As after a quiet minute, everything is on the device."""
        run("sync", "-f", self.folder)

    def cut_power(self):
        """Call it once the process is dead."""
        copy = self.image.with_suffix(".cut")
        run("cp", "--sparse=always", self.image, copy)
        run("umount", self.folder)
        os.replace(copy, self.image)
        run("mount", "-o", self.options, self.image, self.folder)
