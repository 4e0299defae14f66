"""With every branch's outage listed, a heavily overloaded day gets no schedule, and its solve can't be stopped.

The control has the same overloaded day with no contingencies, and then an ordinary day with them.
"""

import time

from harness import CONTROL, Stuck, iso, main, say, unix
from harness.capped import Capped, lattice

NAME = "scheduler-1"
SIDE, THREADS, DEADLINE_S = 31, 3, 120


def check():
    clock = f"[clock]\npublish_within_s = {DEADLINE_S}\n"
    it = Capped(periods=96, schedulers=1, case=lattice(SIDE, 60)[0], clock=clock, threads=THREADS)
    start = unix(it.cycle().start)

    def cycle(load, contingencies):
        files = {
            "profiles.csv": "time,load\n"
            + "".join(f"{iso(start + 900 * n)},{load}\n" for n in range(200)),
            "contingencies.csv": "contingency,element,row\n" + contingencies,
        }
        for file, text in files.items():
            if (reply := it.put(NAME, file, text, 30))[0] != 200:
                raise Stuck(f"{file} got {reply}")
        it.submit(it.hands[0])
        began = time.time()
        ended = it.try_gate(DEADLINE_S + 10)[1]
        is_published = bool(ended and ended.HasField("schedule"))
        alarms = [text[:50] for text in ended.schedule.alarms] if ended else []
        say(
            f"load {load}, {contingencies!r}: published {is_published} after {time.time() - began:.0f} s",
            alarms,
        )
        return is_published

    if CONTROL:
        return cycle(2, "") and cycle(1, "*,branch,*\n"), "each half of the trigger was tried alone"
    if cycle(2, "*,branch,*\n"):
        return True, "the overloaded day got a schedule"
    before = it.cpu_s(NAME)
    time.sleep(30)
    used = it.cpu_s(NAME) - before
    return (
        False,
        f"the cycle was skipped, and its solve took {used:.0f} s of CPU in the next 30 s, with {it.peak_mb(NAME, 'VmRSS')} MB",
    )


main(check)
