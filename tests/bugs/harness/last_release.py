"""The program of 0.4.0, for scripts that begin on it."""

import os

from harness import Stuck


def last_release():
    if "FLEXGATE_0_4" not in os.environ:
        raise Stuck("set FLEXGATE_0_4 to the program of 0.4.0")
    return os.path.abspath(os.environ["FLEXGATE_0_4"])
