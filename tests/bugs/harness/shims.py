"""Faults of one process's clock or disk, by the C files here under LD_PRELOAD. They need `cc`.

Call one before the process starts. Later calls change the fault while it runs.
"""

import os
import struct
import subprocess

from .script import HERE, TOP


def _preload(processes, who, shim, variable):
    """Returns the file that the shim takes its orders from."""
    library, file = TOP / f"{shim}.so", TOP / f"{shim}-{who}"
    if not library.exists():
        source = HERE / f"{shim}.c"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    processes.environment[who] = {"LD_PRELOAD": str(library), variable: str(file)}
    return file


def shift_clock(processes, who, seconds):
    file = _preload(processes, who, "shift_clock", "SHIFT_FILE")
    # The file is mapped, so it must never be empty.
    with open(os.open(file, os.O_WRONLY | os.O_CREAT), "wb") as out:
        out.write(struct.pack("l", int(seconds)))


def right_clocks(registry):
    """A `prepare` step, after which any replica's clock can be shifted."""
    for n in registry.ports:
        shift_clock(registry, n, 0)


def slow_disk(processes, who, sync_ms, is_exact=False):
    """Each sync takes that long, or else from half of it up. Over a minute, it hangs until the next call."""
    file = _preload(processes, who, "slow_disk", "SLOW_DISK")
    file.write_text(str(-sync_ms if is_exact else sync_ms))


def bad_sector(processes, who, inode, offset):
    _preload(processes, who, "bad_sector", "BAD_SECTOR").write_text(f"{inode} {offset}")


def no_inotify(processes, who):
    _preload(processes, who, "no_inotify", "NO_INOTIFY")
