"""A day of cycles with c104 as the only control system, while the gateway and the areas are killed and paused.

The clocks jump over the waits, and each period's end then comes by itself. The plant does what the master
shows. Every valid output that the master gets or holds is checked against the files for the running period.
It takes about ten minutes, so it is not in CI.
"""

import random
import signal
import threading
import time
from collections import Counter, defaultdict

from harness.control_room import ControlRoom, are_alike
from harness.formats import PERIOD_S, rows_if_any, unix
from harness.script import main, say

CYCLES = 96
# What the manual allows a dead area, a paused one, and an ended period, with time for the master to hear.
DEAD_S, PAUSED_S, ENDED_S = 0.5, 3.5, 0.5


class Witness:
    def __init__(self, room):
        self.room, self.written, self.claims = room, defaultdict(set), []
        self.silent_from, self.is_linked = {}, True
        self.keys = [it for it in room.points if it[1] in ("p", "q", "setpoint_p", "setpoint_q")]
        room.record(self.keys, self.note)
        for task in self.read_files, self.read_master:
            threading.Thread(target=task, daemon=True).start()

    def note(self, key, value):
        if value is not None:
            is_silent = time.time() > self.silent_from.get(key[0], float("inf"))
            self.claims.append((self.room.now(), key, value, is_silent))

    def read_master(self):
        while not time.sleep(0.2):
            for key in self.keys:
                if self.is_linked:
                    self.note(key, self.room.shown(*key))

    def read_files(self):
        files = {"now.csv": "", "running.csv": "", "setpoints.csv": "setpoint_"}
        while not time.sleep(0.005):
            for area in self.room.areas:
                for file, prefix in files.items():
                    table = rows_if_any(self.room.state(area) / "outputs" / file)
                    for row in table[: 1 if prefix else None]:
                        for name, column in ("p", "p_mw"), ("q", "q_mvar"):
                            key = area, prefix + name, row.get("id", "")
                            self.written[unix(row["time"]), key].add(float(row[column]))

    def is_true(self, claim):
        at, key, value, is_silent = claim
        starts = {it // PERIOD_S * PERIOD_S for it in (at - ENDED_S, at + ENDED_S)}
        versions = (it for start in starts for it in list(self.written[start, key]))
        return not is_silent and any(are_alike({0: value}, {0: it}) for it in versions)


class Plant:
    def __init__(self, room):
        self.room, self.at = room, room.now()
        self.stores = {(area, it["id"]): it for area in room.areas for it in room.batteries(area)}
        self.held = {key: float(it["e_mwh"]) * float(it["soc"]) for key, it in self.stores.items()}

    def run_until(self, moment):
        room = self.room
        for (area, name), store in self.stores.items():
            p_mw, efficiency = room.shown(area, "p", name) or 0, float(store["efficiency"])
            drawn = p_mw / efficiency if p_mw > 0 else p_mw * efficiency
            self.held[area, name] -= drawn * (moment - self.at) / 3600
        self.at = moment

    def report(self):
        for area in self.room.areas:
            for axis, plan in ("p", 2.125), ("q", 0.5):
                self.room.measure(
                    area, f"meter_{axis}", "", self.room.shown(area, f"setpoint_{axis}") or plan
                )
        for (area, name), mwh in self.held.items():
            self.room.measure(area, "charge", name, mwh)


def strike(room, witness, fault, area):
    """Returns what undoes it."""
    if fault == "gateway":
        # A master believes nothing of a station that it has no link to.
        witness.is_linked = False
        room.stop("gateway")
        return lambda: room.start("gateway")
    if fault == "kill":
        room.stop(area)
        witness.silent_from[area] = time.time() + DEAD_S
        return lambda: room.start(area)
    if fault == "pause":
        room.send(area, signal.SIGSTOP)
        witness.silent_from[area] = time.time() + PAUSED_S
        time.sleep(PAUSED_S + 0.5)
        return lambda: room.send(area, signal.SIGCONT)
    return lambda: None


def check():
    room, chance, counts = ControlRoom(areas=3, with_ties=False), random.Random(1), Counter()
    room.connect(settings="meter_every_s = 1\ncharge_every_s = 1")
    witness, plant = Witness(room), Plant(room)
    room.start(*room.schedulers, *room.areas)
    every = lambda what, look: room.expect(what, lambda: all(map(look, room.areas)))
    is_on_time = lambda it: (
        (life := room.shown(it, "life")) is not None and (room.now() - life) % 86400 < 4
    )

    for cycle in range(1, CYCLES + 1):
        start = room.first_start + (cycle - 1) * PERIOD_S
        plant.run_until(start - 300)
        room.jump_to(start - 300)
        every("the jump to show", is_on_time)
        for area in room.areas if cycle % 16 == 0 else []:
            room.deliver(area, "profiles.csv", room.held(area, "profiles.csv"))
        plant.report()
        every("the readings", lambda it: unix(room.view(it).status.metered_at) >= start - 301)
        room.wait_for_summaries()
        room.gate()
        every("the results", lambda it: room.shown(it, "result_cycle") == cycle)
        counts.update(f"result {room.shown(it, 'result'):.0f}" for it in room.areas)

        room.jump_to(start - 2)
        every("the jump to show", is_on_time)
        plant.run_until(start)
        fault = chance.choice(["gateway", "kill", "pause", "calm", "calm", "calm"])
        undo = strike(room, witness, fault, chance.choice(room.areas))
        time.sleep(max(0, start + chance.uniform(-1, 1) - room.now()))
        witness.silent_from.clear()
        undo()
        every(f"cycle {cycle} to run", lambda it: room.shown(it, "cycle") == cycle)
        every("its outputs", lambda it: are_alike(room.orders(it), room.written(it, start)))
        witness.is_linked = True
        counts.update([fault, *(f"mode {room.shown(it, 'mode'):.0f}" for it in room.areas)])
        say(cycle, dict(sorted(counts.items())))

    claims = list(witness.claims)
    wrong = [it for it in claims if not witness.is_true(it)]
    line = f"{len(wrong)} of {len(claims)} valid outputs were stale {wrong[:3]}: {dict(counts)}"
    return not wrong and counts["mode 1"] > CYCLES * len(room.areas) / 2, line


main(check)
