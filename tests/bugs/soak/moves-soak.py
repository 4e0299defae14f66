"""Drains, moves and pauses lose no document that got 202, though none is sent twice, and no disk is lost.

Its argument is a seed. A pool of three gets a list every 0.4 s, at any machine. After each step the feed pauses,
and both copies must come to have the last list that got 200 or 202. With no pause of a machine, no gap may show.
"""

import itertools
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import main, say, until
from harness.pooled import homes, in_force, put, running

AREA, STEPS = "a001", 12


def check():
    chance, numbers = random.Random(sys.argv[1]), itertools.count(1)
    pool, follower = running(areas=1, buses="30")
    text = lambda number: "id\n" + "\n" * number
    faults, codes = [], []

    def drain(machine):
        pool.pool(machine, "drain", machine, *["--empty"] * chance.randrange(2))
        pool.pool(machine, "resume", machine)

    def pause(machine):
        pool.send(machine, signal.SIGSTOP)
        time.sleep(chance.uniform(2, 14))
        pool.send(machine, signal.SIGCONT)

    def move(machine):
        pool.pool(machine, "move", AREA, machine)

    def feed(is_over, answers):
        with ThreadPoolExecutor(64) as senders:
            while not is_over.wait(0.4):
                number = next(numbers)
                machine = pool.machines[number % 3]
                name = f"outages@{number}.csv"
                answers[number] = senders.submit(put, pool, machine, AREA, name, text(number))

    for _ in range(STEPS):
        step, machine = chance.choice([drain, pause, move]), chance.choice(pool.machines)
        is_over, answers, gaps = threading.Event(), {}, len(follower.gaps)
        feeder = threading.Thread(target=feed, args=[is_over, answers], daemon=True)
        feeder.start()
        time.sleep(1)
        step(machine)
        is_over.set()
        feeder.join()
        codes += [it.result()[0] for it in answers.values()]
        last = max(n for n, it in answers.items() if it.result()[0] in (200, 202))
        pool.expect("every machine", lambda: all(map(pool.is_settled, pool.machines)))
        has = lambda it: in_force(pool, it, AREA, "outages.csv").count("\n") > last
        if not until(lambda: all(map(has, homes(pool, AREA)[:2])), 30):
            faults.append(f"{step.__name__} {machine} lost list {last}")
        if step != pause and len(follower.gaps) > gaps:
            faults.append(f"{step.__name__} {machine} left a gap")
        say(step.__name__, machine, last)
    return not faults, f"{codes.count(202)} of {len(codes)} lists got 202; faults: {faults}"


main(check)
