"""Promises 8 and 10, and docs/deliveries.md: numbered feeds against a pair with ties and two schedulers, under seeded faults.

Each round runs seven feeds at once, by PUT, by marker and by `flexgate deliver`, with retries, late and invalid documents.
Faults strike meanwhile, and harm at most one disk of each kind. Then all is healed, only readings that lack a final answer are sent again, and the record is checked:

  kept    no row is older than a document that got 200, or that got 202 at a disk that was not harmed since
  same    both copies have the same inputs
  answer  an invalid document never gets 200, and a valid one never 422, nor 409 unless a higher one was sent
  told    the registry has the last switches, and the last reading
  paid    a period's metered mean in the statement is that of the highest revision of each row that was sent
  safe    at all times, the outputs of the highest incarnation fit some inputs that are no older than those that got 200
  live    the healed pair has a summary

The seed fixes the faults and each feed's choices, but not the machine's timing.
`--plant` puts both disks back, so it must exit 1. `--control` leaves out the faults.
"""

import argparse
import itertools
import json
import os
import random
import re
import shutil
import signal
import threading
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field

from harness import TOP, Stuck, calls, iso, main, rows_in, say, unix, until
from harness.formats import rows_if_any
from harness.hand import enrol
from harness.one_area import SETTINGS
from harness.pair import BOTH, Pair
from harness.plant import battery
from harness.shims import shift_clock

SCHEDULERS, STORES, SECTION_MW = ("scheduler", "scheduler-2"), "wxyz", {"t1": 0.3, "t2": 0.1}
ROUND_S, SETTLE_S = 12, 40
PAUSE_S = {"meter.csv": 0.15, "charge.csv": 0.4, "ties.csv": 3, "area.toml": 3}
GRACE_S = 8  # The manual gives outputs 3 s. The rest is for a busy machine.
NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;
 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9;
 3 1 0.3 0 0 0 1 1 0 20 1 1.1 0.9;
 4 1 0.1 0 0 0 1 1 0 20 1 1.1 0.9;
];
mpc.gen = [ 1 0 0 999 -999 1 1 1 999 -999; ];
mpc.branch = [
 1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360;
 2 3 0.0001 0.0002 0 2 0 0 0 0 0 -360 360;
 2 4 0.0001 0.0002 0 2 0 0 0 0 0 -360 360;
];
"""


class Exchange(Pair):
    APPLY = ("--base", "1,0", *(f"--section={tie}={mw},0" for tie, mw in SECTION_MW.items()))
    NETWORK, STEP_S, COMMAND_S = NETWORK, 90, 120

    def __init__(self):
        ties = 'ties = [{ tie = "t1", branch = 2 }, { tie = "t2", branch = 3 }]'
        super().__init__([battery(it, 1, 80, 40) for it in STORES], {0: 2.2}, ties)
        head = f'folder = "input"\nstate = "state"\nthreads = 1\n{self.listeners("scheduler-2")}[clock]\n'
        self.issue("scheduler-2", "scheduler:s2")
        self.configure("scheduler-2", head, None, self.addresses(through="scheduler-2"))
        (self.folder("scheduler-2") / "input").mkdir()
        shift_clock(self, "scheduler-2", 0)
        self.start("scheduler-2")

    def enrolled(self):
        enrol(self, "n", 0.7, 0, most=20)
        self.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\nn,2\n")
        for tie in SECTION_MW:
            self.flexgate("admin", "add-tie", tie, "--feeder", "n", "--neighbour", "t")
        head = f'folder = "input"\nstate = "state"\nthreads = 1\n{self.listeners("scheduler")}[clock]\n'
        self.configure("scheduler", head, None, self.addresses(through="scheduler"))
        for who in *BOTH, "scheduler":
            shift_clock(self, who, 0)

    def inputs(self, who):
        """The files in force at a copy, or with `registry` the schedulers'."""
        shutil.rmtree(out := TOP / "fetched", ignore_errors=True)
        source = ["--area", self.folder(who) / "input"] if who in BOTH else []
        self.flexgate("inputs", *source, "--out", out, check=False)
        files = {it.name: it.read_text() for it in out.glob("*") if it.is_file()}
        if who in BOTH and "profiles.csv" in files:
            # What is fetched ends where the highest revision does. Later rows are only in `kept`.
            rank = lambda it: [
                int(n or 0) for n in re.match(r"(?:(\d+)-)?(\d+)(?:\.(\d+))?_", it.name).groups()
            ]
            kept = sorted(self.folder(who).glob("input/kept/*_profiles.csv"), key=rank)
            texts = [*(it.read_text() for it in kept), files["profiles.csv"]]
            lines = [line for text in texts if "cut" not in text for line in text.splitlines()[1:]]
            files["profiles.csv"] = "\n".join(["time,factory,sun,half", *lines])
        return files


# What the feeds send.


@dataclass
class Document:
    feed: str
    revision: tuple
    text: str
    is_valid: bool
    made: float = field(default_factory=time.monotonic)
    answers: list = field(default_factory=list)  # Of (sent, answered, receiver, way, code, text).

    def __post_init__(self):
        self.rows = keyed(self.feed, self.text) if self.is_valid else {}
        stem, ending = self.feed.removeprefix("grid/").split(".")
        self.name = "{}@{}-{}.{}.{}".format(stem, *self.revision, ending)

    def rank(self, key):
        return (self.rows[key][0] if self.feed == "charge.csv" else 0, self.revision)

    def accepted_at(self):
        return min((it[1] for it in self.answers if it[4] == 200), default=float("inf"))


def keyed(feed, text):
    """A file's rows, by what docs/area.md says that each one replaces."""
    at = lambda row: round(unix(row["time"]), 3)
    match feed:
        case "profiles.csv":
            return {at(it): float(it["factory"]) for it in rows_in(text)}
        case "meter.csv":
            return {at(it): float(it["p_mw"]) for it in rows_in(text)}
        case "charge.csv":
            return {it["id"]: (at(it), float(it["mwh"])) for it in rows_in(text)}
        case "ties.csv":
            return {it["tie"]: (at(it), it["feeder"]) for it in rows_in(text)}
    return {"whole": text}


class Feed:
    def __init__(self, soak, name):
        self.soak, self.x, self.name = soak, soak.x, name
        self.random = random.Random(f"{soak.seed} {name}")
        self.receivers = SCHEDULERS if name.startswith("grid/") else BOTH
        self.revision, self.sent, self.out, self.level = (0, 1000, 0), [], "w", 2.2

    def text(self, n):
        x, pick, now = self.x, self.random, iso(round(self.x.now(), 3))
        some = lambda items: pick.sample(list(items), pick.randint(1, len(items)))
        if pick.random() < 0.15:
            self.out, self.level = pick.choice(STORES), pick.choice([2.1, 2.4, 2.8])
        match self.name:
            case "profiles.csv":
                first = x.plant.period() + pick.choice([-1, 0, 0, 1])
                periods = range(first, first + pick.randint(102, 130))
                load = lambda it: (
                    self.level + n * 1e-5 if it <= x.plant.period() + 1 else 1 + n * 1e-5
                )
                lines = (f"{iso(x.at(it))},{load(it):.5f},0,0.5\n" for it in periods)
                return "time,factory,sun,half\n" + "".join(lines)
            case "meter.csv":
                past = [key for it in self.sent[-20:] for key in it.rows]
                corrected = [iso(pick.choice(past))] if past and pick.random() < 0.3 else []
                lines = (f"{it},{pick.uniform(1, 2):.5f},0\n" for it in [*corrected, now])
                return "time,p_mw,q_mvar\n" + "".join(lines)
            case "charge.csv":
                lines = (f"{now},{it},{x.plant.energy[it]:.4f}\n" for it in some(STORES))
                return "time,id,mwh\n" + "".join(lines)
            case "ties.csv":
                lines = (f"{now},{it},{pick.choice('tn')}\n" for it in some(SECTION_MW))
                return "time,tie,feeder\n" + "".join(lines)
            case "outages.csv":
                return f"id,note_n\n{self.out},n{n}\n"
            case "area.toml":
                return f"# {n}\n{SETTINGS}"
        return f"element,row,from,until\nbranch,1,{iso(4e9 + n * 900)},\n"

    def next(self, is_valid):
        epoch, number, amendment = self.revision
        steps = [(epoch, number + 1, 0), (epoch, number, amendment + 1), (epoch + 1, 1, 0)]
        self.revision = self.random.choices(steps, [20, 3, 1])[0]
        text = self.text(len(self.sent) + 1) + ("" if is_valid else "cut,,,,,,sho")
        self.sent.append(Document(self.name, self.revision, text, is_valid))
        return self.sent[-1]

    def attempt(self, document, who, way):
        x, name, began, code, said = self.x, document.name, time.monotonic(), None, ""
        folder = x.folder(who) / "input"
        with suppress(OSError):
            if way == "put":
                code, said = x.put(who, name, document.text, 2)
            elif way == "marker":
                with self.soak.disks:
                    if not (folder / f"{name}.ready").exists():
                        (folder / name).write_text(document.text)
                        (folder / f"{name}.ready").touch()
                code, said = x.ack(who, name, 1.5)
            else:
                (file := TOP / f"by-hand-{who}" / name).parent.mkdir(exist_ok=True)
                file.write_text(document.text)
                done = x.flexgate("deliver", "--to", folder, file, check=False)
                said = (done.stdout + done.stderr).strip()
                code = (it := re.search(r"(?<![\w.@-])(20[02]|4\d\d|503) ", said)) and int(it[1])
        document.answers.append((began, time.monotonic(), who, way, code, said))
        return code

    def send(self, document, end):
        ways = (
            ["put", "put", "put", "marker", "marker", "deliver"] if document.is_valid else ["put"]
        )
        first, insists = self.random.randrange(2), self.random.random() < 0.5
        for n in range(4):
            code = self.attempt(document, self.receivers[(first + n) % 2], self.random.choice(ways))
            if code in (200, 409, 422) or (code == 202 and not insists) or time.monotonic() > end:
                return

    def run(self, seconds):
        """Feeds stop at unlike times, since a later document would hide the loss of an earlier one."""
        end, late = time.monotonic() + seconds, []
        while time.monotonic() < end:
            luck = self.random.random()
            if luck < 0.1:
                late.append(self.next(True))
            elif luck < 0.2 and self.sent:
                self.send(self.random.choice(self.sent[-10:]), end)
            else:
                self.send(self.next(luck > 0.25), end)
                if late and luck > 0.6:
                    self.send(late.pop(), end)
            time.sleep(self.random.random() * PAUSE_S.get(self.name, 1))
        for document in late:
            self.send(document, end)

    def insist(self):
        """Sends again what has had no final answer, so that it is known which rows count."""
        for document in self.sent:
            end = time.monotonic() + 30
            while document.is_valid and time.monotonic() < end:
                if any(it[4] in (200, 409) for it in document.answers):
                    break
                self.attempt(document, self.random.choice(BOTH), "put")
                time.sleep(0.05)


# The faults, and the checker.


def loading(drawn):
    voltage = 1.01
    for _ in range(20):
        voltage = 1.01 - complex(0.001, 0.002) * (drawn / voltage).conjugate()
    return abs(drawn / voltage) / 2


class Soak:
    def __init__(self, seed):
        self.seed, self.random, self.x = seed, random.Random(seed), Exchange()
        names = "profiles.csv meter.csv charge.csv ties.csv outages.csv area.toml grid/outages.csv"
        self.feeds = {it: Feed(self, it) for it in names.split()}
        self.disks, self.paused, self.snapshots = threading.RLock(), set(), {}
        self.harmed, self.steady_since, self.restored_at = {}, dict.fromkeys(BOTH, 0), 0
        self.floor, self.counts, self.breaches, self.faults = {}, Counter(), [], []

    def breach(self, kind, words):
        self.breaches.append(f"{kind}: {words}")
        say("BREACH", kind, words)

    def stop(self, who):
        self.steady_since[who] = float("inf")
        self.paused.discard(who)
        self.x.stop(who)

    def start(self, who):
        if who not in self.x.running:
            self.x.start(who)
            self.steady_since[who] = time.monotonic()

    def snapshot(self, who):
        """Of a paused process, as a file system's snapshot would be."""
        shutil.rmtree(target := TOP / f"snapshot-{who}", ignore_errors=True)
        with self.disks:
            self.x.send(who, signal.SIGSTOP)
            time.sleep(0.2)
            for part in "input", "state":
                with suppress(shutil.Error):
                    shutil.copytree(self.x.folder(who) / part, target / part)
            self.x.send(who, signal.SIGCONT)
        self.snapshots[who] = target

    def roll_back(self, who, parts, is_wipe):
        self.stop(who)
        copy = self.random.choice([shutil.copy, shutil.copy2])  # With new dates, or the old ones.
        with self.disks:
            for part in parts:
                folder, draft = self.x.folder(who) / part, self.x.folder(who) / "draft"
                draft.mkdir() if is_wipe else shutil.copytree(
                    self.snapshots[who] / part, draft, copy_function=copy
                )
                with suppress(FileNotFoundError):
                    folder.rename(TOP / f"lost-{who}-{part}-{len(self.faults)}")
                draft.rename(folder)
            self.harmed[who] = time.monotonic()

    def strike(self, victims):
        x, pick = self.x, self.random
        kind = pick.choice(
            ["kill", "kill", "start", "pause", "cut", "heal", "clock", "wipe", "restore", "restore"]
        )
        who = pick.choice(
            [
                *BOTH,
                *BOTH,
                *SCHEDULERS,
                *([pick.choice(x.members)] if kind in ("kill", "pause") else []),
            ]
        )
        detail = ""
        if kind in ("wipe", "restore"):
            who = pick.choice([victims[0], *victims])
            detail = pick.choice([["input", "state"], ["input", "state"], ["input"], ["state"]])
            self.roll_back(who, detail, kind == "wipe")
            if pick.random() < 0.4 and who in BOTH:
                self.stop("b" if who == "a" else "a")
                detail = [*detail, "and the other dies"]
            self.start(who)
        elif kind == "kill":
            self.stop(who)
            if pick.random() < 0.5:
                detail = "and start"
                self.start(who)
        elif kind == "start":
            self.start(who)
        elif kind == "pause" and who in x.running:
            self.steady_since[who] = float("inf")
            self.paused.add(who)
            x.send(who, signal.SIGSTOP)
        elif kind == "cut":
            detail = pick.choice([BOTH, x.members, [*BOTH, *x.members]])
            pick.choice([x.links.cut, x.links.mute])([who], detail)
        elif kind == "heal":
            x.links.heal(reset=pick.random() < 0.5)
        elif kind == "clock":
            shift_clock(x, who, detail := pick.choice([-86400, -3600, -20, 20, 3600, 86400]))
        self.note(kind, who, detail)

    def note(self, kind, *words):
        self.counts[kind] += 1
        self.faults.append((time.monotonic(), kind, *words))
        say(f"  {iso(int(self.x.now()))} {kind}", *words)

    def heal(self):
        self.x.links.heal(reset=self.random.random() < 0.5)
        for who in *BOTH, *SCHEDULERS:
            shift_clock(self.x, who, 0)
        while self.paused:
            self.x.send(who := self.paused.pop(), signal.SIGCONT)
            self.steady_since[who] = time.monotonic()
        for who in *self.x.members, *BOTH, *SCHEDULERS:
            self.start(who)

    def restore_registry(self):
        """By docs/operations.md."""
        x = self.x
        self.note("restore the registry")
        for who in list(x.running):
            self.stop(who)
        for who in *x.members, *BOTH:
            x.wipe(who)
            shutil.rmtree(x.folder(who) / "archive", ignore_errors=True)
        for n in x.members:
            x.flexgate("admin", "restore", "backup", x.state(n))
        x.plant.highest, self.restored_at = 0, x.now()
        x.start(*x.members)
        x.leader()
        x.point_admin(x.members)
        self.heal()
        time.sleep(5)
        for tie in SECTION_MW:
            _, feeder = keyed("ties.csv", x.inputs("a").get("ties.csv", "")).get(tie, (0, "n"))
            x.flexgate("admin", "set-feeder", tie, feeder, check=False)
        for who in BOTH:
            self.snapshot(who)  # An older `state` would be one that the manual says to move away.

    def is_owed(self, document):
        return any(
            code == 200 or (code == 202 and sent > self.harmed.get(who, 0))
            for sent, _, who, _, code, _ in document.answers
        )

    def wrong_rows(self, where, feed, text):
        """Compares one file in force with the record."""
        found, best, origin = keyed(feed, text) if text else {}, {}, {}
        for document in self.feeds[feed].sent:
            is_owed = self.is_owed(document)
            for key, row in document.rows.items():
                if found.get(key) == row:
                    origin[key] = max(
                        origin.get(key, document), document, key=lambda it: it.rank(key)
                    )
                if is_owed or self.floor.get((feed, key)) is document:
                    best[key] = max(best.get(key, document), document, key=lambda it: it.rank(key))
        for key, owed in best.items():
            if feed == "profiles.csv" and key < self.x.at(self.x.plant.period()):
                continue
            if feed == "meter.csv" and key < max(best | found):
                continue  # Only the last file is kept. `wrong_means` checks the rest.
            if key not in origin or origin[key].rank(key) < owed.rank(key):
                has = origin[key].name if key in origin else repr(found.get(key))
                yield (
                    "kept",
                    f"{where} has {has} for {key} of {feed}, though {owed.name} got {[it[2:] for it in owed.answers]}",
                )
        self.seen |= {(feed, key): it for key, it in origin.items()}

    def wrong_means(self):
        """By docs/statements.md, for the period before. A restored registry may lack its readings."""
        x, rows = self.x, {}
        start, end = x.at(x.plant.period() - 1), x.at(x.plant.period())
        for document in self.feeds["meter.csv"].sent:
            rows |= document.rows
        if not self.restored_at < start >= x.at(0) or max(rows, default=0) < end:
            return
        edges = [start, *sorted(it for it in rows if it > start)]
        mean = (
            sum(rows[b] * (min(b, end) - a) for a, b in itertools.pairwise(edges) if a < end) / 900
        )
        request = calls.ReadStatementRequest(since=iso(start), until=iso(end), area="t")
        metered = [it.metered.p_mw for it in x.ask("ReadStatement", request).lines]
        self.counts["means seen"] += 1
        if len(metered) != 1 or abs(metered[0] - mean) > 2e-6:
            yield (
                "paid",
                f"the statement has {metered} MW from {iso(start)}, and the rows give {mean}",
            )

    def wrongs(self):
        x, self.seen = self.x, {}
        held = {who: x.inputs(who) for who in BOTH}
        for feed in self.feeds:
            if feed.startswith("grid/"):
                yield from self.wrong_rows(
                    "the registry", feed, x.inputs("registry").get("outages.csv")
                )
                continue
            for who in BOTH:
                yield from self.wrong_rows(who, feed, held[who].get(feed))
            a, b = (keyed(feed, held[who].get(feed, "")) for who in BOTH)
            if feed in ("meter.csv", "profiles.csv"):
                first = max(a | b, default=0) if feed == "meter.csv" else x.at(x.plant.period())
                a, b = ({key: row for key, row in it.items() if key >= first} for it in (a, b))
            if differ := sorted(key for key in a | b if a.get(key) != b.get(key)):
                yield (
                    "same",
                    f"{feed} differs in {len(differ)} rows, such as {differ[0]}: {a.get(differ[0])} and {b.get(differ[0])}",
                )
        yield from self.wrong_means()
        view = x.view("t")
        for tie, (at, feeder) in keyed("ties.csv", held["a"].get("ties.csv", "")).items():
            # A later switch that is owed to nobody may have reached the registry, and then gone with its disk.
            report = view.ties[tie].reports.get("t")
            told = report and (round(unix(report.at), 3), view.ties[tie].feeder)
            is_later = any(
                it.rows.get(tie) == told
                for it in self.feeds["ties.csv"].sent
                if not self.is_owed(it)
            )
            if view.ties[tie].feeder != feeder and not (told and is_later and told[0] > at):
                yield (
                    "told",
                    f"the registry has {view.ties[tie].feeder} for {tie}, and the area {feeder}",
                )
        newest = max(keyed("meter.csv", held["a"].get("meter.csv", "")), default=0)
        if unix(view.status.metered_at) < newest - 0.002:
            yield (
                "told",
                f"the registry's reading is of {view.status.metered_at}, and the area's of {iso(newest)}",
            )
        if not x.has_summary("t"):
            yield "live", f"no summary: { {who: x.complaints(who) for who in BOTH} }"

    def settle(self):
        wrongs = [("live", "the exchange doesn't answer")]

        def look():
            wrongs[:] = list(self.wrongs())
            return not wrongs

        until(look, SETTLE_S, 1)
        for kind, words in wrongs[:8]:
            self.breach(kind, words)
        self.floor |= self.seen  # What both copies have had may not be undone either.

    def check_answers(self):
        for feed in self.feeds.values():
            for document in feed.sent:
                for _, answered, who, way, code, said in document.answers:
                    self.counts[f"answer {code}"] += 1
                    is_overtaken = any(
                        it.revision > document.revision and it.made < answered for it in feed.sent
                    )
                    if code == (422 if document.is_valid else 200) or (
                        code == 409 and not is_overtaken
                    ):
                        self.breach(
                            "answer", f"{document.name} got {code} by {way} at {who}: {said}"
                        )

    def candidates(self, feed, key):
        """The rows that an area may be acting on."""
        sent = [it for it in list(self.feeds[feed].sent) if key in it.rows]
        due = [it.revision for it in sent if it.accepted_at() < time.monotonic() - GRACE_S]
        return [it.rows[key] for it in sent if it.revision >= max(due)] if due else []

    def unsafe(self):
        x, period = self.x, self.x.plant.period()
        lists = self.candidates("outages.csv", "whole")
        loads = self.candidates("profiles.csv", x.at(period))
        folder, who = x.plant.outputs, x.plant.followed
        if time.monotonic() - self.steady_since[who] < GRACE_S:
            return None
        if int((folder / "incarnation").read_text()) < x.plant.highest:
            return None
        rows = [it for name in ("running.csv", "now.csv") for it in rows_if_any(folder / name)]
        rows = [it for it in rows if unix(it["time"]) == x.at(period)]
        told = {it["id"]: complex(float(it["p_mw"]), float(it["q_mvar"])) for it in rows}
        self.counts["outputs seen"] += bool(told)
        if told and lists and all(abs(told.get(rows_in(it)[0]["id"], 0)) > 1e-4 for it in lists):
            return f"{who} tells {told}, and the lists are {lists}"
        if told and loads and not any(it.get("unscheduled") == "1" for it in rows):
            least = min(loading(it - sum(told.values())) for it in loads)
            if least > 1.001:
                return f"{who} tells {told}, which loads the line to {least:.0%} with the loads {loads}"

    def watch(self):
        while True:
            with suppress(OSError, ValueError):
                if self.unsafe() and (time.sleep(0.5) or (words := self.unsafe())):
                    self.breach("safe", words)
                    time.sleep(10)
            time.sleep(0.2)

    def round(self, n, options):
        x, pick = self.x, self.random
        say(f"round {n}")
        if n % 3 == 0:
            x.gate(period := x.plant.period(unix(x.cycle().start)))
            x.go_to(period, 0.2)
            shutil.rmtree(TOP / "backup", ignore_errors=True)
            x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
        for who in *BOTH, *SCHEDULERS:
            if who not in self.snapshots or pick.random() < 0.3:
                self.snapshot(who)
        senders = [
            threading.Thread(target=it.run, args=[pick.uniform(2, ROUND_S)])
            for it in self.feeds.values()
        ]
        for sender in senders:
            sender.start()
        victims = pick.choice(BOTH), pick.choice(SCHEDULERS)
        for _ in range(4):
            time.sleep(pick.uniform(0.5, ROUND_S / 2.5))
            if not options.control:
                self.strike(victims)
        time.sleep(pick.choice([0, 0, GRACE_S + 6]))  # Long enough for a takeover.
        self.heal()
        for sender in senders:
            sender.join()
        self.feeds["meter.csv"].insist()
        if options.plant:
            for who in BOTH:
                self.stop(who)
            for who in BOTH:
                self.roll_back(who, ["input", "state"], False)
            self.heal()
        self.settle()
        if n % 3 == 2 and pick.random() < 0.5 and not (options.control or self.breaches):
            self.restore_registry()
            self.settle()

    def save(self, file):
        documents = [vars(it) | {"rows": None} for feed in self.feeds.values() for it in feed.sent]
        with open(file, "w") as out:
            json.dump({"faults": self.faults, "documents": documents}, out)


def check():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--record", help="a file for all that was sent and answered")
    parser.add_argument("--plant", action="store_true")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    say("KEPT" if os.environ.get("KEEP") else "in", TOP)
    soak = Soak(options.seed)
    threading.Thread(target=soak.watch, daemon=True).start()
    end = time.monotonic() + options.seconds
    try:
        for n in itertools.count():
            soak.round(n, options)
            if any(not it.startswith("live") for it in soak.breaches) or time.monotonic() > end:
                break
    finally:
        soak.check_answers()
        if options.record:
            soak.save(options.record)
    if not (soak.breaches or (soak.counts["answer 200"] and soak.counts["outputs seen"])):
        raise Stuck(f"there was too little to judge: {dict(soak.counts)}")
    sent = sum(len(it.sent) for it in soak.feeds.values())
    line = f"seed {options.seed}, {n + 1} rounds, {sent} documents, {len(soak.faults)} faults, {dict(soak.counts)}"
    return not soak.breaches, f"{line}; {soak.breaches[:1]}"


main(check)
