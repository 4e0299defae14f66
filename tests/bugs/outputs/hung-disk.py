"""Hangs one folder of one role, and then makes news. No withdrawal, result or schedule may wait for that disk.

The first argument is a key of `FOLDERS`. Only writes hang, as on a disk, or with `--share` every call, as on a lost file server.
The news are a trip, a gate and an outage, under impatient readers and a busy feed. Then the disk comes back, and all must recover.
With `--revoke` the only news is that the area's certificate is revoked. `--control` has no hang. It needs the right to mount, and `fsfreeze` or `bindfs`.
"""

import http.client
import itertools
import json
import os
import sys
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from harness import CONTROL, PERIOD_S, TOP, iso, main, mounts, records, rows_in, say, until
from harness import http as request
from harness.formats import rows_if_any
from harness.peers import PooledRoom, given_in, overloads
from harness.room import BREAKER, Gateway, Room

FOLDERS = {
    "area-input": ["t/input"],
    "area-state": ["t/state"],
    "area-outputs": ["t/outputs"],
    "area-archive": ["t/archive"],
    "scheduler-folder": ["scheduler/input"],
    "scheduler-state": ["scheduler/state"],
    "scheduler-outputs": ["scheduler/outputs"],
    "gateway-state": ["gateway-state"],
    "replica-state": [f"registry-{n}/state" for n in (1, 2, 3)],
    "pool-alone": ["a"],
    "pool-active": ["a", "b"],
    "pool-standby": ["a", "b"],
}
CASE = sys.argv[1]
KIND = mounts.Share if "--share" in sys.argv else partial(mounts.Disk, size="4G")
# For a withdrawal, for a result or a recovery, and for the readers to show a leak.
NEWS_S, STEP_S, READING_S = 20, 60, 40
MORE_THREADS, MORE_MB = 40, 100
FUTEX = "98" if os.uname().machine == "aarch64" else "202"
DISKS = {}


class Alone(Room):
    """One area, with a folder for each purpose."""

    def __init__(self):
        for name in FOLDERS[CASE]:
            (TOP / name).mkdir(parents=True)
            DISKS[name] = KIND(name)
        super().__init__()
        self.stop("scheduler")
        for who in "t", "scheduler":
            config = TOP / who / "config.toml"
            config.write_text(f'outputs = "outputs"\n{self.listeners(who)}{config.read_text()}')
        config = TOP / "t/config.toml"
        config.write_text(f'archive = "archive"\n{config.read_text()}')
        self.start("t", "scheduler")
        self.keys = {it: self.expect("a token", lambda it=it: self.token(it)) for it in self.api}
        self.doors = [("t", "")]

    def get(self, who, path, patience_s=2):
        return request(self.api[who], path, self.keys[who], patience_s=patience_s)

    def give(self, name, text, patience_s):
        return request(self.api["t"], f"/inputs/{name}", self.keys["t"], text, patience_s)

    def stream(self, who):
        """Gives the rows in force after each event."""
        connection = http.client.HTTPConnection("127.0.0.1", self.api[who], timeout=3)
        connection.request("GET", "/events", None, {"Authorization": f"Bearer {self.keys[who]}"})
        told, kind, data = {}, "", []
        for line in map(bytes.decode, connection.getresponse()):
            field, _, value = line.rstrip("\n").partition(": ")
            if field == "event":
                kind = value
            elif field == "data":
                data.append(value)
            elif line == "\n":
                told |= {kind: "\n".join(data)} if data else {}
                data = []
                yield rows_in(told.get("running", "")) + first_rows(told.get("schedule"))

    def victim(self):
        return f"registry-{self.leader()}/state" if CASE == "replica-state" else FOLDERS[CASE][0]

    def processes(self):
        return {who: it.pid for who, it in self.running.items()}


class Pooled(PooledRoom):
    def __init__(self):
        super().__init__("".join(FOLDERS[CASE]))
        self.doors = [(it, "/areas/t") for it in self.machines]

    def boot(self, *machines):
        DISKS.update({it: KIND(it) for it in machines})
        super().boot(*machines)

    def get(self, who, path, patience_s=2):
        return request(self.api[who], path, self.key, patience_s=patience_s)

    def give(self, name, text, patience_s):
        return request(self.api[self.sound], f"/areas/t/inputs/{name}", self.key, text, patience_s)

    def stream(self, who):
        highest, told = 0, []
        for line in self.open(who, "GET", "/events", patience_s=3):
            event = json.loads(line[6:]) if line.startswith(b"data: ") else {}
            if "now" in event and event["incarnation"] >= highest:
                highest = event["incarnation"]
                told = rows_in(event["running"]) + rows_in(event["now"])
            yield told

    def victim(self):
        hung = self.homes()[CASE == "pool-standby"]
        self.sound = next((it for it in self.machines if it != hung), hung)
        return hung

    def processes(self):
        found = {who: it.pid for who, it in self.running.items()}
        for name, it in self.hosts.items():
            found[name] = it.pid
            for file in Path(f"/proc/{it.pid}/task").glob("*/children"):
                with suppress(OSError):
                    found |= {f"{name}/t": int(pid) for pid in file.read_text().split()}
        return found


def first_rows(schedule):
    """The rows of a schedule.json for its first period."""
    it = json.loads(schedule or '{"outputs": []}')
    own = zip(it["devices"], it["outputs"][0], strict=True) if it["outputs"] else []
    return [{"id": name, "time": it["start"], "p_mw": p, "q_mvar": q} for name, (p, q, *_) in own]


class Readers:
    """What each interface that answers tells the battery."""

    def __init__(self, room, gateway):
        self.room, self.gateway, self.streams = room, gateway, {}
        for who, _ in room.doors:
            spawn(self.follow, who)

    def follow(self, who):
        """After a silence it connects again, and meanwhile keeps to its rows."""
        while True:
            with suppress(OSError, http.client.HTTPException):
                for told in self.room.stream(who):
                    self.streams[who] = told
            time.sleep(0.1)

    def fresh(self, who):
        told, end = [], time.monotonic() + 0.5
        with suppress(OSError, http.client.HTTPException):
            for told in self.room.stream(who):  # noqa: B007
                if time.monotonic() > end:
                    break
        return told

    def shown(self):
        room, told = self.room, {}
        for who, prefix in room.doors:
            code, text = room.get(who, f"{prefix}/running")
            told[f"{who}'s /running"] = rows_in(text) if code == 200 else []
            code, text = room.get(who, f"{prefix}/schedule")
            told[f"{who}'s /schedule"] = first_rows(text) if code == 200 else []
            told[f"{who}'s stream"] = self.streams.get(who)
            told[f"{who}'s new stream"] = self.fresh(who)
        if isinstance(room, Alone) and CASE != "area-outputs":
            files = (TOP / "t/outputs" / it for it in ("running.csv", "now.csv"))
            told["the files"] = [row for it in files for row in rows_if_any(it)]
        given = {name: given_in(rows, room.first) for name, rows in told.items()}
        return given | {"the gateway": self.gateway.given()}

    def showing(self, is_wrong):
        """The interfaces that still show a wrong output when their time is up."""
        wrong = lambda: [name for name, it in self.shown().items() if is_wrong(it)]
        return [] if until(lambda: not wrong(), NEWS_S) else wrong()

    def pester(self, is_over):
        room = self.room
        paths = [(who, it + path) for who, it in room.doors for path in ("/running", "/schedule")]
        paths += [(who, "/status") for who, _ in room.doors]
        paths += [("scheduler", "/outputs/generators.csv")] * ("scheduler" in room.api)
        while not is_over.wait(0.05):
            for who, path in paths:
                room.get(who, path, 0.2)
            self.fresh(room.doors[0][0])


def spawn(work, *words):
    threading.Thread(target=work, args=words, daemon=True).start()


def is_idle(thread):
    """A runtime's spare threads, whose number follows the machine's load, wait on a futex with a time limit."""
    with suppress(OSError):
        call = (thread / "syscall").read_text().split()
        return call[0] == FUTEX and call[4] != "0x0"
    return not thread.exists()


def usage(room):
    """Each process's threads that aren't idle, and its megabytes."""
    found = {}
    for who, pid in room.processes().items():
        with suppress(OSError):
            pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
            threads = Path(f"/proc/{pid}/task").iterdir()
            found[who] = sum(not is_idle(it) for it in threads), pages >> 8
    return found


def forecast(room, n):
    """Each one calls for a new summary, and leaves the running period as it is."""
    lines = (
        f"{iso(room.first + PERIOD_S * k)},{1 - (k > 5) * n / 1e4},1\n" for k in range(-2, 130)
    )
    return "time,flat,sun\n" + "".join(lines)


def check():
    room = Pooled() if CASE.startswith("pool") else Alone()
    source, broken = room.source(), []
    folder = "far" if CASE.startswith("pool") else "t"
    gateway = Gateway(room, "gateway", folder, "t", source, BREAKER, 'state = "../gateway-state"')
    room.run_first_period(gateway)
    readers, revisions = Readers(room, gateway), itertools.count(1000)
    room.wait_for_summaries()
    room.expect("rows that a trip makes unsafe", lambda: overloads(gateway.given()))
    version = lambda: room.view("t").status.last_version.number

    def demand(holds, line):
        say(f"{room.now() - room.first:5.0f} s", "holds:" if holds else "BROKEN:", line)
        broken.extend([] if holds else [line])

    def is_withdrawn(old):
        basis = room.view("t").status.basis
        return not basis.HasField("summary") or version() > old

    def gate():
        cycle = room.close()
        ended = until(lambda: room.ended(cycle), STEP_S)
        demand(ended and ended.HasField("schedule"), f"cycle {cycle} is scheduled")
        result = until(lambda: room.results("t").get(cycle), STEP_S if ended else 0)
        told = result and (records.Verdict.Name(result.verdict), result.detail)
        demand(result, f"it has a result: {told}")
        if "scheduler" in room.api:
            code, text = room.get("scheduler", "/outputs/generators.csv", 5)
            served = {it["cycle"] for it in rows_in(text)} if code == 200 else set()
            demand(served <= {str(cycle)}, f"the scheduler serves no old file: {code} {served}")
        return result

    disk, before, old = DISKS[room.victim()], usage(room), version()
    if not CONTROL:
        disk.hang()
        time.sleep(2)
    if "--revoke" in sys.argv:
        room.flexgate("admin", "revoke", "area:t", "--ca", "ca", "--note", "stolen")
        wrong = readers.showing(lambda it: it is not None)
        return not wrong, f"after the revocation, these show rows: {wrong}"
    is_over = threading.Event()
    for _ in range(8):
        spawn(readers.pester, is_over)

    source.set(10, False)
    wrong = readers.showing(overloads)
    demand(not wrong, f"after a trip, nothing shows unsafe rows: {wrong}")
    demand(until(lambda: is_withdrawn(old), NEWS_S), "the summary from before it is withdrawn")

    end = time.monotonic() + READING_S
    while time.monotonic() < end:
        n = next(revisions)
        room.give(f"profiles@{n}.csv", forecast(room, n), 0.2)
        source.set(1, 1.9 + n % 2 / 100)
        time.sleep(0.3)
    for who, (threads, mb) in usage(room).items():
        more = threads - before.get(who, (0, 0))[0], mb - before.get(who, (0, 0))[1]
        demand(more[0] <= MORE_THREADS and more[1] <= MORE_MB, f"{who} gains {more} threads and MB")
    gate()

    old = version()
    say(room.give(f"outages@{next(revisions)}.csv", "id\nstore\n", 5))
    wrong = readers.showing(lambda it: it is not None and abs(it) > 1e-3)
    demand(not wrong, f"after an outage, nothing has the battery run: {wrong}")
    demand(until(lambda: is_withdrawn(old), NEWS_S), "the summary from before it is withdrawn")
    gate()

    is_over.set()
    disk.mend()
    source.set(10, True)
    source.set(1, 1.5)
    source.set(3, 20.0)
    name = f"outages@{next(revisions)}.csv"
    answer = until(lambda: room.give(name, "id\n", 10)[0] == 200, STEP_S, 1)
    demand(answer, "with the disk back, a document gets 200")
    demand(until(lambda: room.has_summary("t"), STEP_S), "there is a summary again")
    room.wait_for_summaries()
    gate()
    is_whole = lambda: all(
        it is not None for name, it in readers.shown().items() if "/sch" not in name
    )
    demand(until(is_whole, STEP_S), f"all have rows again: {readers.shown()}")
    ill = lambda: {who: it for who in room.metrics if (it := room.health(who))[0] != 200}
    demand(until(lambda: not ill(), STEP_S), f"all are healthy: {ill()}")
    return not broken, "; ".join(broken) or "nothing waited for the disk"


main(check)
