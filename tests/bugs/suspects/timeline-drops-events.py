#!/usr/bin/env python3
"""An area withdraws its summary, and then has over 10,000 more events in the same cycle, within its quota of writes.

The Python client is asked for that cycle's timeline. --control has 3,000.
"""

from by_hand import ByHand
from lib import CONTROL, Cluster, RegistryError, calls, main, records


def check():
    cluster = Cluster(with_ties=False)
    area = cluster.areas[0]
    hand = ByHand(cluster, area)
    stamp = lambda counter: calls.Stamp(area=area, incarnation=hand.incarnation, counter=counter)
    hand.client.call(
        "Withdraw", calls.WithdrawRequest(stamp=stamp(1), cause="the one that matters"), calls.Done
    )
    for counter in range(2, 100 if CONTROL else 330):
        alarms = {f"{counter}-{n}": "x" for n in range(16)}
        hand.client.call(
            "SetAlarms", calls.SetAlarmsRequest(stamp=stamp(counter), alarms=alarms), calls.Done
        )
    try:
        events = cluster.admin.timeline(area, 1)
    except RegistryError as error:
        return True, f"the client says that it can't give the whole timeline: {error}"
    has_it = any(it.kind == records.EVENT_KIND_WITHDREW for it in events)
    return (
        has_it,
        f"the timeline has {len(events)} events from revision {events[0].revision}, {'with' if has_it else 'without'} the acknowledged withdrawal",
    )


main(check)
