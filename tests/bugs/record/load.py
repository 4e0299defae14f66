"""Load and random faults on an exchange of over 32 areas. It saves what the clients sent and got, for `judge.py`.

    load.py [--replicas 5] [--seconds 90] [--seed 1] [--faults kill,pause,...] [--record FILE]
    load.py --breach        # takes all replicas back to old disks, which no promise covers: it must exit 1
    load.py --disks --spare 4 --faults blackout,outage,full,replace,resize    # power cuts and changes of members; needs root
    load.py --grid 600 --deadline-s 3 --faults scheduler,skip,hold,pause       # two schedulers that race with drafts
    load.py --replicas 5 --disks --minority-s 8 --faults pair,hub,freeze,thin  # many faults on one minority: all must go on

It needs the harness on PYTHONPATH, and the packages `blake3` and `zstandard`.
"""

import argparse
import fcntl
import json
import os
import pickle
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import judge
import zstandard
from blake3 import blake3
from harness import CLEANUP, TOP, Failed, calls, iso, main, records, say, unix, until
from harness.api import Caller
from harness.hand import Hand, enrol
from harness.linked import Linked
from harness.old_history import Folder, horizon, restart_in_turn, set_stores

parser = argparse.ArgumentParser()
parser.add_argument("--replicas", type=int, default=3)
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument(
    "--faults",
    default="kill,term,pause,starve,thin,mute,deaf,isolate,pair,wipe,rollback,tear,rot,power,disk,lag,scheduler,area",
)
parser.add_argument("--hands", type=int, default=40)
parser.add_argument("--real", type=int, default=4)
parser.add_argument("--periods", type=int, default=8)
parser.add_argument("--gate-s", type=float, default=1.0)
parser.add_argument("--pace-s", type=float, default=0.25)
parser.add_argument("--pad", type=int, default=20_000)
parser.add_argument("--aim", action="store_true", help="each fault comes just after a gate closes")
parser.add_argument(
    "--stores",
    action="store_true",
    help="history moves to two folders, backups are made under the faults, and the last is restored before the audit",
)
parser.add_argument(
    "--disks",
    action="store_true",
    help="each replica has an ext4 of its own, for the faults blackout, outage and full",
)
parser.add_argument(
    "--spare",
    type=int,
    default=0,
    help="numbers for new replicas, for the faults replace and resize",
)
parser.add_argument(
    "--grid",
    type=int,
    default=150,
    help="the grid is sized for so many areas; a larger one has more drafts",
)
parser.add_argument(
    "--deadline-s", type=int, help="the schedulers close the gates, and skip a cycle after so long"
)
parser.add_argument(
    "--minority-s",
    type=float,
    help="an episode's faults all hit one minority, and last so long: gates and summaries must go on",
)
parser.add_argument("--record")
parser.add_argument("--breach", action="store_true")
parser.add_argument("--control", action="store_true", help="no faults")
ARGS = parser.parse_args()
DAMAGE = {"wipe", "rollback", "tear", "rot"}
now = time.monotonic
digest = lambda it: blake3(it).hexdigest()


class Exchange(Linked):
    """Its grid has ramps and contingencies, so that there are drafts, and its areas have six operators."""

    def generate(self, areas, *flags, with_ties=True):
        super().generate(ARGS.grid, *flags, "--secure", with_ties=with_ties)
        kept = self.areas[: ARGS.real]
        ends = Counter(it["tie"] for it in self.ties if it["area"] in kept)
        self.ties = [it for it in self.ties if ends[it["tie"]] == 2]

    def addresses(self, replicas=None, through=None):
        return super().addresses(replicas or self.members, through)

    def configure_replica(self, n, peers, **options):
        super().configure_replica(n, peers, **options)
        file = self.folder(n) / "config.toml"
        file.write_text("reserve_mb = 32\n" + file.read_text())

    def launch(self, who, *args, **options):
        if ARGS.disks and isinstance(who, int) and not self.state(who).parent.is_mount():
            image, folder = TOP / f"{who}.img", self.state(who).parent
            folder.mkdir()
            subprocess.run(["truncate", "-s", "400M", image], check=True)
            subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", image], check=True)
            subprocess.run(["mount", "-o", "loop", image, folder], check=True)
            CLEANUP.callback(subprocess.run, ["umount", "--lazy", folder], capture_output=True)
        super().launch(who, *args, **options)

    def state(self, who):
        return (
            self.folder(who) / "disk/state"
            if ARGS.disks and isinstance(who, int)
            else super().state(who)
        )

    def thaw(self):
        for n in self.ports:
            if self.state(n).parent.is_mount():
                subprocess.run(
                    ["fsfreeze", "--unfreeze", self.state(n).parent], capture_output=True
                )

    def cut_power(self, replicas):
        """Their file systems stop at once, with no flush of data or journal, and their notes in memory go."""
        replicas = [n for n in replicas if self.state(n).parent.is_mount()]
        for n in filter(self.running.get, replicas):
            self.send(n, signal.SIGSTOP)
        for n in replicas:
            handle = os.open(self.state(n).parent, os.O_RDONLY)
            fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, NOLOGFLUSH
            os.close(handle)
        self.stop(*replicas)
        for n in replicas:
            folder = self.state(n).parent
            subprocess.run(["umount", folder], check=True)
            subprocess.run(["mount", "-o", "loop", TOP / f"{n}.img", folder], check=True)
            note = Path(f"/dev/shm/flexgate-registry-{os.getuid()}") / digest(
                str(self.state(n)).encode()
            )
            shutil.rmtree(note, ignore_errors=True)

    def add_scheduler(self, settings, has_forecast=True):
        threads = 1 + len(self.schedulers)
        clock = f"[clock]\ncycle_s = {ARGS.gate_s}\npublish_within_s = {ARGS.deadline_s}\n" * bool(
            ARGS.deadline_s
        )
        super().add_scheduler(
            lambda it: f'threads = {threads}\noutputs = "outputs"\nstandby_waits = false\n{clock}',
            False,
        )
        self.deliver(
            self.schedulers[-1], "contingencies.csv", "contingency,element,row\n*,branch,*\n"
        )


def patch_of(base, whole):
    known = zstandard.ZstdCompressionDict(base, dict_type=zstandard.DICT_TYPE_RAWCONTENT)
    return zstandard.ZstdCompressor(1, dict_data=known, write_checksum=True).compress(whole)


def unpatch(base, patch):
    known = zstandard.ZstdCompressionDict(base, dict_type=zstandard.DICT_TYPE_RAWCONTENT)
    return zstandard.ZstdDecompressor(dict_data=known).decompress(patch)


class Load:
    def __init__(self):
        import harness.linked

        spread = lambda c, area, *a, **k: enrol(c, area, *a, **k, operator=f"op{int(area[1:]) % 6}")
        harness.linked.enrol = spread
        self.c = c = Exchange(
            ARGS.replicas,
            ARGS.real,
            ARGS.hands,
            ARGS.periods,
            rows_wanted=900,
            slow_disks=True,
            spare=ARGS.spare,
        )
        if ARGS.stores:
            set_stores(c, [Folder("store-a"), Folder("store-b")])
            restart_in_turn(c)
        c.issue("op1", "operator:op1")
        c.issue("viewer", "viewer:desk")
        c.issue("fetcher", "scheduler:fetcher")
        self.random, self.ops, self.faults, self.problems = random.Random(ARGS.seed), [], [], []
        self.over, self.began, self.done = threading.Event(), now(), Counter()
        self.whole, self.old, self.cycle, self.closed = {}, set(), 1, threading.Event()
        self.told, self.spells = {}, []
        self.lock, self.unused = threading.RLock(), sorted(c.ports.keys() - c.members)
        for n in range(0, 8, 2):
            # Across the border of two shares too.
            a, b = c.hands[n], c.hands[-1 - n]
            c.admin.call("AddTie", calls.AddTieRequest(tie=f"x{n}", feeder=a, neighbour=b))
        c.feed_for(c.first_start)
        c.start(*c.schedulers, *c.real)

    def op(self, client, method, request, tries=1, timeout_s=2, keep=lambda it: it, **more):
        """One call: the same request, at up to `tries` replicas. `keep` picks what is recorded of the reply."""
        op = dict(method=method, start=now(), kinds=[], at=[], got=None, **more)
        self.ops.append(op)
        reply = None
        for _ in range(tries):
            good = getattr(client, "good", None)
            replica = good if good and random.random() < 0.85 else random.choice(self.c.members)
            client.good = None
            op["at"].append(replica)
            try:
                reply = client.at(replica, method, request, timeout_s)
                op["end"] = now()
                op["got"], client.good = keep(reply), replica
                op["kinds"].append("ok")
                return reply
            except Failed as failed:
                op["kinds"].append(failed.kind)
                op["error"] = str(failed)
                if failed.kind not in ("unknown", "unavailable"):
                    client.good = replica
                    break
                time.sleep(0.02)
        op["end"] = now()
        client.last = op

    @staticmethod
    def of_status(it):
        named = it.basis.summary.version if it.basis.HasField("summary") else None
        return dict(area=it.area, version=it.last_version.number, digest=it.last_version.digest,
                    current=named, incarnation=it.incarnation, fallback=it.fallback.p_mw)  # fmt: skip

    def of_view(self, it):
        return dict(cycle=it.cycle.number, closed=bool(it.cycle.closed_at), note=bytes(it.inputs),
                    areas=[self.of_status(it.status)], ended=it.last_ended.schedule.id)  # fmt: skip

    def of_fleet(self, it):
        return dict(cycle=it.cycle.number, closed=bool(it.cycle.closed_at),
                    areas=[self.of_status(a) for a in it.areas], ended=it.last_ended.schedule.id)  # fmt: skip

    @staticmethod
    def of_setpoints(it):
        named = it.basis.summary if it.basis.HasField("summary") else None
        return dict(id=it.schedule_id, version=named and named.version, digest=named and named.digest,
                    reason=it.basis.reason, periods=[(x.p_mw, x.q_mvar) for x in it.periods])  # fmt: skip

    of_bytes = staticmethod(lambda it: dict(id=it.schedule_id, bytes=digest(it.payload)))

    def hand(self, area):
        it, base, drafted = Hand(self.c, area), None, 0
        pad = random.choice([0, ARGS.pad // 4, ARGS.pad, ARGS.pad])
        while not self.over.wait(random.expovariate(1 / ARGS.pace_s)):
            op = lambda *a, **k: self.op(it.client, *a, area=area, **k)
            if not (view := op("Watch", calls.WatchRequest(area=area), 2, keep=self.of_view)):
                continue
            tries, dice, cycle = random.choice([1, 1, 3]), random.random(), view.cycle.number
            has_summary = view.status.basis.HasField("summary")
            if view.status.incarnation != it.incarnation or not it.incarnation or dice < 0.004:
                previous = view.status.incarnation
                start = calls.StartRequest(
                    area=area, previous=previous, token=random.getrandbits(60)
                )
                if op("Start", start, tries, keep=bool, incarnation=previous + 1):
                    it.incarnation = previous + 1
            elif view.cycle.closed_at and drafted < cycle and dice < 0.3:
                drafted, request = (
                    cycle,
                    calls.AwaitDraftRequest(area=area, cycle=cycle, wait_ms=300),
                )
                op("AwaitDraft", request, keep=lambda it: bytes(it.payload[:400]), cycle=cycle)
            elif not view.cycle.closed_at and (not has_summary or dice < 0.1) or dice < 0.02:
                request = it.submission(view, pad)
                whole = request.submission.payload
                self.whole[digest(whole)] = whole if len(self.whole) < 20000 else None
                more = dict(
                    version=it.version,
                    cycle=cycle,
                    digest=digest(whole),
                    ties=dict(request.submission.ties),
                )
                saved = None
                if base and random.random() < 0.85:
                    patched = calls.SubmitRequest()
                    patched.CopyFrom(request)
                    patched.base, patched.submission.payload = digest(base), patch_of(base, whole)
                    saved = op("Submit", patched, tries, keep=bool, is_patch=True, **more)
                    if not saved and it.client.last["kinds"][-1] != "invalid":
                        continue
                if saved or op("Submit", request, tries, keep=bool, is_patch=False, **more):
                    base = whole
            elif view.owed and dice < 0.75:
                owed = random.choice(view.owed[:3])
                request = calls.ReadSetpointsRequest(area=area, cycle=owed)
                if got := op(
                    "ReadSetpoints", request, 2, keep=self.of_setpoints, cycle=owed, is_due=True
                ):
                    mark = f"r{random.getrandbits(40)}"
                    report = records.AreaReport(
                        area=area, incarnation=it.incarnation, cycle=owed, schedule_id=got.schedule_id,
                        verification=records.Verification(verdict=random.choice([1, 2]), detail=mark),
                        ties_revision=view.ties_revision,
                    )  # fmt: skip
                    op("Report", report, tries, keep=lambda it: it.detail, cycle=owed, mark=mark)
            elif 0.75 < dice < 0.76:
                op(
                    "Withdraw",
                    calls.WithdrawRequest(stamp=it.stamp(), cause="news"),
                    tries,
                    keep=bool,
                )
            elif 0.76 < dice < 0.84:
                stamp = it.stamp()
                p_mw = 0.5 + stamp.counter / 8192
                exchange = records.Exchange(p_mw=p_mw, q_mvar=-0.1)
                fallback = records.Fallback(base=exchange, metered_at=iso(int(time.time()) - 7200))
                request = calls.DeclareRequest(
                    stamp=stamp, fallback=fallback, ties_revision=view.ties_revision
                )
                op("Declare", request, tries, keep=bool, value=p_mw)
            elif 0.84 < dice < 0.92:
                stamp = it.stamp()
                note = b"%d" % stamp.counter + b"." * random.choice([0, 0, 3000])
                op(
                    "NoteInputs",
                    calls.NoteInputsRequest(stamp=stamp, inputs=note),
                    tries,
                    keep=bool,
                    value=note,
                )
            elif view.ties and 0.92 < dice < 0.95:
                name, tie = next(iter(view.ties.items()))
                request = calls.SwitchRequest(tie=name, feeder=tie.neighbour, revision=tie.revision,
                                              token=random.getrandbits(60), at=iso(time.time()))  # fmt: skip
                op("Switch", request, tries, keep=bool, ends=(tie.feeder, tie.neighbour))

    def reader(self, who):
        client = Caller(self.c, who)
        mine = [it for it in self.c.hands if who != "op1" or int(it[1:]) % 6 == 1]
        mine += self.c.real * (who != "op1")
        while not self.over.wait(0.08):
            op = lambda *a, **k: self.op(client, *a, who=who, **k)
            if not (
                seen := op(
                    "WatchFleet", calls.WatchFleetRequest(), timeout_s=0.7, keep=self.of_fleet
                )
            ):
                continue
            if seen.last_ended.schedule.id:
                last, area = seen.cycle.number - 1, random.choice(mine)
                cycle = random.choice([last, last, random.randint(1, last)])
                more = dict(cycle=cycle, is_due=True, timeout_s=1)
                match random.randrange(4):
                    case 0:
                        op(
                            "Receive",
                            calls.ReceiveRequest(area=area, cycle=cycle),
                            keep=self.of_bytes,
                            area=area,
                            **more,
                        )
                    case 1:
                        request = calls.ReadSetpointsRequest(area=area, cycle=cycle)
                        op("ReadSetpoints", request, keep=self.of_setpoints, area=area, **more)
                    case 2:
                        op(
                            "ReadSchedule",
                            calls.ReadScheduleRequest(cycle=cycle),
                            keep=self.of_bytes,
                            form="whole",
                            **more,
                        )
                    case 3:
                        request = calls.ReadScheduleRequest(cycle=cycle, takes_head=True)
                        if head := op(
                            "ReadSchedule", request, keep=self.of_bytes, form="head", **more
                        ):
                            self.fetch(op, pieces_of(head.payload)[:4])
            if known := [it.last_version.digest for it in seen.areas if it.last_version.number]:
                self.fetch(op, random.sample(known, min(2, len(known))), who == "fetcher")

    def fetch(self, op, digests, takes_patches=False):
        def keep(reply):
            bases = list(reply.bases) or [""] * len(digests)
            whole = lambda it, base: unpatch(self.whole[base], it) if base else it
            self.done["patches fetched"] += sum(map(bool, bases))
            is_known = lambda base: not base or self.whole.get(base)
            return [
                digest(whole(it, b)) if is_known(b) else None
                for it, b in zip(reply.payloads, bases)
            ]

        if digests:
            request = calls.FetchRequest(digests=digests, takes_patches=takes_patches)
            op("Fetch", request, keep=keep, digests=digests, is_due=True, timeout_s=1)

    def deliveries(self):
        """An administrator's deliveries of an empty list, each with a note of its own."""
        client, number = Caller(self.c, "admin"), 0
        of_inputs = lambda it: (
            it.version,
            it.files["outages.csv"].revision,
            it.files["outages.csv"].digest,
        )
        while not self.over.wait(random.uniform(0.5, 3)):
            seen = self.op(client, "ReadInputs", calls.ReadInputsRequest(), keep=of_inputs)
            if seen and seen.version:
                number += 1
                text = b"element,row,from,until,note_%d\n" % number
                change = calls.FileChange(
                    content=text, dated=iso(time.time()), revision=str(number)
                )
                request = calls.DeliverInputsRequest(
                    previous=seen.version, changes={"outages.csv": change}
                )
                more = dict(number=number, version=seen.version + 1, digest=digest(text))
                self.op(client, "DeliverInputs", request, 3, keep=bool, **more)

    def weather(self):
        while self.c.real and not self.over.wait(random.uniform(0.5, 3)):
            area = random.choice(self.c.real)
            header, *lines = self.c.held(area, "profiles.csv").splitlines()
            scale = random.choice([0.999, 1 / 0.999])
            change = lambda at, first, *rest: ",".join([at, f"{float(first) * scale:.6f}", *rest])
            self.c.deliver(
                area,
                "profiles.csv",
                "\n".join([header, *(change(*it.split(",")) for it in lines), ""]),
            )

    def gates(self):
        client, opened = Caller(self.c, "admin"), now()
        while not self.over.wait(0.04):
            for name in self.c.schedulers:
                with suppress(OSError, ValueError):
                    text = (self.c.folder(name) / "outputs/schedule.json").read_bytes()
                    key, self.texts = (name, digest(text)), getattr(self, "texts", set())
                    if key not in self.texts and (it := json.loads(text)):
                        self.texts.add(key)
                        got = dict(id=it.get("id") or it.get("schedule_id"), bytes=key[1])
                        self.ops.append(
                            dict(
                                method="File",
                                start=now(),
                                end=now(),
                                kinds=["ok"],
                                at=[name],
                                cycle=it["cycle"],
                                got=got,
                            )
                        )
            for area in self.c.real:
                with suppress(OSError, ValueError):
                    text = (self.c.state(area) / "outputs/schedule.json").read_bytes()
                    it = json.loads(text[: text.index(b',"devices"')] + b"}")
                    if it["schedule_id"] and self.told.get(area) != it:
                        self.told[area] = it
                        self.ops.append(
                            dict(
                                method="Told",
                                start=now(),
                                end=now(),
                                kinds=["ok"],
                                at=[area],
                                area=area,
                                cycle=it["cycle"],
                                got=it,
                            )
                        )
            request = calls.WatchRequest(area=self.c.hands[0])
            if seen := self.op(
                client, "Watch", request, timeout_s=0.3, keep=self.of_view, area=request.area
            ):
                if seen.cycle.number > self.cycle:
                    self.cycle, opened = seen.cycle.number, now()
                    self.c.feed_for(unix(seen.cycle.start))
                if (
                    now() - opened > ARGS.gate_s
                    and not seen.cycle.closed_at
                    and not ARGS.deadline_s
                ):
                    self.op(
                        client,
                        "Close",
                        calls.CloseRequest(cycle=self.cycle),
                        timeout_s=0.5,
                        keep=bool,
                        cycle=self.cycle,
                    )
                    self.closed.set()

    # Faults.

    def starve(self, who, ends):
        """It runs for 5 ms in every 60."""
        process = self.c.running.get(who)
        while process and not ends.is_set():
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.055)
            process.send_signal(signal.SIGCONT)
            time.sleep(0.005)

    def crash_loop(self, who, ends):
        pause_s = random.choice([0.2, 0.6, 1.5])
        while not ends.wait(pause_s):
            with self.lock:
                self.c.thaw()
                self.c.stop(who)
                self.c.start(who)

    def order(self, *words):
        """Repeats an administrator's command until it succeeds."""
        said = []

        def attempt():
            said.append(self.c.flexgate("admin", *words, "--timeout", 5, check=False))
            return said[-1].returncode == 0

        self.faults.append((now(), f"begin {words}"))
        if not until(attempt, 75, 0.2):
            self.problems.append(f"{words} never succeeded: {said[-1].stderr[-400:]}")
        self.faults.append((now(), f"end {words}"))

    def change_members(self, steps):
        c = self.c
        for step in steps:
            if step == "add":
                new = self.unused.pop(0)
                with self.lock:
                    c.configure_replica(new, c.members)
                    c.start(new)
                    c.members = c.members + [new]
                self.order("add-replica", new, c.address(new))
            else:
                old = random.choice(c.members)
                self.order("remove-replica", old)
                with self.lock:
                    c.members = [n for n in c.members if n != old]
                    c.thaw()
                    c.stop(old)
            with self.lock:
                c.only(*c.members, file="flexgate.toml")
                [c.configure_replica(n, c.members) for n in c.members]
                [c.point(it, c.addresses(through=it)) for it in c.real + c.schedulers]

    def fault(self, kind):
        if kind in ("replace", "resize"):
            may_be_two = not DAMAGE & set(ARGS.faults.split(","))
            steps = self.random.choice(
                [["add", "remove"], ["remove", "add"]][
                    : 1 + (may_be_two or len(self.c.members) > 3)
                ]
            )
            steps = (
                steps
                if kind == "replace"
                else ["add" if len(self.c.members) == 3 else "remove"] * 2
            )
            if not self.changer and steps.count("add") <= len(self.unused):
                self.done[kind] += 1
                self.changer = threading.Thread(
                    target=self.change_members, args=(steps,), daemon=True
                )
                self.changer.start()
            return
        if ARGS.aim:
            self.closed.clear()
            self.closed.wait(2)
            time.sleep(self.random.uniform(0, 0.35))
        with self.lock:
            self.inflict(kind)

    def inflict(self, kind):
        c, r, few = self.c, self.random, max(1, (len(self.c.members) - 1) // 2)
        hit = r.sample(c.members, r.randint(1, few))
        leader = Counter(c.ping(n, 0.1).leader for n in c.members if n in c.running).most_common(1)
        if leader and leader[0][0] in c.members and leader[0][0] not in hit and r.random() < 0.5:
            hit[0] = leader[0][0]
        if ARGS.minority_s:
            self.victims = (
                self.victims
                or (hit + [n for n in r.sample(c.members, len(c.members)) if n not in hit])[:few]
            )
            hit = r.sample(self.victims, r.choice([1, 1, few]))
        if kind in ("wipe", "rollback", "tear", "rot"):
            hit = [n for n in hit if kind != "rollback" or n in self.old][
                : max(0, (1 if self.changer else few) - len(self.damaged))
            ]
            self.damaged |= set(hit)
        hit = (
            list(c.members)
            if kind in ("power", "blackout")
            or kind == "full"
            and r.random() < 0.5
            and not ARGS.minority_s
            else hit
        )
        rest = [n for n in c.members if n not in hit]
        self.faults.append((now(), f"{kind} {hit}"))
        self.done[kind] += 1
        everyone = rest + c.schedulers + c.real
        both_ways = [p for a in hit for b in everyone for p in ((a, b), (b, a))]
        if kind in ("kill", "term", "power", "wipe", "rollback", "tear", "rot"):
            c.thaw()
            c.stop(
                *hit, how=signal.SIGTERM if kind == "term" and not self.paused else signal.SIGKILL
            )
            for n in hit:
                old = TOP / f"old-{n}"
                packs = sorted(c.state(n).glob("payloads/*.pack"))
                if kind in ("wipe", "rollback"):
                    c.wipe(n)
                if kind == "rollback":
                    shutil.copytree(old, c.state(n))
                elif kind == "tear" and packs:
                    file = r.choice([packs[-1], c.state(n) / "raft.log"])
                    os.truncate(file, r.randrange(len(file.read_bytes().rstrip(b"\0")) + 1))
                elif kind == "rot" and packs:
                    r.choice(packs).unlink()
                elif (
                    kind in ("kill", "term")
                    and n not in self.damaged
                    and (n not in self.old or r.random() < 0.3)
                ):
                    shutil.rmtree(old, ignore_errors=True)
                    shutil.copytree(c.state(n), old)
                    self.old.add(n)
            if r.random() < 0.6:
                c.start(*hit)
        elif kind in ("blackout", "outage"):
            c.thaw()
            c.cut_power(hit)
            if r.random() < 0.6:
                c.start(*hit)
        elif kind == "loop":
            self.starvers.append(
                threading.Thread(target=self.crash_loop, args=(hit[0], self.healing))
            )
            self.starvers[-1].start()
        elif kind == "hub":
            c.links.cut(hit, [n for n in rest if n != leader[0][0]])
        elif kind == "skip":
            with suppress(Failed):
                c.admin.call(
                    "Skip",
                    calls.SkipRequest(cycle=self.cycle, advance=r.choice([1, 1, 3]), cause="drill"),
                    1,
                    1,
                )
        elif kind == "hold":
            self.held.add(area := r.choice(c.real))
            c.flexgate("admin", "hold", area, "--note", "drill", "--timeout", 1, check=False)
        elif kind == "freeze":
            for n in hit:
                subprocess.run(["fsfreeze", "--freeze", c.state(n).parent], capture_output=True)
                CLEANUP.callback(c.thaw)
        elif kind == "full":
            c.thaw()
            for n in hit:
                folder = c.state(n).parent
                size = shutil.disk_usage(folder).free - r.choice([20 << 20, 20 << 20, 4 << 20, 0])
                subprocess.run(
                    ["fallocate", "-l", str(size), folder / "filler"], capture_output=True
                )
        elif kind == "pause":
            for n in filter(c.running.get, hit):
                c.send(n, signal.SIGSTOP)
                self.paused.add(n)
        elif kind == "starve":
            for n in hit:
                self.starvers.append(threading.Thread(target=self.starve, args=(n, self.healing)))
                self.starvers[-1].start()
        elif kind == "thin":
            c.links.set(both_ways, rate=r.choice([3e4, 2e5, 6e5]))
        elif kind == "mute":
            c.links.mute(hit, rest)
        elif kind == "deaf":
            c.links.mute(rest, hit)
        elif kind == "isolate":
            c.links.cut(hit, rest)
        elif kind == "pair":
            c.links.cut(hit[:1], [r.choice(rest)])
        elif kind == "lag":
            c.links.cut(hit, rest)
            first = self.cycle
            until(lambda: self.cycle > first + 17, r.choice([4, 30]))
        elif kind == "disk":
            c.slow_disk(hit, r.choice([100, 500, 2000, 99999]))
        else:
            who = r.choice(c.schedulers if kind == "scheduler" else c.real or c.schedulers)
            how = r.choice(["kill", "pause", "cut", "wipe"])
            self.faults[-1] = (now(), f"{kind} {who} {how}")
            if how == "pause" and who in c.running:
                c.send(who, signal.SIGSTOP)
                self.paused.add(who)
            elif how == "cut":
                c.links.cut([who], r.sample(c.members, r.randint(1, len(c.members))))
            else:
                c.wipe(who) if how == "wipe" else c.stop(who)

    def notice_exits(self):
        for who, process in list(self.c.running.items()):
            if process.poll() is not None and "No space left" in self.c.log(who)[-300:]:
                del self.c.running[who]
            elif process.poll() is not None:
                self.problems.append(
                    f"{who} exited with {process.returncode}: {self.c.log(who)[-500:]}"
                )
                del self.c.running[who]

    def episode(self):
        c, r = self.c, self.random
        self.paused, self.damaged, self.starvers, self.healing = set(), set(), [], threading.Event()
        kinds = r.choices(
            ARGS.faults.split(","), k=r.choice([2, 3] if ARGS.minority_s else [1, 1, 2, 3])
        )
        self.changer, self.held, self.victims = None, set(), None
        if ARGS.spare and r.random() < 0.7:
            kinds = [r.choice(["replace", "resize"]), *kinds]
        for kind in kinds:
            self.fault(kind)
            time.sleep(r.choice([3, 6]) if len(kinds) == 1 else r.choice([0, 0.3, 1.2, 2.5]))
        if ARGS.minority_s:
            began = now()
            time.sleep(ARGS.minority_s)
            self.spells.append((began, now(), [it[1] for it in self.faults[-len(kinds) :]]))
        self.faults.append((now(), "heal" + " alone" * (len(kinds) == 1)))
        self.healing.set()
        [it.join() for it in self.starvers]
        c.links.heal(r.random() < 0.4)
        c.slow_disk(c.ports, 0)
        c.thaw()
        for who in filter(c.running.get, self.paused):
            c.send(who, signal.SIGCONT)
        with self.lock:
            [(c.state(n).parent / "filler").unlink(missing_ok=True) for n in c.ports]
            self.notice_exits()
            c.start(*[it for it in c.members + c.schedulers + c.real if it not in c.running])
        if self.changer:
            self.changer.join()
        if not until(lambda: all(map(c.is_healthy, c.members)), 40):
            self.problems.append(
                f"not healthy after {self.faults[-4:]}: {[str(c.ping(n)).split()[:14] for n in c.members]}"
            )
            return False
        for area in self.held:
            self.order("release", area, "--note", "drill")
        for area in c.real:
            if not until(lambda: c.view(area).status.basis.HasField("summary"), 40):
                self.problems.append(
                    f"{area} had no summary for 40 s after {self.faults[-4:]}: {c.log(area)[-500:]}"
                )
                return False
        if ARGS.stores:
            self.back_up()
        cycle = self.cycle
        if not until(lambda: self.cycle > cycle, 30):
            self.problems.append(f"no schedule for 30 s after {self.faults[-4:]}")
            return False
        return True

    def back_up(self):
        source = self.c.state(self.random.choice(self.c.members))
        done = self.c.flexgate("admin", "back-up", source, "backup", check=False)
        self.done[
            "backups" if done.returncode == 0 else f"failed backup: {done.stderr[-200:]}"
        ] += 1
        return done.returncode == 0

    def restore(self):
        c = self.c
        time.sleep(3)
        c.expect("a backup", self.back_up)
        for n in c.members:
            c.wipe(n)
            c.flexgate("admin", "restore", "backup", c.state(n))
        c.start(*c.members)
        c.wait_healthy()
        self.done["horizon"] = horizon(c)

    def breach(self):
        c = self.c
        for step in "save", "put back":
            time.sleep(6)
            c.stop(*c.members)
            for n in c.members:
                old = TOP / f"old-{n}"
                if step == "save":
                    shutil.copytree(c.state(n), old)
                else:
                    c.wipe(n)
                    old.rename(c.state(n))
            c.start(*c.members)
        self.cycle = 1
        time.sleep(12)

    def play(self):
        jobs = [(self.hand, (it,)) for it in self.c.hands]
        jobs += [(self.reader, (it,)) for it in ("viewer", "op1", "fetcher")]
        jobs += [(it, ()) for it in (self.gates, self.weather, self.deliveries)]
        threads = [threading.Thread(target=job, args=args, daemon=True) for job, args in jobs]
        [it.start() for it in threads]
        try:
            until(lambda: self.cycle > 2, 30)
            if ARGS.breach:
                self.breach()
            while not ARGS.breach and now() - self.began < ARGS.seconds:
                if not (time.sleep(1) is None if ARGS.control else self.episode()):
                    break
        finally:
            self.over.set()
            [it.join() for it in threads]
        self.notice_exits()

    def audit(self):
        """What the registry holds at the end, and what each replica's disk does."""
        c = self.c
        until(lambda: not c.cycle().closed_at, 10)
        c.stop(*c.schedulers)
        time.sleep(1)
        owing = lambda: [
            it.area for it in c.overview().areas if it.area in c.real and it.results_owed
        ]
        until(lambda: not owing(), 30)
        c.stop(*c.real)
        if ARGS.stores:
            self.restore()
        last, areas = c.cycle().number, c.hands + c.real

        def listed(method, make):
            for first in range(0, last + 1, 100):
                span = calls.Span(first_cycle=first, last_cycle=first + 99, limit=10000)
                yield from c.admin.call(method, make(span), attempt_s=10).items

        end = dict(hands=c.hands, real=c.real, versions={}, parts={}, schedules={}, disks={})
        for area in areas:
            found = listed("ListVersions", lambda it: calls.ListVersionsRequest(span=it, area=area))
            end["versions"][area] = [
                (it.number, it.cycle, it.digest, dict(it.ties)) for it in found
            ]
        wanted = {it[2] for each in end["versions"].values() for it in each}
        for it in listed("ListCycles", lambda it: calls.ListCyclesRequest(span=it)):
            if it.schedule.id:
                cycle = it.cycle.number
                head = c.admin.call(
                    "ReadSchedule", calls.ReadScheduleRequest(cycle=cycle, takes_head=True)
                )
                pieces = pieces_of(head.payload)
                end["schedules"][cycle] = dict(
                    id=it.schedule.id, inputs=it.schedule.inputs, pieces=pieces
                )
                if (
                    ARGS.deadline_s
                    and (took := unix(it.at) - unix(it.cycle.closed_at)) > ARGS.deadline_s + 0.3
                ):
                    self.problems.append(
                        f"G8: cycle {cycle} was published {took:.2f} s after its gate"
                    )
                wanted |= {it.schedule.payload, *pieces}
                for area in areas:
                    got = c.admin.call(
                        "ReadSetpoints", calls.ReadSetpointsRequest(area=area, cycle=cycle)
                    )
                    end["parts"][cycle, area] = self.of_setpoints(got)
        found = listed("ListReports", lambda it: calls.ListReportsRequest(span=it))
        end["results"] = [
            (it.area, it.cycle, it.schedule_id, it.verification.verdict, it.verification.detail)
            for it in found
        ]
        end["inputs"] = {}
        for version in range(1, c.admin.call("ReadInputs", calls.ReadInputsRequest()).version + 1):
            files = c.admin.call("ReadInputs", calls.ReadInputsRequest(version=version)).files
            end["inputs"][version] = files["outages.csv"].digest
            wanted |= {it.digest for it in files.values() if it.digest}

        def is_served(wanted):
            with suppress(Failed):
                return (
                    digest(c.admin.call("Fetch", calls.FetchRequest(digests=[wanted])).payloads[0])
                    == wanted
                )

        if ARGS.stores:
            end["disks"][1] = [it for it in wanted if not is_served(it)]
        for n in [] if ARGS.stores else c.members:
            until(lambda: wanted <= on_disk(c.state(n)), 10, 1)
            end["disks"][n] = sorted(wanted - on_disk(c.state(n)))
        end["wanted"] = len(wanted)
        end["drafts"] = sum(c.log(it).count("a draft is stored") for it in c.schedulers)
        end["limps"] = sum(c.log(n).count("replicas find this one slow") for n in c.members)
        c.stop_all()  # Before their disks go.
        self.problems += [
            f"{it} has panicked"
            for it in c.members + c.schedulers + c.real
            if "panicked" in c.log(it)
        ]
        return end


def number(data, at):
    value = shift = 0
    while True:
        value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return value, at


def pieces_of(head):
    if not head.startswith(b"FGHD"):
        return []
    length, at = number(head, 37)
    at, found = at + length, []
    for _ in range(2):
        count, at = number(head, at)
        found += [head[at + 32 * n : at + 32 * n + 32].hex() for n in range(count)]
        at += 32 * count
    return found


def on_disk(state):
    """The payloads whose records are whole, by their bytes' own hash."""
    found = set()
    for file in state.glob("payloads/*.pack"):
        data = file.read_bytes()
        for head in re.finditer(rb"FGPL(.{16})(.{32})", data, re.S):
            lengths = {int.from_bytes(head[1][n : n + 4], "little") for n in range(0, 16, 4)}
            if any(
                blake3(data[head.end() : head.end() + n]).digest() == head[2]
                for n in lengths
                if 0 < n < 5e6
            ):
                found.add(head[2].hex())
    return found


def check():
    load = Load()
    load.play()
    record = dict(
        ops=load.ops,
        faults=load.faults,
        spells=load.spells,
        began=load.began,
        end=load.audit(),
        problems=load.problems,
    )
    if ARGS.record:
        with open(ARGS.record, "wb") as out:
            pickle.dump(record, out)
    breaches, figures = judge.judge(record)
    for line in breaches[:20]:
        say(line[:900])
    if breaches:
        say(*(f"{at - load.began:.1f} {what};" for at, what in load.faults))
    if os.environ.get("KEEP"):
        say("logs in", TOP)
    return (
        not breaches,
        f"seed {ARGS.seed}, {ARGS.replicas} replicas, {len(breaches)} alarms; {figures}; {dict(load.done)}",
    )


if __name__ == "__main__":
    main(check)
