"""An outage starts and ends while the copies are cut apart. The successor then has no outputs.

Its own list is true, and its gateway says so every 10 s. `--control` leaves out the cut.
"""

from harness.gateway_pair import Pair
from harness.script import CONTROL, main, say
from harness.waiting import until


def outages(pair, machine):
    read = pair.status(f"{machine}/t").get("points", {}).get("outage", {})
    return [{"id": name} for name, is_out in read.items() if is_out]


def check():
    pair = Pair({10: ("outage", "shed", False)})
    pair.run_first_period(pair.a, pair.b)
    first = pair.b.shown("incarnation")
    if not CONTROL:
        pair.links.cut("a", "b")
    for is_out in True, False:
        pair.scada.set(10, is_out)
        row = [{"id": "shed"}] * is_out
        pair.expect("the move", lambda row=row: outages(pair, "a") == row)
        pair.wait_for_summaries()
    pair.halt("a")
    pair.stop("gateway-a")
    pair.expect("a takeover", lambda: (pair.b.shown("incarnation") or 0) > first)
    if until(lambda: pair.b.given() is not None and pair.has_summary("t"), 30):
        return True, "the successor has outputs and a summary"
    say(pair.status("b/t"))
    return False, (
        f"30 s after the takeover, with the true list {outages(pair, 'b')} and a valid point, "
        f"outputs={pair.b.given()} summary={pair.has_summary('t')} ({pair.b.flags()})"
    )


main(check)
