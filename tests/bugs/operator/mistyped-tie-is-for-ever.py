"""`admin add-tie` names the wrong neighbour once. Can the administrator put it right?"""

import re
import time

from lib import CONTROL, Exchange, main, records, say, until


def trial():
    x = Exchange(areas=3, ties=False)
    x.go_live()
    x.cycle()
    if not CONTROL:
        # Meant: a001 and a002. a003 has no such section, and no branch to give for it.
        code, _ = x.run(
            "admin", "add-tie", "t001", "--feeder", "a001", "--neighbour", "a003", quiet=False
        )
        if code:
            return True, "the tie was refused"
        x.run("admin", "add-tie", "t001", "--feeder", "a001", "--neighbour", "a002", quiet=False)
        # Any command that a fix may add to take a tie away.
        for name in re.findall(r"^\s+(\S+-tie)\s", x.must("admin", "--help"), re.M):
            if name != "add-tie" and x.run("admin", name, "t001", quiet=False)[0]:
                x.run("admin", name, "t001", "--note", "mistyped", quiet=False)
    # All else that the manual offers.
    x.stop("a003")
    x.must("admin", "retire", "a003", "--note", "to clear its ties", quiet=False)
    x.enrol("a003")
    x.must("admin", "release", "a003", "--note", "back", quiet=False)
    x.start("a003")
    named = []
    for _ in range(3):
        x.feed()
        time.sleep(0.3)
        until(lambda: x.status_of("a003").basis.summary.quality == records.QUALITY_FULL, 6)
        cycle, _ = x.gate()
        until(lambda: x.status_of("a003").last_report.cycle == cycle, 5)
        named.append(x.admin.setpoints("a003", cycle).basis.HasField("summary"))
    say(x.must("status"))
    if all(named):
        return True, "a003 is scheduled on its summary"
    return (
        False,
        f"a003 was on fallback in {named.count(False)} of 3 schedules, and no command takes the tie away",
    )


main(trial)
