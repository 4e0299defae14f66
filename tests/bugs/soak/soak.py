"""Load and random faults on a real exchange, and then `checker.py` on what the clients recorded.

    soak.py [--replicas 5] [--seconds 90] [--seed 1] [--faults kill,pause,...] [--members]

It exits 1 if the record breaks a promise. KEEP=1 keeps the folder.
"""

import argparse
import fcntl
import hashlib
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress

import checker
from harness import CLEANUP, Failed, Stuck, calls, iso, main, records, unix, until
from harness.api import Caller
from harness.hand import Hand
from harness.linked import Linked

parser = argparse.ArgumentParser()
parser.add_argument("--replicas", type=int, default=3)
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument(
    "--faults",
    default="kill,term,pause,mute,deaf,isolate,pairs,dial,wipe,rollback,tear,power,slow,stutter,lag,snapshot,disk,scheduler,area",
)
parser.add_argument("--members", action="store_true", help="also add and remove replicas")
parser.add_argument("--hands", type=int, default=10)
parser.add_argument("--real", type=int, default=3)
parser.add_argument("--gate-s", type=float, default=0.5)
parser.add_argument(
    "--burst", action="store_true", help="every API area is busy, with large summaries"
)
parser.add_argument(
    "--power-cuts",
    action="store_true",
    help="a kill drops unsynced writes; needs root, and `unshare -m`",
)
parser.add_argument("--control", action="store_true", help="no faults")
ARGS = parser.parse_args()
now = time.monotonic


class OwnDisks(Linked):
    """Each replica's state is on a loop-mounted ext4 of its own, which a kill shuts down with nothing flushed."""

    def state(self, who):
        return self.folder(who) / ("disk/state" if isinstance(who, int) else "state")

    def configure_replica(self, n, others):
        super().configure_replica(n, others)
        home = self.folder(n)
        config = (home / "config.toml").read_text()
        (home / "config.toml").write_text("reserve_mb = 20\n" + config)
        if not (home / "image").exists():
            run = "truncate -s 700M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk"
            subprocess.run(run, shell=True, cwd=home, check=True)
            CLEANUP.callback(
                lambda: (
                    self.stop(n),
                    subprocess.run("umount disk; rm image", shell=True, cwd=home),
                )
            )

    def stop(self, *names, how=signal.SIGKILL):
        replicas = [n for n in names if n in self.running and isinstance(n, int)]
        super().stop(*names, how=how)
        for who in replicas:
            home = self.folder(who)
            disk = os.open(home / "disk", os.O_RDONLY)
            fcntl.ioctl(
                disk, 0x8004587D, struct.pack("I", 2)
            )  # EXT4_IOC_SHUTDOWN, with no flush of the journal.
            os.close(disk)
            subprocess.run(
                "umount disk && mount -o loop image disk", shell=True, cwd=home, check=True
            )


class Soak:
    def __init__(self):
        clock = f"[clock]\ncycle_s = {max(1, round(ARGS.gate_s))}" if ARGS.gate_s >= 1 else ""
        self.c = c = (OwnDisks if ARGS.power_cuts else Linked)(
            ARGS.replicas,
            ARGS.real,
            ARGS.hands,
            clock=clock,
            rows_wanted=900,
            spare=6 * ARGS.members,
            slow_disks=True,
        )
        self.random, self.ops, self.notes, self.problems = random.Random(ARGS.seed), [], [], []
        self.over, self.began, self.done, self.gates_wait = (
            threading.Event(),
            now(),
            Counter(),
            False,
        )
        self.payloads, self.saved_copy, self.windows, self.cycle = {}, set(), [], 1
        self.spares, self.gone = [n for n in c.ports if n not in c.members], []
        for n in range(0, min(4, ARGS.hands - 1), 2):
            c.admin.call(
                "AddTie",
                calls.AddTieRequest(tie=f"x{n}", feeder=c.hands[n], neighbour=c.hands[n + 1]),
            )
        self.config = c.only(*c.ports)
        c.feed_for(c.first_start)
        c.start(*c.schedulers, *c.real)

    # Clients.

    def op(self, client, method, request, key=None, tries=1, timeout_s=1.5, **more):
        """One logical call: the same request, at up to `tries` replicas."""
        record = dict(method=method, key=key, start=now(), kinds=[], at=[], reply=None, **more)
        self.ops.append(record)
        for _ in range(tries):
            # It mostly keeps to a replica that answers, so that a fault doesn't idle the load.
            replica = random.choice(self.c.members + self.gone[-1:])
            if getattr(client, "good", None) and random.random() < 0.9:
                replica = client.good
            client.good = None
            record["at"].append(replica)
            try:
                record["reply"] = client.at(replica, method, request, timeout_s)
                record["kinds"].append("ok")
                client.good = replica
                break
            except Failed as failed:
                record["kinds"].append(failed.kind)
                record["error"] = str(failed)
                if failed.kind not in ("unknown", "unavailable"):
                    break
                time.sleep(0.01)
        record["end"] = now()
        return record["reply"]

    def hand(self, area, pause_s):
        it, view = Hand(self.c, area), None
        while not self.over.wait(random.expovariate(1 / pause_s)):
            view = (
                self.op(it.client, "Watch", calls.WatchRequest(area=area), area=area, tries=2)
                or view
            )
            if not view:
                continue
            tries, dice = random.choice([1, 1, 3]), random.random()
            write = lambda method, request, key, **more: self.op(
                it.client, method, request, (area, *key), tries, area=area, **more
            )
            if view.status.incarnation != it.incarnation or not it.incarnation or dice < 0.01:
                previous = view.status.incarnation
                if write(
                    "Start",
                    calls.StartRequest(area=area, previous=previous, token=random.getrandbits(60)),
                    ("start?", previous + 1),
                ):
                    it.incarnation = previous + 1
            elif view.owed and dice < 0.4:
                cycle = random.choice(view.owed[:3])
                got = self.op(
                    it.client,
                    "ReadSetpoints",
                    calls.ReadSetpointsRequest(area=area, cycle=cycle),
                    area=area,
                    cycle=cycle,
                    tries=2,
                    must_exist=True,
                )
                if got:
                    mark = f"r{random.getrandbits(40)}"
                    verification = records.Verification(verdict=random.choice([1, 2]), detail=mark)
                    report = records.AreaReport(
                        area=area,
                        incarnation=it.incarnation,
                        cycle=cycle,
                        schedule_id=got.schedule_id,
                        verification=verification,
                        ties_revision=view.ties_revision,
                    )
                    write("Report", report, ("report", mark), cycle=cycle)
            elif dice < 0.75:
                request = it.submission(
                    view,
                    random.choice(
                        [0, 100_000, 300_000] if ARGS.burst else [0] * 8 + [20_000] * 3 + [300_000]
                    ),
                )
                self.payloads[area, it.version] = hashlib.sha256(
                    request.submission.payload
                ).digest()
                write(
                    "Submit",
                    request,
                    ("submit", it.version),
                    ties=dict(request.submission.ties),
                    cycle=view.cycle.number,
                )
            elif dice < 0.83:
                stamp = it.stamp()
                write(
                    "Withdraw",
                    calls.WithdrawRequest(stamp=stamp, cause=f"w{stamp.counter}"),
                    ("withdraw", f"w{stamp.counter}"),
                )
            elif dice < 0.98 or not view.ties:
                stamp = it.stamp()
                p_mw = 1 + stamp.counter / 1000
                fallback = records.Fallback(
                    base=records.Exchange(p_mw=p_mw % 15, q_mvar=-0.1),
                    metered_at=iso(int(time.time()) - 7200),
                )
                write(
                    "Declare",
                    calls.DeclareRequest(
                        stamp=stamp, fallback=fallback, ties_revision=view.ties_revision
                    ),
                    ("declare", f"{p_mw % 15:.3f}"),
                )
            else:
                name, tie = next(iter(view.ties.items()))
                request = calls.SwitchRequest(
                    tie=name,
                    feeder=tie.neighbour,
                    revision=tie.revision,
                    token=random.getrandbits(60),
                    at=iso(time.time()),
                )
                write("Switch", request, ("switch?", name, tie.revision + 1), tie=name)

    def reader(self):
        client, cycle = Caller(self.c, "admin"), 0
        while not self.over.wait(0.01):
            if seen := self.op(
                client,
                "WatchFleet",
                calls.WatchFleetRequest(),
                timeout_s=random.choice([0.3, 0.3, 5]),
            ):
                cycle = max(cycle, seen.cycle.number)
            if cycle > 1 and random.random() < 0.3:
                old = random.choice([cycle - 1, random.randrange(1, cycle)])
                area = random.choice(self.c.hands + self.c.real)
                method, request = random.choice(
                    [
                        ("Receive", calls.ReceiveRequest(area=area, cycle=old)),
                        ("ReadSchedule", calls.ReadScheduleRequest(cycle=old)),
                        ("ReadSetpoints", calls.ReadSetpointsRequest(area=area, cycle=old)),
                        ("ReadFrozen", calls.ReadFrozenRequest(cycle=old)),
                    ]
                )
                self.op(
                    client, method, request, area=area, cycle=old, must_exist=True, timeout_s=0.5
                )
            if seen and random.random() < 0.3:
                status = random.choice(seen.areas)
                if status.last_version.number:
                    request = calls.FetchRequest(digests=[status.last_version.digest])
                    reply = self.op(
                        client,
                        "Fetch",
                        request,
                        area=status.area,
                        version=status.last_version.number,
                        must_exist=True,
                        timeout_s=0.5,
                    )
                    if reply and status.area in self.c.hands:
                        reply.payloads[0] = hashlib.sha256(reply.payloads[0]).digest()

    def orders(self):
        client, area, count = Caller(self.c, "admin"), self.c.hands[-1], 0
        while not self.over.wait(0.05):
            if not (view := self.op(client, "Watch", calls.WatchRequest(area=area), area=area)):
                continue
            count += 1
            standing = records.STANDING_HELD if count % 2 else records.STANDING_ACTIVE
            request = calls.SetStandingRequest(area=area, standing=standing, note=f"o{count}")
            request.seen = view.revision
            self.op(
                client,
                "SetStanding",
                request,
                (area, "standing", f"o{count}"),
                random.choice([1, 4]),
                timeout_s=3,
                area=area,
            )

    def switches(self):
        """Moves the real areas' ties."""
        while self.c.ties and not self.over.wait(random.uniform(0.3, 3)):
            if not self.gates_wait:
                tie = random.choice(self.c.ties)
                ends = [it["area"] for it in self.c.ties if it["tie"] == tie["tie"]]
                with suppress(Failed, Stuck, subprocess.TimeoutExpired):
                    self.c.flexgate(
                        "admin",
                        "set-feeder",
                        tie["tie"],
                        random.choice(ends),
                        "--config",
                        self.config,
                        "--timeout",
                        2,
                    )

    def weather(self):
        """New forecasts for the real areas, so that they withdraw and submit under the faults."""
        while self.c.real and not self.over.wait(random.uniform(0.05, 0.6)):
            if not self.gates_wait:
                area = random.choice(self.c.real)
                header, *lines = self.c.held(area, "profiles.csv").splitlines()
                scale = random.choice([0.999, 1 / 0.999])
                change = lambda at, first, *rest: ",".join(
                    [at, f"{float(first) * scale:.6f}", *rest]
                )
                self.c.deliver(
                    area,
                    "profiles.csv",
                    "\n".join([header, *(change(*it.split(",")) for it in lines), ""]),
                )

    def gates(self):
        client, fed, closed = Caller(self.c, "admin"), 1, now()
        while not self.over.wait(0.02):
            if seen := self.op(client, "WatchFleet", calls.WatchFleetRequest(), timeout_s=0.15):
                if seen.cycle.number > fed:
                    fed, closed, self.cycle = seen.cycle.number, now(), seen.cycle.number
                    self.c.feed_for(unix(seen.cycle.start))
                if (
                    ARGS.gate_s < 1
                    and not self.gates_wait
                    and now() - closed > ARGS.gate_s
                    and not seen.cycle.closed_at
                ):
                    self.op(
                        client,
                        "Close",
                        calls.CloseRequest(cycle=fed),
                        (None, "close", fed),
                        timeout_s=0.5,
                    )

    # Faults.

    def note(self, what):
        self.notes.append((now(), what))
        if os.environ.get("VERBOSE"):
            print(f"{now() - self.began:7.2f} {iso(time.time())[11:23]} {what}", flush=True)

    def some(self, most):
        """Replicas to hit, the leader more often than not."""
        c, r = self.c, self.random
        chosen = r.sample(c.members, r.randint(1, max(1, most)))
        leader = Counter(c.ping(n, 0.1).leader for n in c.members if n in c.running).most_common(1)
        if leader and leader[0][0] in c.members and leader[0][0] not in chosen and r.random() < 0.6:
            chosen[0] = leader[0][0]
        return chosen

    def fault(self, kind):
        c, r, few = self.c, self.random, (len(self.c.members) - 1) // 2
        hit = self.some(few)
        rest = [n for n in c.members + self.gone if n not in hit]
        if kind in ("wipe", "rollback", "tear"):
            hit = [n for n in hit if kind != "rollback" or n in self.saved_copy][
                : few - len(self.damaged)
            ]
            self.damaged |= set(hit)
        self.note(f"{kind} {hit}")
        self.done[kind] += 1
        if kind in ("kill", "term", "power", "wipe", "rollback", "tear"):
            hit = (
                list(c.members)
                if kind == "power"
                else self.some(len(c.members))
                if kind == "kill" and r.random() < 0.2
                else hit
            )
            for n in filter(c.running.get, hit * (kind == "power")):
                c.send(n, signal.SIGKILL)
            for n in hit:
                c.stop(
                    n,
                    how=signal.SIGTERM
                    if kind == "term" and n not in self.paused
                    else signal.SIGKILL,
                )
                if kind in ("wipe", "rollback"):
                    c.wipe(n)
                if kind == "rollback":
                    shutil.copytree(c.state(n).with_name("old"), c.state(n))
                elif kind == "tear" and (log := c.state(n) / "raft.log").exists():
                    body = log.read_bytes()
                    log.write_bytes(body[: r.randrange(len(body.rstrip(b"\0")) + 1)])
                elif (
                    kind != "wipe"
                    and "rollback" in ARGS.faults
                    and n not in self.damaged
                    and c.state(n).exists()
                    and (n not in self.saved_copy or r.random() < 0.3)
                ):
                    shutil.rmtree(c.state(n).with_name("old"), ignore_errors=True)
                    shutil.copytree(c.state(n), c.state(n).with_name("old"))
                    self.saved_copy.add(n)
            if r.random() < 0.6:
                for n in hit:
                    time.sleep(r.choice([0, 0, 0.05, 0.3]))
                    c.start(n)
            self.restarted = True
        elif kind in ("pause", "stutter"):
            for round_ in range(r.randint(3, 8) if kind == "stutter" else 1):
                for n in filter(c.running.get, hit):
                    c.send(n, signal.SIGSTOP)
                    self.paused.add(n)
                if kind == "stutter":
                    time.sleep(r.uniform(0.2, 0.6))
                    self.resume()
                    time.sleep(r.uniform(0, 0.1))
                    hit = self.some(few)
        elif kind == "mute":
            c.links.mute(hit, rest)
        elif kind == "deaf":
            c.links.mute(rest, hit)
        elif kind == "isolate":
            c.links.cut(hit, rest)
        elif kind == "lag":
            c.links.cut(hit, rest)
            time.sleep(r.uniform(5, 12))
            c.links.heal(r.random() < 0.5)
            time.sleep(r.uniform(0, 0.3))
        elif kind == "snapshot":
            # They fall behind two compactions, and the next fault meets the slow transfer.
            c.links.cut(hit, rest)
            first = self.cycle
            until(lambda: self.cycle > first + 18, 6)
            self.done["behind the log's start"] += self.cycle > first + 18
            c.links.set(
                [p for a in hit for b in rest for p in ((a, b), (b, a))],
                out=True,
                back=True,
                reset=True,
                rate=r.choice([3e5, 1e6, 0]),
            )
            time.sleep(r.uniform(0, 0.6))
            self.fault(
                r.choice(["kill", "term", "stutter", "isolate", "power", "wipe", "rollback"])
            )
        elif kind == "disk":
            c.slow_disk(hit, r.choice([100, 500, 2000, 99999]))
        elif kind == "disks":
            c.slow_disk(c.members, r.choice([30, 100, 300]))
        elif kind == "pairs":
            c.links.cut(
                hit[:1], r.sample(rest, r.randint(1, len(rest) - 1) if len(rest) > 1 else 1)
            )
        elif kind == "dial":
            pairs = [(a, b) if r.random() < 0.5 else (b, a) for a in hit for b in rest]
            self.note(f"  {pairs}")
            c.links.set(pairs, out=False, back=False)
        elif kind == "slow":
            c.links.set(
                [p for a in hit for b in rest for p in ((a, b), (b, a))],
                delay=r.choice([0.02, 0.1, 0.25]),
            )
        elif kind in ("scheduler", "area"):
            who = r.choice(c.schedulers if kind == "scheduler" else c.real or c.schedulers)
            how = r.choice(["kill", "pause", "cut", "wipe"])
            if how == "pause" and who in c.running:
                c.send(who, signal.SIGSTOP)
                self.paused.add(who)
            elif how == "cut":
                c.links.cut([who], r.sample(c.members, r.randint(1, len(c.members))))
            else:
                c.wipe(who) if how == "wipe" else c.stop(who)
        return hit

    def resume(self):
        for who in filter(self.c.running.get, self.paused):
            self.c.send(who, signal.SIGCONT)
        self.paused.clear()

    def notice_exits(self):
        for who, process in list(self.c.running.items()):
            if process.poll() is not None:
                self.problems.append(
                    f"{who} exited with {process.returncode}: {self.c.log(who)[-600:]}"
                )
                del self.c.running[who]

    def change_members(self):
        c = self.c
        new, old = self.spares.pop(0), self.some(1)[0]
        steps = [("AddReplica", new), ("RemoveReplica", old)]
        self.random.shuffle(steps)
        c.start(new)
        for method, n in steps:
            self.note(f"{method} {n}")
            request = (
                calls.AddReplicaRequest(id=n, address=c.address(n, "any"))
                if n == new
                else calls.RemoveReplicaRequest(id=n)
            )
            if not until(lambda: c.admin.call(method, request, attempt_s=12), 60):
                return self.problems.append(f"{method} {n} never succeeded")
            c.members = c.members + [n] if n == new else [m for m in c.members if m != n]
            self.note(f"{method} {n} done")
        self.gone.append(old)
        for n in c.members:
            c.configure_replica(n, c.members)
        self.done["replace"] += 1

    def episode(self):
        c, r = self.c, self.random
        self.paused, self.damaged, self.restarted, changing = set(), set(), False, None
        if ARGS.members and self.spares and r.random() < 0.35:
            changing = threading.Thread(target=self.change_members)
            changing.start()
            self.damaged = set(c.members[: (len(c.members) - 1) // 2 - (len(c.members) > 3)])
            time.sleep(r.uniform(0, 0.3))
        kinds = r.choices(ARGS.faults.split(","), k=r.choice([1, 2, 2, 3]))
        for kind in kinds:
            self.fault(kind)
            began = now()
            time.sleep(r.choice([0, 0.05, 0.35, 0.5, 1.2, 4 if len(kinds) == 1 else 2]))
        if (
            len(kinds) == 1
            and now() - began > 3
            and kinds[0] not in ("power", "kill", "snapshot")
            and not changing
        ):
            self.windows.append((began, now(), self.notes[-1][1]))
        self.note("heal")
        c.links.heal(r.random() < 0.4)
        c.slow_disk(c.ports, 0)
        self.resume()
        self.notice_exits()
        c.start(*[it for it in c.members + c.schedulers + c.real if it not in c.running])
        if changing:
            changing.join()
            for n in self.gone[:-1]:
                c.stop(n)
            c.start(*[it for it in c.members if it not in c.running])
        healed = now()
        if not until(lambda: all(map(c.is_healthy, c.members)), 25):
            self.notice_exits()
            self.problems.append(
                f"not healthy 25 s after {[it[1] for it in self.notes[-6:]]}: {[str(c.ping(n)).split() for n in c.members]}"
            )
            return False
        if now() - healed > 4:
            self.note(f"SLOW to heal: {now() - healed:.1f} s")
            self.done["slow to heal"] += 1
        if r.random() < 0.4:
            # Schedules must come again, and every real area must get back onto a summary with no gate to help it.
            self.gates_wait = True
            view = lambda: c.admin.call("WatchFleet", calls.WatchFleetRequest())
            ready = lambda it: (
                not it.cycle.closed_at
                and all(a.basis.HasField("summary") for a in it.areas if a.area in c.real)
            )
            if not until(lambda: ready(view()), 20):
                seen = view()
                areas = [(a.area, str(a.basis).split()[:3]) for a in seen.areas if a.area in c.real]
                self.problems.append(
                    f"stuck after {[it[1] for it in self.notes[-6:]]}: closed at '{seen.cycle.closed_at}', {areas}"
                )
                return False
            self.gates_wait = False
        time.sleep(0.7 if self.damaged else r.choice([0, 0.3]))
        return True

    def play(self):
        paces = [0.02, 0.02, 0.03] + [0.05 if ARGS.burst else 0.2] * ARGS.hands
        jobs = (
            [(self.hand, it) for it in zip(self.c.hands, paces)]
            + [(self.reader, ())] * 3
            + [(it, ()) for it in (self.orders, self.gates, self.switches, self.weather)]
        )
        threads = [threading.Thread(target=job, args=args, daemon=True) for job, args in jobs]
        [it.start() for it in threads]
        try:
            while now() - self.began < ARGS.seconds and (
                time.sleep(1) is None if ARGS.control else self.episode()
            ):
                pass
        finally:
            self.over.set()
            [it.join() for it in threads]
        self.notice_exits()


def check():
    soak = Soak()
    soak.play()
    for problem in soak.problems:
        print(problem[:1500])
    problems, figures = checker.check(soak)
    for problem in problems[:25]:
        print(problem[:700])
    count = len(problems) + len(soak.problems)
    return (
        not count,
        f"seed {ARGS.seed}, {ARGS.replicas} replicas, {count} problems; {figures}; faults {dict(soak.done)}",
    )


main(check)
