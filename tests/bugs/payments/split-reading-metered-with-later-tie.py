"""A declaration that isn't `whole` is metered with the tie's feeder of now, and not of when it was read.

An API client declares for t, which read 1.5 MW with a section of -1 MW. The section moves to u a minute
later, before the declaration arrives. In `--control` the declaration arrives first.
"""

import time

from harness import CONTROL, calls, iso, main, records
from harness.api import Caller
from harness.room import Room


def check():
    room = Room(("t", "u"))
    area = Caller(room, "t")
    area.call("Start", calls.StartRequest(area="t", token=1))
    room.gate()
    room.jump_to(room.first + 960)
    time.sleep(12)  # The replicas agree on the time anew.

    def switch():
        revision, at = room.view("t").ties["hydro"].revision, iso(room.first + 960)
        request = calls.SwitchRequest(tie="hydro", feeder="u", revision=revision, token=2, at=at)
        area.call("Switch", request)

    def declare():
        fallback = records.Fallback(
            base={"p_mw": 2.5}, sections={"hydro": {"p_mw": -1}}, metered_at=iso(room.first + 900)
        )
        stamp = calls.Stamp(area="t", incarnation=1, counter=1)
        revision = room.view("t").ties_revision
        request = calls.DeclareRequest(stamp=stamp, fallback=fallback, ties_revision=revision)
        area.call("Declare", request)

    for step in (declare, switch) if CONTROL else (switch, declare):
        step()
    room.gate()
    (line,) = room.admin.statement(iso(room.first), iso(room.first + 1), "t")
    shown = line.metered.p_mw
    return abs(shown - 1.5) < 1e-6, f"the meter read 1.5 MW, and the statement has {shown} MW"


main(check)
