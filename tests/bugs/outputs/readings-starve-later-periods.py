"""Areas of 150 buses share one core, and their batteries are read every 20 s.

The later periods of `devices.csv` must be back within two minutes of a reading. With `--control` only one reading comes.
"""

import os
import time

from harness import CONTROL, Stuck, main, records, until
from harness.fleet import Fleet
from harness.formats import charge_text, iso, meter_text, rows_if_any, rows_in

AREAS, EVERY_S, WATCH_S = 3, 20, 150


class Machine(Fleet):
    BUSES = "150"

    def read_stores(self, area, share):
        stores = [it for it in rows_in(self.held(area, "devices.csv")) if it["kind"] == "battery"]
        held = {it["id"]: share * float(it["e_mwh"]) * float(it["soc"]) for it in stores}
        self.deliver(area, "charge.csv", charge_text(iso(time.time()), held))

    def periods(self, area):
        return len({it["time"] for it in rows_if_any(self.state(area) / "outputs/devices.csv")})


def check():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
    x = Machine(replicas=1)
    x.generate(AREAS, "--mix=plain", with_ties=False)
    x.add_areas(lambda _: "")
    x.add_scheduler(lambda _: "threads = 1")
    for area in x.areas:
        x.deliver(area, "meter.csv", meter_text(iso(time.time()), *x.planned(area)))
        x.read_stores(area, 1)
    x.start(*x.schedulers, *x.areas)
    x.expect("summaries", lambda: all(map(x.has_summary, x.areas)))
    time.sleep(5)
    cycle = x.gate()
    for area in x.areas:
        if (
            x.expect("a result", lambda: x.results(area).get(cycle)).verdict
            != records.VERDICT_PASSED
        ):
            raise Stuck(f"{area} did not pass")
    if not until(lambda: all(x.status(it)["followed"] == cycle for it in x.areas), 60):
        raise Stuck("the schedule is not followed")

    began, readings = time.time(), 0
    whole, longest = dict.fromkeys(x.areas, began), dict.fromkeys(x.areas, 0)
    while (now := time.time()) < began + WATCH_S:
        if now >= began + EVERY_S * readings and not (CONTROL and readings):
            readings += 1
            for area in x.areas:
                x.read_stores(area, 1 + 0.01 * readings)
        for area in x.areas:
            if x.periods(area) > 1:
                whole[area] = now
            longest[area] = max(longest[area], round(now - whole[area]))
        time.sleep(1)
    warnings = {it: x.status(it).get("warnings") for it in x.areas}
    return max(longest.values()) < 130, (
        f"over {readings} readings, devices.csv had no later periods for up to {longest} s on end; warnings {warnings}"
    )


main(check)
