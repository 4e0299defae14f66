"""One battery's gauge is stuck at 999 MWh. That battery must idle, and the area go on with its other stores.

The area has twelve batteries, of which eight are empty. So one row in twelve is bad, where the manual refuses a file for a fifth.
With `--three` it has three, none empty. With `--control` the gauge is stuck at 9999.
With `--upgrade`, 0.6.0 has accepted the file, and the good batteries must still be offered after the upgrade.
"""

import sys
import time

from harness import CONTROL, FLEXGATE, Stuck, main, say, until
from harness.formats import charge_text, iso
from harness.last_release import last_release
from harness.one_area import Site
from harness.plant import battery

UPGRADE = "--upgrade" in sys.argv
HELD = [3, 3, 3] if "--three" in sys.argv else [3] * 4 + [0] * 8


class Upgraded(Site):
    program = last_release("0.6") if UPGRADE else FLEXGATE

    def launch(self, who):
        super().launch(who, (self.program if who == "area" else FLEXGATE,))

    def send(self):
        held = {f"b{n}": mwh for n, mwh in enumerate(HELD)} | {"b0": 9999 if CONTROL else 999}
        self.read_meter()
        name = self.deliver("area", "charge.csv", charge_text(iso(round(self.now(), 3)), held))
        answer = self.ack("area", name, 40)
        return answer

    def idle(self):
        return self.status("area")["warnings"].get("charge.csv", "")


def check():
    x = Upgraded(
        [battery(f"b{n}", 0.3, 4, mwh) for n, mwh in enumerate(HELD)],
        area_config="max_age = { charge_s = 20 }" * (not UPGRADE),
    )
    x.stop("scheduler")
    answer = x.send()
    if UPGRADE:
        time.sleep(2)
        say("0.6.0:", x.idle())
        if answer[0] != 200:
            raise Stuck(f"0.6.0 said {answer}")
        x.stop("area")
        x.program = FLEXGATE
        x.start("area")
        x.expect("its start", lambda: x.view("t").status.incarnation > 1)
        x.wait_for_summary()
        time.sleep(2)
        return "b1 stays idle" not in x.idle(), f"after the upgrade: {x.idle()[:400]}"
    for _ in range(8):
        time.sleep(3)
        answer = x.send()
    has_summary = until(lambda: x.send() and x.has_summary("t"), 15, 3)
    if not has_summary and answer[0] == 200:
        raise Stuck(f"it has no summary: {x.status('area')['uncertified']}")
    return bool(has_summary) and "b1 stays idle" not in x.idle(), (
        f"each file gets {answer}. Once charge_s is over, it has a summary: {bool(has_summary)}; {x.status('area')['uncertified']}; {x.idle()[:400]}"
    )


main(check)
