"""Waits for what another process does."""

import time
from contextlib import suppress
from json import JSONDecodeError

from .api import Failed, RegistryError
from .script import Stuck


def until(look, patience_s, pause_s=0.05):
    """The first true thing that `look` returns, or None once the time is up."""
    deadline = time.monotonic() + patience_s
    while time.monotonic() < deadline:
        with suppress(Failed, RegistryError, FileNotFoundError, JSONDecodeError):
            if seen := look():
                return seen
        time.sleep(pause_s)
    return None


def expect(what, look, patience_s):
    if seen := until(look, patience_s):
        return seen
    raise Stuck(f"waited {patience_s:.0f} s for {what}")
