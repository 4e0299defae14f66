"""A schedule that calls itself secure keeps every branch within rateC after each contingency.

No fault, and the default deadline of 120 s. A town of 60 MW hangs on two circuits of 50 MVA, and an area there exports
to secure them. After the gate, four small areas withdraw one after another, each during a solve, and then that area.
With --control only three go before it.
"""

from harness import CONTROL, calls, main, say, unix, until
from harness.grids import branch, bus, case, generator
from harness.hand import Hand
from harness.linked import Linked
from harness.registry import Registry


def check():
    x = Linked(hands=6, periods=96, clock="[clock]\ncycle_s = 600")
    others = range(3, 400)
    buses = [bus(1, kind=3), bus(2, 60), *(bus(n, 1, 0.2) for n in others)]
    lines = [branch(1, 2, 0.02, 50)] * 2 + [branch(1, n, 0.02, 50) for n in others]
    x.deliver("scheduler-1", "transmission.m", case(buses, [generator(1, 900, 500)], lines, [20]))
    trips = "contingency,element,row\none,branch,1\nother,branch,2\n"
    x.deliver("scheduler-1", "contingencies.csv", trips)
    places = "".join(f"{it},{n}\n" for n, it in enumerate(x.hands, 2))
    x.deliver("scheduler-1", "interfaces.csv", "area,bus\n" + places)
    config = x.folder("scheduler-1") / "config.toml"
    config.write_text('outputs = "outputs"\n' + config.read_text())
    x.start("scheduler-1")
    helper, *small = (Hand(x, it).start() for it in x.hands)
    x.expect("the inputs", lambda: x.ask("ReadInputs", calls.ReadInputsRequest()).version)
    for it in small:
        it.client.call("Submit", it.submission())
    helper.client.call("Submit", helper.submission(box=(-15, 16.4, -1, 1)))
    cycle = x.cycle().number
    freeze = lambda: x.ask("Close", calls.CloseRequest(cycle=cycle))
    withdraw = lambda it: it.client.call(
        "Withdraw", calls.WithdrawRequest(stamp=it.stamp(), cause="new forecast")
    )
    freeze()
    last = 3 if CONTROL else 4
    for n, it in enumerate(small[: last + 1]):
        until(lambda n=n: freeze().refreezes >= n, 30, 0.01)
        withdraw(helper if n == last else it)
    ended = x.expect("the cycle to end", lambda: x.ended(cycle))
    files = x.outputs("scheduler-1", cycle)
    told = Registry.client(x).setpoints(helper.area, cycle)
    mw, took = 60 + told.periods[0].p_mw, unix(ended.at) - unix(ended.cycle.closed_at)
    say(files["alarms"])
    return mw < 50 or bool(files["security"]["unsecured"]), (
        f"published {took:.0f} s after the gate. By its own setpoints either trip leaves {mw:.1f} MW"
        f" on a circuit of 50 MVA, and it says: {files['security']['statement']}"
    )


main(check)
