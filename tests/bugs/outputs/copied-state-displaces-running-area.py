"""R24: an area that starts on another or an old `state` waits, and displaces no running copy.

A running area's folders are backed up, and it is then told that its batteries are out of service.
The backup is started elsewhere, as in a trial of a restore. The original is restarted if it exits,
as by its service manager. The control starts the backup with an empty `state`.
"""

import subprocess
import time

from harness import CONTROL, TOP, expect, main, records, rows, rows_in, say, until
from harness.linked import Linked


def check():
    c = Linked(real=2)
    area = c.real[0]
    c.feed_for(c.first_start)
    c.start(*c.schedulers, *c.real)
    expect("summaries", lambda: all(map(c.has_summary, c.real)), 60)
    time.sleep(1)
    subprocess.run(["cp", "-a", TOP / area, TOP / "backup"], check=True)
    if CONTROL:
        c.wipe("backup")

    version = lambda: c.view(area).status.basis.summary.version
    before = version()
    out = {it["id"] for it in rows_in(c.held(area, "devices.csv")) if it["kind"] == "battery"}
    c.deliver(area, "outages.csv", "\n".join(["id", *out, ""]))
    expect("a summary without batteries", lambda: version() > before, 30)

    c.start("backup")
    is_displaced = until(lambda: c.running[area].poll() is not None, 12)
    if is_displaced:
        say("the running area exited:", c.log(area).splitlines()[-1])
        c.start(area)
        time.sleep(12)
        say("restarted, it is waiting:", c.status(area)["waiting"])
    expect("summaries", lambda: all(map(c.has_summary, c.real)), 30)
    cycle = c.gate()
    result = expect("a result", lambda: c.results(area).get(cycle), 30)
    active = "backup" if c.status(area)["waiting"] else area
    c.outputs(active + "/state", cycle)
    told = [it for it in rows(c.state(active) / "outputs/now.csv") if it["id"] in out]
    return not is_displaced, (
        f"the running copy was {'' if is_displaced else 'not '}displaced. The result is "
        f"{records.Verdict.Name(result.verdict)}, and {active} asks "
        f"{sum(abs(float(it['p_mw'])) for it in told):.2f} MW of batteries that are out of service"
    )


main(check)
