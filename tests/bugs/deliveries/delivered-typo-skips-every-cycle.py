"""N4: if a file is refused, the last good one stays in force.

An administrator sends an `outages.csv` with a mistyped row by `DeliverInputs`. The control sends the same
file to a scheduler, by `PUT`. The schedulers close a gate every 2 s, and have 4 s to publish.
"""

import time
from contextlib import suppress

from harness import CONTROL, Failed, main, say
from harness.two_lines import NO_OUTAGES, TwoLines
from harness.waiting import expect

TYPO = NO_OUTAGES + "branch,22,,\n"


def check():
    c = TwoLines("[clock]\ncycle_s = 2\npublish_within_s = 4\n")
    c.expect("a schedule", lambda: c.overview().last_ended.HasField("schedule"))
    if CONTROL:
        say("PUT:", *c.put("scheduler-1", "outages.csv", TYPO, 10))
    else:
        with suppress(Failed):
            say("acknowledged as version", c.deliver_inputs("outages.csv", TYPO, time.time()))
    first = c.cycle().number + 1
    expect("four more cycles", lambda: c.cycle().number >= first + 4, 60)
    skipped = [n for n in range(first, first + 4) if not c.ended(n).HasField("schedule")]
    return (
        not skipped,
        f"{len(skipped)} of the next 4 cycles were skipped. Alarms: {list(c.ping(1).scheduler_alarms)}",
    )


main(check)
