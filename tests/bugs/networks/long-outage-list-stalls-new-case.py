"""With a year's daily outages in force, a new case takes very long to judge, twice, and the gate waits for the second time.

The control delivers the same case and the same list, in the other order.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Stuck, iso, main, say, unix
from harness.capped import Capped, lattice

BRANCHES, DAYS, DEADLINE_S = 350, 365, 20


def check():
    case = lattice(21, 400)[0]
    it = Capped(
        periods=96, case=case, clock=f"[clock]\npublish_within_s = {DEADLINE_S}\n", threads=1
    )
    start = unix(it.cycle().start)
    spans = [f"{iso(at)},{iso(at + 7200)}" for at in (start + 86400 * (n + 2) for n in range(DAYS))]
    rows = (f"branch,{n + 1},{span}\n" for n in range(BRANCHES) for span in spans)
    outages = "element,row,from,until\n" + "".join(rows)

    def deliver_case():
        began, text = time.time(), case.replace(" 400 ", " 401 ", 1)
        with ThreadPoolExecutor() as pool:
            replies = list(
                pool.map(lambda name: it.put(name, "transmission.m", text, 300)[0], it.schedulers)
            )
        say(f"one rating changes: PUT gave {replies} after {time.time() - began:.0f} s")
        if not {200, 202} & set(replies):
            raise Stuck("the case was not accepted")

    def gate():
        began, ended = time.time(), it.try_gate(DEADLINE_S + 10)[1]
        is_published = bool(ended and ended.HasField("schedule"))
        return (
            is_published,
            f"{'published' if is_published else 'skipped'} after {time.time() - began:.0f} s",
        )

    if CONTROL:
        deliver_case()
    began, reply = time.time(), it.put("scheduler-1", "outages.csv", outages, 30)
    say(
        f"{BRANCHES * DAYS} rows, {len(outages) / 1e6:.1f} MB: {reply} in {time.time() - began:.1f} s"
    )
    if reply[0] == 422:
        return True, "the list was refused"
    if reply[0] != 200 or not gate()[0]:
        raise Stuck("the list alone got no schedule")
    if not CONTROL:
        deliver_case()
    is_published, line = gate()
    say("health:", [it.health(name) for name in it.schedulers])
    return is_published, f"the cycle after the new case was {line}"


main(check)
