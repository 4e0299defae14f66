#!/usr/bin/env python3
"""An area feeds a section for which it has declared no load, so its neighbour's figure stands in. The neighbour declares another.

A client follows the fleet with `changed_only`. --control has the area itself declare the new figure.
"""

import time

from by_hand import ByHand
from lib import CONTROL, Cluster, calls, iso, main, records


def check():
    cluster = Cluster()
    feeder, neighbour = [ByHand(cluster, it) for it in cluster.areas]

    def declare(hand, **sections):
        hand.counter += 1
        sections = {tie: records.Exchange(p_mw=mw) for tie, mw in sections.items()}
        fallback = records.Fallback(
            base=records.Exchange(p_mw=2), sections=sections, metered_at=iso(time.time())
        )
        stamp = calls.Stamp(area=hand.area, incarnation=hand.incarnation, counter=hand.counter)
        hand.client.call(
            "Declare",
            calls.DeclareRequest(
                stamp=stamp, fallback=fallback, ties_revision=cluster.view(hand.area).ties_revision
            ),
            calls.Done,
        )

    declare(feeder)
    declare(neighbour, t001=0.5)
    seen = cluster.admin.overview()
    declare(feeder if CONTROL else neighbour, t001=3.0)
    news = cluster.admin.call(
        "WatchFleet",
        calls.WatchFleetRequest(after=seen.revision, wait_ms=2000, changed_only=True),
        records.Overview,
    )
    known = {it.area: it.fallback.p_mw for it in [*seen.areas, *news.areas]}[feeder.area]
    now = cluster.fallback(feeder.area)
    return (
        known == now,
        f"{feeder.area}'s fallback is {now} MW, and a client that follows the changes has {known} MW",
    )


main(check)
