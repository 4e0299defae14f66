"""`AddReadings` acknowledges and drops a reading whose date is past the limit, where api.md has `RULE_LIMITS`.

`--control` sends the same reading by `Declare`.
"""

from harness import CONTROL, Failed, calls, iso, main
from harness.api import Caller
from harness.room import Room


def check():
    room = Room()
    area = Caller(room, "t")
    area.call("Start", calls.StartRequest(area="t", token=1))
    stamp, at = calls.Stamp(area="t", incarnation=1, counter=1), iso(room.first + 1800)
    try:
        if CONTROL:
            fallback = {"base": {"p_mw": 1}, "metered_at": at}
            area.call("Declare", calls.DeclareRequest(stamp=stamp, fallback=fallback, whole=True))
        else:
            rows = [{"at": at, "exchange": {"p_mw": 1}}]
            area.call("AddReadings", calls.AddReadingsRequest(area="t", stamp=stamp, readings=rows))
    except Failed as failed:
        if failed.kind != "refused":
            raise
        return True, str(failed)
    for _ in range(5):
        room.gate()
    (line,) = room.admin.statement(iso(room.first + 900), at)
    return line.HasField("metered"), f"it was acknowledged. Its period's mean: [{line.metered}]"


main(check)
