"""Builds the scheduler's case from another program's grid."""

import logging

# Or importing PowSyBl would print a notice about its optional parts, which nothing here uses.
logging.getLogger("powsybl").addHandler(logging.NullHandler())


class Refusal(Exception):
    """The grid can't be converted truly. The message names the cause."""


def some(names: list[str]) -> str:
    """The first few, for a message."""
    return ", ".join(names[:5]) + (f" and {len(names) - 5} more" if len(names) > 5 else "")


def notice(what: str, names: list[str]) -> None:
    if names:
        print(f"{what}: {some(names)}.")
