"""A revision's parts have "up to 19 digits each" (docs/deliveries.md), and a change with no revision "takes the next amendment" (docs/api.md).

A list stands under the highest amendment. An administrator then delivers it through the API with no revision. The registry
gives it an amendment of 20 digits, which none of the project's programs can read back, so no scheduler gets the inputs.
With --control the amendment is one lower. It holds if the second delivery is refused, too.
"""

import time

from harness import CONTROL, Failed, Stuck, calls, iso, main, say, until
from harness.linked import Linked

HEADER = "element,row,from,until"


def check():
    c = Linked(hands=2)
    c.start(*c.schedulers)
    c.gate()
    name = c.deliver(
        "scheduler-1", "outages.csv", f"{HEADER}\n", revision=f"7.{10**19 - 1 - CONTROL}"
    )
    if (answer := c.ack("scheduler-1", name))[0] not in (200, 422):
        raise Stuck(f"{name} got {answer}")
    inputs = lambda: c.admin.call("ReadInputs", calls.ReadInputsRequest())
    change = calls.FileChange(content=f"{HEADER},note_why\n".encode(), dated=iso(time.time()))
    try:
        c.admin.call(
            "DeliverInputs",
            calls.DeliverInputsRequest(previous=inputs().version, changes={"outages.csv": change}),
        )
    except Failed as failed:
        say(failed)
    cycle = c.close()
    if until(lambda: c.ended(cycle), 30):
        return True, f"cycle {cycle} has its schedule"
    c.stop(*c.schedulers)
    c.start(*c.schedulers)
    name = c.deliver("scheduler-1", "outages.csv", f"{HEADER}\n", revision=8)
    answer = c.ack("scheduler-1", name, 10)
    after = "one came" if until(lambda: c.ended(cycle), 10) else "there is still none"
    return False, (
        f"cycle {cycle} had no schedule for 30 s, with outages.csv at revision {inputs().files['outages.csv'].revision}."
        f" After a restart of both schedulers and {name} ({answer}), {after}."
        f" `flexgate inputs` says: {c.run('inputs')[1][-200:]}"
    )


main(check)
