"""A held area is on fallback until it is released.

A tool releases an area through the Python client, with no `seen`. Its link stalls, so the client repeats the call at another
replica, and returns. An administrator then holds the area, and the stalled link delivers what it had held.
With `--control` those bytes are dropped.
"""

import time

from harness import CLEANUP, CONTROL, TOP, Client, RegistryError, Stuck, calls, main, records, say
from harness.upkeep import Upkeep


def check():
    x = Upkeep()
    x.go_live()
    x.play_cycle()
    (TOP / "tool.toml").write_text(x.registry_table("admin/keys", x.addresses(through="tool")))
    tool = CLEANUP.enter_context(Client(TOP / "tool.toml"))
    release = calls.SetStandingRequest(
        area="a002", standing=records.STANDING_ACTIVE, note="tests are over"
    )
    for replica in x.members:  # Until the link that stalls is the one in use.
        x.flexgate("admin", "hold", "a002", "--note", "protection tests")
        x.links.heal()
        tool.overview()
        link, began = [("tool", replica)], time.monotonic()
        x.links.set(link, out=False, back=False)
        tool.call("SetStanding", release, calls.Done)
        if time.monotonic() - began > 2:
            break
    else:
        raise Stuck("no call was held up")
    x.flexgate("admin", "hold", "a002", "--note", "people on the line")
    if CONTROL:
        x.links.set(link, reset=True)
    x.links.set(link, out=True, back=True, rate=500)
    time.sleep(3)
    cycle, _ = x.play_cycle("a001")
    for event in x.admin.timeline("a002", cycle):
        if event.kind == records.EVENT_KIND_STANDING:
            say(" ", event.revision, event.at, event.detail)
    if x.status_of("a002").standing == records.STANDING_HELD:
        return True, "the area is still held"
    version = x.admin.setpoints("a002", cycle).basis.summary.version
    return (
        False,
        f"a release that had returned undid the later hold, and schedule {cycle} has a002 under version {version}",
    )


def check_unless_refused():
    try:
        return check()
    except RegistryError as error:
        if error.failure.WhichOneof("kind") in ("invalid", "refused") and "seen" in str(error):
            return True, "an order with no `seen` is refused"
        raise


main(check_unless_refused)
