"""A script's folder, its clean-up and its verdict."""

import atexit
import os
import shutil
import signal
import sys
import tempfile
import traceback
from contextlib import ExitStack
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
_program = os.environ.get("FLEXGATE", ROOT / "target/debug/flexgate")
FLEXGATE = os.path.abspath(shutil.which(_program) or _program)
CONTROL = "--control" in sys.argv
CLEANUP = ExitStack()
TOP = Path(tempfile.mkdtemp(prefix="flexgate-bug-"))

atexit.register(CLEANUP.close)
if not os.environ.get("KEEP"):
    CLEANUP.callback(shutil.rmtree, TOP, ignore_errors=True)


class Stuck(Exception):
    """A step that had to succeed did not, so there is no verdict."""


def say(*words):
    print(*words, flush=True)


def main(check):
    """`check()` returns whether the promise holds, and a line that says why."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        holds, line = check()
        code = 0 if holds else 1
    except Exception as error:
        traceback.print_exc()
        code, line = 2, str(error)
    finally:
        CLEANUP.close()
    say(["HOLDS:", "BUG:", "NO VERDICT:"][code], *line.split())
    os._exit(code)  # A script's threads may still wait for processes that are gone.
