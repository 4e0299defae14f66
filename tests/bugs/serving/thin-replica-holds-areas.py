"""One follower's whole link thins to 10 Mbit/s each way, but stays up. The other two replicas are quick.

Other areas save 60 MB through those two. Twelve real areas then get a forecast, 15 s before the gate. They need a second or two.
--control cuts that follower off altogether, which should be the worse fault. It needs `unshare`, `tc` and `ss`.
"""

import re
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Stuck, calls, expect, main
from harness.hand import Hand
from harness.shaped import Shaped

MBIT, LEAD_S = 10, 15


class Exchange(Shaped):
    def thin(self, n):
        ways = [("sport", "dst"), ("dport", "src")]
        links = [
            (f"{port} {self.ports[n]} 0xffff", f"{host} 127.0.{n}.0/24") for port, host in ways
        ]
        self.shape(f"{MBIT}mbit", 1 if CONTROL else MBIT * 6250, links)  # A queue of 50 ms.

    def home(self, name):
        """The replica to which a process has sent the most."""
        sent, replicas = Counter(), {port: n for n, port in self.ports.items()}
        for line in subprocess.check_output(["ss", "-tnipOH"], text=True).splitlines():
            count = re.search(r"bytes_acked:(\d+)", line)
            if count and f"pid={self.running[name].pid}," in line:
                sent[replicas.get(int(line.split()[4].split(":")[1]))] += int(count[1])
        return sent.most_common(1)[0][0]


def play(c, hands):
    """One cycle. Returns whether the promise held, and a line."""
    c.stop(*c.real)
    c.wait_healthy()
    before = {it.area: it.last_version.number for it in c.overview().areas}
    c.start(*c.real)
    is_new = lambda it: it.area not in c.real or it.basis.summary.version > before[it.area]
    c.expect("the summaries", lambda: all(map(is_new, c.overview().areas)))
    time.sleep(2)
    leader, homes, view = c.leader(), Counter(map(c.home, c.real)), hands[0].view()
    thin = max((n for n in c.members if n != leader), key=homes.__getitem__)
    quick, cycle = [n for n in c.members if n != thin], view.cycle.number
    work = [(hand, hand.submission(view, 2_000_000), quick[n % 2]) for n, hand in enumerate(hands)]
    c.admin.home = c.members.index(leader)
    c.thin(thin)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda it: it[0].client.at(it[2], "Submit", it[1], 20), work))
    time.sleep(2)
    c.nudge_forecasts()
    time.sleep(LEAD_S)
    serving = c.ping(thin, 2).serving
    frozen = c.ask("Close", calls.CloseRequest(cycle=cycle))
    c.unshape()
    expect("the schedule", lambda: c.ended(cycle), 60)
    if any(it.poll() is not None for it in c.running.values()):
        raise Stuck("a process has exited")
    fallbacks = sum(not frozen.areas[it].basis.HasField("summary") for it in c.real)
    return (
        not fallbacks,
        f"{fallbacks} areas are on fallback in cycle {cycle}, and {homes[thin]} of 12 had called that follower. It says serving={serving}",
    )


def check():
    c = Exchange(8, real=12, hands=30, periods=96)
    c.feed_for(c.first_start)
    c.start(*c.schedulers)
    hands = [Hand(c, area).start() for area in c.hands]
    for _ in range(
        1 if CONTROL else 3
    ):  # The follower may lag for a moment, and so send its clients away.
        holds, line = play(c, hands)
        if not holds:
            break
    return holds, line


main(check)
