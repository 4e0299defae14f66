"""Promise 3: the gate waits for no area, and input that changes after it only puts its own area on fallback.

No fault. After the gate, each area gets one new forecast, one area every 0.8 s: the pace of 380 areas that are each
updated every five minutes. The grid has 3,000 buses. To be short, it has 24 real areas and a deadline of 15 s.
--full keeps the default 120 s, with 160 areas played through the API. In the control, all forecasts come together.
"""

import sys
import threading
import time

from harness import CONTROL, Cluster, calls, main, records, unix, until
from harness.grids import tree
from harness.hand import Hand
from harness.linked import Linked

FULL = "--full" in sys.argv


def new_forecast(x, area):
    header, *lines = x.held(area, "profiles.csv").splitlines()
    cells = (it.split(",") for it in lines)
    scaled = (",".join([at, *(f"{float(it) * 0.98:.5f}" for it in rest)]) for at, *rest in cells)
    x.deliver(area, "profiles.csv", "\n".join([header, *scaled, ""]))


def real_areas():
    clock = "[clock]\ncycle_s = 600\npublish_within_s = 15"
    x = Cluster(24, False, clock, form=["--periods", 48])
    x.STEP_S = 120
    x.deliver("scheduler-1", "transmission.m", tree(3000))
    x.go_live(["scheduler-1"])
    return x, x.areas, lambda area: new_forecast(x, area)


def played_areas():
    x = Linked(hands=160, periods=96, clock="[clock]\ncycle_s = 600")
    x.deliver("scheduler-1", "transmission.m", tree(3000))
    x.start("scheduler-1")
    hands = {it: Hand(x, it).start() for it in x.hands}
    for it in hands.values():
        it.client.call("Submit", it.submission())

    def stay_heard():
        while True:
            for it in hands.values():
                until(it.view, 1)
                time.sleep(0.1)

    threading.Thread(target=stay_heard, daemon=True).start()
    withdrawal = lambda area: calls.WithdrawRequest(stamp=hands[area].stamp(), cause="new forecast")
    return x, x.hands, lambda area: hands[area].client.call("Withdraw", withdrawal(area))


def check():
    x, areas, change = played_areas() if FULL else real_areas()
    x.expect("the inputs", lambda: x.ask("ReadInputs", calls.ReadInputsRequest()).version)
    cycle = x.close()
    for area in areas[:-2]:
        change(area)
        time.sleep(0 if CONTROL or x.ended(cycle) else 0.8)
    ended = x.expect("the cycle to end", lambda: x.ended(cycle))
    span = calls.Span(first_cycle=cycle, last_cycle=cycle, limit=10000)
    events = x.ask("ListEvents", calls.ListEventsRequest(span=span)).items
    refused = sum(it.kind == records.EVENT_KIND_REFROZEN for it in events)
    has_schedule, took = ended.HasField("schedule"), unix(ended.at) - unix(ended.cycle.closed_at)
    return has_schedule, (
        f"the registry refused {refused} finished schedules as refrozen, and {took:.0f} s after its gate"
        f" cycle {cycle} was {'published' if has_schedule else 'skipped for every area'}"
    )


main(check)
