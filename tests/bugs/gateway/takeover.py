"""The gateway follows an area's active copy, each way, and never goes back to one that was displaced."""

import shutil
import signal

from harness.control_room import ControlRoom, play
from harness.processes import free_port
from harness.script import TOP, main

AREA, SPARE = "a001", "spare"


def steps(room):
    start, ports, numbers = room.first_start, [free_port(), free_port()], []
    shutil.copytree(TOP / AREA, TOP / SPARE)
    for copy, (own, other) in (AREA, ports), (SPARE, ports[::-1]):
        with (TOP / copy / "config.toml").open("a") as config:
            config.write(f'[standby]\nlisten = "127.0.0.1:{own}"\npeer = "127.0.0.1:{other}"\n')
    room.connect(["outages"], settings="tag_answers = true")
    room.record([(AREA, "incarnation", "")], lambda _, value: numbers.append(value))
    room.measure_all()
    room.start(*room.schedulers, *room.areas)
    yield "both are certified", lambda: all(room.shown(it, "certified") for it in room.areas)
    room.start(SPARE)
    room.gate()
    room.jump_to(start)
    yield "the first copy is followed", lambda: room.follows(AREA, start)
    numbers.clear()
    room.link.interrogation(1)
    yield "an interrogation is answered", lambda: numbers == [1]
    yield "the other copy waits", lambda: room.status(SPARE)["waiting"]

    room.send(AREA, signal.SIGSTOP)
    room.measure_all()
    device = room.batteries(AREA)[-1]["id"]
    room.measure(AREA, "outage", device, 1)
    yield "nothing is valid meanwhile", lambda: not room.orders(AREA)
    yield "the second copy is followed", lambda: room.follows(AREA, start, copy=SPARE)
    outages = lambda: room.status(SPARE).get("points", {}).get("outage", {})
    yield "it gets what the first missed", lambda: [*filter(outages().get, outages())] == [device]
    yield "that device has no output", lambda: ("p", device) not in room.orders(AREA)
    room.send(AREA, signal.SIGCONT)
    yield "the first copy gives way", lambda: room.status(AREA)["waiting"]
    yield "the second is still followed", lambda: room.follows(AREA, start, copy=SPARE)
    seen = list(filter(None, numbers))
    yield "the incarnation only rose", lambda: seen == sorted(seen) and set(seen) == {1, 2}


main(lambda: play(ControlRoom(with_ties=False), steps))
