"""Judges what `soak.py` recorded. The registry's final timeline proposes one order of all writes, and
every answer that any client got must agree with that order and with real time."""

import hashlib
import re
from bisect import bisect_right
from collections import Counter, defaultdict

from harness import Failed, calls, records, until
from harness.hand import box_of

QUIET = (
    records.EVENT_KIND_FELL_BACK,
    records.EVENT_KIND_REFUSED,
)  # These leave a view's revision as it is.
PATTERNS = {
    records.EVENT_KIND_SUBMITTED: ("submit", r"version (\d+)", int),
    records.EVENT_KIND_WITHDREW: ("withdraw", r": (.*)", str),
    records.EVENT_KIND_DECLARED: ("declare", r"(?:base|reading) of (\S+)", str),
    records.EVENT_KIND_STARTED: ("start?", r"(\d+)", int),
    records.EVENT_KIND_REPORTED: ("report", r"(\S+)$", str),
    records.EVENT_KIND_STANDING: ("standing", r": (.*)", str),
}


def pages(c, method, make, cycles, step=40):
    for first in range(0, cycles + 1, step):
        span = calls.Span(first_cycle=first, last_cycle=first + step - 1, limit=10000)
        items = c.admin.call(method, make(span), attempt_s=10).items
        assert len(items) < 10000
        yield from items


def check(soak):
    c, bad = soak.c, []
    # A gate may still be closed. Its schedule must not come after the wait for results.
    c.stop(*c.schedulers)
    owing = lambda: [it.area for it in c.overview().areas if it.area in c.real and it.results_owed]
    if not until(lambda: not owing(), 30):
        bad.append(f"A2: results never reported by {owing()}")
    c.stop(*c.real)
    cycles, areas = c.overview().cycle.number, c.hands + c.real
    events = {
        e.revision: e
        for a in areas
        for e in pages(c, "ListEvents", lambda s: calls.ListEventsRequest(span=s, area=a), cycles)
    }
    if sorted(events) != list(range(1, len(events) + 1)):
        bad.append("the timeline has gaps")

    # Replay the timeline in a model of our own.
    model = {
        a: dict(version=0, current=False, held=False, base=0.7, incarnation=0, ties={})
        for a in areas
    }
    past = {a: ([0], [dict(model[a])]) for a in areas}
    effects, frozen, published, cycle_marks, refreezes = (
        defaultdict(list),
        {},
        {},
        ([], []),
        Counter(),
    )
    usable = lambda it: it["version"] if it["current"] and not it["held"] else None
    switches = Counter()
    for revision, e in sorted(events.items()):
        it, touched = model.get(e.area), [e.area] if e.area and e.kind not in QUIET else []
        if e.kind in PATTERNS:
            name, pattern, parse = PATTERNS[e.kind]
            value = parse(re.search(pattern, e.detail)[1])
            effects[e.area, name, value].append(revision)
            if name == "submit":
                if value <= it["version"]:
                    bad.append(f"R1: {e.area} went from version {it['version']} to {value}")
                if e.cycle in frozen:
                    bad.append(f"K8: {e.area} saved version {value} after the gate")
                it.update(version=value, current=True, saved_under=it["ties"])
            elif name == "withdraw":
                it["current"] = False
            elif name == "start?":
                it.update(current=False, incarnation=value)
            elif name == "declare":
                it["base"] = float(value)
            elif name == "standing":
                it["held"] = "held" in e.detail.split(":")[0]
        elif e.kind == records.EVENT_KIND_SWITCHED:
            words = re.search(
                r"tie (\S+) is now fed by (\S+)|tie (\S+) disagree on whether (\S+)", e.detail
            )
            tie, feeder = [w for w in words.groups() if w]
            it.update(current=False, ties=it["ties"] | {tie: feeder})
            effects[e.area, "switch?", tie, switches[e.area, tie]].append(revision)
            switches[e.area, tie] += 1
        elif e.kind == records.EVENT_KIND_CLOSED:
            effects[None, "close", e.cycle].append(revision)
            frozen[e.cycle] = {a: dict(model[a]) for a in areas}
        elif e.kind == records.EVENT_KIND_REFROZEN:
            refreezes[e.cycle] += 1
            for a, was in frozen[e.cycle].items():
                if (usable(was) and not usable(model[a])) or was["ties"] != model[a]["ties"]:
                    frozen[e.cycle][a] = dict(model[a])
        elif e.kind == records.EVENT_KIND_PUBLISHED:
            if e.cycle in published:
                bad.append(f"S4: two schedules for cycle {e.cycle}")
            published[e.cycle] = e.detail.split()[-1]
            for a, was in frozen[e.cycle].items():
                if usable(was) and usable(was) != usable(model[a]) and refreezes[e.cycle] < 2:
                    bad.append(f"S6: cycle {e.cycle} names a stale version of {a}")
        elif e.kind == records.EVENT_KIND_OPENED:
            cycle_marks[0].append(revision), cycle_marks[1].append(e.cycle)
            touched = areas
            for a in areas:
                model[a]["current"] = False
        for a in touched:
            past[a][0].append(revision), past[a][1].append(dict(model[a]))
    state_at = lambda a, revision: past[a][1][bisect_right(past[a][0], revision) - 1]

    # Each answer against the model, and its place in the order.
    placed, deliveries, standing = [], defaultdict(set), defaultdict(set)
    tell = lambda op: (
        f"{op['method']} {op['key'] or op.get('area', '')} at {op['at']} {op['kinds']} {op['start'] - soak.began:.2f}-{op['end'] - soak.began:.2f} {op.get('error', '')}"
    )

    def compare(op, status, revision):
        it = state_at(status.area, revision)
        named = status.basis.summary.version if status.basis.HasField("summary") else None
        if (named, status.last_version.number, status.incarnation) != (
            usable(it),
            it["version"],
            it["incarnation"],
        ) or (status.area in c.hands and abs(status.fallback.p_mw - it["base"]) > 1e-3):
            bad.append(
                f"K4: {tell(op)} saw {status.area} in a state that revision {revision} never had"
            )

    for op in soak.ops:
        method, reply, key = op["method"], op["reply"], op["key"]
        if (
            op.get("must_exist")
            and op["kinds"][-1] in ("not_found", "refused", "invalid")
            and (method == "Fetch" or op["cycle"] in published)
        ):
            bad.append(f"R1/S4: {tell(op)}")
        if op["kinds"][-1] in ("denied", "invalid"):
            bad.append(f"odd: {tell(op)}")
        if key:
            revisions, is_unique = (
                effects.get(key, []),
                not key[1].endswith("?") and method != "Close",
            )
            if len(revisions) > 1:
                bad.append(f"twice: {tell(op)} took effect at {revisions}")
            if is_unique and revisions and not {"ok", "unknown"} & set(op["kinds"]):
                bad.append(f"K12: {tell(op)} took effect")
            stood = method != "Report" or (reply and reply.detail == key[2])
            if reply is not None and method == "Report":
                standing[op["area"], op["cycle"]].add(reply.detail)
            if (
                reply is not None
                and not revisions
                and stood
                and method not in ("SetStanding", "Switch")
            ):
                bad.append(f"R1: {tell(op)} was acknowledged and is lost")
            if revisions and is_unique:
                placed.append(
                    (
                        op["start"],
                        op["end"] if reply is not None else None,
                        revisions[0],
                        None,
                        True,
                        op,
                    )
                )
            elif revisions and reply is not None:
                placed.append((None, op["end"], revisions[0], None, False, op))
            if (
                method == "Submit"
                and revisions
                and state_at(op["area"], revisions[0])["ties"] != op["ties"]
            ):
                bad.append(f"S5: {tell(op)} was saved under other ties")
        elif reply is None:
            continue
        elif method == "WatchFleet":
            if (
                reply.revision > len(events)
                or cycle_marks[1][bisect_right(cycle_marks[0], reply.revision) - 1]
                != reply.cycle.number
            ):
                bad.append(
                    f"K4: {tell(op)} saw revision {reply.revision}, cycle {reply.cycle.number}"
                )
            for status in reply.areas:
                compare(op, status, reply.revision)
            placed.append((op["start"], op["end"], reply.revision, reply.revision, False, op))
        elif method == "Watch":
            compare(op, reply.status, reply.revision)
            marks = past[op["area"]][0]
            later = marks[bisect_right(marks, reply.revision) :][:1]
            placed.append(
                (
                    op["start"],
                    op["end"],
                    reply.revision,
                    later[0] - 1 if later else len(events),
                    False,
                    op,
                )
            )
        elif method == "Fetch":
            if (
                op["area"] in c.hands
                and reply.payloads[0] != soak.payloads[op["area"], op["version"]]
            ):
                bad.append(f"R1: {tell(op)} gave other bytes")
        else:
            deliveries[
                method, op["cycle"], op["area"] if method in ("Receive", "ReadSetpoints") else ""
            ].add(str(reply))
            if method != "ReadFrozen" and reply.schedule_id != published.get(op["cycle"]):
                bad.append(f"S4: {tell(op)} gave another schedule")
    bad += [
        f"S4: {key} differs between deliveries" for key, seen in deliveries.items() if len(seen) > 1
    ]
    ended = sorted((end, low, n) for n, (_, end, low, *_) in enumerate(placed) if end)
    times, highest = [it[0] for it in ended], []
    for _, low, n in ended:
        highest.append(max((low, n), highest[-1]) if highest else (low, n))
    for start, _, low, high, is_write, op in placed:
        if start and (before := bisect_right(times, start)):
            floor, n = highest[before - 1]
            if (low <= floor) if is_write else (high < floor):
                bad.append(
                    f"K4: {tell(op)} is at revision {low}, but began after {tell(placed[n][5])} at {floor}"
                )

    # Schedules, results and payloads as they are at the end.
    for cycle in published:
        for a in areas:
            got, it = (
                c.admin.call("ReadSetpoints", calls.ReadSetpointsRequest(area=a, cycle=cycle)),
                frozen[cycle][a],
            )
            named = got.basis.summary.version if got.basis.HasField("summary") else None
            if named != usable(it) or got.schedule_id != published[cycle]:
                bad.append(
                    f"S1-3: cycle {cycle} gives {a} {str(got.basis).split()}, not {usable(it)}"
                )
            elif named and a in c.hands:
                p0, p1, q0, q1 = box_of(named)
                if any(
                    max(p0 - x.p_mw, x.p_mw - p1, q0 - x.q_mvar, x.q_mvar - q1) > 1.001e-6
                    for x in got.periods
                ):
                    bad.append(f"S1: cycle {cycle} is outside {a}'s set")
            elif a in c.hands and any(abs(x.p_mw - it["base"]) > 1e-3 for x in got.periods):
                bad.append(f"S2: cycle {cycle} is not {a}'s fallback")
        under = [
            pair
            for it in frozen[cycle].values()
            if usable(it)
            for pair in it["saved_under"].items()
        ]
        if len(set(under)) != len(dict(under)):
            bad.append(f"S5: cycle {cycle} mixes states of a tie")
    results = defaultdict(list)
    for it in pages(c, "ListReports", lambda s: calls.ListReportsRequest(span=s), cycles):
        results[it.area, it.cycle].append(it.verification)
    bad += [f"A2: {key} has {len(it)} results" for key, it in results.items() if len(it) > 1]
    bad += [
        f"A2: {key} was answered {seen}"
        for key, seen in standing.items()
        if seen != {it.detail for it in results[key]}
    ]
    bad += [
        f"A2: {a} has no result for {n}" for a in c.real for n in published if not results[a, n]
    ]
    digests = set()
    for a in areas:
        versions = list(
            pages(
                c, "ListVersions", lambda s: calls.ListVersionsRequest(span=s, area=a), cycles, 400
            )
        )
        if [it.number for it in versions] != sorted(
            k[2] for k in effects if k[:2] == (a, "submit") and effects[k]
        ):
            bad.append(f"R1: the versions of {a} differ from its timeline")
        digests |= {it.digest for it in versions}
        for n in range(0, len(versions) if a in c.hands else 0, 12):
            lot = versions[n : n + 12]
            try:
                got = c.admin.call(
                    "Fetch", calls.FetchRequest(digests=[it.digest for it in lot])
                ).payloads
                if [hashlib.sha256(it).digest() for it in got] != [
                    soak.payloads[a, it.number] for it in lot
                ]:
                    bad.append(f"R1: other bytes for {a}")
            except Failed as failed:
                bad.append(f"R1: {a}: {failed}")
    digests |= {
        it.schedule.payload
        for it in pages(c, "ListCycles", lambda s: calls.ListCyclesRequest(span=s), cycles, 5000)
        if it.schedule.id
    }
    for n in c.members:
        on_disk = lambda: {
            m[1].hex()
            for f in (c.state(n) / "payloads").glob("*.pack")
            for m in re.finditer(rb"FGPL.{16}(.{32})FG", f.read_bytes(), re.S)
        }
        if not until(lambda: digests <= on_disk(), 8, 1):
            bad.append(
                f"O22: replica {n} lacks {len(digests - on_disk())} payloads, and says {c.ping(n).payloads_missing}"
            )

    # With one fault on a minority, writes must go on.
    acknowledged = sorted(op["end"] for op in soak.ops if op["key"] and op["reply"] is not None)
    for began, end, what in soak.windows:
        marks = [began] + [t for t in acknowledged if began < t < end] + [end]
        if (gap := max(b - a for a, b in zip(marks, marks[1:]))) > 3:
            bad.append(f"R4: no write for {gap:.1f} s during {what} at {began - soak.began:.1f}")
    verdicts = Counter(
        records.Verdict.Name(it[0].verdict)[8:]
        for (a, _), it in results.items()
        if a in c.real and it
    )
    return (
        bad,
        f"{len(soak.ops)} calls, {len(acknowledged)} writes acknowledged, {len(published)} of {cycles} cycles published, {len(digests)} payloads, real results {dict(verdicts)}",
    )
