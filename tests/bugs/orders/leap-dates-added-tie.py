"""docs/promises.md: a clock's jump costs nothing once it is put right, and a switch in order moves its section (G26).

An administrator adds a tie while the replicas' clocks are a day fast. They are put right. A rightly dated switch then
disputes the tie, and so does each later one, so neither neighbour can save a summary until that day has passed.
With --control the tie is added before the clocks leap.
"""

import random
import time

from harness import CONTROL, Failed, calls, iso, main, unix
from harness.fleet import after_next
from harness.hand import Hand, enrol
from harness.registry import PlainRegistry
from harness.shims import right_clocks, shift_clock

DAY_S = 86400


def check():
    x = PlainRegistry(["--start", iso(after_next())], prepare=right_clocks)
    for area in "ab":
        enrol(x, area, 1, 0, 20)
    hands = {it: Hand(x, it).start() for it in "ab"}
    add = lambda: x.ask("AddTie", calls.AddTieRequest(tie="t", feeder="a", neighbour="b"))

    def set_clocks(ahead_s):
        for n in x.members:
            shift_clock(x, n, ahead_s)

        def is_stamped_so():
            hands["a"].start()
            stamp = unix(x.view("a").status.changed_at)
            return abs(stamp - time.time() - ahead_s) < 5

        for hands["a"].client.home in range(3):
            x.expect("the replicas' time", is_stamped_so)

    if CONTROL:
        add()
    set_clocks(DAY_S)
    if not CONTROL:
        add()
    set_clocks(0)
    disputes = []
    for feeder in "ba":
        time.sleep(1.1)  # So that each has a later date.
        tie = x.view(feeder).ties["t"]
        switch = calls.SwitchRequest(
            tie="t",
            feeder=feeder,
            revision=tie.revision,
            token=random.getrandbits(60),
            at=iso(time.time()),
        )
        hands[feeder].client.call("Switch", switch)
        disputes.append(x.view(feeder).ties["t"].disputed)
    try:
        hands["a"].client.call("Submit", hands["a"].submission())
        saved = "is saved"
    except Failed as failed:
        saved = f"is refused: {failed}"
    return not any(
        disputes
    ), f"after each of two right switches, disputed: {disputes}. A summary {saved}"


main(check)
