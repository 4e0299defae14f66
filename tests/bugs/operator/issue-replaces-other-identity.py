"""An operator runs two areas. a002's new certificate is issued into a001's `keys` by mistake.

With --accept the same slip is made with `request`, `sign` and `accept`. Each area is started again
2 s after it exits, as its systemd unit does.
"""

import sys
import time

from lib import CONTROL, Exchange, main, records, say


def trial():
    x = Exchange(ties=False)
    x.go_live()
    x.cycle()
    keys = "a002/keys" if CONTROL else "a001/keys"
    if "--accept" in sys.argv:
        steps = [
            ["request", "area:a002", "--keys", keys, "--out", "new.csr"],
            ["sign", "area:a002", "new.csr", "--ca", "ca", "--out", "new.crt"],
            ["accept", "new.crt", "--keys", keys],
        ]
    else:
        steps = [["issue", "area:a002", "--ca", "ca", "--keys", keys]]
    if any(x.run("admin", *step, quiet=False)[0] for step in steps):
        return True, "a folder that holds another identity is refused"
    exits, died, results = {"a001": 0, "a002": 0}, {}, []
    for _ in range(4):
        x.feed()
        end = time.monotonic() + 5
        while time.monotonic() < end:
            for area in exits:
                if (
                    x.running[area].poll() is not None
                    and time.monotonic() - died.setdefault(area, time.monotonic()) > 2
                ):
                    exits[area] += 1
                    del died[area]
                    x.start(area)
            time.sleep(0.05)
        cycle, _ = x.gate()
        time.sleep(1)
        status = x.status_of("a002")
        verdict = (
            records.Verdict.Name(status.last_report.verification.verdict)
            if status.last_report.cycle == cycle
            else "none"
        )
        named = [it for it in exits if x.admin.setpoints(it, cycle).basis.HasField("summary")]
        say(
            f"cycle {cycle}: on a summary {named}; a002's result: {verdict} {status.last_report.verification.detail!r}"
        )
        results.append(len(named) == 2)
    if all(results) and not any(exits.values()):
        return True, "both areas go on"
    return (
        False,
        f"a001's key was replaced with no warning, and its process then ran as a002. Exits in 24 s: {exits}",
    )


main(trial)
