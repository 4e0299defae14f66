"""Replicas 2 and 3 are removed and stopped, and the one that is left is restarted. --control takes them out of its config first."""

from lib import *


def check(top, cleanup, control):
    c = Cluster(top, cleanup, replicas=3)
    for n in 3, 2:
        c.flexgate("admin", "remove-replica", n)
        c.kill(n)
    c.kill(1)
    if control:
        c.configure_replica(1, [1])
    c.start(1)
    serves = bool(until(lambda: c.health(1).serving, 20))
    return (
        serves,
        f"the only replica {'serves' if serves else 'still waits, 20 s later, for those that were removed'}",
    )


run_check(check)
