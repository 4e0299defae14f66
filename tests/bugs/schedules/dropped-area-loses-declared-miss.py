"""An area on fallback gets room "by the miss that it last declared for the running period".

An area that imports a net 5 MW has declared that it may miss by 20. It shares a pocket of 130 MW, behind a line of
100 MVA. Its summary needs a supply voltage that its bus may not have, so the scheduler puts it on fallback.
With `--control` it sends no summary, and is on the same fallback for that reason.
"""

import time

from harness.api import calls, records
from harness.formats import iso
from harness.played import Played, bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, Stuck, main, say
from harness.secure_exchange import case_text

MISS_MW, RATING = 20, 100
CASE = grid(
    [bus(1, kind=3), bus(2, 125)],
    [plant(1, 900), plant(2, 80)],
    [line(1, 2, 0.02, RATING)],
    [20, 90],
)


def check():
    x = Played()
    x.add("a", (5, 0), errors=(0, 0.1), supply=(1.07, 1.1))
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": "area,bus\na,2\n"})
    hand, base = x.hands["a"], records.Exchange(p_mw=5)
    request = calls.DeclareRequest(
        stamp=hand.stamp(),
        fallback=records.Fallback(base=base, metered_at=iso(int(time.time()) + 1)),
        whole=True,
        metering=calls.Metering(drift_mva=MISS_MW),
    )
    hand.client.call("Declare", request)
    if not CONTROL:
        x.submit("a", steady(5, miss_mw=MISS_MW))
    time.sleep(2)
    files = x.schedule()
    if x.admin.setpoints("a", files["cycle"]).basis.HasField("summary"):
        raise Stuck("the area is not on fallback")
    exact, missed = (loadings(CASE, files, {2: mw})[0] / RATING for mw in (0, MISS_MW))
    say(files["ending"], files["alarms"])
    return (
        missed <= 1.002,
        f"the line is at {exact:.1%}, and at {missed:.1%} with the declared miss; alarms about room: {[it for it in files['alarms'] if 'room' in it]}",
    )


main(check)
