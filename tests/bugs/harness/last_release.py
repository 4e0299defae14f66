"""The program of 0.4.0, for scripts that begin on it."""

import os

from harness import Stuck


def last_release():
    if "LAST_FLEXGATE" not in os.environ:
        raise Stuck("set LAST_FLEXGATE to the program of 0.4.0")
    return os.path.abspath(os.environ["LAST_FLEXGATE"])
