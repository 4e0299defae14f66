"""Generated areas that share one core, as twelve do on a machine of 32 cores with 380. The clocks are set by FLEXGATE_CLOCK_OFFSET_FILE."""

import os
import random
import time

from harness import FLEXGATE, TOP, Cluster, records
from harness.fleet import after_next
from harness.processes import FEED


class Crowded(Cluster):
    """It starts `lead_s` before the first period, which is in the late morning."""

    STEP_S = 200

    def __init__(self, areas, buses, lead_s):
        self.BUSES, first = buses, after_next()
        self.set_clocks(first - lead_s)
        os.environ["FLEXGATE_CLOCK_OFFSET_FILE"] = str(TOP / "offset")
        super().__init__(areas=areas, with_ties=False, first_start=first, later_periods=40)
        self.forecasts = {
            it: self.redated(self.fleet / "areas" / it / "profiles.csv") for it in self.areas
        }
        self.go_live(schedulers=["scheduler-1"])

    def set_clocks(self, to):
        self.offset = to - time.time()
        (TOP / "offset.new").write_text(str(self.offset))
        (TOP / "offset.new").rename(TOP / "offset")

    def now(self):
        return time.time() + self.offset

    def launch(self, who, **options):
        on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0))), FLEXGATE]
        super().launch(who, on_one_core if self.role(who) == "area" else (), **options)

    def deliver(self, name, file, text, revision=None):
        if name in self.running:
            return FEED.send(self.folder(name) / "input", file, text, revision)
        return super().deliver(name, file, text, revision)

    def weather(self, area, sun, load):
        """Its first forecast, with the sun and wind, and the rest, each times a share from these ranges."""
        draw = random.Random(area)
        header, *lines = self.forecasts[area].splitlines()
        is_sun = lambda name: any(it in name for it in ("sun", "solar", "wind", "pv"))
        shares = [
            draw.uniform(*(sun if is_sun(it) else load if "limit" not in it else (1, 1)))
            for it in header.split(",")[1:]
        ]
        scaled = lambda at, *cells: ",".join(
            [at, *(f"{float(x) * share:.4f}" for x, share in zip(cells, shares))]
        )
        return "\n".join([header, *(scaled(*it.split(",")) for it in lines[:110]), ""])

    def versions(self):
        """Each area's current full summary, or 0."""
        named = {it: self.view(it).status.basis.summary for it in self.areas}
        return {
            area: it.version * (it.quality == records.QUALITY_FULL) for area, it in named.items()
        }

    def pass_gate(self):
        cycle = self.gate()
        for area in self.areas:
            self.result(area, cycle, self.STEP_S)
        self.wait_for_summaries()
        time.sleep(3)
