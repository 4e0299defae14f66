"""The area of `one_area`, whose inputs were revised while a cut link kept a schedule from it."""

import time

from .script import say


def heal_and_watch(x, cycle):
    """Returns its verdict, and the MW that the battery `near` is to give in period 1."""
    time.sleep(1)
    x.links.heal()
    verdict = x.verdict(cycle)
    time.sleep(3)
    rows = x.table("devices.csv")
    say(rows[:6], x.results("t")[cycle])
    given = sum(mw for period, name, mw in rows if (period, name) == (1, "near"))
    return verdict, given
