"""Two replicas of five are cut off for some cycles, and come back over a link of 2 Mbit/s.

1. Do /health and `status` admit that they lack payloads?
2. Two of the others are then removed. `remove-replica` must wait until a majority of those that
   stay holds everything. After that, one disk of three is lost.

The control brings them back at full speed.
"""

import signal
import time

from lib import CONTROL, Exchange, RegistryError, calls, expect, main, say, until


def trial():
    x = Exchange(replicas=5, areas=6, linked=True)
    x.go_live()
    x.cycle()
    x.healthy(1, 2, 3, 4, 5)
    for link in x.links_of(4, 5):
        link.cut = True
    x.point_admin([1, 2, 3])
    for _ in range(8):
        x.cycle()
    x.stop(*x.areas, *x.schedulers)
    published = x.history()
    digests = [it for area in x.areas for it in x.versions(area).values()]

    def fetch(digest):
        return x.admin.call("Fetch", calls.FetchRequest(digests=[digest]), calls.Payloads).payloads[
            0
        ]

    payloads = [fetch(it) for it in digests]
    say(f"{len(digests)} acknowledged summaries, {sum(map(len, payloads)) / 1e6:.1f} MB")

    def lacks(n):
        held = b"".join(
            it.read_bytes() for it in (x.top / f"r{n}/state").rglob("*") if it.is_file()
        )
        return sum(it[-64:] not in held or it not in held for it in payloads)

    end = x.ping(1).last_log_index
    for link in x.links_of(4, 5):
        link.reset()
        link.rate, link.cut = (None if CONTROL else 250e3 / 3), False
    expect("the log to be copied", lambda: all(x.ping(n).committed_index >= end for n in (4, 5)))
    time.sleep(3)
    x.point_admin([1, 2, 3, 4, 5])
    health, status = x.http(4), x.run("status")[1]
    lacking = lacks(4)
    say(f"replica 4 lacks {lacking} summaries; /health gives {health}; `status` says:")
    say(status[status.index("Replicas:") :])
    misleads = health[0] == 200 and lacking > 0

    for n in (1, 2):
        expect(
            f"replica {n} to be removed",
            lambda: x.run("admin", "remove-replica", n, quiet=False)[0] == 0,
            100,
        )
        x.stop(f"r{n}")
    x.stop("r3", how=signal.SIGKILL)
    x.wipe(3)
    for link in x.links.values():
        link.rate = None
    x.start("r3")
    x.point_admin([3, 4, 5])
    until(lambda: all(x.http(n)[0] == 200 for n in (3, 4, 5)), 15)
    expect("the history", x.history)
    lost = unreadable = 0
    for digest in digests:
        try:
            fetch(digest)
        except RegistryError as error:
            lost, said = lost + 1, error
    for cycle in published:
        try:
            x.admin.setpoints("a001", cycle)
        except RegistryError as error:
            unreadable, said = unreadable + 1, error
    if lost or unreadable:
        say(said)
    line = (
        f"/health gave {health[0]} while the replica lacked {lacking} summaries; after two accepted removals and "
        f"one wipe, {lost} of {len(digests)} acknowledged summaries and {unreadable} of {len(published)} schedules are gone"
    )
    return not (misleads or lost or unreadable), line


main(trial)
