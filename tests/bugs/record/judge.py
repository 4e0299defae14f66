"""Judges a record of `load.py` by the clients' own times alone. It takes no order of events from the registry.

judge.py RECORD            # judges it again
judge.py RECORD --plant    # plants one breach of each kind in a clean record, and expects an alarm for each
"""

import copy
import pickle
import sys
from bisect import bisect_left
from collections import Counter, defaultdict

FOREVER = float("inf")
UNUSABLE = 9


def is_acknowledged(op):
    return op["kinds"][-1] == "ok"


def may_count(op):
    return bool({"ok", "unknown"} & set(op["kinds"]))


def done_by(op):
    """When it had surely taken effect. After an attempt with no answer, it may do so at any time."""
    return op["end"] if is_acknowledged(op) else FOREVER


class Floor:
    """The highest value that was known to stand before a time."""

    def __init__(self, pairs):
        self.times, self.values = [], []
        for at, value in sorted(pairs):
            self.times.append(at)
            self.values.append(max(value, self.values[-1]) if self.values else value)

    def before(self, at, default=0):
        place = bisect_left(self.times, at)
        return self.values[place - 1] if place else default


def judge(record):
    ops, end, bad = (
        [it for it in record["ops"] if it["kinds"]],
        record["end"],
        list(record["problems"]),
    )
    hands, schedules, began = end["hands"], end["schedules"], record["began"]
    by = defaultdict(list)
    for op in ops:
        by[op["method"]].append(op)
        if "area" in op:
            by[op["method"], op["area"]].append(op)
        for area in op.get("ends", ()):
            by["Switched", area].append(op)
    tell = lambda op: (
        f"{op['method']} {op.get('area', '')} v{op.get('version', '')} c{op.get('cycle', '')} at {op['at']} {op['kinds']} "
        f"{op['start'] - began:.2f}-{op['end'] - began:.2f} {op.get('error', '')}"
    )
    views = [it for it in by["Watch"] + by["WatchFleet"] if it["got"]]

    # Promise 1: acknowledged versions stay, with their bytes, and only increase.
    for area, versions in end["versions"].items():
        if any(a[0] >= b[0] or a[1] > b[1] for a, b in zip(versions, versions[1:])):
            bad.append(f"1: {area}'s versions don't rise")
        if area in hands:
            saved, sent = {it[:3] for it in versions}, defaultdict(list)
            for op in by["Submit", area]:
                sent[op["version"], op["cycle"], op["digest"]].append(op)
                if is_acknowledged(op) and (op["version"], op["cycle"], op["digest"]) not in saved:
                    bad.append(f"1: lost: {tell(op)}")
            bad += [
                f"1: {area} has {it[:2]}, which was never sent or was refused"
                for it in saved
                if not any(map(may_count, sent[it]))
            ]
    bad += [
        f"1, 4, 7: replica {n}'s disk lacks {len(it)} payloads: {it[:2]}"
        for n, it in end["disks"].items()
        if it
    ]
    for op in by["Fetch"]:
        if op["got"] and any(
            got not in (None, asked) for got, asked in zip(op["got"], op["digests"], strict=True)
        ):
            bad.append(f"1: other bytes: {tell(op)}")
    for op in ops:
        kind = op["kinds"][-1]
        is_due = op.get("is_due") and (op["method"] == "Fetch" or op["cycle"] in schedules)
        if (
            is_due
            and kind in ("not_found", "refused")
            or kind == "denied"
            or kind == "invalid"
            and not op.get("is_patch")
        ):
            bad.append(f"1, 4: turned away: {tell(op)}")

    # Reads are linearizable: none shows less than was known before it began.
    known = defaultdict(list)
    counter = lambda note: int(note.rstrip(b".") or 0)
    shown = []
    for op in views:
        got = op["got"]
        facts = [("phase", 2 * got["cycle"] + got["closed"])]
        facts += [
            ((it["area"], key), it[key])
            for it in got["areas"]
            for key in ("version", "incarnation")
        ]
        facts += [((op["area"], "note"), counter(got["note"]))] if "note" in got else []
        shown.append((op, facts))
        for key, value in facts:
            known[key].append((op["end"], value))
        if got["ended"] != schedules.get(got["cycle"] - 1, {}).get("id", ""):
            bad.append(f"4: another schedule was shown: {tell(op)}")
    saved = {(area, it[0], it[2]) for area, each in end["versions"].items() for it in each}
    seen = {
        (it["area"], it["version"], it["digest"])
        for op in views
        for it in op["got"]["areas"]
        if it["version"]
    }
    bad += [f"1: {it[:2]} was shown, and is lost" for it in sorted(seen - saved)]
    for op in filter(is_acknowledged, ops):
        match op["method"]:
            case "Submit":
                known[op["area"], "version"].append((op["end"], op["version"]))
            case "Start":
                known[op["area"], "incarnation"].append((op["end"], op["incarnation"]))
            case "NoteInputs":
                known[op["area"], "note"].append((op["end"], counter(op["value"])))
            case "Close":
                known["phase"].append((op["end"], 2 * op["cycle"] + 1))
            case "Receive" | "ReadSetpoints" | "ReadSchedule" | "File" | "Report":
                known["phase"].append((op["end"], 2 * op["cycle"] + 2))
    floors = {key: Floor(it) for key, it in known.items()}
    for op, facts in shown:
        bad += [
            f"stale read of {key}: {value}: {tell(op)}"
            for key, value in facts
            if value < floors[key].before(op["start"])
        ]

    # The clients' bounds on when each gate closed, and when its schedule was published.
    last_seen = defaultdict(lambda: -FOREVER)
    for op, facts in shown:
        last_seen[facts[0][1]] = max(last_seen[facts[0][1]], op["start"])
    first_known = lambda phase: next(
        (t for t, it in zip(floors["phase"].times, floors["phase"].values) if it >= phase), FOREVER
    )
    needless = 0
    for cycle, schedule in schedules.items():
        asked = min((it["start"] for it in by["Close"] if it["cycle"] == cycle), default=-FOREVER)
        closed = (max(last_seen[2 * cycle], asked), first_known(2 * cycle + 1))
        published = (max(closed[0], last_seen[2 * cycle + 1]), first_known(2 * cycle + 2))
        feeders = {}
        for area, versions in end["versions"].items():
            part, of_cycle = end["parts"][cycle, area], [it for it in versions if it[1] == cycle]
            where = f"cycle {cycle}, {area}"
            if part["id"] != schedule["id"]:
                bad.append(f"4: {where} has another ID")
            ending = [
                it for m in ("Withdraw", "Start", "Switched") for it in by[m, area] if may_count(it)
            ]
            sent = [
                it for it in by["Submit", area] if of_cycle and it["version"] == of_cycle[-1][0]
            ]
            if part["version"]:
                # Promises 2, 3 and 6.
                if not of_cycle or (part["version"], part["digest"]) != (
                    of_cycle[-1][0],
                    of_cycle[-1][2],
                ):
                    bad.append(
                        f"2: {where} names version {part['version']}, which is not its last of that cycle"
                    )
                    continue
                for tie, feeder in of_cycle[-1][3].items():
                    if feeders.setdefault(tie, feeder) != feeder:
                        bad.append(f"6: {where} mixes states of {tie}")
                if area not in hands or not sent:
                    continue
                if min(it["start"] for it in sent) > closed[1]:
                    bad.append(f"2: {where} names a version from after its gate")
                low = (part["version"] % 500) * 0.002
                if any(
                    not (0.5 - 1e-6 <= p <= 1 + 1e-6 and low - 1e-6 <= q <= low + 0.001 + 1e-6)
                    for p, q in part["periods"]
                ):
                    bad.append(f"2: {where} is outside its set")
                # A session's later withdrawal or start voids it, even if its own answer never came.
                after = lambda it: (
                    it["start"]
                    > (min(map(done_by, sent)) if it["method"] == "Switch" else sent[-1]["start"])
                )
                bad += [
                    f"3: {where} is stale by {tell(it)}"
                    for it in ending
                    if after(it) and done_by(it) < published[0]
                ]
            elif area in hands:
                declared = [dict(value=0.7, start=-2, end=-1, kinds=["ok"])] + [
                    it for it in by["Declare", area] if may_count(it)
                ]
                least = max(n for n, it in enumerate(declared) if done_by(it) < closed[0] or n == 0)
                allowed = {it["value"] for it in declared[least:] if it["start"] < published[1]}
                if len(set(part["periods"])) != 1 or part["periods"][0][0] not in allowed:
                    bad.append(f"2: {where} has {part['periods'][0]}, and had declared {allowed}")
                # A stamp orders a session's own calls, so only a switch can come late.
                first = min((it["start"] for it in sent), default=0)
                may_end = lambda it: (
                    it["start"] < published[1]
                    and (done_by(it) if it["method"] == "Switch" else it["start"]) > first
                )
                if sent and not any(map(may_end, ending)):
                    needless += 1
                    bad.append(
                        f"3: {where} is on fallback for reason {part['reason']}, though its summary was current"
                    )
        # Promise 8.
        due = max(
            (it["version"] for it in by["DeliverInputs"] if done_by(it) < closed[0]), default=0
        )
        if schedule["inputs"] < due:
            bad.append(
                f"8: cycle {cycle} was made from version {schedule['inputs']} of the inputs, not {due}"
            )
    bad += [
        f"8: lost: {tell(it)}"
        for it in by["DeliverInputs"]
        if is_acknowledged(it) and end["inputs"].get(it["version"]) != it["digest"]
    ]
    delivered = Floor((done_by(it), it["version"]) for it in by["DeliverInputs"])
    bad += [
        f"8: stale: {tell(it)}"
        for it in by["ReadInputs"]
        if it["got"] and it["got"][0] < delivered.before(it["start"])
    ]

    # Promise 4: every delivery is the same.
    forms = defaultdict(set)
    for op in by["Receive"] + by["ReadSchedule"] + by["ReadSetpoints"] + by["File"]:
        if got := op["got"]:
            if got["id"] != schedules.get(op["cycle"], {}).get("id"):
                bad.append(f"4: another ID: {tell(op)}")
            if op["method"] == "ReadSetpoints" and got != end["parts"].get(
                (op["cycle"], op["area"])
            ):
                bad.append(f"4: other setpoints: {tell(op)}")
            role = op["method"] == "ReadSchedule" and op["who"] == "op1"
            forms[op["method"], op["cycle"], op.get("area"), op.get("form"), role].add(
                got.get("bytes")
            )
    bad += [f"4: {key} came in {len(it)} forms" for key, it in forms.items() if len(it) > 1]
    for op in by["AwaitDraft"]:
        if op["got"] and [
            it for it in hands if b"%c%s" % (len(it), it.encode()) in op["got"][:40]
        ] != [op["area"]]:
            bad.append(f"another area's draft: {tell(op)}")

    # Promise 5: the first result stands, and real areas report on every schedule.
    results = defaultdict(list)
    for area, cycle, named, _, detail in end["results"]:
        results[area, cycle].append(detail)
        if named != schedules.get(cycle, {}).get("id"):
            bad.append(f"5: {area}'s result for {cycle} names another schedule")
    bad += [f"5: {key} has {len(it)} results" for key, it in results.items() if len(it) > 1]
    bad += [
        f"5: {tell(it)} was told {it['got']}"
        for it in by["Report"]
        if is_acknowledged(it) and results[it["area"], it["cycle"]] != [it["got"]]
    ]
    bad += [
        f"5: {tell(it)} took effect"
        for it in by["Report"]
        if not may_count(it) and it["mark"] in results[it["area"], it["cycle"]]
    ]
    bad += [
        f"5: {area} never reported on cycle {n}"
        for area in end["real"]
        for n in schedules
        if not results[area, n]
    ]

    # A real area's outputs name only a published schedule that it passed, with that one's setpoints: never a draft's.
    passed = {it[:2] for it in end["results"] if it[3] == 1}
    for op in by["Told"]:
        part, got = end["parts"].get((op["cycle"], op["area"]), {}), op["got"]
        if got["schedule_id"] != part.get("id") or (op["area"], op["cycle"]) not in passed:
            bad.append(f"outputs of a schedule that wasn't published and passed: {tell(op)}")
        elif any(
            abs(a - b) > 1e-6
            for own, due in zip(got["setpoints"], part["periods"])
            for a, b in zip(own, due)
        ):
            bad.append(f"outputs with other setpoints: {tell(op)}")

    # With one fault on a minority, the exchange goes on.
    writes = sorted(
        it["end"]
        for m in ("Submit", "Declare", "Report", "NoteInputs")
        for it in by[m]
        if is_acknowledged(it)
    )
    longest = (0, "")
    for (start, what), (stop, then) in zip(record["faults"], record["faults"][1:]):
        if then == "heal alone" and not what.startswith(("power", "blackout", "full")):
            marks = [start, *(it for it in writes if start < it < stop), stop]
            longest = max(longest, (gap := max(b - a for a, b in zip(marks, marks[1:])), what))
            if gap > 4:
                bad.append(f"no write for {gap:.1f} s under '{what}' at {start - began:.1f}")
    # The same under several faults that all hit one minority. A cycle ends every two seconds or so.
    ends = [
        next(it for it in zip(floors["phase"].times, floors["phase"].values) if it[1] >= 2 * n + 2)[
            0
        ]
        for n in schedules
        if 2 * n + 2 <= floors["phase"].values[-1]
    ]
    summaries = sorted(it["end"] for it in by["Submit"] if is_acknowledged(it))
    for start, stop, what in record.get("spells", ()):
        for name, times, most in (
            ("write", writes, 4),
            ("summary", summaries, 5),
            ("schedule", ends, 6),
        ):
            marks = [start, *(it for it in times if start < it < stop), stop]
            if (gap := max(b - a for a, b in zip(marks, marks[1:]))) > most:
                bad.append(
                    f"no {name} for {gap:.1f} s of {stop - start:.0f} under {what} at {start - began:.1f}"
                )
    count = lambda method, test=is_acknowledged: sum(map(test, by[method]))
    verdicts = Counter(it[3] for it in end["results"] if it[0] in end["real"])
    named = sum(bool(it["version"]) for it in end["parts"].values())
    return bad, (
        f"{len(ops)} calls, {len(writes)} writes acknowledged, {count('Submit')} summaries "
        f"({count('Submit', lambda it: is_acknowledged(it) and it['is_patch'])} as patches), {len(schedules)} schedules "
        f"({sum(bool(it['pieces']) for it in schedules.values())} in pieces), {named} of {len(end['parts'])} parts on a summary, "
        f"{end['drafts']} drafts ({count('AwaitDraft')} read), {end['limps']} limps, {end['wanted']} payloads on each disk, "
        f"{len(by['Told'])} outputs, real verdicts {dict(verdicts)}, longest gap {longest[0]:.1f} s ({longest[1]})"
    )


def plants(record):
    """Each changes one fact of the record."""
    end = record["end"]
    good = lambda method, test=lambda it: True: [
        it
        for it in record["ops"]
        if it["method"] == method and it["kinds"][-1:] == ["ok"] and test(it)
    ]
    middle = lambda some: some[len(some) // 2]
    submit = middle(good("Submit"))
    key = middle([k for k, it in end["parts"].items() if it["version"] and k[1] in end["hands"]])
    held = middle(
        [k for k, it in end["parts"].items() if not it["version"] and k[1] in end["hands"]]
    )
    part, versions = end["parts"][key], end["versions"][submit["area"]]
    saved = next(
        it for it in good("Submit") if (it["area"], it["version"]) == (key[1], part["version"])
    )
    last = end["schedules"][max(end["schedules"])]

    def mix_tie():
        for (cycle, area), it in end["parts"].items():
            for version in end["versions"][area]:
                if version[0] == it["version"]:
                    version[3].update({tie: area for tie in version[3]})

    late = dict(
        method="Withdraw",
        area=key[1],
        at=[1],
        kinds=["ok"],
        got=True,
        start=saved["end"] + 1e-6,
        end=saved["start"],
    )
    return {
        "1: lost": lambda: versions.remove(
            next(it for it in versions if it[0] == submit["version"])
        ),
        "which was never sent": lambda: (
            submit.update(kinds=["unavailable"])
            or [
                it.update(kinds=["refused"])
                for it in record["ops"]
                if it.get("digest") == submit["digest"]
            ]
        ),
        "disk lacks": lambda: end["disks"][1].append("a piece"),
        "1: other bytes": lambda: middle(good("Fetch"))["got"].__setitem__(0, "other"),
        "stale read of": lambda: good("Watch", lambda it: it["got"]["areas"][0]["version"] > 3)[-1][
            "got"
        ]["areas"][0].update(version=0),
        "not its last": lambda: part.update(version=part["version"] + 1),
        "outside its set": lambda: part["periods"].append((1.01, part["periods"][0][1])),
        "had declared": lambda: end["parts"][held].update(periods=[(0.123, -0.1)]),
        "is stale by": lambda: record["ops"].append(late),
        "mixes states": mix_tie,
        "was made from version": lambda: last.update(inputs=1),
        "8: lost": lambda: end["inputs"].pop(middle(good("DeliverInputs"))["version"]),
        "4: another ID": lambda: middle(good("Receive"))["got"].update(id="other"),
        "forms": lambda: record["ops"].append(
            dict(it := middle(good("ReadSchedule")), got=dict(it["got"], bytes="other"))
        ),
        "was told": lambda: middle(good("Report")).update(got="other"),
        "never reported": lambda: end["results"].remove(
            next(it for it in end["results"] if it[0] in end["real"])
        ),
    }


if __name__ == "__main__":
    with open(sys.argv[1], "rb") as file:
        RECORD = pickle.load(file)
    ALARMS, FIGURES = judge(RECORD)
    print(*ALARMS[:40], f"{len(ALARMS)} alarms; {FIGURES}", sep="\n")
    if "--plant" in sys.argv:
        for words in plants(RECORD):
            changed = copy.deepcopy(RECORD)
            plants(changed)[words]()
            is_caught = any(words in it for it in set(judge(changed)[0]) - set(ALARMS))
            print("caught" if is_caught else "MISSED", words)
            ALARMS += [words] * (not is_caught)
    sys.exit(bool(ALARMS))
