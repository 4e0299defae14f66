"""Piles up faults that leave a connected, running majority, holds them, and demands that a summary is saved and read.

    liveness.py [--replicas 5] [--seconds 90] [--seed 1] [--members]

Clients can reach every replica. It prints each set of faults under which nothing was saved for 8 s.
"""

import argparse
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import Failed, calls, expect, main
from harness.hand import Hand
from harness.linked import Linked

parser = argparse.ArgumentParser()
parser.add_argument("--replicas", type=int, default=5)
parser.add_argument("--seconds", type=float, default=90)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument(
    "--members", action="store_true", help="also remove the leader, or another, and add it again"
)
ARGS = parser.parse_args()


def check():
    c, r = (
        Linked(replicas=ARGS.replicas, hands=ARGS.replicas, slow_disks=True),
        random.Random(ARGS.seed),
    )
    everyone = list(c.members)
    hands = {n: Hand(c, area).start() for n, area in zip(everyone, c.hands)}
    view, pool = hands[1].view(), ThreadPoolExecutor(200)

    def probe(n):
        with suppress(Failed):
            try:
                hands[n].client.at(n, "Submit", hands[n].submission(view), 4)
            except Failed as failed:
                if (
                    failed.kind != "refused"
                ):  # One that a later probe overtook has been through the log too.
                    raise
            return hands[n].client.at(n, "Watch", calls.WatchRequest(area=hands[n].area), 4)

    def served_after(patience_s):
        began, served = time.monotonic(), threading.Event()

        def keep_probing(n):
            while not served.is_set() and time.monotonic() - began < patience_s:
                pool.submit(lambda: probe(n) and served.set())
                served.wait(0.3)

        [pool.submit(keep_probing, n) for n in everyone]
        return time.monotonic() - began if served.wait(patience_s) else None

    def remove(n):
        with suppress(Failed):
            c.admin.call("RemoveReplica", calls.RemoveReplicaRequest(id=n), patience_s=0.3)

    began, waits, stalls = time.monotonic(), [], 0
    while time.monotonic() - began < ARGS.seconds:
        c.wait_healthy()
        leader, told, paused, removing = c.leader(), [], set(), None
        size = len(everyone) // 2 + 1
        core = r.sample(
            [n for n in everyone if n != leader] if r.random() < 0.7 else everyone, size
        )
        outside = [n for n in everyone if n not in core]
        for _ in range(r.randint(1, 6)):
            n = r.choice(outside)
            some = r.sample([m for m in everyone if m != n], r.randint(1, len(everyone) - 1))
            kind = r.choice(
                [
                    "cut",
                    "cut",
                    "mute",
                    "deaf",
                    "no-dial",
                    "no-answer",
                    "pause",
                    "kill",
                    "term",
                    "restart",
                    "slow",
                    "write",
                    "blip",
                    "disk",
                    "disk",
                ]
                + ["remove"] * 4 * ARGS.members
            )
            if kind == "cut":
                c.links.cut([n], some)
            elif kind in ("mute", "deaf"):
                c.links.mute(*([[n], some] if kind == "mute" else [some, [n]]))
            elif kind in ("no-dial", "no-answer"):
                c.links.set(
                    [(n, m) if kind == "no-dial" else (m, n) for m in some], out=False, back=False
                )
            elif kind == "slow":
                c.links.set(
                    [p for m in some for p in ((n, m), (m, n))],
                    delay=r.choice([0.1, 0.2, 0.3, 0.34, 0.5]),
                )
            elif kind == "pause" and n in c.running:
                c.send(n, signal.SIGSTOP), paused.add(n)
            elif kind in ("kill", "term", "restart"):
                (
                    c.stop(
                        n,
                        how=signal.SIGTERM
                        if kind == "term" and n not in paused
                        else signal.SIGKILL,
                    ),
                    paused.discard(n),
                )
                if kind == "restart":
                    c.start(n)
            elif kind == "disk":
                c.slow_disk([n], some := r.choice([300, 1000, 99999]))
            elif kind == "write":
                [pool.submit(probe, m) for m in everyone]
            elif kind == "blip":
                n, some = r.choice(core), round(r.uniform(0.2, 0.9), 2)
                c.send(n, signal.SIGSTOP), time.sleep(some), c.send(n, signal.SIGCONT)
            elif kind == "remove" and not removing:
                removing = pool.submit(remove, n)
                time.sleep(r.uniform(0, 0.02))
            gap = r.choice([0, 0, 0.01, 0.1, 0.33, 0.4])
            told.append(f"{kind} {n} {some} +{gap}")
            time.sleep(gap)
        time.sleep(r.choice([0, 0.4]))
        wait = served_after(8)
        waits.append(wait or 8)
        if wait is None or wait > 3:
            stalls += wait is None
            states = [
                f"{n}: "
                + "/".join(
                    map(
                        str, (it.serving, it.leader, it.term, it.last_log_index, it.committed_index)
                    )
                )
                for n in everyone
                for it in [c.ping(n, 0.2)]
            ]
            print(f"waited {wait}; leader was {leader}, core {core}; {told}; {states}", flush=True)
        c.links.heal(True)
        c.slow_disk(everyone, 0)
        [c.send(n, signal.SIGCONT) for n in paused]
        for n, process in list(c.running.items()):
            if process.poll() is not None:
                print(f"replica {n} exited after {told}: {c.log(n)[-800:]}", flush=True)
                stalls += 1
                del c.running[n]
        c.start(*[n for n in everyone if n not in c.running])
        if removing:
            removing.result()
            for n in outside:
                address = next(
                    (m.address for m in c.ping(c.leader()).members if m.id == n), c.address(n)
                )
                expect(
                    f"replica {n} to be added again after {told}",
                    lambda: c.admin.call(
                        "AddReplica", calls.AddReplicaRequest(id=n, address=address), attempt_s=12
                    ),
                    40,
                )
    waits.sort()
    return (
        not stalls,
        f"{stalls} stalls in {len(waits)} sets of faults; median wait {waits[len(waits) // 2]:.2f} s, longest {waits[-1]:.1f} s",
    )


main(check)
