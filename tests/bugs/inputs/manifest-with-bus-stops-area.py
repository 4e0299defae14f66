"""docs/area.md: "Any other `.m` or `.json` file that doesn't look like a network, such as an export's manifest, holds nothing."

The manifest counts the export's tables, one of which is `bus`. --control: it calls that `buses`.
"""

import json

from harness import CONTROL, main, until
from harness.room import Gateway, Room


def check():
    room = Room()
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {}, "interrogate_every_s = 2")
    room.run_first_period(gateway)
    text = json.dumps({"exported_by": "GIS", "rows": {"buses" if CONTROL else "bus": 4, "line": 3}})
    room.deliver("t", "manifest.json", text)
    cause = until(lambda: room.status("t")["uncertified"], 25)
    until(lambda: gateway.given() is None, 4 * bool(cause))
    return not cause, f"after {text}, the area says: {cause}; {gateway.flags()}"


main(check)
