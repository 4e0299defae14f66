"""Runs a service as its unit in deploy/ would, in a mount namespace of its own. It needs root.

`python units.py UNIT MACHINE [INSIDE=FOLDER ...]` shows the folder MACHINE as /var/lib/flexgate, and each FOLDER at
the path INSIDE, below that or /mnt. It follows ExecStart, ProtectSystem, ReadWritePaths, PrivateTmp, UMask and LimitNOFILE.
The user `nobody` stands for `flexgate`.
"""

import ctypes
import os
import resource
import struct
import subprocess
import sys
from pathlib import Path

USER = 65534
_libc = ctypes.CDLL(None, use_errno=True)


def give(folder):
    subprocess.run(["chown", "-R", f"{USER}:{USER}", folder], check=True)


def _check(code):
    if code:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _mount(source, target, kind=None, flags=0x5000):  # By default, a recursive bind.
    _check(_libc.mount(source.encode(), target.encode(), kind, ctypes.c_ulong(flags), None))


def _read_only(path, is_on):
    change = struct.pack("4Q", int(is_on), int(not is_on), 0, 0)
    _check(
        _libc.syscall(442, -100, path.encode(), 0x8000, change, ctypes.c_size_t(32))
    )  # mount_setattr


def _run(unit, machine, *others):
    text = Path(unit).read_text().replace("%i", os.environ.get("INSTANCE", ""))
    lines = [it.split("=", 1) for it in text.splitlines() if "=" in it and it[0] != "#"]
    keys = dict(lines)
    _check(_libc.unshare(0x20000))
    _mount("none", "/", flags=0x44000)  # Nothing below reaches the host.
    places = [("/var/lib/flexgate", machine), *(it.split("=") for it in others if "=" in it)]
    places = [(inside, os.open(folder, os.O_PATH)) for inside, folder in places]
    program = os.open(os.environ["FLEXGATE"], os.O_PATH)
    for top in "/var/lib", "/mnt", "/usr/local/bin":
        _mount("tmpfs", top, b"tmpfs", 0)
    for inside, folder in places:
        os.makedirs(inside, exist_ok=True)
        _mount(f"/proc/self/fd/{folder}", inside)
    Path("/usr/local/bin/flexgate").touch()
    _mount(f"/proc/self/fd/{program}", "/usr/local/bin/flexgate")
    if keys.get("ProtectSystem") == "strict":
        _read_only("/", True)
        listed = [it for key, value in lines if key == "ReadWritePaths" for it in value.split()]
        for path in ["/dev", "/proc", *listed]:
            if path[0] != "-" or os.path.exists(path[1:]):
                _mount(path.lstrip("-"), path.lstrip("-"))
                _read_only(path.lstrip("-"), False)
    if keys.get("PrivateTmp") == "true":
        for top in "/tmp", "/var/tmp":
            _mount("tmpfs", top, b"tmpfs", 0)
    files = min(
        int(keys.get("LimitNOFILE", 1024)), most := resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    )
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files if "LimitNOFILE" in keys else most))
    os.umask(int(keys.get("UMask", "022"), 8))
    os.chdir("/")
    os.setgroups([])
    os.setgid(USER)
    os.setuid(USER)
    words = keys["ExecStart"].replace("$OPTIONS", os.environ.get("OPTIONS", "")).split()
    os.execve(words[0], words, {"PATH": "/usr/local/bin:/usr/bin", "HOME": "/var/lib/flexgate"})


if __name__ == "__main__":
    _run(*sys.argv[1:])
