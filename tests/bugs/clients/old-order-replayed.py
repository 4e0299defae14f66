"""O8, O10, K4: an acknowledged `admin hold` is undone by a late copy of the `admin release` before it.

With --retire the later order is `admin retire`.
"""

from lib import *

LATER, WANTED = (
    ("retire", records.STANDING_RETIRED)
    if "--retire" in sys.argv
    else ("hold", records.STANDING_HELD)
)


def check():
    exchange = Exchange(periods=4, linked=True)
    area = ByHand(exchange, "a1")
    area.submit()
    exchange.scheduler(["a1"])
    # The command picks its first replica at random, so a round may miss the one that is cut off.
    for turn in range(1, 25):
        exchange.flexgate("admin", "hold", "a1", "--note", "protection tests")
        exchange.wait_for_replicas()
        time.sleep(0.3)
        follower = next(n for n in exchange.ports if n != exchange.leader())
        exchange.cut(follower, not CONTROL)
        exchange.flexgate("admin", "release", "a1", "--note", f"tests are over ({turn})")
        exchange.flexgate("admin", LATER, "a1", "--note", f"a fault was found ({turn})")
        if exchange.view("a1").status.standing != WANTED:
            raise Stuck("the later order did not take effect")
        time.sleep(2)
        exchange.cut(follower, False)
        time.sleep(1)
        if exchange.view("a1").status.standing != WANTED:
            for event in exchange.admin.timeline("a1", 1)[-3:]:
                print(f"  revision {event.revision}, {event.at}: {event.detail}")
            basis = exchange.admin.setpoints("a1", exchange.gate().cycle.number).basis.WhichOneof(
                "kind"
            )
            return (
                False,
                f"in round {turn} an acknowledged `admin {LATER}` was undone, and the next schedule has the area on its {basis}",
            )
        if CONTROL and turn == 8:
            break
    return True, f"the last order stood in all {turn} rounds"


main(check)
