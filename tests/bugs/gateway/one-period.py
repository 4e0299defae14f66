"""A control room that speaks only IEC 60870-5-104, over mutual TLS, runs two areas through a period."""

import random
import signal
import socket
import time

import c104
from harness.control_room import ControlRoom, certify, client_context, play
from harness.formats import PERIOD_S, rows_in
from harness.script import main

START = bytes.fromhex("680407000000")


def call(room, holder):
    """A connection that has started data transfer, or None if it is refused."""
    try:
        plain = socket.create_connection(("127.0.0.1", room.port), 10)
        peer = client_context(holder).wrap_socket(plain, server_hostname="127.0.0.1")
        peer.sendall(START)
        return peer if peer.recv(6) == bytes.fromhex("68040b000000") else None
    except OSError:
        return None


def steps(room):
    room.jump_to(room.first_start - 300)
    room.connect(["breakers", "outages", "next"], tls=True, settings="meter_every_s = 1")
    start, (one, two) = room.first_start, room.areas
    live = lambda file: rows_in(room.held(one, file) or "")
    metered_at = lambda: room.view(one).status.metered_at
    enrolled = metered_at()
    room.start(*room.schedulers, *room.areas)
    yield "it is online", lambda: room.shown(one, "online") and room.shown(one, "life") is not None
    yield "invalid inputs are an alarm", lambda: room.shown(one, "bad_input")
    yield "they are not delivered", lambda: metered_at() == enrolled and not room.has_summary(one)
    room.measure_all()
    yield "both are certified", lambda: all(room.shown(it, "certified") for it in room.areas)

    for flag in "Invalid", "NonTopical", "Blocked", "Overflow":
        room.measure(one, "meter_p", "", 3, getattr(c104.Quality, flag))
    room.measure(two, "meter_p", "", 3, age_s=400)
    time.sleep(2.5)
    meters = lambda: [round(room.fallback(it), 6) for it in room.areas]
    yield "flagged and old readings are not believed", lambda: meters() == [2.125] * 2
    for area in room.areas:
        room.measure(area, "meter_p", "", 2.25)
    yield "the registry has the next good one", lambda: abs(room.fallback(one) - 2.25) < 1e-6

    room.flexgate("admin", "close", "1")
    yield (
        "the result shows",
        lambda: room.shown(one, "result") == room.shown(one, "result_cycle") == 1,
    )
    yield "the next period shows", lambda: room.follows(one, start, "next_")
    yield (
        "nothing runs before its time",
        lambda: room.shown(one, "mode") == 0 and not room.orders(one),
    )
    room.jump_to(start - 2)
    yield "the period runs", lambda: room.follows(one, start) and room.follows(two, start)
    yield "it is named", lambda: room.shown(one, "period") == start / PERIOD_S

    certify("other-ca")
    certify("stranger", "other-ca")
    yield "strangers are refused", lambda: not call(room, None) and not call(room, "stranger")
    stalled, garbled = call(room, "scada"), call(room, "scada")
    yield "further masters are let in", lambda: stalled and garbled
    garbled.sendall(random.Random(1).randbytes(1000))

    is_out = lambda it: room.shown(it, "online") is False and not room.orders(it)
    room.stop(one)
    yield "a dead area's outputs are invalid", lambda: is_out(one) and room.follows(two, start)
    room.start(one)
    room.send(two, signal.SIGSTOP)
    yield "so are a paused one's", lambda: is_out(two)
    room.send(two, signal.SIGCONT)
    yield "both return", lambda: room.follows(one, start) and room.follows(two, start)
    yield "with a new incarnation", lambda: room.shown(one, "incarnation") == 2
    room.stop("gateway", two)
    room.start("gateway")
    yield "a new gateway tells what it missed", lambda: is_out(two) and room.follows(one, start)
    room.start(two)
    yield "that area returns", lambda: room.follows(two, start)

    room.jump_to(start + PERIOD_S - 2)
    yield "outputs end with their period", lambda: not room.orders(one) and not room.orders(two)
    yield "the area is told to hold", lambda: room.shown(one, "mode") == 0

    device, (tie,) = room.batteries(one)[0]["id"], {it["tie"] for it in room.ties}
    first, *_, last = [key[2] for key in room.inputs if key[:2] == (one, "breaker")]
    room.deliver(one, "switching.csv", f"branch,closed\n{first},1\n")
    room.measure(one, "outage", device, 1)
    room.measure(one, "breaker", last, 0)
    room.measure(one, "breaker", first, None)
    room.measure(one, "tie", tie, 0)
    points = lambda signal: room.status(one).get("points", {}).get(signal, {})
    yield "an outage is delivered", lambda: points("outage").get(device) is True
    yield "a breaker is", lambda: points("breaker").get(last) is False
    own = [{"branch": first, "closed": "1"}]
    yield "the files stay", lambda: (live("switching.csv"), live("outages.csv")) == (own, [])
    yield "an open tie leaves no summary", lambda: "is off" in str(room.status(one)["uncertified"])
    room.measure(two, "tie", tie, 1)
    yield "the registry has the tie's switch", lambda: room.view(one).ties[tie].feeder == two
    room.measure(one, "outage", device, 0)
    yield "the outage ends", lambda: points("outage").get(device) is False


main(lambda: play(ControlRoom(), steps))
