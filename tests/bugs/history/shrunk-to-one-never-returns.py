"""Replicas 2 and 3 are removed and stopped, and the one that is left is restarted. --control takes them out of its config first."""

from harness import CONTROL, main, until
from harness.linked import Linked


def check():
    c = Linked(replicas=3)
    for n in 3, 2:
        c.flexgate("admin", "remove-replica", n)
        c.stop(n)
    c.stop(1)
    if CONTROL:
        c.configure_replica(1, [1])
    c.start(1)
    serves = bool(until(lambda: c.ping(1).serving, 20))
    return (
        serves,
        f"the only replica {'serves' if serves else 'still waits, 20 s later, for those that were removed'}",
    )


main(check)
