"""A pause costs no right answer: the registry gets the feeder that the plant reported last.

An area is paused. Its tie switches, and that PUT times out. The tie switches back, and that file comes
by the folder. The area wakes. With --puts there are four switches, each by a PUT that times out, and
the last is sent again after the pause. With --control the area is not paused.
"""

import signal
import sys
import time

from harness import CONTROL, iso, main, unix, until
from harness.linked import Linked


class Exchange(Linked):
    def configure(self, name, head, identity=None, addresses=None):
        super().configure(name, self.listeners(name) + head, identity, addresses)


def check():
    c, by_put = Exchange(real=2), "--puts" in sys.argv
    c.feed_for(unix(c.cycle().start))
    tie, has_summaries = (
        lambda: c.view("a001").ties["t001"],
        lambda: all(map(c.has_summary, c.real)),
    )
    c.start(*c.real)
    c.expect("summaries", has_summaries)
    home, away, answers = tie().feeder, tie().neighbour, []
    if not CONTROL:
        c.send("a001", signal.SIGSTOP)
    for feeder in [away, home] * (1 + by_put):
        time.sleep(1)
        text = f"time,tie,feeder\n{iso(round(time.time(), 3))},t001,{feeder}\n"
        if by_put or feeder == away:
            answers.append(c.put("a001", "ties.csv", text, 1)[0])
        else:
            c.deliver("a001", "ties.csv", text)
    c.send("a001", signal.SIGCONT)
    time.sleep(3)
    if by_put:
        answers.append(c.put("a001", "ties.csv", text, 5))
    holds = until(lambda: tie().feeder == home and not tie().disputed and has_summaries(), 8)
    return bool(holds), (
        f"{home} feeds the tie, and the registry says {tie().feeder}; disputed: {tie().disputed};"
        f" summaries: {has_summaries()}; PUTs: {answers}; alarm: {c.status('a001')['alarm']}"
    )


main(check)
