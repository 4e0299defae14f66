"""Promise 3, and docs/api.md's limits on what an area may send: one area's figures can cost only that area its summary.

An area that is enrolled for 20 MW declares a `drift_mva` of 1e300, and saves no summary. No schedule can then be published.
Holding the area, and revoking it, don't help. With --control it declares 0.1. It holds if the declaration is refused, too.
"""

import time

from harness import CONTROL, Failed, calls, iso, main, records, say
from harness.capped import Capped


def check():
    x = Capped(areas=3)
    odd, *others = x.hands
    fallback = records.Fallback(base=records.Exchange(p_mw=1), metered_at=iso(time.time()))
    metering = calls.Metering(drift_mva=0.1 if CONTROL else 1e300)
    try:
        odd.client.call(
            "Declare",
            calls.DeclareRequest(
                stamp=odd.stamp(), whole=True, fallback=fallback, metering=metering
            ),
        )
    except Failed as failed:
        say(failed)
    missed, alarms = [], []
    for order in None, "hold", "revoke":
        if order:
            x.flexgate(
                "admin",
                order,
                *([odd.area] if order == "hold" else [f"area:{odd.area}", "--ca", "ca"]),
                "--note",
                "it stops the gate",
            )
        for hand in others:
            x.submit(hand)
        cycle, ended = x.try_gate(15)
        if ended:
            break
        missed.append(f"cycle {cycle}" + f" (after `{order}`)" * bool(order))
        alarms = list(x.ping(x.leader()).scheduler_alarms)
        x.flexgate("admin", "skip", cycle, "--note", "it has no schedule")
    if not missed:
        return (
            ended.schedule.on_fallback == 1,
            f"cycle {cycle} is published, with {ended.schedule.on_fallback} of 3 areas on fallback",
        )
    return (
        False,
        f"no schedule came in 15 s for {', '.join(missed)}. The alarm names no area: {alarms[:1]}",
    )


main(check)
