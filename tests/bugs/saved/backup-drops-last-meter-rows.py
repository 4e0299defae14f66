"""O2, O3: a backup refuses a history that doesn't continue its own, or keeps the log that it replaces.

Meter rows are acknowledged while replica 3 is down, and backed up. The other two disks are lost, the cluster
goes on from the third, and the usual backup runs again. --control: a hold follows the rows, so the loss includes an event.
"""

import shutil
import time

from harness import CONTROL, TOP, calls, iso, main, records, say, unix
from harness.study import Study


def check():
    x = Study(1)
    start, area = unix(x.cycle().start), x.hands[0]
    for _ in range(4):
        x.submit_all(1)
        x.gate()
    x.caught_up()
    x.stop(3)
    span = calls.ReadStatementRequest(since=iso(start), until=iso(start + 900))
    metered = lambda: x.ask("ReadStatement", span).lines[0].metered.p_mw
    exchange = records.Exchange(p_mw=0.5)
    rows = [calls.MeterReading(at=iso(start + 60 * n), exchange=exchange) for n in range(17)]
    area.client.call("AddReadings", calls.AddReadingsRequest(area=area.area, readings=rows))
    if CONTROL:
        x.flexgate("admin", "hold", area.area, "--note", "tests")
    before = metered()
    assert before == 0.5
    time.sleep(3)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")

    x.wipe(1)
    x.wipe(2)
    x.start(1, 2, 3)
    x.caught_up()
    x.submit_all(1)
    x.gate()
    code, said = x.run("admin", "back-up", x.state(1), "backup")
    aside = [it.name for it in (TOP / "backup").glob("overwritten-*")]
    say("the cluster has", metered(), "MW; set aside:", aside)

    x.stop_all()
    for n in x.members:
        shutil.rmtree(x.state(n))
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(1, 2, 3)
    x.caught_up()
    after = metered()
    line = f"back-up exits {code}, warns: {'WARN' in said}; the backup had {before} MW, and has {after}"
    return after == before or bool(aside), line


main(check)
