"""The program of an earlier release, for scripts that begin on one."""

import os

from harness import Stuck


def last_release(version="0.4"):
    variable = f"FLEXGATE_{version.replace('.', '_')}"
    if variable not in os.environ:
        raise Stuck(f"set {variable} to the program of {version}.0")
    return os.path.abspath(os.environ[variable])
